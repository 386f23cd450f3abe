// What each part of a node is started with, made from its config and its key files.
#pragma once

#include "broadcast/settings.h"
#include "config/config.h"

namespace toruscast {

// The seq of the source's receipt, or 0 if the source is new in the config's epoch. It fails if the
// config shows neither.
Result<Seq> end_of_earlier_epoch(const Config& config, const ControllerConfig& controller);

// They have passed check_settings(). They are good for one start.
Result<Settings> make_settings(const Config& config);

Result<MeshOptions> make_mesh_options(const Config& config);

LogOptions make_log_options(const Config& config);

}  // namespace toruscast

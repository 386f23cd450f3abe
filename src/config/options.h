// What each part of a node is started with, made from its config, its manifest and its key files.
#pragma once

#include "broadcast/settings.h"
#include "config/host_keys.h"
#include "net/mesh.h"

namespace toruscast {

// They have passed check_settings(). They are good for one start.
Result<Settings> make_settings(const Config& config, const ManifestHistory& history,
                               HostKeys& keys);

MeshOptions make_mesh_options(const Config& config, const Manifest& manifest, const HostKeys& keys);

LogOptions make_log_options(const Config& config, const Settings& settings);

}  // namespace toruscast

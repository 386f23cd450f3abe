// What each part of a node is started with, made from its config, its manifest and its key files.
#pragma once

#include "broadcast/settings.h"
#include "config/config.h"
#include "net/mesh.h"

namespace toruscast {

// They have passed check_settings(). They are good for one start.
Result<Settings> make_settings(const Config& config);

Result<MeshOptions> make_mesh_options(const Config& config);

// The config as it would be if root had installed that history.
inline Config with_history(Config config, const ManifestHistory& history) {
  config.installed = std::make_shared<ManifestHistory>(history);
  return config;
}

LogOptions make_log_options(const Config& config, const Settings& settings);

}  // namespace toruscast

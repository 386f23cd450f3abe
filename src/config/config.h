// One node's config.toml. See docs/reference/configuration.md.
#pragma once

#include <filesystem>
#include <optional>

#include "base/limits.h"
#include "log/log.h"
#include "manifest/history.h"

namespace toruscast {

// Of `memory_bytes`, the part for all but the tallies: the program, its links, log and clients.
constexpr uint64_t kFixedMemoryBytes = 52 * MiB;
constexpr uint64_t kMinMemoryBytes = kFixedMemoryBytes + 1 * MiB;

// What some local users may do besides reading. Users and groups are names, or ids in decimal.
struct Grant {
  std::vector<std::string> users;
  std::vector<std::string> groups;
  std::vector<std::string> publish;  // topics
  bool operate = false;              // the requests that change the node
  std::vector<std::string> apply;    // topics whose results they may report

  bool operator==(const Grant&) const = default;
};

// A node's identity, paths and tuning. All that must be the same on every node is in the manifest.
// In the file, paths may be relative to its folder.
struct Config {
  // An id has a meaning only in one numbering of one cluster, so the file names those too.
  std::string cluster;
  uint64_t epoch = 1;
  Shape shape;
  NodeId node;

  std::string listen;
  std::vector<std::string> neighbours;  // their addresses, by port
  std::filesystem::path node_key_file = "node.key";
  std::filesystem::path signing_key_file = "signing.key";  // only a controller reads it
  std::filesystem::path manifest_file = "manifest";
  // What load_config() has found in that file. These versions are in force without a certificate.
  std::shared_ptr<const ManifestHistory> installed;

  std::filesystem::path data_dir;
  // Lets `data_dir` be in memory, as on tmpfs, for trials and tests. It is off because such a node
  // confirms messages that its next reboot loses. See journal/volatile-logs.md.
  bool allow_volatile_log = false;
  std::filesystem::path socket;
  uint32_t socket_mode = 0660;
  std::vector<Grant> grants;
  std::filesystem::path pid_file;
  // The event trace shows at which stage entries wait. It is off because it takes CPU and up to
  // 160 MiB of disk, and only the lab reads it. Turn it on to find the cause of a high latency. It
  // gains no speed. See journal/measuring-stages.md.
  std::filesystem::path trace_file;

  uint64_t memory_bytes = 64 * MiB;
  uint64_t retain_value_bytes = 8192 * MiB;  // of large values that are not current state
  bool prefer_pull = false;                  // explained in broadcast/settings.h
  LogLimits log;
  bool skip_gaps = true;  // explained in broadcast/settings.h
  // Under load, the time between two turns. By default a node finds its own.
  std::optional<std::chrono::microseconds> pace;
};

// Touches no file, and is safe for any bytes at all.
Result<Config> parse_config(std::string_view toml, const std::filesystem::path& folder);
// Also reads the manifest file, and refuses one of another cluster or numbering.
Result<Config> load_config(const std::filesystem::path& file);
std::string to_toml(const Config& config);

Result<ManifestHistory> load_manifest_file(const std::filesystem::path& file);

}  // namespace toruscast

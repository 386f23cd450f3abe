// One node's config.toml. See docs/configuration.md.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "base/limits.h"
#include "broadcast/settings.h"
#include "log/log.h"
#include "net/mesh.h"

namespace toruscast {

// Of `memory_bytes`, the part for all but the tallies: the program, its links, log and clients.
constexpr uint64_t kFixedMemoryBytes = 52 * MiB;
constexpr uint64_t kMinMemoryBytes = kFixedMemoryBytes + 1 * MiB;

struct ControllerConfig {
  struct Key {
    std::string public_key;
    std::optional<Seq> last_seq;              // set when the key is revoked
    std::optional<EntryId> starts_after;      // set on the key that replaces a compromised one
    std::optional<uint64_t> fenced_in_epoch;  // set on that key by the next renumbering
    Seq good_state_until;                     // on that key: the last seq whose state is trusted
  };
  NodeId node;
  Source source;  // the node's id, unless the cluster has been renumbered
  std::vector<std::string> topics;
  // Only the controller itself reads these three.
  std::vector<std::string> state_topics;
  std::vector<std::string> drop_state_topics;
  Index drop_state_at_entry;
  std::vector<Key> keys;
  // After the first epoch, it needs one of these two.
  std::string receipt;               // for its end of the epoch before the config's
  uint64_t first_epoch = 1;          // in which it was added
  std::optional<Seq> cancelled_end;  // the seq of an end of the epoch that got no receipt
  uint64_t cancelled_in_epoch = 1;
  std::optional<Seq> resume_after;  // a seq that it is known to have used
  // Keeps a revoked controller's seqs from being used again. The gap stops `apply` on every node,
  // so set it to 0 once it is certain that no node is past the fence. See
  // journal/bug-seqs-used-again-after-a-revocation.md.
  uint64_t unused_seqs_after_fence = kSafeUnusedSeqs;
  // The controller and its neighbours accept these in countersignatures, and for nothing else.
  std::vector<std::string> former_node_keys;
  std::vector<RetiredTopic> retired_topics;
  uint32_t weight = 1;
  SourceRate rate;
};

// What some local users may do besides reading. Users and groups are names, or ids in decimal.
struct Grant {
  std::vector<std::string> users;
  std::vector<std::string> groups;
  std::vector<std::string> publish;  // topics
  bool operate = false;              // the requests that change the node
  std::vector<std::string> apply;    // topics whose results they may report

  bool operator==(const Grant&) const = default;
};

// In the file, paths may be relative to its folder.
struct Config {
  std::string cluster;
  uint64_t epoch = 1;
  Shape shape;
  std::string hosts;  // a hostlist in the order of the ids, or empty
  NodeId node;
  std::optional<size_t> fault_budget;  // by default, all that the shape gives
  std::vector<ControllerConfig> controllers;
  std::vector<Source> forgotten;  // sources that the cluster once had

  std::string listen;
  std::vector<Neighbour> neighbours;                     // by port
  std::map<NodeId, std::vector<std::string>> peer_keys;  // the public keys of each of peers()
  std::filesystem::path node_key_file;
  // Raised once no host accepts an earlier key of this node any more.
  uint64_t node_key_revision = 0;
  bool replacing_node_key = false;         // some host may still accept an earlier one
  std::filesystem::path signing_key_file;  // controllers only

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
  size_t max_state_keys = kDefaultStateKeys;  // of each controller
  // Large values that are not current state, and those that are, of each controller.
  uint64_t retain_value_bytes = 8192 * MiB;
  uint64_t max_state_value_bytes = 4096 * MiB;
  bool prefer_pull = false;  // explained in broadcast/settings.h
  uint64_t site_bytes_per_s = kDefaultSiteBytesPerS;
  LogLimits log;
  bool skip_gaps = false;  // explained in broadcast/settings.h
  // Under load, the time between two turns. By default a node finds its own.
  std::optional<std::chrono::microseconds> pace;

  const ControllerConfig* own_controller() const;  // null unless this node is one
  // The nodes whose public keys this one needs: the sentinels, the other neighbours of the
  // controllers that it is a neighbour of, and for a controller all nodes.
  std::set<NodeId> peers() const;
  // How much history the log keeps even if every controller always sends at its full rate.
  std::chrono::milliseconds least_retention() const;
};

// Touches no file, and is safe for any bytes at all.
Result<Config> parse_config(std::string_view toml, const std::filesystem::path& folder);
Result<Config> load_config(const std::filesystem::path& file);
std::string to_toml(const Config& config);

// Values, as to_toml() writes them.
std::string toml_list(const std::vector<std::string>& texts);
std::string toml_list(const std::vector<ControllerConfig::Key>& keys);

// Set if `drop_state_topics`, or a retirement that is under way, may leave a topic's keys in place.
std::optional<std::string> drop_warning(const ControllerConfig& controller);

}  // namespace toruscast

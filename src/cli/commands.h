// The subcommands of toruscast, one file each. main.cc alone knows the command line, because its
// library is slow to compile.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace toruscast::cli {

// Each returns its failure, or throws client::Error.

struct PublishOptions {
  std::string socket;
  std::string topic;
  std::string key;
  std::string id;
  std::string file = "-";
  bool json = false;
  bool jsonl = false;
  std::string wait;  // "all", a count or a hostlist
  std::optional<double> timeout_s;
  bool progress = false;
  std::optional<double> max_wait_s;
  double expires_in_s = 0;             // 0: never
  std::optional<std::string> to;       // a hostlist
  std::vector<std::string> after;      // "SOURCE:SEQ"
  std::vector<std::string> approvals;  // files
};
Result<> publish(const PublishOptions& options);

struct SubscribeOptions {
  std::string socket;
  bool from_start = false;
  std::vector<std::string> after;  // "SOURCE:SEQ"
  std::vector<std::string> topics;
  bool all_targets = false;
  bool deletions = false;
  bool withheld = false;
  uint64_t count = UINT64_MAX;
  bool jsonl = false;
  bool who = false;
};
Result<> subscribe(const SubscribeOptions& options);

struct GetOptions {
  std::string socket;
  std::string topic;
  std::vector<std::string> keys;
  std::optional<std::string> prefix;
  std::optional<uint32_t> source;
  bool json = false;
  bool jsonl = false;
};
Result<> get(const GetOptions& options);

struct StatusOptions {
  std::string socket;
  bool json = false;
};
Result<> status(const StatusOptions& options);

struct TorusOptions {
  std::string socket;
  double timeout_s = 3;
  bool json = false;
};
Result<> torus(const TorusOptions& options);

struct CheckOptions {
  std::string socket;
  bool links = false;
  bool ignore_stalled_streams = false;
  bool torus = false;
  std::optional<std::string> without;
  double timeout_s = 3;
};
constexpr int kCheckUnknown = 3;
// Ends the process, with one of Nagios's four codes.
Result<> check(const CheckOptions& options);

struct MetricsOptions {
  std::string socket;
  std::string listen;
  // Shows which controller's stream lags; there is no gain to measure. It is off because 40
  // controllers on 4,096 nodes add 655,000 series. Turn it on for a few nodes. No journal entry
  // covers it: see docs/guide/monitoring.md.
  bool per_source = false;
};
Result<> metrics(const MetricsOptions& options);

struct SkipGapOptions {
  std::string socket;
  bool json = false;
};
Result<> skip_gap(const SkipGapOptions& options);

struct ForgetIdsOptions {
  std::string socket;
  bool json = false;
};
Result<> forget_ids(const ForgetIdsOptions& options);

struct ForceFenceOptions {
  std::string socket;
  bool accept_risk = false;
  bool json = false;
};
constexpr const char* kForceFenceRisk =
    "This node stops waiting for the neighbours of a revoked controller. Run it on every node\n"
    "that is left. What that controller has sent only to the missing nodes becomes void, even\n"
    "if it was acknowledged, or they have acted on it. So switch them off, and empty their\n"
    "data folders before they come back.";
Result<> force_fence(const ForceFenceOptions& options);

struct ForceQuorumOptions {
  std::string socket;
  bool accept_risk = false;
  bool json = false;
};
constexpr const char* kForceQuorumRisk =
    "This node takes the sentinels that it hears now for the whole torus, until a quorum\n"
    "is back or it restarts. Run it on every node that is left. It is safe if the missing\n"
    "nodes are off, and those that are left have kept their disks and have caught up.\n"
    "If the others are only cut off, this node may give values that they have replaced.\n"
    "Publishes are delivered and served meanwhile, but are answered unknown, because the\n"
    "missing nodes may come back without them. Such a message may be lost.";
Result<> force_quorum(const ForceQuorumOptions& options);

struct ForceRecoveryOptions {
  std::string socket;
  std::optional<uint32_t> source;
  bool everywhere = false;
  std::optional<std::string> remote_shell;
  bool if_stalled = false;
  double timeout_s = 30;
  bool accept_risk = false;
  bool json = false;
};
constexpr const char* kForceRecoveryRisk =
    "This is safe if at most one of the controller's neighbours lies, or has lost or\n"
    "rolled back its disk (none, on a torus with four links). Otherwise an acknowledged\n"
    "message may be lost. A later restart may also have to wait for one of the dead\n"
    "neighbours. If you suspect the controller, revoke it first.\n"
    "If its status speaks of the sentinels, the risk is another: it is safe unless the\n"
    "controller and its neighbours have come back from a backup. If they have, they\n"
    "fork from the rest of the torus.\n"
    "A forced controller leaves out over a trillion seqs, so that it uses none twice.\n"
    "Readers are told of that gap.\n"
    "If its status speaks of a receipt, it is safe only on the condition that the\n"
    "status names. See renumbering.md.";
Result<> force_recovery(const ForceRecoveryOptions& options);

struct EndEpochOptions {
  std::string socket;
  uint64_t epoch = 1;
  std::string wait = "all";  // or a count or a hostlist
  double timeout_s = 30;
};
Result<> end_epoch(const EndEpochOptions& options);

struct LastEntryOptions {
  uint32_t source = 0;
  std::string socket;
  std::string data;  // if given, it is read instead
};
Result<> last_entry(const LastEntryOptions& options);

struct GoodStateOptions {
  std::string socket;
  uint32_t source = 0;
  std::string entry;   // "INDEX:DIGEST"
  uint64_t until = 0;  // a seq
};
Result<> good_state(const GoodStateOptions& options);

struct LogDumpOptions {
  std::string data;
  bool jsonl = false;
  bool who = false;
};
Result<> log_dump(const LogDumpOptions& options);

struct FirstBootOptions {
  std::string config;
};
Result<> first_boot(const FirstBootOptions& options);

struct TreesOptions {
  std::string shape;
  uint32_t source = 0;
  uint32_t family = 0;
  bool json = false;
};
Result<> trees(const TreesOptions& options);

}  // namespace toruscast::cli

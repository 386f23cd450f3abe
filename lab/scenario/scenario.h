// A scenario file: a cluster, its traffic, its faults, and what must hold.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "broadcast/settings.h"
#include "lab/scenario/fault.h"
#include "lab/scenario/traffic.h"
#include "log/log.h"

namespace toruscast::lab {

// Times within a run are kept in 32 bits of microseconds, and the drain needs some of them.
constexpr RunTime kLongestRun = 1h;

constexpr uint32_t kLeastDiskMib = 16;
constexpr uint32_t kMostDiskMib = 1'000'000;

// A stretch of the load in which no fault begins or ends.
struct Phase {
  std::string what;  // "calm" before the first fault, then "lie + pause" or "after pause"
  Interval during;
  bool has_faults = false;
  bool fault_begins = false;  // at its start
};

// Each machine has one reader of either kind for this many of its nodes, or none if that is 0.
struct ReaderPlan {
  uint32_t get_one_in = 0;
  double gets_per_s = 0;
  uint32_t apply_one_in = 0;
  double applies_per_s = 0;  // Its keys are chosen so that about this many messages have them.
};

struct Scenario {
  Shape shape;
  std::vector<NodeId> controllers;
  std::vector<Planned> messages;
  RunTime duration{};  // of the load
  // Messages that no controller has taken when the load ends are never sent. So a run that offers
  // more than its controllers accept still ends soon.
  bool abandons_backlog = false;
  RunTime abandons_after = kLongestRun;  // then it also abandons a message that is this late
  std::optional<Source> bursting;
  std::optional<Burst> burst;
  std::optional<TableTraffic> tables;
  bool has_state = false;  // routes and policy are state topics
  ReaderPlan readers;
  std::map<NodeId, SourceRate> rates;  // of the controllers that do not have the default
  std::vector<Fault> faults;
  bool safe_only = false;
  RunTime longest_drain = 60s;
  // A segment_bytes of 0 leaves the size to the lab.
  LogLimits log{.segment_bytes = 0};
  uint64_t disk_bytes = 0;  // of each node's own file system, or 0 if they share the lab's folder
  // The run may write more than a log keeps. Otherwise every log must hold all of it at the end.
  bool may_trim_logs = false;
  bool compares_deliveries = false;  // every node's subscriber reads the data, and checks it
  bool watches_readiness = false;
  bool allows_skips = false;   // by all nodes that had a fault, and not only by emptied ones
  bool early_answers = false;  // the publishers do not wait for their orders to settle
  uint64_t site_bytes_per_s = kDefaultSiteBytesPerS;

  std::optional<std::chrono::microseconds> pace;  // of the daemons, if not their default
  bool prefer_pull = false;  // the daemons pull entries even while their links have room

  uint64_t payload_bytes() const;
  std::vector<const Fault*> faults_on(NodeId node) const;
  // Whether some fault of this sort ever strikes the node.
  bool strikes(NodeId node, bool (Fault::*sort)() const) const;
  // From then on the message is not sent for the first time.
  RunTime abandoned_at(const Planned& message) const {
    return abandons_backlog ? std::min(duration, message.due + abandons_after) : kNever;
  }
  bool has_caps() const;
  // Those that ever have a cap over all their links together.
  std::set<NodeId> capped_nodes() const;
  // The sources whose controllers will sign messages that are not among `messages`.
  std::vector<Source> compromised() const;
  // Rogues of one gang tell the same lie. An equivocator joins the first liars that have its key
  // and lie at the same time. Any other fault is a gang of its own.
  uint64_t gang(const Fault& fault) const;
  // When the last message is due and the last fault has begun, and ended if it ever does.
  RunTime last_event() const;
  // They follow each other from the start of the load to its end.
  std::vector<Phase> phases() const;
  Interval before_drain(Interval during) const {
    return {during.from, std::min(during.until, last_event())};
  }
};

// From the command line.
struct Overrides {
  double rate_scale = 1;  // a trace is played this much faster; the faults keep their times
  std::optional<double> mean_kb;
  std::optional<double> duration_s;
  std::optional<uint64_t> seed;
  std::optional<uint32_t> pace_us;
  std::optional<uint32_t> disk_mib;
  std::optional<uint32_t> retain_mib;
  bool without_faults = false;
  bool without_readers = false;
  bool prefer_pull = false;
  bool early_answers = false;
  bool as_orders = false;  // the same messages, with no state topic
};

// `folder` is where a trace is looked for.
Result<Scenario> parse_scenario(std::string_view toml, const std::filesystem::path& folder = {},
                                const Overrides& overrides = {});
Result<Scenario> load_scenario(const std::filesystem::path& file, const Overrides& overrides);

}  // namespace toruscast::lab

#include "lab/readers/apply_runner.h"

#include <sstream>

#include "lab/sim/random.h"

namespace toruscast::lab {
namespace {

// The filter of `apply` may have 4 KiB.
constexpr size_t kMostKeysOfAKind = 64;
constexpr const char* kSayStart =
    R"(echo "started $TORUSCAST_SOURCE $TORUSCAST_SEQ ${EPOCHREALTIME/[.,]/}")";

struct Start {
  Source source;
  Seq seq;
  uint64_t unix_us = 0;
};

std::vector<Start> parse_starts(const std::string& output) {
  std::vector<Start> starts;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    std::istringstream words(line);
    std::string first;
    Start start;
    if (words >> first >> start.source.value >> start.seq.value >> start.unix_us &&
        first == "started")
      starts.push_back(start);
  }
  return starts;
}

}  // namespace

std::set<std::string> keys_to_apply(const Scenario& scenario, NodeId node) {
  std::set<std::string> keys;
  Random random(node.value);
  for (const bool of_tables : {false, true}) {
    std::map<std::string_view, size_t> counts;
    std::vector<std::string_view> sent;
    for (const Planned& message : scenario.messages) {
      if (message.changes_table() != of_tables) continue;
      ++counts[message.key];
      sent.push_back(message.key);
    }
    double room = scenario.readers.applies_per_s * to_seconds(scenario.duration) / 2;
    for (const std::string_view key : random.sample(sent, kMostKeysOfAKind)) {
      if (counts[key] <= room && keys.emplace(key).second) room -= counts[key];
    }
  }
  return keys;
}

ApplyRunner::ApplyRunner(NodeId node, const RunParts& run)
    : node_(node), run_(run), keys_(keys_to_apply(run.scenario, node)) {}

ApplyRunner::~ApplyRunner() {
  if (pid_ != 0) kill_child(pid_);
}

Result<> ApplyRunner::start() {
  if (keys_.empty()) return {};
  const Folder& folder = run_.cluster.folder();
  std::vector<std::string> command = {this_program().parent_path() / "toruscast",
                                      "apply",
                                      "--socket=" + folder.socket(node_).string(),
                                      "--cursor=" + (folder.home(node_) / "apply.cursor").string(),
                                      "--from-start",
                                      "--accept-gaps"};
  for (const std::string_view topic : kTopics) command.push_back(fmt::format("--topic={}", topic));
  for (const std::string& key : keys_) command.push_back("--key=" + key);
  command.insert(command.end(), {"--", "/bin/bash", "-c", kSayStart});
  TRY(remove_tree(output()));
  started_ = run_.clock.now();
  return spawn(command, output(), Lifetime::kTiedInSession).map([&](pid_t pid) { pid_ = pid; });
}

Readings ApplyRunner::waits() const {
  const Scenario& scenario = run_.scenario;
  std::map<std::pair<std::string_view, std::string_view>, std::map<Seq, RunTime>> installed;
  std::map<size_t, RunTime> started;
  for (const auto& [source, seq, unix_us] : parse_starts(read_file(output()).value_or(""))) {
    const std::optional<size_t> message = run_.ledger.holder(source, seq);
    if (!message) continue;
    const Planned& planned = scenario.messages[*message];
    const RunTime at = run_.clock.from_unix_ns(1000 * unix_us);
    started.try_emplace(*message, at);
    installed[{planned.topic, planned.key}].try_emplace(seq, at);
  }

  Readings readings;
  const std::vector<Outage> outages = run_.health.outages()[node_];
  for (size_t i = 0; i < scenario.messages.size(); ++i) {
    const Planned& message = scenario.messages[i];
    const auto is_excuse = [&](const Outage& each) { return each.whole().contains(message.due); };
    if (!keys_.contains(message.key) || run_.watcher.arrivals(node_).at(i) == kNever ||
        message.due < started_ || run_.ledger.is_compromised(message.source) ||
        std::ranges::any_of(outages, is_excuse))
      continue;
    RunTime at = started.contains(i) ? started[i] : kNever;
    if (message.changes_table() && scenario.has_state) {
      const std::map<Seq, RunTime>& values = installed[{message.topic, message.key}];
      if (const auto newer = values.lower_bound(run_.ledger.seq_of(i)); newer != values.end())
        at = newer->second;
    }
    (message.changes_table() ? readings.value_waits_us : readings.order_waits_us)
        .push_back((at == kNever ? kNever : at - message.due).count());
  }
  return readings;
}

void ApplyRunner::charge_repeated_orders() const {
  std::set<size_t> ran;
  for (const auto& [source, seq, unix_us] : parse_starts(read_file(output()).value_or(""))) {
    const std::optional<size_t> message = run_.ledger.holder(source, seq);
    if (!message || (run_.scenario.has_state && run_.scenario.messages[*message].changes_table()))
      continue;
    if (!ran.insert(*message).second) run_.ledger.accuse(Wrong::kDuplicated, node_, source, seq);
  }
}

Result<> ApplyRunner::finish(RunTime give_up_at, Readings& readings) {
  if (pid_ == 0) return {};
  const auto count_left = [](const Readings& seen) {
    return std::ranges::count(seen.order_waits_us, kNever.count()) +
           std::ranges::count(seen.value_waits_us, kNever.count());
  };
  Readings seen = waits();
  while (count_left(seen) > 0 && is_alive(pid_) && run_.clock.now() < give_up_at) {
    std::this_thread::sleep_for(200ms);
    seen = waits();
  }
  kill_child(std::exchange(pid_, 0));
  charge_repeated_orders();
  readings.add(seen);
  if (count_left(seen) == 0) return {};
  return fail("`apply` on node {} never acted on {} messages that the node had delivered; see {}",
              node_, count_left(seen), output().string());
}

}  // namespace toruscast::lab

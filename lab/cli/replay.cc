#include "lab/sim/replay.h"

#include "lab/check/waits.h"
#include "lab/cli/scenario_command.h"
#include "lab/sim/describe.h"

namespace toruscast::lab {
namespace {

struct ReplayArguments {
  ScenarioOptions scenario;
  uint32_t hop_us = 500;
  uint32_t sync_us = 500;
  double mbit = 0;
  bool per_link = false;
  std::vector<uint32_t> slow;
  double slow_mbit = 1;
  std::vector<uint32_t> dead;
  size_t socket_kib = kLinuxSocketBytes / KiB;
  std::optional<double> cores;
  size_t nodes_per_computer = 1;
};

uint64_t bytes_per_s(double mbit) { return static_cast<uint64_t>(mbit * 1e6 / 8); }

Replay make_replay(const ReplayArguments& options, const Scenario& scenario) {
  Replay plan{.shape = scenario.shape,
              .controllers = scenario.controllers,
              .pace = scenario.pace.value_or(0us),
              .hop = RunTime(options.hop_us),
              .sync = RunTime(options.sync_us),
              .seed = options.scenario.overrides.seed.value_or(1),
              .early_answers = scenario.early_answers,
              .load_ends = scenario.duration,
              .longest_drain = scenario.longest_drain,
              .bytes_per_s = bytes_per_s(options.mbit),
              .per_link = options.per_link,
              .socket_bytes = options.socket_kib * KiB,
              .slow_bytes_per_s = bytes_per_s(options.slow_mbit),
              .cores = options.mbit > 0 ? options.cores.value_or(1) : options.cores,
              .nodes_per_computer = options.nodes_per_computer};
  plan.log.retain_bytes = scenario.log.retain_bytes;
  if (scenario.log.segment_bytes != 0) plan.log.segment_bytes = scenario.log.segment_bytes;
  for (const uint32_t node : options.slow) plan.slow_nodes.emplace_back(node);
  for (const uint32_t node : options.dead) plan.dead_nodes.emplace_back(node);
  for (const Planned& message : scenario.messages) {
    plan.messages.push_back({message.due, message.source, message.bytes});
  }
  return plan;
}

std::string show_rate(uint64_t bytes, Duration time, uint64_t cap) {
  const double rate = bytes / to_seconds(time);
  return fmt::format("{:.2f} MB/s", rate / 1e6) +
         (cap == 0 ? "" : fmt::format(", {:.0f}% of the cap", 100 * rate / cap));
}

void print_rates(const Replay& plan, const ReplayOutcome& outcome) {
  uint64_t offered = 0;
  for (const Replay::Message& message : plan.messages) offered += message.bytes;
  // A cap on each link is compared with all the links into a node.
  const size_t links = plan.per_link ? plan.shape.links() : 1;
  fmt::print("offered: {}; {} of {} messages were never sent\n",
             show_rate(offered, *plan.load_ends, links * plan.bytes_per_s),
             std::ranges::count(outcome.fates, false, &ReplayOutcome::Fate::sent),
             plan.messages.size());
  fmt::print("goodput: {}, over {:.2f} s\n",
             show_rate(outcome.goodput_bytes, outcome.elapsed, links * plan.bytes_per_s),
             to_seconds(outcome.elapsed));
  fmt::print("controllers were held back for {} ms in all\n", outcome.held_back / 1ms);
  if (!plan.slow_nodes.empty()) {
    fmt::print("goodput of the slow nodes: {}\n",
               show_rate(outcome.slow_node_bytes, outcome.elapsed, links * plan.slow_bytes_per_s));
  }
  if (plan.cores) {
    fmt::print("cores used by a node: {:.3f}\n",
               to_seconds(outcome.cpu_time) / to_seconds(outcome.elapsed) / plan.shape.nodes());
  }
}

// The bytes sent on links for each byte delivered, with the kinds of frame that make it up.
void print_wire_ratio(const ReplayOutcome& outcome) {
  const WireBytes& wire = outcome.wire;
  std::vector<std::pair<uint64_t, std::string_view>> parts = {{wire.overhead, "headers"},
                                                              {wire.spare_copies, "spare Copy"}};
  for (size_t kind = 0; kind < wire.by_kind.size(); ++kind) {
    const uint64_t apart = kind == Frame(Copy{}).index() ? wire.spare_copies : 0;
    parts.emplace_back(wire.by_kind[kind] - apart, frame_name(kind));
  }
  std::ranges::sort(parts, std::greater());
  double total = 0;
  std::vector<std::string> shown;
  for (const auto& [bytes, name] : parts) {
    const double ratio = static_cast<double>(bytes) / outcome.delivered_bytes;
    total += ratio;
    if (ratio >= 0.0005) shown.push_back(fmt::format("{} {:.3f}", name, ratio));
  }
  fmt::print("wire ratio: {:.3f} ({})\n", total, fmt::join(shown, ", "));
  fmt::print("frames: {} Copy, {} Window\n", outcome.copies, outcome.windows);
}

void print_latencies(const Replay& plan, const ReplayOutcome& outcome, const Scenario& scenario,
                     Duration from) {
  using Message = Replay::Message;
  const auto print = [&](std::string_view label, auto counts, bool from_acknowledgement = false) {
    std::vector<RunTime> times;
    for (size_t i = 0; i < plan.messages.size(); ++i) {
      const Message& message = plan.messages[i];
      const auto& [sent, acknowledged, everywhere] = outcome.fates[i];
      const std::optional<Duration> since = from_acknowledgement ? acknowledged : message.due;
      if (message.due < from || !sent || !since || !counts(message)) continue;
      const Duration wait = everywhere.value_or(outcome.elapsed) - *since;
      times.push_back(std::chrono::ceil<RunTime>(std::max(wait, Duration())));
    }
    if (times.empty()) return;
    const size_t count = times.size();
    const auto [p50, p99, max] = percentiles(std::move(times));
    fmt::print("{}: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms, of {} messages\n", label,
               1e3 * to_seconds(p50), 1e3 * to_seconds(p99), 1e3 * to_seconds(max), count);
  };
  const auto all = [](const Message&) { return true; };
  print("from publish", all);
  if (plan.early_answers) print("from acknowledgement", all, true);
  const Source first = scenario.bursting.value_or(Source(plan.controllers.front().value));
  print(fmt::format("  source {}", first), [&](const Message& m) { return m.source == first; });
  print("  the others", [&](const Message& m) { return m.source != first; });
  const Source last(plan.controllers.back().value);
  if (last != first)
    print(fmt::format("  source {}", last), [&](const Message& m) { return m.source == last; });
  if (const std::optional<Burst>& burst = scenario.burst) {
    print("  the others before the first burst",
          [&](const Message& m) { return m.source != first && m.due < burst->first_at; });
    print("  the others during a burst", [&](const Message& m) {
      return m.source != first && m.due >= burst->first_at &&
             (m.due - burst->first_at) % burst->every < burst->length;
    });
  }
}

void print_answer_times(const Replay& plan, const ReplayOutcome& outcome, Duration from) {
  std::vector<RunTime> times;
  for (size_t i = 0; i < plan.messages.size(); ++i) {
    const Duration due = plan.messages[i].due;
    if (const auto at = outcome.fates[i].acknowledged; at && due >= from)
      times.push_back(std::chrono::ceil<RunTime>(*at - due));
  }
  if (times.empty()) return;
  const auto [p50, p99, max] = percentiles(std::move(times));
  fmt::print("until the answer: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n",
             1e3 * to_seconds(p50), 1e3 * to_seconds(p99), 1e3 * to_seconds(max));
}

Result<> run_replay(const ReplayArguments& options) {
  const Result<Scenario> scenario = options.scenario.load();
  TRY(scenario);
  if (!scenario->faults.empty()) return fail("a replay has no faults; add --without-faults");
  const Replay plan = make_replay(options, *scenario);
  const Result<ReplayOutcome> outcome = replay(plan);
  TRY(outcome);
  fmt::print("simulated, to the last of {} nodes\n",
             plan.shape.nodes() - plan.slow_nodes.size() - plan.dead_nodes.size());
  print_rates(plan, *outcome);
  print_wire_ratio(*outcome);
  print_latencies(plan, *outcome, *scenario, from_seconds(options.scenario.from_s));
  print_answer_times(plan, *outcome, from_seconds(options.scenario.from_s));
  if (outcome->missing == 0) return {};
  return fail("{} messages did not reach every node, so the times are too low", outcome->missing);
}

}  // namespace

Action define_replay(CLI::App& command) {
  auto options = std::make_shared<ReplayArguments>();
  options->scenario.add_to(command);
  const CLI::Range mbit(0.01, 1e6);
  command.add_option("--hop-us", options->hop_us, "A turn and a link")->capture_default_str();
  command.add_option("--sync-us", options->sync_us, "One commit")->capture_default_str();
  command.add_option("--mbit", options->mbit, "What each node may receive in all")->check(mbit);
  command.add_flag("--per-link", options->per_link, "Give each link those rates instead");
  command.add_option("--slow", options->slow, "Nodes with a rate of their own, not waited for")
      ->delimiter(',');
  command.add_option("--slow-mbit", options->slow_mbit, "Their rate")
      ->check(mbit)
      ->capture_default_str();
  command.add_option("--dead", options->dead, "Nodes that lose power as the load begins")
      ->delimiter(',');
  command.add_option("--socket-kib", options->socket_kib, "What a link holds before it is full")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command
      .add_option("--cores", options->cores,
                  "Give work a cost, and a computer so many cores (1 with --mbit)")
      ->check(CLI::Range(1e-3, 1e4));
  command.add_option("--nodes-per-computer", options->nodes_per_computer, "Nodes that share them")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  return [options] { return run_replay(*options); };
}

}  // namespace toruscast::lab

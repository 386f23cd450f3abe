#include "lab/stages/breakdown.h"

#include <nlohmann/json.hpp>
#include <numeric>

#include "lab/check/waits.h"
#include "lab/host/parallel.h"

namespace toruscast::lab {
namespace {

using Json = nlohmann::ordered_json;

// A rogue's copies are no votes, and may name any entry.
Result<std::vector<TraceRecord>> read_trace(const Scenario& scenario, const Folder& folder,
                                            NodeId node) {
  const Result<std::string> bytes = read_file(folder.trace(node));
  TRY(bytes);
  std::vector<TraceRecord> records(bytes->size() / sizeof(TraceRecord));
  if (records.size() >= Trace::kFileBuffers * Trace::kBufferRecords) {
    return fail("node {}'s trace is full; give --stages a shorter run", node);
  }
  std::ranges::copy_n(bytes->begin(), records.size() * sizeof(TraceRecord),
                      reinterpret_cast<char*>(records.data()));
  for (Port port; port.value < scenario.shape.links(); ++port) {
    if (!scenario.strikes(scenario.shape.neighbour(node, port), &Fault::is_rogue)) continue;
    std::erase_if(records, [&](const TraceRecord& record) {
      return record.event == TraceEvent::kCopyRead && record.port == port;
    });
  }
  return records;
}

// For an entry of this size, that crosses so many links of the trees, on an idle machine.
std::array<double, kStages> least_us(const LeastCosts& cost, double bytes, double hops) {
  const auto link = [&](double size) { return cost.hop.of(size) + 2 * cost.cipher.of(size); };
  std::array<double, kStages> least{};
  least[kAdmit] = cost.hop.of(bytes);
  least[kSeal] = cost.hash.of(bytes) + cost.sign.each_us;
  least[kWriteProposal] = 4 * (cost.cipher.of(bytes) + cost.socket_write.of(bytes));
  least[kReadProposal] = link(bytes) - cost.cipher.of(bytes) - cost.socket_write.of(bytes);
  least[kSyncProposal] = cost.hash.of(bytes) + cost.synced_write.of(bytes);
  least[kCertify] = link(0);
  least[kVote] = link(0);
  least[kCrossTrees] = hops * link(bytes / 4);
  least[kDecide] = cost.copy.of(bytes) + cost.hash.of(bytes) + cost.verify.each_us;
  least[kCommit] = cost.checksum.of(bytes) + cost.synced_write.of(bytes);
  for (double& us : least) us = std::max(us, 0.0);
  return least;
}

double rounded(double value) { return std::round(value * 1e3) / 1e3; }

// The figures of one row. `times_of` gives none, one or several times for a journey.
class Rows {
 public:
  explicit Rows(const std::vector<Journey>& journeys) : journeys_(journeys) {
    std::vector<RunTime> totals;
    for (const Journey& journey : journeys) totals.push_back(journey.total());
    slow_ = percentiles(std::move(totals)).p99;
  }

  Json row(auto times_of, double least_us) const {
    std::vector<RunTime> all, slow;
    for (const Journey& journey : journeys_) {
      for (RunTime time : times_of(journey)) {
        all.push_back(time);
        if (journey.total() >= slow_) slow.push_back(time);
      }
    }
    const Percentiles of_all = all.empty() ? Percentiles() : percentiles(all);
    return {{"p50", of_all.p50.count() / 1e3},
            {"p99", of_all.p99.count() / 1e3},
            {"mean", mean_ms(all)},
            {"slowest", mean_ms(slow)},
            {"least", rounded(least_us / 1e3)}};
  }

  Json hop_row(RunTime Journey::Hop::*part, double least_us) const {
    const auto times_of = [&](const Journey& journey) {
      std::vector<RunTime> times;
      for (const Journey::Hop& hop : journey.hops) times.push_back(hop.*part);
      return times;
    };
    return row(times_of, least_us);
  }

 private:
  static double mean_ms(const std::vector<RunTime>& times) {
    return times.empty() ? 0
                         : rounded(std::reduce(times.begin(), times.end()) / 1.0ms / times.size());
  }

  const std::vector<Journey>& journeys_;
  RunTime slow_;
};

Json time_json(const Breakdown& breakdown) {
  const auto& [journeys, cost] = std::tie(breakdown.journeys, breakdown.least);
  double bytes = 0, hops = 0;
  for (const Journey& journey : journeys) {
    bytes += double(journey.entry_bytes) / journeys.size();
    hops += double(journey.hops.size()) / journeys.size();
  }
  Json json = {
      {"messages", journeys.size()}, {"entry_bytes", std::round(bytes)}, {"hops", rounded(hops)}};
  const Rows rows(journeys);
  const std::array<double, kStages> least = least_us(cost, bytes, hops);
  for (size_t stage = 0; stage < kStages; ++stage) {
    json["ms"][kStageNames[stage]] = rows.row(
        [&](const Journey& journey) { return std::array{journey.stages[stage]}; }, least[stage]);
  }
  json["total_ms"] = rows.row([](const Journey& journey) { return std::array{journey.total()}; },
                              std::reduce(least.begin(), least.end()));
  const double held = cost.cipher.of(bytes / 4) + cost.socket_write.of(bytes / 4);
  const double hop = least_us(cost, bytes, 1)[kCrossTrees];
  json["hop_ms"] = {{"held", rows.hop_row(&Journey::Hop::held, held)},
                    {"in_link", rows.hop_row(&Journey::Hop::in_link, std::max(hop - held, 0.0))}};
  return json;
}

Json costs_json(const LeastCosts& costs) {
  const auto json = [](const Cost& cost) {
    return Json{{"each_us", rounded(cost.each_us)}, {"per_kib_us", cost.per_kib_us}};
  };
  return {{"hop", json(costs.hop)},
          {"synced_write", json(costs.synced_write)},
          {"socket_write", json(costs.socket_write)},
          {"socket_read", json(costs.socket_read)},
          {"cipher", json(costs.cipher)},
          {"hash", json(costs.hash)},
          {"checksum", json(costs.checksum)},
          {"copy", json(costs.copy)},
          {"parity", json(costs.parity)},
          {"sign", json(costs.sign)},
          {"verify", json(costs.verify)},
          {"synced_write_cpu", json(costs.synced_write_cpu)},
          {"wake_up", json(costs.wake_up)}};
}

}  // namespace

Result<Breakdown> break_down(const Scenario& scenario, const Folder& folder, const Ledger& ledger,
                             const RunClock& clock, RunTime from) {
  Traces traces(scenario.shape.nodes());
  TRY(in_parallel(traces.size(), [&](size_t i) -> Result<> {
    const NodeId node(i);
    if (scenario.faults_on(node).empty()) {
      const auto records = read_trace(scenario, folder, node);
      TRY(records);
      traces[i] = NodeTrace(scenario.shape, node, *records, clock, {from, scenario.duration});
    }
    return remove_tree(folder.trace(node));
  }));

  settle_disk(folder.root());
  const Result<LeastCosts> least = measure_least_costs(folder.nodes() / "probe");
  TRY(least);
  Breakdown breakdown{.least = *least,
                      .measured_from = clock.steady(from),
                      .measured_until = clock.steady(scenario.duration)};
  for (NodeId node : all_nodes(scenario.shape)) breakdown.work[node] = traces[node.value].work();
  for (size_t i = 0; i < scenario.messages.size(); ++i) {
    const Planned& message = scenario.messages[i];
    if (message.due < from || !ledger.is_acknowledged(i)) continue;
    auto journey = follow(scenario.shape, traces, message.source, ledger.seq_of(i), message.due);
    if (journey) breakdown.journeys.push_back(std::move(*journey));
  }
  return breakdown;
}

Json breakdown_json(const Breakdown& breakdown) {
  Json json = time_json(breakdown);
  json["costs"] = costs_json(breakdown.least);
  json["monotonic_s"] = {to_seconds(breakdown.measured_from.time_since_epoch()),
                         to_seconds(breakdown.measured_until.time_since_epoch())};
  json["nodes"] = Json::object();
  for (const auto& [node, cores] : breakdown.cores) {
    const NodeWork& work = breakdown.work.at(node);
    json["nodes"][std::to_string(node.value)] = {{"cores", cores},
                                                 {"decided", work.decided},
                                                 {"decided_bytes", work.decided_bytes},
                                                 {"sealed", work.sealed},
                                                 {"sealed_bytes", work.sealed_bytes},
                                                 {"accepted", work.accepted},
                                                 {"writes", work.writes},
                                                 {"written_bytes", work.written_bytes},
                                                 {"reads", work.reads},
                                                 {"read_bytes", work.read_bytes},
                                                 {"commits", work.commits}};
  }
  json["table"] = breakdown_text(breakdown);
  return json;
}

std::string breakdown_text(const Breakdown& breakdown) {
  const Json json = time_json(breakdown);
  std::string text = fmt::format(
      "{} messages, in entries of {:.0f} bytes, {:.1f} hops from an acceptor to the last node\n"
      "{:<18}{:>10}{:>10}{:>10}{:>12}{:>10}\n",
      breakdown.journeys.size(), json["entry_bytes"].get<double>(), json["hops"].get<double>(),
      "stage, in ms", "p50", "p99", "mean", "slowest 1%", "least");
  const auto line = [&](std::string_view name, const Json& row) {
    const auto ms = [&](const char* figure) { return row[figure].get<double>(); };
    text += fmt::format("{:<18}{:>10.3f}{:>10.3f}{:>10.3f}{:>12.3f}{:>10.3f}\n", name, ms("p50"),
                        ms("p99"), ms("mean"), ms("slowest"), ms("least"));
  };
  for (const auto& [name, row] : json["ms"].items()) line(name, row);
  line("total", json["total_ms"]);
  for (const auto& [name, row] : json["hop_ms"].items()) line("one hop: " + name, row);
  return text;
}

}  // namespace toruscast::lab

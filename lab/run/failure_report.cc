#include "lab/run/failure_report.h"

#include <nlohmann/json.hpp>

#include "lab/run/latency_report.h"

namespace toruscast::lab {
namespace {

using Json = nlohmann::ordered_json;

// The start of the load, and of a fault that lasts, has slow messages that would flatter the ratio.
constexpr RunTime kSettlingTime = 3s;
// A message that was due this long before a fault may still be on its way.
constexpr RunTime kTimeUnderWay = 1s;

// Outages that begin within kTimeUnderWay of the first make one failure, as a machine's do.
struct Failure {
  Interval during;
  size_t nodes = 0;
  std::set<uint32_t> hosts;

  bool may_delay(RunTime due) const {
    return during.from - kTimeUnderWay <= due && due < during.until;
  }
};

std::vector<Failure> passing_failures(const Report& report) {
  std::multimap<RunTime, std::pair<NodeId, RunTime>> ended;
  for (const auto& [node, outages] : report.outages) {
    for (const Outage& outage : outages) {
      if (outage.fault_ended != kNever) ended.insert({outage.from, {node, outage.caught_up}});
    }
  }
  std::vector<Failure> failures;
  for (const auto& [from, outage] : ended) {
    const auto [node, until] = outage;
    if (failures.empty() || from >= failures.back().during.from + kTimeUnderWay)
      failures.push_back({{from, until}});
    Failure& failure = failures.back();
    failure.during.until = std::max(failure.during.until, until);
    ++failure.nodes;
    if (report.host_of.contains(node)) failure.hosts.insert(report.host_of.at(node));
  }
  return failures;
}

bool is_settling(const std::set<RunTime>& beginnings, RunTime due) {
  const auto latest = beginnings.lower_bound(due - kSettlingTime);
  return latest != beginnings.end() && *latest <= due + kTimeUnderWay;
}

Json p50_and_p99(std::vector<RunTime> times) {
  const Percentiles of = percentiles(std::move(times));
  return {{"p50", milliseconds(of.p50)}, {"p99", milliseconds(of.p99)}};
}

// The median of the hosts' own medians, and that of their 99th percentiles.
Json median_host(const Report& report, const std::vector<size_t>& messages) {
  std::vector<RunTime> medians, tails;
  for (const std::vector<float>& waits : report.waits_by_host) {
    std::vector<RunTime> times;
    for (size_t message : messages) {
      const float ms = waits[message];
      if (!std::isnan(ms)) times.push_back(std::isinf(ms) ? kNever : from_seconds(ms / 1e3));
    }
    if (times.empty()) continue;
    const Percentiles of = percentiles(std::move(times));
    medians.push_back(of.p50);
    tails.push_back(of.p99);
  }
  return {{"p50", milliseconds(percentiles(medians).p50)},
          {"p99", milliseconds(percentiles(tails).p50)}};
}

// Of the messages whose due times are `wanted`.
Json figures_of_period(const Report& report, const Scenario& scenario, auto wanted) {
  std::vector<size_t> messages;
  std::vector<RunTime> last_node, all_nodes, spreading;
  for (const Waits::Wait& wait : report.waits) {
    if (!wanted(scenario.messages[wait.message].due)) continue;
    messages.push_back(wait.message);
    last_node.push_back(wait.last_node);
    if (!report.sample.has(wait.message)) continue;
    const auto waits = report.sample.waits_for(wait.message);
    RunTime first = kNever;
    for (const auto& [node, time] : waits) first = std::min(first, time);
    for (const auto& [node, time] : waits) {
      all_nodes.push_back(time);
      spreading.push_back(time == kNever ? kNever : time - first);
    }
  }
  Json json = {{"messages", messages.size()},
               {"all_nodes_ms", p50_and_p99(std::move(all_nodes))},
               {"spreading_ms", p50_and_p99(std::move(spreading))},
               {"last_node_ms", p50_and_p99(std::move(last_node))}};
  if (report.waits_by_host.size() > 1) json["median_host_ms"] = median_host(report, messages);
  return json;
}

Json p99_ratios(const Json& calm, const Json& during) {
  Json ratios = Json::object();
  for (const auto& [name, figures] : during.items()) {
    if (!figures.is_object()) continue;
    const Json &usual = calm[name]["p99"], &worst = figures["p99"];
    const bool is_known = usual.is_number() && worst.is_number() && usual > 0;
    ratios[name] =
        is_known ? Json(std::round(worst.get<double>() / usual.get<double>() * 100) / 100) : Json();
  }
  return ratios;
}

}  // namespace

Json failures_json(const Report& report, const Scenario& scenario, RunTime from) {
  const std::vector<Failure> failures = passing_failures(report);
  if (failures.empty()) return nullptr;
  std::set<RunTime> beginnings{0s};
  for (const Fault& fault : scenario.faults) {
    if (fault.during.until == kNever) beginnings.insert(fault.during.from);
  }
  const auto is_in_a_failure = [&](RunTime due) {
    return std::ranges::any_of(failures, [=](const Failure& each) { return each.may_delay(due); });
  };
  const Json calm = figures_of_period(report, scenario, [&](RunTime due) {
    return due >= from && !is_settling(beginnings, due) && !is_in_a_failure(due);
  });
  const Json during = figures_of_period(
      report, scenario, [&](RunTime due) { return due >= from && is_in_a_failure(due); });
  Json each = Json::array();
  for (const Failure& failure : failures) {
    const RunTime until = failure.during.until;
    each.push_back({{"from_s", to_seconds(failure.during.from)},
                    {"until_s", until == kNever ? Json() : Json(to_seconds(until))},
                    {"nodes", failure.nodes},
                    {"hosts", failure.hosts}});
    each.back().update(
        figures_of_period(report, scenario, [&](RunTime due) { return failure.may_delay(due); }));
  }
  return {
      {"calm", calm}, {"during", during}, {"p99_ratio", p99_ratios(calm, during)}, {"each", each}};
}

}  // namespace toruscast::lab

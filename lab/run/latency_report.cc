#include "lab/run/latency_report.h"

#include <nlohmann/json.hpp>

namespace toruscast::lab {
namespace {

using Json = nlohmann::ordered_json;
using Wait = Waits::Wait;
using Selection = std::vector<const Wait*>;

constexpr size_t kMostHostsNamed = 16;

Selection select_all(const std::vector<Wait>& waits) {
  Selection all;
  for (const Wait& wait : waits) all.push_back(&wait);
  return all;
}

Selection select(const Selection& waits, auto wanted) {
  Selection selected;
  std::ranges::copy_if(waits, std::back_inserter(selected),
                       [&](const Wait* wait) { return wanted(*wait); });
  return selected;
}

std::vector<RunTime> last_node_times(const Selection& waits) {
  std::vector<RunTime> times;
  for (const Wait* wait : waits) times.push_back(wait->last_node);
  return times;
}

// Those at or above this percentile of the time to the last node.
Selection slowest(const Selection& waits, size_t percent) {
  if (waits.empty()) return {};
  std::vector<RunTime> times = last_node_times(waits);
  std::ranges::sort(times);
  const RunTime least = times[(times.size() * percent + 99) / 100 - 1];
  return select(waits, [&](const Wait& wait) { return wait.last_node >= least; });
}

// The phase in which the message was due, unless a fault began while it was on its way. Otherwise
// the first victims of a fault would count as calm.
size_t phase_of(const std::vector<Phase>& phases, RunTime due, RunTime wait) {
  size_t found = 0;
  for (size_t i = 0; i < phases.size() && phases[i].during.from - due <= wait; ++i) {
    if (phases[i].during.from <= due) found = i;
    if (phases[i].during.from > due && phases[i].fault_begins) return i;
  }
  return found;
}

Json latency_by_phase(const Report& report, const Scenario& scenario, RunTime from) {
  const std::vector<Phase> phases = scenario.phases();
  std::map<size_t, std::vector<RunTime>> times;
  for (const Wait& wait : report.waits) {
    const RunTime due = scenario.messages[wait.message].due;
    if (due >= from) times[phase_of(phases, due, wait.last_node)].push_back(wait.last_node);
  }
  Json list = Json::array();
  for (size_t i = 0; i < phases.size(); ++i) {
    if (phases[i].during.until <= from) continue;
    list.push_back({{"what", phases[i].what},
                    {"from_s", to_seconds(std::max(phases[i].during.from, from))},
                    {"until_s", to_seconds(phases[i].during.until)}});
    list.back().update(figures_of(std::move(times[i])));
  }
  return list;
}

// A backlog shows as latency that rises from second to second, and as fewer messages completed than
// came due. The list goes on past the load until the last message is complete.
Json by_second(const Selection& waits, const Scenario& scenario) {
  struct Second {
    std::vector<RunTime> due;
    size_t completed = 0;
    uint64_t completed_bytes = 0;
  };
  std::vector<Second> seconds(std::chrono::ceil<std::chrono::seconds>(scenario.duration).count());
  const auto second_of = [&](RunTime at) -> Second& {
    seconds.resize(std::max<size_t>(seconds.size(), at / 1s + 1));
    return seconds[at / 1s];
  };
  for (const Wait* wait : waits) {
    const Planned& message = scenario.messages[wait->message];
    second_of(message.due).due.push_back(wait->last_node);
    if (wait->last_node == kNever) continue;
    Second& complete = second_of(message.due + wait->last_node);
    ++complete.completed;
    complete.completed_bytes += message.bytes;
  }
  Json list = Json::array();
  for (Second& second : seconds) {
    Json row = {{"s", list.size()}};
    row.update(figures_of(std::move(second.due)));
    row.update({{"completed", second.completed}, {"completed_bytes", second.completed_bytes}});
    list.push_back(row);
  }
  return list;
}

// When the last node had the message.
RunTime completed_at(const Wait& wait, const Scenario& scenario) {
  return wait.last_node == kNever ? kNever : scenario.messages[wait.message].due + wait.last_node;
}

// Of the messages acknowledged from `from` on: behind a long backlog, all were due much earlier.
// A node may have a message before its publisher has the acknowledgement. That counts as no time.
// Only early answers count, since a message is nearly everywhere by the time that it is settled.
Json ack_to_last_node(const Selection& waits, const Report& report, const Scenario& scenario,
                      RunTime from) {
  std::vector<RunTime> times;
  for (const Wait* wait : waits) {
    if (!scenario.early_answers || wait->message >= report.acknowledged_at.size()) continue;
    const RunTime acknowledged = report.acknowledged_at[wait->message];
    if (acknowledged == kNever || acknowledged < from) continue;
    const RunTime completed = completed_at(*wait, scenario);
    times.push_back(completed == kNever ? kNever : std::max(completed - acknowledged, 0us));
  }
  return figures_of(std::move(times));
}

// How long the publishers waited for the acknowledgements that they got.
Json answer_times(const Selection& waits, const Report& report, const Scenario& scenario) {
  std::vector<RunTime> times;
  for (const Wait* wait : waits) {
    if (wait->message >= report.acknowledged_at.size()) continue;
    const RunTime acknowledged = report.acknowledged_at[wait->message];
    if (acknowledged != kNever)
      times.push_back(acknowledged - scenario.messages[wait->message].due);
  }
  return figures_of(std::move(times));
}

Json bytes_per_s(uint64_t bytes, RunTime time) {
  return time > 0us ? Json(std::llround(bytes / to_seconds(time))) : Json();
}

// The steady rate is of all that was completed from `from` until the load ended, whenever it was
// due. The overall rate also counts the time that it took to work off the backlog.
Json goodput(const Selection& waits, const Scenario& scenario, RunTime from) {
  const Interval steady{from, scenario.duration};
  uint64_t all_bytes = 0, steady_bytes = 0;
  RunTime end = scenario.duration;
  for (const Wait* wait : waits) {
    const RunTime completed = completed_at(*wait, scenario);
    if (completed == kNever) continue;
    const uint32_t bytes = scenario.messages[wait->message].bytes;
    all_bytes += bytes;
    if (steady.contains(completed)) steady_bytes += bytes;
    end = std::max(end, completed);
  }
  return {{"overall", bytes_per_s(all_bytes, end)},
          {"steady", bytes_per_s(steady_bytes, steady.until - steady.from)}};
}

Selection due_from(const Selection& waits, const Scenario& scenario, RunTime from) {
  return select(waits,
                [&](const Wait& wait) { return scenario.messages[wait.message].due >= from; });
}

// The figures that the report gives for all messages at all nodes, and again for parts of them.
Json headline(const Selection& waits, const Report& report, const Scenario& scenario,
              RunTime from) {
  return {{"last_node_ms", figures_of(last_node_times(due_from(waits, scenario, from)))},
          {"ack_ms", answer_times(due_from(waits, scenario, from), report, scenario)},
          {"ack_to_last_node_ms", ack_to_last_node(waits, report, scenario, from)},
          {"goodput_bytes_per_s", goodput(waits, scenario, from)}};
}

Json by_source(const Selection& waits, const Report& report, const Scenario& scenario,
               RunTime from) {
  std::map<Source, Selection> sources;
  for (const Wait* wait : waits) sources[scenario.messages[wait->message].source].push_back(wait);
  Json list = Json::array();
  for (const auto& [source, its_waits] : sources) {
    list.push_back({{"source", source.value}});
    list.back().update(headline(its_waits, report, scenario, from));
  }
  return list;
}

Json capped_nodes(const Report& report, const Scenario& scenario, RunTime from) {
  uint64_t least = UINT64_MAX, most = 0;
  for (const auto& [node, bytes] : report.steady_bytes_of_capped) {
    least = std::min(least, bytes);
    most = std::max(most, bytes);
  }
  Json json = headline(select_all(report.capped_waits), report, scenario, from);
  json["node_goodput_bytes_per_s"] = {{"min", bytes_per_s(least, scenario.duration - from)},
                                      {"max", bytes_per_s(most, scenario.duration - from)}};
  return json;
}

NodeId controller_of(const Wait& wait, const Scenario& scenario) {
  return NodeId(scenario.messages[wait.message].source.value);
}

struct AtDistance {
  size_t count = 0;
  Percentiles wait;
};

std::vector<AtDistance> by_hops(const Selection& sampled, const Report& report,
                                const Scenario& scenario) {
  std::vector<std::vector<RunTime>> times;
  for (const Wait* wait : sampled) {
    for (const auto& [node, time] : report.sample.waits_for(wait->message)) {
      const size_t hops = hops_between(scenario.shape, controller_of(*wait, scenario), node);
      times.resize(std::max(times.size(), hops + 1));
      times[hops].push_back(time);
    }
  }
  std::vector<AtDistance> distances;
  for (auto& some : times) distances.push_back({some.size(), percentiles(std::move(some))});
  return distances;
}

Json hops_json(const std::vector<AtDistance>& distances) {
  Json list = Json::array();
  for (const auto& [count, wait] : distances) {
    list.push_back({{"hops", list.size()},
                    {"p50", milliseconds(wait.p50)},
                    {"p99", milliseconds(wait.p99)},
                    {"waits", count}});
  }
  return list;
}

// When a message was on its first node, and on all the healthy nodes of half of the hosts, of nine
// tenths and of all. On one host, each node stands for a host.
Json spread(const Selection& sampled, const Report& report) {
  std::vector<RunTime> first, half, nine_tenths, last;
  for (const Wait* wait : sampled) {
    std::map<uint32_t, RunTime> by_host;
    RunTime soonest = kNever;
    for (const auto& [node, time] : report.sample.waits_for(wait->message)) {
      RunTime& latest = by_host[report.hosts.size() > 1 ? report.host_of.at(node) : node.value];
      latest = std::max(latest, time);
      soonest = std::min(soonest, time);
    }
    if (by_host.empty()) continue;
    std::vector<RunTime> times;
    for (const auto& [host, time] : by_host) times.push_back(time);
    std::ranges::sort(times);
    first.push_back(soonest);
    half.push_back(times[(times.size() - 1) / 2]);
    nine_tenths.push_back(times[(times.size() * 9 - 1) / 10]);
    last.push_back(times.back());
  }
  return {{"first_node", figures_of(std::move(first))},
          {"half", figures_of(std::move(half))},
          {"nine_tenths", figures_of(std::move(nine_tenths))},
          {"last", figures_of(std::move(last))}};
}

// Each message is divided equally among the hosts that `blame` gives for it.
Json shares_of_hosts(const Selection& waits, auto blame) {
  std::map<uint32_t, double> shares;
  for (const Wait* wait : waits) {
    const std::vector<uint32_t> hosts = blame(*wait);
    for (uint32_t host : hosts) shares[host] += 1.0 / hosts.size() / waits.size();
  }
  std::vector<std::pair<uint32_t, double>> ranked(shares.begin(), shares.end());
  std::ranges::stable_sort(ranked, std::greater(), &std::pair<uint32_t, double>::second);
  ranked.resize(std::min(ranked.size(), kMostHostsNamed));
  Json list = Json::array();
  for (const auto& [host, share] : ranked) {
    list.push_back({{"host", host}, {"share", std::round(share * 1e3) / 1e3}});
  }
  return {{"messages", waits.size()}, {"hosts_in_all", shares.size()}, {"hosts", list}};
}

Json tail(const Selection& counted, const Selection& sampled,
          const std::vector<AtDistance>& distances, const Report& report,
          const Scenario& scenario) {
  std::vector<RunTime> usual;
  for (const AtDistance& distance : distances) usual.push_back(distance.wait.p50);
  const auto first_late_hosts = [&](const Wait& wait) {
    std::vector<uint32_t> hosts;
    for (NodeId node : report.sample.first_late_nodes(wait.message, scenario.shape,
                                                      controller_of(wait, scenario), usual)) {
      hosts.push_back(report.host_of.at(node));
    }
    return hosts;
  };
  // The slowest hundredth of the sample would be only 15 messages.
  return {{"last", shares_of_hosts(slowest(counted, 99), std::mem_fn(&Wait::hosts))},
          {"began", shares_of_hosts(slowest(sampled, 95), first_late_hosts)}};
}

Json longest_wait(const Report& report, const Scenario& scenario) {
  const auto& [wait, node, message] = report.longest_wait;
  if (wait == kNoWait) return nullptr;
  return {{"ms", milliseconds(wait)},
          {"node", node.value},
          {"host", report.host_of.contains(node) ? report.host_of.at(node) : 0},
          {"source", scenario.messages[message].source.value},
          {"due_s", to_seconds(scenario.messages[message].due)}};
}

}  // namespace

Json milliseconds(RunTime time) { return time == kNever ? Json() : Json(time.count() / 1e3); }

Json figures_of(std::vector<RunTime> times) {
  const size_t count = times.size();
  const auto [p50, p99, max] = percentiles(std::move(times));
  return {{"p50", milliseconds(p50)},
          {"p99", milliseconds(p99)},
          {"max", milliseconds(max)},
          {"messages", count}};
}

Json latency_json(const Report& report, const Scenario& scenario, RunTime from) {
  const Selection all = select_all(report.waits);
  const Selection counted = due_from(all, scenario, from);
  const Selection sampled =
      select(counted, [&](const Wait& wait) { return report.sample.has(wait.message); });
  std::vector<RunTime> most_nodes;
  for (const Wait* wait : sampled) most_nodes.push_back(report.sample.most_nodes(wait->message));
  const std::vector<AtDistance> distances = by_hops(sampled, report, scenario);

  Json json = headline(all, report, scenario, from);
  json.update({{"offered_bytes_per_s", bytes_per_s(scenario.payload_bytes(), scenario.duration)},
               {"most_nodes_ms", figures_of(std::move(most_nodes))},
               {"spread_ms", spread(sampled, report)},
               {"longest_wait", longest_wait(report, scenario)},
               {"phases", latency_by_phase(report, scenario, from)},
               {"by_hops", hops_json(distances)},
               {"by_second", by_second(all, scenario)},
               {"by_source", by_source(all, report, scenario, from)}});
  if (report.hosts.size() > 1) json["tail"] = tail(counted, sampled, distances, report, scenario);
  if (!report.slowest_hosts.empty()) {
    Json& outside = json["outside_slowest_hosts"] = {{"hosts", report.slowest_hosts}};
    const Selection waits = select_all(report.waits_outside_slowest);
    outside["last_node_ms"] = figures_of(last_node_times(due_from(waits, scenario, from)));
    outside["by_second"] = by_second(waits, scenario);
  }
  if (!report.steady_bytes_of_capped.empty()) json["capped"] = capped_nodes(report, scenario, from);
  if (!report.uncapped_waits.empty()) {
    json["uncapped"] = headline(select_all(report.uncapped_waits), report, scenario, from);
  }
  if (!scenario.bursting) return json;
  for (const bool bursting : {true, false}) {
    const std::string whose = bursting ? "bursting" : "others";
    const Selection theirs = select(all, [&](const Wait& wait) {
      return (scenario.messages[wait.message].source == scenario.bursting) == bursting;
    });
    json[whose + "_last_node_ms"] = figures_of(last_node_times(due_from(theirs, scenario, from)));
    json[whose + "_by_second"] = by_second(theirs, scenario);
  }
  return json;
}

}  // namespace toruscast::lab

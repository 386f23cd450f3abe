#include "lab/run/report.h"

#include <nlohmann/json.hpp>
#include <numeric>

namespace toruscast::lab {
namespace {

using Json = nlohmann::ordered_json;
using Wait = Waits::Wait;

double rounded(double value) { return std::round(value * 1e4) / 1e4; }
Json milliseconds(RunTime time) { return time == kNever ? Json() : Json(time.count() / 1e3); }

Json figures_of(std::vector<RunTime> times) {
  const size_t count = times.size();
  const auto [p50, p99, max] = percentiles(std::move(times));
  return {{"p50", milliseconds(p50)},
          {"p99", milliseconds(p99)},
          {"max", milliseconds(max)},
          {"messages", count}};
}

Json latency(const Report& report, const Scenario& scenario, RunTime from, RunTime Wait::*figure,
             std::optional<Source> except = {}) {
  std::vector<RunTime> times;
  for (const Wait& wait : report.waits) {
    const Planned& message = scenario.messages[wait.message];
    if (message.due >= from && message.source != except) times.push_back(wait.*figure);
  }
  return figures_of(std::move(times));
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

Json cpu(const std::vector<double>& cores) {
  if (cores.empty()) return {{"mean", nullptr}, {"max", nullptr}};
  return {{"mean", rounded(std::reduce(cores.begin(), cores.end()) / cores.size())},
          {"max", rounded(std::ranges::max(cores))}};
}

Json catch_ups(const Outages& outages) {
  Json list = Json::array();
  for (const auto& [node, its_outages] : outages) {
    for (const Outage& outage : its_outages) {
      if (outage.fault_ended == kNever) continue;
      const bool done = outage.caught_up != kNever;
      const RunTime took = done ? std::max(outage.caught_up - outage.fault_ended, 1us) : kNever;
      list.push_back(
          {{"node", node.value},
           {"fault_ended_s", to_seconds(outage.fault_ended)},
           {"ms", milliseconds(took)},
           {"messages", outage.messages_caught_up},
           {"per_s", done ? std::round(outage.messages_caught_up / to_seconds(took)) : 0}});
    }
  }
  return list;
}

// For each figure, its mean and its largest value among the hosts, and which host that is.
Json hosts(const std::vector<HostUse>& uses) {
  Json json = {{"count", uses.size()}};
  std::map<std::string, double> named;
  for (const HostUse& use : uses) named.insert(use.figures.begin(), use.figures.end());
  for (const auto& [name, unused] : named) {
    double sum = 0, max = 0;
    size_t busiest = 0;
    for (const HostUse& use : uses) {
      const double figure = use.figures.contains(name) ? use.figures.at(name) : 0;
      sum += figure;
      if (figure > max) std::tie(max, busiest) = std::pair(figure, &use - uses.data());
    }
    json[name] = {{"mean", rounded(sum / uses.size())}, {"max", rounded(max)}, {"host", busiest}};
  }
  std::vector<double> rss;
  for (const HostUse& use : uses) {
    rss.resize(std::max(rss.size(), use.rss_mib.size()));
    for (size_t i = 0; i < use.rss_mib.size(); ++i)
      rss[i] = std::max(rss[i], rounded(use.rss_mib[i]));
  }
  json["node_rss_mib_by_tenth"] = rss;
  return json;
}

Json build_json(const Report& report, const Scenario& scenario, RunTime from) {
  Json json = {{"ok", report.ok()},
               {"published", scenario.messages.size()},
               {"acknowledged", report.acknowledged},
               {"wrong", report.wrong.total()},
               {"missing", report.missing},
               {"stalled_nodes", report.stalled_nodes},
               {"last_node_ms", latency(report, scenario, from, &Wait::last_node)},
               {"cpu_cores", cpu(report.cpu_cores)},
               {"rss_mib", {{"max", rounded(double(report.max_rss_bytes) / MiB)}}},
               {"wire_ratio", rounded(double(report.link_bytes) / report.payload_bytes)},
               {"log_ratio", rounded(double(report.log_bytes) / report.payload_bytes)},
               {"most_nodes_ms", latency(report, scenario, from, &Wait::most_nodes)},
               {"phases", latency_by_phase(report, scenario, from)},
               {"pss_mib",
                {{"max", rounded(double(report.max_pss_bytes) / MiB)},
                 {"idle", rounded(double(report.idle_pss_bytes) / MiB)}}},
               {"nodes", report.nodes},
               {"unsent", report.unsent},
               {"logs_checked", report.logs_checked},
               {"distinct_logs", report.distinct_logs},
               {"bring_up_s", to_seconds(report.bring_up)},
               {"drain_s", to_seconds(report.drain)},
               {"catch_up", catch_ups(report.outages)},
               {"evidence", report.evidence},
               {"problems", report.problems}};
  if (report.floor) json["floor"] = true;
  if (!report.hosts.empty()) json["hosts"] = hosts(report.hosts);
  if (report.stages) json["stages"] = breakdown_json(*report.stages);
  if (scenario.bursting) {
    json["others_last_node_ms"] =
        latency(report, scenario, from, &Wait::last_node, scenario.bursting);
  }
  for (size_t kind = 0; kind < kWrongNames.size(); ++kind) {
    if (const uint64_t count = report.wrong.counts[kind])
      json["wrong_by_kind"][kWrongNames[kind]] = count;
  }
  return json;
}

std::string show(const Json& value) {
  if (value.is_null()) return "none";
  return value.is_number_float() ? fmt::format("{:.4g}", value.get<double>()) : value.dump();
}

std::string show_ms(const Json& value) {
  return value.is_null() ? "never" : fmt::format("{:.1f} ms", value.get<double>());
}

std::string show_latency(const Json& figures) {
  if (figures["messages"] == 0) return "no message counts";
  return fmt::format("p50 {}, p99 {}, max {}", show_ms(figures["p50"]), show_ms(figures["p99"]),
                     show_ms(figures["max"]));
}

}  // namespace

std::string to_json(const Report& report, const Scenario& scenario, RunTime from) {
  return build_json(report, scenario, from).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string to_text(const Report& report, const Scenario& scenario, RunTime from) {
  const Json json = build_json(report, scenario, from);
  std::string text;
  const auto line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<15}{}\n", label, value);
  };
  if (report.floor) line("measured", "the floor, and not toruscast");
  line("messages",
       fmt::format("{} published, {} acknowledged", scenario.messages.size(), report.acknowledged));
  line("logs", fmt::format("{} checked: {} wrong, {} missing", report.logs_checked,
                           report.wrong.total(), report.missing));
  line("last node", show_latency(json["last_node_ms"]));
  if (scenario.bursting) line("  of others", show_latency(json["others_last_node_ms"]));
  for (const Json& phase : scenario.faults.empty() ? Json::array() : json["phases"]) {
    line(
        fmt::format("  {:g}-{:g} s", phase["from_s"].get<double>(), phase["until_s"].get<double>()),
        fmt::format("{}: {} ({} messages)", phase["what"].get<std::string>(), show_latency(phase),
                    show(phase["messages"])));
  }
  line("stalled nodes", std::to_string(report.stalled_nodes));
  line("a node",
       fmt::format("{} cores (at most {}), at most {} MiB", show(json["cpu_cores"]["mean"]),
                   show(json["cpu_cores"]["max"]), show(json["rss_mib"]["max"])));
  if (report.payload_bytes > 0) line("wire ratio", show(json["wire_ratio"]));
  if (report.log_bytes > 0) line("log ratio", show(json["log_ratio"]));
  if (report.hosts.size() > 1) {
    for (const auto& [name, figure] : json["hosts"].items()) {
      if (!figure.is_object()) continue;
      line("a host", fmt::format("{} {} (at most {}, on host {})", name, show(figure["mean"]),
                                 show(figure["max"]), show(figure["host"])));
    }
  }
  for (const Json& catch_up : json["catch_up"]) {
    line("caught up", fmt::format("node {}: {} messages, {}", show(catch_up["node"]),
                                  show(catch_up["messages"]), show_ms(catch_up["ms"])));
  }
  for (const auto& [name, count] : report.evidence) {
    if (count != 0) line("evidence", fmt::format("{} {}", name, count));
  }
  line("verdict", report.ok() ? "every promise held" : "FAILED");
  if (report.stages) text += "\n" + breakdown_text(*report.stages);
  return text;
}

std::string timeline_csv(const Report& report, const Scenario& scenario) {
  constexpr RunTime kSlice = 100ms;
  std::map<int64_t, std::vector<RunTime>> slices;
  for (const Wait& wait : report.waits) {
    slices[scenario.messages[wait.message].due / kSlice].push_back(wait.last_node);
  }
  const auto ms = [](RunTime time) { return time == kNever ? INFINITY : time.count() / 1e3; };
  std::string csv = "at_s,messages,p50_ms,p99_ms,max_ms\n";
  for (const auto& [slice, times] : slices) {
    const auto [p50, p99, max] = percentiles(times);
    csv += fmt::format("{:.1f},{},{},{},{}\n", to_seconds(slice * kSlice), times.size(), ms(p50),
                       ms(p99), ms(max));
  }
  return csv;
}

}  // namespace toruscast::lab

#include "lab/run/report.h"

#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "lab/run/failure_report.h"
#include "lab/run/latency_report.h"
#include "lab/run/site_report.h"

namespace toruscast::lab {
namespace {

using Json = nlohmann::ordered_json;

// The text names no more catch-ups or hosts of the tail than this, nor the report unready nodes.
constexpr size_t kMostShown = 8;

double rounded(double value) { return std::round(value * 1e4) / 1e4; }

Json mean_and_max(const std::vector<double>& values) {
  if (values.empty()) return {{"mean", nullptr}, {"max", nullptr}};
  return {{"mean", rounded(std::reduce(values.begin(), values.end()) / values.size())},
          {"max", rounded(std::ranges::max(values))}};
}

Json cpu(const Report& report, const Scenario& scenario) {
  std::vector<double> all, controllers, others, relays;
  for (const auto& [node, cores] : report.cpu_cores) {
    all.push_back(cores);
    const bool is_controller = std::ranges::count(scenario.controllers, node) > 0;
    (is_controller ? controllers : others).push_back(cores);
    const auto is_beside = [&, node = node](NodeId controller) {
      return scenario.shape.port_to(node, controller).has_value();
    };
    if (!is_controller && std::ranges::none_of(scenario.controllers, is_beside))
      relays.push_back(cores);
  }
  Json json = mean_and_max(all);
  json.update({{"controllers", mean_and_max(controllers)},
               {"others", mean_and_max(others)},
               {"relays", mean_and_max(relays)}});
  return json;
}

RunTime time_to_catch_up(const Outage& outage) {
  return outage.caught_up == kNever ? kNever : std::max(outage.caught_up - outage.fault_ended, 1us);
}

double rate_of_catching_up(const Outage& outage) {
  if (outage.caught_up == kNever) return 0;
  return std::round(outage.messages_caught_up / to_seconds(time_to_catch_up(outage)));
}

Json catch_ups(const Outages& outages) {
  Json list = Json::array();
  for (const auto& [node, its_outages] : outages) {
    for (const Outage& outage : its_outages) {
      if (outage.fault_ended == kNever) continue;
      list.push_back({{"node", node.value},
                      {"fault_ended_s", to_seconds(outage.fault_ended)},
                      {"ms", milliseconds(time_to_catch_up(outage))},
                      {"messages", outage.messages_caught_up},
                      {"per_s", rate_of_catching_up(outage)}});
    }
  }
  return list;
}

// Faults that end within a second of the first of them make one group, as a machine's nodes do.
Json catch_up_groups(const Report& report) {
  std::multimap<RunTime, std::pair<NodeId, Outage>> ended;
  for (const auto& [node, outages] : report.outages) {
    for (const Outage& outage : outages) {
      if (outage.fault_ended != kNever) ended.emplace(outage.fault_ended, std::pair(node, outage));
    }
  }
  Json list = Json::array();
  for (auto next = ended.begin(); next != ended.end();) {
    const RunTime first = next->first;
    std::set<uint32_t> hosts;
    std::vector<RunTime> times;
    std::vector<double> rates;
    for (; next != ended.end() && next->first < first + 1s; ++next) {
      const auto& [node, outage] = next->second;
      if (report.host_of.contains(node)) hosts.insert(report.host_of.at(node));
      times.push_back(time_to_catch_up(outage));
      rates.push_back(rate_of_catching_up(outage));
    }
    std::ranges::sort(rates);
    const Percentiles took = percentiles(times);
    list.push_back({{"fault_ended_s", to_seconds(first)},
                    {"nodes", times.size()},
                    {"hosts", hosts},
                    {"never", std::ranges::count(times, kNever)},
                    {"ms", {{"p50", milliseconds(took.p50)}, {"max", milliseconds(took.max)}}},
                    {"per_s", {{"min", rates.front()}, {"p50", rates[(rates.size() - 1) / 2]}}}});
  }
  return list;
}

// Its mean and its largest value among the hosts that have it, which host that is, and every value.
Json host_figure(const std::vector<HostUse>& uses, const std::string& name) {
  std::vector<double> values, by_host;
  for (const HostUse& use : uses) {
    if (use.figures.contains(name)) values.push_back(use.figures.at(name));
    by_host.push_back(use.figures.contains(name) ? rounded(values.back()) : NAN);
  }
  Json json = mean_and_max(values);
  json["host"] = std::ranges::find(by_host, json["max"].get<double>()) - by_host.begin();
  json["by_host"] = by_host;
  return json;
}

Json hosts(const std::vector<HostUse>& uses) {
  Json json = {{"count", uses.size()}, {"processors", Json::object()}};
  std::map<std::string, double> named;
  for (const HostUse& use : uses) {
    named.insert(use.figures.begin(), use.figures.end());
    if (!use.processor.empty()) json["processors"][use.processor].push_back(&use - uses.data());
  }
  for (const auto& [name, unused] : named) json[name] = host_figure(uses, name);
  std::vector<double> rss;
  for (const HostUse& use : uses) {
    rss.resize(std::max(rss.size(), use.rss_mib.size()));
    for (size_t i = 0; i < use.rss_mib.size(); ++i)
      rss[i] = std::max(rss[i], rounded(use.rss_mib[i]));
  }
  json["node_rss_mib_by_tenth"] = rss;
  return json;
}

Json unready_nodes(const Report& report) {
  std::vector<Unreadiness> all = report.unready;
  std::ranges::sort(all, {},
                    [](const Unreadiness& each) { return std::pair(each.first_s, each.node); });
  uint64_t answers = 0;
  Json first = Json::array();
  std::vector<size_t> by_host(report.hosts.size());
  for (const Unreadiness& each : all) {
    ++by_host.at(report.host_of.empty() ? 0 : report.host_of.at(NodeId(each.node)));
    answers += each.answers;
    if (first.size() == kMostShown) continue;
    first.push_back({{"node", each.node},
                     {"first_s", each.first_s},
                     {"last_s", each.last_s},
                     {"reason", each.reason}});
  }
  return {{"nodes", all.size()}, {"answers", answers}, {"by_host", by_host}, {"first", first}};
}

Json build_json(const Report& report, const Scenario& scenario, RunTime from) {
  const Json latency = latency_json(report, scenario, from);
  Json json = {{"ok", report.ok()},
               {"published", scenario.messages.size()},
               {"acknowledged", report.acknowledged},
               {"wrong", report.wrong.total()},
               {"missing", report.missing},
               {"stalled_nodes", report.stalled_nodes},
               {"last_node_ms", latency["last_node_ms"]},
               {"cpu_cores", cpu(report, scenario)},
               {"rss_mib", {{"max", rounded(double(report.max_rss_bytes) / MiB)}}},
               {"wire_ratio", rounded(double(report.link_bytes) / report.payload_bytes)},
               {"log_ratio", rounded(double(report.log_bytes) / report.payload_bytes)},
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
               {"catch_up_groups", catch_up_groups(report)},
               {"evidence", report.evidence},
               {"problems", report.problems}};
  if (report.least_retention) json["retention_s"] = to_seconds(*report.least_retention);
  if (report.youngest_skipped) json["youngest_skipped_s"] = to_seconds(*report.youngest_skipped);
  if (scenario.watches_readiness) json["unready"] = unready_nodes(report);
  if (report.floor) json["floor"] = true;
  json.update(latency);
  if (scenario.tables && !report.floor) json["site"] = site_json(report, scenario);
  if (const Json failures = failures_json(report, scenario, from); !failures.is_null())
    json["failures"] = failures;
  if (!report.hosts.empty()) json["hosts"] = hosts(report.hosts);
  if (report.stages) json["stages"] = breakdown_json(*report.stages);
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

std::string show_rate(const Json& bytes_per_s) {
  return bytes_per_s.is_null() ? "none"
                               : fmt::format("{:.3g} MB/s", bytes_per_s.get<double>() / 1e6);
}

std::string show_goodput(const Json& goodput) {
  return fmt::format("{} overall, {} steady", show_rate(goodput["overall"]),
                     show_rate(goodput["steady"]));
}

std::string labelled(std::string_view label, const std::string& value) {
  return fmt::format("{:<15}{}\n", label, value);
}

std::string hosts_text(const Json& json) {
  std::string text;
  for (const auto& [key, label] :
       {std::pair("last", "tail ends on"), {"began", "tail begins on"}}) {
    std::vector<std::string> named;
    for (const Json& each : json["tail"][key]["hosts"]) {
      if (named.size() == kMostShown) break;
      named.push_back(
          fmt::format("{} ({:.0f}%)", show(each["host"]), 100 * each["share"].get<double>()));
    }
    if (!named.empty()) text += labelled(label, fmt::format("host {}", fmt::join(named, ", ")));
  }
  for (const auto& [model, hosts] : json["hosts"]["processors"].items()) {
    text += labelled("processors", fmt::format("{} on {} hosts", model, hosts.size()));
  }
  for (const auto& [name, figure] : json["hosts"].items()) {
    if (!figure.contains("by_host")) continue;
    text +=
        labelled("a host", fmt::format("{} {} (at most {}, on host {})", name, show(figure["mean"]),
                                       show(figure["max"]), show(figure["host"])));
  }
  return text;
}

std::string site_text(const Json& site) {
  std::string text;
  if (site["state"] == true) text += labelled("tables", show(site["tables_checked"]) + " checked");
  if (const Json& get = site["get_ms"]; get["messages"] > 0 || site["gets_refused"] > 0) {
    text += labelled("get", fmt::format("{}; {} answered, {} refused", show_latency(get),
                                        show(get["messages"]), show(site["gets_refused"])));
  }
  for (const auto& [label, key] :
       {std::pair("order starts", "order_start_ms"), {"value applied", "value_installed_ms"}}) {
    if (site[key]["messages"] > 0) text += labelled(label, show_latency(site[key]));
  }
  for (const auto& [name, rate] : site["per_node_and_s"].items())
    text += labelled("a node", fmt::format("{} {} a second", name, show(rate)));
  return text;
}

std::string catch_up_text(const Json& json) {
  std::string text;
  if (json["catch_up"].size() <= kMostShown) {
    for (const Json& each : json["catch_up"]) {
      text += labelled("caught up", fmt::format("node {}: {} messages, {}", show(each["node"]),
                                                show(each["messages"]), show_ms(each["ms"])));
    }
    return text;
  }
  const Json& groups = json["catch_up_groups"];
  for (size_t i = 0; i < std::min(groups.size(), kMostShown); ++i) {
    const Json& group = groups[i];
    text += labelled(
        "caught up",
        fmt::format("{} nodes from {} s: p50 {}, max {}, at least {:.0f} msg/s",
                    show(group["nodes"]), show(group["fault_ended_s"]), show_ms(group["ms"]["p50"]),
                    show_ms(group["ms"]["max"]), group["per_s"]["min"].get<double>()));
  }
  if (groups.size() <= kMostShown) return text;
  return text + labelled("caught up", fmt::format("{} more groups; --json has them all",
                                                  groups.size() - kMostShown));
}

}  // namespace

void Report::set_waits(const Waits& all) {
  waits = all.per_message();
  sample = all.partial().sample;
  longest_wait = all.partial().longest;
  stalled_nodes = all.partial().stalled_nodes;
}

std::string to_json(const Report& report, const Scenario& scenario, RunTime from) {
  return build_json(report, scenario, from).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string to_text(const Report& report, const Scenario& scenario, RunTime from) {
  const Json json = build_json(report, scenario, from);
  std::string text;
  const auto line = [&](std::string_view label, const std::string& value) {
    text += labelled(label, value);
  };
  if (report.floor) line("measured", "the floor, and not toruscast");
  line("messages",
       fmt::format("{} published, {} acknowledged", scenario.messages.size(), report.acknowledged));
  if (report.unsent > 0) line("never sent", std::to_string(report.unsent));
  line("logs", fmt::format("{} checked: {} wrong, {} missing", report.logs_checked,
                           report.wrong.total(), report.missing));
  line("last node", show_latency(json["last_node_ms"]));
  if (json.contains("outside_slowest_hosts"))
    line("  98% of hosts", show_latency(json["outside_slowest_hosts"]["last_node_ms"]));
  if (scenario.bursting) line("  of others", show_latency(json["others_last_node_ms"]));
  if (json.contains("uncapped"))
    line("  without cap", show_latency(json["uncapped"]["last_node_ms"]));
  for (const Json& phase : scenario.faults.empty() ? Json::array() : json["phases"]) {
    line(
        fmt::format("  {:g}-{:g} s", phase["from_s"].get<double>(), phase["until_s"].get<double>()),
        fmt::format("{}: {} ({} messages)", phase["what"].get<std::string>(), show_latency(phase),
                    show(phase["messages"])));
  }
  if (json.contains("failures")) {
    const Json& failures = json["failures"];
    for (const auto& [label, key] :
         {std::pair("all nodes", "all_nodes_ms"), {"median host", "median_host_ms"}}) {
      if (!failures["calm"].contains(key)) continue;
      line(label, fmt::format("p99 {} while calm, and {} while nodes fail and return",
                              show_ms(failures["calm"][key]["p99"]),
                              show_ms(failures["during"][key]["p99"])));
    }
  }
  if (json["ack_ms"]["messages"] > 0) line("until the ack", show_latency(json["ack_ms"]));
  if (json["ack_to_last_node_ms"]["messages"] > 0) {
    line("after the ack", show_latency(json["ack_to_last_node_ms"]));
  }
  line("goodput", fmt::format("{}, of {} offered", show_goodput(json["goodput_bytes_per_s"]),
                              show_rate(json["offered_bytes_per_s"])));
  if (json.contains("capped")) {
    const Json& each = json["capped"]["node_goodput_bytes_per_s"];
    line("  with a cap",
         fmt::format("each node {} to {} steady", show_rate(each["min"]), show_rate(each["max"])));
  }
  line("99% of nodes", show_latency(json["most_nodes_ms"]));
  if (const Json& longest = json["longest_wait"]; !longest.is_null()) {
    line("longest wait", fmt::format("{}, on node {} from {} s", show_ms(longest["ms"]),
                                     show(longest["node"]), show(longest["due_s"])));
  }
  line("stalled nodes", std::to_string(report.stalled_nodes));
  if (scenario.watches_readiness) line("unready nodes", show(json["unready"]["nodes"]));
  line("a node",
       fmt::format("{} cores (at most {}), at most {} MiB", show(json["cpu_cores"]["mean"]),
                   show(json["cpu_cores"]["max"]), show(json["rss_mib"]["max"])));
  if (const Json& relays = json["cpu_cores"]["relays"]; !relays["mean"].is_null()) {
    line("a plain relay",
         fmt::format("{} cores (at most {})", show(relays["mean"]), show(relays["max"])));
  }
  if (json.contains("site")) text += site_text(json["site"]);
  if (report.least_retention) line("retention", fmt::format("{} s", show(json["retention_s"])));
  if (report.payload_bytes > 0) line("wire ratio", show(json["wire_ratio"]));
  if (report.log_bytes > 0) line("log ratio", show(json["log_ratio"]));
  if (report.hosts.size() > 1) text += hosts_text(json);
  text += catch_up_text(json);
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
  for (const Waits::Wait& wait : report.waits) {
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

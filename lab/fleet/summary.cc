#include "lab/fleet/summary.h"

#include <nlohmann/json.hpp>

#include "lab/fleet/wait_codec.h"
#include "wire/hash.h"

namespace toruscast::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Unreadiness, node, first_s, last_s, answers, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GetAnswer, node, asked_us, took_us, about, given)

// A summary has thousands, so they go without the names of their fields.
void to_json(nlohmann::json& json, const TableSum& each) {
  json = {each.source, each.delivered, each.sum};
}
void from_json(const nlohmann::json& json, TableSum& each) {
  each = {json.at(0), json.at(1), json.at(2)};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FinalTable, node, topic, asked_us, sources)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Readings, gets, first_refusal, tables, order_waits_us,
                                   value_waits_us)

namespace {

using Json = nlohmann::json;
using Record = Ledger::Record;

std::vector<size_t> messages_by_source(const Scenario& scenario) {
  std::vector<size_t> order(scenario.messages.size());
  for (size_t i = 0; i < order.size(); ++i) order[i] = i;
  std::ranges::stable_sort(order, {}, [&](size_t i) { return scenario.messages[i].source; });
  return order;
}

Record following(Record record) {
  if (record.seq != 0) ++record.seq;
  return record;
}

// A source's messages mostly share one fate and take one seq after another, so a million records
// make a few runs: [length, the first's seq, attempt, owned, acknowledged].
Json pack_records(const std::vector<Record>& records, const std::vector<size_t>& order) {
  std::vector<std::pair<size_t, Record>> runs;
  Record expected;
  for (size_t message : order) {
    if (runs.empty() || records[message] != expected) runs.emplace_back(0, records[message]);
    ++runs.back().first;
    expected = following(records[message]);
  }
  Json json = Json::array();
  for (const auto& [length, first] : runs) {
    json.push_back({length, first.seq, first.attempt, first.owned, first.acknowledged});
  }
  return json;
}

std::vector<Record> unpack_records(const Json& runs, const std::vector<size_t>& order) {
  std::vector<Record> records(order.size());
  size_t next = 0;
  for (const Json& run : runs) {
    Record record{run.at(1), run.at(2), run.at(3), run.at(4)};
    for (size_t left = run.at(0); left > 0; --left, record = following(record)) {
      records[order.at(next++)] = record;
    }
  }
  return records;
}

// Each answer is stored as its wait, since those of one source are alike.
std::string pack_answers(const std::vector<RunTime>& acknowledged_at, const Scenario& scenario,
                         const std::vector<size_t>& order) {
  std::vector<RunTime> waits;
  for (size_t message : order) {
    const RunTime at = message < acknowledged_at.size() ? acknowledged_at[message] : kNever;
    waits.push_back(at == kNever ? kNever : std::max(at - scenario.messages[message].due, 0us));
  }
  return encode_waits(waits);
}

Result<std::vector<RunTime>> unpack_answers(const Json& json, const Scenario& scenario,
                                            const std::vector<size_t>& order) {
  const auto waits = decode_waits(json.get<std::string>());
  TRY(waits);
  std::vector<RunTime> acknowledged_at(order.size(), kNever);
  for (size_t i = 0; i < order.size(); ++i) {
    if (waits->at(i) != kNever)
      acknowledged_at[order[i]] = scenario.messages[order[i]].due + (*waits)[i];
  }
  return acknowledged_at;
}

// Neighbouring values are alike if the slowest waits go source by source, and the sample goes
// message by message.
Json pack_waits(const Waits::Partial& waits, const std::vector<size_t>& order) {
  std::vector<RunTime> slowest, sample;
  for (size_t message : order) slowest.push_back(waits.slowest[message]);
  std::vector<uint32_t> nodes;
  for (const auto& [node, its_waits] : waits.sample.by_node) nodes.push_back(node.value);
  for (size_t i = 0; i * waits.sample.stride < order.size(); ++i) {
    for (const auto& [node, its_waits] : waits.sample.by_node) sample.push_back(its_waits[i]);
  }
  std::vector<std::pair<size_t, size_t>> excused_ranges;  // of places in `order`
  for (size_t i = 0; i < order.size(); ++i) {
    if (!waits.excused[order[i]]) continue;
    if (excused_ranges.empty() || excused_ranges.back().second != i)
      excused_ranges.emplace_back(i, i);
    ++excused_ranges.back().second;
  }
  const Waits::Longest& longest = waits.longest;
  return {{"slowest", encode_waits(slowest)},
          {"nodes", nodes},
          {"sample", encode_waits(sample)},
          {"excused", excused_ranges},
          {"longest", {longest.wait.count(), longest.node.value, longest.message}},
          {"stalled_nodes", waits.stalled_nodes}};
}

Result<Waits::Partial> unpack_waits(const Json& json, const std::vector<size_t>& order) {
  const auto slowest = decode_waits(json.at("slowest").get<std::string>());
  const auto sample = decode_waits(json.at("sample").get<std::string>());
  TRY(slowest);
  TRY(sample);
  const Json& longest = json.at("longest");
  Waits::Partial waits{.slowest = std::vector<RunTime>(order.size()),
                       .excused = std::vector<bool>(order.size()),
                       .longest = {RunTime(longest.at(0).get<int64_t>()),
                                   NodeId(longest.at(1).get<uint32_t>()), longest.at(2)},
                       .stalled_nodes = json.at("stalled_nodes")};
  for (size_t i = 0; i < order.size(); ++i) waits.slowest[order[i]] = slowest->at(i);
  const std::vector<uint32_t> nodes = json.at("nodes");
  for (size_t place = 0; place < nodes.size(); ++place) {
    std::vector<RunTime>& its_waits = waits.sample.by_node[NodeId(nodes[place])];
    for (size_t i = place; i < sample->size(); i += nodes.size()) its_waits.push_back((*sample)[i]);
  }
  for (const Json& range : json.at("excused")) {
    for (size_t i = range.at(0), end = range.at(1); i < end; ++i) waits.excused[order.at(i)] = true;
  }
  return waits;
}

// The fields of a report that JSON takes as they are.
void each_plain_field(auto& report, auto visit) {
  visit("floor", report.floor);
  visit("problems", report.problems);
  visit("wrong", report.wrong.counts);
  visit("wrong_examples", report.wrong.examples);
  visit("logs_checked", report.logs_checked);
  visit("max_rss_bytes", report.max_rss_bytes);
  visit("max_pss_bytes", report.max_pss_bytes);
  visit("idle_pss_bytes", report.idle_pss_bytes);
  visit("link_bytes", report.link_bytes);
  visit("log_bytes", report.log_bytes);
  visit("payload_bytes", report.payload_bytes);
  visit("readings", report.readings);
  visit("evidence", report.evidence);
  visit("use", report.hosts.at(0).figures);
  visit("node_rss_mib", report.hosts.at(0).rss_mib);
  visit("processor", report.hosts.at(0).processor);
}

Json pack_report(const Report& report) {
  Json json = {{"bring_up_us", report.bring_up.count()},
               {"drain_us", report.drain.count()},
               {"cpu_cores", Json::array()},
               {"endings", Json::array()},
               {"outages", Json::array()}};
  each_plain_field(report, [&](const char* name, const auto& field) { json[name] = field; });
  if (!report.unready.empty()) json["unready"] = report.unready;
  if (report.least_retention) json["retention_us"] = report.least_retention->count();
  if (report.youngest_skipped) json["youngest_skipped_us"] = report.youngest_skipped->count();
  for (const auto& [node, cores] : report.cpu_cores)
    json["cpu_cores"].push_back({node.value, cores});
  for (const auto& [heads, logs] : report.endings) {
    Json seqs = Json::array();
    for (const auto& [source, seq] : heads) seqs.push_back({source.value, seq.value});
    json["endings"].push_back({{"logs", logs}, {"heads", seqs}});
  }
  for (const auto& [node, outages] : report.outages) {
    for (const Outage& outage : outages) {
      json["outages"].push_back({node.value, outage.from.count(), outage.fault_ended.count(),
                                 outage.caught_up.count(), outage.messages_caught_up});
    }
  }
  return json;
}

Report unpack_report(const Json& json) {
  const auto time = [](const Json& micros) { return RunTime(micros.get<int64_t>()); };
  Report report{.bring_up = time(json.at("bring_up_us")),
                .drain = time(json.at("drain_us")),
                .hosts = {HostUse()}};
  each_plain_field(report, [&](const char* name, auto& field) { json.at(name).get_to(field); });
  if (json.contains("unready")) json["unready"].get_to(report.unready);
  if (json.contains("retention_us")) report.least_retention = time(json["retention_us"]);
  if (json.contains("youngest_skipped_us"))
    report.youngest_skipped = time(json["youngest_skipped_us"]);
  for (const Json& cores : json.at("cpu_cores")) {
    report.cpu_cores[NodeId(cores.at(0).get<uint32_t>())] = cores.at(1);
  }
  for (const Json& ending : json.at("endings")) {
    Heads heads;
    for (const Json& head : ending.at("heads")) {
      heads[Source(head.at(0).get<uint32_t>())] = Seq(head.at(1).get<uint64_t>());
    }
    report.endings[heads] = ending.at("logs");
  }
  for (const Json& outage : json.at("outages")) {
    report.outages[NodeId(outage.at(0).get<uint32_t>())].push_back(
        {time(outage.at(1)), time(outage.at(2)), time(outage.at(3)), outage.at(4)});
  }
  return report;
}

}  // namespace

std::string traffic_digest(const Scenario& scenario) {
  std::string text = scenario.shape.to_string() + (scenario.has_state ? " state" : "");
  for (const Planned& message : scenario.messages) {
    text += fmt::format(" {},{}", message.source, message.bytes);
  }
  for (const Fault& fault : scenario.faults) {
    text += fmt::format(" {},{},{}", fault.name(), fault.during.from.count(),
                        fmt::join(fault.nodes, ","));
  }
  return fmt::format("{:02x}", fmt::join(sha256(as_bytes(text)), ""));
}

Result<> save_summary(const Summary& summary, const Scenario& scenario, const Path& file) {
  const std::vector<size_t> order = messages_by_source(scenario);
  const Json json = {{"run", summary.run},
                     {"traffic", summary.traffic},
                     {"place", summary.place},
                     {"hosts", summary.hosts},
                     {"first_node", summary.first_node.value},
                     {"report", pack_report(summary.report)},
                     {"waits", pack_waits(summary.waits, order)},
                     {"answers", pack_answers(summary.acknowledged_at, scenario, order)},
                     {"records", pack_records(summary.records, order)}};
  return replace_file(file, json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n");
}

Result<Summary> load_summary(const Path& file, const Scenario& scenario) {
  const Result<std::string> text = read_file(file);
  TRY(text);
  try {
    const Json json = Json::parse(*text);
    if (json.at("traffic") != traffic_digest(scenario)) {
      return fail("{} is of other traffic; give `merge` the scenario and options that `host` had",
                  file.string());
    }
    const std::vector<size_t> order = messages_by_source(scenario);
    Result<Waits::Partial> waits = unpack_waits(json.at("waits"), order);
    if (!waits) return fail("{} is not a summary: {}", file.string(), waits.error());
    auto answers = unpack_answers(json.at("answers"), scenario, order);
    if (!answers) return fail("{} is not a summary: {}", file.string(), answers.error());
    return Summary{json.at("run"),
                   json.at("traffic"),
                   json.at("place"),
                   json.at("hosts"),
                   NodeId(json.at("first_node").get<uint32_t>()),
                   unpack_report(json.at("report")),
                   std::move(*waits),
                   unpack_records(json.at("records"), order),
                   std::move(*answers)};
  } catch (const std::exception& error) {
    return fail("{} is not a summary: {}", file.string(), error.what());
  }
}

}  // namespace toruscast::lab

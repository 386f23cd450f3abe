#include "lab/fleet/merger.h"

#include "lab/readers/state_check.h"
#include "lab/run/catch_up.h"
#include "lab/run/verdict.h"

namespace toruscast::lab {
namespace {

// Of many shared machines, one or two are usually starved of cores.
constexpr size_t kSlowestPercent = 2;

template <class T>
void raise(T& most, T other) {
  most = std::max(most, other);
}

void lower(std::optional<RunTime>& least, std::optional<RunTime> other) {
  if (other) least = std::min(*other, least.value_or(kNever));
}

std::vector<float> in_milliseconds(const std::vector<RunTime>& waits) {
  std::vector<float> all;
  for (RunTime wait : waits)
    all.push_back(wait == kNoWait ? NAN : wait == kNever ? INFINITY : wait.count() / 1e3F);
  return all;
}

}  // namespace

Merger::Merger(const Scenario& scenario, RunTime from)
    : scenario_(scenario),
      from_(from),
      ledger_(scenario.messages),
      waits_(scenario.messages, {}, kNever),
      outside_slowest_(scenario.messages.size(), kNoWait),
      acknowledged_at_(scenario.messages.size(), kNever),
      report_{.nodes = scenario.shape.nodes()} {
  for (size_t i = 0; i < scenario.messages.size(); ++i) ledger_.disown(i);
}

Result<> Merger::add(const Summary& summary) {
  if (places_.empty()) {
    run_ = summary.run;
    report_.floor = summary.report.floor;
    report_.hosts.resize(summary.hosts);
  }
  if (summary.report.floor != report_.floor) return fail("a floor and a run cannot be merged");
  if (summary.run != run_ || summary.place >= report_.hosts.size()) {
    return fail("it is of another run");
  }
  if (!places_.insert(summary.place).second) return fail("host {} is there twice", summary.place);
  for (size_t i = 0; i < summary.records.size(); ++i) {
    ledger_.absorb(i, summary.records[i], summary.first_node);
  }
  for (size_t i = 0; i < summary.acknowledged_at.size(); ++i)
    acknowledged_at_[i] = std::min(acknowledged_at_[i], summary.acknowledged_at[i]);
  add_report(summary.report, summary.place);
  TRY(waits_.add(summary.waits, summary.place));
  for (const auto& [node, waits] : summary.waits.sample.by_node)
    report_.host_of[node] = summary.place;
  report_.hosts[summary.place].figures.merge(figures_of_nodes(summary));
  rank_host(summary);
  report_.waits_by_host.push_back(in_milliseconds(summary.waits.slowest));
  return {};
}

// The same hosts are left out for the whole run: those with the highest p99.
void Merger::rank_host(const Summary& summary) {
  const auto& figures = report_.hosts[summary.place].figures;
  const auto p99 = figures.find("wait_p99_ms");
  slowest_hosts_.push_back(
      {p99 == figures.end() ? 0 : p99->second, uint32_t(summary.place), summary.waits.slowest});
  std::ranges::sort(slowest_hosts_, std::greater(),
                    [](const HostWaits& host) { return std::pair(host.p99_ms, host.place); });
  if (slowest_hosts_.size() <= report_.hosts.size() * kSlowestPercent / 100) return;
  for (size_t i = 0; i < outside_slowest_.size(); ++i)
    raise(outside_slowest_[i], slowest_hosts_.back().slowest[i]);
  slowest_hosts_.pop_back();
}

std::map<std::string, double> Merger::figures_of_nodes(const Summary& summary) const {
  const Report& part = summary.report;
  std::map<std::string, double> figures = {{"node_rss_mib", double(part.max_rss_bytes) / MiB}};
  for (const auto& [node, cores] : part.cpu_cores) {
    figures["node_cores"] += cores / part.cpu_cores.size();
  }
  if (part.payload_bytes > 0) figures["wire_ratio"] = double(part.link_bytes) / part.payload_bytes;

  std::vector<RunTime> times;
  for (size_t i = 0; i < scenario_.messages.size(); ++i) {
    const RunTime wait = summary.waits.slowest[i];
    const bool counts = wait != kNoWait && !summary.waits.excused[i];
    if (counts && scenario_.messages[i].due >= from_) times.push_back(wait);
  }
  if (times.empty()) return figures;
  const auto ms = [](RunTime time) { return time == kNever ? INFINITY : time.count() / 1e3; };
  const auto [p50, p99, max] = percentiles(std::move(times));
  figures.insert({{"wait_p50_ms", ms(p50)}, {"wait_p99_ms", ms(p99)}, {"wait_max_ms", ms(max)}});
  return figures;
}

void Merger::add_report(const Report& part, size_t place) {
  report_.problems.insert(report_.problems.end(), part.problems.begin(), part.problems.end());
  report_.unready.insert(report_.unready.end(), part.unready.begin(), part.unready.end());
  report_.cpu_cores.insert(part.cpu_cores.begin(), part.cpu_cores.end());
  report_.readings.add(part.readings);
  ledger_.add_charges(part.wrong);
  report_.logs_checked += part.logs_checked;
  report_.link_bytes += part.link_bytes;
  report_.log_bytes += part.log_bytes;
  report_.payload_bytes += part.payload_bytes;
  raise(report_.bring_up, part.bring_up);
  raise(report_.drain, part.drain);
  lower(report_.least_retention, part.least_retention);
  lower(report_.youngest_skipped, part.youngest_skipped);
  raise(report_.max_rss_bytes, part.max_rss_bytes);
  raise(report_.max_pss_bytes, part.max_pss_bytes);
  raise(report_.idle_pss_bytes, part.idle_pss_bytes);
  for (const auto& [heads, logs] : part.endings) report_.endings[heads] += logs;
  for (const auto& [name, count] : part.evidence) report_.evidence[name] += count;
  report_.outages.insert(part.outages.begin(), part.outages.end());
  report_.hosts[place] = part.hosts.at(0);
}

// Seqs have no gaps, so a log lacks all between its end and the last acknowledgement.
uint64_t Merger::count_missing(const Health& health) const {
  uint64_t missing = 0;
  for (const auto& [source, owed] : owed_heads(ledger_, health)) {
    for (const auto& [heads, logs] : report_.endings) {
      const Seq held = heads.contains(source) ? heads.at(source) : Seq(0);
      if (held < owed) missing += logs * (owed - held);
    }
  }
  return missing;
}

// The most by which the clocks of two hosts can have differed.
RunTime Merger::clock_error() const {
  double most_ms = 0;
  for (const HostUse& host : report_.hosts) {
    if (host.figures.contains("clock_error_ms")) raise(most_ms, host.figures.at("clock_error_ms"));
  }
  return from_seconds(2 * most_ms / 1e3);
}

Report Merger::finish() {
  for (size_t place = 0; place < report_.hosts.size(); ++place) {
    if (places_.contains(place)) continue;
    report_.problems.push_back(fmt::format("host {} left no summary", place));
  }
  Health health;
  for (const auto& [node, outages] : report_.outages) {
    if (outages.back().fault_ended == kNever) health.fault_began(node, outages.back().from);
  }
  report_.missing = count_missing(health);
  report_.distinct_logs = report_.endings.size();
  check_state(report_.readings, acknowledged_at_, clock_error(), ledger_);
  judge(scenario_, ledger_, health, waits_, report_);
  report_.acknowledged_at = std::move(acknowledged_at_);
  for (const HostWaits& host : slowest_hosts_) report_.slowest_hosts.push_back(host.place);
  for (const Waits::Wait& wait : report_.waits) {
    if (const RunTime outside = outside_slowest_[wait.message]; outside != kNoWait)
      report_.waits_outside_slowest.push_back({wait.message, outside});
  }
  return std::move(report_);
}

}  // namespace toruscast::lab

#include "lab/check/waits.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kStall = 1s;

}  // namespace

Waits::Waits(std::span<const Planned> messages, size_t cluster_nodes, Outages outages,
             RunTime run_end)
    : messages_(messages),
      outages_(std::move(outages)),
      run_end_(run_end),
      kept_(1 + cluster_nodes / 1000),
      slowest_(messages.size() * kept_, kNobody),
      excused_(messages.size()) {}

const Outage* Waits::first_outage(NodeId node, Interval during) const {
  const auto outages = outages_.find(node);
  if (outages == outages_.end()) return nullptr;
  for (const Outage& outage : outages->second) {
    if (outage.whole().overlaps(during)) return &outage;
  }
  return nullptr;
}

void Waits::add(NodeId node, const Arrivals& arrivals, RunTime since) {
  bool stalled = false;
  for (size_t i = 0; i < messages_.size(); ++i) {
    if (messages_[i].due < since) continue;
    Interval waiting{messages_[i].due, std::max(arrivals.at(i), messages_[i].due)};
    if (const Outage* own = first_outage(node, waiting)) {
      if (own->from <= waiting.from) continue;
      waiting.until = own->from;  // a fault does not excuse the wait before it
    }
    if (first_outage(NodeId(messages_[i].source.value), waiting)) {
      excused_[i] = true;
      continue;
    }
    stalled |= std::min(waiting.until, run_end_) - waiting.from > kStall;
    keep(i, waiting.until == kNever ? kNever : waiting.until - waiting.from);
  }
  stalled_nodes_ += stalled;
}

Result<> Waits::add(const Partial& partial) {
  if (partial.slowest.size() != slowest_.size() || partial.excused.size() != excused_.size()) {
    return fail("its waits are of other messages");
  }
  for (size_t i = 0; i < slowest_.size(); ++i) keep(i / kept_, partial.slowest[i]);
  for (size_t i = 0; i < excused_.size(); ++i) excused_[i] = excused_[i] || partial.excused[i];
  stalled_nodes_ += partial.stalled_nodes;
  return {};
}

void Waits::keep(size_t message, RunTime wait) {
  for (RunTime& kept : std::span(slowest_).subspan(message * kept_, kept_)) {
    if (wait > kept) std::swap(wait, kept);
  }
}

std::vector<Waits::Wait> Waits::per_message() const {
  std::vector<Wait> waits;
  for (size_t i = 0; i < messages_.size(); ++i) {
    const RunTime last = slowest_[i * kept_];
    const RunTime most = slowest_[(i + 1) * kept_ - 1];
    if (!excused_[i] && last != kNobody) waits.push_back({i, last, most == kNobody ? last : most});
  }
  return waits;
}

Percentiles percentiles(std::vector<RunTime> times) {
  if (times.empty()) return {kNever, kNever, kNever};
  std::ranges::sort(times);
  const auto rank = [&](size_t percent) { return times[(times.size() * percent + 99) / 100 - 1]; };
  return {rank(50), rank(99), rank(100)};
}

}  // namespace toruscast::lab

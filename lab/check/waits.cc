#include "lab/check/waits.h"

namespace toruscast::lab {
namespace {

constexpr RunTime kStall = 1s;

size_t divide_up(size_t count, size_t by) { return (count + by - 1) / by; }

}  // namespace

Waits::Waits(std::span<const Planned> messages, Outages outages, RunTime run_end)
    : messages_(messages),
      outages_(std::move(outages)),
      run_end_(run_end),
      left_out_(messages.size()),
      all_{.slowest = std::vector(messages.size(), kNoWait),
           .excused = std::vector<bool>(messages.size())},
      slowest_hosts_(messages.size()) {
  all_.sample.stride = std::max<size_t>(divide_up(messages.size(), WaitSample::kMostMessages), 1);
}

const Outage* Waits::first_outage(NodeId node, Interval during) const {
  const auto outages = outages_.find(node);
  if (outages == outages_.end()) return nullptr;
  for (const Outage& outage : outages->second) {
    if (outage.whole().overlaps(during)) return &outage;
  }
  return nullptr;
}

void Waits::add(NodeId node, const Arrivals& arrivals, RunTime since) {
  const size_t stride = all_.sample.stride;
  std::vector<RunTime>& sampled = all_.sample.by_node[node];
  sampled.assign(divide_up(messages_.size(), stride), kNoWait);
  bool stalled = false;
  for (size_t i = 0; i < messages_.size(); ++i) {
    if (messages_[i].due < since || left_out_[i]) continue;
    Interval waiting{messages_[i].due, std::max(arrivals.at(i), messages_[i].due)};
    if (const Outage* own = first_outage(node, waiting)) {
      if (own->from <= waiting.from) continue;
      waiting.until = own->from;  // a fault does not excuse the wait before it
    }
    if (first_outage(NodeId(messages_[i].source.value), waiting)) {
      all_.excused[i] = true;
      continue;
    }
    stalled |= std::min(waiting.until, run_end_) - waiting.from > kStall;
    const RunTime wait = waiting.until == kNever ? kNever : waiting.until - waiting.from;
    all_.slowest[i] = std::max(all_.slowest[i], wait);
    if (i % stride == 0) sampled[i / stride] = wait;
    if (wait > all_.longest.wait) all_.longest = {wait, node, i};
  }
  all_.stalled_nodes += stalled;
}

Result<> Waits::add(const Partial& partial, uint32_t host) {
  const size_t count = messages_.size();
  const auto is_whole = [&](const auto& its) {
    return its.second.size() == divide_up(count, all_.sample.stride);
  };
  if (partial.slowest.size() != count || partial.excused.size() != count ||
      (partial.longest.wait != kNoWait && partial.longest.message >= count) ||
      !std::ranges::all_of(partial.sample.by_node, is_whole)) {
    return fail("its waits are of other messages");
  }
  for (size_t i = 0; i < count; ++i) {
    if (partial.excused[i]) all_.excused[i] = true;
    if (partial.slowest[i] == kNoWait || partial.slowest[i] < all_.slowest[i]) continue;
    if (partial.slowest[i] > all_.slowest[i]) slowest_hosts_[i].clear();
    all_.slowest[i] = partial.slowest[i];
    slowest_hosts_[i].push_back(host);
  }
  all_.sample.by_node.insert(partial.sample.by_node.begin(), partial.sample.by_node.end());
  if (partial.longest.wait > all_.longest.wait) all_.longest = partial.longest;
  all_.stalled_nodes += partial.stalled_nodes;
  return {};
}

std::vector<Waits::Wait> Waits::per_message() const {
  std::vector<Wait> waits;
  for (size_t i = 0; i < messages_.size(); ++i) {
    if (all_.excused[i] || all_.slowest[i] == kNoWait) continue;
    waits.push_back({i, all_.slowest[i], slowest_hosts_[i]});
  }
  return waits;
}

}  // namespace toruscast::lab

#include "broadcast/link_scheduler.h"

#include <algorithm>
#include <utility>

#include "wire/codec.h"

namespace toruscast {
namespace {

// A longer gap is an idle spell or a pause, and says nothing of how busy the node is.
constexpr Duration kLongestStepGap = 200ms;
constexpr Duration kLongestRest = 20ms;
// The gaps of a starved node differ widely, and it may lose its core between a step and the write.
constexpr int kGapsPerWaitWhileBehind = 2;
constexpr Duration kLongestWaitWhileBehind = 2s;
// The most that a config can ask for.
constexpr Duration kLongestTurn = 100ms;
// Links count as full together if they were found so within this time.
constexpr Duration kFullFor = 250ms;
// If the node has received less between two answers, their delay is not its own doing.
constexpr size_t kBusyBytes = 32 * KiB;
// A congested node that tries parity again in vain wastes some tens of milliseconds of its links.
constexpr Duration kCongestedFor = 1s;
constexpr uint64_t kBytesPerRepairByte = 4;
// Past this round trip the limit on a window grows with the path, or it would make the node slow.
constexpr Duration kLongPath = 100ms;

bool is_repair(const Frame& frame) {
  return std::holds_alternative<BackfillReply>(frame) || std::holds_alternative<Fetched>(frame) ||
         std::holds_alternative<IdsSent>(frame) || std::holds_alternative<Detour>(frame) ||
         std::holds_alternative<RowsSent>(frame) || std::holds_alternative<ValueSent>(frame);
}

}  // namespace

void LinkScheduler::send(Port port, const Frame& frame) {
  Link& link = state_[port.value];
  const uint64_t before = link.credit.sent();
  // Blobs have a window of their own. If a chunk used up the credit, every order behind it would
  // wait for a round trip. It still gives way to the flows once those are short of credit.
  if (const auto* service = std::get_if<ServiceFrame>(&frame);
      service && kBlobsRange.contains(service->bytes.front())) {
    link.repair_due =
        std::max(link.repair_due, before + kBytesPerRepairByte * service->bytes.size());
    return links_.send(port, frame);
  }
  visit_fields(frame, [&](const auto&... fields) {
    link.credit.note_sent(encoded_bytes(uint32_t{}, fields...));
  });
  links_.send(port, frame);
  if (!is_repair(frame)) return;
  link.repair_due = before + kBytesPerRepairByte * (link.credit.sent() - before);
  if (link.credit.needs_mark()) ping(port, figures_, last_step_);
}

bool LinkScheduler::has_room_for_repair(Port port) {
  Link& link = state_[port.value];
  if (link.credit.has_credit() || link.credit.sent() >= link.repair_due) return has_room(port);
  link.credit.note_blocked();
  return false;
}

bool LinkScheduler::has_room(Port port) const {
  return state_[port.value].up && links_.has_room(port);
}

// Virtual time goes on, since the flows remember their places in it.
void LinkScheduler::link_down(Port port) {
  Link& link = state_[port.value];
  for (Flow* flow : link.waiting) flow->accounts_[port.value].is_waiting = false;
  link = {.virtual_time = link.virtual_time};
}

void LinkScheduler::wake(Flow& flow) {
  for (Port port; port.value < ports_; ++port) {
    Link& link = state_[port.value];
    Flow::Account& account = flow.accounts_[port.value];
    if (account.is_waiting || !link.up || !flow.has_next(port)) continue;
    account.is_waiting = true;
    account.due = std::max(account.due, link.virtual_time);  // time spent idle is not saved up
    link.waiting.push_back(&flow);
  }
}

void LinkScheduler::forget(const Flow& flow) {
  for (Link& link : state_) std::erase(link.waiting, &flow);
}

void LinkScheduler::collect_credit(Time now) {
  if (now > last_step_) {
    // The short steps between two turns must not make it forget how long the rests are.
    const Duration passed = now - std::exchange(last_step_, now);
    const Duration gap = is_behind_
                             ? std::min(kGapsPerWaitWhileBehind * passed, kLongestWaitWhileBehind)
                             : std::min(passed, kLongestStepGap);
    const Duration remembered =
        is_behind_ ? step_gap_ - passed / 4 : std::min(step_gap_, kLongestRest) - gap;
    step_gap_ = std::max({gap, step_gap_ / 2, remembered});
  }
  for (Port port; port.value < ports_; ++port) {
    Link& link = state_[port.value];
    const std::optional<Pong> answer = std::exchange(link.answer, std::nullopt);
    if (!answer) continue;
    link.interval = std::min<Duration>(1us * answer->interval_us.value, kLongestTurn);
    // Packets wait for the cores of the machines at both ends.
    const Duration for_the_nodes =
        step_gap_ + 1us * answer->step_gap_us + std::max(packet_wait_, 2 * link.interval);
    link.credit.acknowledge(answer->number, for_the_nodes, now);
    const double path = std::max(1.0, 1.0 * link.credit.least_round_trip() / kLongPath);
    const size_t most_bytes =
        std::clamp(most_window_bytes_, LinkCredit::kLeastWindowBytes, LinkCredit::kMostWindowBytes);
    link.credit.limit_window(static_cast<size_t>(path * static_cast<double>(most_bytes)));
    const bool is_receiving = received_ - std::exchange(link.received, received_) >= kBusyBytes;
    if (link.credit.is_full() || (is_receiving && link.credit.has_long_queue()))
      note_full(port, now);
  }
}

void LinkScheduler::note_full(Port port, Time now) {
  Link& link = state_[port.value];
  link.full_until = now + std::max(kFullFor, 2 * link.credit.last_round_trip());
  const auto is_full = [now](const Link& each) { return now < each.full_until; };
  // planted: two-liars-claim-a-backlog
  if (size_t(std::ranges::count_if(state_, is_full)) > fault_budget_) {
    congested_until_ = now + kCongestedFor;
  }
}

bool LinkScheduler::is_backed_up(const Flow& flow) const {
  size_t links = 0;
  for (Port port; port.value < ports_; ++port) {
    links += flow.accounts_[port.value].is_waiting &&
             credit(port).queueing() > LinkCredit::kTargetQueueing / 2;
  }
  return links > fault_budget_;
}

void LinkScheduler::pong(Port port, uint32_t number) {
  const auto in_us = [](Duration time) { return static_cast<uint32_t>(time / 1us); };
  send(port, Pong{number, in_us(step_gap_), {in_us(interval_)}});
}

void LinkScheduler::run(Ping figures, Time now) {
  figures_ = figures;
  for (Port port; port.value < ports_; ++port) {
    Link& link = state_[port.value];
    while (has_room(port)) {
      if (link.credit.needs_mark()) ping(port, figures, now);
      if (!serve_one(port)) break;
    }
  }
}

uint32_t LinkScheduler::ping(Port port, Ping figures, Time now) {
  figures.number = state_[port.value].credit.mark(now);
  send(port, figures);
  return figures.number;
}

// Serves the flow that is due first. False if none is waiting, or the link has no credit.
bool LinkScheduler::serve_one(Port port) {
  Link& link = state_[port.value];
  if (link.waiting.empty()) return false;
  if (!link.credit.has_credit()) {
    link.credit.note_blocked();
    return false;
  }
  const auto first = std::ranges::min_element(
      link.waiting, {}, [port](const Flow* flow) { return flow->accounts_[port.value].due; });
  Flow& flow = **first;
  Flow::Account& account = flow.accounts_[port.value];
  link.virtual_time = std::max(link.virtual_time, account.due);

  const uint64_t before = link.credit.sent();
  const bool has_sent = flow.send_next(port);
  account.due += (link.credit.sent() - before) * kMostWeight / flow.weight_;
  account.is_waiting = has_sent && flow.has_next(port);
  if (!account.is_waiting) link.waiting.erase(first);
  return true;
}

}  // namespace toruscast

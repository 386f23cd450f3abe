#include "results/result_stream.h"

namespace toruscast::results {
namespace {

// These include the containers' own nodes.
constexpr size_t kOpenOrderBytes = 448;
constexpr size_t kGroupBytes = 128;
constexpr size_t kEarlyAnswerBytes = 96;
// That is about 2,000 answers, or a sixth of a second at the peak.
constexpr size_t kMostEarlyBytes = 256 * KiB;

constexpr size_t kInquiriesAtOnce = 8;
// An inquiry lasts for this long, and for as many queries as it takes to get past two faults.
constexpr Duration kInquiryLasts = 1s;
constexpr size_t kQueriesPastTwoFaults = 7;
// A node that has not answered one is not asked about each of its further orders.
constexpr Duration kStaysSilentFor = 10s;
constexpr Duration kLeastCheckInterval = 100ms;
constexpr Duration kMostCheckInterval = 5min;
constexpr Duration kLookAtInquiriesEvery = 20ms;

}  // namespace

void ResultStream::add(Order order, std::vector<NodeId> targets, bool is_old, Time now) {
  last_added_ = order.seq;
  const bool is_swept = targets.size() <= kMostSweptTargets;
  Open& open = open_[order.seq];
  open = {.order = std::move(order),
          .missing = std::move(targets),
          .is_swept = is_swept,
          .added_at = now};
  open.bytes = kOpenOrderBytes + 2 * open.missing.size() * sizeof(NodeId);
  bytes_ += open.bytes;
  wants_sweep_ |= is_old && is_swept;
  check_later(open, is_swept ? now + patience_ : now);
}

std::optional<ResultStream::Complete> ResultStream::take() {
  if (complete_.empty()) return std::nullopt;
  auto taken = open_.extract(complete_.front());
  complete_.pop_front();
  bytes_ -= taken.mapped().bytes;
  for (auto& [result, nodes] : taken.mapped().known) std::ranges::sort(nodes);
  return Complete{taken.key(), std::move(taken.mapped().known)};
}

std::optional<Seq> ResultStream::first_untaken() const {
  return open_.empty() ? std::nullopt : std::optional(open_.begin()->first);
}

void ResultStream::keep_early(Seq seq, uint64_t sweep, ByteSpan answer) {
  if (!has_room()) return;
  early_.emplace(seq, Early{sweep, {answer.begin(), answer.end()}});
  early_bytes_ += kEarlyAnswerBytes + answer.size();
  // The highest go, so that lies about a distant future cannot stay in the way.
  while (early_bytes_ > kMostEarlyBytes) take_early(std::prev(early_.end()));
}

ResultStream::Early ResultStream::take_early(std::multimap<Seq, Early>::iterator which) {
  early_bytes_ -= kEarlyAnswerBytes + which->second.answer.size();
  return std::move(early_.extract(which).mapped());
}

ResultStream::Open* ResultStream::find(Seq seq, NodeId node) {
  const auto found = open_.find(seq);
  return found != open_.end() && std::ranges::binary_search(found->second.missing, node)
             ? &found->second
             : nullptr;
}

void ResultStream::note(Open& open, NodeResult result, const std::vector<NodeId>& nodes) {
  if (nodes.empty()) return;
  // Or a faulty node could split the group of those that have succeeded.
  if (result.outcome != Outcome::kFailed) result = {result.outcome};
  const size_t bytes = result.outcome == Outcome::kSucceeded || open.known.contains(result)
                           ? 0
                           : kGroupBytes + result.error.size();
  open.bytes += bytes;
  bytes_ += bytes;
  std::ranges::copy(nodes, std::back_inserter(open.known[std::move(result)]));
  std::erase_if(open.missing, [&](NodeId node) { return std::ranges::binary_search(nodes, node); });
  if (!open.missing.empty()) return;
  checks_.erase({open.check_at, open.order.seq});
  open.is_complete = true;
  complete_.push_back(open.order.seq);
}

void ResultStream::check_later(Open& open, Time at) {
  open.check_at = at;
  checks_.emplace(at, open.order.seq);
}

// True if the order waits only for nodes that have lately failed to answer.
bool ResultStream::passes_over_silent(Open& open, Time now) {
  const auto is_silent = [&](NodeId node) {
    const auto found = silent_until_.find(node);
    return found != silent_until_.end() && now < found->second;
  };
  if (open.has_second_chance || !std::ranges::all_of(open.missing, is_silent)) return false;
  if (now < open.added_at + patience_) {
    check_later(open, std::min(open.added_at + patience_, now + kStaysSilentFor));
  } else if (std::exchange(open.was_running, false)) {
    open.has_second_chance = true;
    check_later(open, now + kStaysSilentFor);
  } else {
    note(open, {Outcome::kNoAnswer}, std::vector(open.missing));
  }
  return true;
}

// False if it goes on.
bool ResultStream::end_inquiry(const Asking& asking, Time now) {
  const auto found = open_.find(asking.seq);
  if (found == open_.end() || found->second.is_complete) return true;
  Open& open = found->second;
  const Inquiry& inquiry = *asking.inquiry;
  const bool is_overdue = asking.since >= open.added_at + patience_;
  const bool has_lasted = now >= asking.since + kInquiryLasts;
  const bool is_over =
      inquiry.is_finished() ||
      (inquiry.has_all_answers() ? is_overdue || has_lasted
                                 : has_lasted && inquiry.queries() >= kQueriesPastTwoFaults);
  if (!is_over) return false;

  Inquiry::Groups groups = inquiry.groups(now);
  bool is_given_up = false;
  bool is_running = false;
  for (auto& [result, nodes] : groups) {
    std::erase_if(nodes, [&](NodeId node) { return !find(asking.seq, node); });
    is_given_up |= is_overdue && !nodes.empty() && result.outcome > Outcome::kRunning;
    is_running |= !nodes.empty() && result.outcome == Outcome::kRunning;
    if (result.outcome != Outcome::kNoAnswer) continue;
    for (const NodeId node : nodes) silent_until_[node] = now + kStaysSilentFor;
  }
  open.has_second_chance = is_given_up && open.was_running;
  open.was_running = is_running && !is_given_up && inquiry.has_all_answers();
  for (const auto& [result, nodes] : groups) {
    if (is_final(result.outcome) || (is_given_up && !open.has_second_chance))
      note(open, result, nodes);
  }
  if (open.is_complete) return true;
  const Time next =
      now + (open.has_second_chance ? kStaysSilentFor
                                    : std::clamp<Duration>(now - open.added_at, kLeastCheckInterval,
                                                           kMostCheckInterval));
  check_later(open, is_overdue ? next : std::min(next, open.added_at + patience_));
  return true;
}

Time ResultStream::step(Time now,
                        const std::function<std::shared_ptr<const Inquiry>(const Open&)>& ask) {
  std::erase_if(asking_, [&](const Asking& each) { return end_inquiry(each, now); });
  while (!checks_.empty() && checks_.begin()->first <= now) {
    const Seq seq = checks_.extract(checks_.begin()).value().second;
    if (!passes_over_silent(open_.at(seq), now)) to_ask_.push_back(seq);
  }
  for (; !to_ask_.empty(); to_ask_.pop_front()) {
    const auto found = open_.find(to_ask_.front());
    if (found == open_.end() || found->second.is_complete || passes_over_silent(found->second, now))
      continue;
    const auto inquiry = asking_.size() < kInquiriesAtOnce ? ask(found->second) : nullptr;
    if (!inquiry) break;
    asking_.push_back({found->first, inquiry, now});
  }
  if (!asking_.empty() || !to_ask_.empty()) return now + kLookAtInquiriesEvery;
  return checks_.empty() ? Time::max() : checks_.begin()->first;
}

}  // namespace toruscast::results

#include "broadcast/link_credit.h"

#include <algorithm>
#include <utility>

namespace toruscast {
namespace {

constexpr size_t kMarksPerWindow = 4;
// Control frames need no credit, so a neighbour that never answers could be owed marks without end.
constexpr size_t kMostMarks = 4 * kMarksPerWindow;
// A link that has less under way is not full, however slow it is.
constexpr size_t kLoadedBytes = 8 * KiB;
// So many answers in a row that are far slower than the least, although the window is as small as
// it can be, may mean that the path has become longer. The link is then drained and timed anew,
// or a slow one would take its own queue for the path. A queue that it shares with other links
// stays, but seldom for so long without a break.
constexpr int kSlowAnswers = 256;
// The path has become longer if this many, over as many round trips, differ by less than this part
// of their length.
constexpr int kSteadyAnswers = 4;
constexpr int kSteadyPart = 64;
// With a full window it must also last this long, since the link is then drained to make sure.
constexpr Duration kSteadyWhileBlocked = 1s;

// One answer, such as that across a pause, counts for too little to make a link full.
void smooth(Duration& mean, Duration sample) {
  mean += (std::clamp<Duration>(sample, 0s, 4 * LinkCredit::kTargetQueueing) - mean) / 4;
}

}  // namespace

bool LinkCredit::needs_mark() const {
  const uint64_t marked = marks_.empty() ? acknowledged_ : marks_.back().sent;
  return sent_ - marked >= window_ / kMarksPerWindow && marks_.size() < kMostMarks;
}

uint32_t LinkCredit::mark(Time now) {
  if (marks_.size() > kMostMarks) return last_number_;
  marks_.push_back({sent_, now});
  return ++last_number_;
}

// A queue grows and shrinks with every frame, and the delay of a path does not.
bool LinkCredit::is_steady(Duration round_trip, Time now) {
  auto& [least, most, since, answers] = plateau_;
  least = std::min(least, round_trip);
  most = std::max(most, round_trip);
  if (most - least > least / kSteadyPart) plateau_ = {round_trip, round_trip, now};
  return ++answers >= kSteadyAnswers && now - since >= (kSteadyAnswers - 1) * least &&
         (!was_blocked_ || now - since >= kSteadyWhileBlocked);
}

// Returns how much longer it was than the path takes when it is empty.
Duration LinkCredit::note_round_trip(Duration round_trip, Time now) {
  const bool is_slow =
      round_trip > 2 * least_round_trip_.value_or(round_trip) + 4 * kTargetQueueing;
  slow_answers_ = is_slow && window_ == kLeastWindowBytes ? slow_answers_ + 1 : 0;
  const bool seems_longer = is_steady(round_trip, now) && is_slow;
  if (seems_longer) least_round_trip_ = plateau_.least;
  // A sender that keeps its window full makes a steady queue of its own, which draining shows up.
  if (slow_answers_ >= kSlowAnswers || (seems_longer && was_blocked_)) {
    least_round_trip_ = round_trip;
    if (!marks_.empty()) drain_to_ = marks_.back().sent;
  }
  least_round_trip_ = std::min(round_trip, least_round_trip_.value_or(round_trip));
  return round_trip - *least_round_trip_;
}

void LinkCredit::acknowledge(uint32_t number, Duration step_gaps, Time now) {
  if (is_acknowledged(number)) return;
  const size_t count = marks_.size() - (last_number_ - number);
  const Mark mark = marks_[count - 1];
  marks_.erase(marks_.begin(), marks_.begin() + count);
  const size_t freed = mark.sent - std::exchange(acknowledged_, mark.sent);

  const Duration round_trip = last_round_trip_ = std::max<Duration>(now - mark.at, 1us);
  // A link stands idle while a node waits for a core, so that part of the delay calls for a larger
  // window and not a smaller one. Over one round trip the window at most doubles or halves.
  const Duration queueing = note_round_trip(round_trip, now) - step_gaps;
  last_queueing_ = queueing;
  const bool is_loaded = sent_ - acknowledged_ + freed >= kLoadedBytes;
  smooth(queueing_, is_loaded ? queueing : 0s);
  const double gain = std::clamp(1.0 * (kTargetQueueing - queueing) /
                                     (queueing < kTargetQueueing ? kTargetQueueing : round_trip),
                                 -0.5, 1.0);
  const bool may_grow = std::exchange(was_blocked_, false) && acknowledged_ > drain_to_;
  if (!may_grow && gain > 0) return;
  const auto window = static_cast<double>(window_);
  window_ =
      std::clamp(static_cast<size_t>(window + gain * std::min(static_cast<double>(freed), window)),
                 kLeastWindowBytes, kMostWindowBytes);
}

}  // namespace toruscast

#include "rollcall/send_history.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"
#include "rollcall/pressure_tuning.h"
#include "wire/forced_jump.h"

namespace toruscast::rollcall {
namespace {

// The size of an entry that this node lacks is guessed from about so many that it has.
constexpr double kEntriesInMean = 32;
// A node's word on its neighbours' retention is up to about twice this old.
constexpr Duration kOffsetSampleGap = 250ms;

}  // namespace

size_t SendHistory::most_bytes() {
  return kRoundsKept * sizeof(RoundStart) + 2 * ByteOffsets::kMostBytes;
}

void SendHistory::note_own(Seq seq, Size size, bool opens_entry, uint64_t backdated_by,
                           uint64_t window_bytes) {
  if (first_admitted_ == Seq()) first_admitted_ = seq;
  last_admitted_ = seq;
  totals_.add(seq, total_bytes_ - totals_.end());
  total_bytes_ += size.counted;
  offsets_.add(seq, offset_ - backdated_by - offsets_.end());
  const size_t padding = opens_entry ? kMostEntryPaddingBytes : 0;
  offset_ += (counts_full_sizes_ ? size.counted : size.stored) + padding;
  offset_after_own_ = offset_;
  add_to_own_share(size.stored + padding, /*is_own=*/true, window_bytes);
}

// Away from its controller an entry takes one of the three commits at most, and shares that with
// the others of its step.
void SendHistory::note_other(Size size, uint64_t window_bytes) {
  const size_t padding = std::exchange(has_other_entries_, true) ? 0 : kMostEntryPaddingBytes / 3;
  const size_t logged = (counts_full_sizes_ ? size.counted : size.stored) + padding;
  add_to_own_share(size.stored + padding, /*is_own=*/false, window_bytes);
  const auto weighted = uint64_t(kWeightOfOthers * double(logged));
  mean_other_entry_ += (double(weighted) - mean_other_entry_) / kEntriesInMean;
  const uint64_t counted = std::min(weighted, counted_in_advance_);
  counted_in_advance_ -= counted;
  offset_ += weighted - counted;
  total_bytes_ += size.counted;
}

void SendHistory::add_to_own_share(size_t bytes, bool is_own, uint64_t window_bytes) {
  const double part = std::min(1.0, double(bytes) / double(window_bytes));
  own_share_ += (double(is_own) - own_share_) * part;
}

double SendHistory::mean_weight() const { return own_share_ + (1 - own_share_) * kWeightOfOthers; }

// A controller that is itself behind sees too little of what fills the logs of quicker nodes.
void SendHistory::note_lacking(uint64_t entries, uint64_t window_bytes) {
  const auto bytes = uint64_t(std::min(double(entries) * mean_other_entry_, double(window_bytes)));
  offset_ += bytes - std::min(bytes, std::exchange(counted_in_advance_, bytes));
}

void SendHistory::step(Time now, Duration passed, Seq committed) {
  committed_ = committed;
  has_other_entries_ = false;
  if (now < next_sample_at_) return;
  earlier_offsets_ = {passed > kOffsetSampleGap ? offset_ : earlier_offsets_[1], offset_};
  next_sample_at_ = now + kOffsetSampleGap;
}

void SendHistory::begin_round(Time now, Seq trimmed) {
  if (rounds_.size() == kRoundsKept) rounds_.pop_front();
  rounds_.push_back(
      {now, offset_, earlier_offsets_[0], total_bytes_, committed_, past_jumps(trimmed)});
  ++rounds_begun_;
  is_in_round_ = true;
}

Seq SendHistory::past_jumps(Seq seq) const {
  return seq < first_admitted_ ? first_admitted_ - without_jumps(first_admitted_ - seq) : seq;
}

const SendHistory::RoundStart* SendHistory::round(uint32_t number) const {
  const uint32_t age = rounds_begun_ - number;
  return age < rounds_.size() ? &rounds_[rounds_.size() - 1 - age] : nullptr;
}

}  // namespace toruscast::rollcall

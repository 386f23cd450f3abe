#include "broadcast/child_progress.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace toruscast {

void ChildProgress::move_window(const Window& window) {
  if (window.next < next_) return;
  forget(sent_.begin(), sent_.begin() + std::min<uint64_t>(window.next - next_, sent_.size()));
  next_ = window.next;
  lane_bytes_ = window.lane_bytes;
  pulling_ = window.pulling;
  const uint8_t old_stride = std::exchange(vote_stride_, window.vote_stride.value);
  if (std::exchange(votes_only_, window.votes_only || vote_stride_ > 0) && !votes_only_) {
    // planted: bare-votes-never-get-their-shards
    for (Index index = next_; index < cursor(); ++index) offer_shard(index);
  }
  // It starts over if the child now wants votes that were passed over, or room for the shards.
  const bool wants_more = old_stride > 0 && (vote_stride_ == 0 || vote_stride_ % old_stride != 0);
  if (is_open() && !wants_more) return pass_over_unwanted();
  closed_at_ = std::max(closed_at_, cursor());
  rewind(next_);
}

void ChildProgress::pass_over_unwanted() {
  while (vote_stride_ > 1 && cursor().value % vote_stride_ != 0 && sent_.size() < kWindowEntries)
    sent_.push_back({});
}

bool ChildProgress::has_room_for(size_t shard_bytes) {
  cursor_bytes_ = lane_cost(shard_bytes);
  return has_room();
}

void ChildProgress::sent(Index index, size_t shard_bytes, bool bare) {
  const bool replaces = index != cursor();
  Sent& sent = replaces ? sent_[index - next_] : sent_.emplace_back();
  outdated_ -= sent.outdated;
  sent_bytes_ = sent_bytes_ - sent.bytes() + lane_cost(shard_bytes);
  sent = {static_cast<uint16_t>(lane_cost(shard_bytes) / kLaneUnitBytes), false, bare};
  cursor_bytes_ = 0;
  sent_end_ = std::max(sent_end_, index + 1);

  // A replacement that is larger makes the child drop copies from the far end of its lane.
  while (replaces && sent_bytes_ > lane_bytes_) forget(sent_.end() - 1, sent_.end());
  pass_over_unwanted();
}

void ChildProgress::outdate(Index index) {
  if (index == cursor()) cursor_bytes_ = 0;
  if (index >= next_ && index - next_ < sent_.size() && sent_[index - next_].units > 0) {
    Sent& sent = sent_[index - next_];
    outdated_ += !sent.outdated;
    sent.outdated = true;
  }
}

void ChildProgress::offer_shard(Index index) {
  if (!votes_only_ && index - next_ < sent_.size() && sent_[index - next_].bare) outdate(index);
}

Index ChildProgress::find_outdated() const {
  const auto is_outdated = [](const Sent& sent) { return sent.outdated; };
  return next_ + (std::ranges::find_if(sent_, is_outdated) - sent_.begin());
}

void ChildProgress::rewind(Index index) {
  const uint64_t kept = index < next_ ? 0 : std::min<uint64_t>(index - next_, sent_.size());
  forget(sent_.begin() + kept, sent_.end());
  pass_over_unwanted();
}

void ChildProgress::retract(Index from) {
  if (from >= sent_end_) return;
  sent_end_ = from;
  retract_from_ = std::min(retract_from_, from);
  rewind(from);
}

void ChildProgress::forget(SentList::iterator first, SentList::iterator last) {
  for (auto sent = first; sent != last; ++sent) {
    sent_bytes_ -= sent->bytes();
    outdated_ -= sent->outdated;
  }
  sent_.erase(first, last);
  cursor_bytes_ = 0;
}

}  // namespace toruscast

// A parent's cursor into one child's window.
#pragma once

#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "wire/frames.h"

namespace toruscast {

// It holds no copies, only what was sent, so a slow child costs no memory and holds nobody back.
// The child's window is a claim: it decides what goes on that child's link, and nothing else.
class ChildProgress {
 public:
  // The most that it allocates.
  static constexpr size_t kMostBytes = 2 * kWindowEntries;

  bool is_open() const { return lane_bytes_ > 0; }
  bool wants_shards() const { return is_open() && !votes_only_; }
  bool is_pulling() const { return pulling_; }
  // See Window::vote_stride.
  uint8_t vote_stride() const { return vote_stride_; }
  // A window never moves back while its link stays up. Closed and opened, it is sent again. If it
  // asks for shards again, the votes that went without theirs are outdated.
  void move_window(const Window& window);

  // The start of the window.
  Index next() const { return next_; }
  // The first index that has not been sent.
  Index cursor() const { return next_ + sent_.size(); }
  // The copy at cursor() had been sent before the child closed its window.
  bool is_repeating() const { return cursor() < closed_at_; }
  // Whether the copy at cursor() fits, as far as its size is known.
  bool has_room() const {
    return sent_.size() < kWindowEntries && sent_bytes_ + cursor_bytes_ <= lane_bytes_;
  }
  // Remembers the size, so that the copy is not read again only to find that it does not fit.
  bool has_room_for(size_t shard_bytes);
  // The copy at cursor(), or an outdated one, has been sent. A bare vote takes the same room as a
  // whole copy, so its shard can always follow.
  void sent(Index index, size_t shard_bytes, bool bare = false);

  // At the source: the child holds the entries up to `index` whole, and casts its own votes for
  // them. They take room in its lane like copies, but need not be sent.
  void set_held(Index index) { held_ = index; }
  bool holds(Index index) const { return index <= held_; }

  // What was sent for `index`, if anything, is not what would be sent now.
  void outdate(Index index);
  // The vote for `index` stands, and its shard is now at hand.
  void offer_shard(Index index);
  // The first outdated copy, or else cursor().
  Index due() const { return outdated_ > 0 ? find_outdated() : cursor(); }
  // Sends everything from `index` on again.
  void rewind(Index index);
  // The same, and the child must first be told to forget what it was sent, if anything.
  void retract(Index from);
  bool owes_retraction() const { return retract_from_ != kNoRetraction; }
  Index take_retraction() { return std::exchange(retract_from_, kNoRetraction); }

  void prefetch() const {
    toruscast::prefetch(sent_.data(), std::min(sent_.size() + 1, sent_.capacity()) * sizeof(Sent));
  }

 private:
  struct Sent {
    uint16_t units : 14;  // of kLaneUnitBytes; 0 if the child wants no vote for this entry
    bool outdated : 1;
    bool bare : 1;

    size_t bytes() const { return units * kLaneUnitBytes; }
  };
  static_assert(lane_cost(kMaxEntryBytes) / kLaneUnitBytes < 1 << 14);
  static_assert(kWindowEntries * sizeof(Sent) <= kMostBytes);
  using SentList = std::vector<Sent>;
  static constexpr Index kNoRetraction{UINT64_MAX};

  Index find_outdated() const;
  void pass_over_unwanted();
  void forget(SentList::iterator first, SentList::iterator last);

  Index next_{1};
  Index held_;
  Index closed_at_;  // the furthest that the cursor had come when the window was closed
  // No copy from here on has been sent, or else it has been retracted. This may be past the cursor,
  // since the child, or a node below it, may keep a copy that the cursor has been moved back over.
  Index sent_end_;
  Index retract_from_ = kNoRetraction;
  SentList sent_;  // from next_ on
  uint32_t lane_bytes_ = 0;
  uint32_t sent_bytes_ = 0;
  uint32_t cursor_bytes_ = 0;
  uint16_t outdated_ = 0;
  uint8_t vote_stride_ = 0;
  bool votes_only_ = false;
  bool pulling_ = false;
};

}  // namespace toruscast

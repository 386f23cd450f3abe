// How much may be under way on one link.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"

namespace toruscast {

// A queue in a socket or a switch cannot be reordered, so an urgent order would wait there behind a
// storm. The sender therefore keeps only a window of bytes under way, and the rest waits where the
// LinkScheduler can still choose. It puts a numbered mark into the stream at each quarter of the
// window, and the receiver returns the credit by naming the last mark that it has read.
//
// The window follows the delay, as in TCP Vegas: it aims for what the path holds and
// kTargetQueueing more. Only the neighbour on this link has a say in it, and it decides nothing
// else.
class LinkCredit {
 public:
  // An order crosses about ten links on a small torus, and thirty on a large one.
  static constexpr Duration kTargetQueueing = 3ms;
  // A link is full if its answers wait this long in its queues.
  static constexpr Duration kFullQueueing = 6ms;
  static constexpr Duration kLongQueueing = 16ms;
  // The delay may be that of the answers, in a queue at this node. A smaller window would then
  // leave the link idle.
  static constexpr size_t kLeastWindowBytes = 32 * KiB;
  // If a link turns slow, the spares can fill this at once, and the sentinels' news waits behind
  // it.
  static constexpr size_t kFirstWindowBytes = 48 * KiB;
  // It holds 10 ms of the highest rate that one controller can send.
  static constexpr size_t kMostWindowBytes = 2 * MiB;

  size_t window_bytes() const { return window_; }
  // How long the last few answers have waited in the link's own queues, up to four times the
  // target.
  Duration queueing() const { return queueing_; }
  // Whether they have waited well over the target. The two nodes' rests do not count.
  bool is_full() const { return queueing_ > kFullQueueing; }
  Duration last_round_trip() const { return last_round_trip_; }
  // Whether the last answer waited long in a queue, however little this node sends. A node that
  // only receives too much learns of it in this way.
  bool has_long_queue() const { return last_queueing_ > kLongQueueing; }
  // How long the oldest mark has been unanswered.
  Duration longest_wait(Time now) const {
    return marks_.empty() ? Duration() : now - marks_.front().at;
  }
  // What the path takes when it is empty, or zero until the first answer.
  Duration least_round_trip() const { return least_round_trip_.value_or(Duration()); }
  // All bytes so far on this connection.
  uint64_t sent() const { return sent_; }
  uint64_t acknowledged() const { return acknowledged_; }
  // planted: links-ignore-their-credit
  bool has_credit() const { return sent_ - acknowledged_ < window_ && acknowledged_ >= drain_to_; }
  void note_sent(size_t bytes) { sent_ += bytes; }
  // Something is waiting for credit. Only then may the window grow.
  void note_blocked() { was_blocked_ = true; }

  bool needs_mark() const;
  // Returns the number of a mark that follows all that has been sent. If too many are outstanding,
  // it is the last one again.
  uint32_t mark(Time now);
  // The receiver has read up to this mark. A number that is not outstanding is ignored.
  // Of the round trip, `step_gaps` may have been spent waiting for the two nodes and not for the
  // link.
  void acknowledge(uint32_t number, Duration step_gaps, Time now);
  // Narrows the window to so many bytes, but not below the least.
  void limit_window(size_t bytes) {
    window_ = std::min(window_, std::max(bytes, kLeastWindowBytes));
  }
  bool is_acknowledged(uint32_t number) const { return last_number_ - number >= marks_.size(); }

 private:
  struct Mark {
    uint64_t sent;
    Time at;
  };

  // Answers in a row that all took about equally long.
  struct Plateau {
    Duration least{};
    Duration most{};
    Time since;
    int answers = 0;
  };

  Duration note_round_trip(Duration round_trip, Time now);
  bool is_steady(Duration round_trip, Time now);

  std::vector<Mark> marks_;  // those that are outstanding, up to `last_number_`
  uint32_t last_number_ = 0;
  uint64_t sent_ = 0;
  uint64_t acknowledged_ = 0;
  uint64_t drain_to_ = 0;  // nothing has credit until this much is acknowledged
  size_t window_ = kFirstWindowBytes;
  Duration last_round_trip_{};
  Duration last_queueing_{};
  Duration queueing_{};  // smoothed
  std::optional<Duration> least_round_trip_;
  int slow_answers_ = 0;
  Plateau plateau_;
  bool was_blocked_ = false;  // since the last acknowledgement
};

}  // namespace toruscast

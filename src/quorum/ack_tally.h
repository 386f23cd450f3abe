// Counts the sentinels' acks at a controller.
#pragma once

#include <deque>

#include "quorum/ack.h"
#include "quorum/stream_tracker.h"

namespace toruscast::quorum {

// An ack counts only for an entry that this run has sealed less than kFreshFor ago. Nobody could
// know that entry's digest sooner, since it depends on the random number in the run's first entry.
// So an ack needs no challenge and no date, and expires as soon as a statement would.
class AckTally {
 public:
  AckTally(const Settings& settings, const Controller& controller)
      : settings_(settings), controller_(controller) {}

  Source source() const { return controller_.source; }

  // The entry had not left this node at that time.
  void note_sealed(const Entry& entry, Time time);
  void note_logged(const Entry& entry);
  // Anybody may have made it up.
  void take(const Ack& ack);
  // The settings have changed in place.
  void adopt();
  // The answers below change only here.
  void update(size_t quorum, Time now);

  // A quorum have had the stream up to this entry of this node's log. It never falls.
  StreamTracker::Mark settled() const { return settled_; }
  // A quorum have had all the state as of this seq, or of a later one. It never falls.
  Seq state() const { return state_; }
  // The runs of a quorum contain every message from `first` up to the result, which is less than
  // `first` if that is not known of any.
  Seq whole_from(Seq first) const;

 private:
  struct Sealed {
    Digest digest;
    Seq last_seq;
    Time time;
  };
  // The highest ack of one sentinel.
  struct Word {
    StreamTracker::Mark last;
    Seq run_start;
    bool has_state = false;
    Time sealed_at = Time::min();
  };
  using Words = std::array<Word, kMaxSentinels>;

  const Sealed* find(Index index) const;

  const Settings& settings_;
  const Controller& controller_;
  ManifestVersion restarted_at_ = controller_.restarted_at;
  std::deque<Sealed> sealed_;  // the newest, one after another
  Index next_;                 // follows the last of them
  StreamTracker::Mark logged_;
  Words words_{};
  bool has_news_ = false;

  // These are as of the last update that had news.
  Words counted_{};
  size_t quorum_ = 1;
  StreamTracker::Mark settled_;
  Seq state_;
};

}  // namespace toruscast::quorum

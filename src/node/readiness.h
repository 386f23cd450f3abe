// Decides whether this node is ready, and how old its knowledge of each stream may be.
#pragma once

#include "broadcast/quorum.h"
#include "broadcast/stream.h"

namespace toruscast {

class Proposer;

// The rule: a node is ready on a stream while it has all that was settled kMaxReadyAge ago, and has
// not lacked for kMaxLag an entry that is known to be on its way. No controller and no neighbour of
// one has a say in that, so a stream that has stopped leaves every node ready that has what there
// is. docs/design/readiness.md has the argument.
class Readiness {
 public:
  explicit Readiness(const Context& context) : context_(context), started_(context.now) {}

  // For a stream that is new, or has begun anew. The statuses that it is shown list that stream at
  // this place, which is at most one past the last.
  void begin(size_t place, const Stream& stream);

  // At the end of each step. It needs none of its own, since judge() takes the time into account.
  void step(Time now);

  // Fills in the verdict on each source, and lowers the node's state to the worst of them.
  void judge(Status& status, Time now) const;
  // For a status whose only source is the one at this place. It leaves the node's state unjudged.
  void judge_one(Status& status, size_t place, Time now) const;
  // For a neighbour of the stream's controller that has yet to catch up with the other neighbours.
  // `advice` says what it waits for.
  void judge_abstention(Status& status, size_t place, std::string advice, Time now) const;
  // For the node that is a source's controller.
  void judge_controller(Status& status, Proposer& proposer) const;

  // A source of whose state this node lacks a part, as the layer above the Node has found.
  struct MissingState {
    Source source;
    bool has_signed_false_stamp = false;
  };
  // This comes last, for a node that keeps state.
  static void judge_state(Status& status, std::span<const MissingState> missing);

 private:
  struct Track {
    const Stream* stream = nullptr;
    Time began;
    // The stream was known to reach this far at that time. The two move on once it is on disk.
    Index awaited;
    Time awaited_since;
    bool was_fresh = false;  // at that time
    // It has been fresh since it last reached an awaited entry within kMaxLag.
    bool keeps_up = false;
    bool has_kept_up = false;  // at some time in this run
    // How far the stream has spread beyond its controller's plane, and when that last rose.
    Index spread;
    Time spread_at;
  };

  // News from behind slow links comes no sooner than the entries, so only its date shows the lag.
  struct Lateness {
    // The log lacked each entry at its time, unless that entry is 0. The newest comes first.
    std::array<std::pair<Time, Index>, 8> lacked{};
    Time is_late_until;
  };

  Duration age(std::optional<Time> as_of, Time now) const;
  Duration age(const Stream& stream, Time now) const;
  Index known_end(Track& track, Time now) const;
  Track advance(Track track, Time now) const;
  bool has_quick_links() const;
  void note_lateness(size_t place, Time now);
  Verdict verdict(size_t place, const SourceStatus& source, const Status& status, Time now) const;
  bool may_next_epoch_have_begun() const;
  void judge_freshness(Status& status, Time now) const;
  void judge_source(SourceStatus& source, size_t place, const Status& status, Time now) const;
  bool has_all_within_reach(const Track& track, Time now) const;
  void note_own_progress(Time now);
  void judge_own_progress(Status& status, Time now) const;

  const Context& context_;
  const Time started_;
  std::vector<Track> tracks_;
  std::vector<Lateness> lateness_;  // in the same order
  Time review_at_;

  // On a controller: entries of its own that are not settled, and when the log had them. There is
  // one for each second, so that a stream which settles ever later does not seem to start afresh.
  const Stream* own_stream_ = nullptr;
  struct Unsettled {
    Index index;
    Time since;
  };
  std::vector<Unsettled> unsettled_;
};

}  // namespace toruscast

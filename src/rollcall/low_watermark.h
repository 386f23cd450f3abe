// The position that a node reports to back-pressure. See "Positions" in docs/design/roll-call.md.
#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace toruscast::rollcall {

// The logs trim all streams at the same age. So a node that is far behind on one stream loses
// messages unless every controller waits, also those on whose streams it is up to date. It
// therefore tells each where its stream stood at the last moment of which this node has everything.
//
// It goes by what a quorum of the sentinels hold, so no controller can make it seem behind.
class LowWatermark {
 public:
  struct Stream {
    Source source;
    Index held;  // the last entry that a quorum has
    Index last;  // the last that this node has decided
    Seq decided;
    Time level_at = Time::min();  // as of which this node is known to have had everything
  };

  static size_t most_bytes(size_t sources);

  // Call several times a second. It begins anew if the sources have changed.
  void step(Time now, std::span<const Stream> streams);
  // Lowers the node's position in that stream to the watermark. The watermark never falls.
  Seq report(Source source, Seq position);

 private:
  // Where a stream stood at some moment. The seq is known once this node has reached that entry.
  struct Point {
    Index index;
    Seq seq;
  };
  struct Snapshot {
    Time at;
    std::vector<Point> points;  // in the order of `tracks_`
  };
  struct Track {
    Stream stream;
    Time moved_at;  // or when it last lacked nothing
    Point passed;   // in the last snapshot of which this node has everything
    Seq reported;
  };

  bool is_reached(const Snapshot& snapshot) const;
  double part_done(size_t place) const;
  void thin_out();

  std::vector<Track> tracks_;
  std::vector<Snapshot> snapshots_;  // those of which this node lacks something, oldest first
};

}  // namespace toruscast::rollcall

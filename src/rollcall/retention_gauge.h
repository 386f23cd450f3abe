// How near this node is to losing something. See docs/design/back-pressure.md.
#pragma once

#include <map>
#include <span>

#include "base/ids.h"
#include "base/time.h"

namespace toruscast::rollcall {

// It gives the part of the retention that has passed since the oldest thing which this node lacks
// and is working on. What the node has missed in an absence counts for little. So a node that
// catches up holds nobody back, and one that loses yet more ground does.
class RetentionGauge {
 public:
  struct Lack {
    Source source;
    double used = 0;              // of the retention, or 0 if it lacks nothing
    uint64_t progress = 0;        // it changes whenever the node gets on with that
    uint64_t value_bytes = 0;     // of the large values that it is fetching
    uint64_t entries = 0;         // that a quorum has, and this node lacks
    Time level_at = Time::min();  // as of which it is known to have had everything
  };

  static size_t most_bytes(size_t sources);

  // Call for each entry that this node decides.
  void note_entry(size_t bytes);
  // Call several times a second, with each running source, and all bytes of values fetched so far.
  void step(Time now, std::span<const Lack> lacks, uint64_t fetched_bytes);

  double used() const { return used_ - excused(); }
  // Whether the node has just got on with what it lacks of the source, or with something older.
  bool gets_on(Source source) const;
  // It has been at work ever since it last had everything, so used() excuses no absence.
  bool is_present() const { return is_present_ && excused() == 0; }
  // What this node has lately taken, and about how much it has yet to take.
  uint64_t bytes_per_s() const { return uint64_t(bytes_per_s_); }
  uint64_t backlog_bytes() const { return excused() > 0 ? 0 : uint64_t(backlog_bytes_); }

 private:
  struct Track {
    uint64_t progress = 0;
    Time progressed_at = Time::min();
    Time moved_at;  // or when it last lacked nothing
    double used = 0;
  };

  double excused() const;
  void track_presence(Time now, Duration passed, std::span<const Lack> lacks);

  std::map<Source, Track> tracks_;
  Time stepped_at_;
  double used_ = 0;
  double used_in_work_ = 0;  // the most of the streams that have just got on
  double least_since_return_ = 0;
  bool is_present_ = false;
  Time at_edge_until_ = Time::min();
  uint64_t entry_bytes_ = 0;  // of all so far
  uint64_t taken_bytes_ = 0;  // with the values, as of the last step
  double mean_entry_bytes_ = 0;
  double bytes_per_s_ = 0;
  double backlog_bytes_ = 0;
};

}  // namespace toruscast::rollcall

#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "ports/links.h"
#include "replica/seal_pacer.h"
#include "torus/shape.h"

namespace toruscast {

// How often a thread has been ready to run and was then given a core, and how long that took in
// all.
struct CoreWaits {
  int64_t count = 0;
  Duration time{};
};

// Says when a node may take its next turn. Waking up and writing to six links costs far more than
// the bytes do, so a busy node takes one turn in each interval, and frames gather meanwhile. A
// quiet node has turns saved up, and passes an entry on at once.
//
// Neighbours take their turns half an interval apart, so a hop takes just that long, with the work
// and the wire inside it. A node's phase follows from its coordinates and its own wall clock, and
// no neighbour has a say in it. Where the clocks disagree, a hop takes that half on average, and
// the work and the wire besides. See journal/phased-turns.md.
class Pacer {
 public:
  // `pace` is the interval while cores and links suffice. With zero the node never rests.
  Pacer(const Shape& shape, NodeId self, std::optional<Duration> pace);

  // `frames` counts all that the links have brought so far. A turn without new ones is free, so
  // local clients never make a node rest.
  void begin_turn(Time now, WallTime wall_time, uint64_t frames);
  // The node has decided an entry of this size.
  void note_entry(size_t bytes = 0) {
    ++entries_;
    entry_bytes_ += bytes;
  }
  // A frame then waits in the links' queues for several intervals, so short turns gain little.
  void set_slow_links(bool are_slow);
  // A node that is this far behind gains nothing from short turns.
  void set_lag(Duration lag) { lag_ = lag; }
  Time next() const { return next_; }
  // The interval, if it is long and the node is busy. Otherwise zero.
  Duration long_interval() const;
  // What that neighbour has said of its long_interval().
  void set_neighbours_interval(Port port, Duration interval);
  // The links that this turn writes. A neighbour whose turns are longer gets one packet shortly
  // before each of them, since it would pay for more packets and read them no sooner.
  PortSet ports_to_write() const { return ~held_; }
  Duration interval() const { return interval_; }
  // Whether the interval is longer than the config and full links would make it.
  bool is_slowed_by_cores() const;
  // How long a controller gathers messages, after a seal of so many entries.
  SealPacer::Spacing seal_spacing(size_t entries) const;
  // A commit that no controller waits for may begin from then on.
  Time next_commit() const { return next_commit_; }
  void note_commit();
  // Whether the end of such a commit is worth a wake-up between two turns.
  bool wakes_for_commit() const;

  // Whether something urgent may break the rest once more.
  bool allow_interruption();
  // A node that waits for a core takes fewer turns, since more would only add to that wait.
  // Whenever the pacer wants to know, tell it of the loop's waits since it was last
  // told.
  bool wants_core_waits(Time now) const;
  void note_core_waits(CoreWaits waits, Time now);
  // For how much of a link's round trip the packets themselves may be waiting for a core.
  Duration packet_wait() const;

 private:
  struct Neighbour {
    double phase = 0;
    Duration interval{};
    Time write_by;
  };

  void choose_links(Time now, WallTime wall_time);
  Duration interval_for_cores() const;
  bool is_short_of_cores() const;
  bool is_starved() const { return core_waits_noted_at_ < starved_until_; }
  Duration starved_interval() const;
  void choose_interval();

  const Duration shortest_interval_;
  const uint32_t diameter_;
  const double phase_;                 // where in each interval this node's turn lies, from 0 to 1
  std::vector<Neighbour> neighbours_;  // by port
  PortSet held_;                       // the links that this turn leaves unwritten
  Duration interval_;
  Duration typical_core_wait_{};
  Time core_waits_noted_at_;
  Time starved_until_ = Time::min();  // a node of a deep torus keeps its long turns until then
  bool has_slow_links_ = false;
  Duration lag_{};
  Time next_;
  Time next_commit_;
  int interruptions_ = 0;

  // A node is busy if it has used up either of two allowances. The further their times lie in the
  // past, the more is saved up. Turns alone would not tell, because a node that waits for a core
  // takes few of them.
  uint64_t frames_ = 0;
  int64_t entries_ = 0;     // since the last turn began
  size_t entry_bytes_ = 0;  // likewise
  Time turns_paid_until_;
  Time entries_paid_until_;
  bool has_many_entries_ = false;
};

}  // namespace toruscast

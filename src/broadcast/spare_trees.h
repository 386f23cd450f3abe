// A source's spare families at one node, and when the node turns to them.
#pragma once

#include <list>

#include "broadcast/spare_family.h"

namespace toruscast {

// An outage can cut three of the six paths of whole slabs of healthy nodes. Other roots' trees give
// them other paths, to nodes that have decided. A spare only spreads a decision, and costs nothing
// until an entry is overdue. See docs/design/spare-trees.md.
class SpareTrees {
 public:
  SpareTrees(Context& context, const Controller& controller, const TreeFamily& own);

  const std::list<SpareFamily>& families() const { return families_; }
  // Those that are not idle. The others are left alone, and do not even follow the stream.
  const std::vector<SpareFamily*>& active() const { return active_; }

  // Returns whether a tally has changed.
  bool receive(Port port, const Copy& copy);
  void receive(Port port, const Retract& retract);
  void receive(Port port, const Window& window);
  void link_down(Port port);

  // `by` is the family whose majority decided the entry.
  void decided(const Entry& entry, Family by, Time now);
  void pass_gap(Index next, Time now);
  void close_all();
  // The node has been paused, so what it was timing says nothing of the trees.
  void note_pause() {
    for (OverdueTimer& timer : timers_) timer.stop();
  }

  // Opens the lanes that this node or its children need. Spares bring more votes, so it opens none
  // for its own sake while it `is_held_up` by something else. While it `awaits_bytes`, only an
  // entry that lacks votes goes on being timed. Returns when to call it again.
  Time open_lanes(bool is_held_up, bool awaits_bytes, Time now);

  bool have_decided_lately(Time now) const { return now < lately_until_; }
  size_t tally_bytes() const;

 private:
  // The copy that a timer has been started for.
  struct TimedCopy {
    EntryId entry;
    Time since;
  };

  void start_timer(Port port, Duration usual, Duration shortest, Time now);
  void open_if_overdue(Port port, Duration usual, Time now);
  SpareFamily* find(Port port, Family family);
  void activate(SpareFamily& spare);

  Context& context_;
  const Source source_;
  const TreeFamily& own_;
  std::list<SpareFamily> families_;
  std::vector<SpareFamily*> active_;
  Time lately_until_;
  Time next_probe_;
  // One for the copies that come on each port, so that a liar can make only its own slower.
  std::array<OverdueTimer, kMaxLinks> timers_;
  std::optional<TimedCopy> opened_for_;          // until that entry is decided
  std::array<Digest, kMaxLinks> timed_digests_;  // by port
};

}  // namespace toruscast

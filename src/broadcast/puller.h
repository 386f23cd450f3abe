// How a node that is behind gets each entry's bytes only once. See docs/design/flow-control.md.
#pragma once

#include "broadcast/head_tracker.h"
#include "broadcast/spare_trees.h"

namespace toruscast {

// Only votes need independent paths. Once a majority of the trees have named an entry's hash, its
// bytes may come from anybody. So a node that has the votes and lacks the shards asks one neighbour
// that has decided the entry to send it whole, and asks another if that one is slow.
//
// A node that keeps up takes a shard from every tree, so that two faults cost it no time. When its
// links cannot carry that, it is *behind*: it takes only votes, and pulls every entry. If an
// entry's bytes do not come, it takes every shard again, so no delivery depends on a pull being
// answered.
class Puller {
 public:
  // The children's windows in `own` tell how far each neighbour has decided, and `heads` tells what
  // it has trimmed.
  Puller(Context& context, Source source, const TreeFamily& own, const SpareTrees& spares,
         const HeadTracker& heads)
      : context_(context), source_(source), own_(own), spares_(spares), heads_(heads) {}

  // The source's own trees whose shards it takes.
  TreeSet wanted_shards(bool gets_entries_whole) const;
  // Whether the neighbours should tell this node at once of each entry that they decide.
  bool is_pulling() const { return context_.now < std::max(pulling_until_, behind_until_); }

  // Whether more neighbours than may lie have decided so many entries that this node lacks.
  bool trails_by(uint64_t entries) const;
  // For a while, it takes only votes and pulls every entry.
  void fall_behind();
  bool is_behind() const { return context_.now < behind_until_; }
  // True if this piece completes an entry that was asked for.
  bool receive(Port port, const Pulled& pulled);
  void link_down(Port port);

  // The entry at the start of the window, if it has been pulled. Its body has been checked.
  EntryPtr next_entry() const;
  // The newest of `entry` and the pulled entries after it whose seal vouches for `entry` too, by
  // the hash chain. It stays the same for many entries in a row, so that one check serves them all.
  const Entry& newest_to_vouch_for(const Entry& entry) const;
  // The window has moved on.
  void advance();

  // Sends the requests that are due. Returns when to call it again, if nothing else happens.
  Time step();
  // In place of a step, while the bulk path brings the entries.
  void stand_by() { starved_since_.reset(); }
  // Whether the next entry has its majority and not its bytes.
  bool is_starved() const { return starved_since_.has_value(); }
  // The same, and the node has not yet given up on the pulls.
  bool awaits_bytes() const;

 private:
  struct Request {
    EntryId id;
    size_t bytes;
    std::optional<Port> supplier;  // until the entry has come, or that link has fallen
    Time asked_at;                 // or when it was first wanted, if nobody has been asked yet
    // The entry's bytes. Those from `from` up to `to` are yet to come from the supplier.
    Bytes received;
    uint32_t from = 0;
    uint32_t to = 0;
    uint32_t asked_bytes = 0;
    uint32_t failures = 0;      // of suppliers to answer in time
    bool may_be_pieced = true;  // together from several senders, until that has proved false
    EntryPtr entry;
  };
  // One neighbour, during one spell of pulling.
  struct Supplier {
    size_t owed_bytes = 0;
    size_t limit_bytes = 0;  // what it may owe beyond the least
    Time shunned_until;
  };

  std::optional<Tally::Majority> majority_for(Index index) const;
  bool may_yet_be_rebuilt(const Tally::Majority& majority) const;
  Time awaits_shards_since();
  bool is_sharing_a_queue() const;
  void note_answer(Port port, const Request& request);
  Duration usual_pull_time() const;
  Duration timeout() const;
  Time gives_up_at() const;
  Time request_entries();
  bool holds(Port port, Index index) const;
  Time pursue(Request& request);
  std::optional<Port> choose_supplier(const Request& request, Time& wake);
  void copy_shards(Request& request) const;
  void ask(Port port, Request& request);
  void release(Request& request);

  Context& context_;
  const Source source_;
  const TreeFamily& own_;
  const SpareTrees& spares_;
  const HeadTracker& heads_;
  Time behind_until_;
  Time pulling_until_;
  Time storm_until_;
  uint64_t counted_bytes_ = 0;  // of those decided, towards Context::pulled_surplus_bytes
  // The start of the lane's worth of decided bytes that is being timed.
  struct {
    uint64_t decided_bytes = 0;
    Time at;
  } lane_began_;
  // The entries before `end` have had their majorities since then.
  struct {
    Index end;
    Time since;
  } shard_wait_;
  std::optional<Time> starved_since_;
  bool is_short_of_suppliers_ = false;  // at the last step, all that had an entry owed their limit
  std::vector<Request> requests_;       // by index
  std::array<Supplier, kMaxLinks> suppliers_;  // by port
};

}  // namespace toruscast

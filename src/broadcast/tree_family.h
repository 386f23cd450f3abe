// One family of a source's trees at one node.
#pragma once

#include "broadcast/relay.h"

namespace toruscast {

// It joins a tally, which the parents fill, to a relay, which serves the children, and keeps each
// parent informed of its window. Families share nothing, so their votes cannot add up.
class TreeFamily {
 public:
  // Every lane is closed at first.
  TreeFamily(Context& context, Source source, Family family, NodeId root, size_t lane_bytes);
  TreeFamily(const TreeFamily&) = delete;

  Family id() const { return id_; }
  const Routes& routes() const { return routes_; }
  std::optional<Port> root_port() const { return relay_.root_port(); }
  const Tally& tally() const { return tally_; }
  Relay& relay() { return relay_; }
  const Relay& relay() const { return relay_; }

  // Whether it takes copies from the parent on this port. Closing drops those that it holds.
  bool is_open(Port port) const { return parents_[port.value].open; }
  void set_open(Port port, bool open);
  void set_lane_bytes(size_t bytes);
  // It asks the parents in the other trees for votes only.
  // See Window for the other two.
  uint8_t vote_stride() const { return vote_stride_; }
  void set_demand(TreeSet shards, bool is_pulling, uint8_t vote_stride) {
    wanted_shards_ = shards;
    is_pulling_ = is_pulling;
    if (vote_stride_ == 0) room_kept_until_ = decided_bytes_ + tally_.lane_bytes();
    vote_stride_ = vote_stride;
    tally_.keep_room_for_shards(vote_stride == 0);
  }
  void link_down(Port port);
  // Forgets the undecided copies of the parent on this port, from this index on, and has the nodes
  // below do the same.
  void retract(Port port, Index from);

  // These two return whether the tally has changed.
  bool receive(Port port, const Copy& copy);
  bool add_certified_vote(const Entry& entry);
  // At a neighbour of the root: takes back all that it has put into its own tree and not decided.
  void withdraw_votes();
  // At a neighbour of the root: its votes stand, and it puts no other undecided entry into its
  // tree.
  void stop_voting();
  // At a neighbour of the root: the highest undecided entry that it has ever put into its tree.
  EntryId last_vote() const {
    return std::ranges::max(last_certified_, relay_.last_confirmed(), {}, &EntryId::index);
  }

  EntryPtr majority_entry(const EntryPtr& held) {
    return tally_.majority_entry(context_.coder, held);
  }
  void reconsider() { tally_.reconsider(); }
  // The entry at the start of the window has been decided, by whichever family. Returns the trees
  // whose vote or shard was false.
  TreeSet decided(const Entry& entry);
  uint64_t decided_bytes() const { return decided_bytes_; }  // as one lane counts them
  // The stream goes on at `next`, past entries that will not be decided here.
  void pass_gap(Index next);

  // Whether the parent must hear of its window now: the terms have changed, or the window has moved
  // and that is `urgent` or the parent may be waiting for it.
  bool owes_window(Port port, bool urgent, Index overdue) const;
  void send_window(Port port, Index overdue);
  bool must_start_over(Port port) const { return parents_[port.value].must_start_over; }
  bool is_reported_open(Port port) const { return parents_[port.value].told.lane_bytes > 0; }
  Index reported_next(Port port) const { return parents_[port.value].told.next; }

  bool has_next(Port port) const { return relay_.has_next(port, tally_); }
  Sending send_next(Port port) { return relay_.send_next(port, tally_); }

 private:
  struct Parent {
    Window told{};
    uint64_t decided_bytes = 0;  // at the time of `told`
    bool open = false;
    bool is_waiting = false;  // for any news of the window
    bool must_start_over = false;
  };

  Tally::Verdict count(Tree tree, const Copy& copy, bool certified);
  size_t offered_lane_bytes() const;
  size_t unreported_limit() const;
  uint8_t vote_stride_for(Port parent) const;
  Window window_for(Port port, Index overdue) const;

  Context& context_;
  const Source source_;
  const Family id_;
  const Routes routes_;
  Tally tally_;
  Relay relay_;
  std::array<Parent, kMaxLinks> parents_;  // by port
  uint64_t decided_bytes_ = 0;
  // Votes from before the bulk path keep room for their shards. They end by these decided bytes.
  uint64_t room_kept_until_ = 0;
  TreeSet wanted_shards_ = TreeSet().set();
  bool is_pulling_ = false;
  uint8_t vote_stride_ = 0;
  bool has_stopped_voting_ = false;
  EntryId last_certified_;
};

}  // namespace toruscast

// The bulk path: votes from the six trees, and bytes from one neighbour. See
// docs/design/flow-control.md.
#pragma once

#include "broadcast/bulk_sender.h"
#include "broadcast/head_tracker.h"
#include "broadcast/spare_trees.h"

namespace toruscast {

// Only votes need independent paths. So a node that is behind, or short of cores, takes no shards.
// One neighbour, its *supplier*, sends it each entry whole as soon as that neighbour has
// it. The node decides an entry once a majority of the trees have voted for it or for a later entry
// of the same run. The further behind it is, the fewer entries it takes votes for.
//
// At first the supplier is a neighbour that is nearer to the source, so the suppliers form a tree.
// The node leaves it only for a neighbour that has decided what it lacks, which cannot be below it
// in that tree, and returns when it can. If no supplier brings the bytes, it leaves this path, so
// no delivery depends on one.
class BulkReceiver {
 public:
  // A node with such turns is short of cores.
  static constexpr Duration kLongTurn = 10ms;

  // The children's windows in `own` tell how far each neighbour has decided.
  BulkReceiver(Context& context, const Controller& controller, const TreeFamily& own,
               const SpareTrees& spares, const HeadTracker& heads, const BulkSender& sender,
               EntryRun& run);
  BulkReceiver(const BulkReceiver&) = delete;
  ~BulkReceiver();

  bool is_active() const { return is_active_; }
  // It needs the votes for each entry whose index is a multiple of this. It is 0 unless active.
  uint8_t vote_stride() const { return stride_; }
  // Whether it has a majority for an entry that has yet to come, as of the last step.
  bool awaits_bytes() const { return awaits_bytes_; }
  // Whether the neighbours should tell this node at once of each entry that they decide.
  bool needs_positions() const { return stride_ == 1 && context_.now < needs_positions_until_; }

  // Returns whether this calls for a step.
  bool receive(Port port, const BulkPiece& piece);
  // The window of the neighbour on this port has moved.
  void note_position(Port port);
  void link_down(Port port);

  bool has_entries() const { return !run_.empty(); }
  // The first undecided entry, if a majority in some family proves it; or else null.
  EntryPtr proven_entry();
  // These two describe the entry that proven_entry() has just returned.
  Family proven_by() const { return proven_by_; }
  const Entry& voucher() { return run_.voucher(); }
  // The stream has moved on, by whichever path.
  void advance();
  // Leaves the bulk path for a while.
  void give_up();
  // The time until now says nothing of the supplier.
  void restart_timers();

  struct Situation {
    bool is_allowed;          // The stream takes copies, and knows the entry before the next.
    bool is_held_up;          // It has not tried to decide, as while it waits for its disk.
    bool gets_entries_whole;  // The controller proposes them to this node.
  };
  // Chooses the path and the supplier, and gives credit. Returns when to call it again.
  Time step(Situation situation);

 private:
  // Another neighbour has been seen to have entries that the supplier has yet to send.
  struct Trial {
    Index goal;
    Index began_at;
    uint64_t link_bytes;  // Context::bulk_bytes, at the start.
    Time since;
  };
  struct Neighbour {
    bool is_upstream = false;  // It is nearer to the source than this node.
    uint8_t failures = 0;      // Each doubles the time for which it is passed over.
    Time shunned_until;
  };
  // The least is the best.
  using Rank = std::tuple<bool, bool, bool, uint32_t>;

  Index next() const { return own_.tally().next(); }
  size_t budget_bytes() const;
  Duration patience() const;
  bool is_wanted();
  bool lacks_only_bandwidth() const;
  bool has_neighbour_on_long_turns() const;
  void choose_stride();
  Index first_voted_from(Index index) const;
  bool has_majority_past_run() const;
  Index position(Port port) const;
  bool can_supply(Port port) const;
  Rank rank(Port port) const;
  std::optional<Port> best_of(const auto& is_candidate) const;
  Time judge_supplier();
  Time watch_for_stall();
  void reject_run();
  void shun_supplier(Duration least);
  void set_supplier(std::optional<Port> port);
  void restart_session();
  bool send_requests();

  Context& context_;
  const Controller& controller_;
  const TreeFamily& own_;
  const SpareTrees& spares_;
  const HeadTracker& heads_;
  const BulkSender& sender_;
  EntryRun& run_;
  int64_t usual_cost_;  // of the latest entries, by bulk_cost()
  Family proven_by_;

  bool is_active_ = false;
  bool awaits_bytes_ = false;
  bool is_overdrawn_ = false;  // It counts among Context::overdrawn_runs.
  uint8_t stride_ = 0;
  Time behind_until_;
  Time given_up_until_;
  Time decided_only_until_;
  Time needs_positions_until_;
  std::optional<Time> stalled_since_;

  std::optional<Port> supplier_;
  std::optional<Port> better_supplier_;  // It has shown itself since the last step.
  PortSet to_cancel_;
  uint32_t session_ = 0;
  bool is_decided_only_ = false;  // The supplier vouches for all that it sends in this session.
  // These two count from the start of the session, by bulk_cost().
  uint64_t received_ = 0;
  uint64_t credit_ = 0;
  // One is against neighbours that are as near as the supplier, and one against those further away.
  std::array<std::optional<Trial>, 2> trials_;
  uint32_t slow_suppliers_ = 0;                  // So many have failed their trials in a row.
  std::array<Neighbour, kMaxLinks> neighbours_;  // by port
};

}  // namespace toruscast

// Which of the rows that the neighbours offer a node may believe.
#pragma once

#include "state/keeper.h"
#include "wire/frames.h"

namespace toruscast::state {

// A full answer to RowsWanted. A shorter one is the last.
constexpr size_t kRowsInPage = 256;

// The fingerprint rules out a neighbour's lie, but not a compromised controller's: that can stamp
// rows which no entry ever held. So a node also wants the rows from as many independent witnesses
// as the fault budget, of which the controller is not one. If the controller lies, one of those is
// honest. By induction, every row in an honest node's table was once in an entry.
//
// Where a thick block has been reimaged, a node has only one neighbour that knows the rows. So a
// node that is still short of witnesses passes the rows on as hearsay, and names its own witness.
// Two answers are independent if they rest on no common node.
//
// Liars that were replaced one after another must not add up, so the witnesses have to stand at the
// same time. A replacement ends the liar's links. So a neighbour's word stands while its link is
// up, and hearsay is known to have stood only when it was last asked for.
class Witnesses {
 public:
  Witnesses(const Settings& settings, Keeper& keeper) : settings_(settings), keeper_(keeper) {}

  // A neighbour's whole answer, with the `heard_on` of all its pages and the time of the first
  // question. False if it would not prove the table. Otherwise the keeper gets the rows now, or
  // once they have enough witnesses.
  bool offer(Source source, Port port, uint8_t heard_on, const Rows& rows, Time asked_at, Time now);
  void link_down(Port port);
  // This node's own answer. The result points into `bytes`.
  RowsSent answer(const RowsWanted& question, Bytes& bytes) const;
  // Drops the rows that wait for a table which has become whole without them.
  void forget_proven();

 private:
  using Nodes = std::set<NodeId>;

  struct Testimony {
    Nodes rests_on;
    Time first_heard;
    Time stood_until;
  };

  // Rows that would prove a table.
  struct Candidate {
    Rows rows;
    std::map<Port, Testimony> testimonies;  // of each neighbour that has offered them all
    std::optional<Port> first_hand;         // one of those, which has them in its own table
  };

  void withdraw_hearsay(Source source, Port port);
  static size_t most_independent(const Candidate& candidate);

  const Settings& settings_;
  Keeper& keeper_;
  std::map<Source, Candidate> candidates_;
};

}  // namespace toruscast::state

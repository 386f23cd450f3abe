// One tree of one controller at one node: calls go down it, and reports come up.
#pragma once

#include <functional>

#include "ports/links.h"
#include "rollcall/report.h"
#include "torus/shape.h"

namespace toruscast::rollcall {

struct TreeOf {
  const Shape& shape;
  NodeId root;
  Tree tree;
};

// `top` and all below it in the order of their reports: a node, then its children's subtrees by
// port.
struct Subtree {
  Subtree(TreeOf tree, NodeId top);

  std::vector<NodeId> nodes;
  uint32_t height = 0;
};

// A report names no node: its place does. Each child has a stretch of places as long as its
// subtree, so a liar can speak only for the nodes whose path in this tree runs through it.
class Branch {
 public:
  // A node waits for a child as long as the call says for each level below it. So of all the nodes
  // above a silent one, only its parent runs out of patience. What comes too late goes up with the
  // next round.
  static constexpr Duration kLeastPatience = 10ms;
  static constexpr Duration kMostPatience = 80ms;
  // Whoever calls, a link carries no more than 25 rounds a second for long, for each source and
  // question.
  static constexpr Duration kLeastInterval = 40ms;

  Branch(TreeOf tree, Source source, Question question, NodeId self, Links& links);

  // From the parent. Calls that come too fast replace each other.
  void call(Round round, Duration patience, Seq seq);
  // False if it is not from a child, or reaches beyond that child's stretch.
  bool hear(Port port, const RollAnswer& answer);

  struct LinkStates {
    Ports up = 0;
    Ports long_down = 0;
  };
  // Returns when to call it again.
  Time step(Time now, LinkStates links, const std::function<Bytes(Round, Seq)>& own_report);

  bool is_busy() const { return called_ || stage_ != Accept::kResting; }
  // Whether it has a frame for a link that had no room at the last step. Otherwise it needs the
  // next step only after a call, an answer or a change of the links, or at the time that step()
  // gave.
  bool waits_for_room() const { return waits_for_room_; }
  // The latest that was heard of each node, in this round or an earlier. Freed when calls stop,
  // unless a node has said that it lags: a controller that restarts must hear of that at once.
  ByteSpan reports() const { return reports_; }
  // The least time between two rounds.
  Duration interval() const;

 private:
  enum class Accept { kResting, kCollecting, kAnswering };
  struct Stretch {
    Port port;
    uint32_t first;
    uint32_t count;
    uint32_t height;
    bool called = false;
    bool answered = false;
  };

  void begin(Time now, ByteSpan own_report);
  Time collect(Ports up);
  void mark_cut_off(Ports long_down);
  bool answer();
  bool has_lagging_node() const;

  const Source source_;
  const Question question_;
  Links& links_;
  std::optional<Port> parent_;  // none at the root
  std::vector<Stretch> children_;
  uint32_t count_ = 1;
  uint32_t height_ = 0;

  std::optional<Round> called_;
  Round round_ = 0;
  Seq seq_;  // that the latest call names
  Duration patience_ = kLeastPatience;
  Accept stage_ = Accept::kResting;
  bool waits_for_room_ = false;
  Time begun_ = Time::min();
  Time paid_until_ = Time::min();     // The rounds so far have used up the rate until then.
  Time next_round_at_ = Time::min();  // for the call that waits
  uint32_t sent_ = 0;
  Bytes reports_;
};

}  // namespace toruscast::rollcall

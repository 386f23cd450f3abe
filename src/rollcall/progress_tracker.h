// What a controller makes of all the nodes' reports together.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "rollcall/node_progress.h"
#include "rollcall/value_window.h"

namespace toruscast::rollcall {

using GivenUpNodes = std::map<GivenUp, std::vector<NodeId>>;

class ProgressTracker {
 public:
  // Offsets up to which the controller may send. BackPressure says when each binds.
  struct Limits {
    double cluster = kNoLimit;   // the lowest once as many nodes are passed over as may lie
    double majority = kNoLimit;  // the same once a whole minority is
    double slowest = kNoLimit;
    double slowest_retained = kNoLimit;     // of the nodes that have lost nothing yet
    double slowest_in_overload = kNoLimit;  // the same, less kSlackInOverload
    double cluster_window = 0;              // of the node that has set `cluster`
  };
  // How many nodes the last round has found so.
  struct Attendance {
    size_t missing = 0;
    size_t late = 0;
    size_t lagging = 0;  // and answering
    size_t needed = 0;   // missing, and perhaps near their limits
  };
  // The cluster is all but the slowest two of the nodes that are waited for.
  struct Cluster {
    size_t lagging = 0;
    size_t far_behind = 0;
    std::optional<std::pair<Seq, float>> position_and_rate;
  };

  // Both must outlive it.
  ProgressTracker(const Sender& sender, ValueWindow& values);

  // By node, the latest that is known of it. Call update_limits() afterwards.
  Attendance take_round(std::span<const std::optional<Position>> reports, Time now,
                        bool is_sender_held);
  // See BackPressure::note_hidden_position().
  void set_hidden_position(std::optional<Seq> lowest) { hidden_position_ = lowest; }
  std::optional<Seq> hidden_position() const { return hidden_position_; }
  void update_limits();
  // Some node lacks nothing, so the next message will fix its limit.
  bool has_open_limits() const { return has_open_limits_; }
  void note_nodes_left_behind();

  const Limits& limits() const { return limits_; }
  // Empty until the first round has ended.
  std::span<const NodeProgress> nodes() const { return nodes_; }
  size_t minority() const;
  Cluster measure_cluster(bool is_floor_in_force) const;
  // The most that each controller may send, if all but two of those nodes are to gain on it.
  double bearable_rate(const std::function<bool(NodeId)>& is_at_risk) const;

  bool has_given_up() const { return has_given_up_; }
  GivenUpNodes take_given_up();

 private:
  NodeProgress::Elapsed elapsed(std::span<const std::optional<Position>> reports, Time now);
  void update_value_position(NodeId id, bool is_back);

  const Sender& sender_;
  ValueWindow& values_;
  std::vector<NodeProgress> nodes_;
  std::optional<Seq> hidden_position_;
  Limits limits_;
  bool has_open_limits_ = true;
  bool has_given_up_ = false;
  Time last_round_ended_;
};

}  // namespace toruscast::rollcall

// The orders whose results one client follows, and what is known of each so far.
#pragma once

#include <deque>
#include <set>

#include "results/collector.h"

namespace toruscast::results {

// Results normally come by the sweeps, which bring only what programs have reported. So an order
// that is overdue, or has too many targets for the sweeps, is asked about like any other.
class ResultStream {
 public:
  static constexpr size_t kMostBytes = 3 * MiB;

  struct Complete {
    Seq seq;
    Inquiry::Groups groups;  // each target is in one
  };

  // An order is given up after `patience`, unless it is running on all targets that it waits for.
  explicit ResultStream(Duration patience) : patience_(patience) {}

  bool has_room() const { return bytes_ + early_bytes_ < kMostBytes; }
  // `targets` are sorted. An order that `is_old` may have results that were sent before this call.
  void add(Order order, std::vector<NodeId> targets, bool is_old, Time now);
  std::optional<Complete> take();
  // The lowest seq that has been added and not yet taken.
  std::optional<Seq> first_untaken() const;
  // Whether an answer that came before its order was added can now be judged.
  bool has_early_answers_due() const {
    return !early_.empty() && early_.begin()->first <= last_added_;
  }

 private:
  friend class Sweeper;

  struct Open {
    Order order;
    std::vector<NodeId> missing;
    Inquiry::Groups known{};
    bool is_swept = false;
    bool is_complete = false;
    // The last inquiry found it running. It then has a second chance, since a daemon may restart.
    bool was_running = false;
    bool has_second_chance = false;  // It is asked about even if its nodes count as silent.
    Time added_at;
    Time check_at;
    size_t bytes = 0;
  };
  struct Asking {
    Seq seq;
    std::shared_ptr<const Inquiry> inquiry;
    Time since;
  };

  // An answer to that sweep, as it came.
  struct Early {
    uint64_t sweep = 0;
    Bytes answer;
  };

  // A target can finish an order before the controller's own log has it. Its answer cannot be
  // checked yet, so it may be a lie, and what finds no room is left to the next sweep.
  void keep_early(Seq seq, uint64_t sweep, ByteSpan answer);
  Early take_early(std::multimap<Seq, Early>::iterator which);
  // Null unless that node's result of that order is missing.
  Open* find(Seq seq, NodeId node);
  // The result is that of all these nodes, which were missing.
  void note(Open& open, NodeResult result, const std::vector<NodeId>& nodes);
  void check_later(Open& open, Time at);
  bool passes_over_silent(Open& open, Time now);
  bool end_inquiry(const Asking& asking, Time now);
  // `ask` returns null if there can be no further inquiry just now.
  Time step(Time now, const std::function<std::shared_ptr<const Inquiry>(const Open&)>& ask);

  const Duration patience_;
  std::map<Seq, Open> open_;  // until they are taken
  std::multimap<Seq, Early> early_;
  size_t early_bytes_ = 0;
  std::deque<Seq> complete_;
  std::set<std::pair<Time, Seq>> checks_;
  std::deque<Seq> to_ask_;
  std::vector<Asking> asking_;
  std::map<NodeId, Time> silent_until_;
  size_t bytes_ = 0;
  Seq last_added_;
  bool wants_sweep_ = true;
};

}  // namespace toruscast::results

// Decides when `toruscast apply` may start each run of its program.
#pragma once

#include <functional>
#include <list>
#include <set>

#include "apply/order_gate.h"
#include "apply/waiting_order_files.h"

namespace toruscast::cli {

// Runs start in the order in which they were added, except that one is passed over while it has to
// wait. A serial run waits until the serial run before it has ended, and an order until the order
// before it with the same topic and key has. A run that is not serial also needs a free job slot.
//
// An order may also be held for its source's earlier values. Whatever must follow it is then held
// too. Nothing else waits for a held order, least of all the turns that hand those values over.
//
// An order that waits for named messages counts as added only when the OrderGate has released it.
class RunQueue {
 public:
  using Run = cli::Run;
  using RunPtr = std::shared_ptr<Run>;

  // For a source, the seq after which its orders are held.
  using HeldAfter = std::function<uint64_t(uint32_t source)>;

  // See OrderGate for `keeps_order`.
  RunQueue(size_t job_slots, bool keeps_order, CursorFile& cursor);

  // The caller should add no more orders.
  bool is_full() const;
  void add(Run run);
  OrderGate& gate() { return gate_; }
  const OrderGate& gate() const { return gate_; }
  // Takes in the orders that the gate releases. Call it after the node has answered.
  void pass_gate(uint64_t unix_ms);
  // Moves the first run that need not wait to running(), and returns it. Null if there is none.
  Run* take_next(const HeldAfter& held_after, bool only_orders = false);
  // Whether that call would give an order.
  bool is_order_next(const HeldAfter& held_after, bool only_orders) const;
  // Puts a value straight into running(). No serial run starts until it has ended.
  Run& add_running(client::Delivery value);
  // A job may last for days, so its data is dropped. That of one which may come again is first
  // saved like a waiting order's, if it runs for long enough.
  void note_launch(Run& run, bool may_come_again);
  // The order has ended, and is still due.
  void save_for_repeat(const Run& order);
  // The run has ended, or will not be started after all.
  void remove(const Run& run);
  // The same for an order whose large value is damaged, which may be the saved copy.
  void remove_damaged(const Run& run);
  // In place of a start: makes `copy` one of the copies of `first`, which is running.
  void join(Run& copy, const RunPtr& first);
  // Nothing that waits starts until it is added again. The orders are kept meanwhile, since the log
  // may no longer have them.
  void set_waiting_aside();
  // Drops the orders of this range that were set aside.
  void drop_set_aside(uint32_t source, uint64_t first, uint64_t last);
  // Takes out an order that was set aside, or else reads it from its file.
  std::optional<Run> take_back(MessageName order);
  // Call it before the cursor is saved. It copies to files the orders that were waiting at the last
  // call too, or with `is_last` all that wait.
  void save_waiting_orders(bool is_last);

  const std::list<RunPtr>& running() const { return running_; }
  // Whether a serial run is under way, or runs wait while every job slot is taken.
  bool is_busy() const;
  bool has_waiting() const { return !waiting_.empty(); }
  bool has_held_order() const { return gate_.size() > 0; }
  bool has_waiting_order() const { return std::ranges::any_of(waiting_, &Run::is_order); }
  // The running jobs that an order waits for, because of its key or for a free slot.
  std::set<const Run*> awaited_jobs() const;
  bool has_state_turn(const std::string& topic) const;
  RunPtr find_running(MessageName order) const;
  // This is also true of a copy that has joined a running order.
  bool is_running(uint32_t source, uint64_t seq) const;

 private:
  size_t cost_of(const client::Message& message) const;
  std::list<RunPtr>::const_iterator find_next(const HeldAfter& held_after, bool only_orders) const;
  // For an order whose data is about to be dropped.
  void save_at_once(const Run& order);
  void enqueue(Run run);
  // Makes the run the last with its key.
  void link(const RunPtr& run);

  const size_t job_slots_;
  const size_t most_files_;  // of orders that wait
  WaitingOrderFiles files_;
  std::set<MessageName> waiting_at_last_save_;
  OrderGate gate_;
  std::list<RunPtr> waiting_;
  std::list<RunPtr> running_;
  std::map<std::pair<uint32_t, uint64_t>, Run> set_aside_;  // by source and seq
  size_t waiting_bytes_ = 0;
  std::map<std::pair<std::string, std::string>, std::weak_ptr<Run>> last_by_key_;
};

}  // namespace toruscast::cli

// Decides when `toruscast apply` may start each run of its program.
#pragma once

#include <list>

#include "cli/handler.h"

namespace toruscast::cli {

// Runs start in the order in which they were added, except that one is passed over while it has to
// wait. A serial run waits until the serial run before it has ended, and an order until the order
// before it with the same topic and key has. A run that is not serial also needs a free job slot.
class RunQueue {
 public:
  struct Run {
    // Of a turn for a state topic, only the topic is known until it starts.
    client::Delivery delivery;
    bool is_serial = false;
    std::optional<Handler> handler;  // once it has started
    std::weak_ptr<Run> serial_before, same_key_before;

    bool is_order() const { return delivery.kind == client::Delivery::kOrdered; }
  };
  using RunPtr = std::shared_ptr<Run>;

  explicit RunQueue(size_t job_slots) : job_slots_(job_slots) {}

  // The caller should add no more orders.
  bool is_full() const;
  void add(client::Delivery delivery, bool is_serial);
  // Moves the first run that need not wait to running(), and returns it. Null if there is none.
  Run* take_next();
  // Puts a value straight into running(). No serial run starts until it has ended.
  Run& add_running(client::Delivery value);
  // The run has ended, or will not be started after all.
  void remove(const Run& run);
  void drop_waiting();

  const std::list<RunPtr>& running() const { return running_; }
  bool has_waiting() const { return !waiting_.empty(); }
  bool has_state_turn(const std::string& topic) const;
  bool is_running(uint32_t source, uint64_t seq) const;

 private:
  // Makes the run the last of its kinds.
  void link(const RunPtr& run);

  const size_t job_slots_;
  std::list<RunPtr> waiting_;
  std::list<RunPtr> running_;
  size_t waiting_bytes_ = 0;
  std::weak_ptr<Run> last_serial_;
  std::map<std::pair<std::string, std::string>, std::weak_ptr<Run>> last_by_key_;
};

}  // namespace toruscast::cli

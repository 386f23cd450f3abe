// The one way out of a node: it decides what each link carries next. See
// docs/design/flow-control.md.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "broadcast/link_credit.h"
#include "ports/links.h"

namespace toruscast {

// Something that has bulk frames to send, which is one source's stream or its proposals. It holds
// no queue: the scheduler asks it for each frame at the moment when the link can take one.
class Flow {
 public:
  explicit Flow(uint32_t weight) : weight_(weight) {}
  void set_weight(uint32_t weight) { weight_ = weight; }

  // A quick test, which may say yes although send_next() will find a reason to wait.
  virtual bool has_next(Port port) const = 0;
  // Sends one frame through the scheduler. False if it has to wait for something else than the
  // link.
  virtual bool send_next(Port port) = 0;

 protected:
  ~Flow() = default;

 private:
  friend class LinkScheduler;

  // Its place on one link.
  struct Account {
    uint64_t due = 0;  // the virtual time of its next frame
    bool is_waiting = false;
  };

  uint32_t weight_;
  std::array<Account, kMaxLinks> accounts_;  // by port
};

// Control frames are small, and are sent at once with send(). Flows share what credit is left by
// start-time fair queueing: in bytes, by their weights, and with one that was idle served first.
// Repair gets the credit that they leave, and up to a quarter of a link where they leave none.
class LinkScheduler final : public Links {
 public:
  LinkScheduler(Links& links, size_t ports, size_t fault_budget)
      : links_(links), ports_(ports), fault_budget_(fault_budget) {}

  void send(Port port, const Frame& frame) override;
  bool has_room(Port port) const override;
  bool has_room_for_repair(Port port) override;

  void link_up(Port port) { state_[port.value].up = true; }
  void link_down(Port port);
  void note_received(size_t bytes) { received_ += bytes; }
  void receive(Port port, const Pong& pong) { state_[port.value].answer = pong; }

  // The flow may have something to send. It must outlive the scheduler's use.
  void wake(Flow& flow);
  // Ends that use.
  void forget(const Flow& flow);
  // Counts the credit that has come back. Call it at the start of a step.
  void collect_credit(Time now);
  // Sends from the flows while there is credit. `figures` goes into the pings that serve as marks.
  void run(Ping figures, Time now);
  // Sends a ping now, and returns its number.
  uint32_t ping(Port port, Ping figures, Time now);

  // The answer to a neighbour's ping.
  void pong(Port port, uint32_t number);
  // So much of each round trip does not count as a queue, besides the two nodes' rests.
  void set_packet_wait(Duration wait) { packet_wait_ = wait; }
  // A node that is behind is never idle, so all the time between its steps counts as a rest.
  void set_behind(bool is_behind) { is_behind_ = is_behind; }
  // For how long a frame may lately have waited for this node.
  Duration step_gap() const { return step_gap_; }
  // What its answers tell the neighbours: the interval of this node's turns, or zero if they are
  // short or it does not rest.
  void set_interval(Duration interval) { interval_ = interval; }
  Duration interval() const { return interval_; }
  // What that neighbour has last told of its own.
  Duration neighbours_interval(Port port) const { return state_[port.value].interval; }
  void set_most_window(size_t bytes) { most_window_bytes_ = bytes; }

  const LinkCredit& credit(Port port) const { return state_[port.value].credit; }
  // Whether this node's links have lately had no room to spare. That takes more links than may have
  // a liar at the other end, or liars could bring back the delays that parity avoids.
  bool is_congested(Time now) const { return now < congested_until_; }
  bool was_congested_since(Time time) const { return congested_until_ > std::max(time, Time()); }
  Time congested_until() const { return congested_until_; }
  // Whether the flow waits for links that have a standing queue, on more of them than may have a
  // liar at the other end.
  bool is_backed_up(const Flow& flow) const;

 private:
  struct Link {
    bool up = false;
    LinkCredit credit;
    std::optional<Pong> answer;  // it is timed at the next step, which knows the time
    std::vector<Flow*> waiting;
    uint64_t virtual_time = 0;
    uint64_t repair_due = 0;  // once so much has been sent, repair needs no credit
    Time full_until;
    Duration interval{};    // the neighbour's
    uint64_t received = 0;  // by the node, as of the last answer on this link
  };

  void note_full(Port port, Time now);
  bool serve_one(Port port);

  Links& links_;
  const size_t ports_;
  const size_t fault_budget_;
  std::array<Link, kMaxLinks> state_;  // by port
  uint64_t received_ = 0;              // bytes, on all links
  Ping figures_;
  Time congested_until_;
  Time last_step_;
  Duration step_gap_{};  // the longest recent time between two steps
  Duration packet_wait_{};
  Duration interval_{};
  bool is_behind_ = false;
  size_t most_window_bytes_ = LinkCredit::kMostWindowBytes;
};

}  // namespace toruscast

// A torus of clerks on simulated links and a simulated clock.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "lab/rogue/perjury.h"
#include "rollcall/clerk.h"

namespace toruscast::rollcall {

// Node 0 is the controller. Each node has delivered seq 10 until it is told otherwise.
class Hall {
 public:
  struct Seat final : Links, Reporter {
    Seat(Hall& in, NodeId id)
        : hall(in),
          settings{.shape = in.shape,
                   .self = id,
                   .fault_budget = in.shape.max_fault_budget(),
                   .controllers = {{Source(0), NodeId(0)}},
                   .nonce = UINT32_MAX - 1},  // so that the rounds wrap
          clerk(settings, *this, *this) {}

    void send(Port port, const Frame& frame) override {
      Bytes bytes, scratch;
      const auto* answer = std::get_if<RollAnswer>(&frame);
      encode_frame(lies && answer ? lab::perjure(*answer, Seq(10), scratch) : frame, bytes);
      ++hall.frames;
      hall.bytes += bytes.size();
      hall.post(hall.now + hall.latency, hall.shape.neighbour(settings.self, port),
                hall.shape.opposite(port), std::move(bytes));
    }
    Seq decided(Source) const override { return report.delivered; }
    Seq trimmed(Source) const override { return {}; }
    Duration least_round_trip() const override { return {}; }
    Report make_report(const Controller&, Seq, Time) override { return report; }
    bool has_room(Port) const override { return !is_full; }

    Hall& hall;
    Settings settings;
    Clerk clerk;
    Report report{.answered = 1, .delivered = Seq(10), .held = 10};
    bool lies = false;
    bool is_paused = false;
    bool is_full = false;
    Time alarm_clock = Time::max();
  };

  explicit Hall(std::string_view sides) : shape(*Shape::parse(sides)) {
    for (NodeId id; id.value < shape.nodes(); ++id) {
      seats_.push_back(std::make_unique<Seat>(*this, id));
      for (Port port; port.value < shape.links(); ++port) seats_.back()->clerk.link_up(port);
    }
  }

  Seat& operator[](uint32_t id) { return *seats_[id]; }

  // Without bytes, it only wakes the node.
  void post(Time when, NodeId to, Port port = {}, Bytes frame = {}) {
    events_.emplace(when, Event{to, port, std::move(frame)});
  }

  Round call_roll() {
    const Round round = seats_[0]->clerk.ask();
    post(now, NodeId(0));
    while (!seats_[0]->clerk.has_finished(round)) run_one();
    return round;
  }

  void run_until_quiet() {
    while (!events_.empty()) run_one();
  }

  std::set<uint32_t> lacking(uint64_t seq, Round since) {
    const std::vector<bool> holders = seats_[0]->clerk.who_holds(Seq(seq), since);
    std::set<uint32_t> ids;
    for (uint32_t id = 0; id < shape.nodes(); ++id) {
      if (!holders[id]) ids.insert(id);
    }
    return ids;
  }

  const Shape shape;
  Time now;
  Duration latency = 200us;
  size_t frames = 0;
  size_t bytes = 0;

 private:
  struct Event {
    NodeId to;
    Port port;
    Bytes frame;
  };

  void run_one() {
    INVARIANT(!events_.empty());
    const auto next = events_.extract(events_.begin());
    now = next.key();
    const auto& [to, port, frame] = next.mapped();
    Seat& seat = *seats_[to.value];
    if (seat.is_paused) return;
    if (!frame.empty()) seat.clerk.receive(port, frame);
    const Time wake = seat.clerk.step(now);
    if (wake != Time::max() && (wake != seat.alarm_clock || wake == now)) post(wake, to);
    seat.alarm_clock = wake;
  }

  std::vector<std::unique_ptr<Seat>> seats_;
  std::multimap<Time, Event> events_;
};

}  // namespace toruscast::rollcall

// A torus that runs only the quorum. The tests write each node's log themselves.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "lab/disk/sim_disk.h"
#include "lab/sim/keys.h"
#include "log/log.h"
#include "quorum/quorum_service.h"

namespace toruscast::quorum {

constexpr Source kSource{0};
constexpr Duration kHop = 1ms;

// An entry of one message, which somebody waits for unless the test says otherwise.
inline EntryPtr entry_after(const EntryPtr& previous, std::string_view data = "",
                            bool is_awaited = true, Source source = kSource) {
  Header header = header_after(source, previous.get(), Incarnation(1));
  header.count = 1;
  header.marks = is_awaited ? Header::kAwaited : 0;
  Bytes body;
  append_message(body, {.topic = "routes", .data = as_bytes(data)});
  return Entry::seal(header, body, ClusterId{}, *lab::sentinel_key(NodeId(0)).signer);
}

class Rig {
 public:
  struct Node final : Links {
    Node(Rig& its_rig, Settings its_settings) : rig(its_rig), settings(std::move(its_settings)) {}

    void send(Port port, const Frame& frame) override {
      Bytes bytes;
      encode_frame(frame, bytes);
      ++rig.frames_sent;
      if (!on_send || on_send(port, bytes)) inject(port, std::move(bytes));
    }
    bool has_room(Port /*port*/) const override { return true; }
    void inject(Port port, Bytes frame) {
      const Shape& shape = settings.shape;
      rig.in_flight_.push_back({rig.now + rig.link_delay, shape.neighbour(settings.self, port),
                                shape.opposite(port), std::move(frame)});
    }
    void inject_everywhere(const Bytes& frame) {
      for (Port port; port.value < settings.shape.links(); ++port) inject(port, frame);
    }
    void append(const EntryPtr& entry) {
      log->append(entry);
      if (service) service->note_logged(*entry);
    }
    void commit() {
      while (auto commit = log->begin_commit({})) {
        INVARIANT(commit->run());
        log->finish_commit(std::move(commit));
      }
    }
    void open_empty_log() {
      log.reset();
      disk.wipe();
      log = Log::open(disk, {}, {}).value();
    }
    // A node whose clock is fast is stepped at every hop, since its timers are in its own time.
    void step() {
      const Time wake = service->step(rig.now + (clock_lead += clock_gain_per_hop));
      service->ack_service().step(rig.now);
      wake_at = clock_lead > 0s ? rig.now : wake;
    }
    // As a reader does in each turn while it waits for that entry to settle.
    void await(Index index) {
      if (service->await(kSource, index, rig.now + clock_lead)) wake_at = rig.now;
    }
    // Of what it knows of the stream. Duration::max() if it has never been fresh.
    Duration age() const {
      const std::optional<Time> as_of = service->fresh_as_of(kSource);
      return as_of ? rig.now - *as_of : Duration::max();
    }

    Rig& rig;
    Settings settings;
    SimDisk disk{1};
    std::unique_ptr<Log> log;
    std::optional<QuorumService> service;  // while it runs
    Time wake_at;
    Duration clock_gain_per_hop{};
    Duration clock_lead{};
    PortSet up;
    // It may change the frame, and returns false to drop it.
    std::function<bool(Port, Bytes&)> on_send;
    uint64_t bad_frames = 0;
  };

  explicit Rig(std::string_view text = "4x4x4") : shape(*Shape::parse(text)) {
    for (NodeId id; id.value < shape.nodes(); ++id) {
      Settings settings{.shape = shape, .self = id, .fault_budget = shape.max_fault_budget()};
      settings.controllers.push_back({kSource, NodeId(0), {"routes"}});
      settings.controllers.back().state_topics = {"routes"};
      lab::add_authenticators(settings);
      nodes.emplace_back(*this, std::move(settings)).open_empty_log();
      (std::ranges::count(sentinels_of(shape), id) ? sentinels : others).push_back(&nodes.back());
    }
    for (Node& node : nodes) start(node);
  }

  void start(Node& node, QuorumOptions options = {}) {
    stop(node);
    node.settings.nonce = ++starts_;
    node.service.emplace(node.settings, *node.log, node, options, now);
    node.wake_at = now;
    connect();
  }
  void stop(Node& node) {
    node.service.reset();
    node.up.reset();
    connect();
  }
  // Only the links for which this holds are up from now on.
  void keep_links(std::function<bool(NodeId, NodeId)> keeps) {
    keeps_ = std::move(keeps);
    connect();
  }
  Node& neighbour(const Node& node, Port port) {
    return nodes[shape.neighbour(node.settings.self, port).value];
  }

  void log_on(std::span<Node* const> holders, const EntryPtr& entry) {
    for (Node* node : holders) {
      node->append(entry);
      node->commit();
      node->wake_at = now;
    }
  }
  void log_everywhere(const EntryPtr& entry) {
    log_on(sentinels, entry);
    log_on(others, entry);
  }

  void run_for(Duration duration) {
    for (const Time end = now + duration; now < end; now += kHop) {
      for (; !in_flight_.empty() && in_flight_.front().at <= now; in_flight_.pop_front()) {
        const Flight& flight = in_flight_.front();
        Node& node = nodes[flight.to.value];
        if (!node.up[flight.port.value]) continue;
        Service& owner = is_frame<Acks>(flight.frame) ? node.service->ack_service() : *node.service;
        node.bad_frames += !owner.receive(flight.port, flight.frame);
        node.wake_at = now;
      }
      for (Node& node : nodes) {
        if (node.service && node.wake_at <= now) node.step();
      }
    }
  }

  // The highest age of the running nodes at any moment of that time.
  Duration worst_age_during(Duration duration) {
    Duration worst{};
    for (const Time end = now + duration; now < end; run_for(10ms)) {
      for (const Node& node : nodes) worst = std::max(worst, node.service ? node.age() : worst);
    }
    return worst;
  }
  uint64_t signature_checks() const {
    uint64_t checks = 0;
    for (const Node& node : nodes) checks += node.service->status(now).signature_checks;
    return checks;
  }

  const Shape shape;
  Time now = Time(1h);
  std::deque<Node> nodes;
  std::vector<Node*> sentinels;  // by SentinelId
  std::vector<Node*> others;
  Duration link_delay = kHop;  // it may only grow, since frames arrive in the order sent
  uint64_t frames_sent = 0;

 private:
  struct Flight {
    Time at;
    NodeId to;
    Port port;
    Bytes frame;
  };

  void connect() {
    for (Node& node : nodes) {
      for (Port port; node.service && port.value < shape.links(); ++port) {
        const Node& peer = neighbour(node, port);
        const bool is_up = peer.service && keeps_(node.settings.self, peer.settings.self);
        if (is_up == node.up[port.value]) continue;
        node.up[port.value] = is_up;
        for (Service* each : {static_cast<Service*>(&*node.service), &node.service->ack_service()})
          is_up ? each->link_up(port) : each->link_down(port);
        node.wake_at = now;
      }
    }
    std::erase_if(in_flight_,
                  [&](const Flight& each) { return !nodes[each.to.value].up[each.port.value]; });
  }

  std::deque<Flight> in_flight_;
  std::function<bool(NodeId, NodeId)> keeps_ = [](NodeId, NodeId) { return true; };
  uint64_t starts_ = 0;
};

}  // namespace toruscast::quorum

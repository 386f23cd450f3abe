// A simulated cluster for tests of how entries reach the nodes, as shards or by pulls. It counts
// what each node receives, and lets a test rewrite or delay what a liar sends.
#pragma once

#include "lab/sim/box.h"
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {

class DataPathWorld : public ScriptedWorld {
 protected:
  static constexpr size_t kMessageBytes = 2 * KiB;
  // Shards cross these clusters sooner than this. A message that has waited for a timer does not.
  static constexpr Duration kPromptly = 4ms;

  struct Received {
    size_t shards = 0;
    size_t bare_votes = 0;
    size_t pulled_pieces = 0;  // also on the bulk path
    size_t entry_bytes = 0;    // in shards and in pieces
  };

  using ScriptedWorld::ScriptedWorld;

  void SetUp() override {
    ScriptedWorld::SetUp();
    for (NodeId node : world.nodes()) {
      if (node != kController) healthy.push_back(node);
      count_at(node);
    }
    deliver(100, 30ms, kDeliveryBound);
  }

  void count_at(NodeId node) {
    world.machine(node).intercept({.on_receive = [this, node](Port, const Frame& frame) {
      Received& counts = received[node];
      if (const Copy* copy = std::get_if<Copy>(&frame)) {
        ++(copy->shard.empty() ? counts.bare_votes : counts.shards);
        counts.entry_bytes += copy->shard.size();
      } else if (const Pulled* pulled = std::get_if<Pulled>(&frame)) {
        ++counts.pulled_pieces;
        counts.entry_bytes += pulled->piece.size();
      } else if (const BulkPiece* piece = std::get_if<BulkPiece>(&frame)) {
        ++counts.pulled_pieces;
        counts.entry_bytes += piece->bytes.size();
      }
      return true;
    }});
  }

  // Begins the counts anew, and publishes messages one by one. Each must reach every healthy node
  // within `bound`. Returns how many did not do so promptly.
  int deliver(int messages, Duration pause, Duration bound = 5 * kPromptly,
              size_t bytes = kMessageBytes) {
    received.clear();
    int delayed = 0;
    for (int message = 0; message < messages; ++message) {
      const Seq seq = world.ledger().last_seq(kSource) + 1;
      const auto everywhere = [&] {
        return std::ranges::all_of(
            healthy, [&](NodeId node) { return world.machine(node).delivered(kSource) >= seq; });
      };
      world.publish(kSource, bytes);
      world.run_for(kPromptly);
      delayed += !everywhere();
      EXPECT_TRUE(world.run_until(everywhere, bound)) << world.lagging(healthy, {kSource});
      world.run_for(pause);
    }
    return delayed;
  }

  // Publishes a message each millisecond. Returns the most that a healthy node fell behind.
  uint64_t worst_lag(int messages, size_t bytes = 1 * KiB) {
    uint64_t worst = 0;
    for (; messages > 0; --messages) {
      world.publish(kSource, bytes);
      world.run_for(1ms);
      const Seq last = controller().delivered(kSource);
      for (NodeId node : healthy) {
        worst = std::max(worst, last - std::min(last, world.machine(node).delivered(kSource)));
      }
    }
    return worst;
  }

  std::vector<uint32_t> nodes_that_pulled() {
    std::vector<uint32_t> found;
    for (NodeId node : healthy) {
      if (received[node].pulled_pieces > 0) found.push_back(node.value);
    }
    return found;
  }

  bool is_acceptor(NodeId node) const {
    return world.shape().port_to(node, kController).has_value();
  }

  void strike(NodeId node, Absence absence) {
    take_out(world, {node}, absence);
    std::erase(healthy, node);
  }

  // The node calls `lie` instead of sending a frame of this kind.
  template <class Kind>
  void replace(NodeId node, std::function<void(Port, Kind)> lie) {
    std::erase(healthy, node);
    world.machine(node).intercept({.on_send = [lie](Port port, const Frame& frame) {
      const Kind* truth = std::get_if<Kind>(&frame);
      if (truth) lie(port, *truth);
      return !truth;
    }});
  }

  void send_at(Time time, NodeId node, Port port, const Frame& frame) {
    Bytes bytes;
    encode_frame(frame, bytes);
    world.clock().at(time, [=, this] { world.network().send_bytes(node, port, bytes); });
  }

  Time now() { return world.clock().now(); }

  std::vector<NodeId> healthy;
  std::map<NodeId, Received> received;
};

}  // namespace toruscast::lab

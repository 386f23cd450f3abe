// What a stream of state costs whole simulated nodes, and how soon `get` is answered beside it.
#include "read/get_request.h"
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {
namespace {

class StateStream : public ScriptedWorld, private read::ReplySink {
 protected:
  static constexpr NodeId kReader{42};

  StateStream()
      : ScriptedWorld({.shape = *Shape::parse("4x4x4"),
                       .controllers = {kController},
                       .state_topics = {"routes"}}) {}

  void run_for(Duration length) {
    for (const Time end = now() + length; now() < end; world.run_for(1ms)) {
      if (now() < next_change_) continue;
      next_change_ = now() + gap;
      world.publish(kSource, 64, /*with_publish_id=*/false);
    }
  }
  uint64_t most_checks_during(Duration length) {
    const auto checks = [this](NodeId node) {
      return world.machine(node).quorum().status(now()).signature_checks;
    };
    std::vector<uint64_t> before;
    for (const NodeId node : world.nodes()) before.push_back(checks(node));
    run_for(length);
    uint64_t most = 0;
    for (const NodeId node : world.nodes())
      most = std::max(most, checks(node) - before[node.value]);
    return most;
  }
  // Returns how long the reader waited for the value.
  Duration get(MessageId id) {
    const std::string key(world.ledger().message(id).view().key);
    const request::Get request{.topic = "routes", .key = key};
    read::GetRequests requests;
    const Time began = now();
    while (
        !requests.answer(request, SIZE_MAX, world.machine(kReader).replica().reads(), *this, now()))
      run_for(1ms);
    return now() - began;
  }
  MessageId publish_and_wait() {
    const MessageId id = world.publish(kSource);
    while (!world.ledger().acknowledged_at(id)) run_for(1ms);
    return id;
  }
  Time now() { return world.clock().now(); }

  Duration gap = 16ms;

 private:
  bool make_room() override { return true; }
  void queue(const Reply& reply) override {
    const auto* refusal = std::get_if<reply::Refused>(&reply);
    EXPECT_TRUE(std::holds_alternative<reply::Delivery>(reply)) << (refusal ? refusal->reason : "");
  }

  Time next_change_;
};

TEST_F(StateStream, ALightOneCostsNoMoreChecksThanOrders) {
  run_for(3s);
  EXPECT_LE(most_checks_during(2s), 2U * 16 + 2);
}

TEST_F(StateStream, NorDoesThePeak) {
  run_for(3s);
  gap = 1ms;
  EXPECT_LE(most_checks_during(1s), 16U + 2);
}

TEST_F(StateStream, AnotherNodeGivesAnAcknowledgedValueAtOnce) {
  gap = 4ms;
  for (const Duration pause : {700ms, 0ms, 0ms, 130ms, 900ms}) {
    run_for(pause);
    EXPECT_LE(get(publish_and_wait()), quorum::kPipelinedInterval + 20ms);
  }
}

// The sentinels' news is nearly half a second old when it comes, and its dates are as loose again.
TEST_F(StateStream, ANodeThatIsHalfASecondBehindStillGivesValues) {
  const MessageId id = publish_and_wait();
  gap = 100ms;
  world.machine(kReader).lose_power();
  for (const NodeId node : world.nodes()) {
    for (const Port port : world.ports()) world.network().set_extra_delay(node, port, 160ms);
  }
  world.machine(kReader).start();
  run_for(8s);
  for (int round = 0; round < 5; ++round, run_for(2370ms)) EXPECT_LT(get(id), 1250ms);
}

}  // namespace
}  // namespace toruscast::lab

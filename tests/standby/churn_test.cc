// Writers and readers go on while the topic changes hands, and nodes fail. Each seed is another
// run.
#include "tests/standby/approval_fixture.h"

namespace toruscast::lab {
namespace {

class Churn : public testing::TestWithParam<uint64_t> {
 protected:
  static WorldOptions options() {
    const uint64_t seed = GetParam();
    WorldOptions options = StandbyWorld::on(seed % 8 == 0 ? "4x4x4" : "4x4", seed);
    options.network.jitter = Random(seed).spread(50us, 3ms);
    return options;
  }
  Source any_member() { return random.pick(std::array{world.first, world.second, world.third}); }
  void wait_a_while() { world.run_for(random.spread(1ms, 300ms)); }

  void break_something() {
    const NodeId node = random.one_in(4) ? random.pick(world.nodes()) : world.host(any_member());
    switch (random.below(12)) {
      case 0:
        return world.machine(node).set_paused(true);
      case 1:
        return world.kill(node);
      case 2:
        world.kill(node);
        world.machine(node).wipe_disk();
        return world.machine(node).start();
      case 3:
        return world.set_cut_off(node, true);
      case 4:
        for (const NodeId other : world.nodes()) {
          if (world.shape().coordinates(other)[0] == world.shape().coordinates(node)[0])
            world.kill(other);
        }
        return;
      case 5:
      case 6:
      case 7:
      case 8: {
        const auto pair = random.sample<Source>({world.first, world.second, world.third}, 2);
        world.ask(pair[0]);
        world.run_for(random.spread(1ms, 20ms));
        world.hide_stream(pair[0], pair[1]);
        return world.hide_stream(pair[1], pair[0]);
      }
      default:
        // It hears everything late, and so goes on writing after a claim.
        for (const NodeId neighbour : world.neighbours(node)) {
          world.network().set_extra_delay(neighbour, *world.shape().port_to(neighbour, node),
                                          random.spread(2ms, 200ms));
        }
    }
  }

  Random random{GetParam()};
  StandbyWorld world{options()};
};

TEST_P(Churn, NothingThatWasAcknowledgedOrReadIsLost) {
  ASSERT_TRUE(world.set_up());
  // So a copy takes several steps, and can be interrupted.
  for (int key = 0; key < 12; ++key)
    ASSERT_TRUE(world.put(world.first, fmt::format("ballast-{}", key), std::string(60'000, 'x')));
  world.start_clients();
  if (random.one_in(2)) world.publish_every(7ms, any_member());

  for (int episode = 0; episode < 8; ++episode) {
    const uint64_t requests = random.between(1, 4), before_fault = random.below(requests + 1);
    for (uint64_t asked = 0; asked <= requests; ++asked) {
      asked == before_fault ? break_something() : void(world.ask(any_member()));
      wait_a_while();
    }
    world.mend();
    ASSERT_TRUE(world.becomes_ready()) << world.violation();
    ASSERT_TRUE(world.is_in_service()) << world.violation();
  }
  for (const Source source : {world.second, world.third, world.first}) {
    ASSERT_EQ(world.take_over(source), "");
    ASSERT_TRUE(world.is_in_service()) << world.violation();
  }
  EXPECT_EQ(world.violation(), "");
}

// The topic needs approvals, and its writers never wait for an answer. No node fails, and nothing
// is published again, so each key must at rest have its last acknowledged change or a later one.
class ApprovedChurn : public Approvals, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kKeys = 40;
  struct Key {
    std::vector<std::string> changes{"absent"};  // all that were admitted, as `get` would give them
    size_t acknowledged = 0;
  };

  void write_for(Duration time) {
    for (const Time end = world.clock().now() + time; world.clock().now() < end;) {
      for (const Source source : {a, b, c}) write(source);
      world.run_for(random.spread(500us, 8ms));
    }
  }
  struct Write {
    std::string name;
    Value value;
    std::string approvals;
    std::optional<size_t> change{};  // once it may take effect
  };

  // Like a session, it asks again for a write that is held.
  void write(Source source) {
    standby::StandbyService& service = *at(source).standby();
    if (service.check_publish({.topic = kShared})) return void(held.erase(source));
    if (!held.contains(source)) {
      const std::string name = fmt::format("key-{}", random.below(keys_in_use));
      const Value value = random.one_in(5) ? Value() : std::to_string(++writes);
      held[source] = {name, value, random.one_in(4) ? "" : text_of(approve(name, value))};
    }
    auto& [name, value, text, change] = held[source];
    const bool is_approved = !text.empty();
    const Bytes deletion = Transaction{{{true, name}}}.encode();
    MessageView message{.topic = kShared, .transaction = deletion};
    if (value) message = {.topic = kShared, .key = name, .data = as_bytes(*value)};
    message.approvals = as_bytes(text);
    Key& key = keys[name];
    const size_t place = change.value_or(key.changes.size());
    const auto refusal = world.send(
        source, message, [&key, place] { key.acknowledged = std::max(key.acknowledged, place); });
    if (!change && (!refusal || service.has_announced(message))) {
      change = place;
      key.changes.push_back(value.value_or("absent"));
    }
    if (refusal) {
      // A standby may have yet to learn that it has the topic again.
      EXPECT_FALSE(is_approved && service.takeover(kShared) && refusal->kind == Refusal::kInvalid)
          << refusal->reason;
    } else {
      EXPECT_TRUE(is_approved) << name;
    }
    if (!refusal || !world.announces_changes || refusal->kind == Refusal::kInvalid)
      held.erase(source);
  }

  void delay_links(Source source, Duration incoming, Duration outgoing) {
    const NodeId node = world.host(source);
    for (const NodeId neighbour : world.neighbours(node)) {
      world.network().set_extra_delay(neighbour, *world.shape().port_to(neighbour, node), incoming);
      world.network().set_extra_delay(node, *world.shape().port_to(node, neighbour), outgoing);
    }
  }
  void take_over_under_load(std::initializer_list<Source> takers) {
    std::vector<const StandbyWorld::Request*> requests;
    for (const Source source : takers) requests.push_back(&world.ask(source));
    for (const StandbyWorld::Request* request : requests) {
      for (int turn = 0; turn < 400 && !request->outcome; ++turn) write_for(50ms);
      ASSERT_TRUE(request->outcome) << request->request.obstacle();
    }
  }
  // The owner then renews its term.
  void remove_under_load(Source standby) {
    const auto is_removed = std::make_shared<bool>(false);
    write_until(is_removed);
    take_topic_from(standby);
    world.run_for(200ms);
    *is_removed = true;
    ASSERT_TRUE(world.add_standby(standby));
  }
  void write_until(const std::shared_ptr<bool>& ends) {
    if (*ends) return;
    write(owner());
    world.clock().at(world.clock().now() + 500us, [=, this] { write_until(ends); });
  }
  void churn();
  Source owner() { return at(a).owners().ownership(kShared)->newest.source; }

  Random random{GetParam()};
  std::map<std::string, Key> keys;
  std::map<Source, Write> held;
  size_t keys_in_use = 4;
  size_t writes = 0;
};

void ApprovedChurn::churn() {
  // There is just room for each key, its approvals and the term record.
  ASSERT_TRUE(
      world.change([](Manifest& manifest) { manifest.site.max_state_keys = 2 * kKeys + 1; }));
  for (int episode = 0; episode < 6 && !HasFailure(); ++episode) {
    write_for(random.spread(10ms, 100ms));
    keys_in_use = std::min(kKeys, keys_in_use + 8);
    std::vector<Source> others{a, b, c};
    std::erase(others, owner());
    if (random.one_in(2)) std::swap(others[0], others[1]);
    switch ((GetParam() + episode) % 3) {
      case 0:
        remove_under_load(others[0]);
        break;
      case 1:
        delay_links(owner(), random.spread(2ms, 200ms), random.spread(2ms, 200ms));
        take_over_under_load({others[0]});
        break;
      default:
        delay_links(others[0], {}, random.spread(2ms, 400ms));
        take_over_under_load({others[0], others[1]});
    }
    write_for(random.spread(1ms, 20ms));
    world.run_for(1s);
    world.mend();
    world.run_for(1s);
    for (const auto& [name, key] : keys) {
      const std::vector possible(key.changes.begin() + key.acknowledged, key.changes.end());
      EXPECT_THAT(possible, testing::Contains(get(name))) << name << " in episode " << episode;
    }
  }
  EXPECT_TRUE(std::ranges::any_of(keys, [](auto& each) { return each.second.acknowledged > 0; }));
}

TEST_P(ApprovedChurn, EveryAcknowledgedChangeStaysInForce) {
  world.announces_changes = false;
  churn();
}

TEST_P(ApprovedChurn, SoDoesEveryOneThatWasAnnouncedFirst) { churn(); }

uint64_t seeds() {
  const char* const wanted = std::getenv("TORUSCAST_TAKEOVER_SEEDS");
  return wanted ? std::stoull(wanted) : 16;
}
INSTANTIATE_TEST_SUITE_P(Seeds, Churn, testing::Range<uint64_t>(1, seeds() + 1));
INSTANTIATE_TEST_SUITE_P(Seeds, ApprovedChurn, testing::Range<uint64_t>(1, seeds() / 2 + 1));

}  // namespace
}  // namespace toruscast::lab

// One signed change replaces keys, and delivery goes on.
#include "consensus/attestor.h"
#include "tests/keys/busy_world.h"

namespace toruscast::lab {
namespace {

using testing::IsEmpty;

class Rotation : public BusyWorld {
 protected:
  ManifestChange new_node_keys(const std::vector<NodeId>& nodes) {
    return signed_change([&](ManifestChange& change) {
      for (const NodeId node : nodes)
        change.node_keys.emplace_back(node, world.site().make_node_key(node));
    });
  }

  void push_under_load(const ManifestChange& change, Duration longest) {
    publish_for(world.sources(), 100ms);
    ASSERT_TRUE(publish_until(world.sources(), [&] { return push(change); }));
    publish_for(world.sources(), 1500ms);
    EXPECT_LE(longest_pause / 1ms, longest / 1ms);
    EXPECT_THAT(nodes_where([](Machine& each) {
                  const Status status = each.status();
                  return std::ranges::any_of(
                             status.ports,
                             [](auto& port) { return port.bad_frames + port.bad_copies > 0; }) ||
                         std::ranges::any_of(status.sources,
                                             [](auto& source) { return !source.alarm.empty(); });
                }),
                IsEmpty());
    world.repair();
    expect_all_well();
  }

  // It needs the entries of both keys.
  void reimage(Machine& machine) {
    machine.lose_power();
    machine.wipe_disk();
    machine.start();
    world.publish(kSource);
    expect_all_well();
  }
};

TEST_F(Rotation, OfBothKeysOfAController) {
  ControllerPolicy policy = newest().controller(kSource)->policy;
  policy.signing_key = world.site().make_signing_key(kController);
  push_under_load(signed_change([&](ManifestChange& change) {
                    change.controllers = {policy};
                    change.node_keys = {{kController, world.site().make_node_key(kController)}};
                  }),
                  30ms);
  reimage(acceptor(0));
  reimage(controller());
}

TEST_F(Rotation, OfEveryNodeKeyAtOnce) {
  push_under_load(new_node_keys(world.nodes()), 150ms);
  push_under_load(new_node_keys(world.nodes()), 150ms);
  reimage(acceptor(0));
}

// A restart would make it abstain here, and so stop the stream.
TEST_F(Rotation, OfAnAcceptorBesideTwoDeadOnes) {
  acceptor(0).kill();
  acceptor(2).kill();
  publish_for(world.sources(), 2s);
  longest_pause = {};
  push_under_load(new_node_keys({acceptor(4).id()}), 150ms);
}

// The keys of statements are pairwise, so the thief of an acceptor's key can forge all the others'.
TEST_F(Rotation, TakesBackAVoteThatRestsOnACertificateUnderTheOldKey) {
  const EntryPtr last = controller().store().newest(kSource);
  const EntryPtr entry = world.sign(kSource, last, last->header().incarnation, "forged");
  world.ledger().compromise(kSource);
  const auto is_service = [](Port, const Frame& frame) {
    return std::holds_alternative<ServiceFrame>(frame);
  };
  controller().intercept({.on_send = is_service, .on_receive = is_service});
  prevent_termination();
  world.network().reset(kController, Port(0));
  world.run_for(50ms);
  Nonces nonces{};
  OwnedProofs proofs;
  for (uint8_t port = 0; port < 6; ++port) nonces[port] = acceptor(port).settings().nonce | 1;
  for (uint8_t port = 0; port < 6; ++port) {
    const Settings& settings = acceptor(port).settings();
    proofs[port] = Attestor(settings, *settings.controller(kSource)).attest({entry->id()}, nonces);
  }
  controller().inject(Port(0), Lead{last->header().incarnation, last->index()});
  controller().inject(Port(0), Accept{entry->bytes()});
  controller().inject(Port(0), Certificate{entry->index(), entry->digest(), views(proofs)});
  world.run_for(100ms);
  ASSERT_EQ(acceptor(0).store().certified(kSource), entry->id());
  const auto holds_a_vote = [](Machine& each) { return each.status().tally_bytes > 0; };
  ASSERT_GT(nodes_where(holds_a_vote).size(), 50u);

  const ManifestChange change = new_node_keys({acceptor(0).id()});
  ASSERT_TRUE(publish_until({}, [&] { return push(change); }));
  world.run_for(3s);
  EXPECT_THAT(nodes_where(holds_a_vote), IsEmpty());
  acceptor(0).kill();
  acceptor(0).start();
  world.run_for(1s);
  EXPECT_THAT(nodes_where(holds_a_vote), IsEmpty());
}

}  // namespace
}  // namespace toruscast::lab

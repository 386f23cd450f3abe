// What a controller seals after the message that ends an epoch, in the same start and in later
// ones.
#include "wire/end_of_epoch.h"

#include <gtest/gtest.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

constexpr MessageView kEnd{.topic = kEndOfEpochTopic, .key = "1"};
constexpr MessageView kOrder{.topic = "routes"};

class EndOfEpoch : public testing::Test {
 protected:
  EntryPtr seal_end() const {
    Header header = header_after(Solo::kSource, nullptr, Incarnation(1));
    header.count = 1;
    Bytes body;
    append_message(body, kEnd);
    return Entry::seal(header, body, controller.settings.cluster, *controller.signer);
  }

  // All neighbours promise, and name the end as their last entry.
  void restart(bool is_decided) {
    if (is_decided) controller.log->append(end);
    controller.settings.first_incarnation = Incarnation(9);
    controller.turn();
    controller.start();
    const AcceptorState asked = controller.log->acceptor_state(Solo::kSource);
    for (Port port; port.value < 6; ++port) controller.reconnect(port);
    for (const Frame& answer :
         {Frame(Noted{asked.promised}),
          Frame(Promise{asked.nonce, asked.promised, true, false, end->bytes()})}) {
      controller.turn();
      for (Port port; port.value < 6; ++port) controller.hear(port, answer);
    }
    controller.turn();
  }

  void revoke() {
    controller.settings.controllers[0].keys.push_back(
        {.verifier = controller.key, .starts_after = end->id()});
  }
  bool leads() {
    controller.turn(1s);
    return !sealed.empty();
  }
  Result<> force() { return controller.node->force_recovery(std::nullopt); }

  Settings settings() {
    Settings settings = Solo::settings_of(NodeId(0));
    settings.on_seal = [this](const Entry& entry) {
      sealed.push_back(Entry::decode_copy(entry.bytes()));
    };
    return settings;
  }

  std::vector<EntryPtr> sealed;
  Solo controller{settings()};
  const EntryPtr end = seal_end();
};

TEST_F(EndOfEpoch, NothingIsAdmittedAfterItAndARetryGetsItsSeq) {
  controller.lead();
  controller.deliver_proposals();
  EXPECT_FALSE(controller.node->publish({.topic = kEndOfEpochTopic, .key = "2"}));
  EXPECT_EQ(controller.node->publish(kOrder), Seq(1));
  EXPECT_EQ(controller.node->publish(kEnd), Seq(2));
  EXPECT_FALSE(controller.node->publish(kOrder));
  EXPECT_EQ(controller.node->publish(kEnd), Seq(2));
  controller.turn(1s);
  EXPECT_TRUE(ends_epoch(*sealed.back(), 1));
}

TEST_F(EndOfEpoch, OnceItIsDecidedNotEvenAnOperatorMakesTheControllerLeadInThatEpoch) {
  restart(/*is_decided=*/true);
  EXPECT_FALSE(force());
  EXPECT_FALSE(leads());
  EXPECT_EQ(controller.node->publish(kEnd), Seq(1));
}

TEST_F(EndOfEpoch, TheNextEpochGoesOnFromIt) {
  controller.settings.epoch = 2;
  restart(/*is_decided=*/true);
  EXPECT_TRUE(leads());
}

TEST_F(EndOfEpoch, OneThatIsUndecidedGivesNoReceiptAndIsFollowedOnlyByAnotherAndOnlyIfForced) {
  restart(/*is_decided=*/false);
  EXPECT_FALSE(leads());
  EXPECT_FALSE(controller.node->publish(kEnd));

  EXPECT_TRUE(force());
  ASSERT_TRUE(leads());
  EXPECT_TRUE(sealed.back()->follows(end.get()));
  EXPECT_TRUE(ends_epoch(*sealed.back(), 1));
  controller.deliver_proposals();
  EXPECT_FALSE(controller.node->publish(kOrder));
  EXPECT_EQ(controller.node->publish(kEnd), Seq(2));
}

TEST_F(EndOfEpoch, ARevokedControllersDoesNotStopItsSuccessor) {
  revoke();
  restart(/*is_decided=*/true);
  EXPECT_TRUE(leads());
}

TEST_F(EndOfEpoch, ARevokedControllersDoesNotShowThatItsSuccessorKeptOutOfThatEpoch) {
  controller.settings.epoch = 2;
  revoke();
  restart(/*is_decided=*/true);
  EXPECT_FALSE(leads());
  EXPECT_TRUE(force());
  EXPECT_TRUE(leads());
}

}  // namespace
}  // namespace toruscast::lab

// What a controller seals after the message that ends an epoch, and what the other nodes take if it
// lies about that.
#include "wire/end_of_epoch.h"

#include <gtest/gtest.h>

#include "tests/sim/solo.h"

namespace toruscast::lab {
namespace {

constexpr MessageView kEnd{.topic = kEndOfEpochTopic, .key = "1"};
constexpr MessageView kOrder{.topic = "routes"};

EntryPtr seal_after(const Solo& solo, const EntryPtr& previous,
                    const std::vector<MessageView>& messages,
                    Incarnation incarnation = Incarnation(1), uint64_t unused_seqs = 0) {
  Header header = header_after(Solo::kSource, previous.get(), incarnation);
  header.first_seq = header.first_seq + unused_seqs;
  header.count = messages.size();
  Bytes body;
  for (const MessageView& message : messages) append_message(body, message);
  return Entry::seal(header, body, solo.settings.cluster, *solo.signer);
}

class EndOfEpoch : public testing::Test {
 protected:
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
  const EntryPtr end = seal_after(controller, nullptr, {kEnd});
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
  EXPECT_EQ(ended_epoch(*sealed.back()), 1);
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

TEST_F(EndOfEpoch, OneThatIsUndecidedGivesNoReceiptAndIsNotBuiltOn) {
  restart(/*is_decided=*/false);
  EXPECT_FALSE(force());
  EXPECT_FALSE(leads());
  EXPECT_FALSE(controller.node->publish(kEnd));
}

TEST_F(EndOfEpoch, OneThatTheConfigCancelsIsCommittedLikeAnyTailAndTheEpochGoesOn) {
  controller.settings.controllers[0].cancelled_end = Seq(1);
  restart(/*is_decided=*/false);
  ASSERT_TRUE(leads());
  EXPECT_TRUE(sealed.back()->follows(end.get()));
  controller.deliver_proposals();
  EXPECT_EQ(controller.node->publish(kEnd), Seq(2));
}

// The cancelled end has lost, so its seq is free again. No node would enforce an end there.
TEST_F(EndOfEpoch, NoneIsAcknowledgedUpToTheSeqOfACancelledOne) {
  controller.settings.controllers[0].cancelled_end = Seq(2);
  controller.start();
  controller.lead();
  controller.deliver_proposals();
  EXPECT_FALSE(controller.node->publish(kEnd));
  EXPECT_EQ(controller.node->publish(kOrder), Seq(2));
  EXPECT_EQ(controller.node->publish(kEnd), Seq(3));
  controller.turn(1s);
  for (const EntryPtr& entry : sealed) EXPECT_LE(entry->header().count, 1);
}

TEST_F(EndOfEpoch, ARevocationEndsTheWaitForOneThatIsUndecided) {
  revoke();
  restart(/*is_decided=*/false);
  EXPECT_TRUE(leads());
}

TEST_F(EndOfEpoch, OneThatNoReceiptNamesDoesNotStopASuccessorInTheNextEpoch) {
  controller.settings.epoch = 2;
  revoke();
  restart(/*is_decided=*/true);
  EXPECT_TRUE(leads());
}

TEST_F(EndOfEpoch, ARevokedControllersDoesNotStopItsSuccessor) {
  revoke();
  restart(/*is_decided=*/true);
  EXPECT_TRUE(leads());
}

TEST_F(EndOfEpoch, ARevokedControllersDoesNotShowThatItsSuccessorKeptOutOfThatEpoch) {
  controller.settings.epoch = 2;
  controller.settings.controllers[0].earlier_epoch_end = Seq(1);
  revoke();
  restart(/*is_decided=*/true);
  EXPECT_FALSE(leads());
  EXPECT_TRUE(force());
  EXPECT_TRUE(leads());
}

// A node to which a lying controller's entries come. Each inner list is an entry's messages.
class LiesAboutTheEnd : public testing::Test {
 protected:
  using Entries = std::vector<std::vector<MessageView>>;

  void start(Solo& solo) const {
    solo.settings.epoch = receipt == Seq() ? 1 : 2;
    solo.settings.controllers[0].earlier_epoch_end = receipt;
    solo.settings.controllers[0].cancelled_end = cancelled_end;
    solo.start();
    for (Port port; port.value < 6; ++port) solo.reconnect(port);
    solo.turn();
  }

  // How many of them a node delivers that all its trees bring them to.
  size_t delivered(const Entries& entries) const {
    Solo far(Solo::settings_of(NodeId(13)));
    start(far);
    EntryPtr last;
    for (const auto& messages : entries) {
      last = seal_after(far, last, messages);
      for (Port port; port.value < 6; ++port) far.hear_copy(port, *last);
      far.turn();
    }
    return far.log->next(Solo::kSource).value - 1;
  }

  // How many of them a neighbour stages when they are proposed.
  size_t staged(const Entries& entries) const {
    Solo near(Solo::settings_of(NodeId(1)));
    start(near);
    const Port controller = *near.settings.port_to(NodeId(0));
    near.hear(controller, Lead{Incarnation(1)});
    EntryPtr last;
    for (const auto& messages : entries) {
      last = seal_after(near, last, messages);
      near.hear(controller, Accept{last->bytes()});
      near.turn();
    }
    return near.log->staged(Solo::kSource).size();
  }

  Seq receipt;
  Seq cancelled_end;
};

TEST_F(LiesAboutTheEnd, NothingThatFollowsItInItsEpochIsStagedOrDelivered) {
  for (const std::vector<MessageView>& next : Entries{{kOrder}, {kEnd}, {}}) {
    EXPECT_EQ(staged({{kOrder}, {kEnd}, next}), 2);
    EXPECT_EQ(delivered({{kOrder}, {kEnd}, next}), 2);
  }
}

TEST_F(LiesAboutTheEnd, ACancellationCoversNoLaterEnd) {
  cancelled_end = Seq(1);
  EXPECT_EQ(staged({{kEnd}, {kOrder}, {kEnd}, {kOrder}}), 3);
  EXPECT_EQ(delivered({{kEnd}, {kOrder}, {kEnd}, {kOrder}}), 3);
}

TEST_F(LiesAboutTheEnd, ItsTopicCarriesNothingElse) {
  const Bytes data(1);
  for (const std::vector<MessageView>& messages :
       Entries{{kEnd, kOrder},
               {kOrder, kEnd},
               {{.topic = kEndOfEpochTopic, .key = "route"}},
               {{.topic = kEndOfEpochTopic, .key = "1", .data = data}}}) {
    EXPECT_EQ(staged({{kOrder}, messages}), 1);
    EXPECT_EQ(delivered({{kOrder}, messages}), 1);
  }
}

TEST_F(LiesAboutTheEnd, ANodeThatWasBehindGetsPastTheReceiptOnlyByTheEnd) {
  receipt = Seq(2);
  EXPECT_EQ(delivered({{kOrder}, {kEnd}, {kOrder}}), 3);
  EXPECT_EQ(delivered({{kOrder}, {kOrder}, {kOrder}}), 1);
  EXPECT_EQ(delivered({{kOrder, kOrder, kOrder}}), 0);
}

TEST_F(LiesAboutTheEnd, OneThatWasPlantedForALaterEpochStopsNobodyThere) {
  receipt = Seq(2);
  EXPECT_EQ(delivered({{{.topic = kEndOfEpochTopic, .key = "2"}}, {kEnd}, {kOrder}}), 3);
}

TEST_F(LiesAboutTheEnd, NewNeighboursStageNothingOfTheEarlierEpoch) {
  receipt = Seq(2);
  EXPECT_EQ(staged({{kOrder}, {kEnd}, {kOrder}}), 0);
}

TEST_F(LiesAboutTheEnd, TheEndOfALaterEpochIsNotStaged) {
  EXPECT_EQ(staged({{kOrder}, {{.topic = kEndOfEpochTopic, .key = "2"}}}), 1);
}

// Epoch 2, with a receipt for seq 2. The controller was revoked in epoch 1, and its successor lies.
class LiesOfASuccessor : public testing::Test {
 protected:
  static constexpr Incarnation kSuccessor = first_incarnation_of(Generation(1));

  static void start(Solo& solo, const EntryPtr& fence) {
    solo.settings.epoch = 2;
    Controller& controller = solo.settings.controllers[0];
    controller.earlier_epoch_end = Seq(2);
    controller.earlier_epoch_generation = Generation(1);
    controller.keys.push_back({.verifier = solo.key, .starts_after = fence->id()});
    solo.start();
    for (Port port; port.value < 6; ++port) solo.reconnect(port);
    solo.turn();
  }

  size_t delivered(const EntryPtr& fence, const std::vector<EntryPtr>& entries) {
    start(far, fence);
    for (const EntryPtr& entry : entries) {
      for (Port port; port.value < 6; ++port) far.hear_copy(port, *entry);
      far.turn();
    }
    return far.log->next(Solo::kSource).value - 1;
  }

  Solo far{Solo::settings_of(NodeId(13))};
  const EntryPtr first = seal_after(far, nullptr, {kOrder});
};

TEST_F(LiesOfASuccessor, ItsOwnEndIsTaken) {
  const EntryPtr end = seal_after(far, first, {kEnd}, kSuccessor);
  EXPECT_EQ(delivered(first, {first, end, seal_after(far, end, {kOrder}, kSuccessor)}), 3);
}

TEST_F(LiesOfASuccessor, TheRevokedControllersEndIsNotTaken) {
  const EntryPtr end = seal_after(far, first, {kEnd});
  EXPECT_EQ(delivered(end, {first, end, seal_after(far, end, {kOrder}, kSuccessor)}), 1);
}

TEST_F(LiesOfASuccessor, AnEntryThatLeavesOutTheSeqOfTheReceiptIsNotDelivered) {
  EXPECT_EQ(delivered(first, {first, seal_after(far, first, {kOrder}, kSuccessor, 100)}), 1);
}

TEST_F(LiesOfASuccessor, AnEntryThatLeavesOutTheSeqOfTheReceiptIsNotStaged) {
  Solo near(Solo::settings_of(NodeId(1)));
  near.log->append(first);
  near.turn();
  start(near, first);
  const Port controller = *near.settings.port_to(NodeId(0));
  near.hear(controller, Lead{kSuccessor});
  near.hear(controller, Accept{seal_after(near, first, {kOrder}, kSuccessor, 100)->bytes()});
  near.turn();
  EXPECT_TRUE(near.log->staged(Solo::kSource).empty());
}

TEST(Receipt, OneForSeq0IsRefused) {
  const ClusterId cluster = cluster_id("solo");
  const auto read_back = [&](Seq seq) {
    return read_receipt(make_receipt(cluster, Source(0), 1, seq), cluster, Source(0), 1);
  };
  EXPECT_EQ(read_back(Seq(1)), Seq(1));
  EXPECT_EQ(read_back(Seq(0)), std::nullopt);
}

}  // namespace
}  // namespace toruscast::lab

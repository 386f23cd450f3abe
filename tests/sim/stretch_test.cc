// Stretches at a node that checks them, and at the controller that seals them.
#include <gtest/gtest.h>

#include "tests/sim/solo.h"
#include "wire/codec.h"

namespace toruscast::lab::stretch_test {
namespace {

constexpr Source kSource = Solo::kSource;

// Node 13, which is not beside the controller.
class StretchAtANode : public testing::Test {
 protected:
  StretchAtANode() { start(); }

  void start() {
    node.start();
    for (Port port; port.value < 6; ++port) node.reconnect(port);
  }

  // The first entries of the stream, with one message each.
  static std::vector<Draft> drafts(size_t count) {
    std::vector<Draft> made;
    Header header = header_after(kSource, nullptr, Incarnation(1));
    for (header.count = 1; made.size() < count; ++header.index, ++header.first_seq) {
      made.push_back({header});
      append_message(made.back().body, {.topic = "routes"});
    }
    return made;
  }

  std::vector<EntryPtr> seal(const std::vector<Draft>& stretch) const {
    return Entry::seal_stretch(stretch, node.settings.cluster, *node.key);
  }

  // All six trees vote for each. Returns how many entries the log then has.
  uint64_t offer(const std::vector<EntryPtr>& entries) {
    for (const EntryPtr& entry : entries) {
      for (Port port; port.value < 6; ++port) node.hear_copy(port, *entry);
      node.turn();
    }
    return node.log->next(kSource).value - 1;
  }

  Solo node{Solo::settings_of(NodeId(13))};
};

TEST_F(StretchAtANode, CostsOneSignatureCheck) {
  EXPECT_EQ(offer(seal(drafts(kMaxStretchEntries))), kMaxStretchEntries);
  EXPECT_EQ(node.key->checks, 1u);
}

TEST_F(StretchAtANode, IsCheckedAgainAfterARestartInItsMiddle) {
  const std::vector<EntryPtr> stretch = seal(drafts(4));
  offer({stretch[0], stretch[1]});
  start();
  EXPECT_EQ(offer({stretch[2], stretch[3]}), 4u);
  EXPECT_EQ(node.key->checks, 2u);
}

TEST_F(StretchAtANode, MayEndEarlyAndBeFollowedByAnother) {
  const std::vector<EntryPtr> stretch = seal(drafts(4));
  const EntryPtr other = node.seal(stretch[1], 8);
  EXPECT_EQ(offer({stretch[0], stretch[1], other, stretch[3]}), 3u);
  EXPECT_EQ(node.log->newest(kSource)->digest(), other->digest());
}

TEST_F(StretchAtANode, ASealThatWasCheckedDoesNotCoverAForgeryThatCopiesIt) {
  const std::vector<EntryPtr> stretch = seal(drafts(2));
  std::vector<Draft> altered = drafts(2);
  altered[1].body.clear();
  append_message(altered[1].body, {.topic = "routes", .key = "forged"});
  Header header = seal(altered)[1]->header();
  header.previous = stretch[0]->digest();

  Bytes bytes;
  Writer out(bytes);
  header_fields(out, header);
  const ByteSpan sealed = stretch[0]->bytes().subspan(bytes.size());
  out.raw(sealed.first(sealed.size() - altered[0].body.size()));
  out.raw(altered[1].body);
  const EntryPtr forgery = Entry::decode(bytes);
  ASSERT_TRUE(forgery->body_matches() && forgery->follows(stretch[0].get()));
  ASSERT_EQ(forgery->seal_digest(), stretch[0]->seal_digest());

  EXPECT_EQ(offer({stretch[0], forgery}), 1u);
  EXPECT_EQ(offer({stretch[1]}), 2u);
}

TEST_F(StretchAtANode, AKeysTermMayEndInsideIt) {
  struct OtherKey final : Verifier {
    bool verify(ByteSpan, ByteSpan) const override { return false; }
  };
  node.settings.controllers[0].keys = {{node.key, Seq(2)}, {std::make_shared<OtherKey>()}};
  start();
  EXPECT_EQ(offer(seal(drafts(4))), 2u);
}

TEST_F(StretchAtANode, AFenceMayFallInsideIt) {
  const std::vector<EntryPtr> stretch = seal(drafts(4));
  node.settings.controllers[0].keys.push_back(
      {.verifier = node.key, .starts_after = stretch[1]->id()});
  start();
  EXPECT_EQ(offer(stretch), 2u);
}

TEST_F(StretchAtANode, ACompromisedControllerHidesNoFlawBehindASoundFirstEntry) {
  std::vector<Draft> skips_a_seq = drafts(2);
  ++skips_a_seq[1].header.first_seq;
  EXPECT_EQ(offer(seal(skips_a_seq)), 1u);

  std::vector<Draft> wrong_topic = drafts(3);
  wrong_topic.erase(wrong_topic.begin());
  wrong_topic[0].header.previous = node.log->newest(kSource)->digest();
  wrong_topic[1].body.clear();
  append_message(wrong_topic[1].body, {.topic = "policy"});
  EXPECT_EQ(offer(seal(wrong_topic)), 2u);
}

class StretchAtTheController : public testing::Test {
 protected:
  StretchAtTheController() {
    controller.lead();
    closing = controller.deliver_proposals();
    controller.outbox = {};
  }

  // No two of these fit in one entry.
  tl::expected<Seq, Refusal> publish(std::string_view id = {}) {
    return controller.node->publish({.topic = "routes", .publish_id = id, .data = data});
  }

  std::unique_ptr<SealJob> begin() { return controller.node->begin_seal(controller.now); }
  void finish(const std::unique_ptr<SealJob>& job) {
    job->run();
    controller.node->finish_seal(*job);
  }

  std::vector<EntryPtr> proposals() {
    controller.node->step(controller.now);
    std::vector<EntryPtr> entries;
    for (const Bytes& bytes : controller.outbox[0]) {
      const Frame frame = *decode_frame(bytes);
      const auto* accept = std::get_if<Accept>(&frame);
      if (accept) entries.push_back(Entry::decode_copy(accept->entry));
    }
    return entries;
  }

  Solo controller{Solo::settings_of(NodeId(0))};
  const Bytes data = Bytes(kMaxDataBytes);
  EntryId closing;
};

TEST_F(StretchAtTheController, WhatIsAdmittedDuringOneJobMakesUpTheNext) {
  EXPECT_EQ(publish("a"), Seq(1));
  const auto first = begin();
  EXPECT_EQ(publish("b"), Seq(2));
  EXPECT_EQ(publish("a"), Seq(1));
  EXPECT_EQ(publish(), Seq(3));
  EXPECT_EQ(publish("c"), Seq(4));
  EXPECT_EQ(begin(), nullptr);
  EXPECT_TRUE(proposals().empty());

  finish(first);
  finish(begin());
  EXPECT_EQ(begin(), nullptr);
  const std::vector<EntryPtr> entries = proposals();
  ASSERT_EQ(entries.size(), 4u);
  EXPECT_EQ(entries[0]->header().previous, closing.digest);
  EXPECT_EQ(entries[0]->stretch_entries(), 1u);
  for (size_t i = 1; i < entries.size(); ++i) {
    EXPECT_TRUE(entries[i]->follows(entries[i - 1].get()));
    EXPECT_EQ(entries[i]->stretch_entries(), 3u);
  }
  EXPECT_EQ(entries.back()->ids_after().count, 3u);
}

TEST_F(StretchAtTheController, AJobThatHangsHoldsBackAdmission) {
  ASSERT_TRUE(publish());
  const auto job = begin();
  size_t admitted = 0;
  for (; admitted <= kMaxStretchEntries && publish(); ++admitted) controller.turn(10ms);
  EXPECT_EQ(admitted, kMaxStretchEntries);
  EXPECT_EQ(publish().error().kind, Refusal::kBusy);

  finish(job);
  EXPECT_EQ(begin()->size(), kMaxStretchEntries);
  EXPECT_TRUE(publish());
}

}  // namespace
}  // namespace toruscast::lab::stretch_test

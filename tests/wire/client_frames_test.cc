#include "wire/client_frames.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

const MessageView kMessage{"launch", "k", "id", 5, as_bytes("go")};

ByteSpan body(const Bytes& frame) { return ByteSpan(frame).subspan(kLengthBytes); }

// Clients in other languages depend on these bytes.
TEST(ClientFrames, APublishAndItsAnswerAreAsDocumented) {
  Bytes publish;
  append_request(publish, request::Publish{kMessage});
  EXPECT_EQ(to_hex(publish),
            "2400000001"
            "060000006c61756e6368"
            "010000006b"
            "020000006964"
            "0500000000000000"
            "02000000676f");
  Bytes answer;
  append_reply(answer, reply::Acknowledged{Source(21), Seq(258)});
  EXPECT_EQ(to_hex(answer), "0d00000001150000000201000000000000");
}

TEST(ClientFrames, ASubscriptionComesBackWhole) {
  const request::Subscribe sent{
      true, false, {{Source(3), Seq(9)}, {Source(4), Seq(0)}}, {"a", "b"}};
  Bytes frame;
  append_request(frame, sent);
  EXPECT_EQ(peek_length(frame), body(frame).size());
  const auto got = std::get<request::Subscribe>(decode_request(body(frame)).value());
  EXPECT_TRUE(got.from_start);
  EXPECT_FALSE(got.with_data);
  EXPECT_EQ(got.after, sent.after);
  EXPECT_EQ(got.topics, sent.topics);
}

TEST(ClientFrames, AFrameWithAByteTooFewOrTooManyIsNone) {
  Bytes frame;
  append_reply(frame, reply::Delivery{Source(1), Seq(2), 3, 4, kMessage});
  EXPECT_TRUE(decode_reply(body(frame)));
  for (size_t size = 0; size < body(frame).size(); ++size) {
    EXPECT_FALSE(decode_reply(body(frame).first(size))) << size;
  }
  frame.push_back(0);
  EXPECT_FALSE(decode_reply(body(frame)));
}

template <class... Kinds>
std::vector<int> types_of() {
  return {Kinds::kType...};
}

TEST(ClientFrames, KeepTheTypesThatProgramsKnow) {
  using namespace request;
  EXPECT_EQ(
      (types_of<Publish, Subscribe, request::Status, SkipGaps, CallRoll, Get, ListKeys, GetSlot,
                ForgetIds, ForceRecovery, LimitWait, Follow, FindEntry, ForceRecoveryOf>()),
      (std::vector{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}));
  using namespace reply;
  EXPECT_EQ((types_of<Acknowledged, Refused, Unknown, Done, Delivery, reply::Status, Goodbye, Roll,
                      Keys, Following, Gap, FoundEntry>()),
            (std::vector{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}));
}

TEST(ClientFrames, AnUnknownExtensionSpoilsARequestButNoReply) {
  const Extension<250, uint8_t> unknown{1};
  Bytes publish, delivery;
  append_request(publish, request::Publish{kMessage});
  append_reply(delivery, reply::Delivery{Source(1), Seq(2), 3, 4, kMessage});
  Writer{publish}(unknown);
  Writer{delivery}(unknown);
  EXPECT_FALSE(decode_request(body(publish)));
  EXPECT_EQ(std::get<reply::Delivery>(decode_reply(body(delivery)).value()).seq, Seq(2));
}

TEST(ClientFrames, ACountIsNotBelieved) {
  EXPECT_FALSE(decode_request(Bytes{2, 0, 0, 0xff, 0xff, 0xff, 0xff}));
}

}  // namespace
}  // namespace toruscast

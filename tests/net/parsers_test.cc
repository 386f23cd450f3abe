#include <gtest/gtest.h>

#include <random>

#include "base/limits.h"
#include "net/frame_decoder.h"
#include "net/hello.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

std::vector<Bytes> split(FrameDecoder& decoder, ByteSpan stream, size_t chunk_bytes) {
  std::vector<Bytes> frames;
  for (size_t at = 0; at < stream.size(); at += chunk_bytes) {
    ByteSpan chunk = stream.subspan(at, std::min(chunk_bytes, stream.size() - at));
    while (const auto frame = decoder.next(chunk))
      frames.emplace_back(frame->begin(), frame->end());
  }
  return frames;
}

TEST(FrameDecoder, GivesTheSameFramesHoweverTheStreamIsCut) {
  const std::vector<Bytes> frames = {{}, {1}, {}, {2, 3, 4, 5}, Bytes(kMaxFrameBytes, 6), {7}, {}};
  Bytes stream;
  for (const Bytes& frame : frames) Writer{stream}(ByteSpan(frame));
  for (size_t chunk_bytes : {1, 2, 3, 4, 5, 7, 13, 4096, 1 << 20}) {
    FrameDecoder decoder;
    EXPECT_TRUE(split(decoder, stream, chunk_bytes) == frames) << chunk_bytes;
    EXPECT_FALSE(decoder.is_broken());
  }
}

TEST(FrameDecoder, StopsForGoodAtALengthOverTheLimit) {
  for (uint32_t length : {uint32_t{kMaxFrameBytes + 1}, ~0u}) {
    Bytes stream;
    Writer{stream}(as_bytes("a"), length, as_bytes("b"));
    for (size_t chunk_bytes : {1, 100}) {
      FrameDecoder decoder;
      EXPECT_EQ(split(decoder, stream, chunk_bytes), std::vector<Bytes>{{'a'}});
      EXPECT_TRUE(decoder.is_broken());
    }
  }
}

const Hello kHello{kProtocolVersion, 2, "halvard", 3, "4x4", {4}, NodeId(5), Port(1), NodeId(6), 7};

TEST(Hello, IsReadBackOnlyWhole) {
  Bytes bytes = encode_hello(kHello);
  EXPECT_EQ(decode_hello(bytes), kHello);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_hello(ByteSpan(bytes).first(size))) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(decode_hello(bytes));
}

TEST(Hello, OfALaterProtocolStillTellsItsVersion) {
  constexpr uint8_t kLater = kProtocolVersion + 1;
  const std::optional<Hello> hello = decode_hello(Bytes{kLater, 0, 0, 0, kLater, 0, 0, 0, 0xff});
  ASSERT_TRUE(hello);
  EXPECT_EQ(hello->protocol_version, kLater);
  EXPECT_FALSE(hello->is_compatible());
}

TEST(Hello, OfAnEarlierProtocolStillTellsItsVersion) {
  const std::optional<Hello> hello = decode_hello(Bytes{15, 0, 0, 0, 0xff});
  ASSERT_TRUE(hello);
  EXPECT_EQ(hello->protocol_version, 15u);
  EXPECT_FALSE(hello->is_compatible());
}

TEST(Hello, OfALaterReleaseThatStillSpeaksOurVersionIsReadWithoutItsExtensions) {
  Hello later = kHello;
  ++later.levels.newest;
  later.release = "99.0.0";
  Bytes bytes = encode_hello(later);
  Writer{bytes}(Extension<250, uint64_t>{1});
  EXPECT_EQ(decode_hello(bytes), later);
  EXPECT_TRUE(later.is_compatible());
}

TEST(Hello, NoDamageGoesUnnoticed) {
  std::mt19937 random(1);
  for (int i = 0; i < 20000; ++i) {
    Bytes bytes = encode_hello(kHello);
    bytes[random() % bytes.size()] ^= 1 + random() % 255;
    ASSERT_NE(decode_hello(bytes), kHello);
  }
}

}  // namespace
}  // namespace toruscast

#include "wire/frames.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

TEST(Frames, AreLaidOutAsDocumented) {
  Bytes bytes;
  encode_frame(Window{Source{0x0102}, Index{3}, 0x0400, Family{1}, Index{5}, true}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "02"
            "02010000"
            "01"
            "0300000000000000"
            "00040000"
            "0500000000000000"
            "01"
            "00");
}

TEST(Frames, PullAndPulledAreLaidOutAsDocumented) {
  Bytes bytes;
  encode_frame(Pull{Source{0x0102}, Index{3}, 0x0400, 0x0800}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "22"
            "02010000"
            "0300000000000000"
            "00040000"
            "00080000");
  bytes.clear();
  const Bytes piece{7, 8};
  encode_frame(Pulled{Source{0x0102}, Index{3}, 0x0400, piece}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "23"
            "02010000"
            "0300000000000000"
            "00040000"
            "02000000"
            "0708");
}

TEST(Frames, PingAndPongAreLaidOutAsDocumented) {
  Bytes bytes;
  encode_frame(Ping{.number = 1, .round_trip_us = 0x0302, .queueing_us = 4}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "1f"
            "01000000"
            "02030000"
            "04000000");
  bytes.clear();
  encode_frame(Pong{5, 6}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "20"
            "05000000"
            "06000000");
}

TEST(Frames, DecodeOnlyAtTheirExactLength) {
  const Bytes shard{1, 2, 3};
  Bytes bytes;
  encode_frame(Copy{Source{1}, Index{2}, Digest{9}, 3, shard}, bytes);
  const Copy copy = std::get<Copy>(*decode_frame(bytes));
  EXPECT_EQ(copy.index, Index{2});
  EXPECT_EQ(to_hex(copy.shard), "010203");

  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_frame(ByteSpan(bytes).first(size)));
  }
  bytes.push_back(0);
  EXPECT_FALSE(decode_frame(bytes));
}

TEST(Frames, OfAnUnknownTypeAreRefused) {
  EXPECT_FALSE(decode_frame(Bytes{0}));
  EXPECT_FALSE(decode_frame(Bytes{200}));
}

}  // namespace
}  // namespace toruscast

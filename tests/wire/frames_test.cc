#include "wire/frames.h"

#include <gtest/gtest.h>

namespace toruscast {
namespace {

TEST(Frames, AreLaidOutAsDocumented) {
  Bytes bytes;
  encode_frame(Window{Source{0x0102}, Index{3}, 0x0400, Family{1}, Index{5}, true}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "03"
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
            "04"
            "02010000"
            "0300000000000000"
            "00040000"
            "00080000");
  bytes.clear();
  const Bytes piece{7, 8};
  encode_frame(Pulled{Source{0x0102}, Index{3}, 0x0400, piece}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "05"
            "02010000"
            "0300000000000000"
            "00040000"
            "02000000"
            "0708");
}

TEST(Frames, OfTheBulkPathAreLaidOutAsDocumented) {
  EXPECT_EQ(to_hex(encode_as_frame(BulkRequest{Source{0x0102}, 5, Index{3}, 0x0400, true})),
            "0e"
            "02010000"
            "05000000"
            "0300000000000000"
            "0004000000000000"
            "01");
  const Bytes piece{7, 8};
  EXPECT_EQ(to_hex(encode_as_frame(BulkPiece{Source{0x0102}, 5, Index{3}, 0x0800, 0x0400, piece})),
            "0f"
            "02010000"
            "05000000"
            "0300000000000000"
            "00080000"
            "00040000"
            "02000000"
            "0708");
}

TEST(Frames, PingAndPongAreLaidOutAsDocumented) {
  Bytes bytes;
  encode_frame(Ping{.number = 1, .round_trip_us = 0x0302, .queueing_us = 4}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "08"
            "01000000"
            "02030000"
            "04000000");
  bytes.clear();
  encode_frame(Pong{5, 6}, bytes);
  EXPECT_EQ(to_hex(bytes),
            "09"
            "05000000"
            "06000000");
}

TEST(Frames, AVarintHasOneSpelling) {
  const auto read = [](const Bytes& bytes) {
    uint64_t value = 0;
    Reader in(bytes);
    in(Varint{value});
    return in.done() ? std::optional(value) : std::nullopt;
  };
  for (uint64_t value :
       {uint64_t{0}, uint64_t{127}, uint64_t{128}, uint64_t{1} << 62, UINT64_MAX}) {
    Bytes bytes;
    Writer{bytes}(Varint{value});
    EXPECT_EQ(read(bytes), value);
  }
  EXPECT_EQ(read({0xac, 0x02}), 300U);
  EXPECT_EQ(read({0x80}), std::nullopt);
  EXPECT_EQ(read({0x81, 0x00}), std::nullopt);
  EXPECT_EQ(read({0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x02}), std::nullopt);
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

TEST(Frames, OfAnUnknownTypeAreRefusedUnlessTheyAreIgnorable) {
  const auto never = [](const auto&) -> bool { throw std::logic_error("it was handled"); };
  for (const uint8_t type : {0, 31, 128, 191}) {
    EXPECT_FALSE(BroadcastFrames::dispatch(Bytes{type}, never)) << +type;
  }
  for (const uint8_t type : {192, 255}) {
    EXPECT_TRUE(BroadcastFrames::dispatch(Bytes{type, 7}, never)) << +type;
  }
  for (const uint8_t type : {0, 31, 63, 79, 95}) EXPECT_FALSE(decode_frame(Bytes{type})) << +type;
}

// Three releases of one frame.
struct Plain {
  static constexpr uint8_t kType = 200;
  uint8_t number = 0;
  auto fields() { return std::tie(number); }
};
struct Extended : Plain {
  Extension<2, uint16_t> count{};
  auto fields() { return std::tie(number, count); }
};
struct Latest : Extended {
  Extension<1, std::string_view> name{};
  Extension<9, std::vector<Seq>> seqs{};
  auto fields() { return std::tie(number, name, count, seqs); }
};

const Latest kLatest{{{7}, {0x0102}}, {"ab"}, {{Seq(3)}}};

TEST(Extensions, AreLaidOutAsDocumentedAndLeftOutUnlessSet) {
  EXPECT_EQ(to_hex(encode_as_frame(kLatest)),
            "c807"
            "01020000006162"
            "02020000000201"
            "090c000000010000000300000000000000");
  EXPECT_EQ(to_hex(encode_as_frame(Latest{{{7}}})), "c807");
}

TEST(Extensions, AreReadByThoseWhoKnowThemAndPassedOverByOthers) {
  const Bytes bytes = encode_as_frame(kLatest);
  EXPECT_EQ(encode_as_frame(decode_as<Latest>(bytes).value()), bytes);
  EXPECT_EQ(decode_as<Extended>(bytes).value().count.value, 0x0102);
  EXPECT_EQ(decode_as<Plain>(bytes).value().number, 7);
  EXPECT_FALSE(decode_as<Latest>(encode_as_frame(Plain{7})).value().count.is_set());
}

TEST(Extensions, HaveOneSpelling) {
  const auto is_sound = [](std::initializer_list<Bytes> extensions) {
    Bytes bytes = encode_as_frame(Plain{7});
    for (const Bytes& each : extensions) Writer(bytes).raw(each);
    return decode_as<Extended>(bytes).has_value();
  };
  const Bytes first{1, 0, 0, 0, 0}, count{2, 2, 0, 0, 0, 5, 0};
  EXPECT_TRUE(is_sound({first, count}));
  EXPECT_FALSE(is_sound({count, first}));
  EXPECT_FALSE(is_sound({count, count}));
  EXPECT_FALSE(is_sound({first, first}));
  EXPECT_FALSE(is_sound({{0, 0, 0, 0, 0}}));           // no tag is 0
  EXPECT_FALSE(is_sound({{2, 2, 0, 0, 0, 0, 0}}));     // the default
  EXPECT_FALSE(is_sound({{2, 1, 0, 0, 0, 5}}));        // too short for its type
  EXPECT_FALSE(is_sound({{2, 3, 0, 0, 0, 5, 0, 0}}));  // too long for it
  EXPECT_FALSE(is_sound({{3, 2, 0, 0, 0, 5}}));        // cut off
}

TEST(Frames, OfAServiceAreCarriedAsTheyAre) {
  const Bytes bytes = encode_as_frame(kLatest);
  Bytes sent;
  encode_frame(ServiceFrame{bytes}, sent);
  EXPECT_EQ(sent, bytes);
  EXPECT_TRUE(same_bytes(std::get<ServiceFrame>(decode_frame(sent).value()).bytes, bytes));
}

}  // namespace
}  // namespace toruscast

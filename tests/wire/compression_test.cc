#include "wire/compression.h"

#include <gtest/gtest.h>

#include <random>

#include "base/limits.h"
#include "tests/wire/plain_decoder.h"

namespace toruscast {
namespace {

using namespace std::string_view_literals;

class Compression : public testing::Test {
 protected:
  // Lines of this length, each nearly the same as the one before.
  Bytes text(size_t size, size_t line) {
    Bytes data(size);
    for (size_t i = 0; i < size; ++i) {
      data[i] = i < line || random() % 32 == 0 ? 'a' + random() % 26 : data[i - line];
    }
    return data;
  }

  // The buffer is dirty, and has no byte to spare.
  static Bytes decompressed(const StoredData& data) {
    Bytes dirty(data.size, 0xee);
    const ByteSpan bytes = decompress(data, dirty);
    return {bytes.begin(), bytes.end()};
  }

  std::mt19937 random{1};
  Bytes scratch;
};

TEST_F(Compression, TextShrinksAndComesBackExactly) {
  for (const size_t size : {size_t{1000}, size_t{4097}, kMaxDataBytes}) {
    for (size_t line = 1; line < 80; ++line) {
      const Bytes data = text(size, line);
      const StoredData stored = compress(data, scratch);
      EXPECT_LT(stored.stored.size(), size / 2) << line;
      EXPECT_EQ(decompressed(stored), data) << line;
    }
  }
}

TEST_F(Compression, RandomBytesAndShortDataAreNotEvenTried) {
  for (size_t size = 0; size <= kMaxDataBytes; size += 1 + size / 16) {
    Bytes data(size);
    if (size >= 256) std::ranges::generate(data, std::ref(random));
    const StoredData stored = compress(data, scratch);
    EXPECT_FALSE(stored.is_compressed());
    EXPECT_EQ(decompress(stored, scratch).data(), data.data());
  }
  EXPECT_TRUE(scratch.empty());
}

TEST_F(Compression, TextThatDoesNotShrinkIsLeftAsItIs) {
  const Bytes data = text(4096, 4096);
  EXPECT_EQ(compress(data, scratch).stored.data(), data.data());
}

TEST_F(Compression, EachKindOfMalformedBlockGivesZeros) {
  // Two literals, a match of 18 at offset 2, and one literal.
  constexpr auto kGood = "\x2eXY\x02\x00\x10Z"sv;
  ASSERT_EQ(as_text(decompressed({21, as_bytes(kGood)})), "XYXYXYXYXYXYXYXYXYXYZ");

  EXPECT_EQ(decompressed({20, as_bytes(kGood)}), Bytes(20));
  EXPECT_EQ(decompressed({22, as_bytes(kGood)}), Bytes(22));
  for (size_t size = 0; size < kGood.size(); ++size) {
    EXPECT_EQ(decompressed({21, as_bytes(kGood.substr(0, size))}), Bytes(21)) << size;
  }
  for (const auto& [flaw, block] : {
           std::pair{"a trailing byte", "\x2eXY\x02\x00\x10Z\x00"sv},
           {"offset 0", "\x2eXY\x00\x00\x10Z"sv},
           {"an offset before the start", "\x2eXY\x03\x00\x10Z"sv},
           {"ends in a match", "\x3eXYZ\x02\x00"sv},
           {"a match past the end", "\x2fXY\x02\x00\xff\xff\xff\x00\x00"sv},
           {"literals past the end", "\xf0\xff\xff\x00Z"sv},
           {"a length without an end", "\x2fXY\x02\x00\xff"sv},
       }) {
    EXPECT_EQ(decompressed({21, as_bytes(block)}), Bytes(21)) << flaw;
  }
}

TEST_F(Compression, ASpoiltBlockGivesWhatTheFormatSays) {
  size_t still_well_formed = 0;
  for (int trial = 0; trial < 10'000; ++trial) {
    const Bytes data = text(600, 1 + random() % 40);
    const ByteSpan good = compress(data, scratch).stored;
    Bytes block(good.begin(), good.end());
    block[random() % block.size()] = random();
    const Bytes got = decompressed({600, block});
    ASSERT_EQ(got, decode_plainly({600, block})) << trial;
    still_well_formed += got != Bytes(600);
  }
  EXPECT_GT(still_well_formed, 1000u);
  EXPECT_LT(still_well_formed, 9000u);
}

}  // namespace
}  // namespace toruscast

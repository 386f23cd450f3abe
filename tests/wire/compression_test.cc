#include "wire/compression.h"

#include <gtest/gtest.h>

#include <random>

#include "base/limits.h"
#include "tests/wire/library_decoder.h"
#include "tests/wire/plain_decoder.h"

namespace toruscast {
namespace {

using namespace std::string_view_literals;
using enum Compressor;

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
      for (const Compressor compressor : {kLz4, kQuickZstd, kThoroughZstd}) {
        const StoredData stored = compress(data, scratch, compressor);
        EXPECT_EQ(stored.is_zstd, compressor != kLz4);
        EXPECT_LT(stored.stored.size(), size / 2) << line;
        EXPECT_EQ(decompressed(stored), data) << line;
      }
    }
  }
  EXPECT_LE(zstd_context_bytes(), kMaxZstdContextBytes);
}

// The levels and the data are varied so that the library uses every kind of table and of header.
TEST_F(Compression, DecodesWhateverBlockTheLibraryMakes) {
  size_t blocks = 0;
  for (int trial = 0; trial < 1500; ++trial) {
    Bytes data = text(1 + random() % (size_t{16} << trial % 13), 1 + random() % (1 << trial % 11));
    const unsigned values = 1 + random() % (2 << trial % 8);
    for (uint8_t& byte : data) byte = trial % 3 == 0 ? byte % values : byte;
    for (size_t i = 0; trial % 7 == 0 && i < data.size(); i += 1 + random() % 3)
      data[i] = random() % values * (random() % 2);
    const std::optional<Bytes> block = block_by_libzstd(data, trial % 17 - 3);
    if (!block) continue;
    ++blocks;
    Bytes got(data.size(), 0xee);
    ASSERT_TRUE(decode_zstd_block(*block, got)) << trial;
    ASSERT_EQ(got, data) << trial;
  }
  EXPECT_GT(blocks, 900u);
}

TEST_F(Compression, EachKindOfMalformedZstdBlockGivesZeros) {
  // The raw literals XYZ, and one sequence whose three tables each have one symbol: two literals,
  // offset value 4 + 1, and a match of 18.
  constexpr auto kGood = "\x18XYZ\x01\x54\x02\x02\x0f\x05"sv;
  const auto decoded = [](uint32_t size, std::string_view block) {
    return decompressed({size, as_bytes(block), /*is_zstd=*/true});
  };
  ASSERT_EQ(as_text(decoded(21, kGood)), "XYXYXYXYXYXYXYXYXYXYZ");

  EXPECT_EQ(decoded(20, kGood), Bytes(20));
  EXPECT_EQ(decoded(22, kGood), Bytes(22));
  for (size_t size = 0; size < kGood.size(); ++size)
    EXPECT_EQ(decoded(21, kGood.substr(0, size)), Bytes(21)) << size;
  for (const auto& [flaw, block] : {
           std::pair{"bits left over", "\x18XYZ\x01\x54\x02\x02\x0f\x0a"sv},
           {"too few bits", "\x18XYZ\x01\x54\x02\x02\x0f\x02"sv},
           {"no end mark", "\x18XYZ\x01\x54\x02\x02\x0f\x05\x00"sv},
           {"reserved bits", "\x18XYZ\x01\x55\x02\x02\x0f\x05"sv},
           {"an offset before the start", "\x18XYZ\x01\x54\x02\x02\x0f\x06"sv},
           {"offset 0", "\x18XYZ\x01\x54\x00\x01\x0f\x03"sv},
           {"too many literals", "\x18XYZ\x01\x54\x04\x02\x0f\x05"sv},
           {"an unknown symbol", "\x18XYZ\x01\x54\x24\x02\x0f\x05"sv},
           {"a table of an earlier block", "\x18XYZ\x01\xd4\x02\x0f\x05"sv},
           {"a tree of an earlier block", "\x33\x40\x00\x08\x01\x54\x02\x02\x0f\x05"sv},
           {"bytes after no sequences", "\xa9X\x00\x00"sv},
       }) {
    EXPECT_EQ(decoded(21, block), Bytes(21)) << flaw;
  }
  EXPECT_EQ(decoded(21, "\xa9X\x00"sv), Bytes(21, 'X'));
}

TEST_F(Compression, ASpoiltZstdBlockGivesZerosOrWhatTheLibraryMakesOfIt) {
  size_t still_well_formed = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    const Bytes data = text(trial % 8 == 0 ? 9000 : 1500, 1 + random() % 400);
    const ByteSpan good = compress(data, scratch, kThoroughZstd).stored;
    Bytes block(good.begin(), good.end());
    block[random() % block.size()] ^= 1 << random() % 8;
    const StoredData spoilt{static_cast<uint32_t>(data.size()), block, /*is_zstd=*/true};
    ASSERT_TRUE(agrees_with_libzstd(spoilt)) << trial;
    still_well_formed += decompressed(spoilt) != Bytes(data.size());
  }
  EXPECT_GT(still_well_formed, 2000u);
  EXPECT_LT(still_well_formed, 18'000u);
}

TEST_F(Compression, RandomBytesAndShortDataAreNotEvenTried) {
  for (size_t size = 0; size <= kMaxDataBytes; size += 1 + size / 16) {
    Bytes data(size);
    if (size >= 256) std::ranges::generate(data, std::ref(random));
    const StoredData stored = compress(data, scratch, size % 2 ? kLz4 : kThoroughZstd);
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

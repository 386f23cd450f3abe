#include <gtest/gtest.h>

#include "tests/blobs/memory_disk.h"

namespace toruscast::blobs {
namespace {

// The last two are the largest value with one page in its table, and the smallest with two.
TEST(Chunks, EachIsAuthenticAloneAndTogetherTheyHaveThePlainSha256) {
  for (const uint64_t size : {kChunkBytes + 1, 2 * kChunkBytes, 3 * kChunkBytes - 9,
                              2048 * kChunkBytes, 2048 * kChunkBytes + 1}) {
    Value value(size, 1);
    const Layout layout(size);
    EXPECT_EQ(value.ref.sha256, sha256(value.files.data));
    EXPECT_EQ(layout.pages(), size > 2048 * kChunkBytes ? 2 : 1);
    for (ChunkNumber chunk = 0; chunk < layout.chunks(); ++chunk)
      ASSERT_TRUE(is_authentic(value.ref, chunk, value.files.chunk(chunk), value.files.reader()));
  }
}

TEST(Chunks, NoneIsAuthenticIfChangedCutOrMoved) {
  Value value(4 * kChunkBytes, 1);
  const auto passes = [&](ChunkNumber chunk, const Bytes& bytes) {
    return is_authentic(value.ref, chunk, bytes, value.files.reader());
  };
  for (ChunkNumber chunk = 0; chunk < Layout(value.ref.size).chunks(); ++chunk) {
    Bytes bytes = value.files.chunk(chunk);
    EXPECT_FALSE(passes(chunk + 1, bytes));
    bytes.back() ^= 1;
    EXPECT_FALSE(passes(chunk, bytes));
    bytes.pop_back();
    EXPECT_FALSE(passes(chunk, bytes));
  }
}

TEST(Chunks, ATableCannotVouchForBytesWithAnotherSha256) {
  Value value(3 * kChunkBytes, 1);
  value.ref.sha256 = Value(3 * kChunkBytes, 2).ref.sha256;
  EXPECT_FALSE(is_authentic(value.ref, 3, value.files.chunk(3), value.files.reader()));
}

}  // namespace
}  // namespace toruscast::blobs

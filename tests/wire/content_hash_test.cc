#include "wire/content_hash.h"

#include <gtest/gtest.h>

#include "wire/transaction.h"

namespace toruscast {
namespace {

TEST(ContentHash, ARetryStillMatchesAHashThatWasStoredWithUnsortedKeys) {
  constexpr uint64_t kStoredByRelease020 = 0x7d47700de4259cd5;
  const Bytes sent =
      Transaction{{{.is_deletion = true, .key = "b"}, {.is_deletion = true, .key = "a"}}}.encode();
  EXPECT_TRUE(has_content_hash({.transaction = sent}, kStoredByRelease020));
  EXPECT_FALSE(has_content_hash({.transaction = sent}, kStoredByRelease020 + 1));
}

}  // namespace
}  // namespace toruscast

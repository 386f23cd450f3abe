#include "wire/blob_ref.h"

#include <gtest/gtest.h>

#include "tests/wire/sample_entries.h"
#include "wire/closing_entry.h"
#include "wire/content_hash.h"

namespace toruscast {
namespace {

const BlobRef kRef{kMaxDataBytes + 1, {1}, {2}};

TEST(BlobRef, StandsInForTheDataOfALargeMessageOnly) {
  const auto is_allowed = [](const Bytes& blob, std::string_view data = "") {
    return is_within_limits(uncompressed({.topic = "t", .data = as_bytes(data), .blob = blob}));
  };
  EXPECT_TRUE(is_allowed(kRef.encode()));
  EXPECT_TRUE(is_allowed(BlobRef{kMaxValueBytes}.encode()));
  EXPECT_FALSE(is_allowed(kRef.encode(), "data too"));
  EXPECT_FALSE(is_allowed(BlobRef{kMaxDataBytes}.encode()));
  EXPECT_FALSE(is_allowed(BlobRef{kMaxValueBytes + 1}.encode()));
  EXPECT_FALSE(is_allowed(Bytes(71, 1)));
}

TEST(BlobRef, TellsARetryFromAnotherValue) {
  const Bytes first = kRef.encode(), other = BlobRef{kRef.size, {3}, {2}}.encode();
  EXPECT_NE(hash_content({.blob = first}), hash_content({.blob = other}));
  EXPECT_NE(hash_content({.blob = first}), hash_content({}));
}

TEST(BlobOffers, AreInAnEntryThatUsesNoSeqAndThatNobodyAwaits) {
  const SampleStream stream;
  const auto seal = [&](const Bytes& body) {
    return Entry::seal({Source(7), Index(1), Incarnation(1), Seq(1)}, body, stream.cluster,
                       *stream.signer);
  };
  for (const BlobOffers& offers : {BlobOffers(), BlobOffers(kMaxOffers, {kRef, 5})}) {
    const EntryPtr entry = seal(offers_body(as_bytes("stamp"), offers));
    EXPECT_EQ(entry->offers(), offers);
    EXPECT_EQ(as_text(entry->stamp()), "stamp");
    EXPECT_FALSE(entry->is_awaited());
  }
  const EntryPtr closing = seal(closing_body({}, 0));
  EXPECT_FALSE(closing->offers());
  EXPECT_TRUE(closing->is_awaited());
}

TEST(BlobOffers, AreMalformedIfTooManyOrTooLargeOrWithoutATicket) {
  ByteSpan stamp;
  for (const BlobOffers& offers : {BlobOffers(kMaxOffers + 1, {kRef, 5}), BlobOffers{{kRef, 0}},
                                   BlobOffers{{{kMaxValueBytes + 1}, 5}}}) {
    EXPECT_FALSE(read_offers_body(offers_body({}, offers), stamp));
  }
}

}  // namespace
}  // namespace toruscast

#include "wire/entry.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "base/limits.h"
#include "tests/wire/sample_entries.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

// Every cache and queue accounts for an entry by its bytes alone.
TEST(Entry, KeepsNoMemoryForEachPublishId) {
  SampleStream stream;
  Header header = header_after(Source(0), nullptr, Incarnation(1));
  Bytes body;
  for (; header.count < 2000; ++header.count)
    append_message(body, {.topic = "t", .publish_id = "i"});
  const EntryPtr entry = Entry::seal(header, body, stream.cluster, *stream.signer);

  const auto heap_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = heap_bytes();
  EXPECT_EQ(entry->ids_after().count, 2000u);
  EXPECT_LT(heap_bytes(), before + 8 * KiB);
}

TEST(Entry, NoPrefixOfOneDecodes) {
  const EntryPtr entry = SampleStream().next(20);
  for (size_t size = 0; size < entry->bytes().size(); ++size) {
    EXPECT_EQ(Entry::decode(Bytes(entry->bytes().begin(), entry->bytes().begin() + size)), nullptr);
  }
}

TEST(Entry, ASignatureIsWorthlessInAnotherClusterOrUnderAnotherKey) {
  SampleStream stream;
  const EntryPtr entry = stream.next(20);
  EXPECT_FALSE(entry->signed_by(cluster_id("another"), *stream.verifier));
  EXPECT_FALSE(entry->signed_by(stream.cluster, *SampleStream().verifier));
}

TEST(Entry, FollowsOnlyTheEntryThatItNames) {
  SampleStream stream;
  const EntryPtr first = stream.next(20);
  const EntryPtr second = stream.next(20);
  EXPECT_TRUE(first->follows(nullptr));
  EXPECT_TRUE(second->follows(first.get()));
  EXPECT_FALSE(second->follows(nullptr));
  EXPECT_FALSE(second->follows(SampleStream().next(21).get()));
}

TEST(Entry, HasRoomForTheLargestMessageAndRefusesALargerOne) {
  const std::string topic(kMaxTopicBytes, 't'), key(kMaxKeyBytes, 'k'), id(kMaxPublishIdBytes, 'i');
  Bytes data(kMaxDataBytes);
  EXPECT_TRUE(check_limits({topic, key, id, 0, data}));
  EXPECT_LE(encoded_size(uncompressed({topic, key, id, 0, data})), Entry::kMaxBodyBytes);
  data.push_back(0);
  EXPECT_FALSE(check_limits({topic, key, id, 0, data}));
}

// Entry::seal() would refuse these bodies, so they are put behind a header without a signature.
EntryPtr decode_with_data(std::initializer_list<StoredData> list) {
  Header header = header_after(Source(0), nullptr, Incarnation(1));
  header.count = list.size();
  Bytes bytes;
  Writer out(bytes);
  header_fields(out, header);
  out(ByteSpan(), ByteSpan(), ByteSpan());
  for (const StoredData& data : list) append_stored(bytes, {.topic = "t", .data = data});
  return Entry::decode(bytes);
}

TEST(Entry, MustFitEvenIfItsMessagesWereNotCompressed) {
  const EntryPtr largest = decode_with_data({{kMaxDataBytes, as_bytes("block")}});
  ASSERT_NE(largest, nullptr);
  EXPECT_EQ(largest->uncompressed_size(), largest->bytes().size() - 5 + kMaxDataBytes);

  const size_t overhead = encoded_size({.topic = "t"});
  const auto room = static_cast<uint32_t>(kMaxEntryBytes - largest->uncompressed_size() - overhead);
  EXPECT_NE(decode_with_data({{kMaxDataBytes}, {room}}), nullptr);
  EXPECT_EQ(decode_with_data({{kMaxDataBytes}, {room + 1}}), nullptr);
  EXPECT_EQ(decode_with_data({{kMaxDataBytes + 1}}), nullptr);
  EXPECT_EQ(decode_with_data({{UINT32_MAX}, {2}}), nullptr);
  EXPECT_EQ(decode_with_data({{4, as_bytes("block")}}), nullptr);
}

}  // namespace
}  // namespace toruscast

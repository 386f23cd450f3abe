#include "wire/entry.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "base/limits.h"
#include "tests/wire/sample_entries.h"
#include "wire/codec.h"
#include "wire/forced_jump.h"
#include "wire/targets.h"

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

TEST(Entry, LeavesOutSeqsOnlyInAMarkedJumpOfAValidLength) {
  SampleStream stream;
  const EntryPtr first = stream.next(20);
  const auto may_leave_out = [&](uint64_t seqs, uint8_t marks) {
    Header header = header_after(first->source(), first.get(), first->header().incarnation);
    header.first_seq = header.first_seq + seqs;
    header.marks = marks;
    return follows(header, first.get());
  };
  for (const uint64_t random : {uint64_t{0}, uint64_t{3839}, UINT64_MAX}) {
    EXPECT_TRUE(may_leave_out(forced_jump(random), Header::kJumps));
    EXPECT_FALSE(may_leave_out(forced_jump(random), 0));
    EXPECT_FALSE(may_leave_out(forced_jump(random) + 1, Header::kJumps));
  }
  for (const uint64_t seqs : {uint64_t{0}, kLeastJumpSeqs - kJumpUnitSeqs, 2 * kMostJumpSeqs})
    EXPECT_FALSE(may_leave_out(seqs, Header::kJumps)) << seqs;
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
  EXPECT_FALSE(decode_with_data({{kMaxDataBytes}, {room}})->needs_third_level());
  EXPECT_TRUE(decode_with_data({{kMaxDataBytes}, {room + 1}})->needs_third_level());
  EXPECT_FALSE(decode_with_data({{kMaxDataBytes}, {room + 1}})->is_within_room(false));

  constexpr StoredData kMost{kMaxDataBytes};
  const auto after_seven = [&](size_t size) {
    return decode_with_data(
        {kMost, kMost, kMost, kMost, kMost, kMost, kMost, {static_cast<uint32_t>(size)}});
  };
  const size_t last_room = kMaxCountedEntryBytes - after_seven(0)->uncompressed_size();
  EXPECT_TRUE(after_seven(last_room)->is_within_room(true));
  EXPECT_EQ(after_seven(last_room + 1), nullptr);
  EXPECT_EQ(decode_with_data({{kMaxDataBytes + 1}}), nullptr);
  EXPECT_EQ(decode_with_data({{UINT32_MAX}, {2}}), nullptr);
  EXPECT_EQ(decode_with_data({{4, as_bytes("block")}}), nullptr);
}

TEST(Entry, KnowsEachOfItsTopicsHoweverManyThereAre) {
  for (char topics = 1; topics < 8; ++topics) {
    Bytes bytes;
    Writer out(bytes);
    Header header = header_after(Source{7}, nullptr, Incarnation{1});
    header.count = 20;
    header_fields(out, header);
    out(ByteSpan(), ByteSpan(), ByteSpan());
    for (uint32_t i = 0; i < header.count; ++i) {
      const std::string topic(1, static_cast<char>('a' + i / 2 % topics));
      append_message(bytes, {.topic = topic, .data = Bytes(i)});
    }
    const EntryPtr entry = Entry::decode(bytes);
    EXPECT_EQ(entry->data_bytes(), 190u);
    for (char letter = 'a'; letter < 'j'; ++letter) {
      EXPECT_EQ(entry->has_topic([&](std::string_view topic) { return topic[0] == letter; }),
                letter < 'a' + topics);
    }
  }
}

TEST(Entry, NeedsLevelThreeForAZstdBlockAndHasOneFormForPlainData) {
  EXPECT_FALSE(decode_with_data({{9, as_bytes("block")}})->needs_third_level());
  const EntryPtr entry = decode_with_data({{9, as_bytes("block"), /*is_zstd=*/true}});
  EXPECT_TRUE(entry->needs_third_level());
  EXPECT_TRUE((*entry->messages().begin()).data.is_zstd);
  EXPECT_EQ(decode_with_data({{5, as_bytes("plain"), /*is_zstd=*/true}}), nullptr);
}

Bytes targets_of(std::initializer_list<uint32_t> ids, uint64_t epoch = 1) {
  return Targets::encode(epoch, std::vector<NodeId>(ids.begin(), ids.end()));
}

bool is_well_formed(const Bytes& bytes) {
  Reader in(bytes);
  const StoredMessage message = read_stored(in);
  return in.done() && is_within_limits(message);
}

TEST(StoredMessage, WithoutAttributesHasTheBytesOfFormat14) {
  Bytes bytes;
  append_message(bytes, {"t", "k", "i", 5, as_bytes("data")});
  EXPECT_EQ(to_hex(bytes),
            "0100000074010000006b01000000690500000000000000040000000400000064617461");
}

TEST(StoredMessage, KeepsItsAttributes) {
  const Bytes targets = targets_of({3, 700});
  const StoredMessage message{"t",     "k", "i", 5, StoredData::uncompressed(as_bytes("data")),
                              targets, 77};
  Bytes bytes;
  append_stored(bytes, message);
  EXPECT_EQ(bytes.size(), encoded_size(message));
  ASSERT_TRUE(is_well_formed(bytes));
  Reader in(bytes);
  const StoredMessage read = read_stored(in);
  Bytes scratch;
  EXPECT_EQ(as_text(decompress(read, scratch).data), "data");
  EXPECT_EQ(to_hex(decompress(read, scratch).targets), to_hex(targets));
  EXPECT_EQ(read.content_hash, 77u);
}

TEST(StoredMessage, IsMalformedWithAnUnknownTagOrAnEmptyOrBrokenAttribute) {
  const auto with = [](int bit, const auto&... attribute) {
    Bytes bytes;
    Writer{bytes}(std::string_view("t"), ByteSpan(), ByteSpan(), uint64_t{0}, uint32_t{1} << bit,
                  ByteSpan(), attribute...);
    return bytes;
  };
  EXPECT_TRUE(is_well_formed(with(31, ByteSpan(targets_of({1})))));
  EXPECT_FALSE(is_well_formed(with(31, ByteSpan())));
  EXPECT_FALSE(is_well_formed(with(31, as_bytes("no targets"))));
  EXPECT_FALSE(is_well_formed(with(30, uint64_t{0})));
  for (int bit = 17; bit < 30; ++bit) EXPECT_FALSE(is_well_formed(with(bit))) << bit;
}

TEST(StoredMessage, TheLargestHasRoomForAnySetOf4096Nodes) {
  const std::string topic(kMaxTopicBytes, 't'), key(kMaxKeyBytes, 'k'), id(kMaxPublishIdBytes, 'i');
  const Bytes data(kMaxDataBytes), all = targets_of({0, 4095}), wider = targets_of({0, 4096});
  EXPECT_TRUE(check_limits({topic, key, id, 0, data, all}));
  StoredMessage stored = uncompressed({topic, key, id, 0, data, all});
  stored.content_hash = 1;
  EXPECT_LE(encoded_size(stored), Entry::kMaxBodyBytes);
  stored.origin = {UINT32_MAX, Origin::kLatestUnixMs};
  EXPECT_LE(encoded_size(stored), Entry::kMaxBodyBytes);
  EXPECT_FALSE(check_limits({topic, key, id, 0, data, wider}));
  EXPECT_FALSE(is_within_limits(uncompressed({topic, key, id, 0, data, wider})));
  EXPECT_TRUE(check_limits({topic, key, id, 0, ByteSpan(data).subspan(1), wider}));
}

TEST(SettleNote, KeepsTheNewestRangesApartAndJoinsTheRest) {
  for (const uint64_t step : {uint64_t{2}, uint64_t{100'000}, uint64_t{1} << 44}) {
    std::vector<SettleNote::Range> ranges;
    for (uint64_t each = 0; each < 16; ++each)
      ranges.emplace_back(Seq(1 + each * step), Seq(each * step + step / 2));
    Header header = header_after(Source(0), nullptr, Incarnation(1));
    header.note.set_trimmed(ranges, /*with_spans=*/true);
    SampleStream stream;
    const EntryPtr entry = Entry::seal(header, {}, stream.cluster, *stream.signer);
    EXPECT_TRUE(entry->needs_third_level());

    const size_t apart = step > 100'000 ? 6 : 15;
    std::vector<SettleNote::Range> wanted(ranges.rbegin(), ranges.rbegin() + apart);
    wanted.emplace_back(Seq(1), ranges[15 - apart].second);
    EXPECT_EQ(entry->header().note.trimmed(), wanted);
  }
}

TEST(SettleNote, SpansThatMakeNoSenseLeaveAllInDoubt) {
  for (const Bytes& spans : {Bytes{0, 5}, Bytes{1, 10}, Bytes{11, 0}, Bytes{1}, Bytes{1, 0x80}}) {
    EXPECT_EQ((SettleNote{Seq(), Seq(10), Seq(20), spans}.trimmed()),
              (std::vector{SettleNote::Range(Seq(10), Seq(20))}));
  }
}

TEST(StoredMessage, AnOriginTakesTwoBytesAndLevel3) {
  const std::string key(kMaxKeyBytes, 'k');
  StoredMessage message{.topic = "launch", .key = key, .publish_id = "id"};
  const size_t plain_bytes = encoded_size(message);
  for (const Origin origin : {Origin{0, 1}, Origin{1'234'567'890, 1'800'000'000'123},
                              Origin{Origin::kUnknownUser, Origin::kLatestUnixMs}}) {
    message.origin = origin;
    Bytes body;
    append_stored(body, message);
    EXPECT_EQ(body.size(), plain_bytes + 2);
    EXPECT_EQ(body.size(), encoded_size(message));

    SampleStream stream;
    Header header = header_after(Source(0), nullptr, Incarnation(1));
    header.count = 1;
    const EntryPtr entry = Entry::seal(header, body, stream.cluster, *stream.signer);
    const StoredMessage read = *entry->messages().begin();
    EXPECT_EQ(std::tie(read.topic, read.key, read.publish_id, read.origin),
              std::tie(message.topic, message.key, message.publish_id, origin));
    EXPECT_TRUE(entry->has_topic([](std::string_view topic) { return topic == "launch"; }));
    EXPECT_TRUE(entry->needs_third_level());
  }
}

TEST(StoredMessage, AnOriginWithoutATimeIsMalformed) {
  Bytes body;
  append_stored(body, {.topic = "t", .origin = {0, 1}});
  const auto is_well_formed = [&] {
    Reader in(body);
    return is_within_limits(read_stored(in)) && in.done();
  };
  EXPECT_TRUE(is_well_formed());
  *std::ranges::find(body, 1) = 0;
  EXPECT_FALSE(is_well_formed());
}

TEST(Targets, NameTheirNodesInTheirOwnEpochAlone) {
  const Bytes bytes = targets_of({5, 12, 13, 30}, 2);
  EXPECT_EQ(Targets::decode(bytes)->nodes(),
            (std::vector{NodeId(5), NodeId(12), NodeId(13), NodeId(30)}));
  for (uint32_t id = 0; id < 64; ++id) {
    const bool is_named = id == 5 || id == 12 || id == 13 || id == 30;
    EXPECT_EQ(addressee(bytes, 2, NodeId(id)),
              is_named ? Addressee::kThisNode : Addressee::kOtherNodes);
    EXPECT_EQ(addressee(bytes, 3, NodeId(id)), Addressee::kUnknown);
    EXPECT_EQ(addressee({}, 3, NodeId(id)), Addressee::kThisNode);
  }
}

}  // namespace
}  // namespace toruscast

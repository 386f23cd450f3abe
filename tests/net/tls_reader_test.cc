// Records from a neighbour that holds the key and breaks the rules, and from a cable that spoils
// them.
#include <gmock/gmock.h>

#include "tls_rig.h"

namespace toruscast {
namespace {

constexpr TrafficSecret kSecret = {42};
const Bytes kKeyUpdate = {tls::kKeyUpdate, 0, 0, 1, 0};

class HostileRecords : public testing::Test {
 protected:
  Result<Bytes> say(uint8_t type, const Bytes& content, size_t padding = 0) {
    return feed(reader_, forge_record(key_, type, content, padding));
  }

  TrafficKey key_{kSecret};
  TlsReader reader_{kSecret};
};

TEST_F(HostileRecords, NoAlteredBitGetsThrough) {
  const Bytes record = forge_record(key_, tls::kApplicationData, as_bytes("route"), 3);
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    Bytes stream = record;
    stream[bit / 8] ^= 1 << bit % 8;
    stream.resize(tls::kMaxRecordBytes);  // for a length that has grown
    TlsReader reader(kSecret);
    EXPECT_EQ(feed(reader, ByteSpan(stream).first(record.size())).value_or(Bytes()), Bytes());
    EXPECT_FALSE(feed(reader, ByteSpan(stream).subspan(record.size()))) << bit;
  }
  EXPECT_EQ(feed(reader_, record)->size(), 5u);
}

TEST_F(HostileRecords, TheLongestIsTakenAndOneByteMoreIsRefusedAtItsHeader) {
  EXPECT_EQ(say(tls::kApplicationData, pattern(16384)), pattern(16384));
  EXPECT_EQ(say(tls::kApplicationData, {7}, 16383), Bytes{7});
  const Bytes record = forge_record(key_, tls::kApplicationData, pattern(16384), 1);
  EXPECT_FALSE(feed(reader_, ByteSpan(record).first(tls::kHeaderBytes)));
  EXPECT_EQ(reader_.alert(), tls::kRecordOverflow);
}

TEST_F(HostileRecords, OneTooShortForATypeAndATagIsRefused) {
  for (uint8_t length = 0; length < tls::kTrailerBytes; ++length) {
    Bytes record = {tls::kApplicationData, 3, 3, 0, length};
    record.resize(tls::kHeaderBytes + length);
    if (length == AesGcm::kTagBytes) key_.encrypt(record);
    TlsReader reader(kSecret);
    EXPECT_FALSE(feed(reader, record)) << +length;
  }
}

TEST_F(HostileRecords, EmptyOnesAreChargedAndGiveNothing) {
  Bytes plain(TlsReader::kCarryBytes + KiB);
  const auto done = reader_.decrypt(forge_record(key_, tls::kApplicationData, {}, 100), plain);
  EXPECT_EQ(done->bytes, 0u);
  EXPECT_EQ(done->work, 1u);
}

TEST_F(HostileRecords, EachMalformedOneGetsItsAlert) {
  const struct {
    uint8_t type;
    Bytes content;
    tls::Alert alert;
  } cases[] = {
      {0, {0, 0}, tls::kUnexpectedMessage},  // all padding
      {20, {1}, tls::kUnexpectedMessage},    // ChangeCipherSpec
      {tls::kAlert, {2}, tls::kUnexpectedMessage},
      {tls::kHandshake, {}, tls::kUnexpectedMessage},
      {tls::kHandshake, {1, 0, 0, 1, 0}, tls::kUnexpectedMessage},  // ClientHello
      {tls::kHandshake, {tls::kKeyUpdate, 0, 0, 1, 0, tls::kKeyUpdate}, tls::kUnexpectedMessage},
      {tls::kHandshake, {tls::kKeyUpdate, 0, 0, 0}, tls::kDecodeError},
      {tls::kHandshake, {tls::kKeyUpdate, 0, 0, 1, 2}, tls::kIllegalParameter},
      {tls::kHandshake, {tls::kNewSessionTicket, 1, 0, 0}, tls::kDecodeError},
  };
  for (const auto& [type, content, alert] : cases) {
    TrafficKey key(kSecret);
    TlsReader reader(kSecret);
    EXPECT_FALSE(feed(reader, forge_record(key, type, content))) << to_hex(content);
    EXPECT_EQ(reader.alert(), alert) << to_hex(content);
  }
}

TEST_F(HostileRecords, AKeyUpdateMaySpanRecordsButNoDataMayComeBetweenThem) {
  ASSERT_TRUE(say(tls::kHandshake, {tls::kKeyUpdate, 0}) && say(tls::kHandshake, {0, 1, 0}));
  key_.update();
  EXPECT_EQ(say(tls::kApplicationData, {7}), Bytes{7});
  ASSERT_TRUE(say(tls::kHandshake, {tls::kKeyUpdate, 0}));
  EXPECT_FALSE(say(tls::kApplicationData, {7}));
}

TEST_F(HostileRecords, TheOldKeyIsRefusedAfterAnUpdate) {
  ASSERT_TRUE(say(tls::kHandshake, kKeyUpdate));
  EXPECT_FALSE(say(tls::kApplicationData, {7}));
}

TEST_F(HostileRecords, KeyUpdatesAreChargedDearlyAndAFloodOfThemIsRefused) {
  Bytes plain(TlsReader::kCarryBytes + KiB);
  const auto updates = [&](int count) {
    Bytes stream;
    for (; count > 0; --count, key_.update()) {
      const Bytes record = forge_record(key_, tls::kHandshake, kKeyUpdate);
      stream.insert(stream.end(), record.begin(), record.end());
    }
    return reader_.decrypt(stream, plain);
  };
  EXPECT_GE(updates(8)->work, 8 * 64u);
  EXPECT_THAT(updates(9).error(), testing::HasSubstr("flood"));
}

}  // namespace
}  // namespace toruscast

// A hash chain over the publish ids of one source. Every entry names the end of the chain, so the
// newest entry alone authenticates all earlier ids, whoever supplies them.
#pragma once

#include <array>
#include <string_view>

#include "base/ids.h"

namespace toruscast {

// The first half of a SHA-256.
using ShortDigest = std::array<uint8_t, 16>;

// Each topic has ids of its own, since the right to publish is granted by topic.
ShortDigest hash_publish_id(std::string_view topic, std::string_view id);

// One link of the chain: a message that had a publish id.
struct IdRecord {
  Seq seq;
  ShortDigest id{};
  ShortDigest previous{};     // the digest of the record before; zeros in the first
  uint64_t content_hash = 0;  // of the message, or 0 if that was stored without one

  ShortDigest digest() const;
};

// `io` is a Reader or a Writer.
void id_record_fields(auto& io, auto& record) {
  io(record.seq, record.id, record.previous, record.content_hash);
}

// The end of the chain. Records are numbered from 1, so the last one is number `count`.
struct IdChain {
  uint64_t count = 0;
  ShortDigest last{};
  // The chain begins after this seq. It is 0 until an operator has the controller forget its ids.
  Seq begins_after;

  // Moves the end past a new record, and returns that.
  IdRecord extend(Seq seq, const ShortDigest& id, uint64_t content_hash);
  bool operator==(const IdChain&) const = default;
};

}  // namespace toruscast

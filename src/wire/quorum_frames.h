// The frames that spread and date the sentinels' statements. See docs/design/quorum.md.
#pragma once

#include "wire/frame_set.h"
#include "wire/id_chain.h"

namespace toruscast::quorum {

// A sentinel's place in Settings::sentinels.
using SentinelId = uint8_t;

// Orders the statements of one sentinel, which needs no disk to keep them rising.
struct Version {
  // It begins at the wall clock's seconds, and jumps past any higher one that the sentinel is shown
  // from an earlier run of its own. So a wrong clock costs a round trip, and nothing more.
  uint64_t era = 0;
  uint64_t run = 0;     // random, and new at each start
  uint64_t number = 0;  // rises with each statement of that run
  auto operator<=>(const Version&) const = default;
};

// To a neighbour that lacks it: a sentinel's newest statement.
struct SignedStatement {
  static constexpr uint8_t kType = 96;
  SentinelId sentinel = 0;
  ByteSpan statement;
  ByteSpan signature;
  auto fields() { return std::tie(sentinel, statement, signature); }
};

// The sentinel had made no newer statement `count` heartbeat intervals after this one. Hashing the
// preimage that many times gives the statement's anchor.
struct Heartbeat {
  static constexpr uint8_t kType = 97;
  SentinelId sentinel = 0;
  Version version;
  uint8_t count = 0;
  ShortDigest preimage{};
  auto fields() {
    return std::tie(sentinel, version.era, version.run, version.number, count, preimage);
  }
};

// From now on, send me the news of these sentinels only. A new link begins with all of them.
struct Subscription {
  static constexpr uint8_t kType = 98;
  uint32_t sentinels = 0;  // a bit for each
  // My version of the manifest. When it rises, send all again, since I may have lacked their keys.
  ManifestVersion manifest;
  // Of these I want no interim statements. A new link begins without any.
  Extension<1, uint32_t> without_interim{};
  // Of these I want a statement or two now, and then only one a second.
  Extension<2, uint32_t> sparingly{};
  auto fields() { return std::tie(sentinels, manifest, without_interim, sparingly); }
};

// Have this sentinel sign something that depends on this token. It replaces my last one.
struct Challenge {
  static constexpr uint8_t kType = 99;
  SentinelId sentinel = 0;
  ShortDigest token{};
  auto fields() { return std::tie(sentinel, token); }
};

// The answer to Challenge. `path` leads from the token to the one that the sentinel has signed.
struct Response {
  static constexpr uint8_t kType = 100;
  SentinelId sentinel = 0;
  ShortDigest token{};
  ByteSpan path;
  uint64_t run = 0;
  uint64_t number = 0;   // of its newest statement
  uint64_t time_us = 0;  // since its start
  ByteSpan signature;
  // That statement as a SignedStatement frame, if it is an interim one. Relays pass it on unread.
  Extension<1, ByteSpan> enclosure{};
  auto fields() {
    return std::tie(sentinel, token, path, run, number, time_us, signature, enclosure);
  }
};

using Frames =
    FrameSet<kQuorumRange, SignedStatement, Heartbeat, Subscription, Challenge, Response>;

// To a parent in the controllers' trees: acks, end to end. See quorum/ack.h.
struct Acks {
  static constexpr uint8_t kType = 192;
  ByteSpan acks;
  auto fields() { return std::tie(acks); }
};

constexpr FrameRange kAcksRange{kIgnorableRange.first, 195};
using AckFrames = FrameSet<kAcksRange, Acks>;

}  // namespace toruscast::quorum

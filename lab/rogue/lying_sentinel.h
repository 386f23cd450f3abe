// What a compromised node can do to the quorum: make false statements and acks if it is a sentinel,
// and replay or withhold those of the others.
#pragma once

#include <random>

#include "quorum/ack.h"

namespace toruscast::lab {

class LyingSentinel {
 public:
  // The entry with the highest index that the liar knows of in a stream, or null.
  using Newest = std::function<EntryPtr(Source)>;

  LyingSentinel(const Settings& settings, Newest newest, uint64_t seed)
      : settings_(settings), newest_(std::move(newest)), random_(seed) {}

  static bool twists(ByteSpan frame) {
    return kQuorumRange.contains(frame[0]) || is_frame<quorum::Acks>(frame);
  }
  // What to send in place of a frame of the quorum. Each neighbour is told a different lie.
  std::vector<Bytes> twist(ByteSpan frame);

 private:
  Bytes forge(const quorum::SignedStatement& own);
  Bytes forge(const quorum::Acks& acks);

  const Settings& settings_;
  Newest newest_;
  std::mt19937_64 random_;
  std::vector<Bytes> recorded_;
  std::array<std::optional<Digest>, kMaxSentinels> choices_;  // as last passed on
};

}  // namespace toruscast::lab

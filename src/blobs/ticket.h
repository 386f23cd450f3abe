// The ticket of an offer tells the nodes what they are asked to vouch for.
//
// An offer ahead of a message asks whether a node has synced the blob. An offer that follows its
// message asks whether the node also keeps the blob for that message. Its ticket has the highest
// bit set, and ends in the low half of the message's seq. Release 0.3.0 never sets that bit, and
// only compares tickets, so this takes no level. In an offer that goes ahead, the next bit says
// that the message will go out once the controller's neighbours have the blob. It counts from level
// 4 on.
#pragma once

#include <optional>

#include "blobs/tuning.h"
#include "wire/entry.h"

namespace toruscast::blobs {

constexpr uint64_t kFollowsMessageBit = uint64_t{1} << 63;
constexpr uint64_t kNeedsOnlyNeighboursBit = uint64_t{1} << 62;

constexpr bool needs_only_neighbours(uint64_t ticket) {
  return (ticket & (kFollowsMessageBit | kNeedsOnlyNeighboursBit)) == kNeedsOnlyNeighboursBit;
}

// The seq is 0 for an offer that goes ahead of its message.
constexpr uint64_t make_ticket(uint64_t serial, Seq seq, bool must_settle = true) {
  if (seq == Seq())
    return serial % kNeedsOnlyNeighboursBit | (must_settle ? 0 : kNeedsOnlyNeighboursBit);
  return kFollowsMessageBit | serial << 32 | static_cast<uint32_t>(seq.value);
}

// How many messages the source has sent since the one that the offer follows, given its newest seq.
// Nothing if the offer goes ahead. The seq itself cannot be told, since a forced start may have
// left out any multiple of 2^32 seqs in between.
constexpr std::optional<uint64_t> age_in_ticket(uint64_t ticket, Seq newest) {
  if ((ticket & kFollowsMessageBit) == 0) return std::nullopt;
  return static_cast<uint32_t>(newest.value - ticket);
}

}  // namespace toruscast::blobs

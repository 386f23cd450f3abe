// The bounds and times of large values. journal/large-values.md has the measurements.
#pragma once

#include "wire/blob_ref.h"

namespace toruscast::blobs {

// What a link carries in one frame, and what is checked at a time.
constexpr size_t kChunkBytes = 64 * KiB;
// Chunks that a node has asked one neighbour for, and has not yet written. It bounds the memory at
// both ends, and how much can be queued on a link ahead of an order.
constexpr size_t kChunksPerLink = 6;
// Of those, the ones that the neighbour reads from its disk ahead of sending them.
constexpr size_t kReadsPerLink = 4;
// Blobs of one source that a node sets out to fetch at a time, besides those that are offered.
constexpr size_t kMaxRepairs = 4;
// A message turns an unfinished offer into a repair, which keeps its pieces up to this number.
constexpr size_t kMaxBegunRepairs = 32;
// A controller shows its neighbours only so many chunks beyond what most of them hold. Otherwise
// each would be done with its own stripe at once, and go on to take the others from it too.
constexpr uint32_t kReleaseWindowChunks = 256;

// How long a chunk that some neighbour has is left to the parent in the chunk's tree.
constexpr Duration kParentPatience = 50ms;
// After this, a chunk that one neighbour has been asked for may be asked of another.
constexpr Duration kChunkPatience = 250ms;
constexpr Duration kMostChunkPatience = 4s;  // where most neighbours are as slow
// A chunk that lies this far behind those of most neighbours counts half against its source's rate.
constexpr uint32_t kChunksBehind = 32;
// A child hears at once that its tree has advanced. The other neighbours hear this often.
constexpr Duration kStatusInterval = 20ms;
// A transfer asks all neighbours for their status this often, which mends any that was lost.
constexpr Duration kPollInterval = 500ms;
// It has stalled after so many polls without a new chunk. Counting polls, and not time, keeps a
// pause of this node from looking like a stall.
constexpr int kPollsUntilStalled = 20;
// A revoked controller may have named a blob that never existed. That is given up after so many
// such polls, if a quorum was heard at each. They outlast the time for which a node that has been
// cut off still counts the quorum as heard.
constexpr int kPollsUntilRevokedIsGivenUp = 8;

// The room on disk for blobs of one source that are not both complete and named by a message. A
// value of the largest size leaves room for smaller ones beside it.
constexpr uint64_t kMaxUnfinishedBytes = kMaxValueBytes + 256 * MiB;
// The blobs that a node remembers, apart from current state. Each takes about 250 bytes of memory.
constexpr size_t kMaxHistoryBlobs = 4096;
// A new value waits rather than displace one that its readers have had for less than this.
constexpr Duration kLeastRetention = 20s;
// How long a publish waits without any progress. It outlasts the wait above.
constexpr Duration kPublishPatience = 30s;
// An offer lapses unless its controller repeats it within this time.
constexpr Duration kOfferLifetime = kPublishPatience;

}  // namespace toruscast::blobs

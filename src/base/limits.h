// The bound on every queue and every field that comes from outside.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace toruscast {

constexpr size_t kMaxAxes = 4;
constexpr size_t kMaxLinks = 2 * kMaxAxes;
constexpr size_t kMaxFamilies = 4;

constexpr size_t kMaxDataBytes = 64 * KiB;
constexpr size_t kMaxTopicBytes = 64;
constexpr size_t kMaxKeyBytes = 1024;
constexpr size_t kMaxPublishIdBytes = 64;
constexpr size_t kMaxSignatureBytes = 512;
constexpr size_t kMaxCountersignatureBytes = 64;
constexpr size_t kMaxStampBytes = 1100;
// Entries under one signature. As many again may wait at a controller while those are signed.
constexpr size_t kMaxStretchEntries = 16;

// An entry has room for the largest message, or for as many smaller ones as fit. Below level 3 they
// must fit by their counted size, and from then on only as they are stored.
constexpr size_t kMaxEntryBytes = 68 * KiB;
// A message counts as at least this much, towards its source's rate and towards an entry's room.
// Hashing its id and its key, and handing it to a subscriber, cost about as much as so many bytes.
constexpr size_t kLeastMessageBytes = 1 * KiB;
constexpr size_t kMaxEntryMessages = kMaxEntryBytes / kLeastMessageBytes;
// The counted size of an entry at level 3. A full entry of text stands for about 350 KiB.
constexpr size_t kMaxCountedEntryBytes = 512 * KiB;
constexpr size_t kMaxFrameBytes = kMaxEntryBytes + 64;
// On a larger torus, the MACs of a seal for half of the nodes would not fit in one frame.
constexpr size_t kMaxNodesWithMacs = 16384;

// Undecided entries that a node keeps for each source.
constexpr size_t kWindowEntries = 256;
// Bytes of copies that a node keeps for one tree of one source, however much memory it is given.
// It holds 20 ms of the highest rate. docs/design/windows.md has the rate that each window allows.
constexpr size_t kMaxLaneBytes = 1 * MiB;
// What a copy counts for in its lane, with its shard or without: the shard, and all that it takes
// to keep a vote. Parent and child must count alike, so this is part of the protocol.
constexpr size_t kVoteBytes = 216;
constexpr size_t kLaneUnitBytes = 8;
constexpr size_t lane_cost(size_t shard_bytes) {
  return (shard_bytes + kVoteBytes + kLaneUnitBytes - 1) / kLaneUnitBytes * kLaneUnitBytes;
}
// Beyond Settings::tally_bytes, so that the spare trees of one source always have room at their
// narrowest.
constexpr size_t kSpareReserveBytes = 512 * KiB;
// Entries of one source that a node may have asked its neighbours for, and not yet decided.
constexpr size_t kMaxPulls = 64;
// Messages that a controller has admitted, and that too few of its neighbours have delivered.
// The smaller bound applies while they are slow: more would then only be a longer queue.
constexpr size_t kUsualUnsettledBytes = 2 * MiB;
constexpr size_t kMaxUnsettledBytes = 4 * MiB;
// What a controller may have proposed to one neighbour, past what that neighbour has decided. There
// is room for all that is unsettled, and for the closing entries of many restarts.
constexpr size_t kMaxProposedEntries = 2 * kWindowEntries;
constexpr size_t kMaxProposedBytes = kMaxUnsettledBytes + 512 * KiB;
// Of that, what a majority of the neighbours have already delivered.
constexpr size_t kMaxSettledProposalBytes = 256 * KiB;
// Entries that a restarted controller takes from its neighbours, on its own signature alone.
constexpr size_t kMaxTailEntries = 4 * kWindowEntries;
constexpr size_t kMaxTailBytes = kMaxProposedBytes + 3 * MiB / 2;
// Unanswered questions about the other acceptors' locks. A controller has at most one for each.
constexpr size_t kMaxQueries = 4 * kMaxLinks;
// One acceptor's proof: 8 bytes for the nonce of each acceptor, and 16 for each of its keys.
constexpr size_t kMaxKeysPerNode = 4;
constexpr size_t kMaxProofBytes = (8 + 16 * kMaxKeysPerNode) * kMaxLinks;
// How many of a controller's latest publish ids it and its neighbours keep, at 40 bytes each.
constexpr size_t kRememberedPublishIds = 65536;
constexpr size_t kIdsPerFrame = 1024;
// Seqs that the successor of a revoked controller may leave out. The roll call compares 32 bits.
constexpr uint64_t kMostUnusedSeqs = 1'000'000'000;
// No healthy node has delivered this many seqs past a fence. See docs/design/consensus.md.
constexpr uint64_t kSafeUnusedSeqs = 100'000;

// Allowances. Once a neighbour has had Settings::replay_bytes of the log read out, it gets this
// much and a multiple of the live traffic, so that it can still catch up.
constexpr size_t kReplayBytesPerS = 4 * MiB;
// What one neighbour may have read out of the log in one step, beyond the entries that the step has
// decided, and how long that share takes to come back. It is about a third of a millisecond's work.
constexpr size_t kReadShareBytes = 1 * MiB;
constexpr Duration kReadShareInterval = 1ms;
// An entry that is on its way from the disk, or waits for a share, is tried this often.
constexpr Duration kReadWait = 500us;
// The system calls and hashes of one read take as long as reading this much more.
constexpr size_t kCostPerReadBytes = 8 * KiB;
// Undecided copies passed on to one child, for one source, beyond what decided entries have earned.
constexpr size_t kRelayBurstBytes = 2 * kMaxLaneBytes;
constexpr size_t kRelayBytesPerS = 256 * KiB;
// Copies sent again to one child, for all sources, because it closed a window and opened it again.
constexpr size_t kRepeatBurstBytes = 4 * kMaxLaneBytes;
constexpr size_t kRepeatBytesPerS = 2 * MiB;
// A decided entry earns this many times its own cost. However small, it costs this many bytes more.
constexpr size_t kEarnedPerCost = 3;
constexpr size_t kCostPerEntryBytes = 1 * KiB;
// Bids and Prepares of one controller, each of which may cost a sync.
constexpr size_t kRequestBurst = 64;
constexpr size_t kRequestsPerS = 20;
// Queries that a controller sends on one acceptor's behalf. An acceptor answers as many as all the
// others together may cause, so a liar cannot use up the answers.
constexpr size_t kQueryBurst = 64;
constexpr size_t kQueriesPerS = 20;
// Polls of one acceptor that another reads, or passes on to a third, for each way that they come
// by.
constexpr size_t kPollBurst = 64;
constexpr size_t kPollsPerS = 80;
// What one acceptor may have forwarded to another, or answered by it, on each way between them.
constexpr size_t kDetourBurstBytes = 16 * MiB;
constexpr size_t kDetourBytesPerS = 4 * MiB;

// The current state that one controller keeps.
constexpr size_t kMaxStateTopics = 12;
// The default of `max_state_keys`, and the most that it may be set to.
constexpr size_t kDefaultStateKeys = 4096;
constexpr size_t kMostStateKeys = 1024 * 1024;
// Values on their way to their files.
constexpr size_t kMaxUnsavedStateBytes = 2 * MiB;
// What one neighbour may have read out at once. After that it gets kReplayBytesPerS.
constexpr size_t kStateBurstBytes = 64 * MiB;

// The highest weight that a controller may have on the links. The lowest is 1.
constexpr uint32_t kMostWeight = 100;

// Frames waiting for one link's socket. It is also the most that a turn sends on a link, and a
// controller's storm needs 400 KB in 2 ms.
constexpr size_t kLinkQueueBytes = 512 * KiB;
// Records waiting for the disk. Once a source has used up its share (log/backlog.h), a node decides
// nothing more of it, but goes on relaying.
constexpr size_t kLogBacklogBytes = 9 * MiB / 2;
// At worst an entry is staged, certified and decided in three commits, each padded to a block.
constexpr size_t kMostEntryPaddingBytes = 3 * 4 * KiB;
// The backlog, each source's newest entry, and the cache together. The cache gives way to the other
// two. It is for children and subscribers that are only a little behind, and it should outlast a
// full commit, or a slow disk would be made slower by reading back what it wrote.
constexpr size_t kLogMemoryBytes = kLogBacklogBytes + 3 * MiB;

// One frame from a local client: the largest message, with room for its topic, key and id.
constexpr size_t kMaxRequestBytes = 68 * KiB;
// One frame to a local client. Only a status comes near it.
constexpr size_t kMaxReplyBytes = 16 * MiB;
constexpr size_t kMaxClients = 1024;
// Descriptors that clients may never take: 32 for callers that have not yet shaken hands, 20 for
// links and handshakes, 33 for old segments that are being read, and the rest for the segments
// that are being written, the state's files, the listeners, the loop and its threads.
constexpr size_t kReservedDescriptors = 112;
// A node does not start under a limit on open files that leaves room for fewer.
constexpr size_t kFewestClients = 16;
// Replies to one client are gathered up to this size, and then written.
constexpr size_t kClientQueueBytes = 32 * KiB;
// The large requests that are being read or admitted, and whatever else all clients together hold
// beyond their fixed parts. A request that does not fit waits in its socket.
constexpr size_t kAllClientsBytes = 3 * MiB / 2;
// Publishes that one client may have admitted and not yet answered.
constexpr size_t kMaxUnansweredPublishes = 4096;
// For subscribers: over 15 s at 3,000 messages a second, even if each has a commit to itself.
constexpr size_t kRememberedDeliveryTimes = 45'100;

}  // namespace toruscast

// The frames that carry entries down the trees and repair what was missed.
#pragma once

#include "base/limits.h"
#include "wire/frame_set.h"
#include "wire/hash.h"

namespace toruscast {

// Between any two neighbours. Within a family the link tells the tree, so no frame names one.

// Parent to child: this tree's vote for an entry, and its shard of the payload or nothing.
struct Copy {
  static constexpr uint8_t kType = 1;
  Source source;
  Index index;
  Digest digest{};
  uint32_t entry_bytes = 0;
  ByteSpan shard;
  Family family = kOwnFamily;
  auto fields() { return std::tie(source, family, index, digest, entry_bytes, shard); }
};

// Parent to child: forget my copies from this index on. They came by a link that has since fallen,
// and I will send again those that I still stand by.
struct Retract {
  static constexpr uint8_t kType = 2;
  Source source;
  Index from;
  Family family = kOwnFamily;
  auto fields() { return std::tie(source, family, from); }
};

// Child to parent: send me entries from `next` on, up to `lane_bytes` by lane_cost(). 0 closes it.
struct Window {
  static constexpr uint8_t kType = 3;
  Source source;
  Index next;
  uint32_t lane_bytes = 0;
  Family family = kOwnFamily;
  // In a spare: this entry is overdue at my node or below it. If you lack it too, ask your parent.
  Index overdue;
  bool votes_only = false;  // leave the shards out
  bool pulling = false;     // I pull entries, so tell me at once of each that you decide
  // If not 0, I am on the bulk path. Vote only for the entries whose indexes
  // are multiples of this, and count no room for a shard that you leave out.
  Extension<1, uint8_t> vote_stride{};
  auto fields() {
    return std::tie(source, family, next, lane_bytes, overdue, votes_only, pulling, vote_stride);
  }
};

// To a neighbour that has decided this entry: I have its majority, so send me these of its bytes.
struct Pull {
  static constexpr uint8_t kType = 4;
  Source source;
  Index index;
  uint32_t from = 0;
  uint32_t to = UINT32_MAX;  // the first that I do not need
  auto fields() { return std::tie(source, index, from, to); }
};

// The answer to Pull, in pieces. It ends if I no longer keep the entry, or your window has passed
// it.
struct Pulled {
  static constexpr uint8_t kType = 5;
  Source source;
  Index index;
  uint32_t offset = 0;
  ByteSpan piece;
  auto fields() { return std::tie(source, index, offset, piece); }
};

// Parent to child: as far as this tree knows the stream ends at `head`, and it has nothing before
// `floor`.
struct RangeAdvert {
  static constexpr uint8_t kType = 6;
  Source source;
  Index floor;
  Index head;
  // The head rests on what other trees have told this tree's first node.
  bool is_second_hand = false;
  // If not 0, the child's window begins in a hole that ends here, and which may yet be filled.
  Index hole_end;
  // Of the controller's key in my config, or 0 if I have delivered past its fence. Tag 1 is
  // retired.
  Extension<2, uint16_t> generation{};
  // How much of my retention has passed since I logged the entry that the child needs next. It is 0
  // if that entry is new, and about kWholeRetention when I trim it.
  Extension<3, uint32_t> retention_used{};
  static constexpr uint32_t kWholeRetention = 1U << 30;
  // On a slow link these frames are a percent of all bytes, so their indexes are kept short.
  auto fields() {
    using std::ref;
    return std::make_tuple(ref(source), Varint{floor.value}, Varint{head.value},
                           ref(is_second_hand), Varint{hole_end.value}, ref(generation),
                           ref(retention_used));
  }
};

// Parent to child in one of the source's two trees of shortest paths: the MACs of the seal whose
// stretch begins at `index`, for the child's subtree in preorder.
struct SealMacs {
  static constexpr uint8_t kType = 7;
  Source source;
  Index index;
  ByteSpan macs;
  uint8_t tree = 0;
  auto fields() { return std::tie(source, index, macs, tree); }
};

// To any neighbour: answer with a Pong of this number. Round trips around me take so long, and
// spend so much of that in queues.
struct Ping {
  static constexpr uint8_t kType = 8;
  uint32_t number = 0;
  uint32_t round_trip_us = 0;
  uint32_t queueing_us = 0;
  auto fields() { return std::tie(number, round_trip_us, queueing_us); }
};

struct Pong {
  static constexpr uint8_t kType = 9;
  uint32_t number = 0;
  uint32_t step_gap_us = 0;  // the ping may have waited this long for me to look at my links
  // I read my links only once in this time, which is longer than usual.
  Extension<1, uint32_t> interval_us{};
  auto fields() { return std::tie(number, step_gap_us, interval_us); }
};

// To any neighbour: my log has a hole. Send me these entries, from `last` down.
struct BackfillRequest {
  static constexpr uint8_t kType = 10;
  Source source;
  Index first;
  Index last;
  // Every node that is fewer hops than this from me lacks `last`. 0 if the request is passed on.
  uint32_t lacking_radius = 0;
  auto fields() { return std::tie(source, first, last, lacking_radius); }
};

// The entries from `last` down, as many as fit, each after its length. None means that I no longer
// keep `last`.
struct BackfillReply {
  static constexpr uint8_t kType = 11;
  Source source;
  Index last;
  ByteSpan entries;
  auto fields() { return std::tie(source, last, entries); }
};

// To every neighbour: I have adopted this version of the manifest. Until I say so, it is the first.
// Two nodes speak of a stream only once both have the version at which it last began anew.
struct Adopted {
  static constexpr uint8_t kType = 13;
  ManifestVersion version;
  auto fields() { return std::tie(version); }
};

// What an entry counts for in a BulkRequest's credit: its bytes, and all that it takes to keep
// them.
constexpr size_t bulk_cost(size_t entry_bytes) { return entry_bytes + 640; }

// To any neighbour: send me your entries in order, as you get them, until they come
// to `credit`. A new session begins at `from`, and ends the last. The same one only adds credit.
struct BulkRequest {
  static constexpr uint8_t kType = 14;
  Source source;
  uint32_t session = 0;
  Index from{};
  uint64_t credit = 0;
  bool decided_only = false;  // Pass on nothing that you have merely received.
  auto fields() { return std::tie(source, session, from, credit, decided_only); }
};

// The answer to BulkRequest: an entry, or a part of it. I leave out what your window has passed.
struct BulkPiece {
  static constexpr uint8_t kType = 15;
  Source source;
  uint32_t session = 0;
  Index index;
  uint32_t entry_bytes = 0;
  uint32_t offset = 0;
  ByteSpan bytes;
  auto fields() { return std::tie(source, session, index, entry_bytes, offset, bytes); }
};

// Type 12 is retired.
using BroadcastFrames =
    FrameSet<kBroadcastRange, Copy, Retract, Window, Pull, Pulled, RangeAdvert, SealMacs, Ping,
             Pong, BackfillRequest, BackfillReply, Adopted, BulkRequest, BulkPiece>;

}  // namespace toruscast

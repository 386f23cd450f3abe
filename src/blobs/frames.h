// What neighbours say to each other about blobs. See docs/guide/large-values.md.
#pragma once

#include "blobs/chunks.h"
#include "wire/frame_set.h"

namespace toruscast::blobs {

// Chunk number n belongs to the stripe n mod the number of trees, and goes down the tree with that
// number. For each stripe, this is the first of its chunks that a node lacks.
using Marks = std::vector<ChunkNumber>;

// How much of a blob the sender has.
struct BlobStatus {
  static constexpr uint8_t kType = 128;
  enum Holding : uint8_t {
    kSome,    // what the marks say, which may be nothing
    kAll,     // and it is synced
    kNoRoom,  // its disk cannot take the blob, or it would not keep it for the offer's message
    // Its retention has passed the message, so it never will have the blob. With marks, it only
    // passes on that word from its parent in the tree in which the receiver is its child.
    kGone,
  };
  BlobId id;
  uint8_t holding = kSome;
  bool wants_answer = false;
  Seq seq;                // of the last message that names the blob, or 0
  uint64_t ticket = 0;    // of its offer, or 0
  uint32_t receipts = 0;  // a bit for each sentinel whose receipt for that offer the sender has
  Marks marks;            // empty unless it is fetching the blob
  // A bit for each of the sender's ports on which it has heard kGone without marks.
  Extension<1, uint32_t> gone_ports;
  auto fields() {
    return std::tie(id, holding, wants_answer, seq, ticket, receipts, marks, gone_ports);
  }
};

struct ChunkRequest {
  static constexpr uint8_t kType = 129;
  BlobId id;
  ChunkNumber chunk = 0;
  auto fields() { return std::tie(id, chunk); }
};

// Answers the oldest request on its link that has had no answer.
struct ChunkReply {
  static constexpr uint8_t kType = 130;
  ByteSpan bytes;  // empty if the sender cannot read the chunk
  auto fields() { return std::tie(bytes); }
};

// A sentinel's signed word that it has synced an offered blob, or that it will not keep it.
struct Receipt {
  static constexpr uint8_t kType = 131;
  BlobId id;
  uint64_t ticket = 0;
  uint8_t sentinel = 0;  // its place in the set
  bool is_stored = false;
  ByteSpan signature;
  auto fields() { return std::tie(id, ticket, sentinel, is_stored, signature); }
};

using Frames = FrameSet<kBlobsRange, BlobStatus, ChunkRequest, ChunkReply, Receipt>;

}  // namespace toruscast::blobs

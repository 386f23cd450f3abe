// The frames by which other nodes keep the versions of a node's cursors. See
// docs/design/cursors.md.
#pragma once

#include "wire/frame_set.h"
#include "wire/hash.h"
#include "wire/quorum_frames.h"

namespace toruscast::results {

// The upper half of kResultsRange.
constexpr FrameRange kCursorsRange{120, kResultsRange.last};

// For one node. Each cursor has one record for itself, and one for its path.
constexpr size_t kMaxCursorRecords = 128;

struct CursorRecord {
  ShortDigest name{};
  uint64_t version = 0;  // 0 asks what the witness has, and stores nothing
  // A MAC of the version under the cursor's secret, so that no witness can invent a version.
  ShortDigest tag{};

  auto fields() { return std::tie(name, version, tag); }
};
using CursorRecords = std::vector<CursorRecord>;

// To a neighbour: the sender's own records.
struct CursorReport {
  static constexpr uint8_t kType = 120;
  CursorRecords records;
  auto fields() { return std::tie(records); }
};

// The answer to the first report on a connection: all that the sender keeps for the receiver.
struct CursorReminder {
  static constexpr uint8_t kType = 121;
  CursorRecords records;
  auto fields() { return std::tie(records); }
};

// A node's records on their way to a sentinel, or that sentinel's records of the same names on
// their way back. The sender signs it with its node key.
struct CursorExchange {
  NodeId node;
  quorum::SentinelId sentinel = 0;
  bool is_reply = false;
  // These two are random at each start, so that neither side can be played what is older.
  uint64_t node_run = 0;
  uint64_t sentinel_run = 0;
  uint64_t round = 0;
  CursorRecords records;

  auto fields() {
    return std::tie(node, sentinel, is_reply, node_run, sentinel_run, round, records);
  }
};

struct RoutedExchange {
  static constexpr uint8_t kType = 122;
  // One of the trees whose root is the sentinel. The number after the last tree stands for the way
  // by which the sentinel's statements come.
  uint8_t route = 0;
  // The ports by which the request has entered each node. The reply uses them up from the end.
  ByteSpan path;
  CursorExchange exchange;
  ByteSpan signature;
  auto fields() { return std::tie(route, path, exchange, signature); }
};

using CursorFrames = FrameSet<kCursorsRange, CursorReport, CursorReminder, RoutedExchange>;

}  // namespace toruscast::results

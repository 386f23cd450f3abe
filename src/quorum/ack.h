// A sentinel's word to one controller that its disk has an entry. See docs/design/quorum.md.
#pragma once

#include "quorum/statement.h"

namespace toruscast::quorum {

// The MAC also covers the entry's digest and the sentinel's version of the manifest. They are not
// sent, since the controller counts an ack only for an entry and a version of its own.
struct Ack {
  Source source;
  SentinelId sentinel = 0;
  Index index;
  Seq run_start;           // as in a Position, but at every level
  bool has_state = false;  // It has all of the source's state on disk.
  SealMac mac{};
};

void append_ack(Bytes& acks, Ack ack);
// Any bytes at all are safe. The reader remembers a failure.
Ack read_ack(Reader& in);

// What the ack's MAC must be under these settings. Nothing if this node does not share a key with
// the other end.
std::optional<SealMac> mac_of(const Ack& ack, const Digest& entry, const Controller& controller,
                              const Settings& settings);

}  // namespace toruscast::quorum

// What a sentinel signs, and how it is encoded. See docs/reference/wire-format.md.
#pragma once

#include <bitset>

#include "base/time.h"
#include "broadcast/settings.h"
#include "torus/sentinels.h"
#include "wire/quorum_frames.h"

namespace toruscast::quorum {

using SentinelSet = std::bitset<kMaxSentinels>;

// Where one stream stands on a sentinel's disk. A node keeps thousands, so the flags come first,
// where they take no room.
struct Position {
  Source source;
  // It has lost its disk, or the end of this stream, and may once have stated more than `last`.
  bool in_doubt = false;
  // It has missed entries, and lacks on disk some of the state that they leave.
  bool lacks_state = false;
  // From level 4 on: it has found that the controller which signed `last` has signed a false stamp.
  bool saw_false_stamp = false;
  EntryId last;  // index 0 if it has none
  // It holds the entries up to this one, but for those that are settled or given up. This is less
  // than `last` while it fetches entries that it has leapt over.
  Index held;
  // The last entry that it stopped keeping before it knew that entry to be settled, or 0.
  Index trimmed{};
  // It has logged every message from `run_start` up to
  // `held`, though it may have trimmed some since. Zero promises nothing, not even of its state.
  Seq run_start{};
  bool operator==(const Position&) const = default;
};

struct ManifestId {
  ManifestVersion version = kFirstManifest;
  ShortDigest digest{};
  bool operator==(const ManifestId&) const = default;
};

// A sentinel's word on the version after its own. See reconfig/voter.h.
struct Ballot {
  bool in_doubt = false;         // It may have chosen a change that it no longer names.
  std::optional<Digest> choice;  // the id of a change
  Bytes vote;                    // its signature for that change, once it has given it
  bool operator==(const Ballot&) const = default;
};

struct Statement {
  Version version;
  uint64_t time_us = 0;  // since the sentinel's start
  ManifestId manifest;   // the newest that it has adopted
  ShortDigest anchor{};  // of the heartbeats' hash chain
  // By rising source. A stream that is left out has no entry, and is not in doubt.
  std::vector<Position> positions;
  bool has_caught_up = false;  // with every stream, at some time in this run
  Ballot ballot{};
};

// A general statement goes to every node. An interim one goes only to the nodes that ask
// for it, with a challenge or a subscription. The signed number tells them apart: from
// kFirstSeries on, each general statement begins a series of this many numbers.
constexpr uint64_t kSeriesLength = 256;
// Every number below this one is a series by itself. Release 0.2.0 never counts so far.
constexpr uint64_t kFirstSeries = uint64_t{1} << 40;
constexpr uint64_t series_of(uint64_t number) {
  return number < kFirstSeries ? number : number - number % kSeriesLength;
}

size_t most_statement_bytes(size_t positions);
Bytes encode_statement(Statement statement);
// Any bytes at all are safe.
std::optional<Statement> decode_statement(ByteSpan bytes);
// Reads no more than that, so that a duplicate is cheap to recognise.
Version version_of(ByteSpan statement);

// These two are what the signatures are over. They name the cluster, the epoch and the sentinel.
Bytes signed_text(const Settings& settings, SentinelId sentinel, ByteSpan statement);
Bytes signed_text(const Settings& settings, const Response& response, const ShortDigest& root);

ShortDigest short_hash(ByteSpan bytes);
// Walks a heartbeat's chain this many steps towards its anchor.
ShortDigest hash_repeatedly(ShortDigest preimage, unsigned times);

// The version that the node has adopted, and whether another is that one or an ancestor of it.
ManifestId manifest_id(const Settings& settings);
bool has_manifest(const Settings& settings, const ManifestId& id);

// Values that nobody else can predict. Settings::nonce will not do alone, since neighbours see it.
class SecretSequence {
 public:
  SecretSequence(const Settings& settings, std::string_view purpose);
  ShortDigest next() { return short_hash(FixedBuffer<40>(seed_, ++count_).bytes()); }

 private:
  Digest seed_{};
  uint64_t count_ = 0;
};

}  // namespace toruscast::quorum

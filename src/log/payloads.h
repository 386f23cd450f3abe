// What each type of record says. The parsers give nothing for bytes that no writer would produce.
#pragma once

#include <map>
#include "log/record.h"
#include "ports/store.h"

namespace toruscast {

struct Location {
  SegmentNumber segment;
  uint32_t offset = 0;
  uint32_t max_bytes = 0;  // the record's size, rounded up: one read gets all of it

  auto operator<=>(const Location&) const = default;
};

// All that the index needs of a decided entry, so that recovery does not have to decode it.
struct EntryLabel {
  Source source;
  Index index;
  Seq first_seq;
  uint32_t count = 0;

  static EntryLabel of(const Entry& entry);
};

struct Decided {
  EntryLabel label;
  ByteSpan bytes;

  // Null unless the bytes are the entry that the label describes.
  EntryPtr decode() const;
};

// Says that an entry is decided, and that a staged record of the same segment has its bytes.
struct StagedReference {
  Source source;
  Index index;
  uint32_t offset = 0;
};

// The slots of one run of an EntryIndex.
struct IndexPage {
  Source source;
  Index first;
  ByteSpan slots;
};

// A run of an EntryIndex, without its slots.
struct RunOutline {
  Index first;
  Seq first_seq;
  uint32_t entries = 0;
  uint32_t messages = 0;
  Location page;

  Index end() const { return first + entries; }
};

// A longer summary is left out, and its segment is scanned. That takes some 25,000 runs.
constexpr size_t kMaxSummaryBytes = 1 * MiB;

// Which decided entries a segment holds, so that a start does not have to scan it.
struct SegmentSummary {
  uint32_t entries = 0;  // as retention counts them
  std::vector<std::pair<Source, RunOutline>> runs;
  // Entries for holes that were still on their way to the disk, and so are in no run.
  std::vector<std::pair<EntryLabel, Location>> restored;
};

// The entries from `from` up to `to`, which an operator gave up.
struct Skip {
  Index from;
  Index to;
};

// What a source's records have added up to, apart from its entries.
struct StreamFacts {
  Index first{1};   // the entries before it are trimmed
  Seq trimmed_seq;  // the last message in those
  Index highest;    // the highest that was ever held
  AcceptorState acceptor;
  std::vector<Skip> skips;  // in order
};

struct StreamCheckpoint {
  Source source;
  Index newest;  // the highest that is held
  StreamFacts facts;
};
using Checkpoint = std::vector<StreamCheckpoint>;

// An entry that retention has written again is older than its segment. A source's entries up to
// each of these indexes were first written by that time.
using FirstWritten = std::map<Source, std::map<Index, WallTime>>;

Record decided_record(EntryPtr entry);
Record staged_record(const StagedEntry& staged);
Record reference_record(StagedReference reference);
Record index_page_record(const IndexPage& page);
Record summary_record(const SegmentSummary& summary);
Record acceptor_state_record(Source source, const AcceptorState& acceptor);
Record certified_record(Source source, EntryId entry);
Record skip_record(Source source, Skip skip);
Record checkpoint_record(const Checkpoint& checkpoint);
// It is a seal, because earlier releases pass over the payload of those.
Record first_written_record(const FirstWritten& times);

std::optional<Decided> parse_decided(ByteSpan payload);
std::optional<StagedEntry> parse_staged(ByteSpan payload);
std::optional<StagedReference> parse_reference(ByteSpan payload);
std::optional<IndexPage> parse_index_page(ByteSpan payload);
std::optional<SegmentSummary> parse_summary(ByteSpan payload);
std::optional<std::pair<Source, AcceptorState>> parse_acceptor_state(ByteSpan payload);
std::optional<std::pair<Source, EntryId>> parse_certified(ByteSpan payload);
std::optional<std::pair<Source, Skip>> parse_skip(ByteSpan payload);
std::optional<Checkpoint> parse_checkpoint(ByteSpan payload);
FirstWritten parse_first_written(ByteSpan payload);

}  // namespace toruscast

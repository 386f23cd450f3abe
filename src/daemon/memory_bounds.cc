#include "daemon/memory_bounds.h"

#include "consensus/catch_up.h"
#include "consensus/dedup_cache.h"
#include "consensus/termination.h"
#include "daemon/client_server.h"
#include "daemon/delivery_times.h"
#include "log/entry_cache.h"
#include "log/id_snapshots.h"
#include "log/retention.h"
#include "log/segment_writer.h"
#include "net/channel.h"
#include "quorum/statement.h"
#include "quorum/tuning.h"
#include "rollcall/back_pressure.h"
#include "rollcall/branch.h"
#include "rollcall/low_watermark.h"

namespace toruscast {
namespace {

// Measured, and not enforced: the resident size of an idle node that knows 40 controllers.
constexpr size_t kProgramBytes = 14 * MiB;

size_t index_bytes(size_t sources, const LogLimits& limits) {
  const size_t runs =
      kMaxIndexedEntries / EntryIndex::kMaxRunEntries + sources * Retention(limits).most_segments();
  // Slots also stay until their page is durable, and meanwhile the backlog may fill.
  const size_t slots = sources * (EntryIndex::kMaxUnpagedSlots +
                                  (EntryIndex::kMaxLoadedPages + 1) * EntryIndex::kMaxRunEntries) +
                       kLogBacklogBytes / kRecordOverheadBytes;
  return std::min(runs, kMaxIndexedEntries) * PagedRuns::kRunBytes + slots * EntryIndex::kSlotBytes;
}

// The cache takes what the other two leave. The backlog may be overrun by one backfill reply.
size_t log_entries_bytes(size_t sources) {
  return std::max(kLogMemoryBytes, kLogBacklogBytes + 4 * kMaxEntryBytes +
                                       sources * (kMaxEntryBytes + kRecordOverheadBytes));
}

// Both kinds of report for each node below this one, in each tree of each controller.
size_t roll_call_bytes(const Settings& settings) {
  size_t bytes = rollcall::LowWatermark::most_bytes(settings.controllers.size()) +
                 rollcall::RetentionGauge::most_bytes(settings.controllers.size());
  for (const Controller& controller : settings.controllers) {
    for (Tree tree; tree.value < settings.shape.links(); ++tree) {
      const rollcall::Subtree below({settings.shape, controller.node, tree}, settings.self);
      bytes += below.nodes.size() *
               (rollcall::Report::kBytes + rollcall::report_bytes(kRetentionQuestion));
    }
    if (controller.node == settings.self) {
      bytes += settings.shape.nodes() * settings.shape.links() * sizeof(uint32_t) +
               rollcall::BackPressure::most_bytes(settings.shape.nodes());
    }
  }
  return bytes;
}

// Each sentinel's statement is kept as it came and decoded, and two of its positions in each stream
// are being compared with the log. Only a liar's statement is longer than this node's config.
size_t quorum_bytes(const Settings& settings) {
  constexpr size_t kBytesPerBatch = 256;
  const size_t sources = settings.controllers.size();
  const auto kept = [](size_t positions) {
    return quorum::most_statement_bytes(positions) + positions * sizeof(quorum::Position);
  };
  return sentinels_of(settings.shape).size() *
             (kept(sources) + 3 * sources * sizeof(quorum::Position) +
              quorum::kMaxOpenChallenges * kBytesPerBatch) +
         settings.shape.max_fault_budget() * kept(quorum::kMaxUnknownSources);
}

// A controller recovers or leads, and takes no publish until the tail that it adopted is settled.
size_t proposer_bytes(size_t links) {
  const size_t recovering = kMaxTailBytes + links * kMaxEntryBytes;
  // It holds its proposals with the trimmed entries, and two stretches: drafts that wait, and
  // drafts that become entries one by one. Compressing takes the room of two more entries.
  const size_t leading = kMaxProposedBytes + (3 + 2 * kMaxStretchEntries) * kMaxEntryBytes;
  return std::max(recovering, leading + DedupCache::kMaxBytes) + kMaxZstdContextBytes;
}

}  // namespace

// Controllers and their neighbours have no memory to spare for it.
bool may_share_memory(const Settings& settings) {
  return std::ranges::none_of(settings.controllers, [&](const Controller& each) {
    return each.node == settings.self || settings.port_to(each.node);
  });
}

std::vector<MemoryBound> memory_bounds(const Settings& settings, const LogLimits& limits) {
  const size_t links = settings.shape.links();
  const size_t sources = settings.controllers.size();
  const size_t families = sources * kMaxFamilies;
  size_t own = 0;     // 1 on a controller
  size_t beside = 0;  // neighbouring controllers
  for (const Controller& controller : settings.controllers) {
    own += controller.node == settings.self;
    beside += settings.port_to(controller.node).has_value();
  }
  // One piece of a file at a time is encoded, framed, and copied to an aligned buffer.
  const size_t id_records = (own + beside) * kRememberedPublishIds +
                            (own + beside > 0 ? 3 * IdSnapshots::kPieceRecords : 0);

  return {
      {"the program", kProgramBytes},
      {"the tallies", settings.tally_bytes + kSpareReserveBytes + sources * Tally::kFixedBytes +
                          ShardPool::kMostBytes},
      {"the children's cursors", families * links * ChildProgress::kMostBytes +
                                     sources * links * kMaxPulls * sizeof(PullServer::Wanted)},
      {"the votes for the latest entries", sources * RecentVotes::kMostBytes},
      {"MACs and their keys", sources * kWindowEntries / 2 * sizeof(ReceivedMacs) +
                                  own * settings.shape.nodes() *
                                      (sizeof(MacKey) + sizeof(ReceivedMacs) + sizeof(uint32_t))},
      {"the log's index", index_bytes(sources, limits)},
      {"the log's backlog, newest entries and cache", log_entries_bytes(sources)},
      {"the write buffer", SegmentWriter::kMaxWriteBytes},
      {"links", links * Channel::kMostBytes},
      {"clients", ClientServer::most_bytes(sources)},
      {"the subscribers' shared buffer", may_share_memory(settings) ? SharedBuffer::kBytes : 0},
      {"delivery times", kRememberedDeliveryTimes * DeliveryTimes::kBytesPerMark},
      {"the roll call", roll_call_bytes(settings)},
      {"the quorum", quorum_bytes(settings)},
      // After it connects anew, a lying controller may propose rivals of all that is staged.
      {"proposals and staged entries",
       beside * (2 * kMaxProposedBytes +
                 (Termination::kMaxTrailDigests + (links - 1) * kMaxProposedEntries) *
                     sizeof(ChainWalk::Link))},
      {"publish ids", id_records * sizeof(IdRecord)},
      {"recovering or leading", own * proposer_bytes(links)},
  };
}

size_t total_bytes(const std::vector<MemoryBound>& bounds) {
  size_t total = 0;
  for (const MemoryBound& bound : bounds) total += bound.bytes;
  return total;
}

}  // namespace toruscast

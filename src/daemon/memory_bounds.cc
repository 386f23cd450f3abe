#include "daemon/memory_bounds.h"

#include "consensus/termination.h"
#include "log/retention.h"
#include "net/channel.h"
#include "rollcall/report.h"

namespace toruscast {
namespace {

// Measured, and not enforced: the resident size of an idle node that knows 40 controllers.
constexpr size_t kProgramBytes = 16 * MiB;

// The sizes of private types, with what their containers add.
constexpr size_t kIndexSlotBytes = 8;
constexpr size_t kDeliveryMarkBytes = 24;
constexpr size_t kDedupEntryBytes = 80;

constexpr size_t kHugePageBytes = 2 * MiB;
constexpr size_t kIdHistoryBytes = kRememberedPublishIds * sizeof(IdRecord);
// A snapshot is encoded, framed, and copied to an aligned buffer, one history at a time.
constexpr size_t kIdEncodingBytes = 3 * kIdHistoryBytes;

}  // namespace

std::vector<MemoryBound> memory_bounds(const Settings& settings) {
  const size_t links = settings.shape.links();
  const size_t sources = settings.controllers.size();
  const size_t families = sources * kMaxFamilies;
  size_t own = 0;     // 1 on a controller
  size_t beside = 0;  // neighbouring controllers
  for (const Controller& controller : settings.controllers) {
    own += controller.node == settings.self;
    beside += settings.port_to(controller.node).has_value();
  }

  // The commit that opens a segment may repeat each source's newest entry, and all that is staged.
  const size_t commit_bytes =
      std::max(kLogBacklogBytes, sources * kMaxEntryBytes + beside * kMaxProposedBytes) +
      kMaxEntryBytes;
  const size_t report_bytes = settings.shape.nodes() * rollcall::Report::kBytes;
  const size_t recovering_bytes = links * kMaxTailBytes;
  const size_t leading_bytes = 2 * kMaxTailBytes + kRememberedPublishIds * kDedupEntryBytes;

  return {
      {"the program", kProgramBytes},
      {"the tallies", settings.tally_bytes + kSpareReserveBytes + families * Tally::kFixedBytes},
      {"the children's cursors", families * links * ChildProgress::kMostBytes},
      {"newest entries and backfill anchors", 2 * sources * kMaxEntryBytes},
      {"the log's index", kMaxIndexedEntries * kIndexSlotBytes},
      {"the log's cache and backlog", kLogMemoryBytes},
      {"the write buffer", (commit_bytes / kHugePageBytes + 1) * kHugePageBytes},
      {"links", links * (Channel::kMaxQueuedBytes + kLinkQueueBytes + 4 * kMaxFrameBytes)},
      {"clients", kAllClientsBytes},
      {"delivery times", kRememberedDeliveryTimes * kDeliveryMarkBytes},
      {"the roll call", (sources + own * (links + 1)) * report_bytes},
      // After it connects anew, a lying controller may propose rivals of all that is staged.
      {"proposals and staged entries",
       beside * (2 * kMaxProposedBytes + Termination::kMaxTrailDigests * sizeof(Digest))},
      {"publish ids and their snapshots",
       (own + beside) * 2 * kIdHistoryBytes + (own + beside > 0 ? kIdEncodingBytes : 0)},
      {"recovering or leading", own * std::max(recovering_bytes, leading_bytes)},
  };
}

size_t total_bytes(const std::vector<MemoryBound>& bounds) {
  size_t total = 0;
  for (const MemoryBound& bound : bounds) total += bound.bytes;
  return total;
}

}  // namespace toruscast

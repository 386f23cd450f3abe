// The three ways to open a log.
#include "log/level_mark.h"
#include "log/renumbering.h"
#include "log/segmented_log.h"

namespace toruscast {
namespace {

constexpr int kInspectAttempts = 4;

// Keeps only the staged entries that this node is to keep, and owns up to what it may have lost.
// Only a new segment's checkpoint can record either.
void settle_acceptor_states(Recovered& recovered, const LogOptions& options) {
  const std::vector<Source>& staging_for = options.staging_for;
  if (recovered.all_in_doubt || !recovered.lost_newest.empty()) recovered.resumable.reset();
  for (Source source : staging_for) {
    if (recovered.in_doubt(source)) recovered.streams[source];
  }
  for (auto& [source, stream] : recovered.streams) {
    const bool is_kept = std::ranges::count(staging_for, source) > 0;
    const bool forgets = is_kept ? recovered.in_doubt(source) : !stream.staged().empty();
    if (!forgets && !recovered.is_foreign) continue;
    if (!is_kept) stream.drop_staged();
    AcceptorState acceptor = stream.facts().acceptor;
    acceptor.forgot |= forgets;
    acceptor.complete_below = {};
    stream.set_acceptor_state(acceptor);
    recovered.resumable.reset();
  }
}

// A gap that reaches past a fence may have been made before the revocation, on the word of entries
// that are now void. It would hide their successors. So it stands only once an entry of the present
// generation follows it. If it was a true gap, the node makes it again.
void undo_gaps_past_fences(Recovered& recovered, const LogOptions& options) {
  for (auto& [source, stream] : recovered.streams) {
    const auto fence = options.fences.find(source);
    if (fence == options.fences.end() ||
        !stream.may_have_gap_past(fence->second.index, fence->second.generation)) {
      continue;
    }
    if (stream.undo_last_gap()) recovered.resumable.reset();  // a checkpoint has to record it
  }
}

// Has recovery show its entries to `ids` as well.
void gather_ids(LogOptions& options, IdSnapshots& ids) {
  if (options.staging_for.empty() && !options.own_source) return;
  for (Source source : options.staging_for) ids.track(source);
  if (options.own_source) ids.track_own(*options.own_source);
  for (auto* callback : {&options.on_entry, &options.on_old_entry}) {
    *callback = [&ids, show = std::move(*callback)](const Entry& entry) {
      ids.add(entry, SegmentNumber());
      if (show) show(entry);
    };
  }
}

// A start reads only the end of the log, and takes older ids from their file. A node that has just
// become the source's controller has no such file, and its neighbours may have none either. One
// that stopped before it could save has a file that ends too early.
Result<> gather_older_ids(Disk& disk, LogOptions options, const Recovered& recovered, WallTime now,
                          IdSnapshots& ids) {
  if (!options.own_source || !ids.lacks_ids(*options.own_source)) {
    ids.note_saved_before(recovered.scan_from);
    return {};
  }
  std::set<SegmentNumber> unread;
  for (const auto& [number, name] : recovered.listing.segments) {
    if (number < recovered.scan_from) unread.insert(number);
  }
  if (unread.empty()) return {};
  ids = {};
  options.on_entry = options.on_old_entry = [&](const Entry& entry) {
    if (entry.source() == options.own_source) ids.archive(disk);
  };
  gather_ids(options, ids);
  TRY(recover(disk, &options, now, unread));
  ids.load(disk);
  return {};
}

}  // namespace

Result<std::unique_ptr<Disk>> open_log_directory(const std::string& path) {
  auto disk = open_directory(path, Access::kReadOnly);
  TRY(disk);
  TRY(check_level_mark(**disk));
  const auto listing = list_files(**disk);
  if (!listing) return fail("{}: {}", path, listing.error());
  if (listing->segments.empty()) return fail("{} holds no log; give a node's `data_dir`", path);
  return disk;
}

// The first-boot record is a first segment whose checkpoint has nothing forgotten in it.
Result<> Log::found(Disk& disk, const ClusterId& cluster, NodeId self, WallTime now) {
  const auto listing = list_files(disk);
  TRY(listing);
  if (!listing->segments.empty()) {
    return fail("the data directory already holds a log: a new cluster needs an empty one");
  }
  const auto log = open(disk, {.cluster = cluster, .self = self}, now);
  TRY(log);
  return (*log)->written() == (*log)->durable() ? Result<>() : (*log)->begin_commit(now)->run();
}

Result<std::unique_ptr<Log>> Log::open(Disk& disk, LogOptions options, WallTime now) {
  IdSnapshots ids;
  gather_ids(options, ids);
  auto recovered = recover(disk, &options, now);
  TRY(recovered);
  TRY(enter_epoch(disk, options, *recovered, now));
  const bool has_entries = std::ranges::any_of(
      recovered->streams, [](const auto& each) { return each.second.newest() != nullptr; });
  if (options.on_recovered)
    TRY(options.on_recovered({recovered->all_in_doubt, recovered->continued, has_entries}));
  undo_gaps_past_fences(*recovered, options);
  settle_acceptor_states(*recovered, options);
  std::ranges::move(ids.load(disk), std::back_inserter(recovered->findings));
  TRY(gather_older_ids(disk, options, *recovered, now, ids));
  const Listing listing = std::move(recovered->listing);
  const std::optional<SegmentHeader> resumable = recovered->resumable;
  options.on_entry = options.on_old_entry = nullptr;
  auto log = std::make_unique<SegmentedLog>(disk, std::move(options), std::move(*recovered),
                                            std::move(ids));
  TRY(log->start(listing, resumable, now));
  return log;
}

void Log::give_up_holes(Source source) {
  for (const Hole& hole : holes(source)) {
    if (hole.is_open() || hole.to > floor(source)) give_up(source, hole.from);
  }
}

Result<std::unique_ptr<Log>> Log::inspect(Disk& disk) {
  // A running writer may rename or trim a segment under the scan, which looks like damage.
  for (int attempt = 1;; ++attempt) {
    const auto before = list_files(disk);
    auto recovered = recover(disk, nullptr, WallTime());
    const bool sound = recovered && !recovered->damaged;
    if (sound || attempt == kInspectAttempts || list_files(disk) == before) {
      TRY(recovered);
      return std::make_unique<SegmentedLog>(disk, LogOptions(), std::move(*recovered),
                                            IdSnapshots());
    }
  }
}

}  // namespace toruscast

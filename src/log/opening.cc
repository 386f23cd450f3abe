// Plans the start of a segment: what is trimmed, and what must then be said again.
#include "log/segmented_log.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

constexpr uint64_t kStateChecksInASegment = 16;

}  // namespace

SegmentHeader SegmentedLog::next_header(WallTime now) const {
  SegmentHeader header{
      .cluster = options_.cluster, .node = options_.self, .number = last_number_ + 1};
  header.first = segments_.empty() ? header.number : segments_.front().number;
  header.salt = salt_for(header.number, now);
  header.epoch = options_.epoch;
  header.node_key_tag = options_.node_key_tag;
  return header;
}

// Completes the header. The pending group is then the opening, and later records join it.
void SegmentedLog::plan_opening(SegmentHeader& header, WallTime now, bool may_defer_trim) {
  INVARIANT(pending_.empty() && header.number == last_number_ + 1);
  if (!segments_.empty() && segments_.back().number == last_number_) {
    header.previous_bytes = segments_.back().bytes;
    header.previous_written = segments_.back().written;
  }
  header.began = now;
  header.began_by_caller = clock_.to_callers(now);
  last_number_ = header.number;
  pending_ = WriteBatch(0);

  const std::vector<EntryPtr> carried = trim(now, may_defer_trim);
  add_summary(header);
  record_age_of_copies();
  // Before the checkpoint, which tells by itself whether damage to these took a newest entry.
  for (const EntryPtr& entry : carried) carry(entry);
  add_checkpoint();
  advance_scan_from();
  header.scan_from = scan_from_;
  header.opening_bytes = opening_bytes_ = pending_.end();

  segments_.push_back({header.number, header.salt, header.opening_bytes, 0, now});
  header.first = segments_.front().number;
  began_ = now;
}

// Of the segment that ends here. Every run gets a page first, so that the summary needs no slots.
void SegmentedLog::add_summary(SegmentHeader& header) {
  const Segment* previous = find_segment(segments_, header.number - 1);
  SegmentSummary summary;
  for (const auto& [source, stream] : streams_) {
    place_pages(source, 0);
    for (const RunOutline& run : stream.held().runs_in(header.number - 1)) {
      summary.runs.emplace_back(source, run);
    }
  }
  if (!previous) return;
  summary.entries = previous->entries;
  for (const auto& [entries, locations, written] : restorations_) {
    for (size_t i = 0; i < entries.size(); ++i) {
      summary.restored.emplace_back(EntryLabel::of(*entries[i]), locations[i]);
    }
  }
  Record record = summary_record(summary);
  if (record.size() > kMaxSummaryBytes) return;
  header.summary_bytes = record.size();
  header.summary_offset = pending_.add(std::move(record));
}

// A start shows nobody the entries of a segment that it does not scan. To the publish ids and the
// current state that is the same as trimming it, so it is allowed on the same terms.
void SegmentedLog::advance_scan_from() {
  size_t count = dispensable(retention_.before_scanned_end(segments_));
  for (const auto& [source, stream] : streams_) {
    const auto shown = options_.show_from ? options_.show_from(source) : std::nullopt;
    while (shown && count > 0 &&
           stream.held().highest_in_segments_before(segments_[count - 1].number + 1) >= *shown) {
      --count;
    }
  }
  if (count > 0) scan_from_ = std::max(scan_from_, segments_[count - 1].number + 1);
}

Checkpoint SegmentedLog::checkpoint() const {
  Checkpoint checkpoint;
  for (const auto& [source, stream] : streams_) {
    checkpoint.push_back({source, stream.held().highest(), stream.facts()});
  }
  return checkpoint;
}

// Twice, in different blocks: once older segments are trimmed, nothing else knows these facts.
void SegmentedLog::add_checkpoint() {
  const Record record = checkpoint_record(checkpoint());
  pending_.add(record);
  pending_.end_block();
  pending_.add(record);
  staged_places_.clear();
  for (const auto& [source, stream] : streams_) {
    for (const auto& [index, entry] : stream.leapt_over()) pending_.add(staged_record({entry}));
    for (const StagedEntry& staged : stream.staged()) {
      staged_places_.note(staged.entry, place(staged_record(staged)));
    }
    if (!stream.staged().empty() && stream.certified.index >= stream.next())
      pending_.add(certified_record(source, stream.certified));
  }
  pending_.end_block();
}

// Looks half the log ahead, so that publish ids are saved seldom and yet before they hold up a
// trim. A log that is still far from its limits saves none.
std::optional<SegmentNumber> SegmentedLog::last_soon_trimmed(WallTime now) const {
  if (!retention_.is_half_used(segments_, now)) return std::nullopt;
  const size_t place = retention_.surplus(segments_, now) + segments_.size() / 2;
  return segments_[std::min(place, segments_.size() - 1)].number;
}

// The ids are also saved for the sake of the next start, which must scan back to the unsaved ones.
std::optional<SegmentNumber> SegmentedLog::last_to_save_ids_of(WallTime now) const {
  const size_t old = retention_.before_scanned_end(segments_);
  return std::max(last_soon_trimmed(now),
                  old > 0 ? std::optional(segments_[old - 1].number) : std::nullopt);
}

size_t SegmentedLog::segments_to_trim(WallTime now) const {
  return dispensable(retention_.surplus(segments_, now));
}

// A liar can ask for a hold, so a log without a limit on bytes grants none past half of its room.
bool SegmentedLog::is_held(const Segment& segment) const {
  if (!options_.held_from) return false;
  if (options_.limits.retain_bytes == 0 && room_bytes_ && disk_bytes() > *room_bytes_ / 2)
    return false;
  return std::ranges::any_of(streams_, [&](const auto& each) {
    return each.second.held().highest_in_segments_before(segment.number + 1) >=
           options_.held_from(each.first);
  });
}

// How many of the oldest `count` segments come before any that has the only copy of a publish id or
// of some current state.
size_t SegmentedLog::dispensable(size_t count) const {
  return without_unsaved_state(without_unsaved_ids(count));
}

size_t SegmentedLog::without_unsaved_ids(size_t count) const {
  while (count > 0 && ids_.needs(segments_[count - 1].number)) --count;
  return count;
}

size_t SegmentedLog::without_unsaved_state(size_t count) const {
  if (count == 0 || !options_.keep_from) return count;
  for (const auto& [source, stream] : streams_) {
    const Index kept = options_.keep_from(source);
    // Every commit asks, and most sources have no unsaved state, so they are spared the search.
    if (kept > stream.held().highest()) continue;
    while (count > 0 &&
           stream.held().highest_in_segments_before(segments_[count - 1].number + 1) >= kept) {
      --count;
    }
  }
  return count;
}

// The room that the unsaved values have beyond the log's limit. The log may use it only if the disk
// has it twice, since the files come before the segments go.
uint64_t SegmentedLog::lent_by_state() const {
  const uint64_t bytes = options_.unsaved_values ? options_.unsaved_values() * kMaxDataBytes : 0;
  const bool is_short =
      room_bytes_ && retention_.is_near_end_of_room(disk_bytes() + 2 * bytes, *room_bytes_);
  return is_short ? 0 : bytes;
}

// It looks a segment ahead, because a trim that is missed is made up only when the next one begins.
// A single commit can double a log that is smaller than the backlog, so to hold up deliveries would
// not keep such a log to its limit. It waits only if its disk is nearly full.
void SegmentedLog::note_wait_for_state(WallTime now) {
  const bool may_wait = disk_bytes() > kLogBacklogBytes ||
                        (room_bytes_ && retention_.is_near_end_of_room(disk_bytes(), *room_bytes_));
  const size_t due = may_wait ? retention_.next_surplus(segments_, now) : 0;
  // To ask about every source takes longer than the rest of a small commit. While the same segments
  // are due, the answer seldom turns bad, and the trim itself asks again.
  const std::pair question(
      due > 0 ? segments_[due - 1].number : SegmentNumber(),
      committed_bytes_ / (retention_.segment_bytes() / kStateChecksInASegment));
  if (std::exchange(last_state_check_, question) == question && !waits_for_state_) return;
  uint64_t held_back_bytes = 0;
  for (size_t i = without_unsaved_state(due); i < due; ++i) held_back_bytes += segments_[i].bytes;
  const bool waited =
      std::exchange(waits_for_state_, held_back_bytes > 0 && held_back_bytes > lent_by_state());
  // Those who found the log congested look again after a commit.
  if (waited && !waits_for_state_) wake_readers(streams_.begin()->first);
}

// Forgets the surplus segments, and returns the newest entries that were in them.
std::vector<EntryPtr> SegmentedLog::trim(WallTime now, bool may_defer) {
  trim_expired_copies(now);
  const size_t surplus = segments_to_trim(now);
  const size_t going = may_defer ? plan_rewrites(surplus, now) : surplus;
  has_deferred_trim_ = going < surplus;
  return forget_oldest(going);
}

std::vector<EntryPtr> SegmentedLog::forget_oldest(size_t count) {
  segments_.erase(segments_.begin(), segments_.begin() + count);
  const SegmentNumber first_kept = segments_.empty() ? last_number_ : segments_.front().number;
  reader_.close_before(first_kept);
  unreadable_pages_.erase(unreadable_pages_.begin(), unreadable_pages_.lower_bound({first_kept}));
  std::vector<EntryPtr> carried;
  for (auto& [source, stream] : streams_) {
    if (stream.trim(first_kept)) carried.push_back(stream.newest());
  }
  return carried;
}

void SegmentedLog::carry(const EntryPtr& entry) {
  const Location location = place(decided_record(entry));
  streams_[entry->source()].hold(EntryLabel::of(*entry), location);
  carried_.emplace_back(entry, location);
}

// How many of the oldest segments can go as they do at a start on a full disk, with a mark and no
// opening. Only an opening has young or unsettled entries rewritten, so none can if there may be
// such.
size_t SegmentedLog::trimmable_without_opening(WallTime now) const {
  if (!rewrites_.empty() || least_retention() > 0ms) return 0;
  const size_t count = std::min(segments_to_trim(now), segments_.size() - 1);
  return has_unsettled_in_oldest(count) ? 0 : count;
}

bool SegmentedLog::has_newest_in_oldest(const LoggedStream& stream, size_t count) const {
  const Index last = stream.held().highest_in_segments_before(segments_[count].number);
  return last > Index() && last == stream.held().highest();
}

// The newest entries in those segments are written again, since no opening will carry them on.
bool SegmentedLog::plan_early_trim(WallTime now) {
  const size_t count = trimmable_without_opening(now);
  if (count == 0) return false;
  for (const auto& [source, stream] : streams_) {
    if (has_newest_in_oldest(stream, count) && !backlog_.is_used_up(source, backlog_bytes()))
      restore({stream.newest()});
  }
  early_trim_ = {segments_[count - 1].number, written_};
  return true;
}

// Forgets the segments of `early_trim_` and returns them, once that is safe. What made them
// dispensable, such as a key's newer value, must be durable. And while an opening is unproven,
// recovery may go back to the segments before it.
std::set<SegmentNumber> SegmentedLog::take_early_trim(WallTime now) {
  if (!early_trim_ || durable_ < early_trim_->written || unproven_) return {};
  const SegmentNumber last = std::exchange(early_trim_, {})->last;
  size_t most = trimmable_without_opening(now);
  for (const auto& [source, stream] : streams_) {
    while (has_newest_in_oldest(stream, most)) --most;
  }
  std::set<SegmentNumber> going;
  for (size_t i = 0; i < most && segments_[i].number <= last; ++i)
    going.insert(segments_[i].number);
  const std::vector<EntryPtr> carried = forget_oldest(going.size());
  INVARIANT(carried.empty());
  return going;
}

uint64_t SegmentedLog::salt_for(SegmentNumber number, WallTime now) const {
  Bytes seed;
  Writer{seed}(options_.salt, number, now.time_since_epoch().count());
  const Digest digest = sha256(seed);
  uint64_t salt;
  Reader{digest}(salt);
  return salt;
}

}  // namespace toruscast

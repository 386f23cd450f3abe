// Retention takes the segments in the order in which they were written. A node that catches up
// writes a quiet source's newest entries before a busy source's old ones, so the oldest segment may
// hold entries that are younger than the least retention time. Those are written again before it
// goes, and so are entries that are not settled, since one stream that is stuck must neither lose
// them to the others' traffic nor hold up the trimming of all. For the same reason, so are entries
// that a connected neighbour still lacks, and the recent ones of a source that sends little. See
// "Retention" in docs/reference/log-format.md.
#include <ranges>

#include "log/segmented_log.h"

namespace toruscast {
namespace {

// One commit rewrites about this much at most, since the entries are read on the caller's thread.
constexpr uint64_t kMostPieceBytes = 512 * KiB;
constexpr uint64_t kPiecesInSegment = 16;
// The index gives a record's size in whole sectors, and the record has a header.
constexpr double kIndexOverheadBytes = 1024;
// Each opening repeats the ages of the copies, so a source has at most about this many.
constexpr int kAgesInLimit = 16;

}  // namespace

std::chrono::milliseconds SegmentedLog::least_retention() const {
  SourceRate total{0, 0};
  for (const auto& [source, rate] : options_.rates) {
    total.bytes_per_s += rate.bytes_per_s;
    total.entries_per_s += rate.full_entries_per_s();
  }
  return retention_.least_time(total);
}

uint64_t SegmentedLog::protected_share_bytes() const {
  return retention_.protected_share_bytes(options_.rates.size());
}

// Plans to rewrite the young and the unsettled entries of the segments that the next roll should
// trim. Returns how many of the `surplus` ones can go now: one that still has such entries stays
// until that roll.
size_t SegmentedLog::plan_rewrites(size_t surplus, WallTime now) {
  // Nothing is appended during a rewrite, so one that came round to its own copies might never end.
  if (rewrites_.empty()) rewriting_since_ = last_number_;
  rewrites_.clear();
  has_urgent_rewrites_ = false;
  rewritten_bytes_ = appended_in_rewrite_ = 0;
  const std::chrono::milliseconds least_time = least_retention();
  protected_.mark(now);

  size_t going = surplus;
  const size_t next_surplus = dispensable(retention_.next_surplus(segments_, now));
  for (size_t i = surplus - std::min(surplus, kMostDeferredSegments); i < next_surplus; ++i) {
    const Segment& segment = segments_[i];
    if (segment.number >= rewriting_since_ || retention_.expired(segment, now)) continue;
    const bool may_have_young = least_time > 0ms && now - segment.written < least_time;
    const uint64_t share =
        now - segment.written < ProtectedHistory::kTime ? protected_share_bytes() : 0;
    for (const auto& [source, rate] : options_.rates) {
      const EntryIndex& held = stream(source).held();
      const std::vector<RunOutline> runs = held.runs_in(segment.number);
      if (runs.empty()) continue;
      const Index young =
          std::min(may_have_young ? first_young(source, rate, least_time, runs) : runs.back().end(),
                   protected_.first(source, share).value_or(runs.back().end()));
      const Index promised = std::min(young, first_in_share(source, runs));
      const Index lacked = first_for_neighbours(source, runs);
      for (const RunOutline& run : runs) {
        const Index first = std::max(run.first, std::min(promised, lacked));
        if (first >= run.end()) continue;
        rewrites_.push_back({source, segment.number, first, run.end(), std::min(young, lacked)});
        first_written_[source].try_emplace(run.end() - 1, segment.written);
        has_urgent_rewrites_ |= promised < run.end() || i < surplus;
        going = std::min(going, i);
      }
    }
  }
  return going;
}

// Of times that are close together the latest counts, so that no entry goes early.
void SegmentedLog::record_age_of_copies() {
  const auto step = std::chrono::milliseconds(options_.limits.retain_age) / kAgesInLimit;
  if (step == 0ms) first_written_.clear();
  const auto step_of = [step](WallTime time) { return time.time_since_epoch() / step; };
  for (const auto& [source, times] : std::exchange(first_written_, {})) {
    for (const auto& [index, written] : times | std::views::reverse) {
      auto& kept = first_written_[source];
      if (kept.empty() || step_of(written) < step_of(kept.begin()->second)) kept[index] = written;
    }
  }
  if (!first_written_.empty()) pending_.add(first_written_record(first_written_));
}

// The next checkpoint records this. As in any trim, a source keeps its newest entry.
void SegmentedLog::trim_expired_copies(WallTime now) {
  for (auto& [source, times] : first_written_) {
    LoggedStream& from = streams_[source];
    times.erase(times.begin(), times.lower_bound(from.facts().first));
    Index last;
    for (const auto& [index, written] : times) {
      if (retention_.expired(written, now)) last = std::min(index, from.held().highest() - 1);
    }
    if (!from.held().holds(last)) continue;
    // An entry that has since filled a hole below may have the only copy of some state.
    if (options_.keep_from && last >= options_.keep_from(source)) continue;
    if (options_.held_from && last >= options_.held_from(source)) continue;
    const std::optional<Location> page = from.held().missing_page(last);
    if (!page || reader_.load_page(segments_, *page, from.held())) from.trim_through(last);
  }
}

// An entry does not say when it was published. But it is older than `time` if more has followed it
// than its source may send in that time. The answer is exact only among these runs.
Index SegmentedLog::first_young(Source source, SourceRate rate, std::chrono::milliseconds time,
                                std::span<const RunOutline> runs) {
  EntryIndex& held = streams_[source].held();
  const double seconds = (time + SourceRate::kBurst) / 1.0s;
  const auto most_entries = static_cast<uint64_t>(seconds * rate.full_entries_per_s()) + 1;
  const double most_bytes =
      seconds * rate.bytes_per_s + kIndexOverheadBytes * most_entries + kMaxEntryBytes;
  Index& old_before = old_before_[source];
  if (held.highest().value > most_entries) {
    old_before = std::max(old_before, held.highest() - most_entries);
  }
  if (runs.back().end() <= old_before) return old_before;
  const Index lowest = std::max(old_before, runs.front().first);
  const Index first = first_within(source, most_bytes, lowest);
  if (first > lowest) old_before = first;
  return first;
}

// Past the end of the stream if this log keeps no entry for being unsettled.
Index SegmentedLog::first_unsettled(Source source) const {
  const bool keeps_any =
      options_.settled && retention_.unsettled_share_bytes(options_.rates.size()) > 0;
  return (keeps_any ? options_.settled(source) : stream(source).held().highest()) + 1;
}

// A source's share holds the newest of its unsettled entries. The answer is exact only among these
// runs.
Index SegmentedLog::first_in_share(Source source, std::span<const RunOutline> runs) {
  Index& over_before = over_share_before_[source];
  const Index lowest = std::max({over_before, first_unsettled(source), runs.front().first});
  if (runs.back().end() <= lowest) return lowest;
  const uint64_t share = retention_.unsettled_share_bytes(options_.rates.size());
  const Index first = first_within(source, static_cast<double>(share), lowest);
  if (first > lowest) over_before = first;
  return first;
}

// The newest that fit in the source's share are kept even if one neighbour lacks more, since
// another may lack only those. With nothing to keep, the answer is the end of these runs.
Index SegmentedLog::first_for_neighbours(Source source, std::span<const RunOutline> runs) {
  const std::optional<Index> lacked = lacked_by_neighbours_[source];
  const uint64_t share = retention_.lacked_share_bytes(options_.rates.size());
  if (!lacked || *lacked >= runs.back().end() || share == 0) return runs.back().end();
  return first_within(source, static_cast<double>(share), std::max(*lacked, runs.front().first));
}

// The first entry, from `lowest` on, that no more than `bytes` of its source have followed.
Index SegmentedLog::first_within(Source source, double bytes, Index lowest) {
  EntryIndex& held = streams_[source].held();
  std::optional<Location> unreadable;
  for (Index index = held.highest(); index > lowest; index = index - 1) {
    const std::optional<Location> page = held.missing_page(index);
    if (page && page != unreadable && !reader_.load_page(segments_, *page, held)) unreadable = page;
    bytes -= held.find(index).value_or(Location()).max_bytes;
    if (bytes < 0) return index;
  }
  return lowest;
}

bool SegmentedLog::has_unsettled_in_oldest(size_t count) const {
  return std::ranges::any_of(options_.rates, [&](const auto& each) {
    const EntryIndex& held = stream(each.first).held();
    return held.highest_in_segments_before(segments_[count].number) >= first_unsettled(each.first);
  });
}

// Like an entry for a hole, a copy takes the original's place once it is durable.
void SegmentedLog::rewrite_piece() {
  if (rewrites_.empty() || stopping_) return;
  const Source first_source = rewrites_.front().source;
  if (backlog_.is_used_up(first_source, backlog_bytes())) return;
  const uint64_t most_bytes =
      std::min(kMostPieceBytes, retention_.segment_bytes() / kPiecesInSegment);
  for (uint64_t bytes = 0; !rewrites_.empty() && bytes < most_bytes;) {
    auto& [source, segment, next, end, kept] = rewrites_.front();
    // At a start nothing is known to be settled, but that changes within a few round trips.
    next = std::clamp(std::min(kept, first_unsettled(source)), next, end);
    const EntryIndex& held = stream(source).held();
    std::vector<EntryPtr> entries;
    while (next < end && bytes < most_bytes) {
      const Index index = std::exchange(next, next + 1);
      bytes += kRecordOverheadBytes;
      const bool is_there = held.holds(index) && held.segment_of(index) == segment;
      EntryPtr entry = is_there ? read(source, index) : nullptr;
      if (!entry) break;
      bytes += entry->bytes().size();
      rewritten_bytes_ += entry->bytes().size();
      entries.push_back(std::move(entry));
    }
    if (!entries.empty()) restore(std::move(entries));
    if (next == end) rewrites_.pop_front();
  }
  // A commit must follow even if nothing could be read, or the rest would wait.
  if (written_ == durable_) wake_readers(first_source);
}

}  // namespace toruscast

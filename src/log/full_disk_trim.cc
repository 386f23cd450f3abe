// Makes room on a disk that has filled under a running log. Every other trim waits for a commit,
// which is what cannot be written now. So this one deletes as a start on a full disk does: it
// leaves a mark, and spares each segment that the next start would need.
#include "log/segmented_log.h"

namespace toruscast {
namespace {

// A trim may free nothing, as under a snapshot, and must not then take all the history at once.
constexpr Duration kForcedTrimInterval = 1s;
// The last segment may be unproven, and a start then goes back to the one before it.
constexpr size_t kSegmentsLeft = 2;
constexpr uint64_t kDispensableChecksInASegment = 16;

}  // namespace

void SegmentedLog::note_full_disk() {
  note_free_bytes(0, disk_bytes());
  wants_forced_trim_ = true;
}

// A value that has no file is dispensable once its key has a newer one. But that one may be in the
// very commit which finds no room, so a forced trim goes by what was true before.
void SegmentedLog::note_dispensable() {
  if (options_.limits.retain_bytes == 0 || next_dispensable_) return;
  next_dispensable_check_ =
      committed_bytes_ + retention_.segment_bytes() / kDispensableChecksInASegment;
  const SegmentNumber before = segments_[without_unsaved_state(segments_.size() - 1)].number;
  if (written_ == durable_) {
    dispensable_before_ = before;
  } else {
    next_dispensable_ = {before, written_};
  }
}

// Whether a start would find some source's newest entry in this segment.
bool SegmentedLog::has_durable_newest(SegmentNumber number) const {
  return std::ranges::any_of(streams_, [&](const auto& each) {
    const EntryIndex& held = each.second.held();
    const Index last = held.highest_in_segments_before(number + 1);
    const Index end = each.second.delivered.next;
    return last > Index() && held.segment_of(last) == number &&
           held.first_held(last + 1).value_or(end) >= end;
  });
}

// A job may well have filled their disks too.
bool SegmentedLog::is_lacked_by_neighbours(SegmentNumber number) const {
  return std::ranges::any_of(lacked_by_neighbours_, [&](const auto& each) {
    const auto& [source, lacked] = each;
    return lacked && stream(source).held().highest_in_segments_before(number + 1) >= *lacked;
  });
}

// Forgets the surplus segments, or else the oldest, and returns those that may be deleted at once.
// The others go with the next opening.
std::set<SegmentNumber> SegmentedLog::take_forced_trim(WallTime now) {
  if (options_.limits.retain_bytes == 0 || now < next_forced_trim_) return {};
  note_dispensable();
  const size_t most = dispensable(segments_.size() - std::min(segments_.size(), kSegmentsLeft));
  const size_t surplus = retention_.surplus(segments_, now);
  std::set<SegmentNumber> going;
  size_t count = 0;
  for (size_t i = 0; i < most && (i < surplus || going.empty()); ++i) {
    const SegmentNumber number = segments_[i].number;
    if (number >= dispensable_before_ || has_unsettled_in_oldest(i + 1) ||
        is_lacked_by_neighbours(number)) {
      break;
    }
    if (has_durable_newest(number)) continue;
    going.insert(number);
    count = i + 1;
  }
  if (going.empty()) return {};
  next_forced_trim_ = now + kForcedTrimInterval;
  for (const EntryPtr& entry : forget_oldest(count)) {
    carry(entry);
    ++written_;
  }
  return going;
}

}  // namespace toruscast

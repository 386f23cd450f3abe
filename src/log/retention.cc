#include "log/retention.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr uint64_t kAssuredByDefaultBytes = 8192 * MiB;
constexpr uint64_t kFreePartOfDisk = 5;
constexpr uint64_t kMinSegmentBytes = 4 * kBlockBytes;
// A limit on bytes or age is divided among at least this many segments.
constexpr int kSegmentsInLimit = 8;
// A full disk never lowers the limit on bytes below this many segments. Two of them are history.
constexpr int kFewestSegmentsInLimit = 4;
// However small segments are, one takes three commits before the next begins, and what that one
// trims is deleted only after two more. A commit has two thirds of the backlog, or a little more.
constexpr uint64_t kOverrunBytes = 4 * kLogBacklogBytes;
// However small segments are, one may take this much before entries wait for the next. That wait
// takes several syncs, which would otherwise come with every few entries.
constexpr uint64_t kLeastClosedBytes = 512 * KiB;
// The entry that fills a segment ends at most this far past the offset at which it was admitted.
constexpr uint64_t kLastEntryBytes = kMaxEntryBytes + kMostEntryPaddingBytes;
// An audit of a damaged segment holds a slot for each of its entries.
constexpr uint64_t kMaxSegmentEntries = 256 * 1024;
// The limit on entries is sure to leave this many.
constexpr uint64_t kKeptEntries = kMaxIndexedEntries - kMaxSegmentEntries;
// The shares for unsettled entries add up to this part of the log at most. While nothing settles,
// they may all be written again in each pass through it.
constexpr double kUnsettledPart = 5.0 / 16;
constexpr uint64_t kMaxUnsettledShareBytes = 64 * MiB;
// In a flood, one part in this many of the log may be written again in each pass through it.
constexpr uint64_t kProtectedPartOfLog = 4;
constexpr uint64_t kLeastProtectedShareBytes = 16 * MiB;

static_assert(kMostEntryPaddingBytes == 3 * kBlockBytes);

}  // namespace

Retention::Retention(const LogLimits& limits)
    : limits_(limits),
      configured_bytes_(limits.retain_bytes),
      assured_bytes_(limits.retain_bytes == LogLimits().retain_bytes ? kAssuredByDefaultBytes
                                                                     : limits.retain_bytes),
      target_bytes_(limits.retain_bytes) {
  uint64_t bytes = limits.segment_bytes;
  if (limits.retain_bytes) bytes = std::min(bytes, limits.retain_bytes / kSegmentsInLimit);
  segment_bytes_ = round_up_to_block(std::clamp(bytes, kMinSegmentBytes, kMaxSegmentBytes));
}

// One segment's worth stays free, for the state's files and for a segment that overruns. Small
// segments need more than that, as far as the disk can spare it.
uint64_t Retention::usable_bytes(uint64_t room_bytes) const {
  const uint64_t to_spare = (room_bytes - std::min<uint64_t>(room_bytes, kLogBacklogBytes)) / 2;
  const uint64_t free = std::max(segment_bytes_, std::min(kOverrunBytes, to_spare));
  return room_bytes - std::min(room_bytes, free);
}

// A log with no limit on bytes is an archive, and stays without one.
void Retention::fit_to_disk(uint64_t room_bytes) {
  const uint64_t usable = usable_bytes(room_bytes);
  limits_.retain_bytes =
      std::min(configured_bytes_, std::max(usable, kFewestSegmentsInLimit * segment_bytes_));
  const uint64_t to_spare = usable - std::min(usable, disk_size_bytes_ / kFreePartOfDisk);
  target_bytes_ = std::clamp(to_spare, least_limit(), limits_.retain_bytes);
}

bool Retention::is_near_end_of_room(uint64_t bytes, uint64_t room_bytes) const {
  return bytes + 3 * segment_bytes_ + kOverrunBytes > room_bytes;
}

bool Retention::is_full(const Segment& last, uint32_t opening_bytes, uint32_t group_bytes) const {
  // With a long chain staged, a new segment could be full as soon as it opened.
  const uint64_t room = std::max<uint64_t>(segment_bytes_, 2 * opening_bytes);
  return last.bytes + group_bytes > room || last.entries >= kMaxSegmentEntries;
}

// A segment goes on taking commits until the next is prepared. That must neither take the log past
// its limit, nor make one trim cost more of the history than least_history_bytes() allows for.
uint64_t Retention::closing_offset(const Segment& last, uint32_t opening_bytes,
                                   uint64_t disk_bytes) const {
  const uint64_t limit = limits_.retain_bytes;
  if (limit == 0) return UINT64_MAX;
  const uint64_t to_spare = limit - std::min(limit, disk_bytes + segment_bytes_);
  const uint64_t overrun = std::min(limit / kSegmentsInLimit, last.bytes + to_spare);
  return std::max({segment_bytes_, overrun, kLeastClosedBytes, uint64_t{opening_bytes} * 3 / 2}) -
         kLastEntryBytes;
}

// All logs fill at the same rate, and those that share a device should not all prepare at once. So
// the segment's salt, which is random, picks a point between a half and three quarters.
bool Retention::is_well_filled(const Segment& last) const {
  return last.bytes >= segment_bytes_ / 2 + last.salt % (segment_bytes_ / 4) ||
         2 * last.entries >= kMaxSegmentEntries;
}

bool Retention::has_spanned_its_share(WallTime began, WallTime now) const {
  const auto share = std::chrono::milliseconds(limits_.retain_age) / kSegmentsInLimit;
  return limits_.retain_age > 0s && (now - began) / 1ms >= share.count();
}

bool Retention::has_expired_segment(const Segments& segments, WallTime now) const {
  return segments.size() > 1 && expired(segments.front(), now);
}

size_t Retention::surplus(const Segments& segments, WallTime now) const {
  return surplus(segments, usage(segments), now);
}

size_t Retention::next_surplus(const Segments& segments, WallTime now) const {
  const auto [bytes, entries] = usage(segments);
  return surplus(segments, {bytes + segment_bytes_, entries}, now);
}

size_t Retention::surplus(const Segments& segments, Usage used, WallTime now) const {
  auto [bytes, entries] = used;
  size_t count = 0;
  for (const Segment& oldest : segments) {
    // A target that has fallen is met bit by bit, or unsettled entries could not be rewritten
    // first.
    const uint64_t limit = count < kMostDeferredSegments ? target_bytes_ : limits_.retain_bytes;
    const bool too_much = (limit && bytes > limit) || entries > kMaxIndexedEntries;
    // The last segment may hold entries that no subscriber could yet have seen.
    if (!expired(oldest, now) && (!too_much || &oldest == &segments.back())) break;
    bytes -= oldest.bytes;
    entries -= oldest.entries;
    ++count;
  }
  return count;
}

size_t Retention::before_scanned_end(const Segments& segments) const {
  size_t count = segments.size();
  for (uint64_t bytes = 0; count > 0 && bytes < limits_.scanned_bytes;) {
    bytes += segments[--count].bytes;
  }
  return count;
}

uint64_t Retention::most_segments() const {
  const uint64_t indexed_bytes = kMaxIndexedEntries * (kMaxEntryBytes + 3 * kBlockBytes);
  const uint64_t bytes =
      std::min(limits_.retain_bytes ? limits_.retain_bytes : UINT64_MAX, indexed_bytes);
  return bytes / segment_bytes_ + kSegmentsInLimit;
}

double Retention::share_used(const Segments& segments) const {
  return segments.empty() ? 0 : share_used_since(segments, segments.front().number, 0);
}

double Retention::share_used_since(const Segments& segments, SegmentNumber number,
                                   uint32_t offset) const {
  const auto first = std::ranges::lower_bound(segments, number, {}, &Segment::number);
  if (first == segments.end()) return 0;
  const double part_before = std::min(1.0, offset / std::max<double>(1, first->bytes));
  double bytes = -part_before * first->bytes;
  double entries = -part_before * first->entries;
  for (auto segment = first; segment != segments.end(); ++segment) {
    bytes += segment->bytes;
    entries += segment->entries;
  }
  double share = entries / kMaxIndexedEntries;
  if (limits_.retain_bytes) {
    const double reserved = 2.0 * segment_bytes_;
    share = std::max(share, bytes / std::max(1.0, target_bytes_ - reserved));
  }
  if (limits_.retain_age > 0s) {
    const auto span = segments.back().written - first->written;
    share = std::max(share, 1.0 * span / limits_.retain_age);
  }
  return share;
}

bool Retention::is_half_used(const Segments& segments, WallTime now) const {
  if (segments.empty()) return false;
  const auto [bytes, entries] = usage(segments);
  const auto age_s = (now - segments.front().written) / 1s;
  return (limits_.retain_bytes && 2 * bytes >= target_bytes_) ||
         (limits_.retain_age > 0s && 2 * age_s >= limits_.retain_age.count()) ||
         2 * entries >= kMaxIndexedEntries;
}

// Three segments do not count: the open one, a spare, and the one that a trim takes. They are more
// than three eighths of the limit if the disk has lowered it.
uint64_t Retention::least_history_bytes() const {
  constexpr uint64_t kIndexedBytes = kKeptEntries * kMostEntryPaddingBytes;
  if (limits_.retain_bytes == 0) return kIndexedBytes;
  const uint64_t segment = std::max(segment_bytes_, least_limit() / kSegmentsInLimit);
  return std::min(kIndexedBytes, least_limit() - std::min(least_limit(), 3 * segment));
}

// docs/guide/rate-limits.md explains each term.
std::chrono::milliseconds Retention::least_time(SourceRate total) const {
  double seconds = kKeptEntries / std::max<double>(1, total.entries_per_s);
  if (limits_.retain_bytes) {
    const double written_per_s =
        total.bytes_per_s + double(kMostEntryPaddingBytes) * total.entries_per_s;
    seconds = std::min(seconds, sure_bytes() / std::max(1.0, written_per_s));
  }
  auto time = std::chrono::floor<std::chrono::milliseconds>(seconds * 1.0s - SourceRate::kBurst);
  if (limits_.retain_age > 0s) time = std::min<std::chrono::milliseconds>(time, limits_.retain_age);
  return std::max(time, 0ms);
}

// What the limit on bytes leaves beside the segments and the backlog that are on their way. It is
// negative in a very small log.
double Retention::sure_bytes() const {
  return double(least_limit()) - 4.0 * segment_bytes_ - kLogBacklogBytes;
}

uint64_t Retention::unsettled_share_bytes(size_t sources) const {
  if (limits_.retain_bytes == 0) return kMaxUnsettledShareBytes;
  const double share = std::max(0.0, sure_bytes()) * kUnsettledPart / std::max<double>(1, sources);
  return std::min(kMaxUnsettledShareBytes, static_cast<uint64_t>(share));
}

// Back-pressure lets a node lack as much.
uint64_t Retention::lacked_share_bytes(size_t sources) const {
  if (sure_bytes() <= 0) return 0;
  return std::min(kMaxUnsettledShareBytes,
                  least_history_bytes() / 2 / std::max<size_t>(1, sources));
}

uint64_t Retention::protected_share_bytes(size_t sources) const {
  const uint64_t share = target_bytes_ / kProtectedPartOfLog / std::max<size_t>(1, sources);
  return share >= kLeastProtectedShareBytes ? share : 0;
}

Retention::Usage Retention::usage(const Segments& segments) const {
  Usage total;
  uint64_t largest = 0;
  for (const Segment& segment : segments) {
    total.bytes += segment.bytes;
    total.entries += segment.entries;
    largest = std::max<uint64_t>(largest, segment.bytes);
  }
  // The new segment and a spare count too. Small segments may overrun, as the earlier ones have.
  total.bytes +=
      2 * std::max(segment_bytes_,
                   std::min({largest, least_limit() / kSegmentsInLimit, 2 * kMaxProposedBytes}));
  return total;
}

bool Retention::expired(const Segment& segment, WallTime now) const {
  return expired(segment.written, now) && !(is_held_ && is_held_(segment));
}

bool Retention::expired(WallTime written, WallTime now) const {
  return limits_.retain_age > 0s && (now - written) / 1s >= limits_.retain_age.count();
}

RetentionClock::RetentionClock(const SegmentHeader& newest, const LogLimits& limits,
                               WallTime callers_now) {
  const auto most = std::chrono::milliseconds(limits.retain_age) / kSegmentsInLimit;
  const auto elapsed =
      std::chrono::floor<std::chrono::milliseconds>(callers_now - newest.began_by_caller);
  offset_ = newest.began + std::clamp(elapsed, 0ms, most) - callers_now;
}

}  // namespace toruscast

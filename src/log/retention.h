// When to begin a new segment, and which old ones to give up then.
#pragma once

#include "base/source_rate.h"
#include "log/log.h"
#include "log/segment.h"

namespace toruscast {

// Past this the log trims, whatever its limits. That bounds the part of the index that is in
// memory. It is over an hour of 3,000 entries a second.
constexpr uint64_t kMaxIndexedEntries = 11'200'000;
// A segment may be surplus before it has been rewritten, if the last one overran or the node
// restarted. More than this many are so only when the limit has fallen.
constexpr size_t kMostDeferredSegments = 2;

// The default limit on bytes is not an operator's choice, so it must suit any disk. Only its first
// 8 GiB are assured. The log takes the rest as far as a fifth of the disk stays free, and no
// promise rests on that part.
class Retention {
 public:
  explicit Retention(const LogLimits& limits);

  // As configured, but small enough that trimming one segment takes only a small part of the log.
  uint64_t segment_bytes() const { return segment_bytes_; }

  // A segment for which this holds does not expire, and so neither does a later one.
  void set_hold(std::function<bool(const Segment&)> is_held) { is_held_ = std::move(is_held); }
  void set_disk_size(uint64_t bytes) { disk_size_bytes_ = bytes; }
  // The log's files could grow to `room_bytes` before the disk is full. If the limit on bytes is
  // too high for that, a lower one counts until the next call.
  void fit_to_disk(uint64_t room_bytes);
  // How much of that room the files may take.
  uint64_t usable_bytes(uint64_t room_bytes) const;
  bool is_limited_by_disk() const { return limits_.retain_bytes < assured_bytes_; }
  bool exceeds_disk_limit(uint64_t bytes) const {
    return limits_.retain_bytes < configured_bytes_ && bytes > limits_.retain_bytes;
  }
  // Whether files of this size could outgrow that room if only one or two trims were missed.
  bool is_near_end_of_room(uint64_t bytes, uint64_t room_bytes) const;

  // Whether the last segment, which opened with `opening_bytes` and has just taken a group of
  // `group_bytes`, should be closed.
  bool is_full(const Segment& last, uint32_t opening_bytes, uint32_t group_bytes) const;
  // The offset from which that segment should take no more entries, if the files have `disk_bytes`.
  uint64_t closing_offset(const Segment& last, uint32_t opening_bytes, uint64_t disk_bytes) const;
  // Whether it is time to prepare the next one.
  bool is_well_filled(const Segment& last) const;
  // Whether a segment that began at `began` has had its share of the limit on age.
  bool has_spanned_its_share(WallTime began, WallTime now) const;
  // Whether a segment before the last is past the limit on age.
  bool has_expired_segment(const Segments& segments, WallTime now) const;
  // How many of the oldest segments should go, now that a new one will follow these.
  size_t surplus(const Segments& segments, WallTime now) const;
  // How many will have to go by the time that the new one is full.
  size_t next_surplus(const Segments& segments, WallTime now) const;
  // The share of its history that the log holds by now, by the nearest of its limits.
  double share_used(const Segments& segments) const;
  // The same for what follows this offset in one of the segments.
  double share_used_since(const Segments& segments, SegmentNumber number, uint32_t offset) const;
  // Whether the log has come half way to any of its limits.
  bool is_half_used(const Segments& segments, WallTime now) const;

  // How many of the oldest segments lie wholly before the end that every start scans.
  size_t before_scanned_end(const Segments& segments) const;

  // The most segments that it keeps, leaving out those that damage or their age has cut short.
  uint64_t most_segments() const;
  // What the limits on bytes and on entries are sure to leave as history, if each entry is counted
  // with kMostEntryPaddingBytes.
  uint64_t least_history_bytes() const;
  // How much history the log keeps even if its sources together always send at `total`.
  std::chrono::milliseconds least_time(SourceRate total) const;
  // How much each of so many sources may keep past its turn because it is not settled.
  uint64_t unsettled_share_bytes(size_t sources) const;
  // The same for entries that a neighbour lacks.
  uint64_t lacked_share_bytes(size_t sources) const;
  // And for recent ones, or 0 if the log is too short for that to be worth its writes.
  uint64_t protected_share_bytes(size_t sources) const;
  bool expired(const Segment& segment, WallTime now) const;
  bool expired(WallTime written, WallTime now) const;

 private:
  struct Usage {
    uint64_t bytes = 0;
    uint64_t entries = 0;
  };
  Usage usage(const Segments& segments) const;
  size_t surplus(const Segments& segments, Usage used, WallTime now) const;
  double sure_bytes() const;
  uint64_t least_limit() const { return std::min(limits_.retain_bytes, assured_bytes_); }

  LogLimits limits_;
  std::function<bool(const Segment&)> is_held_;
  uint64_t configured_bytes_;
  uint64_t assured_bytes_;
  uint64_t target_bytes_;  // The size that the log aims at, from least_limit() to its limit.
  uint64_t disk_size_bytes_ = 0;
  uint64_t segment_bytes_;
};

// The clock by which segments age. While the node runs, it keeps pace with the caller's clock,
// which must not jump. Across a restart only the system's clock can tell how much time has passed,
// and it may have been set meanwhile. So that interval counts for no less than nothing, and for no
// more than the time that one segment spans.
class RetentionClock {
 public:
  RetentionClock() = default;
  // Goes on from the newest segment of an earlier run.
  RetentionClock(const SegmentHeader& newest, const LogLimits& limits, WallTime callers_now);

  WallTime from_callers(WallTime time) const { return time + offset_; }
  WallTime to_callers(WallTime time) const { return time - offset_; }

 private:
  WallTime::duration offset_{};
};

}  // namespace toruscast

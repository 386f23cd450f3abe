// When to begin a new segment, and which old ones to give up then.
#pragma once

#include "broadcast/settings.h"
#include "log/log.h"
#include "log/segment.h"

namespace toruscast {

// Past this the log trims, whatever its limits. That bounds the part of the index that is in
// memory.
constexpr uint64_t kMaxIndexedEntries = 2 * 1024 * 1024;

class Retention {
 public:
  explicit Retention(const LogLimits& limits);

  // As configured, but small enough that trimming one segment takes only a small part of the log.
  uint64_t segment_bytes() const { return segment_bytes_; }

  // Whether the last segment, which opened with `opening_bytes` and has just taken a group of
  // `group_bytes`, should be closed.
  bool is_full(const Segment& last, uint32_t opening_bytes, uint32_t group_bytes) const;
  // Whether it is time to prepare the next one.
  bool is_well_filled(const Segment& last) const;
  // Whether age calls for closing the last segment, which began at `began`.
  bool is_due(const Segments& segments, WallTime began, WallTime now) const;
  // How many of the oldest segments should go, now that a new one will follow these.
  size_t surplus(const Segments& segments, WallTime now) const;
  // Whether the log has come half way to any of its limits.
  bool is_half_used(const Segments& segments, WallTime now) const;

  // The most segments that it keeps, leaving out those that a restart or their age has cut short.
  uint64_t most_segments() const;
  // How much history the log keeps even if its sources together always send at `total`.
  std::chrono::milliseconds least_time(SourceRate total) const;

 private:
  struct Usage {
    uint64_t bytes = 0;
    uint64_t entries = 0;
  };
  Usage usage(const Segments& segments) const;
  bool expired(const Segment& segment, WallTime now) const;

  LogLimits limits_;
  uint64_t segment_bytes_;
};

}  // namespace toruscast

// Reads the log in the background, to find damage while the neighbours still keep the entries.
#pragma once

#include <set>

#include "log/entry_index.h"
#include "log/log.h"
#include "log/segment.h"

namespace toruscast {

// Checks one segment. It reads a slice at a time, on the chores' thread, and nothing else may use
// it meanwhile.
class SegmentAudit {
 public:
  // `segment.bytes` must be on disk. A routine audit only looks for damage. One that `lists` also
  // finds out which entries and pages are intact, which takes memory for each.
  SegmentAudit(const Segment& segment, bool lists) : segment_(segment), lists_(lists) {}

  void set_slice_bytes(uint64_t bytes) { slice_bytes_ = bytes; }
  void read_more(Disk& disk);

  SegmentNumber number() const { return segment_.number; }
  bool lists() const { return lists_; }
  uint32_t offset() const { return offset_; }
  bool is_complete() const { return offset_ >= segment_.bytes; }
  // The last slice read nothing, because the file could not be opened for now.
  bool is_held_up() const { return is_held_up_; }

  bool found_damage() const { return found_damage_; }
  const EntryIndex& intact(Source source) const;
  bool has_intact_page(uint32_t offset) const { return intact_pages_.contains(offset); }

 private:
  bool check_headers(File& file);
  bool note_record(const RecordView& record, uint32_t offset);

  const Segment segment_;
  const bool lists_;
  uint64_t slice_bytes_ = 0;
  uint32_t offset_ = 0;
  bool is_held_up_ = false;
  bool found_damage_ = false;
  std::map<Source, EntryIndex> intact_;
  std::set<uint32_t> intact_pages_;
  // The last staged record of each entry to which no reference has come yet.
  std::map<std::pair<Source, Index>, std::pair<EntryLabel, Location>> staged_;
};

// Decides which segment is audited when. The routine passes go from the newest segment to the
// oldest, at a slice a second. A segment in which a read has met damage comes first, and is read
// at the disk's own speed: damage seldom comes alone, and a reader is waiting.
class Scrubber {
 public:
  explicit Scrubber(const LogLimits& limits)
      : bytes_per_s_(limits.scrub_bytes_per_s), interval_(limits.scrub_interval) {}

  void start(WallTime now) { pass_began_ = measured_at_ = now; }
  // Routine slices are small while commits need the disk. That is when one has been under way for
  // long, or when they write more than the scrub reads, so that no pass could keep up anyway.
  void note_commits(uint64_t committed_bytes, std::optional<WallTime> under_way_since,
                    WallTime now);
  // Has the intact entries of the segment listed, as soon as no more will be written to it.
  void hurry(SegmentNumber number) { urgent_.insert(number); }

  // The audit of which a slice should be read now, or null. Call finish_slice() after that.
  std::shared_ptr<SegmentAudit> begin_slice(const Segments& segments, Location durable_end,
                                            WallTime now);
  void finish_slice();

  uint64_t bytes_read() const { return bytes_read_; }
  uint64_t passes() const { return passes_; }

 private:
  void choose_urgent(const Segments& segments, Location durable_end);
  void choose_routine(const Segments& segments, Location durable_end, WallTime now);

  const uint64_t bytes_per_s_;
  const std::chrono::seconds interval_;

  std::shared_ptr<SegmentAudit> audit_;  // the one under way
  bool is_urgent_ = false;
  uint32_t slice_from_ = 0;
  WallTime slice_began_;
  std::set<SegmentNumber> urgent_;
  // During a pass: it has yet to audit the segments before this one.
  std::optional<SegmentNumber> pass_until_;
  WallTime pass_began_;

  WallTime measured_at_;
  uint64_t committed_then_ = 0;
  WallTime gives_way_until_;

  uint64_t bytes_read_ = 0;
  uint64_t passes_ = 0;
};

}  // namespace toruscast

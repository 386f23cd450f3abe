// The log as the event loop's thread sees it. It plans commits for a SegmentWriter to carry out,
// and chores for a SegmentManager.
#pragma once

#include "base/prefetch.h"
#include "log/backlog.h"
#include "log/commit_caching.h"
#include "log/entry_cache.h"
#include "log/id_snapshots.h"
#include "log/protected_history.h"
#include "log/recovery.h"
#include "log/retention.h"
#include "log/scrubber.h"
#include "log/segment_manager.h"
#include "log/segment_reader.h"
#include "log/segment_writer.h"
#include "log/staged_places.h"

namespace toruscast {

class SegmentedLog final : public Log {
 public:
  // Read-only until start().
  SegmentedLog(Disk& disk, LogOptions options, Recovered recovered, IdSnapshots ids);
  // Makes all that was recovered durable, and resumes the last segment or begins a new one.
  Result<> start(const Listing& listing, const std::optional<SegmentHeader>& resumable,
                 WallTime now);

  Index next(Source source) const override { return stream(source).next(); }
  Index high_water_mark(Source source) const override { return stream(source).high_water_mark(); }
  Index floor(Source source) const override { return stream(source).floor(); }
  EntryPtr read(Source source, Index index) override;
  bool is_at_hand(Source source, Index index) override;
  bool is_at_hand_in_stream(Source source, Index index, int stride) override;
  EntryPtr newest(Source source) const override { return stream(source).newest(); }
  Index durable_next(Source source) const override { return stream(source).delivered.next; }
  Seq delivered(Source source) const override { return stream(source).delivered.last_seq; }
  void append(EntryPtr entry) override;
  void skip_to(Source source, Index index) override;

  const std::vector<Hole>& holes(Source source) const override { return stream(source).holes(); }
  uint64_t damage_events() const override { return damage_events_; }
  void leap_to(Source source, Index index) override;
  void restore(std::vector<EntryPtr> entries) override;
  void give_up(Source source, Index from) override;

  AcceptorState acceptor_state(Source source) const override {
    return stream(source).facts().acceptor;
  }
  void set_acceptor_state(Source source, AcceptorState acceptor) override;
  EntryId certified(Source source) const override { return stream(source).certified; }
  void set_certified(Source source, EntryId entry) override;
  const std::deque<StagedEntry>& staged(Source source) const override {
    return stream(source).staged();
  }
  const std::map<Index, EntryPtr>& leapt_over(Source source) const override {
    return stream(source).leapt_over();
  }
  void stage(StagedEntry staged) override;

  IdHistory& id_history(Source source) override { return ids_.history(source); }

  void prefetch(Source source) const override { streams_.prefetch(source); }
  void prefetch_for_append(Source source) const override;
  void add_to(WorkingSet& set) const override;

  Lsn written() const override { return written_; }
  Lsn durable() const override { return durable_; }
  double retention_used() const override { return retention_.share_used(segments_); }
  double retention_used_since(Source source, Index index) const override;
  void keep_for_neighbours(Source source, std::optional<Index> from) override {
    lacked_by_neighbours_[source] = from;
  }
  void will_read_from(Source source, std::optional<Index> from) override {
    cache_.want_from(source, from);
  }
  bool congested(Source source) const override {
    return waits_for_rewrites() || waits_for_state_ || is_segment_closed() || is_past_cap() ||
           backlog_.is_used_up(source, backlog_bytes());
  }

  std::unique_ptr<Commit> begin_commit(WallTime now) override;
  void finish_commit(std::unique_ptr<Commit> commit) override;
  const Delivery& last_delivery() const override { return last_delivery_; }
  std::unique_ptr<Commit> begin_chore(WallTime now) override;
  void finish_chore(std::unique_ptr<Commit> chore) override;
  Result<> check_files() const override;
  void seal() override { stopping_ = true; }
  void set_node_key_tag(uint32_t tag) override;

  std::vector<Source> sources() const override;
  EntryPtr read_next(std::span<const Cursor> cursors) override {
    return find_next(cursors, /*may_wait=*/true).entry;
  }
  NextEntry try_read_next(std::span<const Cursor> cursors) override {
    return find_next(cursors, /*may_wait=*/false);
  }
  SeqRange held_around(Source source, Seq seq) const override;
  std::optional<Seq> first_message_from(Source source, Seq seq) const override {
    return stream(source).held().first_message_from(seq);
  }
  NextEntry try_read_from(Source source, Index index) override;
  bool lacks_all_from(Cursor cursor) const override;
  const std::vector<std::string>& findings() const override { return findings_; }
  bool has_holes() const override;
  void give_up_newest(Source source) override { unserved_.insert(source); }
  std::vector<Loss> losses() const override;
  bool has_skip_between(Source source, Index before, Index after) const override;
  LogHealth health() const override;
  uint64_t disk_bytes() const override;
  bool is_limited_by_disk() const override { return retention_.is_limited_by_disk(); }
  bool waits_for_state() const override { return waits_for_state_; }
  void note_other_files(uint64_t free_bytes, WallTime now) override;
  void note_full_disk() override;
  bool is_making_room() const override;
  void set_cap(uint64_t bytes) override;
  void set_sources(const LogOptions& options) override;
  std::chrono::milliseconds least_retention() const override;
  uint64_t protected_share_bytes() const override;
  uint64_t least_history_bytes() const override { return retention_.least_history_bytes(); }
  uint64_t committed_bytes() const override { return committed_bytes_; }

 private:
  struct Place {
    EntryPtr in_memory;
    std::optional<Location> on_disk;
    std::optional<Location> missing_page;  // of the index, without which `on_disk` is not known
  };
  Place find(Source source, Index index) const;
  // The same, with the page loaded. Nothing while that would wait for the disk.
  std::optional<Place> try_find(Source source, Index index);
  void read_ahead_in_stream(Source source, Index index, int stride);
  NextEntry find_next(std::span<const Cursor> cursors, bool may_wait);
  bool load_page(Source source, Location page);
  void page_out_index(Source source);
  void place_pages(Source source, size_t slots_left);

  // A page of a source's index, on its way to the disk.
  struct PageOut {
    Source source;
    Index first;
    Location page;
  };

  // Entries for a hole, on their way to the disk.
  struct Restoration {
    std::vector<EntryPtr> entries;
    std::vector<Location> locations;
    Lsn written;
  };
  void finish_restorations();

  // These are in repair.cc.
  void note_unreadable_entry(Source source, Index index);
  void note_unreadable_page(Source source, Location page);
  void note_damage(SegmentNumber number);
  void apply_audit(const SegmentAudit& audit);
  void rebuild_run(Source source, const RunOutline& run, const EntryIndex& intact);
  void move_entry(const Entry& entry, Location location);
  void wake_readers(Source source);

  // Young or unsettled entries of one run, from `next` up to `end`, in a segment that the next roll
  // will trim.
  struct Rewrite {
    Source source;
    SegmentNumber segment;
    Index next;
    Index end;
    Index kept;  // those before this one need no copy once they are settled
  };
  // These are in rewrite.cc.
  size_t plan_rewrites(size_t surplus, WallTime now);
  Index first_young(Source source, SourceRate rate, std::chrono::milliseconds time,
                    std::span<const RunOutline> runs);
  Index first_unsettled(Source source) const;
  Index first_in_share(Source source, std::span<const RunOutline> runs);
  Index first_for_neighbours(Source source, std::span<const RunOutline> runs);
  Index first_within(Source source, double bytes, Index lowest);
  bool has_unsettled_in_oldest(size_t count) const;
  void rewrite_piece();
  void record_age_of_copies();
  void trim_expired_copies(WallTime now);
  bool waits_for_rewrites() const {
    return !rewrites_.empty() && (has_urgent_rewrites_ || appended_in_rewrite_ > rewritten_bytes_);
  }

  struct PlannedCommit;
  struct PlannedChore;

  const LoggedStream& stream(Source source) const {
    const LoggedStream* found = streams_.find(source);
    return found ? *found : unknown_stream_;
  }
  size_t backlog_bytes() const {
    return in_flight_bytes_ + pending_.size() + (written_ - durable_) * kRecordOverheadBytes;
  }
  // The last segment takes no more entries, so they wait for the next one.
  bool is_segment_closed() const { return pending_.end() >= closes_at_; }
  bool is_past_cap() const { return kept_bytes_ + grown_bytes_ + backlog_bytes() > cap_bytes_; }
  void choose_segment_end();
  void shrink_cache();
  Location write(Source source, Record record);
  Location write_decided(const EntryPtr& entry);
  Location place(Record record);
  void note_ids(const Entry& entry);

  Result<> prepare_directory(const Listing& listing, WallTime now);
  std::optional<SegmentFile> file_to_resume(const SegmentHeader& header, WallTime now) const;
  std::unique_ptr<PlannedCommit> plan_first_commit(WallTime now, bool is_full,
                                                   const std::optional<SegmentFile>& last);
  void resume_segment(const SegmentFile& last);
  std::unique_ptr<PlannedCommit> cut_commit();
  Result<> run_or_postpone(std::unique_ptr<Commit> commit);
  // These three are in full_disk_start.cc.
  Result<> make_room_for_opening(WallTime now);
  std::set<SegmentNumber> deletable_of(size_t count) const;
  Result<> save_state_of_surplus(WallTime now);

  // These are in full_disk_trim.cc.
  void note_dispensable();
  bool has_durable_newest(SegmentNumber number) const;
  bool is_lacked_by_neighbours(SegmentNumber number) const;
  std::set<SegmentNumber> take_forced_trim(WallTime now);

  void note_free_bytes(std::optional<uint64_t> free, uint64_t own_bytes);
  uint64_t spare_bytes_to_free(uint64_t own_bytes) const;
  uint64_t lent_by_state() const;
  void note_wait_for_state(WallTime now);
  bool is_disk_full() const;
  void note_durable(Location end);
  std::vector<SegmentNumber> take_unneeded_in_cache(WallTime now);
  bool is_roll_due(WallTime now) const;
  bool gather_batch(WallTime now);
  WriteBatch cut_batch();
  void roll(WallTime now);

  SegmentHeader next_header(WallTime now) const;
  void plan_opening(SegmentHeader& header, WallTime now, bool may_defer_trim);
  void add_summary(SegmentHeader& header);
  Checkpoint checkpoint() const;
  void add_checkpoint();
  void advance_scan_from();
  std::optional<SegmentNumber> last_to_save_ids_of(WallTime now) const;
  bool is_held(const Segment& segment) const;
  size_t dispensable(size_t count) const;
  size_t without_unsaved_ids(size_t count) const;
  size_t without_unsaved_state(size_t count) const;
  std::optional<SegmentNumber> last_soon_trimmed(WallTime now) const;
  size_t segments_to_trim(WallTime now) const;
  std::vector<EntryPtr> trim(WallTime now, bool may_defer);
  std::vector<EntryPtr> forget_oldest(size_t count);
  void carry(const EntryPtr& entry);
  size_t trimmable_without_opening(WallTime now) const;
  bool has_newest_in_oldest(const LoggedStream& stream, size_t count) const;
  bool plan_early_trim(WallTime now);
  std::set<SegmentNumber> take_early_trim(WallTime now);
  uint64_t salt_for(SegmentNumber number, WallTime now) const;

  Disk& disk_;
  LogOptions options_;
  Retention retention_;
  const RetentionClock clock_;  // the private functions take its time, and not the caller's
  const LoggedStream unknown_stream_;
  std::vector<std::string> findings_;

  Streams streams_;
  IdSnapshots ids_;
  StagedPlaces staged_places_;  // in the last segment
  EntryCache cache_;
  size_t newest_bytes_ = 0;  // of all streams
  std::deque<Restoration> restorations_;
  std::deque<PageOut> pages_out_;
  SegmentReader reader_;
  CommitCaching caching_;

  Scrubber scrubber_;
  std::set<Location> unreadable_pages_;  // until an audit has rebuilt their runs
  std::set<Source> unserved_;
  uint64_t damage_events_ = 0;
  uint64_t damaged_entries_ = 0;
  uint64_t skips_ = 0;

  Segments segments_;
  SegmentNumber last_number_;
  SegmentNumber scan_from_;  // the next start need not scan the segments before this one
  Location durable_end_;
  std::optional<SegmentFile> last_file_;  // for check_files(), since the writer's is the commit's
  uint32_t opening_bytes_ = 0;            // of the last segment
  uint64_t closes_at_ = UINT64_MAX;       // an offset in the last segment
  WallTime began_;                        // the last segment
  int64_t kept_bytes_ = 0;                // these two add up to the size of the files
  int64_t grown_bytes_ = 0;
  std::optional<uint64_t> room_bytes_;  // what the files may grow to, as last measured
  uint64_t cap_bytes_ = UINT64_MAX;
  bool waits_for_state_ = false;
  // The last segment that was due when that was found, and how far the commits had come.
  std::pair<SegmentNumber, uint64_t> last_state_check_;
  SegmentNumber room_from_;  // the segment whose opening is to make room for other files
  // Segments up to `last` are to make such room without an opening, once `written` is durable.
  struct EarlyTrim {
    SegmentNumber last;
    Lsn written;
  };
  std::optional<EarlyTrim> early_trim_;
  // For a disk that is full. Segments before `dispensable_before_` had no only copy of any state
  // when all that is now durable had been written. The next such bound waits for its commit.
  bool wants_forced_trim_ = false;
  WallTime next_forced_trim_;
  SegmentNumber dispensable_before_;
  std::optional<std::pair<SegmentNumber, Lsn>> next_dispensable_;
  uint64_t next_dispensable_check_ = 0;  // in committed bytes

  // A roll, step by step.
  std::optional<SegmentFile> prepared_;    // a chore has made the next file
  std::optional<SegmentFile> unopened_;    // its opening is in the pending group
  std::optional<SegmentHeader> unproven_;  // from then until a later group is durable
  std::optional<SegmentHeader> untidy_;    // a chore is to trim what came before
  std::shared_ptr<SegmentManager> manager_;
  bool doing_chore_ = false;
  bool saving_for_trim_ = false;  // the ids being saved include those that the next trim needs

  // All sources are congested() during a rewrite. But a liar can ask for entries to be kept, so if
  // it is only for the neighbours, as many bytes may be appended meanwhile as are rewritten.
  std::deque<Rewrite> rewrites_;
  bool has_urgent_rewrites_ = false;
  uint64_t rewritten_bytes_ = 0;  // these two since the rewrites were planned
  uint64_t appended_in_rewrite_ = 0;
  SourceMap<std::optional<Index>> lacked_by_neighbours_;
  SegmentNumber rewriting_since_;   // the segment in which that began
  bool has_deferred_trim_ = false;  // a surplus segment has stayed, and has the spare's room
  ProtectedHistory protected_;
  SourceMap<Index> old_before_;  // those entries are known to be past the least retention time
  SourceMap<Index> over_share_before_;  // and those to be outside their source's share
  FirstWritten first_written_;

  std::shared_ptr<SegmentWriter> writer_;   // shared with the commit, which may outlive the log
  std::optional<BlockBuffer> huge_buffer_;  // from a chore, on its way to the writer
  bool wants_huge_buffer_ = true;
  WriteBatch pending_;
  Lsn written_;
  Lsn durable_;
  bool committing_ = false;
  std::unique_ptr<Commit> postponed_;  // by a start that found no room for it
  bool is_starting_ = false;           // until the first commit, which has the manager, is finished
  WallTime commit_began_;
  size_t in_flight_bytes_ = 0;
  uint64_t committed_bytes_ = 0;
  BacklogShares backlog_;
  // Where the streams that the commit under way moves on will stand after it.
  std::vector<std::pair<Source, LoggedStream::Frontier>> frontiers_;
  Delivery last_delivery_;
  // Out of trimmed segments, each until its new place is durable.
  std::vector<std::pair<EntryPtr, Location>> carried_;
  std::optional<WallTime> seal_at_;  // unset while the last group needs no seal
  bool stopping_ = false;
};

}  // namespace toruscast

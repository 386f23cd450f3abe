// Plans the disk's work: commits, which entries wait for, and chores, which they do not.
#include "log/segmented_log.h"

namespace toruscast {
namespace {

// Damage to the last group looks like a torn write, so a quiet log follows it with an empty one.
constexpr auto kSealAfter = 1s;
// A log that has committed this much writes from a huge page, and may grow in steps. A quiet one
// saves the memory and the room.
constexpr uint64_t kBusyLogBytes = 4 * MiB;
constexpr uint64_t kGrowthStepBytes = 8 * MiB;

}  // namespace

Result<> with_advice(Result<> written) {
  if (written) return written;
  return fail(
      "the log could not be written ({}). If the disk is full, free some space and keep "
      "less of the log; otherwise check or replace the disk. Then start the node again",
      written.error());
}

struct SegmentedLog::PlannedCommit final : Commit, Overwrite {
  Result<> run() override {
    TRY(with_advice(first ? write_first() : writer->append(batch, grow_to_bytes, is_cached)));
    return confirm();
  }

  // Nothing waits yet, so a new segment's opening is synced before its file gets a name, and cannot
  // be torn. Each step is done only once, however often a later one lacks room.
  Result<> write_first() {
    auto& [manager, header, file, is_named, may_keep_spare] = *first;
    if (!file) {
      TRY(manager->take_file(header).map([this](SegmentFile taken) { first->file = taken; }));
      writer->begin(*file);
    }
    TRY(writer->append(batch));
    if (!is_named) TRY(manager->install(header.number));
    is_named = true;
    TRY(manager->close_before(header.number));
    return manager->tidy(header, may_keep_spare);
  }

  // A write that lengthens a file cannot be asynchronous, so it makes room for its successors.
  Overwrite* as_overwrite() override {
    if (first) return nullptr;
    if (!is_cached && writer->only_overwrites(batch)) return this;
    grow_to_bytes = std::min(batch.end() + kGrowthStepBytes, longest_file_bytes);
    return nullptr;
  }
  SyncedWrite encode() override { return writer->encode(batch); }

  Result<> confirm() override {
    synced_at = std::chrono::system_clock::now();
    // After the sync, so that success proves that the file was still there with the group in it.
    // planted: commit-to-a-vanished-segment
    TRY(check_in_place(writer->segment()));
    succeeded = true;
    return {};
  }

  // What a start does to the directory round its first group.
  struct First {
    std::shared_ptr<SegmentManager> manager;
    SegmentHeader header;
    std::optional<SegmentFile> file;
    bool is_named = false;
    bool may_keep_spare = true;
  };

  std::optional<First> first;
  std::shared_ptr<SegmentWriter> writer;
  bool begins_segment = false;
  bool is_cached = false;
  SegmentNumber segment;
  WriteBatch batch;
  uint64_t longest_file_bytes = 0;  // that it may make ahead of need
  uint64_t grow_to_bytes = 0;
  Lsn written;  // what it makes durable
  WallTime synced_at;
  bool succeeded = false;
};

struct SegmentedLog::PlannedChore final : Commit {
  // Tidying comes first, because it may yield the spare.
  Result<> run() override {
    if (to_tidy) TRY(with_advice(manager->tidy(*to_tidy, may_keep_spare)));
    TRY(with_advice(manager->remove(to_remove)));
    TRY(with_advice(frees_all_spares ? manager->discard_all_spares()
                                     : manager->discard_spares(spare_bytes_to_free)));
    const Result<> written = write();
    lacks_room = is_lack_of_room(written);
    if (!lacks_room) TRY(with_advice(written));
    for (const SegmentNumber number : to_evict) {
      if (const auto file = open_segment(*disk, number)) (*file)->evict(0, 0);
    }
    if (audit) audit->read_more(*disk);
    if (makes_buffer) buffer = BlockBuffer::huge();
    succeeded = true;
    return {};
  }

  Result<> write() {
    if (old_ids) TRY(old_ids->job.run(*disk));
    has_archived = true;
    if (ids) TRY(ids->write(*disk));
    has_saved_ids = true;
    if (!to_prepare) return {};
    const auto keep = [this](std::optional<SegmentFile> file) { prepared = std::move(file); };
    TRY(manager->prepare(*to_prepare).map(keep));
    free_bytes = disk->free_bytes();
    return {};
  }

  bool has_lacked_room() const override { return lacks_room; }

  std::shared_ptr<SegmentManager> manager;
  Disk* disk = nullptr;
  std::optional<IdSnapshots::ArchiveJob> old_ids;
  std::optional<IdSnapshots::Piece> ids;
  std::optional<SegmentHeader> to_tidy;
  bool may_keep_spare = true;
  std::set<SegmentNumber> to_remove;
  std::vector<SegmentNumber> to_evict;
  uint64_t spare_bytes_to_free = 0;
  std::optional<SegmentHeader> to_prepare;
  std::optional<SegmentFile> prepared;
  std::optional<uint64_t> free_bytes;
  std::shared_ptr<SegmentAudit> audit;
  bool makes_buffer = false;
  std::optional<BlockBuffer> buffer;
  bool frees_all_spares = false;
  bool has_archived = false;
  bool has_saved_ids = false;
  bool lacks_room = false;
  bool succeeded = false;
};

Result<> SegmentedLog::start(const Listing& listing, const std::optional<SegmentHeader>& resumable,
                             WallTime now) {
  writer_ = std::make_shared<SegmentWriter>();
  manager_ = std::make_shared<SegmentManager>(disk_, retention_.segment_bytes());
  const WallTime own_now = clock_.from_callers(now);
  TRY(with_advice(prepare_directory(listing, own_now)));
  const bool is_full = is_disk_full();
  if (is_full) TRY(with_advice(save_state_of_surplus(own_now)));
  const auto last = resumable ? file_to_resume(*resumable, own_now) : std::nullopt;
  if (is_full && !last) TRY(with_advice(make_room_for_opening(own_now)));
  std::unique_ptr<PlannedCommit> first = plan_first_commit(own_now, is_full, last);
  note_durable({last_number_, first->batch.start()});
  for (auto& [source, stream] : streams_) stream.delivered = stream.frontier();
  kept_bytes_ = manager_->bytes();
  choose_segment_end();
  scrubber_.start(own_now);
  TRY(run_or_postpone(std::move(first)));

  // Damage may have taken pages of the index, and their slots must leave memory before it is
  // needed.
  for (const auto& [source, stream] : streams_) page_out_index(source);
  if (postponed_ || pages_out_.empty()) return {};
  return run_or_postpone(begin_commit(now));
}

// What a start writes follows from what it has read, so the node need not wait for that.
Result<> SegmentedLog::run_or_postpone(std::unique_ptr<Commit> commit) {
  const Result<> ran = commit->run();
  if (!is_lack_of_room(ran)) return ran.map([&] { finish_commit(std::move(commit)); });
  static_cast<PlannedCommit&>(*commit).written = ++written_;
  postponed_ = std::move(commit);
  return {};
}

Result<> SegmentedLog::prepare_directory(const Listing& listing, WallTime now) {
  TRY(manager_->adopt(listing));
  retention_.set_disk_size(disk_.size_bytes().value_or(0));
  note_free_bytes(disk_.free_bytes(), manager_->bytes());
  TRY(manager_->discard_spares(spare_bytes_to_free(manager_->bytes())));
  const uint64_t usable = room_bytes_ ? retention_.usable_bytes(*room_bytes_) : UINT64_MAX;
  const Result<> spared = manager_->write_spares(std::min(options_.limits.spare_bytes, usable));
  if (!is_lack_of_room(spared)) TRY(spared);
  // On a disk that is too full for this, their segments stay, and the first chore tries again.
  if (retention_.surplus(segments_, now) > 0) {
    ids_.archive(disk_);
    for (ids_.begin_saving(last_soon_trimmed(now)); ids_.is_saving();) {
      const IdSnapshots::Piece piece = ids_.take_piece();
      ids_.finish_piece(piece, piece.write(disk_).has_value());
    }
  }
  return {};
}

void SegmentedLog::note_free_bytes(std::optional<uint64_t> free, uint64_t own_bytes) {
  room_bytes_ = free ? std::optional(own_bytes + *free) : std::nullopt;
  if (room_bytes_) retention_.fit_to_disk(*room_bytes_);
}

uint64_t SegmentedLog::spare_bytes_to_free(uint64_t own_bytes) const {
  if (!room_bytes_ || !manager_->has_several_spares()) return 0;
  return own_bytes - std::min(own_bytes, retention_.usable_bytes(*room_bytes_));
}

void SegmentedLog::note_other_files(uint64_t free_bytes, WallTime now) {
  note_free_bytes(free_bytes, disk_bytes());
  note_dispensable();
  if (!retention_.exceeds_disk_limit(disk_bytes())) return;
  if (plan_early_trim(clock_.from_callers(now))) return;
  if (unproven_) {
    room_from_ = std::max(room_from_, last_number_);  // a trim is under way
    return;
  }
  // An opening repeats the staged entries, so a trim that frees little would only cost room.
  uint64_t freed = 0;
  for (size_t i = segments_to_trim(clock_.from_callers(now)); i > 0; --i) {
    freed += segments_[i - 1].bytes;
  }
  if (freed > 3 * uint64_t{opening_bytes_}) room_from_ = last_number_ + 1;
}

bool SegmentedLog::is_making_room() const {
  return early_trim_ || last_number_ < room_from_ ||
         (last_number_ == room_from_ && (unproven_ || untidy_));
}

// Those who found the log congested look again after a commit.
void SegmentedLog::set_cap(uint64_t bytes) {
  if (std::exchange(cap_bytes_, bytes) < bytes && streams_.begin() != streams_.end())
    wake_readers(streams_.begin()->first);
}

// A start goes on in the last segment, or a node that keeps crashing would leave a file each time.
// It does not if a new one is soon needed anyway, or would have the benefit of a spare.
std::optional<SegmentFile> SegmentedLog::file_to_resume(const SegmentHeader& header,
                                                        WallTime now) const {
  if (header.version != kLogFormatVersion || header.node != options_.self ||
      header.epoch != options_.epoch || header.node_key_tag != options_.node_key_tag ||
      header.opening_bytes == 0 || retention_.is_well_filled(segments_.back()) ||
      retention_.has_spanned_its_share(header.began, now) || segments_to_trim(now) > 0) {
    return {};
  }
  const auto file = disk_.open(open_name(header.number));
  const auto bytes = file.and_then([](const auto& opened) { return opened->size(); });
  if (!bytes) return {};
  if (options_.limits.spare_bytes > 0 && *bytes < retention_.segment_bytes() / 4 * 3) return {};
  return SegmentFile{header, *file, *bytes};
}

// The first group proves to later starts that those before it were whole. Like an opening it is a
// checkpoint, unless entries are staged: outside an opening, a torn write could part those from it.
void SegmentedLog::resume_segment(const SegmentFile& last) {
  opening_bytes_ = last.header.opening_bytes;
  began_ = last.header.began;
  last_file_ = last;
  writer_->begin(last);
  pending_ = WriteBatch(segments_.back().bytes);
  const bool has_staged =
      std::ranges::any_of(streams_, [](const auto& each) { return !each.second.staged().empty(); });
  pending_.add(has_staged ? Record{RecordType::kSeal} : checkpoint_record(checkpoint()));
}

std::unique_ptr<SegmentedLog::PlannedCommit> SegmentedLog::plan_first_commit(
    WallTime now, bool is_full, const std::optional<SegmentFile>& last) {
  SegmentHeader header = last ? last->header : next_header(now);
  last ? resume_segment(*last) : plan_opening(header, now, /*may_defer_trim=*/!is_full);
  std::unique_ptr<PlannedCommit> commit = cut_commit();
  commit->first = {manager_, header, last, last.has_value(), !has_deferred_trim_};
  is_starting_ = true;
  return commit;
}

std::unique_ptr<SegmentedLog::PlannedCommit> SegmentedLog::cut_commit() {
  auto commit = std::make_unique<PlannedCommit>();
  commit->writer = writer_;
  commit->written = written_;
  commit->segment = last_number_;
  commit->batch = cut_batch();
  committing_ = true;
  return commit;
}

void SegmentedLog::note_durable(Location end) {
  durable_end_ = end;
  cache_.set_durable(end);
  reader_.set_durable_end(end);
  std::erase_if(carried_, [&](const auto& each) { return each.second < end; });
  for (; !pages_out_.empty() && pages_out_.front().page < end; pages_out_.pop_front()) {
    const auto& [source, first, page] = pages_out_.front();
    streams_[source].held().note_durable(first, page);
  }
}

// Damage may have taken the last segment's record of a promise or a staged entry. The next opening
// writes all of those again from memory. An expired segment is a reason only if it can then go.
// Only an opening records the clock by which segments age, so a quiet log rolls too, for as long as
// it has entries that are to expire. But it does not during a hold, or its files would have no
// bound.
bool SegmentedLog::is_roll_due(WallTime now) const {
  const bool is_holding =
      retention_.expired(segments_.front().written, now) && is_held(segments_.front());
  return segments_.back().damaged || last_number_ < room_from_ || is_segment_closed() ||
         (last_file_ && last_file_->header.node_key_tag != options_.node_key_tag) ||
         (!is_holding && retention_.has_spanned_its_share(began_, now) &&
          std::ranges::any_of(segments_, [](const Segment& each) { return each.entries > 0; })) ||
         (retention_.has_expired_segment(segments_, now) && without_unsaved_state(1) > 0);
}

std::unique_ptr<Commit> SegmentedLog::begin_commit(WallTime now) {
  now = clock_.from_callers(now);
  reader_.note_turn(now, committed_bytes_);
  if (committing_ || !writer_) return std::move(postponed_);
  if (committed_bytes_ >= next_dispensable_check_) note_dispensable();
  note_wait_for_state(now);
  rewrite_piece();
  if (!gather_batch(now)) return nullptr;
  std::unique_ptr<PlannedCommit> commit = cut_commit();
  commit->begins_segment = unopened_.has_value();
  if (unopened_) writer_->begin(*std::exchange(unopened_, {}));
  if (huge_buffer_) writer_->set_buffer(*std::exchange(huge_buffer_, {}));
  if (committed_bytes_ > kBusyLogBytes) commit->longest_file_bytes = retention_.segment_bytes();
  for (const Source source : backlog_.begin_commit()) {
    const LoggedStream& moved = stream(source);
    if (moved.next() != moved.delivered.next) frontiers_.emplace_back(source, moved.frontier());
  }
  in_flight_bytes_ = commit->batch.size();
  reader_.give_way(in_flight_bytes_ > CommitCaching::kSlowCommitBytes);
  caching_.note_reads(reader_.reads(), now);
  commit->is_cached = caching_.should_cache(in_flight_bytes_, now);
  commit_began_ = now;
  choose_segment_end();
  if (prepared_ && (retention_.is_full(segments_.back(), opening_bytes_, in_flight_bytes_) ||
                    is_roll_due(now))) {
    roll(now);
    seal_at_ = now + kSealAfter;
  }
  return commit;
}

// Whether to commit now. An opening is no reason by itself: the next entry would wait behind it.
bool SegmentedLog::gather_batch(WallTime now) {
  if (written_ != durable_) {
    if (!prepared_ && segments_.back().bytes > kMaxOverrunSegmentBytes) return false;
    segments_.back().written = now;
    seal_at_ = now + kSealAfter;
    return true;
  }
  // An opening repeats the staged entries. If they fill the backlog, no next entry can come.
  if (backlog_bytes() >= kLogBacklogBytes) return true;
  if (prepared_ && is_roll_due(now)) {
    roll(now);
    seal_at_ = now;
  }
  // The next segment is prepared only once a later group has proven this one's opening.
  if (unproven_ && is_segment_closed()) seal_at_ = now;
  if (!seal_at_ || (now < *seal_at_ && !stopping_)) return false;
  if (pending_.empty()) {
    pending_.add({RecordType::kSeal});
    seal_at_.reset();
  }
  return true;
}

WriteBatch SegmentedLog::cut_batch() {
  pending_.end_block();
  segments_.back().bytes = pending_.end();
  return std::exchange(pending_, WriteBatch(pending_.end()));
}

void SegmentedLog::finish_commit(std::unique_ptr<Commit> commit) {
  const auto& finished = static_cast<const PlannedCommit&>(*commit);
  INVARIANT(committing_ && finished.writer == writer_ && finished.succeeded);
  last_delivery_.synced_at = finished.synced_at;
  last_delivery_.sources.clear();
  // Subscribers are about to read these streams, which were last used a turn or more ago.
  for (const auto& [source, frontier] : frontiers_) {
    streams_.prefetch(source);
    cache_.prefetch(source);
  }
  for (const auto& [source, frontier] : frontiers_) {
    LoggedStream& moved = streams_[source];
    moved.delivered = frontier;
    moved.held().prefetch();
    if (moved.newest()) toruscast::prefetch(*moved.newest());
    last_delivery_.sources.push_back(source);
  }
  frontiers_.clear();
  durable_ = finished.written;
  note_durable({finished.segment, finished.batch.end()});
  if (finished.is_cached) caching_.note_cached(finished.segment);
  finish_restorations();
  if (!finished.begins_segment && unproven_ && !unopened_) untidy_ = std::exchange(unproven_, {});
  if (next_dispensable_ && next_dispensable_->second <= durable_)
    dispensable_before_ = std::exchange(next_dispensable_, {})->first;
  if (std::exchange(is_starting_, false)) {
    last_file_ = finished.first->file;
    kept_bytes_ = manager_->bytes();
  }
  grown_bytes_ = writer_->grown_bytes();
  committed_bytes_ += std::exchange(in_flight_bytes_, 0);
  backlog_.finish_commit();
  shrink_cache();
  committing_ = false;
  if (finished.first) choose_segment_end();
}

std::unique_ptr<Commit> SegmentedLog::begin_chore(WallTime now) {
  if (!manager_ || doing_chore_ || is_starting_) return nullptr;
  now = clock_.from_callers(now);
  reader_.note_turn(now, committed_bytes_);
  // Until a later group follows it, recovery may take the opening for torn and go back to the
  // segments before it. So they stay as they are, and no file follows it.
  const bool wants_next =
      !unproven_ && !prepared_ && (retention_.is_well_filled(segments_.back()) || is_roll_due(now));
  const bool is_forced = std::exchange(wants_forced_trim_, false);
  std::set<SegmentNumber> to_remove = take_early_trim(now);
  if (is_forced && to_remove.empty()) to_remove = take_forced_trim(now);
  if (!ids_.is_saving()) {
    ids_.begin_saving(wants_next ? last_to_save_ids_of(now) : std::nullopt);
    saving_for_trim_ = wants_next;
  }
  const bool frees_spares = is_forced && manager_->has_spares();
  const uint64_t to_free = spare_bytes_to_free(disk_bytes());
  std::vector<SegmentNumber> to_evict = take_unneeded_in_cache(now);
  auto old_ids = ids_.take_archive_job([this](Source source) { return floor(source); });
  const bool is_idle = !untidy_ && !old_ids && !wants_next && !ids_.is_saving() &&
                       to_remove.empty() && to_evict.empty() && to_free == 0 && !frees_spares;
  scrubber_.note_commits(committed_bytes_,
                         committing_ ? std::optional(commit_began_) : std::nullopt, now);
  auto audit = is_idle ? scrubber_.begin_slice(segments_, durable_end_, now) : nullptr;
  if (is_idle && !audit) return nullptr;

  auto chore = std::make_unique<PlannedChore>();
  chore->audit = std::move(audit);
  chore->manager = manager_;
  chore->disk = &disk_;
  chore->old_ids = std::move(old_ids);
  if (ids_.is_saving()) chore->ids = ids_.take_piece();
  chore->to_tidy = std::exchange(untidy_, {});
  chore->may_keep_spare = !has_deferred_trim_;
  chore->to_remove = std::move(to_remove);
  chore->to_evict = std::move(to_evict);
  chore->spare_bytes_to_free = to_free;
  chore->frees_all_spares = frees_spares;
  // The ids come first, or they would hold up the trim with which the next segment opens.
  if (wants_next && saving_for_trim_ && !ids_.is_saving()) {
    chore->to_prepare = next_header(now);
    chore->to_prepare->prepared = true;
  }
  chore->makes_buffer =
      committed_bytes_ > kBusyLogBytes && std::exchange(wants_huge_buffer_, false);
  doing_chore_ = true;
  return chore;
}

std::vector<SegmentNumber> SegmentedLog::take_unneeded_in_cache(WallTime now) {
  caching_.note_reads(reader_.reads(), now);
  std::vector<SegmentNumber> numbers;
  if (const std::optional<SegmentNumber> first = caching_.take_unneeded(now)) {
    for (const Segment& segment : segments_) {
      if (segment.number >= *first) numbers.push_back(segment.number);
    }
  }
  return numbers;
}

void SegmentedLog::finish_chore(std::unique_ptr<Commit> chore) {
  auto& finished = static_cast<PlannedChore&>(*chore);
  INVARIANT(doing_chore_ && finished.manager == manager_ && finished.succeeded);
  if (finished.old_ids && finished.has_archived) ids_.finish_archive_job(*finished.old_ids);
  if (finished.ids) ids_.finish_piece(*finished.ids, finished.has_saved_ids);
  if (finished.audit) {
    scrubber_.finish_slice();
    if (finished.audit->is_complete()) apply_audit(*finished.audit);
  }
  if (finished.buffer) huge_buffer_ = std::move(finished.buffer);
  if (finished.prepared) prepared_ = std::move(finished.prepared);
  kept_bytes_ = manager_->bytes();
  if (finished.to_prepare && !finished.lacks_room)
    note_free_bytes(finished.free_bytes, disk_bytes());
  doing_chore_ = false;
}

Result<> SegmentedLog::check_files() const {
  if (prepared_) TRY(check_in_place(*prepared_));
  return last_file_ ? check_in_place(*last_file_) : Result<>();
}

void SegmentedLog::roll(WallTime now) {
  last_file_ = prepared_;
  unopened_ = std::exchange(prepared_, {});
  plan_opening(unopened_->header, now, /*may_defer_trim=*/true);
  unproven_ = unopened_->header;
  choose_segment_end();
}

void SegmentedLog::choose_segment_end() {
  closes_at_ = retention_.closing_offset(segments_.back(), opening_bytes_, disk_bytes());
}

}  // namespace toruscast

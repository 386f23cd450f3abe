// Plans commits: a group of records, and then perhaps a new segment and a trim.
#include "log/segmented_log.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

// Damage to the last group looks like a torn write, so a quiet log follows it with an empty one.
constexpr auto kSealAfter = 1s;

Result<> with_advice(Result<> result) {
  if (result) return result;
  return fail(
      "the log could not be written ({}). If the disk is full, free some space and keep "
      "less of the log; otherwise check or replace the disk. Then start the node again",
      result.error());
}

}  // namespace

struct SegmentedLog::PlannedCommit final : Commit {
  Result<> run() override {
    if (!group.empty()) TRY(with_advice(writer->append(group)));
    if (opening) TRY(with_advice(writer->roll(*opening)));
    succeeded = true;
    return {};
  }

  std::shared_ptr<SegmentWriter> writer;
  Group group;
  std::optional<Opening> opening;
  bool succeeded = false;

  // What it makes durable.
  Ticket written;
  std::vector<std::pair<LoggedStream*, LoggedStream::Frontier>> frontiers;
};

Result<> SegmentedLog::start(const Listing& listing, WallTime now) {
  writer_ = std::make_shared<SegmentWriter>(disk_, retention_.segment_bytes(),
                                            options_.limits.spare_bytes);
  TRY(with_advice(writer_->adopt(listing)));
  const Opening opening = plan_next_segment(now);
  TRY(with_advice(writer_->write_spares(disk_bytes())));
  TRY(with_advice(writer_->roll(opening)));
  for (auto& [source, stream] : streams_) stream.delivered = stream.frontier();
  unused_bytes_ = writer_->unused_bytes();
  carried_.clear();
  return {};
}

std::unique_ptr<Commit> SegmentedLog::begin_commit(WallTime now) {
  if (committing_ || !writer_) return nullptr;
  Segment& last = segments_.back();
  if (!pending_.empty()) {
    last.written = now;
    seal_at_ = now + kSealAfter;
  } else if (seal_at_ && (stopping_ || now >= *seal_at_)) {
    pending_.add({RecordType::kSeal});
    seal_at_.reset();
  }
  const bool due = retention_.is_due(segments_, began_, now);
  if (pending_.empty() && !due) return nullptr;

  auto commit = std::make_unique<PlannedCommit>();
  commit->writer = writer_;
  commit->written = written_;
  pending_.end_block();
  last.bytes = pending_.end();
  commit->group = std::exchange(pending_, Group(last.bytes));
  in_flight_bytes_ = commit->group.size();
  if (due || retention_.is_full(last, opening_bytes_, commit->group.size())) {
    commit->opening = plan_next_segment(now);
  }
  for (auto& [source, stream] : streams_) {
    if (stream.next() != stream.delivered.next) {
      commit->frontiers.emplace_back(&stream, stream.frontier());
    }
  }
  committing_ = true;
  return commit;
}

void SegmentedLog::finish_commit(std::unique_ptr<Commit> commit) {
  const auto& finished = static_cast<const PlannedCommit&>(*commit);
  INVARIANT(committing_ && finished.writer == writer_ && finished.succeeded);
  for (const auto& [stream, frontier] : finished.frontiers) stream->delivered = frontier;
  durable_ = finished.written;
  cache_.evict(durable_);
  carried_.clear();
  unused_bytes_ = writer_->unused_bytes();
  in_flight_bytes_ = 0;
  committing_ = false;
}

Opening SegmentedLog::plan_next_segment(WallTime now) {
  Opening opening;
  SegmentHeader& header = opening.header;
  if (!segments_.empty() && segments_.back().number == last_number_) {
    header.previous_bytes = segments_.back().bytes;
    header.previous_written = segments_.back().written;
  }
  header.cluster = options_.cluster;
  header.node = options_.self;
  header.number = ++last_number_;
  header.salt = salt_for(header.number, now);

  // Before the checkpoint, which tells by itself whether damage to these took a newest entry.
  carried_ = trim(now);
  for (const EntryPtr& entry : carried_) {
    Record record = decided_record(entry);
    const auto size = static_cast<uint32_t>(record.size());
    const Location location{header.number, opening.group.add(std::move(record)), size};
    streams_[entry->source()].hold(EntryLabel::of(*entry), location);
  }
  add_checkpoint(opening.group);
  header.opening_bytes = opening_bytes_ = opening.group.end();

  segments_.push_back({header.number, header.salt, header.opening_bytes, 0, now});
  header.first = segments_.front().number;
  pending_ = Group(header.opening_bytes);
  began_ = now;
  seal_at_.reset();
  return opening;
}

// Twice, in different blocks: once older segments are trimmed, nothing else knows these facts.
void SegmentedLog::add_checkpoint(Group& group) {
  Checkpoint checkpoint;
  for (const auto& [source, stream] : streams_) {
    checkpoint.push_back({source, stream.held().highest(), stream.facts()});
  }
  group.add(checkpoint_record(checkpoint));
  group.end_block();
  group.add(checkpoint_record(checkpoint));
  staged_places_.clear();
  for (const auto& [source, stream] : streams_) {
    for (const StagedEntry& staged : stream.staged()) {
      Record record = staged_record(staged);
      const auto size = static_cast<uint32_t>(record.size());
      staged_places_.note(staged.entry, {last_number_, group.add(std::move(record)), size});
    }
  }
  group.end_block();
}

// Forgets the surplus segments, and returns the newest entries that were in them.
std::vector<EntryPtr> SegmentedLog::trim(WallTime now) {
  segments_.erase(segments_.begin(), segments_.begin() + retention_.surplus(segments_, now));
  const SegmentNumber first_kept = segments_.empty() ? last_number_ : segments_.front().number;
  reader_.close_before(first_kept);
  std::vector<EntryPtr> carried;
  for (auto& [source, stream] : streams_) {
    if (stream.trim(first_kept)) carried.push_back(stream.newest());
  }
  return carried;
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

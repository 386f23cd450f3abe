// Plans the start of a segment: what is trimmed, and what must then be said again.
#include "log/segmented_log.h"
#include "wire/codec.h"

namespace toruscast {

SegmentHeader SegmentedLog::next_header(WallTime now) const {
  SegmentHeader header{
      .cluster = options_.cluster, .node = options_.self, .number = last_number_ + 1};
  header.first = segments_.empty() ? header.number : segments_.front().number;
  header.salt = salt_for(header.number, now);
  return header;
}

// Completes the header. The pending group is then the opening, and later records join it.
void SegmentedLog::plan_opening(SegmentHeader& header, WallTime now) {
  INVARIANT(pending_.empty() && header.number == last_number_ + 1);
  if (!segments_.empty() && segments_.back().number == last_number_) {
    header.previous_bytes = segments_.back().bytes;
    header.previous_written = segments_.back().written;
  }
  last_number_ = header.number;
  pending_ = WriteBatch(0);

  // Before the checkpoint, which tells by itself whether damage to these took a newest entry.
  carried_ = trim(now);
  for (const EntryPtr& entry : carried_) {
    streams_[entry->source()].hold(EntryLabel::of(*entry), place(decided_record(entry)));
  }
  add_checkpoint();
  header.opening_bytes = opening_bytes_ = pending_.end();

  segments_.push_back({header.number, header.salt, header.opening_bytes, 0, now});
  header.first = segments_.front().number;
  began_ = now;
}

// Twice, in different blocks: once older segments are trimmed, nothing else knows these facts.
void SegmentedLog::add_checkpoint() {
  Checkpoint checkpoint;
  for (const auto& [source, stream] : streams_) {
    checkpoint.push_back({source, stream.held().highest(), stream.facts()});
  }
  pending_.add(checkpoint_record(checkpoint));
  pending_.end_block();
  pending_.add(checkpoint_record(checkpoint));
  staged_places_.clear();
  for (const auto& [source, stream] : streams_) {
    for (const StagedEntry& staged : stream.staged()) {
      staged_places_.note(staged.entry, place(staged_record(staged)));
    }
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

size_t SegmentedLog::segments_to_trim(WallTime now) const {
  size_t count = retention_.surplus(segments_, now);
  while (count > 0 && ids_.needs(segments_[count - 1].number)) --count;
  if (count == 0 || !options_.keep_from) return count;
  for (const auto& [source, stream] : streams_) {
    const Index kept = options_.keep_from(source);
    while (count > 0 &&
           stream.held().highest_in_segments_before(segments_[count - 1].number + 1) >= kept) {
      --count;
    }
  }
  return count;
}

// Forgets the surplus segments, and returns the newest entries that were in them.
std::vector<EntryPtr> SegmentedLog::trim(WallTime now) {
  segments_.erase(segments_.begin(), segments_.begin() + segments_to_trim(now));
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

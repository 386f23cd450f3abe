// Makes room for a start on a full disk, out of the segments that are due to be trimmed.
#include "log/scanner.h"
#include "log/segmented_log.h"

namespace toruscast {
namespace {

// An entry with the only copy of some current state.
struct UnsavedEntry {
  Location location;
  Source source;
  Index index;
  uint32_t needed_bytes = 0;  // A start finds the entry if its segment keeps this much.
};

// An entry that was staged counts only together with the later record that decided it.
void sort_by_needed_bytes(Disk& disk, const Segment& segment, std::vector<UnsavedEntry>& entries) {
  std::map<uint32_t, uint32_t> ends;  // by the offset of the entry
  for (const UnsavedEntry& entry : entries) ends[entry.location.offset] = segment.bytes;
  const auto on_record = [&](const RecordView& record, uint32_t offset) {
    const auto reference =
        record.type == RecordType::kReference ? parse_reference(record.payload) : std::nullopt;
    const auto found = ends.find(reference ? reference->offset : offset);
    if (found != ends.end() && (reference || record.type == RecordType::kDecided))
      found->second = offset + record.size();
    return true;
  };
  if (const auto file = open_segment(disk, segment.number)) {
    scan_part(**file, segment.salt, segment.bytes, kFirstRecordOffset, segment.bytes,
              {on_record, [](uint32_t, uint32_t) {}});
  }
  for (UnsavedEntry& entry : entries) entry.needed_bytes = ends[entry.location.offset];
  std::ranges::sort(entries, {}, &UnsavedEntry::needed_bytes);
}

}  // namespace

bool SegmentedLog::is_disk_full() const {
  const uint64_t most_needed = retention_.segment_bytes() + kLogMemoryBytes;
  return !segments_.empty() && disk_.free_bytes().value_or(UINT64_MAX) < most_needed;
}

// Trimmed segments are normally deleted once the opening that trims them is durable. On a full disk
// that opening could never be written, so some go first: those that it repeats nothing of. The last
// one has the promises and the staged entries, and others may have a source's newest entry. After a
// crash in between, recovery finishes the trim.
Result<> SegmentedLog::make_room_for_opening(WallTime now) {
  return manager_->remove(deletable_of(segments_to_trim(now)));
}

// Those of the oldest `count` segments that an opening repeats nothing of.
std::set<SegmentNumber> SegmentedLog::deletable_of(size_t count) const {
  std::set<SegmentNumber> repeated{segments_.back().number};
  for (const auto& [source, stream] : streams_) {
    if (stream.newest()) repeated.insert(stream.held().segment_of(stream.newest()->index()));
  }
  std::set<SegmentNumber> surplus;
  for (size_t i = 0; i < count; ++i) {
    if (!repeated.contains(segments_[i].number)) surplus.insert(segments_[i].number);
  }
  return surplus;
}

// If unsaved state keeps a start on a full disk from deleting anything, that state is saved first.
// The room for it comes from surplus segments that have none, and then from the ends of the others.
// No mark can stand for those, since it would trim all before them. So if the start ends here, the
// next one takes them for lost.
Result<> SegmentedLog::save_state_of_surplus(WallTime now) {
  if (!options_.save_state || !deletable_of(segments_to_trim(now)).empty()) return {};
  const size_t count = without_unsaved_ids(retention_.surplus(segments_, now));
  if (count == 0) return {};
  const SegmentNumber last = segments_[count - 1].number;

  // All are looked up first, because a page of the index may be in a segment that is deleted.
  std::map<SegmentNumber, std::vector<UnsavedEntry>> unsaved;
  for (auto& [source, stream] : streams_) {
    EntryIndex& held = stream.held();
    for (const Index index : options_.unsaved_entries(source)) {
      if (!held.holds(index) || held.segment_of(index) > last) continue;
      if (const auto page = held.missing_page(index)) reader_.load_page(segments_, *page, held);
      const std::optional<Location> location = held.find(index);
      if (!location) return {};
      unsaved[held.segment_of(index)].push_back({*location, source, index});
    }
  }
  for (auto& [number, entries] : unsaved)
    sort_by_needed_bytes(disk_, *find_segment(segments_, number), entries);

  std::set<SegmentNumber> deletable = deletable_of(count);
  SegmentNumber highest_deleted;
  const auto cut_a_segment = [&] {
    return std::ranges::any_of(deletable, [&](SegmentNumber number) {
      const int64_t before = manager_->bytes();
      const Result<> cut = manager_->cut(number, unsaved.at(number).back().needed_bytes);
      if (manager_->bytes() < before) highest_deleted = std::max(highest_deleted, number);
      return cut && manager_->bytes() < before;
    });
  };
  const auto make_room = [&] {
    if (!is_disk_full()) return false;
    const auto found = std::ranges::find_if(
        deletable, [&](SegmentNumber number) { return !unsaved.contains(number); });
    if (found == deletable.end()) return cut_a_segment();
    const SegmentNumber number = deletable.extract(found).value();
    highest_deleted = std::max(highest_deleted, number);
    reader_.close_before(number + 1);  // an open file would keep its room
    return manager_->remove_unmarked(number).has_value();
  };
  // It goes from the segment's end, so that each value that is saved frees the room for the next.
  const auto save = [&](std::vector<UnsavedEntry>& entries) {
    for (; !entries.empty(); entries.pop_back()) {
      const UnsavedEntry& last = entries.back();
      const EntryPtr entry = reader_.read(segments_, last.location, last.source, last.index);
      if (!entry) return false;
      while (!options_.save_state(*entry)) {
        if (!make_room()) return false;
      }
    }
    return true;
  };
  while (!unsaved.empty() && save(unsaved.begin()->second)) {
    // The segment may be deleted next, so keep_from() has the last word.
    const size_t through = std::ranges::find(segments_, unsaved.begin()->first, &Segment::number) -
                           segments_.begin() + 1;
    if (without_unsaved_state(through) < through) break;
    unsaved.erase(unsaved.begin());
  }
  reader_.close_before(last + 1);

  // The log must not go on with a segment that has no file.
  const size_t going = segments_to_trim(now);
  if (highest_deleted == SegmentNumber() ||
      (going > 0 && highest_deleted <= segments_[going - 1].number)) {
    return {};
  }
  return fail("the current state in its oldest segments could not be saved");
}

}  // namespace toruscast

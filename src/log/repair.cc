// What the log does about damage that a read or the scrub finds while it is in use. A damaged entry
// becomes a hole, which the protocol fills. Everything else is written again from memory, or from
// an audit of the segment.
#include "log/segmented_log.h"

namespace toruscast {

// The entry is not the newest, since that one is never read from the disk.
void SegmentedLog::note_unreadable_entry(Source source, Index index) {
  LoggedStream& from = streams_[source];
  const SegmentNumber segment = from.held().segment_of(index);
  if (!reader_.is_damage(segment)) return;
  from.held().erase(index, index + 1);
  from.open_hole(index, index + 1);
  ++damaged_entries_;
  note_damage(segment);
  scrubber_.hurry(segment);
  wake_readers(source);
}

// The run's entries may well be intact. Readers wait until an audit has found them again.
void SegmentedLog::note_unreadable_page(Source source, Location page) {
  if (!reader_.is_damage(page.segment)) return;
  unreadable_pages_.insert(page);
  note_damage(page.segment);
  scrubber_.hurry(stream(source).held().segment_of(page));
  wake_readers(source);
}

void SegmentedLog::note_damage(SegmentNumber number) {
  ++damage_events_;
  if (std::exchange(find_segment(segments_, number)->damaged, true)) return;
  std::string finding =
      fmt::format("Damage was found in {} while the node ran.", closed_name(number));
  if (options_.on_finding) options_.on_finding(finding);
  if (findings_.size() < kMaxFindings) findings_.push_back(std::move(finding));
}

void SegmentedLog::apply_audit(const SegmentAudit& audit) {
  const Segment* segment = find_segment(segments_, audit.number());
  if (!segment) return;  // it has been trimmed meanwhile
  if (audit.found_damage() && !segment->damaged) note_damage(audit.number());
  if (!audit.lists()) {
    if (audit.found_damage()) scrubber_.hurry(audit.number());
    return;
  }
  for (const auto& [source, stream] : streams_) {
    for (const Location page : stream.held().pages_in(audit.number())) {
      if (audit.has_intact_page(page.offset)) continue;
      unreadable_pages_.insert(page);
      const SegmentNumber of_entries = stream.held().segment_of(page);
      if (of_entries != audit.number()) scrubber_.hurry(of_entries);
    }
    for (const RunOutline& run : stream.held().runs_in(audit.number())) {
      const bool is_whole = audit.intact(source).first_missing(run.first) >= run.end();
      if (unreadable_pages_.erase(run.page) == 0 && is_whole) continue;
      rebuild_run(source, run, audit.intact(source));
      if (!is_whole) note_damage(audit.number());
    }
  }
}

// The newest entry is in memory, so it is written again at once and never becomes a hole. It keeps
// its old place in the index until the new one is durable.
void SegmentedLog::rebuild_run(Source source, const RunOutline& run, const EntryIndex& intact) {
  LoggedStream& to = streams_[source];
  const EntryPtr& newest = to.newest();
  const Location old_place{to.held().segment_of(run.first)};
  to.held().erase(run.first, run.end());
  to.held().copy_from(intact, run.first, run.end());
  if (newest->index() == run.end() - 1 && !intact.holds(newest->index())) {
    to.held().add(EntryLabel::of(*newest), old_place);
    restore({newest});
    ++damaged_entries_;
  }
  for (Index first = to.held().first_missing(run.first); first < run.end();) {
    const Index end = std::min(run.end(), to.held().first_held(first).value_or(run.end()));
    to.open_hole(first, end);
    damaged_entries_ += end - first;
    first = to.held().first_missing(end);
  }
  page_out_index(source);
  wake_readers(source);
}

// A later copy of an entry that is held has become durable. If the index cannot be changed for
// want of a page, the audit that rebuilds that page deals with the entry too.
void SegmentedLog::move_entry(const Entry& entry, Location location) {
  EntryIndex& held = streams_[entry.source()].held();
  const auto page = held.missing_page(entry.index());
  if (page && !load_page(entry.source(), *page)) return;
  if (location < *held.find(entry.index())) return;  // a trim has carried it further on
  held.erase(entry.index(), entry.index() + 1);
  held.add(EntryLabel::of(entry), location);
}

// An empty record brings about a commit, after which the protocol and the readers look again.
void SegmentedLog::wake_readers(Source source) {
  if (writer_) write(source, {RecordType::kSeal});
}

LogHealth SegmentedLog::health() const {
  return {.damaged_entries = damaged_entries_,
          .damaged_segments =
              static_cast<uint64_t>(std::ranges::count(segments_, true, &Segment::damaged)),
          .scrubbed_bytes = scrubber_.bytes_read(),
          .scrub_passes = scrubber_.passes(),
          .skips = skips_};
}

}  // namespace toruscast

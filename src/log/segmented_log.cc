// The log's reads and writes. Its commits and chores are in commit.cc, how a segment begins is in
// opening.cc, what it saves from a trim is in rewrite.cc, and what it does about damage is in
// repair.cc.
#include "log/segmented_log.h"

namespace toruscast {
namespace {

// How far the log reads ahead for one reader of one source.
constexpr int kReadAheadEntries = 128;
constexpr size_t kReadAheadStreamBytes = 512 * KiB;

}  // namespace

SegmentedLog::SegmentedLog(Disk& disk, LogOptions options, Recovered recovered, IdSnapshots ids)
    : disk_(disk),
      options_(std::move(options)),
      retention_(options_.limits),
      clock_(recovered.clock),
      unknown_stream_(),
      findings_(std::move(recovered.findings)),
      streams_(std::move(recovered.streams)),
      ids_(std::move(ids)),
      reader_(disk),
      scrubber_(options_.limits),
      segments_(std::move(recovered.segments)),
      last_number_(recovered.last_number),
      scan_from_(recovered.scan_from),
      first_written_(std::move(recovered.first_written)) {
  for (const auto& [source, stream] : streams_) {
    if (stream.newest()) newest_bytes_ += EntryCache::cost(*stream.newest());
  }
  retention_.set_hold(std::bind_front(&SegmentedLog::is_held, this));
}

void SegmentedLog::set_sources(const LogOptions& options) {
  options_.staging_for = options.staging_for;
  options_.own_source = options.own_source;
  options_.rates = options.rates;
  for (const auto& [source, rate] : options.rates) {
    unserved_.erase(source);
    const bool keeps_ids =
        source == options.own_source || std::ranges::count(options.staging_for, source) > 0;
    if (!keeps_ids || ids_.tracks(source)) continue;
    ids_.track(source);
    if (const EntryPtr& last = stream(source).newest()) ids_.add(*last, last_number_);
  }
  if (options.own_source) ids_.track_own(*options.own_source);
  // A leap past a new fence would hide the successor's entries. A skip has passed only settled
  // entries, and no fence lies below those.
  for (const auto& [source, fence] : options.fences) {
    LoggedStream& fenced = streams_[source];
    if (std::exchange(options_.fences[source], fence).generation == fence.generation ||
        !fenced.may_have_gap_past(fence.index, fence.generation)) {
      continue;
    }
    const auto skips = fenced.facts().skips;
    if (!fenced.undo_last_gap()) continue;
    for (const Skip& skip : skips) {
      if (skip.to > fenced.next()) fenced.skip(skip);
    }
    backlog_.add(source, 0);
  }
}

EntryPtr SegmentedLog::read(Source source, Index index) {
  Place place = find(source, index);
  if (place.missing_page && load_page(source, *place.missing_page)) place = find(source, index);
  if (!place.on_disk) return place.in_memory;
  EntryPtr entry = reader_.read(segments_, *place.on_disk, source, index);
  if (!entry) note_unreadable_entry(source, index);
  return entry;
}

bool SegmentedLog::is_at_hand(Source source, Index index) {
  const std::optional<Place> place = try_find(source, index);
  if (!place || !place->on_disk) return place.has_value();
  return reader_.is_at_hand_in_file(segments_, *place->on_disk);
}

bool SegmentedLog::is_at_hand_in_stream(Source source, Index index, int stride) {
  if (!reader_.order().reads_single_records()) return is_at_hand(source, index);
  const std::optional<Place> place = try_find(source, index);
  if (!place || !place->on_disk) return place.has_value();
  if (reader_.is_at_hand(segments_, *place->on_disk)) return true;
  if (stride != 0) read_ahead_in_stream(source, index, stride);
  return false;
}

// Records that lie side by side are asked for together.
void SegmentedLog::read_ahead_in_stream(Source source, Index index, int stride) {
  std::optional<Location> run;
  size_t bytes = 0;
  for (int left = kReadAheadEntries; left > 0 && bytes < kReadAheadStreamBytes; --left) {
    index = Index(index.value + stride);
    const std::optional<Location> next = find(source, index).on_disk;
    if (!next) break;
    bytes += next->max_bytes;
    if (run && run->segment == next->segment && run->offset < next->offset &&
        next->offset <= run->offset + run->max_bytes + kBlockBytes) {
      run->max_bytes = next->offset + next->max_bytes - run->offset;
      continue;
    }
    if (run && !reader_.read_ahead(segments_, *run)) return;
    run = next;
  }
  if (run) reader_.read_ahead(segments_, *run);
}

std::optional<SegmentedLog::Place> SegmentedLog::try_find(Source source, Index index) {
  Place place = find(source, index);
  if (!place.missing_page) return place;
  const Location page = *place.missing_page;
  if (!reader_.is_at_hand(segments_, page) || !load_page(source, page)) return std::nullopt;
  return find(source, index);
}

SegmentedLog::Place SegmentedLog::find(Source source, Index index) const {
  const LoggedStream& from = stream(source);
  if (index < from.facts().first) return {};
  if (from.newest() && from.newest()->index() == index) return {from.newest()};
  if (EntryPtr cached = cache_.find(source, index)) return {std::move(cached)};
  if (!from.held().holds(index)) return {};
  for (const auto& [entry, location] : carried_) {
    if (entry->source() == source && entry->index() == index) return {entry};
  }
  return {nullptr, from.held().find(index), from.held().missing_page(index)};
}

bool SegmentedLog::load_page(Source source, Location page) {
  if (unreadable_pages_.contains(page)) return false;
  const bool loaded = reader_.load_page(segments_, page, streams_[source].held());
  if (!loaded) note_unreadable_page(source, page);
  return loaded;
}

void SegmentedLog::page_out_index(Source source) {
  if (!stream(source).held().needs_paging()) return;
  place_pages(source, EntryIndex::kMaxUnpagedSlots);
  ++written_;  // so that they are committed
}

void SegmentedLog::place_pages(Source source, size_t slots_left) {
  streams_[source].held().page_out(slots_left, [&](Index first, ByteSpan slots) {
    const Location page = place(index_page_record({source, first, slots}));
    pages_out_.push_back({source, first, page});
    return page;
  });
}

NextEntry SegmentedLog::find_next(std::span<const Cursor> cursors, bool may_wait) {
  struct Candidate {
    Location location;
    Source source;
    Index index;
    Seq seq;
  };
  // A damaged entry holds up its own source only: the search goes on past it.
  for (Location damaged;;) {
    std::optional<Candidate> first;
    for (const auto& [source, seq] : cursors) {
      const LoggedStream& from = stream(source);
      if (seq > from.delivered.last_seq) continue;
      if (const auto page = from.held().missing_page(seq)) {
        if (!may_wait && !reader_.is_at_hand(segments_, *page)) return {.waits_for_disk = true};
        load_page(source, *page);
      }
      const auto index = from.held().find(seq);
      if (!index || *index >= from.delivered.next || from.has_open_hole_between(seq, *index))
        continue;
      const Location location = *from.held().find(*index);
      if (location <= damaged || (first && first->location < location)) continue;
      first = {location, source, *index, seq};
    }
    if (!first) return {};
    NextEntry found{find(first->source, first->index).in_memory};
    if (!found.entry) {
      if (may_wait) reader_.read_ahead_in_file(segments_, first->location);
      if (!may_wait && !is_at_hand(first->source, first->index)) return {.waits_for_disk = true};
      found = {read(first->source, first->index), true};
    }
    // An entry that disagrees with the index about its seqs would be read again and again.
    if (found.entry && found.entry->header().next_seq() > first->seq) return found;
    damaged = first->location;
  }
}

SeqRange SegmentedLog::held_around(Source source, Seq seq) const {
  const LoggedStream& from = stream(source);
  const EntryIndex& held = from.held();
  SeqRange range;
  for (auto begin = held.first_held(from.facts().first); begin;) {
    const Index end = held.first_missing(*begin);
    const Seq first = held.first_seq_from(*begin);
    const Seq last = std::min(held.last_seq_before(end), from.delivered.last_seq);
    if (first <= last) range = {last, last - first + 1};
    if (first <= seq && seq <= last) break;
    begin = held.first_held(end);
  }
  return range;
}

NextEntry SegmentedLog::try_read_from(Source source, Index index) {
  const LoggedStream& from = stream(source);
  const std::optional<Index> held = from.held().first_held(std::max(index, from.facts().first));
  const auto is_between = [&](const Hole& hole) {
    return hole.is_open() && hole.to > index && hole.from < *held;
  };
  if (!held || std::ranges::any_of(from.holes(), is_between)) return {};
  if (!is_at_hand(source, *held)) return {.waits_for_disk = true};
  return {read(source, *held)};
}

// Without its page of the index, an entry counts as the first of its segment.
double SegmentedLog::retention_used_since(Source source, Index index) const {
  const EntryIndex& held = stream(source).held();
  if (!held.holds(index)) return 0;
  return retention_.share_used_since(segments_, held.segment_of(index),
                                     held.find(index).value_or(Location()).offset);
}

bool SegmentedLog::lacks_all_from(Cursor cursor) const {
  const LoggedStream& from = stream(cursor.source);
  return cursor.next <= from.delivered.last_seq && !from.held().find(cursor.next) &&
         !from.held().missing_page(cursor.next) &&
         !from.has_open_hole_between(cursor.next, from.next());
}

void SegmentedLog::prefetch_for_append(Source source) const {
  cache_.prefetch(source);
  backlog_.prefetch(source);
  stream(source).held().prefetch();
}

void SegmentedLog::add_to(WorkingSet& set) const {
  set.add(*this);
  if (!segments_.empty()) set.add(segments_.back());
  streams_.add_to(set);
  cache_.add_to(set);
  backlog_.add_to(set);
}

void SegmentedLog::append(EntryPtr entry) {
  LoggedStream& to = streams_[entry->source()];
  INVARIANT(entry->index() == to.next());
  note_ids(*entry);
  appended_in_rewrite_ += entry->bytes().size();
  protected_.note_entry(entry->source(), entry->index(),
                        entry->bytes().size() + kRecordOverheadBytes);
  const Location location = write_decided(entry);
  to.hold(EntryLabel::of(*entry), location);
  newest_bytes_ += EntryCache::cost(*entry);
  if (to.newest()) newest_bytes_ -= EntryCache::cost(*to.newest());
  // planted: delivery-before-the-sync
  to.set_newest(entry);
  staged_places_.keep_only(entry->source(), to.staged());
  ++segments_.back().entries;
  if (options_.on_append) options_.on_append(*entry);
  cache_.add(entry, location);
  shrink_cache();
  page_out_index(entry->source());
}

// An entry that comes after a gap drops the staged entries in that gap. If the controller and its
// neighbours were all away when those were decided, no other record of their ids is left.
void SegmentedLog::note_ids(const Entry& entry) {
  ids_.add(entry, last_number_);
  for (const StagedEntry& one : staged(entry.source())) {
    if (one.entry->index() >= entry.index()) break;
    ids_.salvage(*one.entry);
  }
}

void SegmentedLog::skip_to(Source source, Index index) {
  LoggedStream& to = streams_[source];
  const Skip skip{to.next(), index};
  if (skip.to <= skip.from) return;
  write(source, skip_record(source, skip));
  to.skip(skip);
  ++skips_;
  if (options_.on_finding) {
    options_.on_finding(
        fmt::format("skipped entries {} to {} of source {}, which the neighbours no longer keep",
                    skip.from, skip.to - 1, source));
  }
}

void SegmentedLog::leap_to(Source source, Index index) {
  streams_[source].leap_to(index);
  backlog_.add(source, 0);  // it takes no record, but the next commit moves durable_next() on
}

void SegmentedLog::restore(std::vector<EntryPtr> entries) {
  Restoration& restoration = restorations_.emplace_back(Restoration{std::move(entries)});
  for (const EntryPtr& entry : restoration.entries) {
    restoration.locations.push_back(write(entry->source(), decided_record(entry)));
    ++segments_.back().entries;
  }
  restoration.written = written_;
}

void SegmentedLog::finish_restorations() {
  while (!restorations_.empty() && restorations_.front().written <= durable_) {
    const auto& [entries, locations, written] = restorations_.front();
    LoggedStream& to = streams_[entries.front()->source()];
    for (size_t i = 0; i < entries.size() && entries[i]->index() >= to.facts().first; ++i) {
      if (to.held().holds(entries[i]->index())) {
        move_entry(*entries[i], locations[i]);
        continue;
      }
      to.hold(EntryLabel::of(*entries[i]), locations[i]);
      ids_.add(*entries[i], locations[i].segment);
      if (options_.on_append) options_.on_append(*entries[i]);
    }
    to.fill_holes(entries.front()->index(), entries.back()->index() + 1);
    page_out_index(entries.front()->source());
    restorations_.pop_front();
  }
}

// Either record brings about a commit, after which waiting readers look again. A hole that only
// lengthens a skip is recorded as one, or every later start would take it for damage.
void SegmentedLog::give_up(Source source, Index from) {
  LoggedStream& stream = streams_[source];
  stream.give_up(from);
  if (!writer_) return;
  ++skips_;
  if (std::ranges::count(stream.facts().skips, from, &Skip::to) == 0) return wake_readers(source);
  const Skip skip{from, std::ranges::find(stream.holes(), from, &Hole::from)->to};
  write(source, skip_record(source, skip));
  stream.skip(skip);
}

void SegmentedLog::set_acceptor_state(Source source, AcceptorState acceptor) {
  write(source, acceptor_state_record(source, acceptor));
  streams_[source].set_acceptor_state(acceptor);
}

// A start ignores those in segments with the old tag, so nothing need be written. The next commits
// begin a segment with the new one.
void SegmentedLog::set_node_key_tag(uint32_t tag) {
  if (std::exchange(options_.node_key_tag, tag) == tag) return;
  for (auto& [source, stream] : streams_) {
    AcceptorState acceptor = stream.facts().acceptor;
    acceptor.complete_below = {};
    stream.set_acceptor_state(acceptor);
    stream.certified = {};
  }
}

void SegmentedLog::set_certified(Source source, EntryId entry) {
  write(source, certified_record(source, entry));
  streams_[source].certified = entry;
}

void SegmentedLog::stage(StagedEntry staged) {
  staged_places_.note(staged.entry, write(staged.entry->source(), staged_record(staged)));
  const Source source = staged.entry->source();
  streams_[source].stage(std::move(staged));
  staged_places_.keep_only(source, streams_[source].staged());
}

std::vector<Source> SegmentedLog::sources() const {
  std::vector<Source> sources;
  for (const auto& [source, stream] : streams_) {
    if (stream.high_water_mark() > Index(1)) sources.push_back(source);
  }
  return sources;
}

bool SegmentedLog::has_holes() const {
  return std::ranges::any_of(streams_, [this](const auto& each) {
    const auto& [source, stream] = each;
    return (stream.next() < stream.high_water_mark() && !unserved_.contains(source)) ||
           std::ranges::any_of(stream.holes(), &Hole::is_open);
  });
}

std::vector<Loss> SegmentedLog::losses() const {
  std::vector<Loss> losses;
  for (const auto& [source, stream] : streams_) {
    for (const Hole& hole : stream.holes()) {
      const Seq before =
          std::max(stream.facts().trimmed_seq, stream.held().last_seq_before(hole.from));
      const Seq after = stream.held().first_seq_from(hole.to);
      if (hole.lost && before + 1 < after) losses.push_back({source, before + 1, after - 1});
    }
  }
  return losses;
}

bool SegmentedLog::has_skip_between(Source source, Index before, Index after) const {
  return std::ranges::any_of(stream(source).facts().skips,
                             [&](Skip skip) { return before < skip.from && skip.to <= after; });
}

uint64_t SegmentedLog::disk_bytes() const {
  if (writer_) return kept_bytes_ + grown_bytes_;
  uint64_t bytes = 0;
  for (const Segment& segment : segments_) bytes += round_up_to_block(segment.bytes);
  return bytes;
}

Location SegmentedLog::write(Source source, Record record) {
  INVARIANT(writer_);
  ++written_;
  backlog_.add(source, record.size() + kRecordOverheadBytes);
  const Location location = place(std::move(record));
  shrink_cache();
  return location;
}

void SegmentedLog::shrink_cache() {
  cache_.shrink_to(kLogMemoryBytes - std::min(kLogMemoryBytes, backlog_bytes() + newest_bytes_));
}

Location SegmentedLog::place(Record record) {
  const auto size = static_cast<uint32_t>(record.size());
  return {last_number_, pending_.add(std::move(record)), size};
}

// Returns where the entry's bytes are.
Location SegmentedLog::write_decided(const EntryPtr& entry) {
  const auto staged = staged_places_.take(entry->source(), entry->index());
  if (!staged || (staged->entry != entry && !same_bytes(staged->entry->bytes(), entry->bytes()))) {
    return write(entry->source(), decided_record(entry));
  }
  write(entry->source(),
        reference_record({entry->source(), entry->index(), staged->location.offset}));
  return staged->location;
}

}  // namespace toruscast

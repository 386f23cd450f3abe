#include "log/entry_index.h"

#include <algorithm>
#include <cstring>

#include "base/limits.h"

namespace toruscast {
namespace {

constexpr uint32_t kSectorBytes = 512;
static_assert(kMaxEntryBytes + kSectorBytes < 255 * kSectorBytes);
// With an entry's worth on top, this fits a slot.
constexpr uint32_t kMaxRunMessages = 1 << 23;
constexpr size_t kNearSlots = 8;

}  // namespace

ByteSpan EntryIndex::Run::slot_bytes() const {
  return {reinterpret_cast<const uint8_t*>(slots.data()), slots.size() * sizeof(Slot)};
}

bool EntryIndex::Run::can_take(const Run& next) const {
  return end() == next.first && end_seq() == next.first_seq && segment == next.segment &&
         !has_page() && !next.has_page() && entries + next.entries <= kMaxRunEntries &&
         messages + next.messages < kMaxRunMessages;
}

void EntryIndex::Run::push(Slot slot, uint32_t count) {
  ++entries;
  slot.messages = messages += count;
  slots.push_back(slot);
}

void EntryIndex::Run::append(const Run& other, uint32_t from, uint32_t to) {
  uint32_t before = from == 0 ? 0 : other.slots[from - 1].messages;
  slots.reserve(entries + to - from);
  for (const Slot slot : std::span(other.slots).subspan(from, to - from)) {
    push(slot, slot.messages - before);
    before = slot.messages;
  }
}

EntryIndex::Run EntryIndex::Run::part(Index from, Index to) const {
  const uint32_t skipped = from - first;
  Run part{from, first_seq + (skipped == 0 ? 0 : slots[skipped - 1].messages), segment};
  part.append(*this, skipped, to - first);
  return part;
}

void EntryIndex::add(const EntryLabel& label, Location location) {
  const auto after = label.index > highest() ? runs_.cend() : run_for(label.index);
  if (after != runs_.end() && after->first <= label.index) return;

  auto run = runs_.begin() + (after - runs_.cbegin());
  if (run != runs_.begin() &&
      std::prev(run)->can_take({label.index, label.first_seq, location.segment, 1, label.count})) {
    --run;
  } else {
    if (run != runs_.begin()) std::prev(run)->slots.shrink_to_fit();
    run = runs_.insert(run, Run{label.index, label.first_seq, location.segment});
  }
  const uint32_t sectors = (location.max_bytes + kSectorBytes - 1) / kSectorBytes;
  run->push({location.offset, 0, sectors}, label.count);
  ++unpaged_slots_;

  // A hole is filled backwards, a few entries at a time, and must not leave a run for each step.
  const auto next = std::next(run);
  if (next == runs_.end() || !run->can_take(*next)) return;
  run->append(*next, 0, next->entries);
  runs_.erase(next);
}

void EntryIndex::add(const RunOutline& run, SegmentNumber segment) {
  runs_.insert(run_for(run.first),
               {run.first, run.first_seq, segment, run.entries, run.messages, run.page});
}

void EntryIndex::erase(Index first, Index end) {
  std::vector<Run> remnants;
  const auto from = run_for(first);
  auto to = from;
  for (; to != runs_.end() && to->first < end; ++to) {
    if (!to->has_page()) unpaged_slots_ -= to->entries;
    if (to->slots.empty()) continue;
    if (to->first < first) remnants.push_back(to->part(to->first, first));
    if (to->end() > end) remnants.push_back(to->part(end, to->end()));
  }
  auto place = runs_.erase(from, to);
  for (Run& remnant : remnants) {
    unpaged_slots_ += remnant.entries;
    place = std::next(runs_.insert(place, std::move(remnant)));
  }
}

void EntryIndex::copy_from(const EntryIndex& other, Index first, Index end) {
  for (auto run = other.run_for(first); run != other.runs_.end() && run->first < end; ++run) {
    Run part = run->part(std::max(first, run->first), std::min(end, run->end()));
    unpaged_slots_ += part.entries;
    const auto place = run_for(part.first);
    runs_.insert(place, std::move(part));
  }
}

SegmentNumber EntryIndex::segment_of(Location page) const {
  return std::ranges::find(runs_, page, &Run::page)->segment;
}

std::vector<Location> EntryIndex::pages_in(SegmentNumber segment) const {
  std::vector<Location> found;
  for (const Run& run : runs_) {
    if (run.has_page() && run.page.segment == segment) found.push_back(run.page);
  }
  return found;
}

std::vector<RunOutline> EntryIndex::runs_in(SegmentNumber segment) const {
  std::vector<RunOutline> found;
  for (const Run& run : runs_) {
    if (run.segment != segment) continue;
    found.push_back({run.first, run.first_seq, run.entries, run.messages, run.page});
  }
  return found;
}

std::optional<Location> EntryIndex::find(Index index) const {
  const auto run = run_for(index);
  if (run == runs_.end() || run->first > index || run->slots.empty()) return {};
  const Slot& slot = run->slots[index - run->first];
  return Location{run->segment, slot.offset, slot.sectors * kSectorBytes};
}

std::optional<Index> EntryIndex::find(Seq seq) const {
  const auto run = run_for(seq);
  if (run == runs_.end() || run->slots.empty()) return {};
  const uint64_t before = std::max(seq, run->first_seq) - run->first_seq;
  // A reader that keeps up wants one of the last few slots, and a search would touch many others.
  const size_t stop = run->entries - std::min<size_t>(run->entries, kNearSlots);
  for (size_t slot = run->entries - 1; slot > stop; --slot) {
    if (run->slots[slot - 1].messages <= before) return run->first + slot;
  }
  const auto slot =
      std::ranges::partition_point(run->slots, [&](Slot s) { return s.messages <= before; });
  return run->first + (slot - run->slots.begin());
}

std::optional<Index> EntryIndex::first_held(Index from) const {
  const auto run = run_for(from);
  if (run == runs_.end()) return {};
  return std::max(from, run->first);
}

Index EntryIndex::first_missing(Index from) const {
  if (from > highest()) return from;
  for (auto run = run_for(from); run != runs_.end() && run->first <= from; ++run) from = run->end();
  return from;
}

Index EntryIndex::highest_in_segments_before(SegmentNumber segment) const {
  const auto run =
      std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& r) { return r.segment < segment; });
  return run == runs_.rend() ? Index() : run->end() - 1;
}

Seq EntryIndex::last_seq_before(Index index) const {
  const auto run = run_for(index);
  if (run != runs_.end() && run->first < index && !run->slots.empty()) {
    return run->first_seq + run->slots[index - run->first - 1].messages - 1;
  }
  return run == runs_.begin() ? Seq() : std::prev(run)->end_seq() - 1;
}

Seq EntryIndex::first_seq_from(Index index) const {
  const auto run = run_for(index);
  if (run == runs_.end()) return {};
  return run->first < index && !run->slots.empty() ? last_seq_before(index) + 1 : run->first_seq;
}

void EntryIndex::page_out(size_t slots_left,
                          const std::function<Location(Index, ByteSpan)>& write) {
  for (auto run = runs_.begin(); unpaged_slots_ > slots_left; ++run) {
    if (run->has_page()) continue;
    run->page = write(run->first, run->slot_bytes());
    unpaged_slots_ -= run->entries;
  }
}

// A run that was split or erased since has another page, or none, and is left alone.
void EntryIndex::note_durable(Index first, Location page) {
  loaded_.emplace_back(first, page);
  if (loaded_.size() <= kMaxLoadedPages) return;
  Run* oldest = run_beginning_at(loaded_.front().first);
  if (oldest && oldest->page == loaded_.front().second) oldest->slots = std::vector<Slot>();
  loaded_.erase(loaded_.begin());
}

void EntryIndex::adopt(const IndexPage& page, Location location) {
  Run* run = run_beginning_at(page.first);
  if (!run || run->has_page() || !same_bytes(run->slot_bytes(), page.slots)) return;
  run->page = location;
  unpaged_slots_ -= run->entries;
  run->slots = std::vector<Slot>();
}

std::optional<Location> EntryIndex::missing_page(Index index) const {
  const auto run = run_for(index);
  if (run == runs_.end() || run->first > index || !run->slots.empty()) return {};
  return run->page;
}

std::optional<Location> EntryIndex::missing_page(Seq seq) const {
  const auto run = run_for(seq);
  if (run == runs_.end() || !run->slots.empty()) return {};
  return run->page;
}

bool EntryIndex::load(const IndexPage& page, Location location) {
  Run* run = run_beginning_at(page.first);
  if (!run || run->page != location || page.slots.size() != run->entries * sizeof(Slot)) {
    return false;
  }
  std::vector<Slot> slots(run->entries);
  std::memcpy(slots.data(), page.slots.data(), page.slots.size());
  if (slots.back().messages != run->messages) return false;
  run->slots = std::move(slots);
  note_durable(page.first, location);
  return true;
}

size_t EntryIndex::slots_in_memory() const {
  size_t slots = 0;
  for (const Run& run : runs_) slots += run.slots.capacity();
  return slots;
}

EntryIndex::Run* EntryIndex::run_beginning_at(Index first) {
  const auto run = run_for(first);
  return run != runs_.end() && run->first == first ? &runs_[run - runs_.cbegin()] : nullptr;
}

EntryIndex::Runs::const_iterator EntryIndex::run_for(Seq seq) const {
  // A reader that keeps up wants the last run.
  if (!runs_.empty() && seq >= runs_.back().first_seq) {
    return seq < runs_.back().end_seq() ? std::prev(runs_.end()) : runs_.end();
  }
  auto run = std::ranges::partition_point(runs_, [&](const Run& r) { return r.end_seq() <= seq; });
  while (run != runs_.end() && run->messages == 0) ++run;
  return run;
}

EntryIndex::Runs::const_iterator EntryIndex::run_for(Index index) const {
  // Nearly every question is about the newest entries.
  if (!runs_.empty() && index >= runs_.back().first) {
    return index < runs_.back().end() ? std::prev(runs_.end()) : runs_.end();
  }
  return std::ranges::partition_point(runs_, [&](const Run& run) { return run.end() <= index; });
}

}  // namespace toruscast

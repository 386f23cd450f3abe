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

bool EntryIndex::Run::can_take(const PlacedRun& next) const {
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
  Run part{{{from, first_seq + (skipped == 0 ? 0 : slots[skipped - 1].messages)}, segment}};
  part.append(*this, skipped, to - first);
  return part;
}

void EntryIndex::add(const EntryLabel& label, Location location) {
  if (label.index <= highest() && holds(label.index)) return;
  auto run = runs_.begin() + (run_for(label.index) - runs_.cbegin());
  if (run != runs_.begin() &&
      std::prev(run)->can_take(
          {{label.index, label.first_seq, 1, label.count}, location.segment})) {
    --run;
  } else {
    if (run != runs_.begin()) std::prev(run)->slots.shrink_to_fit();
    run = runs_.insert(run, Run{{{label.index, label.first_seq}, location.segment}});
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

void EntryIndex::erase(Index first, Index end) {
  paged_.erase(first, end);
  std::vector<Run> remnants;
  const auto from = run_for(first);
  auto to = from;
  for (; to != runs_.end() && to->first < end; ++to) {
    if (!to->has_page()) unpaged_slots_ -= to->entries;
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
  const std::vector<PlacedRun> runs = paged_.touching(page.segment);
  return std::ranges::find(runs, page, &PlacedRun::page)->segment;
}

std::vector<Location> EntryIndex::pages_in(SegmentNumber segment) const {
  std::vector<Location> found;
  for (const PlacedRun& run : paged_.touching(segment)) {
    if (run.page.segment == segment) found.push_back(run.page);
  }
  return found;
}

std::vector<RunOutline> EntryIndex::runs_in(SegmentNumber segment) const {
  std::vector<RunOutline> found;
  for (const PlacedRun& run : paged_.touching(segment)) {
    if (run.segment == segment) found.push_back(run);
  }
  for (const Run& run : runs_) {
    if (run.segment == segment && !run.has_page()) found.push_back(run);
  }
  std::ranges::sort(found, {}, &RunOutline::first);
  return found;
}

std::optional<Location> EntryIndex::find(Index index) const {
  const auto run = run_for(index);
  if (run == runs_.end() || run->first > index) return {};
  const Slot& slot = run->slots[index - run->first];
  return Location{run->segment, slot.offset, slot.sectors * kSectorBytes};
}

std::optional<Index> EntryIndex::find(Seq seq) const {
  const auto run = run_for(seq);
  if (run == runs_.end() || (run->first_seq > seq && missing_page(seq))) return {};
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

std::optional<Seq> EntryIndex::first_message_from(Seq from) const {
  const auto run = run_for(from);
  std::optional<PlacedRun> first = paged_.first_from(from);
  if (run != runs_.end() && run->messages > 0 && (!first || run->first < first->first))
    first = *run;
  if (!first) return {};
  return std::max(from, first->first_seq);
}

std::optional<Index> EntryIndex::first_held(Index from) const {
  const auto run = first_run_from(from);
  if (!run) return {};
  return std::max(from, run->first);
}

Index EntryIndex::first_missing(Index from) const {
  while (true) {
    from = paged_.first_missing(from);
    const auto run = run_for(from);
    if (run == runs_.end() || run->first > from) return from;
    from = run->end();
  }
}

Index EntryIndex::highest_in_segments_before(SegmentNumber segment) const {
  const auto run =
      std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& r) { return r.segment < segment; });
  const auto paged = paged_.last_before(segment);
  return std::max(run == runs_.rend() ? Index() : run->end() - 1,
                  paged ? paged->end() - 1 : Index());
}

Seq EntryIndex::last_seq_before(Index index) const {
  const auto run = run_for(index);
  if (run != runs_.end() && run->first < index) {
    return run->first_seq + run->slots[index - run->first - 1].messages - 1;
  }
  std::optional<PlacedRun> last = paged_.last_before(index);
  if (run != runs_.begin() && (!last || last->first < std::prev(run)->first))
    last = *std::prev(run);
  return last ? last->end_seq() - 1 : Seq();
}

Seq EntryIndex::first_seq_from(Index index) const {
  const auto run = first_run_from(index);
  if (!run) return {};
  return run->first < index && find(index) ? last_seq_before(index) + 1 : run->first_seq;
}

// A run that is not full may yet grow, at either end.
void EntryIndex::page_out(size_t slots_left,
                          const std::function<Location(Index, ByteSpan)>& write) {
  for (const size_t least_entries : {kMaxRunEntries, size_t{1}}) {
    for (auto run = runs_.begin(); run != runs_.end() && unpaged_slots_ > slots_left; ++run) {
      if (run->has_page() || run->entries < least_entries) continue;
      run->page = write(run->first, run->slot_bytes());
      unpaged_slots_ -= run->entries;
      paged_.insert(*run);
    }
  }
}

// A run that was split or erased since has another page, or none, and is left alone.
void EntryIndex::note_durable(Index first, Location page) {
  loaded_.emplace_back(first, page);
  if (loaded_.size() <= kMaxLoadedPages) return;
  const auto oldest = run_beginning_at(loaded_.front().first);
  if (oldest != runs_.end() && oldest->page == loaded_.front().second) runs_.erase(oldest);
  loaded_.erase(loaded_.begin());
}

void EntryIndex::adopt(const IndexPage& page, Location location) {
  const auto run = run_beginning_at(page.first);
  if (run == runs_.end() || run->has_page() || !same_bytes(run->slot_bytes(), page.slots)) return;
  run->page = location;
  unpaged_slots_ -= run->entries;
  paged_.insert(*run);
  runs_.erase(run);
}

std::optional<Location> EntryIndex::missing_page(Index index) const {
  const auto run = find(index) ? std::nullopt : paged_.first_from(index);
  if (!run || run->first > index) return {};
  return run->page;
}

std::optional<Location> EntryIndex::missing_page(Seq seq) const {
  if (const auto run = run_for(seq); run != runs_.end() && run->first_seq <= seq) return {};
  const auto paged = paged_.first_from(seq);
  if (!paged || find(paged->first)) return {};
  if (const auto run = run_for(seq); run != runs_.end() && run->first < paged->first) return {};
  return paged->page;
}

bool EntryIndex::load(const IndexPage& page, Location location) {
  const auto run = paged_.first_from(page.first);
  if (!run || run->first != page.first || run->page != location ||
      page.slots.size() != run->entries * sizeof(Slot)) {
    return false;
  }
  if (find(page.first)) return true;
  std::vector<Slot> slots(run->entries);
  std::memcpy(slots.data(), page.slots.data(), page.slots.size());
  if (slots.back().messages != run->messages) return false;
  runs_.insert(run_for(page.first), {*run, std::move(slots)});
  note_durable(page.first, location);
  return true;
}

size_t EntryIndex::slots_in_memory() const {
  size_t slots = 0;
  for (const Run& run : runs_) slots += run.slots.capacity();
  return slots;
}

size_t EntryIndex::bytes_in_memory() const {
  return paged_.bytes_in_memory() + runs_.size() * sizeof(Run) + slots_in_memory() * kSlotBytes;
}

std::optional<PlacedRun> EntryIndex::first_run_from(Index index) const {
  const auto run = run_for(index);
  if (run != runs_.end() && run->first <= index) return *run;
  const auto paged = paged_.first_from(index);
  if (run != runs_.end() && (!paged || run->first < paged->first)) return *run;
  return paged;
}

EntryIndex::Runs::iterator EntryIndex::run_beginning_at(Index first) {
  const auto run = runs_.begin() + (run_for(first) - runs_.cbegin());
  return run != runs_.end() && run->first == first ? run : runs_.end();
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

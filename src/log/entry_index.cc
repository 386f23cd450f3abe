#include "log/entry_index.h"

#include <algorithm>

#include "base/limits.h"

namespace toruscast {
namespace {

constexpr uint32_t kSectorBytes = 512;
static_assert(kMaxEntryBytes + kSectorBytes < 255 * kSectorBytes);
// With an entry's worth on top, this fits a slot.
constexpr uint32_t kMaxRunMessages = 1 << 23;
constexpr size_t kNearSlots = 8;

}  // namespace

void EntryIndex::add(const EntryLabel& label, Location location) {
  const auto after = label.index > highest() ? runs_.cend() : run_for(label.index);
  if (after != runs_.end() && after->first <= label.index) return;

  Run* run = after == runs_.begin() ? nullptr : &runs_[after - runs_.cbegin() - 1];
  const bool extends = run && run->end() == label.index && run->segment == location.segment &&
                       run->end_seq() == label.first_seq &&
                       run->slots.back().messages < kMaxRunMessages;
  if (!extends) {
    if (run) run->slots.shrink_to_fit();
    run = &*runs_.insert(after, Run{label.index, label.first_seq, location.segment});
  }
  const uint32_t messages = static_cast<uint32_t>(label.first_seq - run->first_seq) + label.count;
  const uint32_t sectors = (location.max_bytes + kSectorBytes - 1) / kSectorBytes;
  run->slots.push_back({location.offset, messages, sectors});
}

void EntryIndex::drop_before(Index index) {
  runs_.erase(runs_.begin(), run_for(index));
  if (runs_.empty() || runs_.front().first >= index) return;
  Run& run = runs_.front();
  const auto kept = run.slots.begin() + (index - run.first);
  const uint32_t dropped_messages = std::prev(kept)->messages;
  run.slots.erase(run.slots.begin(), kept);
  for (Slot& slot : run.slots) slot.messages -= dropped_messages;
  run.first = index;
  run.first_seq = run.first_seq + dropped_messages;
}

std::optional<Location> EntryIndex::find(Index index) const {
  const auto run = run_for(index);
  if (run == runs_.end() || run->first > index) return {};
  const Slot& slot = run->slots[index - run->first];
  return Location{run->segment, slot.offset, slot.sectors * kSectorBytes};
}

std::optional<Index> EntryIndex::find(Seq seq) const {
  // A reader that keeps up wants one of the last few slots, and a search would touch many others.
  if (!runs_.empty() && seq >= runs_.back().first_seq) {
    const Run& last = runs_.back();
    if (seq >= last.end_seq()) return {};
    const size_t stop = last.slots.size() - std::min(last.slots.size(), kNearSlots);
    for (size_t slot = last.slots.size() - 1; slot > stop; --slot) {
      if (last.slots[slot - 1].messages <= seq - last.first_seq) return last.first + slot;
    }
  }
  auto run = std::ranges::partition_point(runs_, [&](const Run& r) { return r.end_seq() <= seq; });
  while (run != runs_.end() && run->slots.back().messages == 0) ++run;
  if (run == runs_.end()) return {};
  const uint64_t before = std::max(seq, run->first_seq) - run->first_seq;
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
  auto run = run_for(index);
  if (run != runs_.end() && run->first < index) {
    return run->first_seq + run->slots[index - run->first - 1].messages - 1;
  }
  return run == runs_.begin() ? Seq() : std::prev(run)->end_seq() - 1;
}

Seq EntryIndex::first_seq_from(Index index) const {
  const auto run = run_for(index);
  if (run == runs_.end()) return {};
  return run->first < index ? last_seq_before(index) + 1 : run->first_seq;
}

std::deque<EntryIndex::Run>::const_iterator EntryIndex::run_for(Index index) const {
  // Nearly every question is about the newest entries.
  if (!runs_.empty() && index >= runs_.back().first) {
    return index < runs_.back().end() ? std::prev(runs_.end()) : runs_.end();
  }
  return std::ranges::partition_point(runs_, [&](const Run& run) { return run.end() <= index; });
}

}  // namespace toruscast

#include "log/paged_runs.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr size_t kMaxDeltas = 256;
constexpr uint32_t kPageBytesPerEntry = 8;

auto fields(const PlacedRun& run) {
  return std::tie(run.first, run.first_seq, run.entries, run.messages, run.page, run.segment);
}

}  // namespace

PlacedRun PagedRuns::decode(const PlacedRun& before, Delta delta) {
  const uint32_t entries = delta.more_entries + 1;
  const SegmentNumber segment(before.segment.value + delta.segments_on);
  const Location page{segment + delta.is_page_in_next_segment, delta.page_offset,
                      before.page.max_bytes + (entries - before.entries) * kPageBytesPerEntry};
  return {{before.end(), before.end_seq(), entries, delta.messages, page}, segment};
}

PagedRuns::Block::Block(const PlacedRun& run)
    : first(run), last(run), lowest_segment(run.segment), highest_segment(run.page.segment) {}

// A number that is too large for its field is cut short, and the run then does not decode to
// itself.
bool PagedRuns::Block::append(const PlacedRun& run) {
  const Delta delta{run.page.offset, run.entries - 1, run.messages,
                    static_cast<int32_t>(run.segment.value - last.segment.value),
                    run.page.segment != run.segment};
  if (deltas.size() == kMaxDeltas || fields(decode(last, delta)) != fields(run)) return false;
  // Doubling would waste up to half of each source's last block.
  if (deltas.size() == deltas.capacity()) deltas.reserve(deltas.size() + kMaxDeltas / 16);
  deltas.push_back(delta);
  last = run;
  lowest_segment = std::min(lowest_segment, run.segment);
  highest_segment = std::max(highest_segment, run.page.segment);
  return true;
}

std::optional<PlacedRun> PagedRuns::Block::find(auto test) const {
  PlacedRun run = first;
  for (auto delta = deltas.begin(); !test(run); run = decode(run, *delta++)) {
    if (delta == deltas.end()) return {};
  }
  return run;
}

void PagedRuns::Block::for_each(auto visit) const {
  PlacedRun run = first;
  visit(run);
  for (const Delta delta : deltas) visit(run = decode(run, delta));
}

std::optional<PlacedRun> PagedRuns::Block::find_last(auto test) const {
  if (test(last)) return last;
  std::optional<PlacedRun> found;
  for_each([&](const PlacedRun& run) {
    if (test(run)) found = run;
  });
  return found;
}

void PagedRuns::insert(const PlacedRun& run) {
  auto block = blocks_.begin() + (block_for(run.first) - blocks_.cbegin());
  const bool was_appended = block != blocks_.begin() && std::prev(block)->append(run);
  block = was_appended ? std::prev(block) : blocks_.emplace(block, run);

  // A hole is filled backwards, and must not leave a block for each run.
  const auto next = std::next(block);
  if (next == blocks_.end() || block->deltas.size() + next->deltas.size() >= kMaxDeltas ||
      !block->append(next->first)) {
    return;
  }
  for (const Delta delta : next->deltas) block->append(decode(block->last, delta));
  blocks_.erase(next);
}

void PagedRuns::erase(Index first, Index end) {
  std::vector<PlacedRun> staying;
  const auto from = block_for(first);
  auto to = from;
  for (; to != blocks_.end() && to->first.first < end; ++to) {
    to->for_each([&](const PlacedRun& run) {
      if (run.end() <= first || run.first >= end) staying.push_back(run);
    });
  }
  blocks_.erase(from, to);
  for (const PlacedRun& run : staying) insert(run);
}

std::optional<PlacedRun> PagedRuns::first_from(Index index) const {
  const auto block = block_for(index);
  if (block == blocks_.end()) return {};
  return block->find([=](const PlacedRun& run) { return run.end() > index; });
}

std::optional<PlacedRun> PagedRuns::first_from(Seq seq) const {
  const auto is_before = [=](const Block& block) { return block.last.end_seq() <= seq; };
  const auto has_any = [=](const PlacedRun& run) {
    return run.end_seq() > seq && run.messages > 0;
  };
  for (auto block = std::ranges::partition_point(blocks_, is_before); block != blocks_.end();
       ++block) {
    if (const auto run = block->find(has_any)) return run;
  }
  return {};
}

std::optional<PlacedRun> PagedRuns::last_before(Index index) const {
  const auto block = block_for(index);
  if (block != blocks_.end() && block->first.end() <= index)
    return block->find_last([=](const PlacedRun& run) { return run.end() <= index; });
  if (block == blocks_.begin()) return {};
  return std::prev(block)->last;
}

std::optional<PlacedRun> PagedRuns::last_before(SegmentNumber segment) const {
  for (auto block = blocks_.rbegin(); block != blocks_.rend(); ++block) {
    if (block->lowest_segment < segment)
      return block->find_last([=](const PlacedRun& run) { return run.segment < segment; });
  }
  return {};
}

Index PagedRuns::first_missing(Index from) const {
  for (auto block = block_for(from); block != blocks_.end() && block->first.first <= from;
       ++block) {
    from = block->last.end();
  }
  return from;
}

std::vector<PlacedRun> PagedRuns::touching(SegmentNumber segment) const {
  std::vector<PlacedRun> found;
  for (const Block& block : blocks_) {
    if (segment < block.lowest_segment || segment > block.highest_segment) continue;
    block.for_each([&](const PlacedRun& run) {
      if (run.segment == segment || run.page.segment == segment) found.push_back(run);
    });
  }
  return found;
}

size_t PagedRuns::bytes_in_memory() const {
  size_t bytes = blocks_.capacity() * sizeof(Block);
  for (const Block& block : blocks_) bytes += block.deltas.capacity() * sizeof(Delta);
  return bytes;
}

std::vector<PagedRuns::Block>::const_iterator PagedRuns::block_for(Index index) const {
  // Nearly every question is about the newest entries.
  if (index > highest()) return blocks_.end();
  return std::ranges::partition_point(
      blocks_, [=](const Block& block) { return block.last.end() <= index; });
}

}  // namespace toruscast

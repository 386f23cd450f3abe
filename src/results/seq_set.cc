#include "results/seq_set.h"

#include <algorithm>

namespace toruscast::results {
namespace {

// Each change decodes a whole block, which is closed once it has so many bytes.
constexpr size_t kFullSeqBlockBytes = 256;
// For the node of the map, and for what the allocator adds.
constexpr size_t kSeqBlockOverheadBytes = 96;
// The distance between two runs shares its number with a flag, so a longer one begins a new block.
constexpr uint64_t kMostSeqDistance = UINT64_MAX / 2;

}  // namespace

// Each run is twice its distance from the run before, plus 1 if its length less one follows.
std::optional<std::vector<SeqSet::Run>> SeqSet::decode(Seq first, ByteSpan block) {
  std::vector<Run> runs;
  for (Reader in(block); !in.rest().empty();) {
    uint64_t head = 0;
    uint64_t more = 0;
    in(Varint{head});
    if (head % 2 == 1) in(Varint{more});
    const Seq before = runs.empty() ? first : runs.back().last;
    const Run run{before + head / 2, before + head / 2 + more};
    if (!in.ok() || run.first < before || run.last < run.first ||
        runs.empty() != (run.first == before))
      return std::nullopt;
    runs.push_back(run);
  }
  return runs.empty() ? std::nullopt : std::optional(std::move(runs));
}

void SeqSet::put(const std::vector<Run>& runs) {
  for (auto run = runs.begin(); run != runs.end();) {
    const Seq first = run->first;
    Bytes block;
    for (Seq before = first; run != runs.end() && block.size() < kFullSeqBlockBytes &&
                             run->first - before <= kMostSeqDistance;
         before = (run++)->last) {
      uint64_t more = run->last - run->first;
      uint64_t head = 2 * (run->first - before) + (more > 0 ? 1 : 0);
      Writer{block}(Varint{head});
      if (more > 0) Writer{block}(Varint{more});
    }
    block.shrink_to_fit();
    bytes_ += kSeqBlockOverheadBytes + block.size();
    blocks_[first] = std::move(block);
  }
}

std::vector<SeqSet::Run> SeqSet::take(Blocks::const_iterator block) {
  std::vector<Run> runs = decode(block->first, block->second).value_or(std::vector<Run>());
  bytes_ -= kSeqBlockOverheadBytes + block->second.size();
  blocks_.erase(block);
  return runs;
}

bool SeqSet::contains(Seq seq) const {
  const auto next = blocks_.upper_bound(seq);
  if (next == blocks_.begin()) return false;
  const auto runs = decode(std::prev(next)->first, std::prev(next)->second);
  return runs && std::ranges::any_of(
                     *runs, [seq](const Run& run) { return run.first <= seq && seq <= run.last; });
}

void SeqSet::insert(Seq seq) {
  const auto next = blocks_.upper_bound(seq);
  std::vector<Run> runs;
  if (!blocks_.empty()) runs = take(next == blocks_.begin() ? next : std::prev(next));
  runs.insert(std::ranges::upper_bound(runs, seq, {}, &Run::first), {seq, seq});
  std::vector<Run> merged;
  for (const Run& run : runs) {
    if (merged.empty() || (run.first > merged.back().last && run.first - merged.back().last > 1)) {
      merged.push_back(run);
    } else {
      merged.back().last = std::max(merged.back().last, run.last);
    }
  }
  put(merged);
}

// Only within the block in which `first` would lie.
void SeqSet::erase(Seq first, Seq last) {
  const auto next = blocks_.upper_bound(first);
  if (next == blocks_.begin()) return;
  std::vector<Run> kept;
  for (const Run& run : take(std::prev(next))) {
    if (run.first < first) kept.push_back({run.first, std::min(run.last, first - 1)});
    if (run.last > last) kept.push_back({std::max(run.first, last + 1), run.last});
  }
  put(kept);
}

void SeqSet::erase_after(Seq last) {
  while (!blocks_.empty() && blocks_.rbegin()->first > last) take(std::prev(blocks_.end()));
  if (last < Seq(UINT64_MAX)) erase(last + 1, Seq(UINT64_MAX));
}

void SeqSet::drop_lowest() { take(blocks_.begin()); }

void SeqSet::write(Writer& out) const {
  out(static_cast<uint32_t>(blocks_.size()));
  for (const auto& [first, block] : blocks_) out(first, ByteSpan(block));
}

std::optional<SeqSet> SeqSet::read(Reader& in) {
  SeqSet set;
  uint32_t count = 0;
  in(count);
  for (Seq last; count > 0; --count) {
    Seq first;
    ByteSpan block;
    in(first, block);
    const auto runs = in.ok() ? decode(first, block) : std::nullopt;
    if (!runs || (!set.empty() && first <= last)) return std::nullopt;
    set.put(*runs);
    last = runs->back().last;
  }
  return in.ok() ? std::optional(std::move(set)) : std::nullopt;
}

}  // namespace toruscast::results

#include "broadcast/tally.h"

#include <algorithm>
#include <bitset>

namespace toruscast {
namespace {

auto place_of(auto& votes, Index index) {
  return std::ranges::lower_bound(votes, index, {}, &Tally::Vote::index);
}

}  // namespace

Tally::Tally(size_t trees, size_t lane_bytes, Index next)
    : lanes_(trees), lane_bytes_(lane_bytes), next_(next) {}

void Tally::advance(Index next) {
  INVARIANT(next >= next_);
  next_ = next;
  news_ = true;
  starved_ = false;
  for (Lane& lane : lanes_) {
    const auto kept = place_of(lane.votes, next);
    for (auto vote = lane.votes.begin(); vote != kept; ++vote) lane.bytes -= vote->lane_bytes;
    lane.votes.erase(lane.votes.begin(), kept);
  }
}

Tally::Verdict Tally::add(Tree tree, const Copy& copy, const ErasureCoder& coder, bool certified) {
  if (copy.index < next_) return Verdict::kLate;
  const auto shard_bytes = static_cast<uint32_t>(coder.shard_bytes(copy.entry_bytes));
  if (copy.index - next_ >= kWindowEntries || copy.entry_bytes == 0 ||
      copy.entry_bytes > kMaxEntryBytes ||
      (!copy.shard.empty() && copy.shard.size() != shard_bytes)) {
    return Verdict::kRefused;
  }

  // A later copy replaces an earlier one. Otherwise the forgeries of a liar that has long been
  // repaired would block its tree for good.
  Lane& lane = lanes_[tree.value];
  auto place = place_of(lane.votes, copy.index);
  const bool replaces = place != lane.votes.end() && place->index == copy.index;
  if (replaces) {
    const bool same = place->digest == copy.digest && place->entry_bytes == copy.entry_bytes &&
                      (copy.shard.empty() || same_bytes(place->shard, copy.shard));
    // A certified vote is final, so no copy replaces it.
    if (place->certified || (same && !certified)) return Verdict::kRepeated;
    lane.bytes -= place->lane_bytes;
  } else {
    place = lane.votes.emplace(place);
  }
  *place = {copy.index,
            copy.digest,
            copy.entry_bytes,
            shard_bytes,
            {copy.shard.begin(), copy.shard.end()},
            certified};
  lane.bytes += shard_bytes;
  news_ = news_ || copy.index == next_;

  fit(lane);
  if (find(tree, copy.index)) return Verdict::kCounted;
  return replaces || narrowed_ ? Verdict::kCrowdedOut : Verdict::kRefused;
}

// The copies needed last go first. An honest parent counts alike, and will send them again.
void Tally::fit(Lane& lane) const {
  while (lane.bytes > lane_bytes_) {
    lane.bytes -= lane.votes.back().lane_bytes;
    lane.votes.pop_back();
  }
}

void Tally::set_lane_bytes(size_t bytes) {
  const bool narrower = bytes < std::exchange(lane_bytes_, bytes);
  if (!narrower) return;
  narrowed_ = true;
  for (Lane& lane : lanes_) fit(lane);
}

const Tally::Vote* Tally::find(Tree tree, Index index) const {
  const auto& votes = lanes_[tree.value].votes;
  const auto place = place_of(votes, index);
  return place != votes.end() && place->index == index ? &*place : nullptr;
}

std::optional<Index> Tally::newest(Tree tree) const {
  const auto& votes = lanes_[tree.value].votes;
  return votes.empty() ? std::nullopt : std::optional(votes.back().index);
}

size_t Tally::trees_for(Index index, const Digest& digest) const {
  size_t count = 0;
  for (Tree tree; tree.value < lanes_.size(); ++tree) {
    const Vote* vote = find(tree, index);
    count += vote && vote->digest == digest;
  }
  return count;
}

EntryPtr Tally::majority_entry(const ErasureCoder& coder, const EntryPtr& held) {
  if (!std::exchange(news_, false)) return nullptr;
  starved_ = false;
  const size_t trees = lanes_.size();
  const size_t majority = trees / 2 + 1;

  std::array<const Vote*, kMaxLinks> votes{};
  for (uint8_t tree = 0; tree < trees; ++tree) votes[tree] = find(Tree{tree}, next_);

  for (const Vote* candidate : votes) {
    if (candidate == nullptr) continue;
    Shards shards{};
    size_t agreeing = 0;
    for (size_t tree = 0; tree < trees; ++tree) {
      const Vote* vote = votes[tree];
      if (vote && vote->digest == candidate->digest &&
          vote->entry_bytes == candidate->entry_bytes) {
        shards[tree] = vote->shard;
        ++agreeing;
      }
    }
    if (agreeing >= majority) {
      if (held && held->digest() == candidate->digest) return held;
      EntryPtr entry = coder.rebuild(candidate->digest, candidate->entry_bytes, shards, suspects_);
      starved_ = !entry;
      return entry;
    }
  }
  return nullptr;
}

size_t Tally::open_tallies() const {
  std::bitset<kWindowEntries> open;
  for (const Lane& lane : lanes_) {
    for (const Vote& vote : lane.votes) open.set(vote.index - next_);
  }
  return open.count();
}

size_t Tally::bytes() const {
  size_t total = 0;
  for (const Lane& lane : lanes_) total += lane.bytes;
  return total;
}

}  // namespace toruscast

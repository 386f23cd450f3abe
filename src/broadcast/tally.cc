#include "broadcast/tally.h"

#include <algorithm>
#include <bitset>
#include <ranges>

namespace toruscast {
namespace {

// The vector never keeps more places than this for each vote, besides its fixed part.
constexpr size_t kPlacesPerVote = 3;
constexpr size_t kMallocOverheadBytes = 24;
static_assert(kPlacesPerVote * sizeof(Tally::Vote) + kMallocOverheadBytes <= kVoteBytes);

auto place_of(auto& votes, Index index, Tree tree = {}) {
  return std::ranges::partition_point(votes, [=](const Tally::Vote& vote) {
    return vote.index < index || (vote.index == index && vote.tree < tree);
  });
}

}  // namespace

// planted: majority-of-three
Tally::Tally(size_t trees, size_t lane_bytes, Index next, ShardPool& pool, size_t fixed_bytes)
    : pool_(pool),
      next_(next),
      lane_bytes_(lane_bytes),
      majority_(trees / 2 + 1),
      fixed_places_(fixed_bytes / sizeof(Vote)) {}

void Tally::advance(Index next) {
  INVARIANT(next >= next_);
  next_ = next;
  news_ = true;
  starved_ = false;
  auto kept = votes_.begin();
  for (; kept != votes_.end() && kept->index < next; ++kept) uncount(*kept);
  votes_.erase(votes_.begin(), kept);
  release_places();
}

void Tally::clear(Tree tree, Index from) {
  Lane& lane = lanes_[tree.value];
  if (from > lane.newest) return;
  lane.newest = {};
  std::erase_if(votes_, [&](const Vote& vote) {
    if (vote.tree != tree) return false;
    if (vote.index >= from) {
      lane.bytes -= lane_cost(vote.shard_bytes);
    } else {
      lane.newest = vote.index;
    }
    return vote.index >= from;
  });
  news_ = news_ || starved_;  // the majority that lacked shards may be gone
  release_places();
}

void Tally::uncount(const Vote& vote) {
  Lane& lane = lanes_[vote.tree.value];
  lane.bytes -= lane_cost(vote.shard_bytes);
  if (lane.bytes == 0) lane.newest = {};
}

void Tally::release_places() {
  if (votes_.capacity() > kPlacesPerVote * votes_.size() + fixed_places_) {
    votes_.shrink_to_fit();
  }
}

Tally::Verdict Tally::add(Tree tree, const Copy& copy, const ErasureCoder& coder, bool certified) {
  if (copy.index < next_) return Verdict::kLate;
  const bool takes_room = keeps_room_ || !copy.shard.empty();
  const auto shard_bytes =
      static_cast<uint32_t>(takes_room ? coder.shard_bytes(copy.entry_bytes) : 0);
  if (copy.index - next_ >= kWindowEntries || copy.entry_bytes == 0 ||
      copy.entry_bytes > kMaxEntryBytes ||
      (!copy.shard.empty() && copy.shard.size() != shard_bytes)) {
    return Verdict::kRefused;
  }

  // A later copy replaces an earlier one. Otherwise the forgeries of a liar that has long been
  // repaired would block its tree for good.
  Lane& lane = lanes_[tree.value];
  auto place = place_of(votes_, copy.index, tree);
  const bool replaces = place != votes_.end() && place->index == copy.index && place->tree == tree;
  if (replaces) {
    const bool same = place->digest == copy.digest && place->entry_bytes == copy.entry_bytes &&
                      (copy.shard.empty() || same_bytes(place->shard(), copy.shard));
    // A certified vote is final, so no copy replaces it.
    if (place->certified || (same && !certified)) return Verdict::kRepeated;
    // planted: no-replacement-of-copies
    lane.bytes -= lane_cost(place->shard_bytes);
  } else {
    place = votes_.emplace(place);
  }
  *place = {copy.index, copy.digest, pool_.keep(copy.shard), copy.entry_bytes, shard_bytes,
            tree,       certified,   /*proven=*/false};
  lane.bytes += lane_cost(shard_bytes);
  lane.newest = std::max(lane.newest, copy.index);
  news_ = news_ || copy.index == next_;

  fit(tree);
  if (copy.index <= lane.newest) return Verdict::kCounted;
  return replaces || narrowed_ ? Verdict::kCrowdedOut : Verdict::kRefused;
}

// The copies needed last go first. An honest parent counts alike, and will send them again.
void Tally::fit(Tree tree) {
  Lane& lane = lanes_[tree.value];
  // planted: no-bound-on-a-lane
  if (lane.bytes <= lane_bytes_) return;
  lane.newest = {};
  for (const Vote& vote : votes_ | std::views::reverse) {
    if (vote.tree != tree) continue;
    if (lane.bytes <= lane_bytes_) {
      lane.newest = vote.index;
      break;
    }
    uncount(vote);
  }
  std::erase_if(votes_,
                [&](const Vote& vote) { return vote.tree == tree && vote.index > lane.newest; });
  release_places();
}

void Tally::set_lane_bytes(size_t bytes) {
  const bool narrower = bytes < std::exchange(lane_bytes_, bytes);
  if (!narrower) return;
  narrowed_ = true;
  for (Tree tree; tree.value < lanes_.size(); ++tree) fit(tree);
}

const Tally::Vote* Tally::search(Tree tree, Index index) const {
  const auto place = place_of(votes_, index, tree);
  return place != votes_.end() && place->index == index && place->tree == tree ? &*place : nullptr;
}

std::span<Tally::Vote> Tally::votes_for_next() {
  const auto is_later = [this](const Vote& vote) { return vote.index > next_; };
  return {votes_.begin(), std::ranges::find_if(votes_, is_later)};
}

std::array<const Tally::Vote*, kMaxLinks> Tally::next_votes() const {
  std::array<const Vote*, kMaxLinks> by_tree{};
  for (auto vote = votes_.begin(); vote != votes_.end() && vote->index == next_; ++vote) {
    by_tree[vote->tree.value] = &*vote;
  }
  return by_tree;
}

size_t Tally::trees_for(Index index, const Digest& digest) const {
  size_t count = 0;
  for (auto vote = place_of(votes_, index); vote != votes_.end() && vote->index == index; ++vote) {
    count += vote->digest == digest;
  }
  return count;
}

std::optional<Tally::Majority> Tally::majority_for(Index index) const {
  const std::span votes(place_of(votes_, index), place_of(votes_, index + 1));
  for (size_t first = 0; first + majority_ <= votes.size(); ++first) {
    Majority found{votes[first].digest, votes[first].entry_bytes};
    for (const Vote& vote : votes.subspan(first)) {
      if (vote.digest != found.digest || vote.entry_bytes != found.entry_bytes) continue;
      ++found.votes;
      found.shards += !vote.shard().empty();
    }
    if (found.votes >= majority_) return found;
  }
  return std::nullopt;
}

EntryPtr Tally::majority_entry(const ErasureCoder& coder, const EntryPtr& held) {
  if (!std::exchange(news_, false)) return nullptr;
  starved_ = false;
  const std::span<Vote> votes = votes_for_next();
  if (votes.size() < majority_) return nullptr;

  for (const Vote& candidate : votes) {
    Shards shards{};
    size_t agreeing = 0;
    size_t with_shard = 0;
    for (const Vote& vote : votes) {
      if (vote.digest == candidate.digest && vote.entry_bytes == candidate.entry_bytes) {
        shards[vote.tree.value] = vote.shard();
        ++agreeing;
        with_shard += !vote.shard().empty();
      }
    }
    if (agreeing < majority_) continue;
    if (held && held->digest() == candidate.digest) return held;
    auto [entry, proven] =
        coder.rebuild(candidate.digest, candidate.entry_bytes, shards, suspects_);
    for (Vote& vote : votes) vote.proven = proven[vote.tree.value];
    starved_ = !entry;
    // Any majority of true shards would have rebuilt it.
    false_shards_ = static_cast<uint8_t>(with_shard - std::min(with_shard, majority_ - 1));
    return std::move(entry);
  }
  return nullptr;
}

size_t Tally::open_tallies() const {
  std::bitset<kWindowEntries> open;
  for (const Vote& vote : votes_) open.set(vote.index - next_);
  return open.count();
}

size_t Tally::bytes() const {
  size_t total = 0;
  for (const Lane& lane : lanes_) total += lane.bytes;
  return total;
}

}  // namespace toruscast

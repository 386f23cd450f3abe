#include "state/tombstones.h"

namespace toruscast::state {
namespace {

constexpr size_t kMeanKeyBytes = 64;

}  // namespace

void Tombstones::add(Tombstone tombstone, size_t max_count) {
  const Tombstone* known = find(tombstone.slot);
  if ((known && known->seq >= tombstone.seq) || by_seq_.contains(tombstone.seq)) return;
  erase(tombstone.slot);
  key_bytes_ += tombstone.key.size();
  const Seq seq = by_slot_[tombstone.slot] = tombstone.seq;
  by_seq_.emplace(seq, std::move(tombstone));
  while (by_seq_.size() > max_count || key_bytes_ > max_count * kMeanKeyBytes) {
    const Tombstone& oldest = by_seq_.begin()->second;
    note_missed(oldest.index, oldest.seq);
    erase(oldest.slot);
  }
}

void Tombstones::erase(const Slot& slot) {
  if (const auto known = by_slot_.extract(slot))
    key_bytes_ -= by_seq_.extract(known.mapped()).mapped().key.size();
}

void Tombstones::note_missed(Index index, Seq seq) {
  forgotten_index_ = std::max(forgotten_index_, index);
  forgotten_seq_ = std::max(forgotten_seq_, seq);
}

const Tombstone* Tombstones::find(const Slot& slot) const {
  const auto found = by_slot_.find(slot);
  return found == by_slot_.end() ? nullptr : &by_seq_.at(found->second);
}

}  // namespace toruscast::state

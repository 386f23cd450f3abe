#include "fetch/chain_walk.h"

namespace toruscast {

EntryPtr ChainWalk::verify(ByteSpan bytes, Index bottom) const {
  EntryPtr entry = Entry::decode_copy(bytes);
  if (!entry || entry->id() != missing(bottom) || !entry->body_matches()) return nullptr;
  return entry->id() != wanted_ || fits(*entry) ? entry : nullptr;
}

void ChainWalk::add(EntryPtr entry) {
  pass(*entry, SIZE_MAX);
  bytes_ += entry->bytes().size();
  links_.front().entry = std::move(entry);
}

void ChainWalk::pass(const Entry& entry, size_t max_links) {
  wanted_ = {entry.index() - 1, entry.header().previous};
  above_ = entry.header();
  links_.push_front({entry.id(), entry.header().incarnation});
  if (links_.size() > max_links) links_.pop_back();
}

void ChainWalk::drop_below(Index index) {
  for (; !empty() && links_.front().id.index < index; drop_lowest()) {
    wanted_ = links_.front().id;
    above_.reset();
  }
}

void ChainWalk::drop_lowest() {
  if (const EntryPtr entry = lowest()) bytes_ -= entry->bytes().size();
  links_.pop_front();
}

EntryPtr ChainWalk::find(Index index) const {
  const uint64_t place = empty() ? 0 : index - links_.front().id.index;
  return place < links_.size() ? links_[place].entry : nullptr;
}

}  // namespace toruscast

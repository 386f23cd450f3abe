#include "blobs/eviction_queue.h"

namespace toruscast::blobs {

EvictionQueue::EvictionQueue(const BlobStore::Blobs& blobs, uint64_t further_bytes)
    : bytes_(further_bytes), count_(further_bytes > 0 ? 1 : 0) {
  for (const Item& item : blobs) {
    const auto& [id, blob] = item;
    if (blob.phase != Blob::kStored || !blob.is_history()) continue;
    Share& share = shares_[id.source];
    share.items.push_back(&item);
    share.bytes += id.ref.size;
    bytes_ += id.ref.size;
    ++count_;
    if (further_bytes > 0 || blob.was_state) continue;
    if (!newest_ || blob.used_at > newest_->second.used_at) newest_ = &item;
  }
  if (newest_) shares_[newest_->first.source].bytes -= newest_->first.ref.size;
}

const EvictionQueue::Item* EvictionQueue::pop() {
  const auto most = std::ranges::max_element(shares_, {}, [this](const auto& each) {
    return count_ > kMaxHistoryBlobs ? each.second.items.size() : each.second.bytes;
  });
  if (most == shares_.end()) return nullptr;
  Share& share = most->second;
  if (!std::exchange(share.is_sorted, true)) {
    std::ranges::sort(share.items, std::greater(),
                      [](const Item* item) { return rank(item->second); });
  }
  const Item* first = share.items.back();
  share.items.pop_back();
  if (first != newest_) share.bytes -= first->first.ref.size;
  if (share.items.empty()) shares_.erase(most);
  bytes_ -= first->first.ref.size;
  --count_;
  return first;
}

void EvictionQueue::spare_source_of(const Item& popped) {
  shares_.erase(popped.first.source);
  bytes_ += popped.first.ref.size;
  ++count_;
}

}  // namespace toruscast::blobs

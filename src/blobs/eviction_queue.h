// The order in which stored blobs give way.
#pragma once

#include "blobs/blob_store.h"

namespace toruscast::blobs {

// The stored blobs that are free to go. The first is that with the lowest seq, of the source that
// takes the most of what is short: of the places if there are too many blobs, and else of the
// bytes.
class EvictionQueue {
 public:
  using Item = BlobStore::Blobs::value_type;

  // The newest order does not count against its source, or a source's only value would give way to
  // itself. With `further_bytes`, the newest is one of that size which is yet to come.
  explicit EvictionQueue(const BlobStore::Blobs& blobs, uint64_t further_bytes = 0);

  uint64_t bytes() const { return bytes_; }
  // One value is always kept, however large.
  bool is_past(const BlobLimits& limits) const {
    return count_ > kMaxHistoryBlobs || (count_ > 1 && bytes_ > limits.retain_bytes);
  }
  // Null if none is left. The caller may then erase that blob, but no other.
  const Item* pop();
  // The blob that has just been popped stays, and so do the later ones of its source.
  void spare_source_of(const Item& popped);

  // An earlier release has saved no seqs. Its files go first, in the order of their times.
  static auto rank(const Blob& blob) { return std::pair(blob.known_seq, blob.used_at); }

 private:
  struct Share {
    std::vector<const Item*> items;  // the first to go is at the back, once they are sorted
    bool is_sorted = false;
    uint64_t bytes = 0;
  };

  std::map<Source, Share> shares_;  // none is empty
  const Item* newest_ = nullptr;
  uint64_t bytes_;
  size_t count_;
};

}  // namespace toruscast::blobs

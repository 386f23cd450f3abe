#pragma once

#include "broadcast/settings.h"

namespace toruscast {

// What a controller seals the entries of one version of the manifest with.
struct SealKeys {
  std::shared_ptr<const Signer> signer;
  std::shared_ptr<const std::vector<MacKey>> mac_keys;  // may be null
};

// Hashes and signs one stretch of entries, and makes each node its MAC. It shares nothing with the
// protocol, so it may run on another thread, and may outlive its node.
class SealJob {
 public:
  SealJob(std::vector<Draft> drafts, const ClusterId& cluster, SealKeys keys)
      : size_(drafts.size()),
        drafts_(std::move(drafts)),
        cluster_(cluster),
        keys_(std::move(keys)) {}

  void run() {
    entries_ = Entry::seal_stretch(std::move(drafts_), cluster_, *keys_.signer);
    if (keys_.mac_keys) macs_ = seal_macs(*keys_.mac_keys, entries_.front()->seal_digest());
  }

  // Whether it takes about as long as the two wake-ups of handing it to a thread would, or less.
  bool is_quick() const {
    size_t bytes = keys_.mac_keys ? keys_.mac_keys->size() * kBytesPerMac : 0;
    for (const Draft& draft : drafts_) bytes += draft.body.size();
    return bytes <= kQuickBytes && !keys_.signer->is_slow();
  }

  size_t size() const { return size_; }  // in entries
  // These are empty until it has run.
  const std::vector<EntryPtr>& entries() const { return entries_; }
  ByteSpan macs() const { return macs_; }

 private:
  // Hashing and copying this much takes about 0.2 ms.
  static constexpr size_t kQuickBytes = 256 * KiB;
  // One node's MAC takes about as long as so many of those bytes.
  static constexpr size_t kBytesPerMac = 32;

  const size_t size_;
  std::vector<Draft> drafts_;  // until it runs
  const ClusterId cluster_;
  const SealKeys keys_;
  std::vector<EntryPtr> entries_;
  Bytes macs_;
};

}  // namespace toruscast

#pragma once

#include "broadcast/settings.h"

namespace toruscast {

// Hashes and signs one stretch of entries, and makes each node its MAC. It shares nothing with the
// protocol, so it may run on another thread, and may outlive its node.
class SealJob {
 public:
  SealJob(std::vector<Draft> drafts, const Settings& settings)
      : drafts_(std::move(drafts)),
        cluster_(settings.cluster),
        signer_(settings.signer),
        mac_keys_(settings.mac_keys) {}

  void run() {
    entries_ = Entry::seal_stretch(drafts_, cluster_, *signer_);
    if (mac_keys_) macs_ = seal_macs(*mac_keys_, entries_.front()->seal_digest());
  }

  const std::vector<Draft>& drafts() const { return drafts_; }
  // These are empty until it has run.
  const std::vector<EntryPtr>& entries() const { return entries_; }
  ByteSpan macs() const { return macs_; }

 private:
  const std::vector<Draft> drafts_;
  const ClusterId cluster_;
  const std::shared_ptr<const Signer> signer_;
  const std::shared_ptr<const std::vector<MacKey>> mac_keys_;
  std::vector<EntryPtr> entries_;
  Bytes macs_;
};

}  // namespace toruscast

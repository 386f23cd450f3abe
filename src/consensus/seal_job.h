#pragma once

#include "wire/entry.h"

namespace toruscast {

// Hashes and signs one stretch of entries. It shares nothing with the protocol, so it may run on
// another thread, and may outlive its node.
class SealJob {
 public:
  SealJob(std::vector<Draft> drafts, const ClusterId& cluster, std::shared_ptr<const Signer> signer)
      : drafts_(std::move(drafts)), cluster_(cluster), signer_(std::move(signer)) {}

  void run() { entries_ = Entry::seal_stretch(drafts_, cluster_, *signer_); }

  const std::vector<Draft>& drafts() const { return drafts_; }
  // Empty until it has run.
  const std::vector<EntryPtr>& entries() const { return entries_; }

 private:
  const std::vector<Draft> drafts_;
  const ClusterId cluster_;
  const std::shared_ptr<const Signer> signer_;
  std::vector<EntryPtr> entries_;
};

}  // namespace toruscast

// Makes another controller's large value this controller's own, as if a client had published it.
#pragma once

#include "blobs/outbox.h"

namespace toruscast::standby {

// Each is null on a node that carries no large values.
struct BlobParts {
  blobs::BlobStore* store = nullptr;
  blobs::Outbox* outbox = nullptr;
  blobs::BlobDisk* disk = nullptr;
};

class BlobCopy {
 public:
  BlobCopy(BlobParts parts, const blobs::BlobId& original, const Digest& slot)
      : parts_(parts), original_(original), slot_(slot) {}

  // True once its message may be proposed. An error says what it waits for: it goes on trying.
  Result<bool> advance(Time now);
  // Whether the last try has found the controller at its `max_state_value_bytes`.
  bool is_over_limit() const { return is_over_limit_; }

 private:
  Result<bool> try_to_advance(Time now);

  BlobParts parts_;
  blobs::BlobId original_;
  Digest slot_;
  std::shared_ptr<blobs::Outgoing> outgoing_;
  std::shared_ptr<std::optional<blobs::BlobDisk::Write>> written_;  // null until the disk is asked
  bool is_over_limit_ = false;
  std::string error_;
  Time retry_at_;
};

}  // namespace toruscast::standby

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
  // See Outbox::begin_copy() for `uncounted_bytes`.
  Result<bool> advance(uint64_t uncounted_bytes, Time now);
  // Its message has been admitted under this seq. From then on only is_on_a_quorum() may be asked.
  void note_sent(Seq seq, Time now);
  // See blobs::Outgoing. After an error, the value must be copied and sent anew.
  Result<bool> is_on_a_quorum(Time now) const { return sent_->is_on_a_quorum(now); }
  BlobCopy anew() const;
  // Whether the last try has found the controller at its `max_state_value_bytes`.
  bool is_over_limit() const { return is_over_limit_; }

 private:
  Result<bool> try_to_advance(uint64_t uncounted_bytes, Time now);

  BlobParts parts_;
  blobs::BlobId original_;
  Digest slot_;
  std::shared_ptr<blobs::Outgoing> outgoing_;
  std::shared_ptr<const blobs::Outgoing> sent_;
  std::shared_ptr<std::optional<blobs::BlobDisk::Write>> written_;  // null until the disk is asked
  uint64_t copied_version_ = 0;  // the original's `stored_version` at that time
  bool is_over_limit_ = false;
  std::string error_;
  Time retry_at_;
};

}  // namespace toruscast::standby

// The publish of a large value, from its first byte until its message may be admitted. The caller
// moves the bytes, so the daemon and the simulator both run it. See docs/guide/large-values.md.
#pragma once

#include "blobs/outbox.h"
#include "consensus/dedup_cache.h"
#include "publish/parts.h"

namespace toruscast::publish {

// The large value of a publish, whose bytes travel apart from its message.
struct SpreadingValue {
  Seq seq;
  Time sent_at;
  std::shared_ptr<const blobs::Outgoing> outgoing;
};

// Each call takes the same message, without its blob. Drop it before the controller steps down.
class ValuePublish {
 public:
  // With `only_hashes`, the value is neither stored nor sent.
  ValuePublish(const Parts& parts, const MessageView& message, uint64_t size, bool only_hashes,
               Time now);

  // Ask in each turn. Once it is true, read the bytes into the unfinished files(), or only hash
  // them if there are none. Then call finish_upload().
  bool is_ready_for_bytes(const MessageView& message, Time now);
  std::optional<blobs::BlobId> files() const;
  // False once it has the bytes, or has failed.
  bool awaits_bytes() const;
  // Fails if the controller would refuse the message for its approvals.
  Result<> finish_upload(const MessageView& message, const BlobRef& ref);

  // Once it has failed: whether the cause lasts, and holds for every try with its id. A delay or a
  // fault on the way may pass.
  bool is_failure_final() const;

  // The attribute that names the value, once its message may be admitted, and no bytes until then.
  Result<ByteSpan> attribute(const MessageView& message) const;
  // The message has been admitted under `seq`, which for a retry is the first try's.
  SpreadingValue note_admitted(Seq seq, bool must_settle, Time now);

  uint64_t size() const { return size_; }
  // So many bytes are on a majority of the neighbours.
  uint64_t sent_bytes() const { return outgoing_ ? outgoing_->sent_bytes : 0; }

 private:
  bool has_delivered_value_of(Seq seq) const;
  bool has_failed() const { return outgoing_ && outgoing_->phase == blobs::Outgoing::kFailed; }

  const Parts parts_;
  const uint64_t size_;
  const std::optional<Digest> slot_;  // of the key, if the topic was state at the beginning
  const Time awaits_id_until_;
  const bool only_hashes_;
  std::shared_ptr<const PinnedId> id_;         // Many other ids may pass it during the upload.
  std::shared_ptr<blobs::Outgoing> outgoing_;  // null for a retry, and until that is known
  bool is_retry_ = false;                      // Its bytes are only hashed.
  bool lacks_approvals_ = false;
  Bytes attribute_;
};

}  // namespace toruscast::publish

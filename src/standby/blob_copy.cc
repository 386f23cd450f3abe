#include "standby/blob_copy.h"

namespace toruscast::standby {
namespace {

constexpr Duration kRetryCopyAfter = 1s;

}  // namespace

using blobs::Outgoing;

Result<bool> BlobCopy::advance(uint64_t uncounted_bytes, Time now) {
  if (now < retry_at_) return tl::unexpected(error_);
  Result<bool> is_safe = try_to_advance(uncounted_bytes, now);
  if (is_safe) return is_safe;
  outgoing_.reset();
  written_.reset();
  error_ = is_safe.error();
  retry_at_ = now + kRetryCopyAfter;
  return is_safe;
}

void BlobCopy::note_sent(Seq seq, Time now) {
  sent_ = parts_.outbox->confirm(original_.ref, seq, /*must_settle=*/true, outgoing_.get(), now);
  outgoing_.reset();
}

BlobCopy BlobCopy::anew() const { return {parts_, original_, slot_}; }

Result<bool> BlobCopy::try_to_advance(uint64_t uncounted_bytes, Time now) {
  const blobs::Blob* blob = parts_.store ? parts_.store->find(original_) : nullptr;
  const bool is_here = blob && blob->phase == blobs::Blob::kStored;
  if (!outgoing_) {
    if (!is_here) {
      return fail("this node lacks a large value of source {}; see `toruscast check`",
                  original_.source);
    }
    outgoing_ = parts_.outbox->begin_copy(original_.ref, slot_, now, uncounted_bytes);
  }
  if (outgoing_->phase == Outgoing::kUploading && !written_) {
    written_ = std::make_shared<std::optional<blobs::BlobDisk::Write>>();
    copied_version_ = blob ? blob->stored_version : 0;
    parts_.disk->copy(original_, outgoing_->id,
                      [written = written_](auto outcome) { *written = std::move(outcome); });
  }
  if (outgoing_->phase == Outgoing::kUploading && *written_) {
    const blobs::BlobDisk::Write& outcome = **written_;
    if (!outcome.error.empty()) return fail("a large value cannot be copied: {}", outcome.error);
    if (!outcome.is_authentic) {
      // The original may have been fetched again since the disk has read it.
      if (parts_.store->is_still_stored(original_, copied_version_))
        parts_.store->discard(original_);
      return fail("a large value of source {} is damaged here, and is being fetched again",
                  original_.source);
    }
    parts_.outbox->finish_upload(outgoing_, original_.ref);
  }
  is_over_limit_ = outgoing_->is_over_limit;
  if (outgoing_->phase == Outgoing::kFailed) return tl::unexpected(outgoing_->error);
  return outgoing_->phase == Outgoing::kSafe;
}

}  // namespace toruscast::standby

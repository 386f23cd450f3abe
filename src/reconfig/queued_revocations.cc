#include "reconfig/queued_revocations.h"

#include "manifest/encoding.h"
#include "reconfig/checked_file.h"

namespace toruscast::reconfig {
namespace {

// A fence's place is in no digest, so a blank one will do to check the next change.
ManifestPtr past_fence(const ManifestPtr& manifest) {
  if (!manifest->awaits_fence()) return manifest;
  return preview_change(*manifest, fence_step_after(*manifest)).value_or(manifest);
}

}  // namespace

// The file holds the changes, each as bytes. It may have some that no longer wait.
QueuedRevocations::QueuedRevocations(const ManifestPtr& adopted, Disk& disk) {
  const Bytes file = read_checked_file(disk, kFileName).value_or(Bytes());
  for (Reader in(file); in.ok() && !in.done();) {
    ByteSpan encoded;
    in(encoded);
    if (Result<ManifestChange> change = decode_change(encoded))
      changes_.push_back(*std::move(change));
  }
  follow(adopted);
}

void QueuedRevocations::follow(const ManifestPtr& adopted) {
  last_ = past_fence(adopted);
  for (const ManifestChange& change : std::exchange(changes_, {})) append(change);
  if (last_ == adopted) last_.reset();
  candidates_.begin_at(adopted->version + 1);
}

bool QueuedRevocations::append(const ManifestChange& change) {
  const Result<ManifestPtr> next = apply_change(*last_, change);
  if (!next || !check_pushable(change) || (*next)->site.level != last_->site.level) return false;
  last_ = past_fence(*next);
  changes_.push_back(change);
  return true;
}

// A node that catches up may log a change before it learns of the wait, or two in one step.
void QueuedRevocations::note_logged(const Entry& entry) {
  candidates_.note_logged(entry);
  step(now_);
}

Time QueuedRevocations::step(Time now) {
  now_ = now;
  if (!last_ || candidates_.is_empty()) return Time::max();
  const Time wake = candidates_.review(*last_, now);
  for (const auto& [id, change] : candidates_.valid()) {
    if (!append(change)) continue;
    ++edition_;
    return now;
  }
  return wake;
}

bool QueuedRevocations::revokes(Source source) const {
  return std::ranges::any_of(changes_, [&](const ManifestChange& change) {
    return std::ranges::count(change.revoked, source, &Revocation::source) > 0;
  });
}

Bytes QueuedRevocations::begin_saving() {
  saving_edition_ = edition_;
  Bytes file;
  for (const ManifestChange& change : changes_) Writer{file}(ByteSpan(encode_change(change)));
  return file;
}

}  // namespace toruscast::reconfig

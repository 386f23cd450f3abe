#include "daemon/value_request.h"

#include <spdlog/spdlog.h>

namespace toruscast {
namespace {

using blobs::Blob;

constexpr Duration kProgressInterval = 100ms;

}  // namespace

ValueUpload::ValueUpload(const request::Publish& request, size_t request_bytes,
                         const publish::Parts& parts, Time now)
    : request_bytes_(request_bytes),
      publish_(parts, request.message, request.value_bytes.value,
               request.only_checks_approvals.value, now) {}

Result<ByteSpan> ValueUpload::advance(const MessageView& message, BlobWorkers& workers,
                                      ClientSocket& socket, Time now) {
  if (publish_.is_ready_for_bytes(message, now) && !upload_) {
    const ByteSpan head = socket.input().subspan(request_bytes_);
    head_bytes_ = head.size();
    upload_ = workers.upload(publish_.size(), publish_.files(), head, socket.fd());
  }
  if (upload_ && !is_reading() && publish_.awaits_bytes()) {
    const Result<BlobRef>& ref = (*upload_)->ref;
    TRY(ref);
    TRY(publish_.finish_upload(message, *ref));
  }
  return publish_.attribute(message);
}

void ValueUpload::report_progress(ClientSocket& socket, Time now) {
  if (now < report_at_ || publish_.sent_bytes() == reported_bytes_) return;
  report_at_ = now + kProgressInterval;
  reported_bytes_ = publish_.sent_bytes();
  socket.queue(reply::ValueProgress{reported_bytes_, publish_.size()});
}

bool ValueOpening::answer(const request::OpenValue& request, Core& core, ClientSocket& socket,
                          Time now) {
  const auto refuse = [&](std::string_view reason) {
    socket.queue(reply::Refused{reason});
    return true;
  };
  if (opened_ && !*opened_) return false;
  const blobs::BlobId id{request.source, request.blob};
  blobs::BlobStore& store = core.large_values().store();
  if (opened_) {
    if (socket.queued_bytes() > 0) return false;
    const BlobFiles::Opened outcome = std::move(**std::exchange(opened_, {}));
    if (outcome.file) {
      socket.send_with(reply::ValueOpened{}, outcome.file, now);
      return true;
    }
    if (!outcome.is_damaged) return refuse(outcome.error);
    if (store.is_still_stored(id, stored_version_)) {
      spdlog::warn("a large value of source {} is damaged, and is being fetched again", id.source);
      store.discard(id);
    }
  }

  const Blob* blob = store.find(id);
  // An offered blob has not been delivered, and may never be.
  if (!blob || !blob->is_named()) return refuse(LargeValues::kNotKept);
  if (!blob->refusal.empty()) return refuse(blob->refusal);
  if (blob->phase == Blob::kStored) {
    stored_version_ = blob->stored_version;
    opened_ = core.blob_workers().open_verified(id, user_);
    return false;
  }
  if (now < asked_at_ + request.patience_ms * 1ms) return false;
  const blobs::Transfer* transfer = core.large_values().service().transfer(id);
  const uint64_t chunks = transfer ? transfer->picker.held_count() : 0;
  socket.queue(reply::Unknown{
      fmt::format("this node is still fetching the value, and has {} of its {} bytes{}",
                  std::min(id.ref.size, chunks * blobs::kChunkBytes), id.ref.size,
                  blob->is_stalled ? ". No neighbour has the rest" : "; ask again soon")});
  return true;
}

}  // namespace toruscast

#include "daemon/value_request.h"

#include <spdlog/spdlog.h>

#include "consensus/dedup_cache.h"
#include "daemon/approval_check.h"

namespace toruscast {
namespace {

using blobs::Blob;
using blobs::Outgoing;

constexpr Duration kProgressInterval = 100ms;
// Retries often follow a restart, and a controller knows no ids until it has recovered.
constexpr Duration kPatienceForIds = 5s;
constexpr std::string_view kNotKept = "this node no longer keeps the value";

std::optional<Digest> state_slot(const MessageView& message, const Core& core) {
  if (!core.replica().is_own_state_topic(message.topic)) return std::nullopt;
  return state::slot_of(message.topic, message.key);
}

// Otherwise a retry's bytes may be the only ones that can reach a quorum.
bool has_delivered_value_of(Seq seq, Core& core) {
  const bool is_past_retention =
      core.large_values().outbox()->was_on_a_quorum(seq) &&
      core.large_values().store().is_gone(*core.node().own_source(), seq);
  return is_past_retention ||
         std::ranges::any_of(core.large_values().store().blobs(), [&](const auto& each) {
           const auto& [id, blob] = each;
           return id.source == core.node().own_source() && blob.phase == Blob::kStored &&
                  (blob.first_seq == seq || blob.known_seq == seq);
         });
}

}  // namespace

ValueAvailability ValueAvailability::of(const Entry& entry, Seq seq, const BlobRef& ref,
                                        const Core& core) {
  const blobs::BlobId id{entry.source(), ref};
  blobs::BlobStore& store = core.large_values().store();
  const Blob* blob = store.find(id);
  if ((!blob || !blob->is_named()) && !store.is_gone(id.source, seq)) {
    core.large_values().note_message(id, entry.index(), seq, std::nullopt);
    blob = store.find(id);
  }
  if (!blob || !blob->is_named()) return {kMissing, kNotKept};
  if (!blob->refusal.empty()) return {kMissing, blob->refusal};
  return {blob->phase == Blob::kStored ? kHere : kComing};
}

ValueUpload::ValueUpload(const request::Publish& request, size_t request_bytes, Core& core,
                         Time now)
    : request_bytes_(request_bytes),
      size_(request.value_bytes.value),
      slot_(state_slot(request.message, core)),
      awaits_id_until_(request.message.publish_id.empty() ? now : now + kPatienceForIds),
      only_hashes_(request.only_checks_approvals.value) {}

// A retry takes no room, which on a small disk would be that of its own first try.
Result<ByteSpan> ValueUpload::advance(const MessageView& message, Core& core, ClientSocket& socket,
                                      const PinnedId* id, Time now) {
  if (!outgoing_ && !upload_ && !only_hashes_) {
    if (!id && now < awaits_id_until_) return ByteSpan();
    if (!id || !id->first_try || !has_delivered_value_of(id->first_try->seq, core))
      outgoing_ =
          core.large_values().outbox()->begin(size_, slot_, /*must_settle=*/is_state(), now);
  }
  if (!upload_ && (!outgoing_ || outgoing_->phase == Outgoing::kUploading)) {
    const ByteSpan head = socket.input().subspan(request_bytes_);
    head_bytes_ = head.size();
    upload_ = core.blob_workers().upload(
        size_, outgoing_ ? std::optional(outgoing_->id) : std::nullopt, head, socket.fd());
  }
  const bool has_failed = outgoing_ && outgoing_->phase == Outgoing::kFailed;
  if (upload_ && !is_reading() && !has_failed && attribute_.empty()) {
    const Result<BlobRef>& ref = (*upload_)->ref;
    TRY(ref);
    const Bytes attribute = ref->encode();
    MessageView hashed = message;
    hashed.blob = attribute;
    // No other node is offered a value that lacks its approvals.
    TRY(check_approvals_ahead(hashed, core));
    attribute_ = attribute;
    if (outgoing_) core.large_values().outbox()->finish_upload(outgoing_, *ref);
  }
  if (!outgoing_) return ByteSpan(attribute_);
  if (outgoing_->phase == Outgoing::kFailed) return tl::unexpected(outgoing_->error);
  return outgoing_->phase == Outgoing::kSafe ? attribute_ : ByteSpan();
}

std::shared_ptr<const Outgoing> ValueUpload::await_receipts(Core& core, Seq seq, bool must_settle,
                                                            Time now) {
  return core.large_values().outbox()->confirm(*(*upload_)->ref, seq, must_settle, outgoing_.get(),
                                               now);
}

void ValueUpload::report_progress(ClientSocket& socket, Time now) {
  if (now < report_at_ || !outgoing_ || outgoing_->sent_bytes == reported_bytes_) return;
  report_at_ = now + kProgressInterval;
  reported_bytes_ = outgoing_->sent_bytes;
  socket.queue(reply::ValueProgress{reported_bytes_, outgoing_->id.ref.size});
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
    if (const Blob* blob = store.find(id); blob && blob->phase == Blob::kStored) {
      spdlog::warn("a large value of source {} is damaged, and is being fetched again", id.source);
      store.discard(id);
    }
  }

  const Blob* blob = store.find(id);
  // An offered blob has not been delivered, and may never be.
  if (!blob || !blob->is_named()) return refuse(kNotKept);
  if (!blob->refusal.empty()) return refuse(blob->refusal);
  if (blob->phase == Blob::kStored) {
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

#include "publish/value_publish.h"

#include "publish/approval_check.h"

namespace toruscast::publish {
namespace {

// Retries often follow a restart, and a controller knows no ids until it has recovered.
constexpr Duration kPatienceForIds = 5s;

}  // namespace

ValuePublish::ValuePublish(const Parts& parts, const MessageView& message, uint64_t size,
                           bool only_hashes, Time now)
    : parts_(parts),
      size_(size),
      slot_(parts.digester.keeps(message.topic)
                ? std::optional(state::slot_of(message.topic, message.key))
                : std::nullopt),
      awaits_id_until_(message.publish_id.empty() ? now : now + kPatienceForIds),
      only_hashes_(only_hashes) {}

// A retry takes no room, which on a small disk would be that of its own first try.
bool ValuePublish::is_ready_for_bytes(const MessageView& message, Time now) {
  if (!id_) id_ = parts_.node.pin_id(message);
  if (only_hashes_ || is_retry_) return true;
  if (!outgoing_) {
    if (!id_ && now < awaits_id_until_) return false;
    is_retry_ = id_ && id_->first_try && has_delivered_value_of(id_->first_try->seq);
    if (is_retry_) return true;
    outgoing_ = parts_.outbox->begin(size_, slot_, /*must_settle=*/slot_.has_value(), now);
  }
  return outgoing_->phase == blobs::Outgoing::kUploading;
}

// Otherwise a retry's bytes may be the only ones that can reach a quorum.
bool ValuePublish::has_delivered_value_of(Seq seq) const {
  const bool is_past_retention =
      parts_.outbox->was_on_a_quorum(seq) && parts_.blobs->is_gone(parts_.own, seq);
  return is_past_retention || std::ranges::any_of(parts_.blobs->blobs(), [&](const auto& each) {
           const auto& [id, blob] = each;
           return id.source == parts_.own && blob.phase == blobs::Blob::kStored &&
                  (blob.first_seq == seq || blob.known_seq == seq);
         });
}

std::optional<blobs::BlobId> ValuePublish::files() const {
  return outgoing_ ? std::optional(outgoing_->id) : std::nullopt;
}

// Every try that is under way shares the pinned id, and another may have taken this one's room.
bool ValuePublish::is_failure_final() const {
  const bool does_not_fit = has_failed() && (outgoing_->is_over_limit || outgoing_->lacks_room);
  return lacks_approvals_ || (does_not_fit && id_.use_count() == 1);
}

bool ValuePublish::awaits_bytes() const { return attribute_.empty() && !has_failed(); }

Result<> ValuePublish::finish_upload(const MessageView& message, const BlobRef& ref) {
  Bytes attribute = ref.encode();
  MessageView hashed = message;
  hashed.blob = attribute;
  // No other node is offered a value that lacks its approvals.
  const Result<> approved = check_approvals_ahead(hashed, parts_);
  lacks_approvals_ = !approved;
  TRY(approved);
  attribute_ = std::move(attribute);
  if (outgoing_) parts_.outbox->finish_upload(outgoing_, ref);
  return {};
}

Result<ByteSpan> ValuePublish::attribute(const MessageView& message) const {
  if (has_failed()) return tl::unexpected(outgoing_->error);
  if (attribute_.empty()) return ByteSpan();
  // planted: a-message-goes-ahead-of-its-value
  if (outgoing_ && outgoing_->phase != blobs::Outgoing::kSafe) return ByteSpan();
  // It has been neither held against the limit on state, nor brought to a quorum of the sentinels.
  if (!slot_ && parts_.digester.keeps(message.topic))
    return fail("the topic has become state while the value was on its way; publish it again");
  if (is_retry_ && !parts_.node.may_be_retry(message))
    return fail("this controller has forgotten the id while the value was on its way");
  return ByteSpan(attribute_);
}

SpreadingValue ValuePublish::note_admitted(Seq seq, bool must_settle, Time now) {
  const BlobRef ref = *BlobRef::decode(attribute_);
  return {seq, now, parts_.outbox->confirm(ref, seq, must_settle, outgoing_.get(), now)};
}

}  // namespace toruscast::publish

// The handlers of the requests that carry or fetch a large value.
#include "daemon/session.h"
#include "publish/approval_check.h"

namespace toruscast {

Session::Progress Session::handle(const request::OpenValue& request, Turn turn) {
  if (!value_) value_ = std::make_unique<ValueRequest>();
  if (!value_->opening) value_->opening.emplace(turn.now, user());
  if (!value_->opening->answer(request, core_, socket_, turn.now)) return Progress::kWaiting;
  value_.reset();
  return Progress::kTaken;
}

// What can be refused before any of the value is read. Its message is judged in full afterwards.
Result<> Session::check_large_publish(const request::Publish& request) const {
  const uint64_t size = request.value_bytes.value;
  if (size > kMaxValueBytes)
    return fail("the message has {} bytes; shorten it to at most {}", size, kMaxValueBytes);
  if (size <= kMaxDataBytes || !request.message.data.empty())
    return fail("only a value of more than {} bytes may follow its request", kMaxDataBytes);
  TRY(check_limits(request.message));
  if (request.to.is_set()) TRY(core_.targets().resolve(request.to.value.second));
  const Controller* own = core_.settings().running_controller();
  if (!own || !core_.replica().publishes())
    return fail("node {} is not a controller; publish on one that is", core_.settings().self);
  // Only the bytes can tell whether a retry is the message that was sent while that was allowed.
  if (!own->may_publish(request.message.topic) && !core_.node().may_be_retry(request.message))
    return fail("this controller may publish only these topics: {}", fmt::join(own->topics, ", "));
  return {};
}

// The attribute that names the value, once its message may be proposed, and no bytes until then.
tl::expected<ByteSpan, Refusal> Session::spread_value(const request::Publish& request, Turn turn) {
  const auto refuse = [](Refusal::Kind kind, std::string reason) {
    return tl::unexpected(Refusal{kind, std::move(reason)});
  };
  MessageView message = request.message;
  message.approvals = request.approvals.value;
  if (!value_) {
    if (const Result<> checked = check_large_publish(request); !checked)
      return refuse(Refusal::kInvalid, checked.error());
    const publish::Parts& parts = core_.replica().publishes()->parts();
    const Result<> approved = check_approvals_of_unread(message, request.value_bytes.value, parts);
    if (!approved) return refuse(Refusal::kInvalid, approved.error());
    value_ = std::make_unique<ValueRequest>();
    value_->upload.emplace(request, kLengthBytes + *peek_length(socket_.input()), parts, turn.now);
  }
  ValueUpload& upload = *value_->upload;
  const Result<ByteSpan> attribute =
      upload.advance(message, core_.blob_workers(), socket_, turn.now);
  if (can_answer()) upload.report_progress(socket_, turn.now);
  if (!attribute) {
    return refuse(upload.publish().is_failure_final() ? Refusal::kInvalid : Refusal::kNotReady,
                  attribute.error());
  }
  if (attribute->empty() && is_out_of_patience(turn.now) && !upload.is_reading()) {
    return refuse(
        Refusal::kBusy,
        "the value has not reached enough nodes within the publisher's limit on its wait");
  }
  return *attribute;
}

// If the upload has begun and failed, the rest of its frame is passed over.
void Session::end_large_publish(const request::Publish& request) {
  if (const uint64_t taken = value_ ? value_->upload->taken_bytes() : 0) {
    const uint64_t size = request.value_bytes.value;
    skipping_ = value_frame_header(size).size() + size - taken;
  }
  value_.reset();
}

}  // namespace toruscast

#include "lab/sim/value_client.h"

namespace toruscast::lab {
namespace {

constexpr Duration kValueRetryPause = 200ms;

}  // namespace

MessageView ValueClient::request() const {
  MessageView view = message().view();
  view.blob = {};
  return view;
}

Time ValueClient::step(Replica& replica, blobs::MemoryDisk& disk, Time now) {
  if (is_done_ || !replica.publishes()) return Time::max();
  if (sent_) {
    collect_answer(replica, now);
  } else if (now >= retry_at_) {
    if (!publish_) {
      publish_.emplace(replica.publishes()->parts(), request(), message().value->ref.size,
                       /*only_hashes=*/false, now);
    }
    const Result<bool> has_work =
        publish_->awaits_bytes() ? upload(disk, now) : offer(replica, now);
    if (!has_work) try_again(has_work.error(), now);
    if (has_work.value_or(false)) return now;
  }
  return retry_at_ > now ? retry_at_ : Time::max();
}

Result<bool> ValueClient::upload(blobs::MemoryDisk& disk, Time now) {
  if (!publish_->is_ready_for_bytes(request(), now)) return false;
  if (const auto files = publish_->files()) disk.files.at(*files) = message().value->files;
  TRY(publish_->finish_upload(request(), message().value->ref));
  return true;
}

Result<bool> ValueClient::offer(Replica& replica, Time now) {
  const Result<ByteSpan> attribute = publish_->attribute(request());
  TRY(attribute);
  if (attribute->empty()) return false;
  const publish::PublishGate gate = replica.publish_gate();
  const request::Publish asked{.message = request()};
  const MessageView whole = message().view();
  const auto screening = gate.screen(asked, whole, now, WallTime());
  const auto seq = gate.admit(asked, whole, screening.obstacle, now);
  if (!seq && seq.error().kind == Refusal::kInvalid)
    ledger_.violate("source {} refused a valid message: {}", source_, seq.error().reason);
  if (!seq) return false;

  publish::PublishTracker& tracker = *replica.publishes();
  pending_ = tracker.pending(*seq, request().topic, message().wants_early_answer);
  tracker.note_admitted(pending_);
  replica.node().hurry_seal();
  sent_ = publish_->note_admitted(*seq, pending_.must_settle, now);
  publish_.reset();
  return true;
}

void ValueClient::collect_answer(Replica& replica, Time now) {
  const publish::Answer answer =
      replica.publishes()->answer(pending_, &*sent_, /*is_in_the_way=*/false, now);
  if (answer.kind == publish::Answer::kWait) return;
  if (answer.kind == publish::Answer::kAcknowledged) {
    note_acknowledged(replica, id_, pending_, ledger_);
    is_done_ = !std::exchange(repeats_, false);
    return try_again("its acknowledgement was lost", now);
  }
  is_done_ = may_stay_unknown(replica, pending_, ledger_, now);
  try_again(answer.reason, now);
}

void ValueClient::try_again(std::string_view reason, Time now) {
  last_failure_ = reason;
  retry_at_ = now + kValueRetryPause;
  lose_connection();
}

// Without a publish id, a message that may have been sent must not be sent again.
void ValueClient::lose_connection() {
  is_done_ = is_done_ || (sent_ && !message().has_publish_id);
  publish_.reset();
  sent_.reset();
}

std::string ValueClient::describe() const {
  return fmt::format("message {} of source {} is {}{}{}", id_, source_, sent_ ? "sent" : "not sent",
                     last_failure_.empty() ? "" : ", and earlier ", last_failure_);
}

}  // namespace toruscast::lab

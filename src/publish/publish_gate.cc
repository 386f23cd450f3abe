#include "publish/publish_gate.h"

#include "publish/approval_check.h"
#include "publish/expiry_unit.h"
#include "wire/end_of_epoch.h"
#include "wire/prerequisites.h"

namespace toruscast::publish {

MessageView PublishGate::message_of(const request::Publish& request) {
  MessageView message = request.message;
  message.transaction = request.transaction.value;
  message.approvals = request.approvals.value;
  message.after = request.after.value;
  return message;
}

PublishGate::Screening PublishGate::screen(const request::Publish& request,
                                           const MessageView& message, Time asked_at,
                                           WallTime wall_time) const {
  const Result<> dated = check_expiry_unit(message.expires_unix_ms, wall_time).and_then([&] {
    return check_approval_dates(message.approvals, wall_time);
  });
  if (!dated) return {Refusal{Refusal::kInvalid, dated.error()}};

  const auto& [names_source, source] = request.if_source.value;
  const auto if_source = names_source ? std::optional(source) : std::nullopt;
  Screening screening;
  std::optional<Refusal>& obstacle = screening.obstacle;
  if (standby_) obstacle = standby_->check_publish(message, if_source, asked_at);
  if (standby_ && !obstacle && !request.only_checks_approvals.value)
    obstacle = standby_->check_is_not_cut_off(message, asked_at);
  screening.needs_step = obstacle && obstacle->kind == Refusal::kNotReady;
  // The conditions of a retry were judged at its first try, whatever other keepers have done since.
  if (obstacle && !if_source && !standby_->takeover(message.topic)) {
    if (const auto id = node_.pin_id(message); id && id->first_try) obstacle.reset();
  }
  if (obstacle || message.after.empty() || !node_.own_source()) return screening;

  const tl::expected<void, Refusal> named = check_prerequisites(message.after);
  if (named) return screening;
  obstacle = named.error();
  // A controller that is recovering may lack any message, and holds the publish like any other.
  if (obstacle->kind == Refusal::kNotReady && !node_.is_recovering()) {
    if (has_all_that_was_settled(message.after, asked_at)) obstacle->kind = Refusal::kInvalid;
    screening.awaits_prerequisite = true;
  }
  return screening;
}

// Otherwise this controller may be cut off or behind, and another one may have the messages.
bool PublishGate::has_all_that_was_settled(ByteSpan prerequisites, Time time) const {
  return tracker_ &&
         std::ranges::all_of(*decode_prerequisites(prerequisites), [&](const auto& name) {
           const auto& [source, seq] = name;
           return seq <= log_.delivered(source) || !settings_.controller(source) ||
                  tracker_->parts().quorum.fresh_as_of(source) >= time;
         });
}

// An order that named a message which has not been sent would be held on every node for good, and
// could close a cycle. It is kNotReady if such a message may yet be on its way to this node.
tl::expected<void, Refusal> PublishGate::check_prerequisites(ByteSpan encoded) const {
  const auto refuse = [](Refusal::Kind kind, std::string reason) {
    return tl::unexpected(Refusal{kind, std::move(reason)});
  };
  const auto names = decode_prerequisites(encoded);
  if (!names) return refuse(Refusal::kInvalid, std::string(kMalformedPrerequisites));
  for (const auto& [source, seq] : *names) {
    const Seq last = log_.delivered(source);
    if (seq <= last) continue;
    if (!settings_.controller(source) && last == Seq()) {
      return refuse(Refusal::kInvalid, fmt::format("the order is to wait for {0}:{1}, but {0} is "
                                                   "not a controller's source",
                                                   source, seq));
    }
    return refuse(Refusal::kNotReady,
                  fmt::format("the order is to wait for {}:{}, but the last message that this "
                              "controller has of that source is seq {}",
                              source, seq, last));
  }
  return {};
}

Result<> PublishGate::check_approvals(const MessageView& message) const {
  return tracker_ ? check_approvals_ahead(message, tracker_->parts()) : Result<>();
}

tl::expected<Seq, Refusal> PublishGate::admit(const request::Publish& request,
                                              const MessageView& message,
                                              const std::optional<Refusal>& obstacle,
                                              Time now) const {
  // The end of an epoch means the same under every version of the manifest.
  tl::expected<void, Refusal> is_current;
  if (message.topic != kEndOfEpochTopic) is_current = node_.check_version_is_current(now);
  return is_current.and_then([&] { return check_age_of_id(request); })
      .and_then([&]() -> tl::expected<Seq, Refusal> {
        if (obstacle) return tl::unexpected(*obstacle);
        return standby_ ? standby_->publish(message, now) : node_.publish(message);
      });
}

// If the controller cannot judge ids just now, it admits no message that has one.
tl::expected<void, Refusal> PublishGate::check_age_of_id(const request::Publish& request) const {
  const auto& [is_given, after] = request.first_tried_after.value;
  const auto id = is_given ? node_.pin_id(request.message) : nullptr;
  if (!id || id->first_try) return {};
  return check_ids_reach_back(after, id->complete_after);
}

bool PublishGate::may_be_delivered(const request::Publish& request, Refusal::Kind obstacle) const {
  if (is_announced(request)) return true;
  if (obstacle != Refusal::kInvalid) return !request.message.publish_id.empty();
  return node_.may_be_retry(request.message) || !check_age_of_id(request);
}

bool PublishGate::is_announced(const request::Publish& request) const {
  return standby_ && standby_->has_announced(message_of(request));
}

bool PublishGate::awaits_conditions(const MessageView& message) const {
  const ByteSpan awaits =
      standby_->takeover(message.topic) ? message.approvals : message.transaction;
  return !awaits.empty() && !node_.is_recovering();
}

}  // namespace toruscast::publish

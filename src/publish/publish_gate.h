// The rules that a publish passes before the proposer has it. They have no sockets or clock, and
// the daemon and the simulator both run them. How long a client is kept waiting is not decided
// here.
#pragma once

#include "publish/publish_tracker.h"
#include "wire/client_frames.h"

namespace toruscast::publish {

// Any node has one, and one that is no controller refuses everything. Do not keep it past a step.
class PublishGate {
 public:
  struct Screening {
    // Unless it is kInvalid, this may pass, and the message is to be held. It goes to admit().
    std::optional<Refusal> obstacle;
    bool needs_step = false;  // Only a step sends the challenge that a condition waits for.
    // A message that the order is to wait for may yet come. The obstacle is kInvalid if this node
    // has all that had settled at `asked_at`, and is final if the client has waited long enough.
    bool awaits_prerequisite = false;
  };

  // The last two are null unless the node is a controller.
  PublishGate(const Settings& settings, Node& node, const Log& log,
              standby::StandbyService* standby, const PublishTracker* tracker)
      : settings_(settings), node_(node), log_(log), standby_(standby), tracker_(tracker) {}

  // The message that the request asks for, without its origin, its targets and its large value.
  static MessageView message_of(const request::Publish& request);

  // Judges the message's dates, its topic's owner, its conditions and its prerequisites.
  // `asked_at` is when this request was first screened.
  Screening screen(const request::Publish& request, const MessageView& message, Time asked_at,
                   WallTime wall_time) const;
  // Fails if the controller would refuse the message for its approvals.
  Result<> check_approvals(const MessageView& message) const;
  // For a retry it returns the seq of the first try. `now` must not be from before any pause.
  tl::expected<Seq, Refusal> admit(const request::Publish& request, const MessageView& message,
                                   const std::optional<Refusal>& obstacle, Time now) const;

  // For a try that is given up before admit(): whether it is to be answered "unknown" and not
  // "refused". An earlier try with its id may have been sent. And unless the obstacle is kInvalid,
  // one that waits in another connection may yet pass.
  bool may_be_delivered(const request::Publish& request, Refusal::Kind obstacle) const;
  // A takeover may make such a change, even if this controller never admits it.
  bool is_announced(const request::Publish& request) const;
  // When the topic's latest announcement began, or Time::min().
  Time last_announced_at(std::string_view topic) const {
    return standby_ ? standby_->last_announced_at(topic) : Time::min();
  }
  // Whether admit() has written something for a message that it has held.
  bool needs_step() const { return standby_ && standby_->needs_step(); }
  // Whether a message that screen() has held waits only for statements from after it was sent.
  bool awaits_conditions(const MessageView& message) const;

 private:
  tl::expected<void, Refusal> check_prerequisites(ByteSpan encoded) const;
  bool has_all_that_was_settled(ByteSpan prerequisites, Time time) const;
  tl::expected<void, Refusal> check_age_of_id(const request::Publish& request) const;

  const Settings& settings_;
  Node& node_;
  const Log& log_;
  standby::StandbyService* const standby_;
  const PublishTracker* const tracker_;
};

}  // namespace toruscast::publish

// A controller's end of the topics that have standbys. It has no sockets, files, threads or clock.
#pragma once

#include "standby/takeover.h"
#include "standby/vouched_keys.h"
#include "standby/write_intent.h"

namespace toruscast::standby {

// Whether a publish may be acknowledged. An error means that it never will be, and says why its
// outcome is unknown.
using Verdict = tl::expected<bool, std::string_view>;

class StandbyService {
 public:
  explicit StandbyService(const ControllerParts& parts) : parts_(parts) { adopt(); }

  // The settings have changed in place.
  void adopt();
  // Returns when to call it again.
  Time step(Time now);

  const ControllerParts& parts() const { return parts_; }
  // Null unless the topic has standbys, and this controller may own it.
  Takeover* takeover(std::string_view topic);

  // Ask this before each publish of a client. `if_source` is whose seqs its conditions name,
  // and `asked_at` is when this was first asked about it.
  std::optional<Refusal> check_publish(const MessageView& message,
                                       std::optional<Source> if_source = {}, Time asked_at = {});

  // Ask this too. An approved change that is decided after a takeover outranks the new owner's
  // value. So it waits until a quorum has shown that no standby had claimed the topic at
  // `asked_at`.
  std::optional<Refusal> check_is_not_cut_off(const MessageView& message, Time asked_at);

  // In place of Node::publish(), for a message that has passed both.
  tl::expected<Seq, Refusal> publish(const MessageView& message, Time now);
  // See WriteIntent.
  bool has_announced(const MessageView& message) const;
  Time last_announced_at(std::string_view topic) const;
  bool needs_step() const;

  // Stands for the topic of a publish that has just been admitted, in 15 bits.
  using Ticket = uint16_t;
  Ticket ticket_for(std::string_view topic) const;
  // It comes on top of the other conditions for an acknowledgement.
  Verdict may_acknowledge(Ticket ticket, Seq seq, Time now);

 private:
  // One group that this controller has been in during this run.
  struct Membership {
    std::string topic;
    ManifestVersion formed_at;
    std::unique_ptr<Takeover> takeover;  // null while it has no right to the topic
    std::unique_ptr<WriteIntent> intent{};
    // The publishes between these two seqs are in every later term.
    Seq final_after;
    Seq final_until;
    // Since when a settled publish has waited, while the stream was uncontested up to that seq.
    std::optional<std::pair<Seq, Time>> stalled;
  };

  // Null if the group has ended.
  const StandbyGroup* group_of(const Membership& membership) const;
  // Its place in `memberships_`, or their number.
  size_t find(std::string_view topic) const;
  void challenge_for(Time asked_at);
  bool has_dropped(std::string_view topic, Seq seq) const;
  Verdict may_acknowledge(Membership& membership, Seq seq, Time now);

  const ControllerParts parts_;
  VouchedKeysWriter vouched_keys_{parts_};
  Time challenged_for_;              // the latest publish that needs a challenge of the sentinels
  Time challenge_at_ = Time::max();  // the earliest that has not had one
  // These two only grow, so tickets stay good.
  std::vector<Membership> memberships_;
  std::vector<std::string> kept_topics_;
};

}  // namespace toruscast::standby

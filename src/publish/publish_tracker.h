// The one rule that answers a publish which the controller has admitted. It has no sockets, files
// or clock, and the daemon and the simulator both run it. See docs/design/quorum.md.
#pragma once

#include "publish/quorum_record.h"
#include "publish/settle_watch.h"
#include "publish/value_publish.h"
#include "standby/standby_service.h"

namespace toruscast::publish {

// A publish that has a seq, and no answer yet.
struct Pending {
  Seq seq;
  bool is_state = false;
  bool must_settle = true;  // Otherwise the controller and a majority of its neighbours will do.
  standby::StandbyService::Ticket ticket = 0;
};

// There is no refusal here, since a message that has a seq may be delivered.
struct Answer {
  enum Kind {
    kWait,
    kAcknowledged,
    kUnsettled,  // The outcome is unknown, but the message is sent, and keeps its place.
    kUnknown,    // Not even that can be said.
  };
  Kind kind = kWait;
  std::string_view reason{};  // for the last two
};

// A publish is acknowledged once the controller and a majority of its neighbours have it on disk,
// and a quorum of the sentinels have it whole: an order's entry, or the state that includes a new
// value, and in both cases a large value's bytes. State must also not have changed its owner.
class PublishTracker {
 public:
  // The parts and the standby service must outlive it.
  PublishTracker(const Parts& parts, standby::StandbyService& standby);

  const Parts& parts() const { return parts_; }
  // The manifest has changed, which may have begun the stream anew.
  void adopt() { parts_.node.set_note_writer(record_); }
  // Call it after each step of the node and the quorum.
  void step(Time now);

  // For a retry, `seq` is that of the first try. State never gets the early answer.
  Pending pending(Seq seq, std::string_view topic, bool wants_early_answer) const;
  void note_admitted(Pending publish);
  // `value` is null unless the publish has a large one. One that `is_in_the_way` of later publishes
  // is given less time to settle.
  Answer answer(Pending publish, const SpreadingValue* value, bool is_in_the_way, Time now);

 private:
  bool rests_on_force(Pending publish, const SpreadingValue* value) const;
  standby::Verdict is_safe(Pending publish, const SpreadingValue* value, Time now);
  std::optional<std::string_view> why_not_to_wait(Pending publish, const SpreadingValue* value,
                                                  bool is_in_the_way, Time now) const;

  const Parts parts_;
  standby::StandbyService& standby_;
  SettleWatch watch_{parts_};
  QuorumRecord record_{parts_};
};

}  // namespace toruscast::publish

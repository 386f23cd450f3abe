// The one rule for whether a reader may have a message of the log. It rests on the same two
// questions as the rule for rows of the state: state::is_distrusted(), and the ApprovalGate.
#pragma once

#include "read/parts.h"
#include "wire/stamp.h"

namespace toruscast::read {

// It judges the messages of one entry, which must outlive it.
class MessageJudge {
 public:
  struct Verdict {
    enum Kind {
      kTrusted,
      kUnapproved,
      kRevoked,
      kAwaitsFence,  // Its controller is being revoked, and only the fence tells whether it is
                     // good.
      kNotYet,       // This node may yet learn of a revocation or an approval that decides it.
    };
    Kind kind = kTrusted;
    std::string reason{};  // for kUnapproved and kRevoked
  };

  // `may_lack_revocations` says that no quorum has confirmed the manifest since this node started.
  MessageJudge(const Entry& entry, const Parts& parts, bool may_lack_revocations = false)
      : entry_(entry),
        parts_(parts),
        controller_(parts.settings.controller(entry.source())),
        may_lack_revocations_(may_lack_revocations) {}

  // Only state is ever withheld.
  Verdict judge(Seq seq, const StoredMessage& message);
  // Whether the message is a value, and so must not be run as an order.
  bool is_state(Seq seq, std::string_view topic);
  // The flags of a Delivery of such a message.
  uint8_t state_flags(Seq seq, std::string_view topic) const;

 private:
  Seq judged_seq(Seq seq) const;
  bool is_in_doubt(Seq seq) const;
  bool is_behind_on(std::string_view topic) const;
  bool needs_approvals(std::string_view topic) const;

  const Entry& entry_;
  const Parts& parts_;
  const Controller* const controller_;  // null if it has been retired
  const bool may_lack_revocations_;
  std::optional<state::Topics> kept_;  // The stamp is decoded only if the table has another.
};

}  // namespace toruscast::read

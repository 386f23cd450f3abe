#pragma once

#include <deque>

#include "consensus/refusal.h"
#include "wire/transaction.h"

namespace toruscast {

// Gives a controller's entries their stamp, which the protocol signs and carries but does not read.
class Stamper {
 public:
  virtual ~Stamper() = default;

  // The controller leads, and its chain is `decided`, which may be null, and then `proposed`.
  // Entries that it has already stamped may follow, unsealed. Called before the first admit() or
  // stamp(), and in every step. True if it wants an entry sealed even without a message.
  virtual bool resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) = 0;
  // The entry with this header, which has no message yet, is the first of a new version of the
  // manifest.
  virtual void adopt(const Header& next, ManifestVersion before) = 0;
  // Unless it is refused, the message will be sent at this place.
  virtual std::optional<Refusal> admit(const StoredMessage& message, Index index, Seq seq) = 0;
  // Unless it is refused, admit() will take each of its messages.
  virtual std::optional<Refusal> check(std::string_view /*topic*/,
                                       const Transaction& /*transaction*/) const {
    return Refusal{Refusal::kInvalid, "this controller keeps no state"};
  }
  // The messages that go ahead of a request's `changes` in the same entry, and carry their
  // approvals. They stay good until the next call. If there are any, admit() will take them all.
  virtual tl::expected<std::vector<MessageView>, Refusal> approvals_for(
      const MessageView& /*request*/, std::span<const MessageView> /*changes*/) {
    return {};
  }
  // For the entry that holds what was admitted since the last.
  virtual Bytes stamp() const = 0;
};

}  // namespace toruscast

#pragma once

#include <deque>

#include "consensus/refusal.h"
#include "wire/transaction.h"

namespace toruscast {

// Who publishes a message. A takeover may write the reserved keys that a client may not, and its
// copies carry the approvals of their originals.
enum class PublishedBy { kClient, kTakeover };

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
  // Judges a transaction's conditions.
  virtual std::optional<Refusal> check(std::string_view /*topic*/,
                                       const Transaction& /*transaction*/) const {
    return Refusal{Refusal::kInvalid, "this controller keeps no state"};
  }
  // Judges a request's `changes` as a whole, so that admit() refuses none but the first. Returns
  // the messages that go ahead of them in the same entry, and carry their approvals. Those stay
  // good until the next call.
  virtual tl::expected<std::vector<MessageView>, Refusal> prepare(
      const MessageView& /*request*/, std::span<const MessageView> /*changes*/, PublishedBy) {
    return {};
  }
  // For the entry that holds what was admitted since the last.
  virtual Bytes stamp() const = 0;
};

}  // namespace toruscast

// Every rule by which an entry is valid in its controller's stream, whichever way it has come.
#pragma once

#include "broadcast/settings.h"

namespace toruscast {

enum class Validity : uint8_t {
  kValid,
  // It names a version of the manifest that this node has yet to adopt. That is nobody's fault, so
  // the caller waits and asks again.
  kUnknownVersion,
  kOtherSource,
  kVoid,
  kAboveItsLevel,
  kUnsigned,
  kForbiddenTopic,
  kTooLarge,
  kNotCountersigned,
  kDoesNotFollow,
  kPastEndOfEpoch,
  kBeliesReceipt,
  kUnapproved,
};

// A clause about the entry, such as "it does not continue the stream".
std::string_view describe(Validity validity);

// Topics and keys are those of the version that the entry names, so no later version changes the
// answer. The one exception is a fence, which makes void what a revoked controller signed past it.
class EntryValidator {
 public:
  // Both must outlive it.
  EntryValidator(const Settings& settings, const Controller& controller)
      : settings_(settings), controller_(controller) {}

  // Whether the controller has sealed this entry, and had the right to. An acceptor stages no
  // other.
  Validity check(const Entry& entry);
  // The same, and whether the controller itself sealed it, and so the chain before it, and no thief
  // of its signing key. Demand this of the last entry of a chain that neither a majority of the
  // trees nor the controller's own link has brought.
  Validity check_tip(const Entry& entry);

  // An entry, and this node's MACs of its seal. A good one takes the place of the signature.
  struct Sealed {
    const Entry& entry;
    const ReceivedMacs* macs = nullptr;
  };
  // For the entry that a majority of the trees has brought. `previous` is null at the start of the
  // stream and after a gap. `descendant` is this entry or a later one whose hashes lead back to it,
  // so that one signature can serve for many entries.
  Validity check_next(Sealed next, const Entry* previous, Sealed descendant);
  // Only the messages, for an entry to which the hashes of a valid one lead back.
  Validity check_ancestor(const Entry& entry) const;

  // Whether the entry is the controller's, whatever else is wrong with it.
  bool is_signed(const Entry& entry) { return check_seal({entry}) == Validity::kValid; }
  uint64_t signature_checks() const { return signature_checks_; }  // so far, good or bad
  // The seals that check_next() has met, and those of them for which a descendant has served.
  uint64_t seals() const { return seals_; }
  uint64_t chained_seals() const { return chained_seals_; }

 private:
  Validity check_origin(const Entry& entry) const;
  Validity check_messages(const Entry& entry) const;
  Validity check_seal(Sealed sealed);
  bool has_good_seal(Sealed sealed);
  bool is_countersigned(const Entry& entry) const;
  bool has_allowed_topics(const Entry& entry) const;
  bool belies_receipt(Seq next, const Entry& entry) const;

  const Settings& settings_;
  const Controller& controller_;
  // The last seal that was found good, so that the rest of its stretch needs no check.
  Digest good_seal_{};
  const Verifier* its_verifier_ = nullptr;
  uint64_t signature_checks_ = 0;
  uint64_t seals_ = 0;
  uint64_t chained_seals_ = 0;
};

}  // namespace toruscast

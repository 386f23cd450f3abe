#include "broadcast/entry_validator.h"

#include <algorithm>

#include "broadcast/approval_rules.h"
#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

using enum Validity;

// The first of the keys that may sign this entry for which `vouches` holds, or null. That is judged
// for each entry, since a key's term can end inside a stretch.
const ControllerKey* find_key(const Controller& controller, const Header& header, auto vouches) {
  Generation generation;
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after) ++generation;
    if (key.verifier && generation == generation_of(header.incarnation) &&
        key.first_version <= header.manifest && header.manifest <= key.last_version &&
        header.last_seq() <= key.last_seq && vouches(key)) {
      return &key;
    }
  }
  return nullptr;
}

}  // namespace

std::string_view describe(Validity validity) {
  switch (validity) {
    case kValid:
      break;
    case kUnknownVersion:
      return "it is of a version of the manifest that this node has yet to get";
    case kOtherSource:
      return "it is of another source";
    case kVoid:
      return "the key that signed it has been revoked";
    case kAboveItsLevel:
      return "its format needs a higher level than its version of the manifest has";
    case kUnsigned:
      return "it lacks the controller's signature";
    case kForbiddenTopic:
      return "it has a topic that the controller may not publish";
    case kTooLarge:
      return "it holds too many messages";
    case kNotCountersigned:
      return "the controller's node key has not countersigned it";
    case kDoesNotFollow:
      return "it does not continue the stream";
    case kPastEndOfEpoch:
      return "it follows the epoch's end";
    case kBeliesReceipt:
      return "it reaches the seq of the `receipt`, and does not end the earlier epoch";
    case kUnapproved:
      return "it changes a topic without the approvals that the manifest requires";
  }
  return "it is valid";
}

Validity EntryValidator::check(const Entry& entry) {
  if (const Validity seal = check_seal({entry}); seal != kValid) return seal;
  if (!entry.is_within_room(settings_.is_at_third_level(entry.header()))) return kTooLarge;
  return check_messages(entry);
}

Validity EntryValidator::check_tip(const Entry& entry) {
  if (const Validity validity = check(entry); validity != kValid) return validity;
  return is_countersigned(entry) ? kValid : kNotCountersigned;
}

// Within the fault budget, and with an honest controller, the majority already implies all this.
Validity EntryValidator::check_next(Sealed next, const Entry* previous, Sealed descendant) {
  const Entry& entry = next.entry;
  const bool is_after_gap = !previous && entry.index() > Index(1);
  if (!is_after_gap && !entry.follows(previous)) return kDoesNotFollow;
  if (const Validity validity = check_ancestor(entry); validity != kValid) return validity;
  if (!continues_approvals(entry, previous, controller_, settings_)) return kUnapproved;
  if (controller_.has_ended(settings_.epoch, previous)) return kPastEndOfEpoch;
  if (belies_receipt(is_after_gap ? entry.header().first_seq : seq_after(previous), entry))
    return kBeliesReceipt;
  const bool has_new_seal = !previous || previous->seal_digest() != entry.seal_digest();
  seals_ += has_new_seal;
  if (&descendant.entry != &entry && check_seal(descendant) == kValid) {
    chained_seals_ += has_new_seal;
    return kValid;
  }
  // planted: no-signature-check
  return has_good_seal(next) ? kValid : kUnsigned;
}

Validity EntryValidator::check_ancestor(const Entry& entry) const {
  if (const Validity origin = check_origin(entry); origin != kValid) return origin;
  return check_messages(entry);
}

Validity EntryValidator::check_messages(const Entry& entry) const {
  if (!has_allowed_topics(entry)) return kForbiddenTopic;
  return has_approvals(entry, controller_, settings_) ? kValid : kUnapproved;
}

Validity EntryValidator::check_origin(const Entry& entry) const {
  if (entry.source() != controller_.source) return kOtherSource;
  if (entry.header().manifest > settings_.manifest) return kUnknownVersion;
  if (entry.needs_third_level() && !settings_.is_at_third_level(entry.header()))
    return kAboveItsLevel;
  return controller_.is_void(entry) ? kVoid : kValid;
}

Validity EntryValidator::check_seal(Sealed sealed) {
  if (const Validity origin = check_origin(sealed.entry); origin != kValid) return origin;
  return has_good_seal(sealed) ? kValid : kUnsigned;
}

bool EntryValidator::has_good_seal(Sealed sealed) {
  const Entry& entry = sealed.entry;
  const Digest& seal = entry.seal_digest();
  const auto by_any_key = [&](auto vouches) {
    const ControllerKey* key = find_key(controller_, entry.header(), vouches);
    if (!key) return false;
    good_seal_ = seal;
    its_verifier_ = key->verifier.get();
    return true;
  };
  const auto is_known = [&](const ControllerKey& key) {
    // planted: any-mac-is-good
    const auto is_good = [&](const SealMac& mac) { return is_seal_mac(mac, *key.mac_key, seal); };
    // planted: a-checked-seal-holds-for-every-key
    return (its_verifier_ == key.verifier.get() && good_seal_ == seal) ||
           (sealed.macs && key.mac_key && std::ranges::any_of(*sealed.macs, is_good));
  };
  // planted: a-checked-seal-covers-any-entry
  if (by_any_key(is_known)) return entry.is_named_by_seal();
  return by_any_key([&](const ControllerKey& key) {
    ++signature_checks_;
    return entry.signed_by(settings_.cluster, *key.verifier);
  });
}

// The entry's seal has just been found good.
bool EntryValidator::is_countersigned(const Entry& entry) const {
  const auto& former = controller_.former_node_keys;
  const auto term =
      std::ranges::lower_bound(former, entry.header().manifest, {}, &FormerNodeKeys::last_version);
  return std::ranges::any_of(
      term == former.end() ? controller_.node_keys : term->keys, [&](const auto& node_key) {
        return entry.countersigned_by(settings_.cluster, *its_verifier_, *node_key);
      });
}

bool EntryValidator::has_allowed_topics(const Entry& entry) const {
  // planted: entries-judged-by-the-newest-version
  const ManifestVersion version = entry.header().manifest;
  const auto lacks_right = [&](std::string_view topic) {
    return !controller_.could_publish(topic, version) && topic != kManifestTopic;
  };
  if (!entry.has_topic(lacks_right)) return true;
  Seq seq = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    const bool is_allowed =
        !lacks_right(message.topic) ||
        (version == kFirstManifest && controller_.had_before_manifest(message.topic, seq));
    if (!is_allowed) return ended_epoch(entry).has_value();
    ++seq;
  }
  return true;
}

// Whether the entry takes the seq of the receipt, or leaves it out, and is not the end that the
// receipt stands for. `next` is the seq after the entry before it.
bool EntryValidator::belies_receipt(Seq next, const Entry& entry) const {
  const Header& header = entry.header();
  const Seq end = controller_.earlier_epoch_end;
  if (end < next || header.next_seq() <= end) return false;
  return ended_epoch(entry) != settings_.epoch - 1 || header.first_seq != end ||
         generation_of(header.incarnation) < controller_.earlier_epoch_generation;
}

}  // namespace toruscast

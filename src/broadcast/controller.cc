#include "broadcast/controller.h"

#include <algorithm>

#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

std::span<const TopicChange> changes_after(const Controller& controller, ManifestVersion version,
                                           std::string_view topic) {
  const auto found = controller.topic_changes.find(topic);
  if (found == controller.topic_changes.end()) return {};
  const std::vector<TopicChange>& all = found->second;
  return {std::ranges::upper_bound(all, version, {}, &TopicChange::version), all.end()};
}

}  // namespace

bool Controller::may_publish(std::string_view topic) const {
  return std::ranges::find(topics, topic) != topics.end();
}

TopicRight Controller::right(std::string_view topic) const {
  if (!may_publish(topic)) return TopicRight::kNone;
  return std::ranges::count(state_topics, topic) > 0 ? TopicRight::kState : TopicRight::kOrdered;
}

TopicRight Controller::right_under(ManifestVersion version, std::string_view topic) const {
  const auto later = changes_after(*this, version, topic);
  return later.empty() ? right(topic) : later.front().before;
}

bool Controller::ever_had(std::string_view topic, ManifestVersion until) const {
  const auto all = changes_after(*this, ManifestVersion(), topic);
  return (!all.empty() && all.front().version <= until) ||
         right_under(until, topic) != TopicRight::kNone ||
         std::ranges::count(retired_topics, topic, &RetiredTopic::topic) > 0;
}

// Before the manifest a stream could keep a topic that `state_topics` did not list.
bool Controller::has_dropped_state(std::string_view topic, ManifestVersion since) const {
  return std::ranges::any_of(changes_after(*this, since, topic), [](const TopicChange& change) {
    return change.before == TopicRight::kState || change.after == TopicRight::kNone;
  });
}

std::optional<Seq> Controller::retired_after(std::string_view topic) const {
  const auto retired = std::ranges::find(retired_topics, topic, &RetiredTopic::topic);
  return retired == retired_topics.end() ? std::nullopt : retired->last_seq;
}

bool Controller::could_publish(std::string_view topic, Seq seq) const {
  return may_publish(topic) || std::ranges::any_of(retired_topics, [&](const RetiredTopic& old) {
           return old.topic == topic && seq <= old.last_seq.value_or(seq);
         });
}

bool Controller::could_publish(const Entry& entry) const {
  Seq seq = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    if (!could_publish(message.topic, seq)) return ended_epoch(entry).has_value();
    ++seq;
  }
  return true;
}

bool Controller::has_ended(uint64_t epoch, const Entry* last) const {
  return last && ended_epoch(*last) == epoch &&
         last->header().first_seq > std::max(cancelled_end, earlier_epoch_end) &&
         generation_of(last->header().incarnation) == generation();
}

bool Controller::belies_receipt(uint64_t epoch, Seq next, const Entry& entry) const {
  const Header& header = entry.header();
  if (earlier_epoch_end < next || header.next_seq() <= earlier_epoch_end) return false;
  return ended_epoch(entry) != epoch - 1 || header.first_seq != earlier_epoch_end ||
         generation_of(header.incarnation) < earlier_epoch_generation;
}

Generation Controller::generation() const {
  return Generation(std::ranges::count_if(
      keys, [](const ControllerKey& key) { return key.starts_after.has_value(); }));
}

Index Controller::fence() const {
  Index last;
  for (const ControllerKey& key : keys) last = key.starts_after ? key.starts_after->index : last;
  return last;
}

bool Controller::is_void(const Entry& entry) const {
  Generation owner;
  for (const ControllerKey& key : keys) {
    if (!key.starts_after) continue;
    if (entry.index() == key.starts_after->index && entry.id() != *key.starts_after) return true;
    if (entry.index() > key.starts_after->index) ++owner;
  }
  // planted: no-fence
  return generation_of(entry.header().incarnation) != owner;
}

bool Controller::has_signed(const Entry& entry, const ClusterId& cluster) const {
  VerifiedSeal none;
  return has_signed(entry, cluster, none);
}

bool Controller::has_signed(const Entry& entry, const ClusterId& cluster, VerifiedSeal& last,
                            const ReceivedMacs* macs) const {
  if (is_void(entry)) return false;
  const Digest& seal = entry.seal_digest();
  const auto by_any_key = [&](auto vouches) {
    Generation generation;
    for (const ControllerKey& key : keys) {
      if (key.starts_after) ++generation;
      if (!key.verifier || generation != generation_of(entry.header().incarnation) ||
          entry.header().last_seq() > key.last_seq || !vouches(key)) {
        continue;
      }
      last.digest = seal;
      last.verifier = key.verifier.get();
      return true;
    }
    return false;
  };
  const auto is_known = [&](const ControllerKey& key) {
    // planted: any-mac-is-good
    const auto is_good = [&](const SealMac& mac) { return is_seal_mac(mac, *key.mac_key, seal); };
    // planted: a-checked-seal-holds-for-every-key
    return (last.verifier == key.verifier.get() && last.digest == seal) ||
           (macs && key.mac_key && std::ranges::any_of(*macs, is_good));
  };
  // planted: a-checked-seal-covers-any-entry
  if (by_any_key(is_known)) return entry.is_named_by_seal();
  return by_any_key([&](const ControllerKey& key) {
    ++last.signature_checks;
    return entry.signed_by(cluster, *key.verifier);
  });
}

bool Controller::has_countersigned(const Entry& entry, const ClusterId& cluster) const {
  return std::ranges::any_of(keys, [&](const ControllerKey& key) {
    return std::ranges::any_of(node_keys, [&](const auto& node_key) {
      return entry.countersigned_by(cluster, *key.verifier, *node_key);
    });
  });
}

}  // namespace toruscast

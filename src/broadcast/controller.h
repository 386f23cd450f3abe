// One controller, as the versions of the manifest so far describe it.
#pragma once

#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/topic_list.h"
#include "manifest/controller.h"
#include "wire/authenticator.h"
#include "wire/entry.h"
#include "wire/seal_mac.h"

namespace toruscast {

struct ControllerKey {
  std::shared_ptr<const Verifier> verifier;  // null if this is only a fence
  // A revoked key still vouches for what it signed before, and for nothing after.
  Seq last_seq{std::numeric_limits<uint64_t>::max()};
  // If set, this key and those listed after it are the next generation. They sign all that follows
  // this entry, the fence, and whatever the earlier keys signed past it is void.
  std::optional<EntryId> starts_after;
  std::optional<MacKey> mac_key;  // what this node shares with the key's holder
  // With a fence: of the state from before it, nodes hand over only the values up to this seq.
  Seq good_state_until;
  std::string public_key{};
  // It signs the entries of the versions that list it.
  ManifestVersion first_version = kFirstManifest;
  ManifestVersion last_version{std::numeric_limits<uint32_t>::max()};
  // With a fence: a good seq that the operator has named and the sentinels could not vouch for. It
  // puts no value in force, and keeps any from being deleted until a change sets or withdraws it.
  Seq unconfirmed_good_seq{};
  StateFindings findings{};  // with a fence, until a change sets another good seq
};

// With kFrozen it may not publish the topic, but keeps the keys for a standby to take over.
enum class TopicRight : uint8_t { kNone, kOrdered, kState, kFrozen };

struct TopicChange {
  ManifestVersion version;
  TopicRight before = TopicRight::kNone;
  TopicRight after = TopicRight::kNone;
};

// A topic that was retired before there was a manifest. Entries of the first version may have it.
struct RetiredTopic {
  std::string topic;
  std::optional<Seq> last_seq;  // none while the controller may still be sending
};

// What countersigned a controller's entries, up to the version before it was replaced.
struct FormerNodeKeys {
  ManifestVersion last_version;
  std::vector<std::shared_ptr<const Verifier>> keys;
};

struct Controller {
  Source source;
  NodeId node;
  TopicList topics;  // in the newest version
  std::vector<ControllerKey> keys;
  // It sent this much before it had its present neighbours, so they cannot vouch for it.
  Seq resume_after;
  std::vector<RetiredTopic> retired_topics;
  SourceRate rate;
  std::shared_ptr<const Authenticator> authenticator;  // only on the controller's neighbours
  uint32_t weight = 1;                                 // its share of a link that is full
  // The node key of the controller in the newest version. The first version may have several.
  std::vector<std::shared_ptr<const Verifier>> node_keys;
  uint64_t unused_seqs_after_fence = 0;  // the first entry of a new generation leaves so many out
  Seq earlier_epoch_end;                 // the seq of its receipt, or 0 if it has none
  Generation earlier_epoch_generation;   // the last that could run in an earlier epoch
  Seq cancelled_end;  // up to this seq, the end of an epoch is a message like any other
  ControllerState state = ControllerState::kRunning;
  bool is_revocation_queued = false;               // See reconfig/queued_revocations.h.
  ManifestVersion first_version = kFirstManifest;  // which added it
  // In the newest version. The first include those that it stands by for.
  std::vector<std::string> state_topics{};
  std::vector<std::string> frozen_topics{};
  // Since it was added, each by rising version.
  std::map<std::string, std::vector<TopicChange>, std::less<>> topic_changes{};
  ManifestVersion topics_changed_at;               // the last of those versions, or 0
  std::vector<FormerNodeKeys> former_node_keys{};  // by rising version
  // The last version that changed its topics, its keys or the limits on its state. Its entries name
  // this one, so that no node has to wait for a later version that does not concern them.
  ManifestVersion terms_since = kFirstManifest;
  // The last version that added it, fenced it or let it run again. Every node begins its work on
  // the stream anew at that version, and two nodes speak of the stream only if both have got so
  // far.
  ManifestVersion restarted_at = kFirstManifest;
  // A renumbering has found it removed. From then on `node` is only the root of its trees, and
  // `former_host` is the node that it ran on, if that is still in the torus with its key.
  bool is_retired = false;
  std::optional<NodeId> former_host{};
  // What it shares with each sentinel for acks, by the sentinel's node. Only those two know a key.
  std::map<NodeId, MacKey> ack_keys{};

  // The node that an attacker of this controller has in hand.
  std::optional<NodeId> host() const { return is_retired ? former_host : node; }

  // Gives it the topics of a version, and records how they differ from those before.
  void set_topics(ManifestVersion version, const std::vector<std::string>& all,
                  const std::vector<std::string>& kept,
                  const std::vector<std::string>& frozen = {});

  bool is_running() const { return state == ControllerState::kRunning; }
  bool is_being_revoked() const {
    return state == ControllerState::kStopping || is_revocation_queued;
  }
  bool is_removed() const { return state == ControllerState::kRemoved; }
  bool may_publish(std::string_view topic) const;
  bool could_publish(std::string_view topic, ManifestVersion version) const;
  TopicRight right(std::string_view topic) const;
  TopicRight right_under(ManifestVersion version, std::string_view topic) const;
  // Whether an entry of that version or an earlier one may have the topic.
  bool ever_had(std::string_view topic, ManifestVersion until) const;
  // The last version that took the topic's keys away, or 0.
  ManifestVersion state_dropped_in(std::string_view topic) const;
  // Whether a later version has taken away the keys that the topic had under this one.
  bool has_dropped_state(std::string_view topic, ManifestVersion since) const;
  // The topic's last seq, if it was retired before the manifest and that is known.
  std::optional<Seq> retired_after(std::string_view topic) const;
  // Whether a message at `seq` may have the topic from before the manifest.
  bool had_before_manifest(std::string_view topic, Seq seq) const;
  // Whether `last` ends that epoch, so that no entry may follow it there. A revoked controller's
  // end does not bind its successor.
  bool has_ended(uint64_t epoch, const Entry* last) const;
  Generation generation() const;
  Index fence() const;  // the last entry of the earlier generations, or 0
  // Whether the entry is of another generation than its index, or a rival of a fence.
  bool is_void(const Entry& entry) const;
};

}  // namespace toruscast

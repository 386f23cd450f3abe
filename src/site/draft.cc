#include "site/draft.h"

#include <map>

#include "manifest/lost_topics.h"
#include "manifest/retired_sources.h"
#include "wire/ed25519_keys.h"

namespace toruscast {
namespace {

// By node, as in Inventory::hosts.
std::vector<std::string> hosts_of(const Manifest& manifest) {
  const uint32_t nodes = manifest.topology.shape.nodes();
  const Hosts hosts = Hosts::parse(manifest.site.hosts, nodes).value_or(Hosts());
  std::vector<std::string> names;
  for (NodeId node; node.value < nodes; ++node) names.push_back(hosts.name(node));
  return names;
}

// Null also for one that has been removed.
const ControllerRecord* listed_in(const Manifest* manifest, Source source) {
  const ControllerRecord* record = manifest ? manifest->controller(source) : nullptr;
  return record && record->state != ControllerState::kRemoved ? record : nullptr;
}

auto needs_receipt(Source source, uint64_t epoch) {
  return fail(
      "in epoch {}, source {} needs the `receipt` that `toruscast end-epoch` has printed on its "
      "controller in epoch {}. See renumbering.md",
      epoch, source, epoch - 1);
}

// A stream that entered the new epoch without its receipt could use a seq twice. One that is left
// behind without it could lose messages that were acknowledged.
Result<> check_receipts(const Manifest& before, const Inventory& inventory) {
  std::set<Source> listed;
  for (const ListedController& controller : inventory.controllers) {
    const ControllerPolicy& now = controller.policy;
    const ControllerRecord* old = listed_in(&before, now.source);
    if (!old) {
      return fail(
          "source {} is new, and a renumbering must add no controller. If it is one that has "
          "moved, give it its old `source`. Otherwise add it once the new epoch runs",
          now.source);
    }
    if (now.earlier_epoch_end == Seq()) return needs_receipt(now.source, inventory.common.epoch);
    if (now.earlier_epoch_end <= std::max(old->policy.cancelled_end, now.cancelled_end)) {
      return fail(
          "the `receipt` of source {} is not past its `cancelled_end`; run `toruscast end-epoch` "
          "again, in the old epoch and with that setting",
          now.source);
    }
    listed.insert(now.source);
  }
  for (const auto& old : before.controllers) {
    if (old->state == ControllerState::kRemoved || listed.contains(old->policy.source)) continue;
    return fail("source {} is missing, and a renumbering must remove no controller; do that later",
                old->policy.source);
  }
  return {};
}

Result<> check_numbering(const Manifest& before, const Inventory& inventory) {
  const Config& after = inventory.common;
  if (before.cluster != after.cluster) {
    return fail("this folder holds the cluster {}; give another cluster its own", before.cluster);
  }
  bool moves = before.topology.shape != after.shape || hosts_of(before) != inventory.hosts;
  for (const ListedController& now : inventory.controllers) {
    const ControllerRecord* old = before.controller(now.policy.source);
    moves |= old && old->policy.node != now.policy.node;
  }
  const uint64_t least = before.topology.epoch + moves;
  if (after.epoch < least || after.epoch > before.topology.epoch + 1) {
    return fail(
        "`epoch` must be {}: it never falls, and rises by one when a host or a source moves. See "
        "renumbering.md",
        least);
  }
  return after.epoch == before.topology.epoch ? Result<>() : check_receipts(before, inventory);
}

template <class T>
bool lists(const std::vector<T>& items, const T& item) {
  return std::ranges::count(items, item) > 0;
}

// For a topic whose keys the change would take from that controller. `now` is null if the
// controller is removed. That, or retiring a state topic, takes more than a slip in one line, and
// counts as asking for the deletion.
Result<> check_loss_is_asked(const std::string& topic, const ControllerPolicy& old,
                             const ListedController* now, const std::vector<Source>& new_keepers,
                             const Inventory& inventory) {
  if (now) {
    if (lists(now->drop_state_topics, topic)) return {};
    const std::string& host = inventory.hosts[now->policy.node.value];
    if (lists(now->policy.standby_topics, topic)) {
      return fail(
          "{0} has had several keepers, so making {1} a standby would delete its keys on every "
          "node. Publish them on the owner first, and then give {1} `drop_state_topics = "
          "[\"{0}\"]`",
          topic, host);
    }
    const bool was_keeper = lists(old.state_topics, topic);
    if (was_keeper && now->drops_all_state && new_keepers.empty()) return {};
    if (!was_keeper || lists(now->policy.topics, topic)) {
      return fail(
          "{0} has left the `{1}` of {2}, which would delete its keys on every node. Put it back, "
          "or, to delete them, give that controller `drop_state_topics = [\"{0}\"]`",
          topic, was_keeper ? "state_topics" : "standby_topics", host);
    }
  }
  if (new_keepers.empty()) return {};
  // Whoever gives a topic to another source expects its keys to go along. Leaving out a `source`
  // line, or editing a `host`, is such a move too.
  return fail(
      "{0} would move from source {1} to source {2}, and every node would delete its keys. If "
      "that is one controller, give it `source = {1}`. Otherwise put {0} into the "
      "`standby_topics` of source {2}, and run `toruscast take-over` there; or, to delete the "
      "keys, take it from source {1} in a change of its own",
      topic, old.source, new_keepers.front());
}

Result<> check_state_is_kept(std::span<const ManifestPtr> earlier, const Inventory& inventory) {
  const Manifest& before = *earlier.back();
  Manifest after;
  std::map<Source, const ListedController*> listed;
  for (const ListedController& each : inventory.controllers) {
    after.put({each.policy});
    listed[each.policy.source] = &each;
  }
  for (const auto& old : before.controllers) {
    for (const std::string& topic : lost_topics(old->policy.source, earlier, after)) {
      std::vector<Source> new_keepers = after.keepers_of(topic);
      std::erase_if(new_keepers,
                    [&](Source each) { return lists(before.keepers_of(topic), each); });
      TRY(check_loss_is_asked(topic, old->policy, listed[old->policy.source], new_keepers,
                              inventory));
    }
  }
  return {};
}

// Name servers ignore case, so both hosts' files would go to one machine.
Result<> check_hosts_differ(const std::vector<std::string>& hosts) {
  std::map<std::string, std::string_view> seen;
  for (const std::string& host : hosts) {
    std::string lower = host;
    for (char& c : lower) c = char(std::tolower(uint8_t(c)));
    if (const auto [first, is_new] = seen.emplace(lower, host); !is_new)
      return fail("`hosts` has {} and {}, which name the same host", first->second, host);
  }
  return {};
}

// The message leaves the key out, since it may be copied to where others read it.
Result<> check_is_public(const NodeKeyBytes& key, std::string_view where) {
  if (could_be_public_key(key)) return {};
  return fail(
      "{} is not a public key, and may be the secret from a key's file. Give the line that "
      "`toruscast key make` has printed. If others have seen that secret, make a new key",
      where);
}

// A key that is in force already passes, so that it cannot hold up a revocation.
Result<> check_new_keys_are_public(const SitePolicy& before, const SitePolicy& after) {
  for (size_t i = 0; i < after.site_keys.size(); ++i) {
    if (!lists(before.site_keys, after.site_keys[i]))
      TRY(check_is_public(after.site_keys[i], fmt::format("key {} of `site_keys`", i + 1)));
  }
  for (const ApprovalPolicy& policy : after.approvals) {
    const auto old = std::ranges::find(before.approvals, policy.topic, &ApprovalPolicy::topic);
    for (const NodeKeyBytes& key : policy.approvers) {
      if (old == before.approvals.end() || !lists(old->approvers, key))
        TRY(check_is_public(key, fmt::format("one of the `approvers` of {}", policy.topic)));
    }
  }
  return {};
}

class Drafter {
 public:
  Drafter(const Inventory& inventory, std::span<const KeyRecord> records,
          std::span<const ManifestPtr> earlier)
      : inventory_(inventory),
        records_(records),
        before_(earlier.empty() ? nullptr : earlier.back().get()),
        listed_hosts_(inventory.hosts.begin(), inventory.hosts.end()) {
    if (before_) hosts_before_ = hosts_of(*before_);
    note_used_keys(earlier);
  }

  Result<ManifestDraft> make() {
    const Config& common = inventory_.common;
    Manifest& manifest = draft_.manifest;
    manifest = {.cluster = common.cluster,
                .topology = {common.epoch, common.shape, inventory_.fault_budget},
                .site = inventory_.site,
                .node_keys = NodeKeys(common.shape.nodes())};
    // A rise cannot be undone, so a newer tool must never make one unasked.
    manifest.site.level =
        inventory_.level.value_or(before_ ? before_->site.level : supported_levels().newest);
    // Another spelling of the same hosts is no change.
    if (hosts_before_ == inventory_.hosts) manifest.site.hosts = before_->site.hosts;
    if (before_ && manifest.site.site_keys.empty()) {
      manifest.site.site_keys = before_->site.site_keys;
      manifest.site.signatures_needed = before_->site.signatures_needed;
    }
    TRY(check_new_keys_are_public(before_ ? before_->site : SitePolicy(), manifest.site));
    TRY(add_node_keys());
    for (const ListedController& listed : inventory_.controllers) TRY(add_controller(listed));
    return std::move(draft_);
  }

 private:
  void note_used_keys(std::span<const ManifestPtr> earlier) {
    NodeKeys previous;
    for (const ManifestPtr& version : earlier) {
      for (NodeId node; node.value < version->node_keys.size(); ++node) {
        const NodeKeyBytes& key = version->node_keys[node];
        if (node.value >= previous.size() || previous[node] != key) used_node_keys_.insert(key);
      }
      previous = version->node_keys;
      for (const auto& record : version->controllers) {
        used_signing_keys_.insert(record->policy.signing_key);
        for (const auto& old : record->pre_manifest.signing_keys)
          used_signing_keys_.insert(old.public_key);
      }
    }
  }

  Result<> add_node_keys() {
    std::map<std::string_view, NodeKeyBytes> kept;  // by host, since the ids may change
    for (NodeId node; node.value < hosts_before_.size(); ++node)
      kept[hosts_before_[node.value]] = before_->node_keys[node];
    std::set<NodeKeyBytes> of_renamed;  // or of hosts that have left
    for (const auto& [host, key] : kept) {
      if (!listed_hosts_.contains(host)) of_renamed.insert(key);
    }
    std::map<NodeKeyBytes, std::string_view> offered;
    for (NodeId node; node.value < inventory_.hosts.size(); ++node) {
      const std::string& host = inventory_.hosts[node.value];
      std::optional<NodeKeyBytes> key = records_[node.value].node;
      if (key && !offered.emplace(*key, host).second) {
        return fail("keys/{}.toml and keys/{}.toml have the same node key; make one on each host",
                    offered[*key], host);
      }
      if (key && !kept.contains(host) && of_renamed.contains(*key)) kept[host] = *key;
      if (!key || used_node_keys_.contains(*key)) {
        key = kept.contains(host) ? kept[host] : new_node_key(node);
      } else {
        TRY(check_is_public(*key, fmt::format("`node` in keys/{}.toml", host)));
      }
      draft_.manifest.node_keys.set(node, *key);
    }
    return {};
  }

  NodeKeyBytes new_node_key(NodeId node) {
    const NodeKeyPair pair = generate_node_key();
    draft_.new_keys.push_back({.node = node, .secret = pair.secret_key});
    return parse_node_key(pair.public_key).value();
  }

  // A source that moves to another host gets a new key there, so no secret need move with it.
  std::string signing_key_for(const ControllerPolicy& policy) {
    const std::string& offered = records_[policy.node.value].signing;
    if (!offered.empty() && used_signing_keys_.insert(offered).second) return offered;
    const ControllerRecord* old = before_ ? before_->controller(policy.source) : nullptr;
    if (old) {
      const std::string& old_host = hosts_before_[old->policy.node.value];
      const bool is_renamed = !listed_hosts_.contains(old_host) && !offered.empty() &&
                              offered == old->policy.signing_key;
      if (is_renamed || old_host == inventory_.hosts[policy.node.value])
        return old->policy.signing_key;
    }
    const SigningKeyPair pair = generate_signing_key(inventory_.signing_algorithm);
    draft_.new_keys.push_back({policy.node, true, pair.secret_key});
    return pair.public_key;
  }

  Result<> add_controller(const ListedController& listed) {
    ControllerPolicy policy = listed.policy;
    const bool lacks_receipt = policy.earlier_epoch_end == Seq() && !listed.begins_in_this_epoch;
    if (!before_ && lacks_receipt) return needs_receipt(policy.source, inventory_.common.epoch);
    // The manifest keeps these, so that their lines may leave the inventory.
    if (const ControllerRecord* old = before_ ? before_->controller(policy.source) : nullptr) {
      if (lacks_receipt) policy.earlier_epoch_end = old->policy.earlier_epoch_end;
      policy.cancelled_end = std::max(policy.cancelled_end, old->policy.cancelled_end);
    }
    const std::string& offered = records_[policy.node.value].signing;
    if (const auto key = parse_node_key(offered); key && !used_signing_keys_.contains(offered)) {
      TRY(check_is_public(
          *key, fmt::format("`signing` in keys/{}.toml", inventory_.hosts[policy.node.value])));
    }
    policy.signing_key = signing_key_for(policy);
    draft_.manifest.put({.policy = std::move(policy)});
    return {};
  }

  const Inventory& inventory_;
  const std::span<const KeyRecord> records_;
  const Manifest* const before_;  // null for a new cluster
  const std::set<std::string_view> listed_hosts_;
  std::vector<std::string> hosts_before_;
  std::set<NodeKeyBytes> used_node_keys_;
  std::set<std::string> used_signing_keys_;
  ManifestDraft draft_;
};

}  // namespace

Result<ManifestDraft> make_draft(const Inventory& inventory, std::span<const KeyRecord> records,
                                 std::span<const ManifestPtr> earlier) {
  const Manifest* before = earlier.empty() ? nullptr : earlier.back().get();
  for (const ListedController& listed : inventory.controllers)
    TRY(check_not_retired(earlier, listed.policy.source));
  if (before) TRY(check_numbering(*before, inventory));
  if (before) TRY(check_state_is_kept(earlier, inventory));
  // A cluster that has such names already must not need a renumbering before it can revoke.
  if (!before || hosts_of(*before) != inventory.hosts) TRY(check_hosts_differ(inventory.hosts));
  return Drafter(inventory, records, earlier).make();
}

}  // namespace toruscast

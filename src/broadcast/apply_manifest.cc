#include "broadcast/apply_manifest.h"

#include <algorithm>

#include "torus/sentinels.h"

namespace toruscast {
namespace {

// The first version also speaks for the entries from before the manifest, and their generations.
void add_earlier_keys(Controller& controller, const ControllerRecord& record,
                      const VerifierFactory& make_verifier) {
  for (const auto& key : record.pre_manifest.signing_keys) {
    if (key.generation != controller.generation()) continue;
    controller.keys.push_back({.verifier = make_verifier(key.public_key),
                               .last_seq = key.last_seq,
                               .public_key = key.public_key,
                               .last_version = kFirstManifest});
  }
}

void follow_fences(Controller& controller, const ControllerRecord& record, ManifestVersion version,
                   const VerifierFactory& make_verifier) {
  const bool is_first = version == kFirstManifest;
  if (is_first) add_earlier_keys(controller, record, make_verifier);
  while (controller.generation() < record.generation()) {
    const GenerationFence& fence = record.fences[controller.generation().value];
    INVARIANT(fence.last.has_value());
    controller.keys.push_back({.starts_after = fence.last, .first_version = version});
    if (is_first) add_earlier_keys(controller, record, make_verifier);
  }
  auto fence = record.fences.begin();
  for (ControllerKey& key : controller.keys) {
    if (key.starts_after && fence != record.fences.end())
      key.good_state_until = (fence++)->good_state_until;
  }
}

void follow_verdict_on_state(Controller& controller, const Manifest& parent,
                             const ManifestChange& change) {
  auto fences = controller.keys | std::views::reverse |
                std::views::filter([](const auto& key) { return key.starts_after.has_value(); });
  const ControllerRecord* before = parent.controller(controller.source);
  if (!before || fences.empty()) return;
  ControllerKey& fence = fences.front();
  if (before->revocation && fence.good_state_until == Seq())
    fence.unconfirmed_good_seq = before->revocation->good_state_until;
  for (const StreamEnd& end : change.ends) {
    if (end.source == controller.source) fence.findings = end.findings;
  }
  if (std::ranges::count(change.good_state, controller.source, &GoodState::source) > 0) {
    fence.unconfirmed_good_seq = Seq();
    fence.findings = {.true_fingerprint = fence.findings.true_fingerprint};
  }
}

// A controller that is not running has no key, so no entry can name such a version.
void follow_signing_key(Controller& controller, const ControllerRecord& record,
                        ManifestVersion version, const VerifierFactory& make_verifier) {
  const std::string& wanted = record.policy.signing_key;
  const auto present = std::ranges::find_if(controller.keys, [&](const ControllerKey& key) {
    return key.verifier && key.last_version > version;
  });
  if (present != controller.keys.end()) {
    if (record.is_running() && present->public_key == wanted) return;
    present->last_version = version - 1;
  }
  if (!record.is_running()) return;
  controller.terms_since = version;
  controller.keys.push_back(
      {.verifier = make_verifier(wanted), .public_key = wanted, .first_version = version});
}

void follow_topics(Controller& controller, const ControllerRecord& record, ManifestVersion version,
                   const StandbyGroups& groups) {
  static const ControllerPolicy kNoRights;
  const ControllerPolicy& policy = controller.is_removed() ? kNoRights : record.policy;
  std::vector<std::string> all = policy.topics, kept = policy.state_topics, frozen;
  std::ranges::copy(policy.standby_topics, std::back_inserter(kept));
  for (const auto& [topic, group] : groups) {
    if (!group.members.contains(controller.source) || std::ranges::count(kept, topic) > 0) continue;
    std::erase(all, topic);
    // planted: a-removed-owner-takes-its-keys-along
    frozen.push_back(topic);
  }
  controller.set_topics(version, all, kept, frozen);
}

// Its table goes with it, so it counts as revoked by the version in which it lost the topic.
void drop_from_groups(const Controller& dropped, Settings& settings) {
  for (auto& [topic, group] : settings.standby_groups) {
    if (!group.members.contains(dropped.source)) continue;
    ManifestVersion& left_at = group.members[dropped.source].dropped_for;
    if (dropped.right(topic) != TopicRight::kFrozen) {
      left_at = settings.manifest;
    } else if (dropped.topic_changes.contains(topic)) {
      // There is no such change if it has only been given the number of an earlier member.
      left_at = dropped.topic_changes.at(topic).back().version;
    }
  }
}

void follow_node_key(Controller& controller, const ControllerRecord& record, const Manifest* parent,
                     const Manifest& manifest, const VerifierFactory& make_verifier) {
  const auto keys_of = [](const ControllerRecord& each, const Manifest& in) {
    std::vector<NodeKeyBytes> keys{in.node_keys[each.policy.node]};
    if (in.version == kFirstManifest)
      std::ranges::copy(each.pre_manifest.node_keys, std::back_inserter(keys));
    return keys;
  };
  const std::vector<NodeKeyBytes> keys = keys_of(record, manifest);
  if (const ControllerRecord* before = parent ? parent->controller(controller.source) : nullptr) {
    if (keys_of(*before, *parent) == keys) return;
    controller.former_node_keys.push_back(
        {parent->version, std::exchange(controller.node_keys, {})});
  }
  controller.terms_since = manifest.version;
  for (const NodeKeyBytes& key : keys)
    controller.node_keys.push_back(make_verifier(node_key_text(key)));
}

// A host keeps its node key through a renumbering, so the key tells its new id.
void follow_former_host(Controller& controller, const Manifest& parent, const Manifest& manifest) {
  if (!controller.is_removed() || manifest.topology.epoch == parent.topology.epoch) return;
  const std::optional<NodeId> host = controller.host();
  const NodeKeyBytes key = host ? parent.node_keys[*host] : kNoNodeKey;
  controller.is_retired = true;
  controller.former_host.reset();
  for (NodeId node; key != kNoNodeKey && node.value < manifest.node_keys.size(); ++node) {
    if (manifest.node_keys[node] == key) controller.former_host = node;
  }
}

void follow_policy(Controller& controller, const ControllerRecord& record, uint64_t epoch) {
  const ControllerPolicy& policy = record.policy;
  controller.node = policy.node;
  controller.state = record.state;
  controller.rate = policy.rate;
  controller.weight = policy.weight;
  controller.earlier_epoch_end = policy.earlier_epoch_end;
  controller.earlier_epoch_generation = Generation(std::ranges::count_if(
      record.fences, [&](const GenerationFence& fence) { return fence.epoch < epoch; }));
  controller.cancelled_end = policy.cancelled_end;
  controller.resume_after = std::max(policy.earlier_epoch_end, policy.resume_after);
  if (!record.fences.empty()) controller.unused_seqs_after_fence = record.fences.back().unused_seqs;
}

Controller& find_or_add(Settings& settings, const ControllerRecord& record) {
  const Source source = record.policy.source;
  const auto found = std::ranges::find(settings.controllers, source, &Controller::source);
  if (found != settings.controllers.end()) return *found;
  Controller& added = settings.controllers.emplace_back();
  added.source = source;
  added.first_version = settings.manifest;
  for (const auto& [topic, last_seq] : record.pre_manifest.retired_topics) {
    const bool is_known = last_seq != PreManifestRules::RetiredTopic().last_seq;
    added.retired_topics.push_back({topic, is_known ? std::optional(last_seq) : std::nullopt});
  }
  return added;
}

void follow_sentinels(Settings& settings, const Manifest* parent, const Manifest& manifest,
                      const VerifierFactory& make_verifier) {
  const Shape& shape = manifest.topology.shape;
  const bool are_new = !parent || parent->topology.shape != shape;
  if (are_new) {
    settings.sentinels.clear();
    for (const NodeId node : sentinels_of(shape)) settings.sentinels.push_back({.node = node});
    settings.sentinel_quorum = sentinel_quorum(shape);
  }
  for (Sentinel& sentinel : settings.sentinels) {
    const NodeKeyBytes& key = manifest.node_keys[sentinel.node];
    if (are_new || key != parent->node_keys[sentinel.node])
      sentinel.keys = {make_verifier(node_key_text(key))};
  }
}

}  // namespace

std::shared_ptr<const Verifier> real_verifier(const std::string& public_key) {
  return parse_verifier(public_key).value();
}

void apply_manifest(Settings& settings, const ManifestHistory& history, ManifestVersion version,
                    const VerifierFactory& make_verifier) {
  const bool is_first = version == kFirstManifest;
  INVARIANT(is_first ? settings.controllers.empty() : version == settings.manifest + 1);
  const Manifest& manifest = *history.at(version);
  const Manifest* parent = is_first ? nullptr : history.at(version - 1).get();
  settings.manifest = version;
  settings.manifest_digests.push_back(manifest.digest);
  settings.cluster = cluster_id(manifest.cluster);
  settings.shape = manifest.topology.shape;
  settings.epoch = manifest.topology.epoch;
  settings.fault_budget = manifest.topology.fault_budget;
  settings.level = std::max(manifest.site.level, supported_levels().oldest);
  if (manifest.site.level > kFirstLevel && !settings.notes_since) settings.notes_since = version;
  if (manifest.site.level >= kThirdLevel && !settings.third_level_since)
    settings.third_level_since = version;
  settings.site_bytes_per_s = manifest.site.site_bytes_per_s;
  const bool has_new_limits = settings.max_state_keys != manifest.site.max_state_keys ||
                              settings.max_state_value_bytes != manifest.site.max_state_value_bytes;
  settings.max_state_keys = manifest.site.max_state_keys;
  settings.max_state_value_bytes = manifest.site.max_state_value_bytes;
  settings.most_state_keys_ever = std::max(settings.most_state_keys_ever, settings.max_state_keys);
  settings.most_state_value_bytes_ever =
      std::max(settings.most_state_value_bytes_ever, settings.max_state_value_bytes);
  follow_sentinels(settings, parent, manifest, make_verifier);
  follow_standby_groups(settings.standby_groups, parent, manifest);
  const bool has_new_approvers = settings.approved_topics.follow(manifest);

  // Only a renumbering at level 1 drops a controller, and no node runs then.
  for (const Controller& each : settings.controllers) {
    if (!manifest.controller(each.source)) drop_from_groups(each, settings);
  }
  std::erase_if(settings.controllers,
                [&](const Controller& each) { return !manifest.controller(each.source); });
  for (const auto& record : manifest.controllers) {
    Controller& controller = find_or_add(settings, *record);
    if (controller.first_version == version || controller.generation() != record->generation() ||
        (record->is_running() && !controller.is_running())) {
      controller.restarted_at = version;
    }
    const bool has_new_formats =
        settings.notes_since == version || settings.third_level_since == version;
    if (has_new_limits || has_new_formats || has_new_approvers) controller.terms_since = version;
    if (parent) follow_former_host(controller, *parent, manifest);
    follow_policy(controller, *record, settings.epoch);
    follow_topics(controller, *record, version, settings.standby_groups);
    follow_fences(controller, *record, version, make_verifier);
    if (parent) follow_verdict_on_state(controller, *parent, *history.change_to(version));
    follow_signing_key(controller, *record, version, make_verifier);
    follow_node_key(controller, *record, parent, manifest, make_verifier);
  }
  settings.index_controllers();
}

}  // namespace toruscast

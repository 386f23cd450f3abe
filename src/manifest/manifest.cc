#include "manifest/manifest.h"

#include <set>

#include "manifest/encoding.h"
#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

Source source_of(const std::shared_ptr<const ControllerRecord>& record) {
  return record->policy.source;
}

// The same key may be spelt with white space, and with any exchange key after its comma.
std::string bare_key(std::string_view public_key) {
  std::string bare(public_key.substr(0, public_key.find(',')));
  std::erase_if(bare, [](char c) { return c <= ' '; });
  return bare;
}

template <class T>
bool has_duplicates(std::vector<T> items) {
  std::ranges::sort(items);
  return std::ranges::adjacent_find(items) != items.end();
}

Result<> check_range(std::string_view name, uint64_t value, uint64_t least, uint64_t most) {
  if (value >= least && value <= most) return {};
  return fail("`{}` must be from {} to {}, and not {}", name, least, most, value);
}

Result<> check_topology(const Topology& topology) {
  const Shape& shape = topology.shape;
  if (shape.links() == 0) return fail("a torus of one node has no trees; choose a larger shape");
  if (topology.fault_budget > shape.max_fault_budget()) {
    return fail(
        "{} has {} trees, which cannot outvote {} faults; set the fault budget to {} or less",
        shape.to_string(), shape.links(), topology.fault_budget, shape.max_fault_budget());
  }
  return check_range("epoch", topology.epoch, 1, INT64_MAX);
}

Result<> check_site(const SitePolicy& site) {
  if (site.level < kFirstLevel) return fail("`level` must be at least {}", kFirstLevel);
  if (site.site_keys.empty() || site.site_keys.size() > kMaxSiteKeys) {
    return fail("there must be 1 to {} site keys, and not {}", kMaxSiteKeys, site.site_keys.size());
  }
  if (has_duplicates(site.site_keys)) return fail("a site key is listed twice; remove one");
  TRY(check_range("signatures_needed", site.signatures_needed, 1, site.site_keys.size()));
  TRY(check_range("site_bytes_per_s", site.site_bytes_per_s, 1, SourceRate::kUnlimited));
  TRY(check_range("max_state_keys", site.max_state_keys, 1, kMostStateKeys));
  return check_range("max_state_value_bytes", site.max_state_value_bytes, MiB, INT64_MAX);
}

Result<> check_topics(const ControllerPolicy& policy) {
  for (const std::string& topic : policy.topics) {
    if (topic.empty() || topic.size() > kMaxTopicBytes) {
      return fail("`topics` must each have 1 to {} bytes", kMaxTopicBytes);
    }
    if (topic == kEndOfEpochTopic || topic == kManifestTopic) {
      return fail("the topic {} is reserved; remove it from `topics`", topic);
    }
  }
  const auto is_its_own = [&](auto& topic) { return std::ranges::count(policy.topics, topic) > 0; };
  if (policy.state_topics.size() > kMaxStateTopics ||
      !std::ranges::all_of(policy.state_topics, is_its_own)) {
    return fail("`state_topics` must be at most {} of its topics", kMaxStateTopics);
  }
  if (has_duplicates(policy.state_topics)) return fail("`state_topics` lists a topic twice");
  std::vector<std::string> kept = policy.state_topics;
  std::ranges::copy(policy.standby_topics, std::back_inserter(kept));
  if (kept.size() > kMaxStateTopics || !std::ranges::all_of(kept, is_its_own) ||
      has_duplicates(kept)) {
    return fail("`state_topics` and `standby_topics` together must be at most {} of its topics",
                kMaxStateTopics);
  }
  return {};
}

std::vector<Source> listing(const Manifest& manifest, std::string_view topic,
                            std::vector<std::string> ControllerPolicy::*list) {
  std::vector<Source> sources;
  for (const auto& record : manifest.controllers) {
    if (record->state != ControllerState::kRemoved &&
        std::ranges::count(record->policy.*list, topic) > 0) {
      sources.push_back(record->policy.source);
    }
  }
  return sources;
}

Result<> check_standbys(const Manifest& manifest, std::string_view topic) {
  const size_t standbys = manifest.standbys_of(topic).size();
  const size_t keepers = std::min<size_t>(manifest.keepers_of(topic).size(), 1);
  if (standbys == 0 ||
      listing(manifest, topic, &ControllerPolicy::topics).size() <= standbys + keepers) {
    return {};
  }
  return fail(
      "the topic {} has a standby, and so one owner at a time. List it in one controller's "
      "`state_topics`, and for every other in `standby_topics` or not at all",
      topic);
}

Result<> check_approval_policy(const ApprovalPolicy& policy, const Manifest& manifest) {
  const std::string& topic = policy.topic;
  if (manifest.site.level < kThirdLevel)
    return fail("approvals need `level = {}`; see upgrades.md", kThirdLevel);
  if (topic.empty() || topic.size() > kMaxTopicBytes || topic == kEndOfEpochTopic ||
      topic == kManifestTopic)
    return fail("the topic {:?} cannot have approvers", topic);
  if (policy.approvers.size() > kMaxApprovers || has_duplicates(policy.approvers))
    return fail("{} may have at most {} approvers, each listed once", topic, kMaxApprovers);
  TRY(check_range("needed", policy.needed, 1,
                  std::min(policy.approvers.size(), kMaxApprovalsNeeded)));
  if (listing(manifest, topic, &ControllerPolicy::topics).size() >
      manifest.keepers_of(topic).size() + manifest.standbys_of(topic).size()) {
    return fail(
        "{} needs approvals, so each controller that has it must list it in `state_topics` or "
        "`standby_topics`",
        topic);
  }
  return {};
}

// The root of a topic's approvals takes about the room of another topic in each stamp.
Result<> check_approvals(const Manifest& manifest) {
  const std::vector<ApprovalPolicy>& policies = manifest.site.approvals;
  if (std::ranges::adjacent_find(policies, std::greater_equal(), &ApprovalPolicy::topic) !=
      policies.end())
    return fail("list the approvers of each topic once");
  for (const ApprovalPolicy& policy : policies) TRY(check_approval_policy(policy, manifest));
  for (const auto& record : manifest.controllers) {
    const ControllerPolicy& its = record->policy;
    const size_t approved = std::ranges::count_if(policies, [&](const ApprovalPolicy& policy) {
      return std::ranges::count(its.topics, policy.topic) > 0;
    });
    if (record->state == ControllerState::kRemoved ||
        its.state_topics.size() + its.standby_topics.size() + approved <= kMaxStateTopics)
      continue;
    return fail("controller {} may keep {} topics, where one that needs approvals counts twice",
                its.node, kMaxStateTopics);
  }
  return {};
}

// A removed controller that is being revoked has no topics, and its fence removes it again. From
// the second level on, its host may run another meanwhile.
bool holds_its_node(const ControllerRecord& record, Level level) {
  const bool only_awaits_fence =
      record.revocation && record.policy.topics.empty() && record.policy.signing_key.empty();
  return record.state != ControllerState::kRemoved && !(only_awaits_fence && level > kFirstLevel);
}

Result<> check_signing_key(const std::string& public_key) {
  if (const auto key = parse_verifier(public_key); !key) return fail("a key is {}", key.error());
  return {};
}

Result<> check_past(const ControllerRecord& record) {
  // The generation after the last fence must fit its 16 bits, also that of one yet to be set.
  if (record.fences.size() + record.revocation.has_value() > UINT16_MAX) {
    return fail("it has been revoked too often; give its topics to a new source");
  }
  Index reached;
  for (const GenerationFence& fence : record.fences) {
    TRY(check_range("unused_seqs", fence.unused_seqs, 0, kMostUnusedSeqs));
    if (!fence.last) continue;
    if (fence.last->index < reached) return fail("a fence lies below an earlier one");
    reached = fence.last->index;
  }
  for (const PreManifestRules::SigningKey& key : record.pre_manifest.signing_keys) {
    TRY(check_signing_key(key.public_key));
    if (key.generation > record.generation()) return fail("a key is of no generation");
  }
  return {};
}

Result<> check_controller(const ControllerRecord& record) {
  const ControllerPolicy& policy = record.policy;
  constexpr uint64_t kUnlimited = SourceRate::kUnlimited;
  TRY(check_topics(policy));
  TRY(check_range("max_bytes_per_s", policy.rate.bytes_per_s, SourceRate::kMinBytesPerS,
                  kUnlimited));
  TRY(check_range("max_entries_per_s", policy.rate.entries_per_s, SourceRate::kMinEntriesPerS,
                  kUnlimited));
  TRY(check_range("guaranteed_bytes_per_s", policy.rate.guaranteed_bytes_per_s, 1, kUnlimited));
  TRY(check_range("weight", policy.weight, 1, kMostWeight));
  if (!policy.signing_key.empty()) {
    TRY(check_signing_key(policy.signing_key));
  } else if (record.is_running()) {
    return fail("it has no signing key");
  }
  if (record.revocation.has_value() != (record.state == ControllerState::kStopping)) {
    return fail("only a revocation can make it stop");
  }
  if (record.revocation) {
    TRY(check_range("unused_seqs", record.revocation->unused_seqs, 0, kMostUnusedSeqs));
  }
  return check_past(record);
}

}  // namespace

const ControllerRecord* Manifest::controller(Source source) const {
  const auto found = std::ranges::lower_bound(controllers, source, {}, source_of);
  return found != controllers.end() && source_of(*found) == source ? found->get() : nullptr;
}

const ControllerRecord* Manifest::running_on(NodeId node) const {
  const auto found = std::ranges::find_if(controllers, [&](const auto& record) {
    return record->is_running() && record->policy.node == node;
  });
  return found == controllers.end() ? nullptr : found->get();
}

std::vector<Source> Manifest::keepers_of(std::string_view topic) const {
  return listing(*this, topic, &ControllerPolicy::state_topics);
}

std::vector<Source> Manifest::standbys_of(std::string_view topic) const {
  return listing(*this, topic, &ControllerPolicy::standby_topics);
}

void Manifest::put(ControllerRecord record) {
  const Source source = record.policy.source;
  auto place = std::ranges::lower_bound(controllers, source, {}, source_of);
  if (place == controllers.end() || source_of(*place) != source) place = controllers.emplace(place);
  *place = std::make_shared<const ControllerRecord>(std::move(record));
}

bool Manifest::awaits_fence() const {
  return std::ranges::any_of(
      controllers, [](const auto& record) { return record->state == ControllerState::kStopping; });
}

bool Manifest::has_revoked(std::string_view public_key) const {
  const std::string bare = bare_key(public_key);
  return std::ranges::any_of(controllers, [&](const auto& record) {
    return std::ranges::count(record->revoked_keys, bare, bare_key) > 0;
  });
}

Result<> check_manifest(const Manifest& manifest) {
  if (manifest.cluster.empty()) return fail("the cluster has no name");
  TRY(check_topology(manifest.topology));
  TRY(check_site(manifest.site));
  const Shape& shape = manifest.topology.shape;
  if (manifest.node_keys.size() != shape.nodes()) {
    return fail("there are {} node keys for {} nodes", manifest.node_keys.size(), shape.nodes());
  }
  if (std::ranges::adjacent_find(manifest.controllers, std::greater_equal(), source_of) !=
      manifest.controllers.end()) {
    return fail("the controllers must be listed once each, by rising source");
  }
  std::set<NodeId> taken;
  for (const auto& record : manifest.controllers) {
    const NodeId node = record->policy.node;
    if (node.value >= shape.nodes()) {
      return fail("controller {} is not a node of {}", node, shape.to_string());
    }
    if (holds_its_node(*record, manifest.site.level) && !taken.insert(node).second) {
      return fail("controller {} is listed twice; remove one", node);
    }
    if (const Result<> good = check_controller(*record); !good) {
      return fail("controller {}: {}", node, good.error());
    }
    for (const std::string& topic : record->policy.standby_topics)
      TRY(check_standbys(manifest, topic));
  }
  return check_approvals(manifest);
}

Result<ManifestPtr> first_manifest(Manifest draft) {
  TRY(check_level_is_known(draft.site.level));
  std::ranges::stable_sort(draft.controllers, {}, source_of);
  TRY(check_manifest(draft));
  for (const auto& record : draft.controllers) {
    const auto is_blank = [](const GenerationFence& fence) { return !fence.last; };
    if (record->revocation || std::ranges::any_of(record->fences, is_blank)) {
      return fail("controller {} is revoked, and lacks its fence", record->policy.node);
    }
  }
  draft.version = kFirstManifest;
  draft.digest = sha256(encode_manifest(draft));
  return std::make_shared<const Manifest>(std::move(draft));
}

}  // namespace toruscast

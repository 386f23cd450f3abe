// Finds the change that leads to a wanted manifest, and puts a change into words.
#include <set>

#include "manifest/change.h"
#include "manifest/lost_topics.h"

namespace toruscast {
namespace {

class Description {
 public:
  explicit Description(std::span<const std::string> hosts) : hosts_(hosts) {}

  std::string name_of(NodeId node) const {
    return node.value < hosts_.size() ? hosts_[node.value] : fmt::format("node {}", node);
  }
  template <class... Args>
  void say(fmt::format_string<Args...> format, Args&&... args) {
    lines_.push_back(subject_ + fmt::format(format, std::forward<Args>(args)...));
  }
  template <class T>
  void compare(std::string_view name, const T& before, const T& after) {
    if (before != after) say("change {} from {} to {}", name, before, after);
  }
  void turn_to(const ControllerPolicy& policy) {
    subject_ = fmt::format("source {} on {}: ", policy.source, name_of(policy.node));
  }
  std::vector<std::string> take() { return std::move(lines_); }

 private:
  std::span<const std::string> hosts_;
  std::string subject_;
  std::vector<std::string> lines_;
};

template <class T>
std::vector<T> only_in(std::vector<T> these, const std::vector<T>& not_in) {
  const std::set<T> others(not_in.begin(), not_in.end());
  std::erase_if(these, [&](const T& item) { return others.contains(item); });
  return these;
}

void describe(Description& out, const Topology& before, const Topology& after) {
  out.compare("epoch", before.epoch, after.epoch);
  out.compare("shape", before.shape.to_string(), after.shape.to_string());
  out.compare("fault_budget", before.fault_budget, after.fault_budget);
}

ApprovalPolicy policy_of(const std::string& topic, const SitePolicy& site) {
  const auto found = std::ranges::find(site.approvals, topic, &ApprovalPolicy::topic);
  return found == site.approvals.end() ? ApprovalPolicy() : *found;
}

void describe(Description& out, const ApprovalPolicy& before, const ApprovalPolicy& after) {
  if (before.needed == 0) {
    out.say("require {} approvals for the topic {}, and WITHHOLD its values until they have them",
            after.needed, after.topic);
  } else {
    out.compare("the approvals needed for " + after.topic, before.needed, after.needed);
  }
  for (const NodeKeyBytes& key : only_in(after.approvers, before.approvers))
    out.say("let {} approve the topic {}", node_key_text(key), after.topic);
  for (const NodeKeyBytes& key : only_in(before.approvers, after.approvers))
    out.say("no longer let {} approve the topic {}", node_key_text(key), after.topic);
}

void describe(Description& out, const SitePolicy& before, const SitePolicy& after) {
  out.compare("hosts", '"' + before.hosts + '"', '"' + after.hosts + '"');
  out.compare("level", before.level, after.level);
  for (const NodeKeyBytes& key : only_in(after.site_keys, before.site_keys)) {
    out.say("add the site key {}", node_key_text(key));
  }
  for (const NodeKeyBytes& key : only_in(before.site_keys, after.site_keys)) {
    out.say("remove the site key {}", node_key_text(key));
  }
  out.compare("signatures_needed", before.signatures_needed, after.signatures_needed);
  out.compare("site_bytes_per_s", before.site_bytes_per_s, after.site_bytes_per_s);
  out.compare("max_state_keys", before.max_state_keys, after.max_state_keys);
  out.compare("max_state_value_bytes", before.max_state_value_bytes, after.max_state_value_bytes);
  for (const ApprovalPolicy& policy : after.approvals)
    describe(out, policy_of(policy.topic, before), policy);
  for (const ApprovalPolicy& policy : before.approvals) {
    if (policy_of(policy.topic, after).needed == 0)
      out.say("STOP requiring approvals for the topic {}", policy.topic);
  }
}

void describe(Description& out, const ControllerPolicy& before, const ControllerPolicy& after,
              const std::vector<std::string>& lost) {
  for (const auto& topic : only_in(after.topics, before.topics)) out.say("add the topic {}", topic);
  for (const auto& topic : only_in(after.state_topics, before.state_topics)) {
    out.say("keep state for the topic {}", topic);
  }
  for (const auto& topic : only_in(before.topics, after.topics)) {
    out.say("retire the topic {}", topic);
  }
  for (const auto& topic : only_in(after.standby_topics, before.standby_topics)) {
    out.say("stand by for the topic {}", topic);
  }
  for (const auto& topic : only_in(before.standby_topics, after.standby_topics)) {
    out.say("no longer stand by for the topic {}", topic);
  }
  for (const auto& topic : lost) {
    out.say("DELETE the state of the topic {} on every node", topic);
  }
  out.compare("max_bytes_per_s", before.rate.bytes_per_s, after.rate.bytes_per_s);
  out.compare("max_entries_per_s", before.rate.entries_per_s, after.rate.entries_per_s);
  out.compare("guaranteed_bytes_per_s", before.rate.guaranteed_bytes_per_s,
              after.rate.guaranteed_bytes_per_s);
  out.compare("weight", before.weight, after.weight);
  if (after.signing_key != before.signing_key && !after.signing_key.empty()) {
    out.say("use the signing key {}", after.signing_key);
  }
  out.compare("resume_after", before.resume_after, after.resume_after);
  out.compare("the seq of its receipt", before.earlier_epoch_end, after.earlier_epoch_end);
  out.compare("cancelled_end", before.cancelled_end, after.cancelled_end);
}

void describe(Description& out, const Revocation& revocation) {
  out.say("REVOKE the controller and both its keys, and leave out {} seqs after its fence",
          revocation.unused_seqs);
  if (revocation.good_state_until == Seq()) {
    out.say("withhold all its state");
  } else {
    out.say("keep its state up to seq {} in force, if the sentinels find that sound",
            revocation.good_state_until);
  }
}

// The topics that lose that controller's record of approvals if `after` lists it. A removed
// controller's record counts until it is added again.
std::vector<std::string> topics_losing_approvals(Source source,
                                                 std::span<const ManifestPtr> versions,
                                                 const Manifest& after) {
  const auto is_listed_in = [source](const ManifestPtr& version) {
    const ControllerRecord* record = version->controller(source);
    return record && record->state != ControllerState::kRemoved;
  };
  size_t listed = versions.size();
  while (listed > 0 && !is_listed_in(versions[listed - 1])) --listed;
  if (listed == 0) return {};
  std::vector<std::string> topics = lost_topics(
      source, versions.first(listed), listed < versions.size() ? *versions[listed] : after);
  std::erase_if(topics, [&](const std::string& topic) {
    return policy_of(topic, after.site).needed == 0 ||
           only_in(after.keepers_of(topic), {source}).empty();
  });
  return topics;
}

// A renumbering gives a running controller's neighbours logs with every stream, and the trees that
// begin at its node start from them.
std::optional<NodeId> choose_root_of_removed(const Manifest& parent, const Manifest& wanted) {
  const auto is_removed = [](const auto& each) { return each->state == ControllerState::kRemoved; };
  const auto running = std::ranges::find_if(wanted.controllers, &ControllerRecord::is_running);
  if (wanted.topology.epoch == parent.topology.epoch || running == wanted.controllers.end() ||
      std::ranges::none_of(parent.controllers, is_removed)) {
    return std::nullopt;
  }
  return (*running)->policy.node;
}

}  // namespace

ManifestChange diff(const Manifest& parent, const Manifest& wanted,
                    std::vector<Revocation> revoked) {
  ManifestChange change = change_after(parent);
  change.revoked = std::move(revoked);
  // The rest is compared with what the revocations leave. A wrong one is refused with the whole.
  ManifestChange revocations = change;
  for (const Revocation& each : change.revoked) {
    // One that stays removed may have left its node to another.
    const ControllerRecord* old = parent.controller(each.source);
    if (old && old->state == ControllerState::kRemoved && !wanted.controller(each.source))
      revocations.removed.push_back(each.source);
  }
  const Result<ManifestPtr> after_revocations = preview_change(parent, revocations);
  const Manifest& base = after_revocations ? **after_revocations : parent;

  if (wanted.topology != base.topology) change.topology = wanted.topology;
  if (wanted.site != base.site) change.site = wanted.site;
  // The site's files go on naming a revoked key until the host has made a new one.
  const bool keeps_keys = wanted.topology.shape == base.topology.shape;
  for (NodeId node; node.value < wanted.node_keys.size(); ++node) {
    NodeKeyBytes key = wanted.node_keys[node];
    if (base.has_revoked(node_key_text(key))) key = kNoNodeKey;
    if (key != (keeps_keys ? base.node_keys[node] : kNoNodeKey)) {
      change.node_keys.emplace_back(node, key);
    }
  }
  std::set<Source> listed;
  for (const auto& record : wanted.controllers) {
    if (record->state == ControllerState::kRemoved) continue;
    ControllerPolicy policy = record->policy;
    listed.insert(policy.source);
    if (base.has_revoked(policy.signing_key)) policy.signing_key.clear();
    const ControllerRecord* old = base.controller(policy.source);
    if (!old || old->state == ControllerState::kRemoved || old->policy != policy) {
      change.controllers.push_back(std::move(policy));
    }
  }
  for (const auto& record : base.controllers) {
    if (record->state != ControllerState::kRemoved && !listed.contains(record->policy.source)) {
      change.removed.push_back(record->policy.source);
    }
  }
  change.root_of_removed = choose_root_of_removed(base, wanted);
  return change;
}

std::vector<std::string> describe_change(std::span<const ManifestPtr> versions,
                                         const ManifestChange& change,
                                         std::span<const std::string> hosts) {
  const Manifest& parent = *versions.back();
  Manifest after{.site = change.site.value_or(parent.site), .controllers = parent.controllers};
  for (const Source source : change.removed) after.put({{source}});
  for (const ControllerPolicy& policy : change.controllers) after.put({policy});
  Description out(hosts);
  const auto turn_to = [&](Source source) {
    const ControllerRecord* record = parent.controller(source);
    out.turn_to(record ? record->policy : ControllerPolicy{source, NodeId(source.value)});
  };
  if (change.topology) describe(out, parent.topology, *change.topology);
  if (change.site) describe(out, parent.site, *change.site);
  if (change.root_of_removed) out.say("keep the streams of the removed controllers");
  for (const auto& [node, key] : change.node_keys) {
    if (key == kNoNodeKey) {
      out.say("{}: take away its key, and so its links", out.name_of(node));
    } else {
      out.say("{}: use the node key {}", out.name_of(node), node_key_text(key));
    }
  }
  for (const Revocation& revocation : change.revoked) {
    turn_to(revocation.source);
    describe(out, revocation);
  }
  for (const Source source : change.removed) {
    turn_to(source);
    out.say("REMOVE the controller{}",
            lost_topics(source, versions, after).empty() ? "" : ", and its state with it");
  }
  for (const ControllerPolicy& policy : change.controllers) {
    const ControllerRecord* old = parent.controller(policy.source);
    const bool is_new = !old || old->state == ControllerState::kRemoved;
    out.turn_to(policy);
    if (is_new) out.say("add the controller");
    if (old) out.compare("node", old->policy.node, policy.node);
    const ControllerPolicy before = is_new ? ControllerPolicy() : old->policy;
    describe(out, before, policy, lost_topics(policy.source, versions, after));
    for (const std::string& topic : topics_losing_approvals(policy.source, versions, after)) {
      out.say(
          "forget its approvals of the topic {}, and so WITHHOLD the other keepers' values that "
          "are older than its last change there, until each is approved and published again",
          topic);
    }
  }
  for (const GoodState& good : change.good_state) {
    turn_to(good.source);
    if (good.receipt.empty()) {
      out.say("withhold all its state from before the fence");
    } else {
      out.say("keep its earlier state in force, by the receipt {}", good.receipt);
    }
  }
  for (const StreamEnd& end : change.ends) {
    turn_to(end.source);
    out.say("void all that its revoked keys signed after entry {}", to_string(end.last));
  }
  return out.take();
}

}  // namespace toruscast

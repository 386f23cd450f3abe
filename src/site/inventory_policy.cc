#include "site/inventory_policy.h"

#include <algorithm>

#include "config/parts.h"
#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

void read_fault_budget(Section& top, Inventory& inventory) {
  const Shape& shape = inventory.common.shape;
  inventory.fault_budget =
      top.has("fault_budget") ? top.number("fault_budget") : shape.max_fault_budget();
  if (inventory.fault_budget <= shape.max_fault_budget()) return;
  top.reject("fault_budget",
             fmt::format("can be at most {}, with the {} links of shape {}; lower or remove it",
                         shape.max_fault_budget(), shape.links(), shape.to_string()));
}

void read_site_keys(Section& top, SitePolicy& site) {
  if (!top.has("site_keys") && !top.has("signatures_needed")) return;
  for (const std::string& text : top.texts("site_keys")) {
    const Result<NodeKeyBytes> key = parse_node_key(text);
    if (!key) top.reject("site_keys", "must each be what `toruscast key make site` has printed");
    site.site_keys.push_back(key.value_or(kNoNodeKey));
  }
  // Neither one nor all would be a safe default for several keys.
  if (top.has("signatures_needed") || site.site_keys.size() > 1)
    site.signatures_needed = top.number("signatures_needed", 1, site.site_keys.size());
}

void read_limits(Section& top, SitePolicy& site) {
  if (top.has("max_state_value_bytes"))
    site.max_state_value_bytes = top.number("max_state_value_bytes", MiB);
  if (top.has("max_state_keys"))
    site.max_state_keys = top.number("max_state_keys", 1, kMostStateKeys);
  if (top.has("site_bytes_per_s")) {
    site.site_bytes_per_s =
        top.number("site_bytes_per_s", SourceRate::kMinBytesPerS, SourceRate::kUnlimited);
  }
}

void read_level(Section& top, Inventory& inventory) {
  if (!top.has("level")) return;
  inventory.level = Level(top.number("level", kFirstLevel.value, UINT32_MAX));
  if (check_level_is_known(*inventory.level)) return;
  top.reject("level", fmt::format("can be at most {} with release {}; use a newer `toruscast`",
                                  supported_levels().newest, release()));
}

void read_rate(Section& section, SourceRate& rate) {
  const auto read = [&](std::string_view key, uint64_t least, uint64_t& value) {
    if (section.has(key)) value = section.number(key, least, SourceRate::kUnlimited);
  };
  read("max_bytes_per_s", SourceRate::kMinBytesPerS, rate.bytes_per_s);
  read("max_entries_per_s", SourceRate::kMinEntriesPerS, rate.entries_per_s);
  read("guaranteed_bytes_per_s", 1, rate.guaranteed_bytes_per_s);
}

bool has_items(Section& section, std::string_view key) {
  return section.has(key) && !section.is_empty_list(key);
}

void read_topics(Section& section, ControllerPolicy& policy) {
  if (section.has("topics") ||
      !(section.has("retired_topics") || has_items(section, "standby_topics")))
    policy.topics = section.texts("topics");
  if (has_items(section, "standby_topics")) {
    for (const std::string& topic : section.texts("standby_topics")) {
      for (auto* list : {&policy.standby_topics, &policy.topics}) {
        if (std::ranges::count(*list, topic) == 0) list->push_back(topic);
      }
    }
  }
  for (const std::string& topic : policy.topics) {
    if (topic == kEndOfEpochTopic || topic == kManifestTopic)
      section.reject("topics", fmt::format("has {}, which is reserved", topic));
    if (!topic.empty() && topic.size() <= kMaxTopicBytes) continue;
    section.reject("topics", fmt::format("must each have 1 to {} bytes", kMaxTopicBytes));
  }
  if (!has_items(section, "state_topics")) return;
  for (std::string& topic : section.texts("state_topics")) {
    if (std::ranges::count(policy.state_topics, topic) > 0) continue;
    if (std::ranges::count(policy.topics, topic) == 0) {
      return section.reject("state_topics",
                            fmt::format("has {}; add that to its `topics` too", topic));
    }
    if (policy.state_topics.size() == kMaxStateTopics) {
      return section.reject("state_topics",
                            fmt::format("must be at most {} of its topics", kMaxStateTopics));
    }
    std::erase(policy.standby_topics, topic);  // It may take the topic back anyway.
    policy.state_topics.push_back(std::move(topic));
  }
}

void read_dropped_state(Section& section, ListedController& listed) {
  listed.drops_all_state = section.is_empty_list("state_topics");
  if (!has_items(section, "drop_state_topics")) return;
  listed.drop_state_topics = section.texts("drop_state_topics");
  for (const std::string& topic : listed.drop_state_topics) {
    if (std::ranges::count(listed.policy.state_topics, topic) > 0)
      section.reject("drop_state_topics", "names one of `state_topics`; remove it from one list");
  }
}

void read_receipt(Section& section, const Config& common, ListedController& listed) {
  ControllerPolicy& policy = listed.policy;
  if (section.has("cancelled_end")) policy.cancelled_end = Seq(section.number("cancelled_end"));
  if (section.has("resume_after")) policy.resume_after = Seq(section.number("resume_after"));
  const uint64_t first_epoch =
      section.has("first_epoch") ? section.number("first_epoch", 1, common.epoch) : 1;
  listed.begins_in_this_epoch = !section.has("receipt") && first_epoch == common.epoch;
  if (!section.has("receipt")) return;
  const std::optional<Seq> end = toruscast::read_receipt(
      section.text("receipt"), cluster_id(common.cluster), policy.source, common.epoch - 1);
  policy.earlier_epoch_end = end.value_or(Seq());
  if (common.epoch == 1) {
    section.reject("receipt", "has no meaning in epoch 1; remove it, or raise `epoch`");
  } else if (!end) {
    section.reject(
        "receipt",
        fmt::format("is wrong: source {} needs the `receipt` that `toruscast end-epoch` has "
                    "printed on its controller in epoch {}",
                    policy.source, common.epoch - 1));
  }
}

void read_past(Section& section, ListedController& listed, std::set<std::string>& obsolete_keys) {
  for (const char* key : {"retired_topics", "drop_state_at_entry", "former_node_keys",
                          "unused_seqs_after_fence", "cancelled_in_epoch"}) {
    if (section.has(key)) obsolete_keys.insert(key);
  }
  for (Section& table : section.tables_if_any("retired_topics")) {
    auto& retired = listed.pre_manifest.retired_topics.emplace_back();
    retired.topic = table.text("topic");
    if (table.has("last_seq")) retired.last_seq = Seq(table.number("last_seq"));
    if (std::ranges::count(listed.policy.topics, retired.topic) > 0)
      table.reject("topic", "is still in `topics`; remove it from one of the two");
  }
  if (section.has("unused_seqs_after_fence"))
    listed.unused_seqs_after_fence = section.number("unused_seqs_after_fence", 0, kMostUnusedSeqs);
  if (!section.has("former_node_keys")) return;
  for (const std::string& text : section.texts("former_node_keys")) {
    const Result<NodeKeyBytes> key = parse_node_key(text);
    if (!key) section.reject("former_node_keys", "is wrong: " + key.error());
    listed.pre_manifest.node_keys.push_back(key.value_or(kNoNodeKey));
  }
}

void read_controller(Section& section, Inventory& inventory) {
  const Result<NodeId> node = inventory.find(section.text("host"));
  if (!node) section.reject("host", "must be one of `hosts`");
  ListedController listed;
  ControllerPolicy& policy = listed.policy;
  policy.node = node.value_or(NodeId());
  policy.source =
      Source(section.has("source") ? section.number("source", 0, UINT32_MAX) : policy.node.value);
  read_topics(section, policy);
  read_dropped_state(section, listed);
  read_rate(section, policy.rate);
  if (section.has("weight")) policy.weight = section.number("weight", 1, kMostWeight);
  read_receipt(section, inventory.common, listed);
  read_past(section, listed, inventory.obsolete_keys);
  for (const ListedController& earlier : inventory.controllers) {
    if (earlier.policy.node != policy.node && earlier.policy.source != policy.source) continue;
    section.reject("host", "repeats an earlier controller's host or source; list each once");
  }
  inventory.controllers.push_back(std::move(listed));
}

void reject_commas(Section& section, std::string_view key, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (name.find(',') == name.npos) continue;
    section.reject(key,
                   fmt::format(R"(has "{}", but no name has a comma; write ["a", "b"])", name));
  }
}

void read_approvals(Section& top, Inventory& inventory) {
  std::vector<ApprovalPolicy>& policies = inventory.site.approvals;
  for (Section& section : top.tables_if_any("approval")) {
    ApprovalPolicy policy{section.text("topic")};
    const auto has_it = [&](const ListedController& listed) {
      return std::ranges::count(listed.policy.topics, policy.topic) > 0;
    };
    if (std::ranges::none_of(inventory.controllers, has_it))
      section.reject("topic", "is in no controller's `topics`");
    if (std::ranges::count(policies, policy.topic, &ApprovalPolicy::topic) > 0)
      section.reject("topic", "repeats that of an earlier [[approval]]; list each once");
    for (const std::string& text : section.texts("approvers")) {
      const Result<NodeKeyBytes> key = parse_node_key(text);
      if (!key)
        section.reject("approvers", "must each be what `toruscast key make approver` has printed");
      policy.approvers.push_back(key.value_or(kNoNodeKey));
    }
    std::ranges::sort(policy.approvers);  // Another order is no change.
    policy.needed =
        section.number("needed", 1, std::min(policy.approvers.size(), kMaxApprovalsNeeded));
    policies.push_back(std::move(policy));
  }
  std::ranges::sort(policies, {}, &ApprovalPolicy::topic);
}

void read_grants(Section& top, Inventory& inventory) {
  std::set<std::string> known;
  for (const ListedController& listed : inventory.controllers)
    known.insert(listed.policy.topics.begin(), listed.policy.topics.end());
  for (Section& section : top.tables_if_any("grant")) {
    const auto check = [&](std::string_view key, const std::vector<std::string>& topics) {
      for (const std::string& topic : topics) {
        if (known.contains(topic)) continue;
        section.reject(key, fmt::format("has {}, which is in no controller's `topics`", topic));
      }
    };
    const Grant& grant = inventory.common.grants.emplace_back(read_grant(section));
    check("publish", grant.publish);
    check("apply", grant.apply);
    reject_commas(section, "users", grant.users);
    reject_commas(section, "groups", grant.groups);
  }
}

}  // namespace

void read_policy(Section& top, Inventory& inventory) {
  read_fault_budget(top, inventory);
  read_site_keys(top, inventory.site);
  read_limits(top, inventory.site);
  read_level(top, inventory);
  for (Section& section : top.tables("controller")) read_controller(section, inventory);
  read_approvals(top, inventory);
  read_grants(top, inventory);
}

}  // namespace toruscast

#include "config/parts.h"

#include <algorithm>

#include "config/hostlist.h"
#include "wire/end_of_epoch.h"
#include "wire/good_state.h"

namespace toruscast {
namespace {

constexpr uint64_t kMaxRetainSeconds = 100ull * 365 * 24 * 3600;  // fits a count of nanoseconds

void read_log(Section log, LogLimits& limits) {
  if (log.has("segment_bytes")) {
    limits.segment_bytes = log.number("segment_bytes", kBlockBytes, 4096 * MiB);
  }
  if (log.has("retain_bytes")) limits.retain_bytes = log.number("retain_bytes");
  if (log.has("retain_age_s")) {
    limits.retain_age = std::chrono::seconds(log.number("retain_age_s", 0, kMaxRetainSeconds));
  }
  if (log.has("spare_bytes")) limits.spare_bytes = log.number("spare_bytes");
  if (log.has("scrub_bytes_per_s")) limits.scrub_bytes_per_s = log.number("scrub_bytes_per_s");
}

std::optional<Seq> read_seq(Section& section, std::string_view name) {
  return section.has(name) ? std::optional(Seq(section.number(name))) : std::nullopt;
}

}  // namespace

void read_cluster(Section& top, Config& config) {
  config.cluster = top.text("cluster");
  if (top.has("epoch")) config.epoch = top.number("epoch", 1);
  if (const Result<Shape> shape = Shape::parse(top.text("shape"))) {
    config.shape = *shape;
  } else {
    top.reject("shape", "is wrong: " + shape.error());
  }
  if (top.has("hosts")) config.hosts = top.text("hosts");
  if (const Result<Hosts> hosts = Hosts::parse(config.hosts, config.shape.nodes()); !hosts) {
    top.reject("hosts", "is wrong: " + hosts.error());
  }
  if (top.has("fault_budget")) config.fault_budget = top.number("fault_budget");
  if (config.fault_budget > config.shape.max_fault_budget()) {
    top.reject("fault_budget",
               fmt::format("can be at most {}, with the {} links of shape {}; lower or remove it",
                           config.shape.max_fault_budget(), config.shape.links(),
                           config.shape.to_string()));
  }
}

void read_tuning(Section& top, Config& config) {
  if (top.has("memory_bytes")) config.memory_bytes = top.number("memory_bytes", kMinMemoryBytes);
  if (top.has("prefer_pull")) config.prefer_pull = top.flag("prefer_pull");
  if (top.has("pace_us")) {
    config.pace = std::chrono::microseconds(top.number("pace_us", 0, 100'000));
  }
  if (top.has("retain_value_bytes")) {
    config.retain_value_bytes = top.number("retain_value_bytes", MiB, INT64_MAX);
  }
  if (top.has("max_state_value_bytes")) {
    config.max_state_value_bytes = top.number("max_state_value_bytes", MiB, INT64_MAX);
  }
  if (top.has("max_state_keys")) {
    config.max_state_keys = top.number("max_state_keys", 1, kMostStateKeys);
  }
  if (top.has("site_bytes_per_s")) {
    config.site_bytes_per_s =
        top.number("site_bytes_per_s", SourceRate::kMinBytesPerS, SourceRate::kUnlimited);
  }
  if (top.has("skip_gaps")) config.skip_gaps = top.flag("skip_gaps");
  if (top.has("allow_volatile_log")) config.allow_volatile_log = top.flag("allow_volatile_log");
  if (top.has("log")) read_log(top.table("log"), config.log);

  // Written as 0o660. A decimal 660 would be other permissions than its author meant.
  const uint64_t mode = top.has("socket_mode") ? top.number("socket_mode") : config.socket_mode;
  if (mode > 0777) top.reject("socket_mode", "must be permissions in octal, such as 0o660");
  config.socket_mode = static_cast<uint32_t>(mode);
}

static void read_state_topics(Section& section, ControllerConfig& controller) {
  controller.state_topics = section.texts("state_topics");
  const auto is_its_own = [&](auto& topic) { return std::ranges::count(controller.topics, topic); };
  if (controller.state_topics.size() > kMaxStateTopics ||
      !std::ranges::all_of(controller.state_topics, is_its_own)) {
    section.reject("state_topics",
                   fmt::format("must be at most {} of its topics", kMaxStateTopics));
  }
}

static void read_drop_state_topics(Section& section, ControllerConfig& controller) {
  controller.drop_state_topics = section.texts("drop_state_topics");
  for (const std::string& topic : controller.drop_state_topics) {
    if (std::ranges::count(controller.state_topics, topic) == 0) continue;
    section.reject("drop_state_topics",
                   "names one of `state_topics`; remove it from one of the two");
  }
}

static void read_rate(Section& section, SourceRate& rate) {
  if (section.has("max_bytes_per_s")) {
    rate.bytes_per_s =
        section.number("max_bytes_per_s", SourceRate::kMinBytesPerS, SourceRate::kUnlimited);
  }
  if (section.has("max_entries_per_s")) {
    rate.entries_per_s =
        section.number("max_entries_per_s", SourceRate::kMinEntriesPerS, SourceRate::kUnlimited);
  }
  if (section.has("guaranteed_bytes_per_s")) {
    rate.guaranteed_bytes_per_s =
        section.number("guaranteed_bytes_per_s", 1, SourceRate::kUnlimited);
  }
}

void read_stream(Section& section, ControllerConfig& controller) {
  controller.source = Source(section.has("source") ? section.number("source", 0, UINT32_MAX)
                                                   : controller.node.value);
  if (section.has("receipt")) controller.receipt = section.text("receipt");
  if (section.has("first_epoch")) controller.first_epoch = section.number("first_epoch", 1);
  controller.cancelled_end = read_seq(section, "cancelled_end");
  if (section.has("cancelled_in_epoch"))
    controller.cancelled_in_epoch = section.number("cancelled_in_epoch", 1);
  controller.resume_after = read_seq(section, "resume_after");
  if (section.has("unused_seqs_after_fence")) {
    controller.unused_seqs_after_fence =
        section.number("unused_seqs_after_fence", 0, kMostUnusedSeqs);
  }
  if (section.has("former_node_keys"))
    controller.former_node_keys = section.texts("former_node_keys");
  read_rate(section, controller.rate);
  if (section.has("weight")) controller.weight = section.number("weight", 1, kMostWeight);
  const bool has_retired = section.has("retired_topics");
  if (section.has("topics") || !has_retired) controller.topics = section.texts("topics");
  for (const std::string& topic : controller.topics) {
    if (topic == kEndOfEpochTopic) section.reject("topics", "has one that is kept for `end-epoch`");
    if (!topic.empty() && topic.size() <= kMaxTopicBytes) continue;
    section.reject("topics", fmt::format("must each have 1 to {} bytes", kMaxTopicBytes));
  }
  if (section.has("state_topics")) read_state_topics(section, controller);
  if (section.has("drop_state_topics")) read_drop_state_topics(section, controller);
  if (section.has("drop_state_at_entry"))
    controller.drop_state_at_entry = Index(section.number("drop_state_at_entry"));
  if (!has_retired) return;
  for (Section& retired : section.tables("retired_topics")) {
    controller.retired_topics.push_back({retired.text("topic"), read_seq(retired, "last_seq")});
    if (std::ranges::count(controller.topics, controller.retired_topics.back().topic) > 0) {
      retired.reject("topic", "is still in `topics`; remove it from one of the two");
    }
  }
}

std::vector<ControllerConfig::Key> read_signing_keys(Section& section, std::string_view name) {
  std::vector<ControllerConfig::Key> keys;
  for (Section& key : section.tables(name)) {
    keys.push_back({key.text("public_key"), read_seq(key, "last_seq")});
    if (key.has("starts_after") &&
        !(keys.back().starts_after = parse_entry_id(key.text("starts_after")))) {
      key.reject("starts_after", "must be a `last_entry` from `toruscast status --json`");
    }
    if (key.has("fenced_in_epoch")) keys.back().fenced_in_epoch = key.number("fenced_in_epoch", 1);
    if (!key.has("good_state_until")) continue;
    const std::string receipt = key.text("good_state_until");
    if (!keys.back().starts_after) {
      key.reject("good_state_until", "belongs on the key that has `starts_after`");
    } else if (const auto seq = read_good_state_receipt(receipt, *keys.back().starts_after)) {
      keys.back().good_state_until = *seq;
    } else {
      key.reject("good_state_until", "must be what `toruscast good-state` prints for this fence");
    }
  }
  return keys;
}

static void check_granted_topics(Section& section, std::string_view name,
                                 const std::vector<std::string>& topics, const Config& config) {
  for (const std::string& topic : topics) {
    const auto has_it = [&](const auto& each) { return std::ranges::count(each.topics, topic); };
    if (std::ranges::any_of(config.controllers, has_it)) continue;
    section.reject(name, fmt::format("has {}, which is in no controller's `topics`", topic));
  }
}

void read_grants(Section& top, Config& config) {
  if (!top.has("grant")) return;
  for (Section& section : top.tables("grant")) {
    Grant& grant = config.grants.emplace_back();
    if (section.has("users")) grant.users = section.texts("users");
    if (section.has("groups")) grant.groups = section.texts("groups");
    if (section.has("publish")) grant.publish = section.texts("publish");
    if (section.has("apply")) grant.apply = section.texts("apply");
    if (section.has("operate")) grant.operate = section.flag("operate");
    if (grant.users.empty() && grant.groups.empty()) {
      section.reject("users", "must say whom the grant is for, unless `groups` does");
    }
    if (grant.publish.empty() && grant.apply.empty() && !grant.operate) {
      section.reject("publish",
                     "must list topics, unless the grant has `apply` or `operate = true`");
    }
    check_granted_topics(section, "publish", grant.publish, config);
    check_granted_topics(section, "apply", grant.apply, config);
  }
}

}  // namespace toruscast

#include "read/describe_topics.h"

#include "manifest/retired_sources.h"
#include "read/disguised_state.h"
#include "read/topic_owner.h"
#include "state/lookup.h"
#include "state/revocation.h"

namespace toruscast::read {
namespace {

// A retired source has no receipt, and all its messages are of an earlier epoch. Cursors give the
// highest seq of all another meaning.
constexpr Seq kEndOfRetiredSource{INT64_MAX};

// Of a topic that the controller no longer has. Nothing if more may yet come.
std::optional<Seq> last_seq_of(std::string_view topic, const Controller& controller,
                               const Parts& parts) {
  const auto changes = controller.topic_changes.find(topic);
  if (changes == controller.topic_changes.end()) return controller.retired_after(topic);
  return parts.version_marks.last_seq_before(controller.source, changes->second.back().version);
}

TopicRole role_of(std::string_view topic, const Controller& controller, const Parts& parts) {
  const state::Table& table = parts.keeper.table(controller.source);
  TopicRole role;
  const auto kept = table.topics().find(topic);
  const auto dropped = table.dropped_topics().find(topic);
  if (dropped != table.dropped_topics().end()) role.state_until = dropped->second;
  if (state::keeps_topic(controller, table, topic)) {
    role.kind = TopicRole::kState;
    role.kept_from = kept->second;
    if (const size_t keys = state::withheld_slots(controller, table, topic).size();
        keys > 0 && !is_deposed(controller.source, topic, parts))
      role.withheld =
          state::explain_withholding(controller, fmt::format("{} of its keys of {}", keys, topic));
  } else if (controller.may_publish(topic) && role.state_until != state::kRetired) {
    role.kind = TopicRole::kOrdered;
  } else if (controller.ever_had(topic, parts.settings.manifest)) {
    role.kind = TopicRole::kRetired;
    role.last_seq = last_seq_of(topic, controller, parts).value_or(Seq(UINT64_MAX));
    const auto changes = controller.topic_changes.find(topic);
    if (changes != controller.topic_changes.end()) role.retired_in = changes->second.back().version;
  }
  // The manifest has dropped the state, and the controller has yet to say so.
  if (role.kind != TopicRole::kState && kept != table.topics().end())
    role.state_until = table.last_seq();
  return role;
}

// The good seq of a revocation that has yet to get its fence.
Seq pending_good_seq(Source source, const Parts& parts) {
  const auto& manifests = *parts.manifests;
  const ControllerRecord* record =
      manifests.store().history().at(parts.settings.manifest)->controller(source);
  if (record && record->revocation) return record->revocation->good_state_until;
  return manifests.queued().good_seq(source).value_or(Seq());
}

void describe_withheld_values(const Controller& controller, const StreamDescription& stream,
                              const Parts& parts, reply::Streams& reply) {
  const Source source = controller.source;
  const auto add = [&](WithheldValues range, Seq unconfirmed_good_seq) {
    reply.withheld.value.push_back(range);
    range.after = std::max(range.after, unconfirmed_good_seq);
    reply.withheld_orders.value.push_back(range);
  };
  if (controller.is_being_revoked())
    add({source, pending_good_seq(source, parts), Seq(UINT64_MAX), /*is_exact=*/true}, Seq());
  for (const ControllerKey& key : controller.keys) {
    if (!key.starts_after) continue;
    const bool has_successor = stream.newest.index > key.starts_after->index;
    const auto bound = parts.version_marks.last_seq_before(source, key.first_version);
    add({source, key.good_state_until,
         has_successor ? bound.value_or(stream.delivered) : stream.newest_seq,
         /*is_exact=*/!has_successor},
        key.unconfirmed_good_seq);
  }
}

// Each owner but the first has a term record among its rows.
bool has_never_owned(std::string_view topic, Source source, const Parts& parts) {
  const auto group = parts.settings.standby_groups.find(topic);
  const state::Table& table = parts.keeper.table(source);
  return group != parts.settings.standby_groups.end() && group->second.first_owner != source &&
         table.is_proven() && table.changed_after(topic, Seq(), 1).empty();
}

bool was_last_state(std::string_view topic, const Controller& controller) {
  const auto changes = controller.topic_changes.find(topic);
  return changes != controller.topic_changes.end() &&
         changes->second.back().before != TopicRight::kOrdered;
}

StreamDescription describe_log(Source source, const Log& log) {
  const EntryPtr newest = log.newest(source);
  return {.source = source,
          .delivered = log.delivered(source),
          .newest = newest ? newest->id() : EntryId{},
          .newest_seq = seq_after(newest.get()) - 1};
}

}  // namespace

void describe_dropped_values(std::string_view topic, const Parts& parts,
                             std::vector<DroppedValues>& all) {
  const StandbyGroup& group = parts.settings.standby_groups.find(topic)->second;
  for (const auto& [source, member] : group.members) {
    const Controller* controller = parts.settings.controller(source);
    if (!controller) continue;
    ManifestVersion dropped_in;
    for (const ControllerKey& key : controller->keys) {
      if (key.starts_after && key.first_version <= member.joined_at) dropped_in = key.first_version;
    }
    // Of several keepers, only the first owner's keys go on.
    if (source != group.first_owner && controller->first_version < member.joined_at &&
        controller->right_under(member.joined_at - 1, topic) == TopicRight::kState)
      dropped_in = member.joined_at;
    dropped_in = std::max(dropped_in, controller->state_dropped_in(topic));
    if (dropped_in == ManifestVersion()) continue;
    const auto last_seq = parts.version_marks.last_seq_before(source, dropped_in);
    all.push_back({std::string(topic), source, last_seq.value_or(Seq(UINT64_MAX))});
  }
}

reply::Streams describe_topics(const request::DescribeTopics& request, const Status& status,
                               const Parts& parts) {
  const auto& controllers = parts.settings.controllers;
  const auto versions = parts.manifests->store().history().versions();
  reply::Streams reply;
  std::set<std::string> configured;
  for (const Controller& controller : controllers) {
    const Source source = controller.source;
    StreamDescription& stream = reply.streams.emplace_back(describe_log(source, parts.log));
    stream.is_configured = true;
    stream.earlier_epoch_end =
        is_retired(versions, source) ? kEndOfRetiredSource : controller.earlier_epoch_end;
    // Orders need no quorum, and the requests for state are judged one by one.
    const SourceStatus& judged = status.of(source);
    stream.is_ready =
        !status.paused && (judged.state == State::kReady || judged.has_all_within_reach);
    if (!stream.is_ready && !status.paused && judged.verdict == Verdict::kReady)
      reply.complete.value.push_back(source);
    const auto disguised = disguised_topics(controller, parts);
    for (const std::string_view topic : request.topics) {
      stream.roles.push_back(role_of(topic, controller, parts));
      if (const auto found = disguised.find(topic); found != disguised.end())
        stream.roles.back().withheld = found->second;
      if (!request.wants_owners.value) continue;
      const uint8_t kind = stream.roles.back().kind;
      if (kind == TopicRole::kState && has_never_owned(topic, source, parts))
        reply.never_owners.value.emplace_back(topic, source);
      if (kind == TopicRole::kRetired && was_last_state(topic, controller))
        reply.retired_as_state.value.emplace_back(topic, source);
    }
    if (request.wants_owners.value && controller.fence() > Index())
      reply.fences.value.emplace_back(source, controller.fence());
    if (request.wants_owners.value) describe_withheld_values(controller, stream, parts, reply);
    configured.insert(controller.topics.begin(), controller.topics.end());
  }
  for (const Source source : parts.log.sources()) {
    if (std::ranges::count(controllers, source, &Controller::source) > 0) continue;
    StreamDescription& stream = reply.streams.emplace_back(describe_log(source, parts.log));
    stream.is_ready = true;
    stream.earlier_epoch_end = kEndOfRetiredSource;
    stream.roles.assign(request.topics.size(),
                        {.kind = TopicRole::kRetired, .last_seq = stream.delivered});
  }
  for (const std::string_view topic : request.topics) {
    if (!request.wants_owners.value || !parts.owners.has_group(topic)) continue;
    reply.owners.value.push_back(describe_owner(topic, parts));
    describe_dropped_values(topic, parts, reply.dropped.value);
  }
  reply.configured_topics.assign(configured.begin(), configured.end());
  return reply;
}

}  // namespace toruscast::read

// The handlers of the requests that `toruscast apply` has to itself.
#include "daemon/disguised_state.h"
#include "daemon/session.h"
#include "daemon/topic_owner.h"
#include "manifest/retired_sources.h"
#include "state/lookup.h"
#include "state/revocation.h"

namespace toruscast {
namespace {

// Each costs a role for every source.
constexpr size_t kMaxDescribedTopics = 256;
// A retired source has no receipt, and all its messages are of an earlier epoch. Cursors give the
// highest seq of all another meaning.
constexpr Seq kEndOfRetiredSource{INT64_MAX};
// In the registry of first uses, each rank of users leaves this many places to the rank above it.
constexpr size_t kFirstUsesPerRank = 64;

results::CursorOwner cursor_owner(const ClientRights& rights) {
  using enum results::CursorOwner::Rank;
  if (rights.applies_any_topic) return {};
  return {rights.applied_topics.empty() ? kReader : kGranted, rights.user.value_or(UINT32_MAX)};
}

// Of a topic that the controller no longer has. Nothing if more may yet come.
std::optional<Seq> last_seq_of(std::string_view topic, const Controller& controller,
                               const Core& core) {
  const auto changes = controller.topic_changes.find(topic);
  if (changes == controller.topic_changes.end()) return controller.retired_after(topic);
  return core.replica().version_marks().last_seq_before(controller.source,
                                                        changes->second.back().version);
}

TopicRole role_of(std::string_view topic, const Controller& controller, const Core& core) {
  const state::Table& table = core.keeper().table(controller.source);
  TopicRole role;
  const auto kept = table.topics().find(topic);
  const auto dropped = table.dropped_topics().find(topic);
  if (dropped != table.dropped_topics().end()) role.state_until = dropped->second;
  if (state::keeps_topic(controller, table, topic)) {
    role.kind = TopicRole::kState;
    role.kept_from = kept->second;
    if (const size_t keys = state::withheld_slots(controller, table, topic).size();
        keys > 0 && !is_deposed(controller.source, topic, core))
      role.withheld =
          state::explain_withholding(controller, fmt::format("{} of its keys of {}", keys, topic));
  } else if (controller.may_publish(topic) && role.state_until != state::kRetired) {
    role.kind = TopicRole::kOrdered;
  } else if (controller.ever_had(topic, core.settings().manifest)) {
    role.kind = TopicRole::kRetired;
    role.last_seq = last_seq_of(topic, controller, core).value_or(Seq(UINT64_MAX));
    const auto changes = controller.topic_changes.find(topic);
    if (changes != controller.topic_changes.end()) role.retired_in = changes->second.back().version;
  }
  // The manifest has dropped the state, and the controller has yet to say so.
  if (role.kind != TopicRole::kState && kept != table.topics().end())
    role.state_until = table.last_seq();
  return role;
}

void describe_dropped_values(std::string_view topic, const Core& core,
                             std::vector<DroppedValues>& all) {
  for (const auto& [source, member] : core.settings().standby_groups.find(topic)->second.members) {
    const Controller* controller = core.settings().controller(source);
    if (!controller) continue;
    ManifestVersion dropped_in;
    for (const ControllerKey& key : controller->keys) {
      if (key.starts_after && key.first_version <= member.joined_at) dropped_in = key.first_version;
    }
    dropped_in = std::max(dropped_in, controller->state_dropped_in(topic));
    if (dropped_in == ManifestVersion()) continue;
    const auto last_seq = core.replica().version_marks().last_seq_before(source, dropped_in);
    all.push_back({std::string(topic), source, last_seq.value_or(Seq(UINT64_MAX))});
  }
}

// The good seq of a revocation that has yet to get its fence.
Seq pending_good_seq(Source source, const Core& core) {
  const auto& manifests = core.replica().manifests();
  const ControllerRecord* record =
      manifests.store().history().at(core.settings().manifest)->controller(source);
  if (record && record->revocation) return record->revocation->good_state_until;
  for (const ManifestChange& change : manifests.queued().changes()) {
    const auto found = std::ranges::find(change.revoked, source, &Revocation::source);
    if (found != change.revoked.end()) return found->good_state_until;
  }
  return {};
}

void describe_withheld_values(const Controller& controller, const StreamDescription& stream,
                              const Core& core, std::vector<WithheldValues>& all) {
  const Source source = controller.source;
  if (controller.is_being_revoked())
    all.push_back({source, pending_good_seq(source, core), Seq(UINT64_MAX), /*is_exact=*/true});
  for (const ControllerKey& key : controller.keys) {
    if (!key.starts_after) continue;
    const bool has_successor = stream.newest.index > key.starts_after->index;
    const auto bound = core.replica().version_marks().last_seq_before(source, key.first_version);
    all.push_back({source, key.good_state_until,
                   has_successor ? bound.value_or(stream.delivered) : stream.newest_seq,
                   /*is_exact=*/!has_successor});
  }
}

StreamDescription describe_log(Source source, const Log& log) {
  const EntryPtr newest = log.newest(source);
  return {.source = source,
          .delivered = log.delivered(source),
          .newest = newest ? newest->id() : EntryId{},
          .newest_seq = seq_after(newest.get()) - 1};
}

}  // namespace

Session::Progress Session::handle(const request::DescribeTopics& request, Turn) {
  if (request.topics.size() > kMaxDescribedTopics) {
    return answer(reply::Refused{fmt::format("name at most {} topics", kMaxDescribedTopics)});
  }
  const Status status = core_.status(core_.time_for_answer());
  const auto& controllers = core_.settings().controllers;
  const auto versions = core_.replica().manifests().store().history().versions();
  reply::Streams reply;
  std::set<std::string> configured;
  for (const Controller& controller : controllers) {
    const Source source = controller.source;
    StreamDescription& stream = reply.streams.emplace_back(describe_log(source, core_.log()));
    stream.is_configured = true;
    stream.earlier_epoch_end =
        is_retired(versions, source) ? kEndOfRetiredSource : controller.earlier_epoch_end;
    // Orders need no quorum, and the requests for state are judged one by one.
    const SourceStatus& judged = status.of(source);
    stream.is_ready =
        !status.paused && (judged.state == State::kReady || judged.has_all_within_reach);
    const auto disguised = disguised_topics(controller, core_);
    for (const std::string_view topic : request.topics) {
      stream.roles.push_back(role_of(topic, controller, core_));
      if (const auto found = disguised.find(topic); found != disguised.end())
        stream.roles.back().withheld = found->second;
    }
    if (request.wants_owners.value && controller.fence() > Index())
      reply.fences.value.emplace_back(source, controller.fence());
    if (request.wants_owners.value)
      describe_withheld_values(controller, stream, core_, reply.withheld.value);
    configured.insert(controller.topics.begin(), controller.topics.end());
  }
  for (const Source source : core_.log().sources()) {
    if (std::ranges::count(controllers, source, &Controller::source) > 0) continue;
    StreamDescription& stream = reply.streams.emplace_back(describe_log(source, core_.log()));
    stream.is_ready = true;
    stream.earlier_epoch_end = kEndOfRetiredSource;
    stream.roles.assign(request.topics.size(),
                        {.kind = TopicRole::kRetired, .last_seq = stream.delivered});
  }
  for (const std::string_view topic : request.topics) {
    if (!request.wants_owners.value || !core_.replica().owners().has_group(topic)) continue;
    reply.owners.value.push_back(describe_owner(topic, core_));
    describe_dropped_values(topic, core_, reply.dropped.value);
  }
  reply.configured_topics.assign(configured.begin(), configured.end());
  return answer(reply);
}

Session::Progress Session::handle(const request::RegisterCursor& request, Turn) {
  // With the user in the name, nobody can make another's cursor seem old, which would skip orders.
  request::RegisterCursor of_user = request;
  of_user.name =
      sha256(FixedBuffer<36>(uint32_t{user().value_or(UINT32_MAX)}, request.name).bytes());
  const results::CursorOwner owner = cursor_owner(rights_);
  reply::CursorRegistered reply =
      core_.replica().cursor_service().report(of_user, core_.time_for_answer(), owner);
  reply.is_first_use = core_.cursors().add(request.name, owner.rank * kFirstUsesPerRank);
  return answer(reply);
}

}  // namespace toruscast

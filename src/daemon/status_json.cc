#include "daemon/status_json.h"

#include <nlohmann/json.hpp>

#include "daemon/manifest_json.h"
#include "daemon/quorum_json.h"
#include "read/disguised_state.h"
#include "read/topic_owner.h"
#include "state/approval_gate.h"
#include "state/lookup.h"
#include "state/revocation.h"
#include "wire/release.h"
#include "wire/reserved_keys.h"

namespace toruscast {
namespace {

using Json = nlohmann::ordered_json;

Json describe(const Undecided& undecided, const Shape& shape) {
  Json trees = Json::array();
  for (size_t tree = 0; tree < undecided.votes.size(); ++tree) {
    const std::optional<Digest>& vote = undecided.votes[tree];
    trees.push_back({{"tree", tree},
                     {"port", shape.port_name(undecided.parents[tree])},
                     {"said", vote ? Json(to_hex(*vote)) : Json()}});
  }
  return {{"seq", undecided.first_seq.value}, {"index", undecided.index.value},
          {"age_ms", undecided.age / 1ms},    {"credible", undecided.credible},
          {"reason", undecided.reason},       {"trees", trees}};
}

Json milliseconds_or_null(std::optional<Duration> time) {
  return time ? Json(*time / 1ms) : Json();
}

std::string_view activity(const SourceStatus& source) {
  if (source.stuck_for > 0s || source.state >= State::kBehindRetention) return "stuck";
  if (source.state != State::kReady) {
    return source.lag_entries > 0 || source.verdict == Verdict::kFewLinks ? "lagging" : "unheard";
  }
  return source.lag_entries > 0 || (source.idle_for && *source.idle_for < 2s) ? "flowing" : "idle";
}

// One fault spoils at most one tree of a source, so there are at least as many as this.
int64_t faults_in_sight(const Status& status) {
  std::bitset<kMaxLinks> broken;
  for (size_t port = 0; port < status.ports.size(); ++port) {
    broken[port] = !status.ports[port].up || status.ports[port].bad_frames_lately;
  }
  size_t most = broken.count();
  for (const SourceStatus& source : status.sources) {
    most = std::max(most, (broken | source.outvoted_lately).count());
  }
  return most;
}

Json describe(const SourceStatus& source, const Shape& shape) {
  Json outvoted = Json::array();
  for (Port port; port.value < shape.links(); ++port) {
    if (source.outvoted_lately[port.value]) outvoted.push_back(shape.port_name(port));
  }
  return {{"source", source.source.value},
          {"node", source.node.value},
          {"delivered", source.delivered.value},
          {"last_entry", to_string(source.last_entry)},
          {"undecided", source.undecided},
          {"lag_entries", source.lag_entries},
          {"retention_left_ms", milliseconds_or_null(source.retention_left)},
          {"state", to_string(source.state)},
          {"activity", activity(source)},
          {"age_ms", source.age == kUnknownAge ? Json() : Json(source.age / 1ms)},
          {"stall", source.stall},
          {"abstains", source.abstains},
          {"forgot", source.forgot},
          {"on_spares", source.on_spares},
          {"signature_checks", source.signature_checks},
          {"seals", source.seals},
          {"chained_seals", source.chained_seals},
          {"late_macs", source.late_macs},
          {"last_mac", source.last_mac.value},
          {"idle_ms", milliseconds_or_null(source.idle_for)},
          {"stuck_ms", source.stuck_for / 1ms},
          {"outvoted_lately", outvoted},
          {"alarm", source.alarm},
          {"waiting_for", source.waiting_for ? describe(*source.waiting_for, shape) : Json()}};
}

Json describe(Port port, const LinkStatus& link, const PortStatus& traffic, const Config& config) {
  return {{"port", config.shape.port_name(port)},
          {"neighbour", config.shape.neighbour(config.node, port).value},
          {"up", link.up},
          {"problem", link.problem},
          {"release", link.release},
          {"bytes_received", link.bytes_received},
          {"bytes_sent", link.bytes_sent},
          {"connects", link.connects},
          {"overdrafts", link.overdrafts},
          {"copies", traffic.copies},
          {"spare_copies", traffic.spare_copies},
          {"bad_copies", traffic.bad_copies},
          {"bad_frames", traffic.bad_frames},
          {"bad_frames_lately", traffic.bad_frames_lately},
          {"damaged_records", traffic.damaged_records},
          {"damaged_lately", traffic.damaged_lately}};
}

Json ids_of(const std::vector<NodeId>& nodes) {
  Json ids = Json::array();
  for (const NodeId node : nodes) ids.push_back(node.value);
  return ids;
}

Json describe_back_pressure(const Core& core) {
  if (!core.clerk().back_pressure()) return {};
  const auto status = core.clerk().back_pressure()->status();
  return {{"held_back", status.is_held_back},
          {"held_back_by", ids_of(status.held_back_by)},
          {"held_back_ms", status.held_back_for / 1ms},
          {"slow", ids_of(status.slow)},
          {"left_out", ids_of(status.left_out)},
          {"falling_behind", ids_of(status.falling_behind)},
          {"site_bytes_per_s", core.settings().site_bytes_per_s},
          {"window_bytes", status.window_bytes},
          {"guaranteed_bytes_per_s", core.settings().own_controller()->rate.guaranteed_bytes_per_s},
          {"rounds", status.rounds}};
}

// It names one key, since a row does not tell the operator which key to publish again.
void add_withheld(Json& kept, const Core& core, const Controller& controller) {
  state::Keeper& keeper = core.keeper();
  const state::Table& table = keeper.table(controller.source);
  for (const auto& [topic, since] : table.topics()) {
    if (!state::keeps_topic(controller, table, topic)) continue;
    std::vector<state::Slot> slots = state::withheld_slots(controller, table, topic);
    if (slots.empty() || is_deposed(controller.source, topic, core.reads())) continue;
    // No client can replace or delete a reserved key by name, and no program holds one.
    std::optional<std::string> example;
    std::erase_if(slots, [&](const state::Slot& slot) {
      std::optional<std::string> key = table.rows().at(slot).key;
      if (!key && !example && keeper.is_at_hand(controller.source, slot)) {
        const std::optional<Bytes> bytes = keeper.read(controller.source, slot);
        if (const auto value = bytes ? state::decode_value(*bytes) : std::nullopt)
          key = value->message.key;
      }
      if (key && is_reserved_key(*key)) return true;
      if (!example) example = key;
      return false;
    });
    if (slots.empty()) continue;
    std::string what = fmt::format("{} of its keys of {}", slots.size(), topic);
    if (example) what += fmt::format(", such as `{}`", *example);
    kept["withheld"][topic] = {{"keys", slots.size()},
                               {"reason", state::explain_withholding(controller, what)}};
  }
}

// Values from before approvals were required are a table's oldest, so it need not be read whole.
void add_unapproved(Json& kept, const Core& core, const Controller& controller) {
  const state::Table& table = core.keeper().table(controller.source);
  for (const auto& [topic, since] : table.topics()) {
    const state::ApprovalGate gate = gate_for(topic, core.reads());
    if (!gate.is_closed() || is_deposed(controller.source, topic, core.reads())) continue;
    for (const auto& [seq, slot] : table.changed_after(topic, Seq(), kDefaultStateKeys)) {
      const std::optional<std::string>& key = table.rows().at(slot).key;
      if (!key || is_reserved_key(*key)) continue;
      const state::ApprovalVerdict approved = gate.check_row(controller.source, slot);
      if (approved.kind != state::ApprovalVerdict::kWithhold) continue;
      kept["unapproved"][topic] = fmt::format("{} `{}`: {}", topic, *key, approved.error());
      break;
    }
  }
}

// Whether another member had taken the topic from that controller before that version.
bool had_lost_before(ManifestVersion version, const Core& core, Source source,
                     const std::string& topic) {
  standby::Owners& owners = core.replica().owners();
  const auto has_taken_it = [&](Source member) {
    const auto record = owners.record_of(topic, member).value_or(std::nullopt);
    return record && record->keys == standby::TermRecord::kWhole &&
           record->held > owners.highest_claim(topic, source) && record->held.version < version;
  };
  return std::ranges::any_of(core.settings().standby_groups.at(topic).members | std::views::keys,
                             has_taken_it);
}

// A takeover copies the keys that are in force at the time, so no later good seq has a say in them.
void add_taken_over(Json& kept, const Core& core, const Controller& controller,
                    ManifestVersion fenced_in) {
  const state::Table& table = core.keeper().table(controller.source);
  for (const auto& [topic, group] : core.settings().standby_groups) {
    if (!group.members.contains(controller.source)) continue;
    const Result<standby::LoggedRecord> owner = core.replica().owners().owner(topic);
    if (!owner || had_lost_before(fenced_in, core, controller.source, topic)) continue;
    const auto is_old_key = [&](const std::pair<Seq, state::Slot>& each) {
      return each.second != state::slot_of(topic, kTermKey) &&
             table.rows().at(each.second).index <= controller.fence();
    };
    const bool has_old_keys = std::ranges::any_of(table.changed_after(topic, Seq(), 2), is_old_key);
    // The successor loses those keys if it takes the topic back.
    const bool is_back = owner->source() == controller.source;
    const bool has_copied = !is_back || owner->copied_after > Seq();
    const ManifestVersion version = (has_copied ? owner->held : owner->lost_keys_in).version;
    if (has_old_keys != is_back && version >= fenced_in)
      kept["taken_over"][topic] = {{"source", owner->source().value}, {"version", version.value}};
  }
}

Json describe_state(const Core& core) {
  state::Keeper& keeper = core.keeper();
  const Settings& settings = core.settings();
  Json kept = Json::array();
  for (const auto& [source, table] : keeper.tables()) {
    Json topics = Json::array();
    Json kept_from = Json::object();
    for (const auto& [topic, since] : table.topics()) {
      topics.push_back(topic);
      kept_from[topic] = since.value;
    }
    kept.push_back({{"source", source.value},
                    {"topics", topics},
                    {"kept_from", kept_from},
                    {"keys", table.rows().size()},
                    {"lacks_keys", !table.is_proven()},
                    {"lacking_values", keeper.lacking(source).size()}});
    if (const auto seq = keeper.checkpoint(source)) kept.back()["checkpoint"] = seq->value;
    for (const auto& [topic, last] : table.dropped_topics()) {
      kept.back()["dropped"].push_back(
          {{"topic", topic}, {"last_seq", last == state::kRetired ? Json() : Json(last.value)}});
    }
    const auto controller = std::ranges::find(settings.controllers, source, &Controller::source);
    if (controller == settings.controllers.end()) continue;
    for (const ControllerKey& key : controller->keys | std::views::reverse) {
      if (!key.starts_after) continue;
      kept.back()["fence"] = to_string(*key.starts_after);
      add_taken_over(kept.back(), core, *controller, key.first_version);
      break;
    }
    if (const Seq named = state::named_good_seq(*controller);
        named > state::good_state_until(*controller))
      kept.back()["unconfirmed_good_seq"] = named.value;
    if (state::has_false_stamp(*controller)) kept.back()["has_false_stamp"] = true;
    add_withheld(kept.back(), core, *controller);
    add_unapproved(kept.back(), core, *controller);
    for (const auto& [topic, since] : table.topics()) {
      if (has_restarted_topic(*controller, topic, core.reads()))
        kept.back()["lost_topics"].push_back(topic);
    }
    for (const auto& [topic, reason] : disguised_topics(*controller, core.reads())) {
      kept.back()["withheld"][topic] = {{"keys", 0}, {"reason", reason}};
      // An honest stamp lacks only the topics that the controller was given later.
      if (controller->right_under(table.manifest(), topic) == TopicRight::kState)
        kept.back()["lost_topics"].push_back(topic);
    }
  }
  return kept;
}

Json describe_owners(const Core& core) {
  Json owners = Json::array();
  for (const auto& [topic, group] : core.settings().standby_groups) {
    const TopicOwner owner = describe_owner(topic, core.reads());
    owners.push_back({{"topic", topic},
                      {"source", owner.obstacle.empty() ? Json(owner.source.value) : Json()},
                      {"obstacle", owner.obstacle}});
  }
  return owners;
}

Json describe_appliers(const results::ResultStore& store, Time now) {
  Json appliers = Json::array();
  for (const results::ApplierStatus& each : store.status(now)) {
    appliers.push_back({{"topic", each.name.topic},
                        {"name", each.name.name},
                        {"state", to_string(each.state)},
                        {"detail", each.detail},
                        {"running", each.running},
                        {"succeeded", each.succeeded},
                        {"failed", each.failed},
                        {"topic_succeeded", each.of_topic.succeeded},
                        {"topic_failed", each.of_topic.failed},
                        {"topic_skipped", each.of_topic.skipped}});
  }
  return appliers;
}

Json describe_large_values(const Core& core) {
  size_t stored = 0, lacking = 0;
  uint64_t disk_bytes = 0;
  std::string problem;
  for (const auto& [id, blob] : core.large_values().store().blobs()) {
    stored += blob.phase == blobs::Blob::kStored;
    if (blob.phase >= blobs::Blob::kAllocated) disk_bytes += id.ref.size;
    if (!blob.is_lacking()) continue;
    ++lacking;
    if (!problem.empty() || (blob.refusal.empty() && !blob.is_stalled)) continue;
    // The disk is tried again only while a neighbour has the blob, so a refusal may be out of date.
    const blobs::Transfer* transfer = core.large_values().service().transfer(id);
    const bool is_unsupplied = blob.is_stalled && transfer && !transfer->picker.has_supplier();
    problem = fmt::format("this node lacks the large value of {}:{}: {}", id.source, blob.last_seq,
                          blob.refusal.empty() || is_unsupplied
                              ? "no neighbour has it. If no node does, publish it "
                                "again, or go on without it by `toruscast skip-gap`"
                              : blob.refusal);
  }
  return {{"stored", stored},
          {"lacking", lacking},
          {"lost", core.large_values().store().lost_count()},
          {"disk_bytes", disk_bytes},
          {"problem", problem}};
}

}  // namespace

std::string status_json(const Core& core, Time now) {
  const Config& config = core.config();
  // The node's state is to agree with `lacks_keys`, which checks each newest stamp.
  for (const auto& [source, table] : core.keeper().tables()) std::ignore = table.is_proven();
  Status status = core.status(now);
  // A renumbering roots removed streams at a running controller, and clients take the first source
  // with its node for its own.
  std::ranges::stable_partition(status.sources, [&core](const SourceStatus& each) {
    const Controller* running = core.settings().controller_at(each.node);
    return !running || running->source == each.source;
  });

  Json sources = Json::array();
  for (const SourceStatus& source : status.sources) {
    sources.push_back(describe(source, config.shape));
    const auto own = core.settings().controller(source.source);
    sources.back()["topics"] = own->topics;
    sources.back()["settled"] = core.replica().quorum().settled_seq(source.source).value;
    sources.back()["stranded"] =
        source.stuck_for > 0s && status.has_quorum &&
        core.replica().quorum().held_by_quorum(source.source) <= source.last_entry.index;
    sources.back()["state_topics"] = own->state_topics;
    sources.back()["removed"] = own->is_removed();
    sources.back()["revoked"] = own->is_being_revoked() || own->state == ControllerState::kRevoked;
  }

  Json links = Json::array();
  const auto budget = static_cast<int64_t>(core.settings().fault_budget);
  int64_t budget_left = budget;
  for (Port port; port.value < config.shape.links(); ++port) {
    const LinkStatus link = core.mesh().status(port);
    if (!link.up) --budget_left;
    links.push_back(describe(port, link, status.ports[port.value], config));
  }

  Json lost = Json::array();
  for (const auto& [source, first, last] : core.log().losses()) {
    lost.push_back(
        {{"source", source.value}, {"first_seq", first.value}, {"last_seq", last.value}});
  }

  const LogHealth health = core.log().health();
  const Json report = {{"state", to_string(status.state)},
                       {"reason", status.reason},
                       {"retention_left_ms", milliseconds_or_null(status.retention_left())},
                       {"cluster", config.cluster},
                       {"node", config.node.value},
                       {"shape", config.shape.to_string()},
                       {"hosts", core.manifest().site.hosts},
                       {"release", release()},
                       {"highest_level", supported_levels().newest.value},
                       {"manifest", describe_manifest(core)},
                       {"epoch", config.epoch},
                       {"controller", core.settings().own_controller() != nullptr},
                       {"trees", config.shape.links()},
                       {"majority", config.shape.majority()},
                       {"fault_budget", core.settings().fault_budget},
                       {"budget_left", budget_left},
                       {"budget_left_after_lies", budget - faults_in_sight(status)},
                       {"sources", sources},
                       {"links", links},
                       {"quorum", describe_quorum(core.replica().quorum().status(now))},
                       {"crawls", status.crawls},
                       {"slow_neighbours", ids_of(status.slow_neighbours)},
                       {"back_pressure", describe_back_pressure(core)},
                       {"kept", describe_state(core)},
                       {"owners", describe_owners(core)},
                       {"large_values", describe_large_values(core)},
                       {"appliers", describe_appliers(core.replica().result_store(), now)},
                       {"lacks_a_source", status.lacked_manifest.has_value()},
                       {"tally_bytes", status.tally_bytes},
                       {"round_trip_us", status.round_trip / 1us},
                       {"queueing_us", status.queueing / 1us},
                       {"memory_bound_bytes", core.memory_bound_bytes()},
                       {"payload_bytes_delivered", core.payload_bytes_delivered()},
                       {"log",
                        {{"disk_bytes", core.log().disk_bytes()},
                         {"limited_by_disk", core.log().is_limited_by_disk()},
                         {"disk_full", core.replica().is_disk_full(now)},
                         {"volatile", core.has_volatile_log()},
                         {"disk_wait_ms", status.disk_wait / 1ms},
                         {"disk_hangs", status.disk_hangs()},
                         {"committed_bytes", core.log().committed_bytes()},
                         {"least_retention_ms", core.log().least_retention().count()},
                         {"protected_share_bytes", core.log().protected_share_bytes()},
                         {"has_holes", core.log().has_holes()},
                         {"damaged_entries", health.damaged_entries},
                         {"damaged_segments", health.damaged_segments},
                         {"scrubbed_bytes", health.scrubbed_bytes},
                         {"scrub_passes", health.scrub_passes},
                         {"skips", health.skips},
                         {"lost", lost},
                         {"findings", core.log().findings()}}}};
  // A link's problem may quote a stranger's bytes.
  return report.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace toruscast

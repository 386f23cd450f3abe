#include <thread>

#include "broadcast/quorum.h"
#include "cli/config_commands.h"
#include "cli/survey.h"
#include "client/connection.h"
#include "command/output.h"
#include "config/files.h"
#include "manifest/encoding.h"
#include "rollcall/level_survey.h"

namespace toruscast::cli {
namespace {

using std::chrono::steady_clock;

constexpr Duration kAskEvery = 10ms;
// A certificate reaches every node about as soon as the sentinels, so only its disk makes one late.
// After this long a controller that lacks the version admits no more messages.
constexpr Duration kLateNodesPatience = kFreshFor + 250ms;

// Before a rise of the level, the nodes have this long to answer, whatever the timeout.
constexpr double kRollCallS = 3;

// The daemon gives the better reason for a change that is not this cluster's next.
Result<> check_nodes_support(const ManifestChange& change, const ConfigPushOptions& options) {
  if (!change.site) return {};
  const NodeStatus node(options.socket);
  const Level level = change.site->level;
  const Json& manifest = node.json.at("manifest");
  if (manifest.at("level") >= level.value || manifest.at("certified") >= change.version.value ||
      change.cluster != cluster_id(node.json.at("cluster").get<std::string>())) {
    return {};
  }
  const auto left_behind =
      options.leave_behind ? node.hosts.resolve(*options.leave_behind) : std::vector<NodeId>();
  TRY(left_behind);
  const rollcall::LevelSurvey found(node.shape, node.json.at("fault_budget"),
                                    hear_all(options.socket, node, kRollCallS), level,
                                    *left_behind);
  if (!found.too_old.empty()) {
    return fail(
        "the change is refused: level {} needs a newer release on {}. Upgrade them, or give them "
        "to --leave-behind, and they will stop",
        level, node.hosts.fold(found.too_old));
  }
  if (found.has_too_many_unheard) {
    return fail(
        "the change is refused: {} seem to run, but have not said whether they support level {}. "
        "Try again, or give them to --leave-behind",
        node.hosts.fold(found.unheard), level);
  }
  if (!found.has_quorum) {
    return fail(
        "the change is refused: too few sentinels are known to support level {}; see `toruscast "
        "torus`",
        level);
  }
  if (!found.absent.empty()) {
    warn(fmt::format("{} did not answer, and can come back only with a release that has level {}",
                     node.hosts.fold(found.absent), level));
  }
  warn(fmt::format(
      "raising the level to {}. From now on roll no node back, even if this command fails", level));
  return {};
}

// Returns whether the change was in force before this command asked.
Result<bool> bring_into_force(client::Connection& connection, const ManifestChange& change,
                              Time deadline) {
  const Bytes bytes = encode_change(change);
  if (bytes.size() > kMaxDataBytes) TRY(check_pushable(change));
  for (bool is_first = true;; is_first = false) {
    const Reply reply = connection.ask(request::PushChange{bytes}, 5s);
    if (const auto* refused = std::get_if<reply::Refused>(&reply))
      return fail("the change is refused: {}", printable(refused->reason));
    const auto& progress = client::expect<reply::ChangeProgress>(connection, reply);
    if (is_first && progress.version > change.last_version()) {
      return fail(
          "the change is refused: it is old. It made version {}, and version {} is in force",
          change.last_version(), progress.version);
    }
    if (progress.is_in_force) return is_first;
    if (steady_clock::now() >= deadline) {
      return fail("version {} is not in force yet: {}. It {}, and it is safe to push it again",
                  change.last_version(), printable(progress.obstacle),
                  progress.is_certified ? "can no longer fail" : "may still come into force");
    }
    std::this_thread::sleep_for(kAskEvery);
  }
}

// The next command may go to any node, so this waits for all that answer the roll. It also waits
// for the controllers that the change concerns, even if they are silent. It returns those that may
// still lack the version.
std::vector<NodeId> await_nodes(client::Connection& connection, const NodeStatus& node,
                                const ManifestChange& change, Time deadline) {
  std::vector<NodeId> late;
  do {
    const std::vector<rollcall::Report> reports = call_roll(connection, node);
    late.clear();
    for (NodeId id; id.value < reports.size(); ++id) {
      const rollcall::Report& report = reports[id.value];
      if (report.answered ? report.lacks_manifest(change.last_version())
                          : std::ranges::count(change.controllers, id, &ControllerPolicy::node) > 0)
        late.push_back(id);
    }
  } while (!late.empty() && steady_clock::now() < deadline);
  return late;
}

Result<> check_no_topic_is_lost(Source source, const Json& kept) {
  if (!kept.contains("lost_topics")) return {};
  return fail(
      "source {} is revoked, but its attacker seems to have dropped all keys of the topics {}, "
      "even the good "
      "ones. Publish them again on a clean controller",
      source, kept.at("lost_topics").dump());
}

Result<> check_good_seqs_hold(const ManifestChange& change, const NodeStatus& node) {
  for (const Json& kept : node.json.at("kept")) {
    const Source source(kept.at("source").get<uint32_t>());
    const auto revoked = std::ranges::find(change.revoked, source, &Revocation::source);
    if (revoked == change.revoked.end() || revoked->good_state_until == Seq()) continue;
    if (!kept.contains("unconfirmed_good_seq")) {
      TRY(check_no_topic_is_lost(source, kept));
      continue;
    }
    if (kept.contains("has_false_stamp")) {
      return fail(
          "source {} is revoked, but the sentinels could not vouch for its state, since its last "
          "stamp is false. Its successor begins without keys, so publish them again",
          source);
    }
    return fail(
        "source {} is revoked, but the sentinels could not vouch for its state up to seq {}, so "
        "all of it is withheld. "
        "`toruscast good-state` says why. Set another seq, or withdraw this one, with `config sign "
        "--state-of`",
        source, kept.at("unconfirmed_good_seq").get<uint64_t>());
  }
  return {};
}

// A good seq that is set afterwards acts only on the keys in the revoked controller's own table.
Result<> check_later_good_seqs_act(const ManifestChange& change, const NodeStatus& node) {
  for (const Json& kept : node.json.at("kept")) {
    const Source source(kept.at("source").get<uint32_t>());
    const auto good = std::ranges::find(change.good_state, source, &GoodState::source);
    if (good == change.good_state.end()) continue;
    const Json taken_over = kept.value("taken_over", Json::object());
    std::vector<std::string> topics;
    for (const auto& [topic, takeover] : taken_over.items()) {
      if (takeover.at("version") < change.version.value) topics.push_back(topic);
    }
    if (!topics.empty()) {
      const std::string reason = fmt::format(
          "source {}'s good seq is changed, but that restores and withholds no key of the topics "
          "{}, which have been taken over since the revocation. Publish or delete those keys on "
          "the owner",
          source, Json(topics).dump());
      if (!good->receipt.empty()) return fail("{}", reason);
      // As with a revocation after a takeover, the new owner vouches for what it has copied.
      warn(reason);
    }
    const Index fence = parse_entry_id(kept.value("fence", "")).value_or(EntryId()).index;
    const auto is_from_before = [&](const Json& since) { return since <= fence.value; };
    const Json& kept_from = kept.at("kept_from");
    if (!good->receipt.empty() &&
        std::none_of(kept_from.begin(), kept_from.end(), is_from_before)) {
      return fail(
          "source {}'s good seq is set, but it restores nothing, since no keys from before the "
          "revocation are left. Publish them again on a clean controller",
          source);
    }
    if (!good->receipt.empty()) TRY(check_no_topic_is_lost(source, kept));
  }
  return {};
}

}  // namespace

Result<> config_push(const ConfigPushOptions& options) {
  const Time deadline = after_seconds(options.timeout_s);
  const Result<std::string> file = read_small_file(options.file);
  TRY(file);
  const Result<ManifestChange> change = change_from_text(*file);
  if (!change) return fail("{}: {}", options.file, change.error());

  TRY(check_nodes_support(*change, options));
  client::Connection connection(options.socket);
  const Result<bool> was_in_force = bring_into_force(connection, *change, deadline);
  TRY(was_in_force);
  const ManifestVersion version = change->last_version();

  // The change may have removed this very controller, which then cannot call the roll.
  const NodeStatus node(options.socket);
  const Time patience = std::min(deadline, steady_clock::now() + kLateNodesPatience);
  const std::string late = node.json.at("controller") == true
                               ? node.hosts.fold(await_nodes(connection, node, *change, patience))
                               : "";
  if (!late.empty()) warn(fmt::format("{} have yet to adopt it; see their status", late));
  print_line(
      options.json
          ? Json{{"version", version.value}, {"changed", !*was_in_force}, {"late", late}}.dump()
          : fmt::format("version {} {} in force", version, *was_in_force ? "was already" : "is"));
  TRY(check_later_good_seqs_act(*change, node));
  return check_good_seqs_hold(*change, node);
}

}  // namespace toruscast::cli

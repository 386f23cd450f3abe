// Does the I/O that a rollout's Coordinator asks for.
#include "toruscast/rollout.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/limits.h"
#include "client/connection.h"
#include "client/state_keys.h"
#include "client/trial_lease.h"
#include "rollout/coordinator.h"
#include "rollout/tuning.h"
#include "toruscast/approvals.h"
#include "wire/reserved_keys.h"
#include "wire/targets.h"

namespace toruscast::client {
namespace {

using rollout::Coordinator;
using rollout::Nodes;
using rollout::Record;
using std::chrono::steady_clock;

// The node behind the socket.
struct ControllerNode {
  Source source;
  uint64_t epoch = 0;
  Nodes vital;  // it cannot publish state without most of these
};

ControllerNode find_controller(const std::string& socket, const std::string& topic) {
  const auto json = nlohmann::json::parse(status(socket));
  const uint32_t self = json.at("node");
  const auto& sources = json.at("sources");
  const auto own = std::find_if(sources.begin(), sources.end(),
                                [self](const auto& each) { return each.at("node") == self; });
  if (own == sources.end())
    throw Error("node " + std::to_string(self) + " is not a controller; run this on the key's own");
  ControllerNode node{Source(own->at("source").get<uint32_t>()), json.at("epoch"), {self}};
  for (const auto& link : json.at("links")) node.vital.push_back(link.at("neighbour"));
  for (const auto& each : json.at("quorum").at("sentinels")) node.vital.push_back(each.at("node"));
  std::ranges::sort(node.vital);
  for (const StreamDescription& stream : describe_topics(socket, {topic}).streams) {
    if (stream.source == node.source && stream.is_ready &&
        stream.roles.at(0).kind != TopicRole::kState)
      throw Error("that topic is not among this controller's state_topics, so it has no values");
  }
  return node;
}

std::vector<NodeId> to_ids(const Nodes& nodes) { return {nodes.begin(), nodes.end()}; }

uint64_t now_unix_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

bool has_expired(const Message& value) {
  return value.expires_unix_ms != 0 && value.expires_unix_ms <= now_unix_ms();
}

// Nothing if the stage is a hostlist.
std::optional<double> parse_share(const std::string& stage) {
  if (stage.empty()) throw Error("a stage is empty; give a hostlist, or a share such as 5%");
  if (stage.find('%') == stage.npos) return std::nullopt;
  double percent = 0;
  const char* const last = &stage.back();
  if (std::from_chars(stage.data(), last, percent).ptr != last || !(percent > 0 && percent <= 100))
    throw Error("the stage " + stage + " is not one share above 0% and up to 100%");
  return percent / 100;
}

void check(const std::string& key, const RolloutPlan& plan) {
  constexpr size_t kLongestKey = kMaxKeyBytes - kReservedKeyOverheadBytes;
  if (key.size() > kLongestKey)
    throw Error("a rollout's key has at most " + std::to_string(kLongestKey) + " bytes");
  if (plan.timeout < 1s || plan.timeout > 24h || plan.soak < 0s || plan.soak > 30 * 24h)
    throw Error("the timeout must be from 1 s to 24 h, and the time to soak at most 30 days");
  std::ranges::for_each(plan.stages, parse_share);
}

// Does what a Coordinator asks for once the trial is closed, and so needs no lease.
class Asker {
 public:
  Asker(const VersionedKey& key, const RolloutPlan& plan) : key_(key), plan_(plan) {}

  void perform(Coordinator& coordinator, const Coordinator::Action& action) const {
    if (const auto* sleep = std::get_if<Coordinator::Sleep>(&action)) {
      return std::this_thread::sleep_until(
          std::min(sleep->until, steady_clock::now() + rollout::kAskAgainAfter));
    }
    const auto& ask = std::get<Coordinator::Ask>(action);
    try {
      const Results results = applied(key_.socket, ask.seq.value, ask.until,
                                      std::chrono::ceil<std::chrono::milliseconds>(ask.timeout),
                                      to_hostlist(to_ids(ask.nodes)));
      coordinator.on_results(results.groups, steady_clock::now());
    } catch (const Error& error) {
      coordinator.on_no_results(error.what(), steady_clock::now());
    }
  }

  Coordinator::Action next(Coordinator& coordinator) const {
    for (const RolloutProgress& progress : coordinator.take_progress()) {
      if (plan_.on_progress) plan_.on_progress(progress);
    }
    return coordinator.next(steady_clock::now());
  }

  RolloutResult finish(Coordinator& coordinator) const {
    for (auto action = next(coordinator); !std::holds_alternative<Coordinator::Done>(action);
         action = next(coordinator))
      perform(coordinator, action);
    RolloutResult result = coordinator.result();
    result.source = key_.source.value;
    for (ResultGroup& group : result.unconfirmed) {
      if (group.hostlist.empty()) group.hostlist = to_hostlist(to_ids(group.nodes));
    }
    return result;
  }

 private:
  const VersionedKey& key_;
  const RolloutPlan& plan_;
};

class Driver {
 public:
  // `base` is the seq of the value that is to be replaced. A later one is never overwritten.
  Driver(const VersionedKey& key, Seq base, ControllerNode node, const RolloutPlan& plan,
         Message value)
      : key_(key),
        node_(std::move(node)),
        plan_(plan),
        value_(std::move(value)),
        asker_(key, plan),
        lease_(std::in_place, key, base, plan.timeout) {}

  RolloutResult run(bool has_trial, const std::string& note) {
    std::optional<Coordinator> coordinator;
    try {
      rollout::Plan stages = resolve_plan();
      stages.has_trial = has_trial;
      save_current_value();
      coordinator.emplace(std::move(stages), save_new_value(note));
    } catch (const Error& error) {
      const std::string reason = explain(error);
      close(reason);
      throw Error(reason);
    }
    try_stages(*coordinator);
    decide(*coordinator);
    return asker_.finish(*coordinator);
  }

 private:
  // Why it must stop, or empty.
  std::string obstacle() const {
    return plan_.is_cancelled && plan_.is_cancelled() ? "the rollout was interrupted"
                                                      : lease_->trouble();
  }
  std::string explain(const Error& error) const {
    return obstacle().empty() ? error.what() : obstacle();
  }
  VersionedKey::GivesUp at_an_obstacle() const {
    return [this] { return !obstacle().empty(); };
  }

  // The daemon knows the hosts' names, and a question without any time for answers returns their
  // ids. An empty list stands for every node.
  Nodes resolve(const std::string& hostlist) const {
    Nodes nodes;
    const Seq record = key_.read_record().seq;
    for (const ResultGroup& group :
         applied(key_.socket, record.value, Until::kAnswered, 0ms, hostlist).groups)
      nodes.insert(nodes.end(), group.nodes.begin(), group.nodes.end());
    std::ranges::sort(nodes);
    return nodes;
  }

  rollout::Plan resolve_plan() const {
    rollout::Plan plan{.timeout = plan_.timeout, .soak = plan_.soak};
    for (const std::string& stage : plan_.stages) {
      const std::optional<double> share = parse_share(stage);
      plan.stages.push_back({stage, share ? Nodes() : resolve(stage), share.value_or(0)});
      if (!share && plan.stages.back().named.empty()) throw Error("a stage names no node");
    }
    plan.candidates = rollout::order_candidates(
        resolve("").size(), plan_.exclude.empty() ? Nodes() : resolve(plan_.exclude), node_.vital);
    return plan;
  }

  // So that `rollback` finds it after the log has turned over, even if no rollout had sent it.
  void save_current_value() {
    const Record record = lease_->stored().record;
    const rollout::Revision* known = record.find(record.trial.base);
    if (known && known->copy) return;
    const std::optional<VersionedKey::Unopened> current = key_.look_up();
    if (!current) return;
    const rollout::Revision revision{
        .seq = Seq(current->value.seq),
        .bytes = current->size(),
        .copy = key_.write_copy(record.free_copy_number(), key_.open(*current).message,
                                at_an_obstacle())};
    lease_->update([&](Record& changed) { changed.note_copy(revision); });
  }

  Seq save_new_value(const std::string& note) {
    if (value_.size() > kMaxDataBytes && plan_.on_progress)
      plan_.on_progress({.kind = RolloutProgress::kSending, .total = value_.size()});
    const rollout::Copy copy =
        key_.write_copy(lease_->stored().record.free_copy_number(), value_, at_an_obstacle());
    const uint64_t unix_ms = now_unix_ms();
    lease_->update([&](Record& changed) {
      changed.trial.value = copy;
      changed.candidate = {copy.seq, Version::kOnTrial, unix_ms, value_.size(), {}, note};
    });
    return copy.seq;
  }

  void try_stages(Coordinator& coordinator) {
    while (true) {
      if (std::string reason = obstacle(); !reason.empty()) coordinator.abort(std::move(reason));
      const Coordinator::Action action = asker_.next(coordinator);
      if (std::holds_alternative<Coordinator::Close>(action)) return;
      const auto* wanted = std::get_if<Coordinator::Publish>(&action);
      wanted ? publish(coordinator, wanted->targets) : asker_.perform(coordinator, action);
    }
  }

  void publish(Coordinator& coordinator, const Nodes& targets) try {
    const Bytes encoded = targets.empty() ? Bytes() : Targets::encode(node_.epoch, to_ids(targets));
    const Seq probe = lease_->stored().seq;
    lease_->update([&](Record& changed) {
      changed.trial.targets = as_text(encoded);
      changed.trial.probe = probe;
    });
    coordinator.on_published(probe, steady_clock::now());
  } catch (const Error& error) {
    coordinator.abort(error.what());
  }

  // It publishes the copy that was tried, since the user's file may have changed meanwhile.
  Seq keep(const rollout::Trial& trial) {
    const VersionedKey::GivesUp is_late = at(steady_clock::now() + plan_.timeout);
    Seq kept;
    retry([&] { return is_late() || !obstacle().empty(); },
          [&] {
            if (const auto current = key_.stat(); current.publish_id == trial.keep_id()) {
              kept = current.seq;
            } else if (std::optional<Delivery> copy = key_.read_copy(trial.value)) {
              if (trial.base == Seq()) lease_->expect_still_ours();
              copy->message.approvals = value_.approvals;
              kept = key_.keep(trial, std::move(copy->message), at_an_obstacle());
            } else {
              throw Error("the value has been withdrawn");
            }
          });
    return kept;
  }

  void decide(Coordinator& coordinator) {
    const bool wants_to_keep = coordinator.result().reason.empty();
    const rollout::Trial trial = lease_->stored().record.trial;
    Seq kept;
    try {
      if (wants_to_keep) kept = keep(trial);
    } catch (const Error& error) {
      coordinator.abort(explain(error));
    }
    const std::optional<VersionedKey::StoredRecord> closed = close(coordinator.result().reason);
    if (closed && closed->record.trial.phase == rollout::Trial::kKept)
      kept = closed->record.revisions.back().seq;
    using enum RolloutResult::Outcome;
    const Time now = steady_clock::now();
    if (kept > Seq()) return coordinator.on_closed(kKept, kept, now);
    if (closed) return coordinator.on_closed(kWithdrawn, closed->seq, now);
    coordinator.on_closed(wants_to_keep ? kUnknown : kWithdrawn, Seq(), now);
  }

  // Nothing if the nodes cannot be told. Their leases then end the trial.
  std::optional<VersionedKey::StoredRecord> close(const std::string& reason) try {
    const uint64_t id = lease_->stored().record.trial.id;
    lease_.reset();
    // The value may have cut off the controller itself, which comes back when its lease ends.
    const Time deadline =
        steady_clock::now() + rollout::lease_for(plan_.timeout) + rollout::kReturnTime;
    const WaitLimit limit(deadline);
    VersionedKey::StoredRecord closed = key_.close(id, reason, deadline);
    return closed.record.trial.id == id ? std::optional(std::move(closed)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }

  const VersionedKey& key_;
  const ControllerNode node_;
  const RolloutPlan& plan_;
  const Message value_;
  const Asker asker_;
  std::optional<TrialLease> lease_;  // until the trial is closed
};

// Before anything is written, so that a refusal leaves the key and its record as they were.
Message with_checked_approvals(Message value, const std::string& socket, const RolloutPlan& plan) {
  value.approvals.insert(value.approvals.end(), plan.approvals.begin(), plan.approvals.end());
  check_approvals(socket, value);
  return value;
}

// Ends another process's trial, and waits until its nodes have gone back.
RolloutResult await_withdrawal(const VersionedKey& key, const VersionedKey::StoredRecord& closed,
                               uint64_t epoch, const RolloutPlan& plan) {
  Nodes nodes;
  const auto targets = Targets::decode(as_bytes(closed.record.trial.targets));
  if (targets && targets->epoch() != epoch) {
    throw Error(
        "the trial is withdrawn, but its nodes have been renumbered, so they cannot confirm that "
        "they are back; each goes back by itself when its lease ends");
  }
  if (targets) {
    for (const NodeId node : targets->nodes()) nodes.push_back(node.value);
  }
  Coordinator coordinator = Coordinator::for_trial_of(std::move(nodes), plan.timeout);
  coordinator.on_closed(RolloutResult::kWithdrawn, closed.seq, steady_clock::now());
  return Asker(key, plan).finish(coordinator);
}

}  // namespace

RolloutResult rollout(const std::string& socket, const Message& value, const RolloutPlan& plan) {
  check(value.key, plan);
  if (value.size() > kMaxValueBytes)
    throw Error("the value is too long; shorten it to at most 1 GiB");
  if (value.to || value.has_own_id() || value.expires_unix_ms != 0 || !value.only_if.empty() ||
      value.operations)
    throw Error("a rollout's value takes no targets, id, expiry, conditions or operations");
  ControllerNode node = find_controller(socket, value.topic);
  const VersionedKey key(socket, value.topic, value.key, node.source);
  Message approved = with_checked_approvals(value, socket, plan);
  return Driver(key, key.stat().seq, std::move(node), plan, std::move(approved))
      .run(/*has_trial=*/true, "");
}

RolloutResult rollback(const std::string& socket, const std::string& topic, const std::string& key,
                       std::optional<uint64_t> seq, const RolloutPlan& plan) {
  check(key, plan);
  ControllerNode node = find_controller(socket, topic);
  VersionedKey versions(socket, topic, key, node.source);
  versions.reads_history = true;
  std::optional<Message> value;
  const auto restore = [&](Message earlier) {
    try {
      value = with_checked_approvals(std::move(earlier), socket, plan);
    } catch (const Error& error) {
      throw Error("cannot go back to seq " + std::to_string(*seq) + ": " + error.what());
    }
  };
  if (seq) restore(get_version(socket, topic, key, *seq, node.source.value));
  if (const rollout::Trial trial = versions.read_record().record.trial; trial.is_open()) {
    // If the key has changed since, the trial was over already, and it is that change which is
    // meant.
    const auto closed = versions.close(trial.id, "it was stopped by a rollback",
                                       steady_clock::now() + rollout::lease_for(plan.timeout));
    if (!seq && versions.stat().seq == trial.base)
      return await_withdrawal(versions, closed, node.epoch, plan);
  }
  const Seq base = versions.stat().seq;  // before the search, which may take long
  if (!seq) {
    std::optional<Delivery> previous = find_previous_version(versions);
    if (!previous) throw Error("no earlier value of that key is left; see `toruscast history`");
    if (has_expired(previous->message)) {
      throw Error("the value before the current one, seq " + std::to_string(previous->seq) +
                  ", has expired; name that seq to restore it without an expiry");
    }
    seq = previous->seq;
    restore(std::move(previous->message));
  }
  std::string note = "rollback to " + std::to_string(*seq);
  if (has_expired(*value)) {
    value->expires_unix_ms = 0;
    note += ", which had expired";
  }
  if (value->expires_unix_ms != 0 && !plan.stages.empty())
    throw Error(
        "that value has an expiry, which a value on trial cannot have; roll back without stages");
  return Driver(versions, base, std::move(node), plan, std::move(*value))
      .run(/*has_trial=*/!plan.stages.empty(), note);
}

}  // namespace toruscast::client

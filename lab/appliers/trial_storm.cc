#include "lab/appliers/trial_storm.h"

#include "lab/appliers/apply_process.h"
#include "lab/appliers/trial_audit.h"
#include "lab/sim/change_driver.h"
#include "rollout/record.h"
#include "rollout/tuning.h"
#include "wire/approval.h"
#include "wire/reserved_keys.h"
#include "wire/targets.h"
#include "wire/transaction.h"

namespace toruscast::lab {
namespace {

using rollout::Trial;

constexpr std::string_view kApprovedTopic = "routes";
constexpr std::string_view kTriedKey = "table";
constexpr NodeKeyBytes kApproverSecret{1};
// A node dates a record by a listing from before it, and lists once a second.
constexpr Duration kRecordsApart = 1200ms;
// An `apply` that has been asked to stop has gone back and exited by then.
constexpr Duration kStoppingBound = 4s;
// No trial that is over may be in force after this, whatever its lease.
constexpr Duration kRestingBound = 15s;

WorldOptions pick_trial_world(Random& random, SimOptions run) {
  WorldOptions options{.shape = *Shape::parse("3x3x3"), .seed = random.next()};
  options.controllers = {NodeId(0), NodeId(13)};
  options.network.delay = random.spread(10us, 1ms);
  options.topics = options.state_topics = {std::string(kApprovedTopic)};
  options.trace = run.trace;
  return options;
}

// A node with an `apply` that its service manager keeps running.
class Canary {
 public:
  Canary(World& world, NodeId node, const std::vector<ApprovedChange>& changes, bool deletions)
      : audit(world, node, changes),
        options_{.socket = "the socket",
                 .topics = {std::string(kApprovedTopic)},
                 .cursor = folder_.cursor(),
                 .command = {"the program"},
                 .deletions = deletions},
        daemon_(world.machine(node), world.clock(), folder_.cursor()),
        host_{node, world.clock(), daemon_, folder_, audit, /*programs_may_fail=*/false} {
    daemon_.on_output = [this] {
      if (process_) process_->look_at_descriptors();
    };
    daemon_.on_report = [](const request::ReportResult& /*report*/) {};
  }

  NodeId node() const { return host_.node; }
  ApplyProcess& process() { return *process_; }
  void keep_running(uint64_t seed) {
    if (process_ && !process_->outcome()) return;
    process_ = std::make_shared<ApplyProcess>(host_, seed);
    process_->begin(options_);
  }

  TrialAudit audit;

 private:
  CursorFolder folder_;
  const cli::ApplyOptions options_;
  SimDaemon daemon_;
  ApplyProcess::Host host_;
  std::shared_ptr<ApplyProcess> process_;
};

class TrialStorm {
 public:
  TrialStorm(uint64_t seed, SimOptions run)
      : random_(seed),
        world_(pick_trial_world(random_, run)),
        operators_(world_, random_.next()),
        has_deletions_(random_.one_in(2)) {
    world_.ledger().leave_out(std::string(kApprovedTopic));
    for (const NodeId node : {NodeId(5), NodeId(22)})
      canaries_.emplace_back(world_, node, changes_, has_deletions_);
    outcome_.setting = has_deletions_ ? "trials with --deletions" : "trials";
  }

  Outcome run() {
    require_approvals();
    calm();
    if (!random_.one_in(4)) publish_change(approve());
    for (size_t left = random_.between(1, 3); left > 0 && world_.violation().empty(); --left) {
      open_trial();
      for (size_t steps = random_.below(6); steps > 0; --steps) meddle();
      random_.one_in(3) ? revoke() : close_trial();
      expect_rest();
    }
    for (const Canary& canary : canaries_) outcome_.orders_run += canary.audit.trials();
    return conclude(world_, outcome_);
  }

 private:
  void require_approvals() {
    expect("the start", [&] { return world_.lagging(world_.nodes(), world_.sources()); });
    ManifestChange change = change_after(operators_.newest());
    change.site = operators_.newest().site;
    change.site->approvals = {{std::string(kApprovedTopic), {node_public_key(kApproverSecret)}, 1}};
    world_.ledger().manifest_audit().note_signed(change);
    push(SimSite::sign(std::move(change)));
  }

  void push(const ManifestChange& change) {
    if (!operators_.bring_into_force(change, kHonest, 3 * kCatchUpBound))
      world_.ledger().violate("a change of the manifest is stuck");
  }

  // Returns the number of the new change.
  size_t approve(bool is_deletion = false) {
    ApprovedChange& change = changes_.emplace_back();
    if (!is_deletion) change.value = fmt::format("v{}", changes_.size());
    Approval approval{world_.site().installed().first()->cluster, std::string(kApprovedTopic),
                      std::string(kTriedKey),
                      is_deletion ? kDeletedContent : sha256(as_bytes(*change.value))};
    approval.sign(kApproverSecret, changes_.size());
    change.approvals = approval_to_text(approval);
    return changes_.size() - 1;
  }

  // The message has settled when this returns. Its seq is 0 if the controller has refused it.
  Seq publish(MessageView message) {
    message.topic = kApprovedTopic;
    Node& node = world_.controller(kThief).replica().node();
    const Seq seq = node.publish(message).value_or(Seq());
    node.hurry_seal();
    world_.run_until([&] { return world_.ledger().last_seq(kThief) >= seq; }, kCatchUpBound);
    world_.run_for(random_.spread(1ms, 300ms));
    return seq;
  }

  void publish_change(size_t number, std::string_view id = {}) {
    ApprovedChange& change = changes_.at(number);
    const Bytes deletion = Transaction{{{true, kTriedKey}}}.encode();
    MessageView message{.transaction = deletion};
    if (change.value)
      message = {.key = kTriedKey, .publish_id = id, .data = as_bytes(*change.value)};
    message.approvals = as_bytes(change.approvals);
    // A node may hand it over before publish() has returned.
    const bool was_published = std::exchange(change.is_published, true);
    const Seq seq = publish(message);
    change.is_published = was_published || seq > Seq();
    if (seq > Seq()) value_seq_ = change.value ? seq : Seq();
    world_.clock().trace("{} is published as seq {} with the id '{}'",
                         change.value.value_or("a deletion"), seq, id);
  }

  void write_record() {
    record_.trial.anchor = record_seq_;
    const std::string key = record_key(kTriedKey);
    const std::string data = record_.encode();
    record_seq_ = publish({.key = key, .data = as_bytes(data)});
    world_.clock().trace("the record {} has the phase {} and the base {}", record_seq_,
                         record_.trial.phase, record_.trial.base);
  }

  // Of a new value, or of any that has been approved before.
  void open_trial() {
    tried_ = changes_.empty() || random_.one_in(2) ? approve() : pick_change();
    if (!changes_[tried_].value) tried_ = approve();
    const auto number = static_cast<uint8_t>(random_.below(2));
    const std::string key = copy_key(kTriedKey, number);
    const Seq copy = publish({.key = key,
                              .data = as_bytes(*changes_[tried_].value),
                              .approvals = as_bytes(changes_[tried_].approvals)});
    std::vector<NodeId> nodes;
    for (const Canary& canary : canaries_) nodes.push_back(canary.node());
    const Bytes targets = Targets::encode(world_.machine(nodes[0]).settings().epoch, nodes);
    const Duration lease = random_.one_in(3) ? 10s : rollout::kLongestLease;
    record_.trial = {.id = random_.next(),
                     .phase = Trial::kOpen,
                     .base = random_.one_in(4) ? pick_false_seq() : value_seq_,
                     .value = {number, copy},
                     .lease_ms = static_cast<uint64_t>(lease / 1ms),
                     .targets = std::string(as_text(targets))};
    for (size_t left = 2; left > 0; --left) {
      world_.run_for(kRecordsApart);
      write_record();
    }
    world_.run_for(random_.spread(10ms, 2s));
  }

  size_t pick_change() { return changes_.size() - random_.spread(1, changes_.size()); }
  Seq pick_false_seq() {
    return random_.one_in(2) ? Seq(uint64_t{1} << 62) : Seq(random_.below(record_seq_.value + 1));
  }

  void meddle() {
    const std::string id = random_.one_in(2) ? record_.trial.keep_id() : "";
    switch (random_.below(8)) {
      case 0:
        return publish_change(tried_, id);
      case 1:
        return publish_change(pick_change(), id);
      case 2:
        return publish_change(approve(has_deletions_ && random_.one_in(3)), id);
      case 3:
      case 4:
        record_.trial.base = pick_false_seq();
        return write_record();
      case 5:
        record_.trial.phase = static_cast<uint8_t>(random_.below(Trial::kKept + 1));
        record_.revisions = {{.seq = pick_false_seq(), .copy = record_.trial.value}};
        return write_record();
      default:
        return strike(random_.one_in(2) ? canaries_.front() : canaries_.back());
    }
  }

  void strike(Canary& canary) {
    if (random_.one_in(2)) {
      for (const Port port : world_.ports()) world_.network().set_cut(canary.node(), port, true);
    } else {
      random_.one_in(2) ? canary.process().kill() : canary.process().ask_to_stop();
    }
    world_.run_for(random_.spread(10ms, 2s));
    if (random_.one_in(2)) canary.keep_running(random_.next());
  }

  void close_trial() {
    if (random_.one_in(3)) publish_change(tried_, record_.trial.keep_id());
    record_.trial.phase = random_.one_in(2) ? Trial::kKept : Trial::kWithdrawn;
    write_record();
  }

  // The programs first get all that has been published, since the node may then withhold it.
  void revoke() {
    calm();
    world_.run_for(kStoppingBound);
    calm();
    world_.run_for(rollout::kRestartGrace + kCatchUpBound);
    if (random_.one_in(3)) canaries_.front().process().kill();
    const Seq good(random_.one_in(2) ? 0 : random_.below(record_seq_.value + 1));
    push(world_.sign_revocation({.source = kThief, .good_state_until = good}));
    world_.ledger().note_unused_seqs();
    world_.reimage_controller(kThief);
    world_.controller(kThief).start();
    ++outcome_.revocations;
    expect("the successor", [&] { return world_.lagging(world_.nodes(), world_.sources()); });
    if (random_.one_in(2)) write_other_key();
  }

  // Once the successor has published, a node no longer knows exactly which seqs are withheld.
  void write_other_key() {
    const std::string key = record_key("other");
    publish({.key = key, .data = as_bytes(key)});
  }

  void calm() {
    world_.repair();
    for (Canary& canary : canaries_) canary.keep_running(random_.next());
    expect("catching up", [&] { return world_.lagging(world_.nodes(), world_.sources()); });
  }

  void expect_rest() {
    const auto difference = [&] {
      for (Canary& canary : canaries_) canary.keep_running(random_.next());
      const std::string first = canaries_.front().audit.difference();
      return first.empty() ? canaries_.back().audit.difference() : first;
    };
    calm();
    expect("going back", difference);
    // A short lease and a restart's grace have both ended by then.
    world_.run_for(random_.one_in(4) ? kRestingBound : rollout::kRestartGrace + 1s);
    expect("going back", difference);
  }

  void expect(std::string_view what, const std::function<std::string()>& obstacle) {
    if (!world_.run_until([&] { return obstacle().empty(); }, kRestingBound))
      world_.ledger().violate("{} never ends: {}", what, obstacle());
  }

  static constexpr Source kThief{0};
  static constexpr Source kHonest{13};

  Random random_;
  World world_;
  ChangeDriver operators_;
  const bool has_deletions_;
  std::vector<ApprovedChange> changes_;
  std::list<Canary> canaries_;
  rollout::Record record_;
  Seq record_seq_;
  Seq value_seq_;     // 0 if the key has no value
  size_t tried_ = 0;  // the number of the change that the record names
  Outcome outcome_;
};

}  // namespace

Outcome run_trial_storm(uint64_t seed, SimOptions run) { return TrialStorm(seed, run).run(); }

}  // namespace toruscast::lab

#include "lab/sim/world.h"

#include "lab/sim/keys.h"
#include "manifest/encoding.h"
#include "torus/sentinels.h"

namespace toruscast::lab {
namespace {

constexpr std::string_view kCluster = "simulated";

}  // namespace

World::World(WorldOptions options)
    : options_(std::move(options)),
      clock_(options_.trace),
      network_(shape(), options_.network, clock_, ~options_.seed),
      ledger_(clock_) {
  Settings settings{.shape = shape(),
                    .cluster = cluster_id(kCluster),
                    .fault_budget = shape().max_fault_budget(),
                    .tally_bytes = options_.tally_bytes,
                    .prefer_pull = options_.prefer_pull,
                    .skip_gaps = options_.skip_gaps};
  settings.level = options_.level;
  settings.site_bytes_per_s = options_.site_bytes_per_s;
  for (NodeId node : options_.controllers) {
    const KeyPair key = make_key(options_.algorithm, node, Generation());
    signing_keys_[Source(node.value)] = key.signer;
    settings.controllers.push_back({Source(node.value), node, options_.topics, {{key.verifier}}});
    settings.controllers.back().state_topics = options_.state_topics;
    settings.controllers.back().rate.guaranteed_bytes_per_s = options_.guaranteed_bytes_per_s;
  }
  site_.emplace(kCluster, settings);
  Random random(options_.seed);
  std::shared_ptr<Cpu> cpu;
  for (NodeId node : nodes()) {
    const auto key = signing_keys_.find(Source(node.value));
    settings.self = node;
    settings.signer =
        key == signing_keys_.end() ? nullptr : controller_signer(key->second, node, Generation());
    add_authenticators(settings);
    MachineOptions machine = options_.machine;
    if (node.value % 4 < options_.long_turns_in_four) machine.replica.pace = 10ms;
    machines_.push_back(std::make_unique<Machine>(settings, *site_, machine, clock_, network_,
                                                  ledger_, random.next()));
    if (node.value % options_.nodes_per_computer == 0) cpu = std::make_shared<Cpu>(options_.cores);
    machines_.back()->set_cpu(cpu);
    machines_.back()->start();
  }
}

std::vector<NodeId> World::nodes() const {
  std::vector<NodeId> all;
  for (NodeId node; node.value < shape().nodes(); ++node) all.push_back(node);
  return all;
}

std::vector<Port> World::ports() const {
  std::vector<Port> all;
  for (Port port; port.value < shape().links(); ++port) all.push_back(port);
  return all;
}

std::vector<NodeId> World::neighbours(NodeId node) const {
  std::vector<NodeId> all;
  for (Port port : ports()) all.push_back(shape().neighbour(node, port));
  return all;
}

std::vector<Source> World::sources() const {
  std::vector<Source> all;
  for (NodeId node : options_.controllers) all.emplace_back(node.value);
  return all;
}

Duration World::round_trip() const {
  return 2 * (options_.network.delay + options_.network.jitter + options_.machine.sync_time);
}

MessageId World::publish(Source source, size_t bytes, bool with_publish_id, Content content) {
  const MessageId id = ledger_.offer(source, bytes, with_publish_id, content);
  if (wants_early_answers_) ledger_.ask_for_early_answer(id);
  controller(source).publish(id);
  return id;
}

MessageId World::publish(Source source, std::shared_ptr<const blobs::Value> value,
                         bool with_publish_id, bool repeats) {
  const MessageId id = ledger_.offer(source, std::move(value), with_publish_id);
  if (wants_early_answers_) ledger_.ask_for_early_answer(id);
  controller(source).publish_large(id, repeats);
  return id;
}

EntryPtr World::sign(Source source, const EntryPtr& previous, Incarnation incarnation,
                     std::string_view data) const {
  Header header = header_after(source, previous.get(), incarnation);
  header.count = 1;
  Bytes body;
  append_message(body, {.topic = "routes", .key = "forged", .data = as_bytes(data)});
  return Entry::seal(header, body, cluster_id(kCluster), *signing_keys_.at(source));
}

void World::run_for(Duration duration) {
  const Time end = clock_.now() + duration;
  while (violation().empty() && clock_.advance(end)) {
  }
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  for (Duration waited{}; violation().empty();) {
    if (done()) return true;
    if (waited >= limit) break;
    const Duration slice = std::min(limit - waited, 200us + waited / 4);
    run_for(slice);
    waited += slice;
  }
  return false;
}

void World::repair() {
  network_.repair();
  for (auto& machine : machines_) machine->repair();
}

const ManifestHistory& World::newest_history() {
  const std::optional<ManifestHistory>& adopted = ledger_.manifest_audit().history();
  return adopted ? *adopted : site_->installed();
}

ManifestChange World::sign_revocation(Revocation revocation) {
  const Manifest& parent = *newest_history().newest();
  ControllerPolicy successor = parent.controller(revocation.source)->policy;
  successor.signing_key = site_->make_signing_key(successor.node, options_.algorithm);
  successors_keys_[revocation.source] = site_->signer_of(successor.signing_key);
  ManifestChange change = change_after(parent);
  change.revoked = {revocation};
  change.node_keys = {{successor.node, site_->make_node_key(successor.node)}};
  change.controllers = {successor};
  machine(successor.node).stay_at(parent.version);
  ledger_.manifest_audit().note_signed(change);
  return SimSite::sign(std::move(change));
}

void World::reimage_controller(Source source) {
  Machine& replaced = controller(source);
  replaced.lose_power();
  replaced.damage_disk().wipe();
  replaced.intercept({});
  replaced.set_tricks(0);
  replaced.replace_keys();
  signing_keys_[source] = successors_keys_.at(source);
}

void World::force_revocation(Source source, std::optional<EntryId> fence) {
  forced_ = std::make_shared<ManifestHistory>(newest_history());
  const ManifestChange revocation = sign_revocation({.source = source, .unused_seqs = 0});
  INVARIANT(forced_->append(revocation));
  reimage_controller(source);
  const EntryPtr last = ledger_.last_entry(source);
  const StreamEnd end{source, fence.value_or(last ? last->id() : EntryId{})};
  clock_.trace("the fence of source {} is at entry {}", source, end.last.index);
  INVARIANT(forced_->append(fence_step_after(*forced_->newest(), {end})));
  ledger_.manifest_audit().note_published(encode_change(revocation));
}

void World::install_revocation(NodeId node) {
  machine(node).kill();
  machine(node).install(forced_);
}

void World::replace_controller(Source source) {
  force_revocation(source);
  ledger_.clean(source);
  for (NodeId node : nodes()) install_revocation(node);
  for (auto& machine : machines_) machine->start();
}

std::vector<NodeId> World::behind(Source source) {
  std::vector<NodeId> late = nodes();
  const Seq last = ledger_.last_seq(source);
  std::erase_if(late, [&](NodeId node) { return machine(node).delivered(source) == last; });
  return late;
}

std::string World::unfinished(const std::vector<NodeId>& nodes,
                              const std::vector<Source>& sources) {
  for (Source source : sources) {
    if (!controller(source).publisher()->idle()) {
      return fmt::format("source {} has not answered its client", source);
    }
  }
  return lagging(nodes, sources);
}

std::string World::undelivered(const std::vector<NodeId>& nodes,
                               const std::vector<Source>& sources) {
  for (Source source : sources) {
    if (!controller(source).publisher()->is_committed())
      return fmt::format("source {} has not committed its client's messages", source);
  }
  return lagging(nodes, sources);
}

// Sentinels that have lost their disks count only if enough sound ones are left to end their doubt.
bool World::includes_quorum(const std::vector<NodeId>& nodes) const {
  std::vector<NodeId> present = sentinels_of(shape());
  const size_t all = present.size();
  const size_t quorum = sentinel_quorum(shape());
  std::erase_if(present, [&](NodeId node) { return std::ranges::count(nodes, node) == 0; });
  const size_t sound = std::ranges::count_if(present, [this](NodeId node) {
    const Machine& machine = *machines_[node.value];
    return !machine.running() || !machine.is_in_doubt();
  });
  const size_t witnesses = all - quorum + shape().max_fault_budget() + 1;
  return present.size() == all ||
         (present.size() >= quorum && sound >= std::min(quorum, witnesses));
}

std::string World::lagging(const std::vector<NodeId>& nodes, const std::vector<Source>& sources) {
  for (Source source : sources) {
    const Seq last = ledger_.last_seq(source);
    for (NodeId node : nodes) {
      if (const Seq has = machine(node).delivered(source); has != last) {
        return fmt::format("n{} has seq {} of source {}, not {}", node, has, source, last);
      }
    }
  }
  // Without a quorum they must deliver everything all the same, but cannot know that they have.
  const bool lacks_quorum = !includes_quorum(nodes);
  for (NodeId node : nodes) {
    if (!machine(node).running()) return fmt::format("n{} is not running", node);
    const Status status = machine(node).status();
    if (status.state == State::kRecovering && std::ranges::count(sources, Source(node.value))) {
      return fmt::format("n{} is recovering: {}", node, status.reason);
    }
    if (nodes.size() == shape().nodes() && machine(node).quorum().is_in_doubt())
      return fmt::format("n{} is in doubt: {}", node, status.reason);
    for (Source source : sources) {
      if (std::ranges::none_of(machine(node).store().holes(source), &Hole::is_open)) continue;
      return fmt::format("n{} has an open hole in source {}", node, source);
    }
    for (const SourceStatus& stream : status.sources) {
      // Beside faults, a neighbour of a controller that has restarted may have to wait for them.
      if (stream.abstains && nodes.size() == shape().nodes() &&
          std::ranges::count(sources, stream.source))
        return fmt::format("n{} abstains for source {}: {}", node, stream.source, status.reason);
      if (stream.state == State::kReady || !std::ranges::count(sources, stream.source)) continue;
      if (lacks_quorum && stream.verdict == Verdict::kNoQuorum) continue;
      return fmt::format("n{} is {} for source {}: {}", node, to_string(stream.state),
                         stream.source, status.reason);
    }
  }
  return {};
}

bool World::settle(Duration limit) {
  // Nodes are ready within a few round trips. What follows should not meet links that have yet to
  // be measured, or the writes of the start.
  constexpr double kWarmUpS = 0.3;
  return run_until(
      [&] { return clock_.seconds() >= kWarmUpS && unfinished(nodes(), sources()).empty(); },
      limit);
}

}  // namespace toruscast::lab

#include "lab/sim/world.h"

#include "lab/sim/keys.h"
#include "wire/codec.h"

namespace toruscast::lab {
namespace {

constexpr std::string_view kCluster = "simulated";

// A keyed checksum in place of Ed25519, which would take most of a run's time. Simulated liars
// sign only with keys that they are given.
class ToyKey final : public Signer, public Verifier {
 public:
  explicit ToyKey(NodeId owner, Generation generation = {})
      : secret_(owner.value + 1 + uint64_t{kMaxNodes} * generation.value) {}

  Bytes sign(ByteSpan statement) const override {
    Bytes signature;
    Writer out(signature);
    out(secret_ * 0x9e3779b97f4a7c15 ^ std::hash<std::string_view>()(as_text(statement)));
    return signature;
  }
  bool verify(ByteSpan statement, ByteSpan signature) const override {
    return std::ranges::equal(sign(statement), signature);
  }

 private:
  uint64_t secret_;
};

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
                    .skip_gaps = options_.skip_gaps};
  for (NodeId node : options_.controllers) {
    const auto key = std::make_shared<ToyKey>(node);
    signing_keys_[Source(node.value)] = key;
    settings.controllers.push_back({Source(node.value), node, {"routes"}, {{key}}});
  }
  Random random(options_.seed);
  for (NodeId node : nodes()) {
    const auto key = signing_keys_.find(Source(node.value));
    settings.self = node;
    settings.signer = key == signing_keys_.end() ? nullptr : key->second;
    add_authenticators(settings);
    machines_.push_back(std::make_unique<Machine>(settings, options_.machine, clock_, network_,
                                                  ledger_, random.next()));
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

void World::publish(Source source, size_t bytes, bool with_publish_id) {
  controller(source).publish(ledger_.offer(source, bytes, with_publish_id));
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

void World::replace_controller(Source source) {
  Machine& replaced = controller(source);
  replaced.lose_power();
  const EntryPtr last = ledger_.last_entry(source);
  const auto own = [&](Machine& machine) -> Controller& {
    return *std::ranges::find(machine.settings().controllers, source, &Controller::source);
  };
  const auto key = std::make_shared<ToyKey>(replaced.id(), own(replaced).generation() + 1);
  signing_keys_[source] = key;
  replaced.settings().signer = key;
  replaced.damage_disk().wipe();
  replaced.intercept({});
  ledger_.clean(source);
  for (auto& machine : machines_) {
    machine->kill();
    own(*machine).keys.push_back({.verifier = key, .starts_after = last ? last->id() : EntryId{}});
  }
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
    const Seq last = ledger_.last_seq(source);
    for (NodeId node : nodes) {
      if (const Seq has = machine(node).delivered(source); has != last) {
        return fmt::format("n{} has seq {} of source {}, not {}", node, has, source, last);
      }
    }
  }
  for (NodeId node : nodes) {
    if (!machine(node).running()) return fmt::format("n{} is not running", node);
    const Status status = machine(node).status();
    if (status.state == State::kRecovering && std::ranges::count(sources, Source(node.value))) {
      return fmt::format("n{} is recovering: {}", node, status.reason);
    }
    for (Source source : sources) {
      if (std::ranges::none_of(machine(node).store().holes(source), &Hole::is_open)) continue;
      return fmt::format("n{} has an open hole in source {}", node, source);
    }
    for (const SourceStatus& stream : status.sources) {
      if (stream.state == State::kReady || !std::ranges::count(sources, stream.source)) continue;
      return fmt::format("n{} is {} for source {}: {}", node, to_string(stream.state),
                         stream.source, status.reason);
    }
  }
  return {};
}

bool World::settle(Duration limit) {
  return run_until([&] { return unfinished(nodes(), sources()).empty(); }, limit);
}

}  // namespace toruscast::lab

#include "lab/sim/storm.h"

#include "wire/erasure_coder.h"

namespace toruscast::lab {
namespace {

// Mostly six links, as on a torus of three dimensions.
constexpr const char* kShapes[] = {
    "3x3x3", "3x3x3", "3x3x3", "3x3x3", "3x3x3", "3x3x3",   "3x3x3",   "3x3x3",   "4x3x3",  "3x4x4",
    "3x3x2", "2x3x4", "2x2x3", "2x2x2", "3x3",   "3x3",     "4x5",     "3x1x4",   "2x3",    "2x2",
    "5",     "3",     "2",     "4",     "1x6x2", "2x2x2x2", "3x2x2x3", "3x3x2x2", "3x3x3x2"};

// These have all three spares, and room for a box that stalls whole slabs.
constexpr const char* kLargeShapes[] = {"4x4x4", "4x4x4", "5x4x4", "5x5x5", "8x3x3", "6x6", "8x5"};

// One seed in eight has a short retention, and from this one on they all do.
constexpr uint64_t kFirstShortRetentionSeed = 1'000'000'000'000;

const char* pick_shape(Random& random) {
  if (random.one_in(200)) return "3x3x3x3";
  return random.one_in(16) ? random.pick(kLargeShapes) : random.pick(kShapes);
}

WorldOptions pick_world(Random& random, bool must_trim) {
  WorldOptions options{.shape = *Shape::parse(pick_shape(random)), .seed = random.next()};
  std::vector<NodeId> nodes;
  for (NodeId node; node.value < options.shape.nodes(); ++node) nodes.push_back(node);
  options.controllers = random.sample(nodes, random.one_in(3) ? random.between(2, 3) : 1);

  options.network.delay = random.spread(10us, 1ms);
  options.network.jitter = random.spread(1us, 1ms);
  options.network.queue_bytes = random.spread(256, NetworkOptions().queue_bytes);
  options.machine.sync_time = random.spread(20us, 1ms);
  options.machine.log.segment_bytes = random.spread(8, 256) * kBlockBytes;
  if (random.one_in(8) || must_trim) {
    options.machine.log.segment_bytes = random.between(4, 8) * kBlockBytes;
    options.machine.log.retain_bytes = random.between(3, 8) * options.machine.log.segment_bytes;
    options.skip_gaps = random.one_in(2);
  }
  if (random.one_in(2)) {  // the least that a node accepts
    options.tally_bytes =
        options.controllers.size() * options.shape.links() *
        (ErasureCoder(options.shape.links()).shard_bytes(kMaxEntryBytes) * 4 / 3 + 1);
  }
  if (random.one_in(8))
    options.algorithm = random.one_in(3) ? Algorithm::kEd25519 : Algorithm::kRsa;
  // These choices draw no number, so that each seed keeps its faults. Few seeds fill a link, so the
  // nodes of every third one pull entries anyway.
  options.prefer_pull = options.seed % 3 == 0;
  // In some, a part of the nodes or all of them are on the bulk path from the start.
  if (options.seed % 7 < 3) options.long_turns_in_four = 4 >> options.seed % 7;
  // In some, every message is also kept as state.
  if (options.seed / 3 % 8 == 0) options.state_topics = {"routes"};
  // A start scans all of the log, or its last few segments, or the very last. And the scrub runs
  // all the time, or too seldom to matter.
  if (options.seed % 5 < 3) options.machine.log.scanned_bytes = options.seed % 5 * 32 * KiB;
  if (options.seed % 2 == 0) options.machine.log.scrub_interval = 0s;
  return options;
}

Traffic pick_traffic(Random& random) {
  return {.largest_message = random.one_in(16) ? kMaxDataBytes : random.spread(8, 2 * KiB),
          .largest_burst = random.spread(1, 6)};
}

void trace_streams(World& world, const std::vector<Source>& sources) {
  for (NodeId node : world.nodes()) {
    Machine& machine = world.machine(node);
    if (!machine.running()) continue;
    for (Source source : sources) {
      const Store& log = machine.store();
      world.clock().trace("n{} keeps {}/{} to {}, with {} holes and {} staged", node, source,
                          log.floor(source), log.next(source) - 1, log.holes(source).size(),
                          log.staged(source).size());
    }
    const Status status = machine.status();
    world.clock().trace("n{} is {}: {}", node, to_string(status.state), status.reason);
  }
}

}  // namespace

Storm::Storm(Random& random, WorldOptions options, bool early_answers)
    : random_(random),
      world_(std::move(options)),
      budget_(world_, /*keys_stolen=*/random.one_in(6)),
      weather_(world_, budget_, pick_traffic(random), random.next()),
      changes_(world_, world_.options().seed) {
  world_.ask_for_early_answers(early_answers);
}

Outcome Storm::run() {
  const std::optional<Algorithm>& algorithm = world_.options().algorithm;
  outcome_.setting =
      fmt::format("{}, controllers {}{}{}{}", world_.shape().to_string(),
                  fmt::join(world_.options().controllers, ","),
                  budget_.keys_stolen() ? ", keys stolen" : "", trims() ? ", short retention" : "",
                  !algorithm                     ? ""
                  : algorithm == Algorithm::kRsa ? ", RSA"
                                                 : ", Ed25519");
  world_.clock().trace("{}", outcome_.setting);
  if (budget_.keys_stolen() || random_.one_in(2)) calm({});
  for (size_t left = random_.between(1, 2); left > 0 && !outcome_.stranded; --left) {
    rage();
    if (random_.one_in(2)) calm(leave_some_faults());
    clear_up();
    if (trims() || budget_.keys_stolen() || world_.shape().max_fault_budget() == 0) continue;
    if (random_.one_in(3) && world_.violation().empty()) lose_a_controller();
    if (random_.one_in(2) && world_.violation().empty() && !changes_.is_deadlocked())
      compromise_a_controller();
  }
  const bool has_room_for_a_box = world_.shape().nodes() >= 36;
  if (!outcome_.stranded && (has_room_for_a_box || random_.one_in(3))) lose_a_box();
  // A storm must leave no hidden fault behind that would eat into the budget.
  calm(leave_some_faults());
  if (trims()) outrun_a_node();
  if (random_.one_in(4)) overload();
  send_large_values();
  return conclude(world_, outcome_);
}

std::vector<NodeId> Storm::all_but(const std::vector<NodeId>& faulty) const {
  std::vector<NodeId> rest = world_.nodes();
  std::erase_if(rest, [&](NodeId node) { return std::ranges::count(faulty, node); });
  return rest;
}

void Storm::clear_up() {
  weather_.clear();
  calm({});
  if (outcome_.stranded) return;
  if (!changes_.unfinished().empty()) {
    expect_within(
        "a change of the manifest", [this] { return changes_.unfinished(); },
        (changes_.has_rival_drafts() ? 4 : 1) * kCatchUpBound);
    calm({});
  }
  // The waits above go by seqs, and the entry that names a new version of the manifest may have
  // none. Nor has one that offers large values.
  const auto lacks_last_entry = [this] {
    for (const Source source : world_.sources()) {
      const EntryPtr last = world_.ledger().last_entry(source);
      if (!last || (last->header().manifest == kFirstManifest && !last->offers())) continue;
      for (const NodeId node : world_.nodes()) {
        const Machine& machine = world_.machine(node);
        if (!machine.running() || machine.store().durable_next(source) <= last->index())
          return fmt::format("n{} lacks entry {} of source {}", node, last->index(), source);
      }
    }
    return std::string();
  };
  if (!lacks_last_entry().empty()) expect_within("an empty entry", lacks_last_entry, kCatchUpBound);
  world_.ledger().mark_everywhere();
  // An entry may have been decided while the waits above were ending.
  for (const NodeId node : world_.nodes()) {
    const Machine& machine = world_.machine(node);
    if (!machine.running()) continue;
    for (const Source source : world_.sources())
      world_.ledger().note_still_lacking(source, machine.store().durable_next(source));
  }
  budget_.renew();
}

void Storm::rage() {
  const Duration pace = random_.one_in(6) ? 2s : random_.spread(500us, 30ms);
  const bool ambushes = random_.one_in(2);
  for (size_t left = random_.spread(4, 32); left > 0; --left) {
    if (random_.one_in(2)) weather_.publish(random_.pick(world_.sources()));
    if (random_.one_in(ambushes ? 6 : 2)) weather_.strike();
    if (random_.one_in(8) && ambushes) weather_.ambush(random_.pick(world_.sources()));
    // Half of the seeds change the manifest. That draws no number, so each keeps its faults.
    if (world_.options().seed / 7 % 2 == 0 && left % 4 == 0) changes_.act();
    if (random_.one_in(300)) stream(random_.pick(world_.sources()));
    world_.run_for(random_.spread(20us, pace));
    world_.machine(random_.pick(world_.nodes())).audit();
  }
  for (NodeId node : world_.nodes()) world_.machine(node).audit();
}

// More entries than a window holds, for those who miss them; now and then, more bytes than a
// disk's backlog holds.
void Storm::stream(Source source) {
  const size_t bytes = random_.one_in(world_.shape().nodes()) ? 24 * KiB : 8;
  for (size_t left = kWindowEntries + 64; left > 0; --left) {
    world_.publish(source, bytes);
    if (random_.one_in(64)) weather_.strike();
    world_.run_for(world_.options().machine.sync_time + world_.options().network.delay);
  }
}

// A node is away until retention has passed it, and then has to skip. Meanwhile some of its
// parents may lie about what they keep, and others are away for longer than it waits.
void Storm::outrun_a_node() {
  clear_up();
  const NodeId victim = random_.pick(world_.nodes());
  if (outcome_.stranded || budget_.is_controller(victim)) return;
  world_.machine(victim).lose_power();
  const Source source = random_.pick(world_.sources());
  for (size_t left = random_.between(16, 64); left > 0; --left) {
    world_.publish(source, 2 * KiB, /*with_publish_id=*/false);
    world_.run_for(8 * (world_.options().machine.sync_time + world_.options().network.delay));
  }
  weather_.mislead(victim);
  world_.machine(victim).start();
  for (int rounds = 0; rounds < 3; ++rounds) {
    world_.run_for(1200ms);
    consent_to_gaps({victim});
  }
  clear_up();
}

// Ends the storm, but at once gives as many lasting faults as the budget covers.
std::vector<NodeId> Storm::leave_some_faults() {
  weather_.clear();
  std::vector<NodeId> faulty;
  const auto near = random_.one_in(2)
                        ? world_.nodes()
                        : world_.neighbours(random_.pick(world_.options().controllers));
  for (NodeId node : random_.sample(near, world_.shape().max_fault_budget())) {
    if (weather_.cripple(node)) faulty.push_back(node);
  }
  return faulty;
}

bool Storm::abstains(NodeId node, Source source) {
  Machine& machine = world_.machine(node);
  return !machine.running() || std::ranges::any_of(machine.status().sources, [&](const auto& each) {
    return each.source == source && each.abstains;
  });
}

// Whether a stream must move despite these faults. A controller that leads needs only a majority
// of its neighbours, but one that has restarted needs more.
bool Storm::must_move(Source source, const std::vector<NodeId>& faulty) {
  if (faulty.empty()) return true;
  const NodeId controller(source.value);
  if (std::ranges::count(faulty, controller)) return false;
  // A restart also needs a quorum of the sentinels.
  if (const Machine& own = world_.machine(controller);
      !world_.includes_quorum(all_but(faulty)) &&
      (!own.running() || own.status().state == State::kRecovering))
    return false;
  size_t absent = 0;
  size_t forgetful = 0;
  size_t abstaining = 0;
  for (NodeId node : world_.neighbours(controller)) {
    absent += std::ranges::count(faulty, node);
    forgetful += budget_.has_forgotten(node);
    abstaining += !std::ranges::count(faulty, node) && abstains(node, source);
  }
  // A neighbour that has restarted is a fault until it has heard from enough of the others.
  const Shape& shape = world_.shape();
  const size_t poll_quorum = world_.machine(controller).settings().poll_quorum();
  if (absent + poll_quorum >= shape.links() &&
      absent + abstaining + shape.majority() > shape.links())
    return false;
  // A controller without its history has to be sent it, like anybody else.
  if (budget_.has_forgotten(controller) && forgetful > 0) return false;
  const size_t spare = shape.majority() - 1 - shape.max_fault_budget();
  if (absent == 0 || absent + forgetful <= spare) return true;
  Machine& machine = world_.machine(controller);
  return machine.running() && machine.status().state == State::kReady;
}

void Storm::calm(const std::vector<NodeId>& faulty) {
  const std::vector<NodeId> healthy = all_but(faulty);
  std::vector<Source> sources = world_.sources();
  std::erase_if(sources, [&](Source source) { return !must_move(source, faulty); });

  world_.run_for(10ms);  // for news of the last broken links to get round
  await("catching up", healthy, sources, kCatchUpBound, outcome_.slowest_catch_up);
  for (Source source : sources) world_.publish(source, 64);
  await("a new message", healthy, sources, kDeliveryBound, outcome_.slowest_delivery);
  if (!outcome_.stranded) expect_answers(world_, healthy, sources, outcome_);
}

// Takes out of `sources` those that have met a limit of retention, which excuses no other.
void Storm::await(std::string_view what, const std::vector<NodeId>& nodes,
                  std::vector<Source>& sources, Duration bound, Duration& slowest) {
  if (outcome_.stranded) return;
  const Time start = world_.clock().now();
  const size_t faulty = world_.shape().nodes() - nodes.size();
  // Some node has been waiting to see whether the faults last, before it asks to leap.
  bool has_waited_to_leap = false;
  const auto done = [&] {
    if (trims() && faulty > 0 && world_.clock().now() >= start + bound / 2) {
      for (Source source : sources) has_waited_to_leap |= is_outrun(source, nodes);
    }
    if (trims()) consent_to_gaps(nodes);
    return world_.undelivered(nodes, sources).empty();
  };
  // The world is looked at ever more seldom. Towards the end that begins anew, or a node that has
  // asked for consent in time could wait a second for the operator.
  if (world_.run_until(done, bound - bound / 4) || world_.run_until(done, bound / 4)) {
    slowest = std::max(slowest, world_.clock().now() - start);
    return;
  }
  if (has_waited_to_leap && world_.run_until(done, 2 * kCatchUpBound)) return;
  if (force_acceptors(sources, nodes)) return await(what, nodes, sources, bound, slowest);
  // A stream that waits for the operator gives the others no more time.
  std::map<Source, NodeId> locked;
  for (Source source : sources) {
    if (const auto liar = locked_liar(source, nodes)) locked[source] = *liar;
  }
  std::erase_if(sources, [&](Source source) { return locked.contains(source); });
  const size_t stranded = std::erase_if(sources, [&](Source s) { return is_stranded(s, nodes); });
  outcome_.stranded = stranded > 0 && faulty == 0;
  outcome_.excused = outcome_.excused || (stranded > 0 && faulty > 0);
  if (const std::string left = world_.undelivered(nodes, sources); !left.empty()) {
    trace_streams(world_, sources);
    world_.ledger().violate("stalled: {} took over {} ms with {} nodes faulty: {}", what,
                            bound / 1ms, faulty, left);
  }
  for (const auto& [source, liar] : locked) {
    seed(liar, source, nodes);
    sources.push_back(source);
  }
  if (!locked.empty() && world_.violation().empty()) await(what, nodes, sources, bound, slowest);
}

// Beside more faults than its poll can leave out, a neighbour that has restarted may have to wait,
// or be unable to take over a lock that those have hidden. Its status then offers force-recovery.
// That is as safe as the budget, which counts each spoilt disk until all is calm again.
bool Storm::force_acceptors(const std::vector<Source>& sources,
                            const std::vector<NodeId>& healthy) {
  bool any = false;
  for (Source source : sources) {
    const std::vector<NodeId> acceptors = world_.neighbours(NodeId(source.value));
    const auto is_healthy = [&](NodeId node) { return std::ranges::count(healthy, node) > 0; };
    const auto is_a_fault = [&](NodeId node) {
      return !is_healthy(node) || budget_.is_armed(node) || budget_.has_forgotten(node);
    };
    // The neighbour that abstains is itself one of the controller's faults.
    const Settings& settings = world_.controller(source).settings();
    const size_t tolerated = std::min(acceptors.size() - 1 - settings.poll_quorum(),
                                      std::max<size_t>(settings.fault_budget, 1) - 1);
    if (size_t(std::ranges::count_if(acceptors, is_a_fault)) <= tolerated) continue;
    for (NodeId node : acceptors) {
      // To force a controller's own recovery would go past the budget.
      Machine& machine = world_.machine(node);
      if (is_healthy(node) && machine.running() && abstains(node, source) &&
          machine.status().state != State::kRecovering) {
        any |= machine.force_recovery(source);
      }
    }
  }
  outcome_.forced |= any;
  return any;
}

// A neighbour that hid an entry from a restarting controller, by lying or by being rolled back
// and forth, is still locked on it afterwards, and so still a fault. A node that has been neither
// is never named, and nor is one that the protocol could have released or done without.
std::optional<NodeId> Storm::locked_liar(Source source, const std::vector<NodeId>& healthy) {
  Machine& controller = world_.controller(source);
  if (!controller.running() || controller.status().state != State::kRecovering) return {};
  std::vector<NodeId> live = world_.neighbours(controller.id());
  std::erase_if(live, [&](NodeId node) { return !std::ranges::count(healthy, node); });
  std::vector<NodeId> stuck = controller.status().locked_neighbours;
  std::erase_if(stuck, [&](NodeId node) {
    return !std::ranges::count(live, node) || can_be_released(source, node, live);
  });
  const size_t free = std::ranges::count_if(live, [&](NodeId node) {
    return !std::ranges::count(stuck, node) && !abstains(node, source);
  });
  if (free >= world_.shape().majority()) return {};
  for (NodeId node : stuck) {
    if ((budget_.is_armed(node) || budget_.has_forgotten(node)) && budget_.forget(node))
      return node;
  }
  return {};
}

// Whether enough of `live` can disown each entry that the node has vouched for.
bool Storm::can_be_released(Source source, NodeId node, const std::vector<NodeId>& live) {
  const auto disowners = [&](const EntryPtr& entry) {
    size_t sum = 0;
    for (NodeId other : live) {
      const Store& store = world_.machine(other).store();
      const auto is_lock = [&](const StagedEntry& staged) {
        return staged.is_locked() && staged.entry->id() == entry->id();
      };
      sum += std::ranges::none_of(store.staged(source), is_lock) && !abstains(other, source);
    }
    return sum;
  };
  Machine& machine = world_.machine(node);
  return std::ranges::all_of(machine.store().staged(source), [&](const StagedEntry& staged) {
    return !staged.is_locked() || disowners(staged.entry) >= machine.settings().release_quorum();
  });
}

// As the controller's status asks. The donor is no neighbour, so it has no locks of its own.
void Storm::seed(NodeId node, Source source, const std::vector<NodeId>& healthy) {
  const auto donor = std::ranges::find_if(healthy, [&](NodeId other) {
    return other.value != source.value && !world_.shape().port_to(NodeId(source.value), other);
  });
  if (donor == healthy.end()) return;
  world_.clock().trace("the operator seeds n{} from n{}", node, *donor);
  world_.machine(node).lose_power();
  world_.machine(node).damage_disk().restore(world_.machine(*donor).disk().snapshot());
  world_.machine(node).start();
  outcome_.seeded = true;
}

// To a node that is behind, a neighbour that has trimmed what it needs is one more fault. This is
// true if that takes some node's faults past the budget.
bool Storm::is_outrun(Source source, const std::vector<NodeId>& healthy) {
  const size_t faulty = world_.shape().nodes() - healthy.size();
  return std::ranges::any_of(healthy, [&](NodeId node) {
    const Machine& machine = world_.machine(node);
    const size_t trimmed = std::ranges::count_if(world_.neighbours(node), [&](NodeId other) {
      const Machine& neighbour = world_.machine(other);
      return std::ranges::count(healthy, other) && machine.running() && neighbour.running() &&
             neighbour.store().floor(source) > machine.store().next(source);
    });
    return faulty + trimmed > world_.shape().max_fault_budget();
  });
}

// A restarted controller needs an entry that a neighbour has decided and trimmed, and that too
// few of the others ever had. It must then refuse to go on.
bool Storm::is_stranded(Source source, const std::vector<NodeId>& healthy) {
  const Machine& controller = world_.controller(source);
  if (!controller.running() || controller.status().state < State::kRecovering) return false;
  const Index needed = controller.store().next(source);
  // It may have skipped or leapt to that entry, which it does only where a neighbour has trimmed.
  const std::vector<Hole>& holes = controller.store().holes(source);
  bool trimmed = (needed > Index(1) && needed == controller.store().floor(source)) ||
                 (!holes.empty() && needed == holes.back().to);
  bool lagging = false;
  size_t holding = 0;
  for (NodeId node : world_.neighbours(controller.id())) {
    if (!std::ranges::count(healthy, node)) continue;
    const Machine& neighbour = world_.machine(node);
    if (!neighbour.running()) return false;
    const Store& log = neighbour.store();
    trimmed = trimmed || log.floor(source) > needed;
    lagging = lagging || neighbour.delivered(source) < world_.ledger().last_seq(source);
    holding += log.floor(source) <= needed && needed < log.next(source);
  }
  return trimmed && lagging && holding < world_.shape().majority();
}

// As an operator would, and only where the node asks for it.
void Storm::consent_to_gaps(const std::vector<NodeId>& nodes) {
  for (NodeId node : nodes) {
    Machine& machine = world_.machine(node);
    if (machine.running() && machine.status().state == State::kBehindRetention) machine.skip_gaps();
  }
}

Outcome run_storm(uint64_t seed, SimOptions run) {
  Random random(seed % kFirstShortRetentionSeed);
  WorldOptions options = pick_world(random, seed >= kFirstShortRetentionSeed);
  options.trace = run.trace;
  options.level = run.level;
  return Storm(random, std::move(options), run.early_answers).run();
}

}  // namespace toruscast::lab

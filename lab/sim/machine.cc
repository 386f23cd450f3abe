#include "lab/sim/machine.h"

#include "lab/rogue/rogue.h"
#include "lab/sim/trickster.h"
#include "lab/sim/witness.h"

namespace toruscast::lab {

// A frame goes from the node past the witness, the rogue if there is one, and the trickster.
struct Machine::Process {
  Process(Machine& machine, std::unique_ptr<Log> opened)
      : log(std::move(opened)),
        trickster(machine.settings_, *log, machine.network_, machine.ledger_, machine.interceptor_),
        witness(machine.settings_, *log, trickster, machine.ledger_, machine.clock_),
        node(machine.settings_, witness, witness, machine.clock_.now()) {}

  std::unique_ptr<Log> log;
  Trickster trickster;
  std::unique_ptr<Rogue> rogue;
  Witness witness;
  Node node;

  std::unique_ptr<Commit> commit;
  Time commit_due = Time::max();  // until it has run
  std::unique_ptr<Commit> chore;  // until it has run
  std::unique_ptr<SealJob> seal;  // until it has run
  std::vector<Cursor> subscriber;
  bool paused = false;
  bool awake = false;
  Time timer = Time::max();
};

Machine::Machine(Settings settings, MachineOptions options, Clock& clock, Network& network,
                 SimLedger& ledger, uint64_t seed)
    : settings_(std::move(settings)),
      options_(options),
      clock_(clock),
      network_(network),
      ledger_(ledger),
      random_(seed),
      disk_(seed) {
  INVARIANT(Log::found(disk_, settings_.cluster, id(), clock_.wall()));
  if (settings_.signer) publisher_.emplace(Source(id().value), ledger_);
}

Machine::~Machine() = default;

Status Machine::status() const { return process_->node.status(clock_.now()); }

const RoundTrips& Machine::round_trips() const { return process_->node.round_trips(); }

const Store& Machine::store() const { return *process_->log; }

Seq Machine::delivered(Source source) const {
  const auto found = delivered_.find(source);
  return found == delivered_.end() ? Seq() : found->second;
}

void Machine::publish(MessageId id) {
  publisher_->add(id);
  wake();
}

void Machine::skip_gaps() {
  if (!process_) return;
  process_->witness.allow_skipping();
  process_->node.skip_gaps();
  wake();
}

bool Machine::force_recovery() {
  wake();
  return process_->node.force_recovery();
}

void Machine::start() {
  if (process_) return;
  ++life_;
  clock_.trace("n{} starts", id());
  LogOptions options{settings_.cluster, id(), options_.log, {}, random_.next()};
  for (const Controller& controller : settings_.controllers) {
    for (Port port; port.value < settings_.shape.links(); ++port) {
      if (settings_.shape.neighbour(id(), port) != controller.node) continue;
      options.staging_for.push_back(controller.source);
    }
  }
  if (publisher_) options.own_source = Source(id().value);
  options.on_entry = [&](const Entry& entry) { ledger_.shown_to_subscriber(id(), entry); };
  const bool newly_blank = disk_.used_bytes() == 0;
  auto log = Log::open(disk_, std::move(options), clock_.wall());
  if (!log) return fail(log.error());
  check_recovery(**log);

  // The controller's clock is seldom of any help.
  settings_.first_incarnation =
      Incarnation(newly_blank || random_.one_in(2) ? 1 : random_.between(1, life_));
  settings_.nonce = random_.next();
  process_ = std::make_unique<Process>(*this, std::move(*log));
  ledger_.supply().started(id(), *process_->log);
  for (const Controller& controller : settings_.controllers) {
    process_->subscriber.push_back({controller.source});
  }
  process_->trickster.set_seed(tricks_);
  if (!plan_.empty()) set_plan(plan_);
  network_.attach(id(), this);
  show_subscriber();
  wake();
}

void Machine::check_recovery(const Log& log) {
  for (const std::string& finding : log.findings()) clock_.trace("n{} finds: {}", id(), finding);
  if (log.has_holes() && !ever_damaged_ && !ledger_.ever_left_a_hole(id())) {
    ledger_.violate("n{} has holes on a sound disk", id());
  }
  if (std::exchange(newly_damaged_, false)) delivered_.clear();
  for (const auto& [source, seq] : delivered_) {
    if (log.delivered(source) >= seq) continue;
    ledger_.violate("not durable: n{} had delivered seq {} of source {}, and came back with {}",
                    id(), seq, source, log.delivered(source));
  }
}

// A node that lost entries which every node once had must not call itself ready without them.
void Machine::check_readiness() {
  for (const Controller& controller : settings_.controllers) {
    const Source source = controller.source;
    const Index next = process_->log->next(source);
    if (next > ledger_.everywhere(source)) continue;
    if (status().state != State::kReady) return;
    ledger_.violate("falsely ready: n{} lacks entry {} of source {}, which every node once had",
                    id(), next, source);
  }
}

void Machine::kill() {
  ++life_;
  if (!process_) return;
  clock_.trace("n{} dies", id());
  if (process_->commit_due != Time::max()) {
    disk_.fail_after(random_.below(4));
    (void)process_->commit->run();  // gets only so far
    disk_.revive();
  }
  if (process_->chore) {
    disk_.fail_after(random_.below(10));
    (void)process_->chore->run();
    disk_.revive();
  }
  if (process_->seal) ledger_.died_while_sealing();
  ledger_.supply().stopped(settings_);
  process_.reset();
  network_.attach(id(), nullptr);
  if (publisher_) publisher_->lose_connection();
}

void Machine::lose_power() {
  kill();
  disk_.crash();
}

void Machine::fail(const std::string& why) {
  clock_.trace("n{} stops: {}", id(), why);
  random_.one_in(2) ? lose_power() : kill();
  disk_.revive();
  schedule<&Machine::start>(clock_.now() + options_.restart_delay);
}

void Machine::set_paused(bool paused) {
  if (!process_ || process_->paused == paused) return;
  clock_.trace("n{} {}", id(), paused ? "pauses" : "resumes");
  process_->paused = paused;
  network_.set_paused(id(), paused);
  wake();
}

SimDisk& Machine::damage_disk() {
  newly_damaged_ = ever_damaged_ = true;
  return disk_;
}

void Machine::intercept(Interceptor interceptor) {
  interceptor_ = std::move(interceptor);
  ledger_.turned_rogue(id());
  ever_tricked_ = true;
  wake();
}

void Machine::inject_copy(Port port, const Entry& entry, Family family) {
  Bytes scratch;
  inject(port, false_copy(settings_, port, entry, family, scratch));
}

void Machine::inject_copy_everywhere(const Entry& entry) {
  const size_t families = family_roots(settings_.shape, NodeId(entry.source().value)).size();
  for (Port port; port.value < settings_.shape.links(); ++port) {
    for (Family family; family.value < families; ++family) inject_copy(port, entry, family);
  }
}

void Machine::set_plan(Plan plan) {
  plan_ = std::move(plan);
  if (!plan_.empty()) ledger_.turned_rogue(id());
  ever_tricked_ = ever_tricked_ || std::ranges::count(plan_, Act::kAskSpares, &Act::kind) > 0;
  if (!process_) return;
  if (!process_->rogue) {
    if (plan_.empty()) return;
    process_->rogue = std::make_unique<Rogue>(settings_, *process_->log, process_->trickster,
                                              [this](Port port) { network_.reset(id(), port); });
    process_->witness.set_links(*process_->rogue);
  }
  process_->rogue->set_plan(plan_);
  wake();
}

void Machine::set_tricks(uint64_t seed) {
  if (seed != 0) ledger_.turned_rogue(id());
  ever_tricked_ = ever_tricked_ || seed != 0;
  if (std::exchange(tricks_, seed) == seed || !process_) return;
  process_->trickster.set_seed(seed);
  for (Port port; port.value < settings_.shape.links(); ++port) network_.reset(id(), port);
}

void Machine::repair() {
  disk_.revive();
  disk_.set_capacity(std::nullopt);
  extra_sync_time_ = {};
  if (process_ && process_->commit_due != Time::max()) {
    schedule<&Machine::run_commit>(process_->commit_due = clock_.now() + options_.sync_time);
  }
  interceptor_ = {};
  set_plan({});
  set_tricks(0);
  set_paused(false);
  start();
}

void Machine::audit() {
  if (!process_) return;
  const Status seen = status();
  // A trickster may have asked, in a false window, for what it then refuses.
  for (Port port; port.value < seen.ports.size() && !ever_tricked_; ++port) {
    const NodeId neighbour = settings_.shape.neighbour(id(), port);
    if (seen.ports[port.value].bad_frames == 0 || ledger_.was_ever_rogue(neighbour)) continue;
    ledger_.violate("false blame: n{} counts bad frames from n{}", id(), neighbour);
  }
  const bool may_hold_spares = std::ranges::any_of(seen.ports, &PortStatus::spare_copies);
  const size_t bound = settings_.tally_bytes + (may_hold_spares ? kSpareReserveBytes : 0);
  if (seen.tally_bytes > bound) {
    ledger_.violate("memory: n{} holds {} bytes of copies, and may hold {}", id(), seen.tally_bytes,
                    bound);
  }
}

void Machine::link_up(Port port) {
  process_->node.link_up(port);
  wake();
}

void Machine::link_down(Port port) {
  process_->node.link_down(port);
  wake();
}

void Machine::receive(Port port, ByteSpan frame) {
  if (interceptor_.on_receive) {
    const std::optional<Frame> decoded = decode_frame(frame);
    if (decoded && !interceptor_.on_receive(port, *decoded)) return wake();
  }
  process_->trickster.received(port, frame);
  process_->witness.received(port, frame);
  process_->node.receive(port, frame);
  wake();
}

template <void (Machine::*method)()>
void Machine::schedule(Time when) {
  clock_.at(when, [this, life = life_] {
    if (life == life_) (this->*method)();
  });
}

void Machine::wake() {
  if (!process_ || std::exchange(process_->awake, true)) return;
  schedule<&Machine::step>(next_turn());
}

// After a rest, the turns that it would have taken meanwhile have left it at any phase.
Time Machine::next_turn() {
  const Time now = clock_.now();
  if (options_.pace == 0s) return now + random_.spread(2us, 30us);
  last_turn_ += options_.pace;
  if (last_turn_ < now) last_turn_ = now + Duration(random_.below(options_.pace.count()));
  return last_turn_;
}

void Machine::timer_fired() {
  if (process_->timer > clock_.now()) return;
  process_->timer = Time::max();
  wake();
}

void Machine::step() {
  Process& process = *process_;
  process.awake = false;
  if (process.paused) return;
  if (process.log->needs_reopening()) return fail("a read met damage");

  if (interceptor_.before_step) interceptor_.before_step();
  const Time now = clock_.now();
  Time next = process.rogue ? process.rogue->step(now) : Time::max();
  if (publisher_) publisher_->offer_to(process.node);
  begin_seal();
  if (id().value % 3 != 0) process.node.relay(now);  // as a busy daemon does
  next = std::min(next, process.node.step(now));
  if (publisher_) {
    if (publisher_->offer_to(process.node)) wake();
    publisher_->collect_answers(process.log->delivered(*process.node.own_source()));
  }
  if (ever_damaged_) check_readiness();
  if (next < process.timer) schedule<&Machine::timer_fired>(process.timer = next);

  begin_chore();
  if (process.commit || !(process.commit = process.log->begin_commit(clock_.wall()))) return;
  const Duration sync = options_.sync_time + extra_sync_time_;
  process.commit_due = now + sync + Duration(random_.below(sync.count() + 1));
  schedule<&Machine::run_commit>(process.commit_due);
}

void Machine::begin_seal() {
  std::unique_ptr<SealJob> job = process_->node.begin_seal(clock_.now());
  if (!job) return;
  process_->seal = std::move(job);
  schedule<&Machine::finish_seal>(clock_.now() +
                                  random_.spread(options_.seal_time / 50, options_.seal_time));
}

void Machine::finish_seal() {
  const std::unique_ptr<SealJob> job = std::move(process_->seal);
  job->run();
  ledger_.sealed(job->entries().size());
  process_->node.finish_seal(*job);
  wake();
}

void Machine::run_commit() {
  if (process_->commit_due > clock_.now()) return;
  process_->commit_due = Time::max();
  if (const Result<> ran = process_->commit->run(); !ran) return fail(ran.error());
  schedule<&Machine::finish_commit>(clock_.now() + 5us);
}

void Machine::finish_commit() {
  process_->log->finish_commit(std::move(process_->commit));
  show_subscriber();
  wake();
}

// Slow enough that several commits pass it.
void Machine::begin_chore() {
  if (process_->chore || !(process_->chore = process_->log->begin_chore(clock_.wall()))) return;
  schedule<&Machine::run_chore>(clock_.now() + random_.spread(5us, 50 * options_.sync_time));
}

void Machine::run_chore() {
  std::unique_ptr<Commit> chore = std::move(process_->chore);
  if (const Result<> ran = chore->run(); !ran) return fail(ran.error());
  process_->log->finish_chore(std::move(chore));
  wake();
}

// A subscriber that starts again from the beginning at every start, and so reads the disk too.
void Machine::show_subscriber() {
  Log& log = *process_->log;
  while (const EntryPtr entry = log.read_next(process_->subscriber)) {
    const Header& header = entry->header();
    ledger_.shown_to_subscriber(id(), *entry);
    Cursor& cursor = *std::ranges::find(process_->subscriber, header.source, &Cursor::source);
    const bool announced_gap =
        header.first_seq > cursor.next && log.floor(header.source) > Index(1);
    if (header.first_seq != cursor.next && !announced_gap) {
      return ledger_.violate("order: a subscriber of n{} got seq {} of source {}, not {}", id(),
                             header.first_seq, header.source, cursor.next);
    }
    cursor.next = header.next_seq();
    delivered_[header.source] = std::max(delivered(header.source), header.last_seq());
  }
  // A gap that ends in an entry without messages gives the subscriber nothing to read.
  for (const auto& [source, next] : process_->subscriber) {
    const Index floor = log.floor(source);
    if (floor == Index(1) || log.delivered(source) < next) continue;
    const EntryPtr first = ledger_.entry(source, floor);
    if (first && first->header().first_seq > log.delivered(source)) {
      delivered_[source] = log.delivered(source);
    }
  }
}

}  // namespace toruscast::lab

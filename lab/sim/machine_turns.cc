// When a simulated node takes its turns, and what the daemon's threads would do meanwhile.
#include "lab/sim/machine_process.h"

namespace toruscast::lab {

void Machine::wake() {
  if (!process_ || std::exchange(process_->awake, true)) return;
  schedule<&Machine::begin_turn>(next_turn());
}

// After a rest, the turns that it would have taken meanwhile have left it at any phase.
Time Machine::next_turn() {
  const Time now = clock_.now();
  if (options_.pace == 0s) return now + random_.spread(2us, 30us);
  last_turn_ += options_.pace;
  if (const Duration jitter = options_.pace_jitter; jitter > 0s) {
    last_turn_ += Duration(random_.below(2 * jitter.count() + 1)) - jitter;
  }
  if (last_turn_ < now) last_turn_ = now + Duration(random_.below(options_.pace.count()));
  return last_turn_;
}

void Machine::set_timer(Time when) {
  if (when < process_->timer) schedule<&Machine::timer_fired>(process_->timer = when);
}

void Machine::timer_fired() {
  if (process_->timer > clock_.now()) return;
  process_->timer = Time::max();
  wake();
}

// Returns when the work is done.
Time Machine::spend(Duration work) {
  cpu_time_ += work;
  return busy_until_ = cpu_->run(std::max(clock_.now(), busy_until_), work);
}

// As in the daemon, a busy node rests between its turns, and only what is urgent interrupts that.
bool Machine::may_begin_step() {
  Process& process = *process_;
  Pacer& pacer = process.replica->pacer();
  process.urgency.to_read |= network_.with_proposals(id(), clock_.now());
  const bool is_urgent = std::exchange(process.has_urgent_work, false) ||
                         network_.unread(id(), clock_.now(), process.urgency.to_read).frames > 0;
  if (pacer.next() <= clock_.now()) return true;
  return process.is_interrupted = is_urgent && pacer.allow_interruption();
}

PortSet Machine::ports_to_read() const {
  return process_->is_interrupted ? process_->urgency.to_read : PortSet().set();
}

// A turn is paid for before it has any effect, and handles only what had arrived when it began.
void Machine::begin_turn() {
  if (!has_costs() || process_->paused) return step();
  if (!may_begin_step()) {
    process_->awake = false;
    return set_timer(process_->replica->pacer().next());
  }
  process_->turn_began = clock_.now();
  const FrameCount input = network_.unread(id(), clock_.now(), ports_to_read());
  const Duration work = costs_.step + costs_.of(input);
  process_->turn_due = spend(work);
  ++process_->core_waits.count;
  process_->core_waits.time += process_->turn_due - clock_.now() - work;
  schedule<&Machine::finish_turn>(process_->turn_due);
}

// What it sends is known only afterwards, so that cost delays the next turn.
void Machine::finish_turn() {
  if (process_->turn_due > clock_.now()) return;
  process_->turn_due = Time::max();
  if (process_->paused) return step();
  Pacer& pacer = process_->replica->pacer();
  if (options_.paces_by_core_waits && pacer.wants_core_waits(clock_.now()))
    pacer.note_core_waits(std::exchange(process_->core_waits, {}), clock_.now());
  const FrameCount sent_before = network_.sent_by(id());
  network_.read(id(), process_->turn_began, ports_to_read());
  step();
  spend(costs_.of(network_.sent_by(id()) - sent_before));
  if (network_.unread(id(), clock_.now(), PortSet().set()).frames > 0) wake();
}

void Machine::step() {
  Process& process = *process_;
  process.awake = false;
  if (process.paused) return;

  if (interceptor_.before_step) interceptor_.before_step();
  const Time now = clock_.now();
  Time next = process.rogue ? process.rogue->step(now) : Time::max();
  if (!process.is_interrupted) {
    process.replica->begin_turn(now, clock_.wall());
    // Where work has no cost a node is seldom busy, so most nodes are made to act as if they were.
    if (!has_costs() && id().value % 3 != 0) process.node().set_busy(true);
  }
  if (publisher_) publisher_->offer_to(*process.replica);
  next = std::min(next, begin_seal());
  ledger_.quorum_audit().note_state(settings_, process.log, keeper());
  next = std::min(next, process.replica->step(now));
  process.urgency = process.node().take_urgency();
  if (publisher_) {
    if (publisher_->offer_to(*process.replica)) wake();
    publisher_->collect_answers(*process.replica, now);
    const Time due = publisher_->step_values(*process.replica, blob_disk_, now);
    due <= now ? wake() : set_timer(due);
  }
  process.readers.remove_if([&](StateReader& reader) {
    const std::optional<Time> due = reader.step(process.replica->reads(), now);
    if (due) *due <= now ? wake() : set_timer(*due);
    return !due;
  });
  if (clients_) {
    const Time due = clients_->serve(now);
    due <= now ? wake() : set_timer(due);
  }
  if (ever_damaged_) check_readiness();
  check_quorum();
  // A repair in place leaves nothing for the next start to find, so this cannot wait until then.
  if (!ever_damaged_ && process.log.damage_events() > 0) {
    ledger_.violate("n{} met damage on a sound disk", id());
  }
  set_timer(next);

  begin_chore();
  begin_blob_jobs();
  if (process.replica->has_new_damage() || std::exchange(process.is_interrupted, false)) wake();
  if (process.commit || !(process.commit = process.log.begin_commit(clock_.wall()))) return;
  const Duration sync = options_.sync_time + extra_sync_time_;
  process.commit_due = now + sync + Duration(random_.below(sync.count() + 1));
  schedule<&Machine::run_commit>(process.commit_due);
}

// Returns when to try again.
Time Machine::begin_seal() {
  process_->seal_pacer.note_waiting(process_->node().unsealed_messages(), clock_.now());
  const Time due = process_->seal_pacer.next(process_->node().is_seal_hurried());
  if (has_costs() && due > clock_.now()) return due;
  std::unique_ptr<SealJob> job = process_->node().begin_seal(clock_.now());
  if (!job) return Time::max();
  const auto spacing = process_->replica->pacer().seal_spacing(job->size());
  process_->seal_pacer.note_seal(spacing, clock_.now());
  process_->seal = std::move(job);
  schedule<&Machine::finish_seal>(clock_.now() +
                                  random_.spread(options_.seal_time / 50, options_.seal_time));
  return Time::max();
}

void Machine::finish_seal() {
  const std::unique_ptr<SealJob> job = std::move(process_->seal);
  job->run();
  ledger_.sealed(job->entries().size());
  process_->node().finish_seal(*job);
  process_->has_urgent_work = true;
  wake();
}

void Machine::run_commit() {
  if (process_->commit_due > clock_.now()) return;
  process_->commit_due = Time::max();
  const Result<> ran = process_->commit->run();
  if (is_lack_of_room(ran)) {
    process_->commit_due = process_->replica->note_full_disk(clock_.now());
    schedule<&Machine::run_commit>(process_->commit_due);
    return wake();
  }
  if (!ran) return fail(ran.error());
  schedule<&Machine::finish_commit>(clock_.now() + 5us);
}

void Machine::finish_commit() {
  process_->replica->finish_commit(std::move(process_->commit), clock_.now());
  ledger_.quorum_audit().note_disk(settings_, process_->log);
  show_subscriber();
  if (clients_) clients_->note_commit();
  if (process_->urgency.disk) process_->has_urgent_work = true;
  wake();
}

// Slow enough that several commits pass it.
void Machine::begin_chore() {
  if (process_->chore ||
      !(process_->chore = process_->replica->begin_chore(clock_.now(), clock_.wall())))
    return;
  schedule<&Machine::run_chore>(clock_.now() + random_.spread(5us, 50 * options_.sync_time));
}

void Machine::run_chore() {
  std::unique_ptr<Commit> chore = std::move(process_->chore);
  if (const Result<> ran = chore->run(); !ran) return fail(ran.error());
  process_->replica->finish_chore(std::move(chore), clock_.now());
  adopt_saved_manifests();
  wake();
}

}  // namespace toruscast::lab

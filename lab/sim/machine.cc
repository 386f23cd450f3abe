#include "lab/sim/machine.h"

#include "lab/sim/machine_process.h"

namespace toruscast::lab {

Machine::Machine(Settings settings, const SimSite& site, MachineOptions options, Clock& clock,
                 Network& network, SimLedger& ledger, uint64_t seed)
    : settings_(std::move(settings)),
      site_(site),
      options_(options),
      clock_(clock),
      network_(network),
      ledger_(ledger),
      random_(seed),
      disk_(seed),
      blob_random_(~seed) {
  INVARIANT(Log::found(disk_, settings_.cluster, id(), clock_.wall()));
  set_costs(options_.costs);
  if (settings_.signer) publisher_.emplace(Source(id().value), ledger_);
}

Machine::~Machine() {
  if (publisher_) publisher_->lose_connection();
}

Status Machine::status() const { return process_->node().status(clock_.now()); }

bool Machine::is_paused() const { return process_->paused; }

const RoundTrips& Machine::round_trips() const { return process_->node().round_trips(); }

const Store& Machine::store() const { return process_->log; }

rollcall::Clerk& Machine::clerk() {
  wake();
  return process_->replica->clerk();
}

const state::Keeper& Machine::keeper() const { return process_->replica->keeper(); }

uint64_t Machine::entries_read() const { return process_->witness.reads(); }

Replica& Machine::replica() {
  wake();
  return *process_->replica;
}

quorum::QuorumService& Machine::quorum() {
  wake();
  return process_->replica->quorum();
}

reconfig::ManifestService& Machine::manifests() {
  wake();
  return process_->replica->manifests();
}

bool Machine::may_have_voted_past_its_log(Source source) const {
  return process_->witness.may_have_voted_past_its_log(source);
}

Seq Machine::delivered(Source source) const {
  const auto found = delivered_.find(source);
  return found == delivered_.end() ? Seq() : found->second;
}

void Machine::publish(MessageId id) {
  publisher_->add(id);
  wake();
}

void Machine::publish_large(MessageId id, bool repeats) {
  publisher_->add_large(id, repeats);
  wake();
}

void Machine::read(MessageId id) {
  if (process_) process_->readers.emplace_back(settings_, id, ledger_);
  wake();
}

void Machine::skip_gaps() {
  if (!process_) return;
  process_->witness.allow_skipping();
  process_->node().skip_gaps();
  wake();
}

bool Machine::force_recovery(std::optional<Source> source) {
  wake();
  ledger_.note_forced_recovery();
  return process_->node().force_recovery(source).has_value();
}

void Machine::start() {
  if (process_) return;
  ++life_;
  clock_.trace("n{} starts", id());
  options_.replica.manifests =
      &manifests_.emplace(installed_ ? *installed_ : site_.installed(), disk_, site_.verifiers());
  if (manifests_->saved_version() < adopted_ && !newly_damaged_)
    ledger_.violate("not durable: n{} has come back without version {}", id(), adopted_);
  adopt_saved_manifests();
  LogOptions options{settings_.cluster, id(), options_.log, {}, random_.next()};
  options.on_entry = [&](const Entry& entry) { ledger_.shown_to_subscriber(id(), entry); };
  options.on_old_entry = options.on_entry;
  const bool newly_blank = disk_.used_bytes() == 0;
  options_.replica.blob_disk = &blob_disk_;
  blob_disk_.jobs.clear();
  auto replica = std::make_unique<Replica>(settings_, disk_, options_.replica);
  find_blobs(replica->large_values().store(), newly_damaged_, newly_blank);
  const Result<> opened = replica->open_log(std::move(options), clock_.wall());
  if (!opened) return fail(opened.error());
  check_recovery(replica->log());

  // The controller's clock is seldom of any help.
  settings_.first_incarnation =
      Incarnation(newly_blank || random_.one_in(2) ? 1 : random_.between(1, life_));
  settings_.nonce = random_.next();
  settings_.retain_age = options_.log.retain_age;
  process_ = std::make_unique<Process>(*this, std::move(replica));
  ledger_.supply().started(id(), process_->log);
  ledger_.quorum_audit().note_disk(settings_, process_->log);
  for (const Controller& controller : settings_.controllers) {
    process_->subscriber.push_back({controller.source});
  }
  process_->trickster.set_seed(tricks_);
  if (!plan_.empty()) set_plan(plan_);
  network_.attach(id(), this);
  if (clients_) clients_->note_started(*process_->replica);
  show_subscriber();
  wake();
}

// Before the replica is made, or between its steps.
void Machine::adopt_saved_manifests() {
  adopted_ = std::min(manifests_->saved_version(), last_version_);
  if (settings_.manifest <= old_keys_until_) settings_.signer = nullptr;
  if (settings_.manifest >= adopted_) return;
  if (!first_settings_) first_settings_ = settings_;
  const ManifestHistory& history = manifests_->history();
  Settings next = settings_;
  while (next.manifest < adopted_) {
    apply_manifest(next, history, next.manifest + 1, site_.verifiers());
    const std::string broken =
        ledger_.manifest_audit().check_adoption(id(), history, next.manifest);
    if (!broken.empty()) ledger_.violate("{}", broken);
    if (next.manifest <= manifests_->installed_version()) continue;
    for (const StreamEnd& end : history.change_to(next.manifest)->ends)
      ledger_.fenced(end.source, next.controller(end.source)->generation(), end.last);
  }
  const ManifestPtr before = history.at(settings_.manifest);
  const ManifestPtr after = history.at(adopted_);
  site_.add_secrets(next, *after);
  if (next.manifest <= old_keys_until_) next.signer = nullptr;
  next.node_key_tag += first_settings_->node_key_tag;
  clock_.trace("n{} adopts version {}", id(), adopted_);
  if (const Controller* own = next.running_controller(); own && !publisher_)
    publisher_.emplace(own->source, ledger_);
  process_ ? adopt_while_running(std::move(next)) : settings_.adopt(std::move(next));
  const auto has_new_key = [&](NodeId node) {
    return before->node_keys[node] != after->node_keys[node];
  };
  for (Port port; process_ && port.value < settings_.shape.links(); ++port) {
    if (has_new_key(id()) || has_new_key(settings_.shape.neighbour(id(), port)))
      network_.reset(id(), port);
  }
}

void Machine::adopt_while_running(Settings next) {
  if (process_->node().steps_down(next)) publisher_->lose_connection();
  process_->replica->adopt(std::move(next), clock_.now());
  process_->witness.note_new_sources();
  if (clients_) clients_->note_adopted();
  for (size_t i = process_->subscriber.size(); i < settings_.controllers.size(); ++i)
    process_->subscriber.push_back({settings_.controllers[i].source});
}

NodeKeyBytes Machine::node_key() const {
  if (settings_.manifest <= old_keys_until_) return kNoNodeKey;
  return manifests_->history().at(settings_.manifest)->node_keys[id()];
}

// Any other key gets a link, since a handshake would bring the two ends to the same version.
bool Machine::admits(const Host& peer) const {
  return !manifests_->history().at(settings_.manifest)->has_revoked(node_key_text(peer.node_key()));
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
    const Index next = process_->log.next(source);
    if (next > ledger_.everywhere(source)) continue;
    if (status().state != State::kReady) return;
    ledger_.violate("falsely ready: n{} lacks entry {} of source {}, which every node once had",
                    id(), next, source);
  }
}

// A node that its operator has told to do without a quorum promises nothing.
void Machine::check_quorum() {
  ledger_.quorum_audit().note_state(settings_, process_->log, keeper());
  const quorum::QuorumService& quorum = process_->replica->quorum();
  if (quorum.was_ever_forced()) return;
  std::string broken = ledger_.quorum_audit().check(settings_, process_->log, quorum,
                                                    ledger_.rogues(), clock_.now());
  if (broken.empty())
    broken = ledger_.manifest_audit().check_step(settings_, quorum, ledger_.rogues());
  if (!broken.empty()) ledger_.violate("{}", broken);
}

// A doubt without a cause excuses nothing.
bool Machine::is_in_doubt() const {
  return ever_damaged_ && process_->replica->quorum().is_in_doubt();
}

void Machine::kill() {
  ++life_;
  if (process_) end_process();
  if (first_settings_) settings_ = *std::exchange(first_settings_, std::nullopt);
}

void Machine::end_process() {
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
  abandon_blob_jobs();
  if (publisher_) publisher_->lose_connection();
  if (clients_) clients_->note_stopping();
  process_.reset();
  blob_disk_.jobs.clear();
  network_.attach(id(), nullptr);
}

void Machine::lose_power() {
  kill();
  disk_.crash();
  tear_blobs();
}

void Machine::fail(const std::string& why) {
  clock_.trace("n{} stops: {}", id(), why);
  if (says_lack_of_room(why)) ledger_.violate("n{} stops on a full disk: {}", id(), why);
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

void Machine::set_costs(CpuCosts costs) {
  costs_ = costs;
  network_.set_polled(id(), has_costs());
  // Work that was begun at the old costs ends at once.
  busy_until_ = {};
  if (process_ && process_->turn_due != Time::max()) {
    schedule<&Machine::finish_turn>(process_->turn_due = clock_.now());
  }
}

SimDisk& Machine::damage_disk() {
  newly_damaged_ = ever_damaged_ = true;
  ledger_.quorum_audit().note_damage(id());
  ledger_.manifest_audit().note_damage(id());
  return disk_;
}

void Machine::wipe_disk() {
  newly_damaged_ = ever_damaged_ = true;
  ledger_.quorum_audit().note_damage(id());
  ledger_.manifest_audit().note_wipe(id());
  disk_.wipe();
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
    process_->rogue = std::make_unique<Rogue>(settings_, process_->log, process_->trickster,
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
  fill_disk(std::nullopt);
  extra_sync_time_ = {};
  set_blob_disk_hung(false);
  set_costs(options_.costs);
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
  process_->replica->listener().link_up(port);
  wake();
}

void Machine::link_held_by_twin(Port port) {
  process_->replica->listener().link_held_by_twin(port);
}

void Machine::link_down(Port port) {
  process_->replica->listener().link_down(port);
  wake();
}

void Machine::receive(Port port, ByteSpan frame) {
  if (interceptor_.on_receive) {
    const std::optional<Frame> decoded = decode_frame(frame);
    if (decoded && !interceptor_.on_receive(port, *decoded)) return wake();
  }
  process_->trickster.received(port, frame);
  process_->witness.received(port, frame);
  process_->replica->listener().receive(port, frame);
  wake();
}

// A subscriber that starts again from the beginning at every start, and so reads the disk too.
void Machine::show_subscriber() {
  Log& log = process_->log;
  while (const EntryPtr entry = log.read_next(process_->subscriber)) {
    const Header& header = entry->header();
    ledger_.shown_to_subscriber(id(), *entry);
    Cursor& cursor = *std::ranges::find(process_->subscriber, header.source, &Cursor::source);
    const bool announced_gap =
        header.first_seq > cursor.next &&
        (log.floor(header.source) > Index(1) ||
         ledger_.is_forced_jump(header.source, cursor.next, header.first_seq));
    if (header.first_seq != cursor.next && !announced_gap) {
      return ledger_.violate("order: a subscriber of n{} got seq {} of source {}, not {}", id(),
                             header.first_seq, header.source, cursor.next);
    }
    cursor.next = header.next_seq();
    delivered_[header.source] = std::max(delivered(header.source), header.last_seq());
  }
  // A gap that ends in an entry without messages gives the subscriber nothing to read.
  for (const auto& [source, next] : process_->subscriber) {
    if (ledger_.is_forced_jump(source, next, log.delivered(source) + 1))
      delivered_[source] = log.delivered(source);
    const Index floor = log.floor(source);
    if (floor == Index(1) || log.delivered(source) < next) continue;
    const EntryPtr first = ledger_.entry(source, floor);
    if (first && first->header().first_seq > log.delivered(source)) {
      delivered_[source] = log.delivered(source);
    }
  }
}

}  // namespace toruscast::lab

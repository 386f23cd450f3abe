#include "replica/replica.h"

#include <algorithm>

#include "broadcast/link_scheduler.h"
#include "consensus/id_sync.h"
#include "manifest/former_ids.h"
#include "node/readiness.h"
#include "replica/disk_probe.h"
#include "replica/stream_end.h"
#include "rollcall/reporter.h"
#include "state/revocation.h"

namespace toruscast {
namespace {

// A node that is behind and has cores to spare takes its steps far more often.
constexpr Duration kStarvedStepGap = 100ms;
// The log cannot begin its next segment meanwhile, and a node that stands still is not waited for.
constexpr Duration kLongestStateChore = 1s;
// A review looks at every table, so most steps make none.
constexpr Duration kReviewStampsEvery = 250ms;

uint8_t find_troubles(const state::Courier& courier, const results::ResultStore& results,
                      Time now) {
  using enum rollcall::Report::Trouble;
  using enum results::ApplierStatus::State;
  uint8_t troubles = courier.is_fetching() ? kLacksState : 0;
  for (const results::ApplierStatus& applier : results.status(now)) {
    if (applier.state == kFailing) troubles |= kApplyFails;
    if (applier.state == kStuck || applier.state == kDead) troubles |= kApplyIsHalted;
  }
  return troubles;
}

void describe_sources(const Settings& settings, LogOptions& options) {
  const Controller* own = hosted_controller(settings);
  options.own_source = own ? std::optional(own->source) : std::nullopt;
  options.staging_for.clear();
  for (const Controller& controller : settings.controllers) {
    if (settings.port_to(controller.node)) options.staging_for.push_back(controller.source);
    options.rates.emplace_back(controller.source, controller.rate);
    if (controller.generation() > Generation())
      options.fences[controller.source] = {controller.fence(), controller.generation()};
  }
}

size_t most_state_keys(const Settings& settings) {
  return std::max(settings.max_state_keys, settings.most_state_keys_ever);
}

}  // namespace

Replica::Replica(Settings& settings, Disk& disk, ReplicaOptions options)
    : settings_(settings),
      disk_(disk),
      options_(std::move(options)),
      pacer_(settings.shape, settings.self, options_.pace),
      keeper_(std::make_unique<state::Keeper>(disk, most_state_keys(settings))) {
  if (settings.level >= kFourthLevel) keeper_->shelf().allow_packs();
  keeper_->correct_stamps(settings);
  if (!options_.blob_disk) return;
  large_values_ = std::make_unique<LargeValues>(settings, options_.blob_limits, *options_.blob_disk,
                                                *keeper_, disk_budget_);
  keeper_->shelf().set_observer(std::bind_front(&LargeValues::note_value, large_values_.get()));
}

Result<> Replica::open_log(LogOptions options, WallTime now) {
  const LogLimits limits = options.limits;
  if (options.limits.retain_bytes > 0 || options.limits.retain_age > 0s) keeper_->expect_trimming();
  for (auto* callback : {&options.on_entry, &options.on_old_entry, &options.on_append}) {
    const bool is_old = callback == &options.on_old_entry;
    *callback = [this, is_old, observer = std::move(*callback)](const Entry& entry) {
      if (observer) observer(entry);
      if (!is_old) keeper_->apply(entry);
      version_marks_.note(entry.header());
      if (large_values_) large_values_->note_entry(entry);
      if (quorum_) quorum_->note_logged(entry);
      if (manifests_) manifests_->note_logged(entry);
      if (clerk_) clerk_->note_entry(entry);
      if (node_) pacer_.note_entry(entry.bytes().size());
    };
  }
  options.keep_from = [this](Source source) {
    keeper_->expect_trimming();  // even without limits, a start does not read all of the log
    return keeper_->keep_from(source);
  };
  if (large_values_)
    options.show_from = std::bind_front(&LargeValues::first_lacking, large_values_.get());
  if (limits.retain_age > 0s) {
    holds_.emplace(settings_.shape.links(), limits.retain_age);
    options.held_from = std::bind_front(&RetentionHolds::first_held, &*holds_);
  }
  options.settled = [this](Source source) {
    return quorum_ ? quorum_->settled_anywhere(source) : Index();
  };
  options.unsaved_values = [this] { return keeper_->unsaved_values(); };
  options.unsaved_entries = [this](Source source) { return keeper_->unsaved_entries(source); };
  options.save_state = [this](const Entry& entry) { return keeper_->save_now(entry); };
  describe_sources(settings_, options);
  options.node_key_tag = settings_.node_key_tag;
  const Result<LostDiskMark::Loss> marked = LostDiskMark::find_or_make(disk_);
  TRY(marked);
  has_lost_disk_ = *marked == LostDiskMark::Loss::kWhole;
  options.on_recovered = [this, limits, marked = *marked](const TailDamage& damage) {
    keeper_->discard_replaced_files();
    // A file of the state that cannot be read may name any of the large values.
    if (large_values_ && keeper_->shelf().was_read_whole())
      large_values_->make_room_for_start(disk_, limits);
    return own_up_to(damage, marked);
  };
  if (std::ranges::count(settings_.sentinels, settings_.self, &Sentinel::node) > 0) {
    quorum_options_ = {static_cast<uint64_t>(now.time_since_epoch() / 1s), has_lost_disk_};
  }
  if (options_.manifests) {
    manifests_ = std::make_unique<reconfig::ManifestService>(settings_, *options_.manifests, disk_,
                                                             quorum_options_.has_lost_disk);
  }
  results::RecordFile::Options of_marks{"version-marks", 0, /*syncs_per_s=*/1};
  of_marks.counts_from_any_node = true;
  results::RecordFile::Options of_trims{"unsettled-trims", 0, /*syncs_per_s=*/1};
  results::RecordFile::Options of_stamps{"false-stamps", 0, /*syncs_per_s=*/1};
  if (options_.manifests) {
    of_marks.former_ids = of_trims.former_ids = of_stamps.former_ids =
        former_ids(options_.manifests->history(), settings_.manifest, settings_.self);
  }
  version_marks_file_ =
      std::make_unique<results::RecordFile>(disk_, version_marks_, settings_, of_marks);
  false_stamps_file_ =
      std::make_unique<results::RecordFile>(disk_, false_stamps_, settings_, of_stamps);
  unsettled_trims_file_ =
      std::make_unique<results::RecordFile>(disk_, unsettled_trims_, settings_, of_trims);
  // Release 0.2.0 wrote no such file, so one that says nothing is damaged, or is another node's.
  if (options.own_source && !unsettled_trims_.accounted(*options.own_source) &&
      disk_.open(of_trims.name)) {
    unsettled_trims_.set_accounted(*options.own_source, Seq());
  }
  auto log = Log::open(disk_, std::move(options), now);
  TRY(log);
  log_ = std::move(*log);
  disk_budget_.set_log(*log_, limits, disk_);
  if (large_values_) large_values_->note_log(*log_);
  give_up_retired_holes();
  auto of_results = results::RecordFile::for_results();
  if (options_.manifests)
    of_results.former_ids =
        former_ids(options_.manifests->history(), settings_.manifest, settings_.self);
  result_file_ = std::make_unique<results::RecordFile>(disk_, result_store_, settings_, of_results);
  return keeper_->open(*log_);
}

// A log that cannot tell how far its streams had come is worth no more than an empty one.
Result<> Replica::own_up_to(const TailDamage& damage, LostDiskMark::Loss marked) {
  using enum LostDiskMark::Loss;
  LostDiskMark::Loss loss = marked;
  if (damage.is_found) loss = std::max(marked, damage.has_spared_entries ? kPartial : kWhole);
  has_lost_disk_ = quorum_options_.has_lost_disk = loss != kNone;
  quorum_options_.is_loss_partial = loss == kPartial;
  // After an earlier loss, a stream may have gone on only because the node was catching up.
  if (marked == kNone) quorum_options_.intact = damage.intact;
  return loss == marked ? Result<>() : with_advice(LostDiskMark::make(disk_, loss));
}

void Replica::start(Store& store, Links& links, Time now) {
  disk_answered_ = now;
  own_up_to_lost_pledges(kFirstManifest);
  mark_queued_revocations();
  node_ = std::make_unique<Node>(settings_, store, links, now);
  router_ = std::make_unique<Router>(*node_);
  quorum_options_.inspect_state = [this](Source source) {
    std::ignore =
        keeper_->table(source).is_proven();  // A sentinel vouches only for a checked stamp.
    const Controller& controller = *settings_.controller(source);
    return quorum::StateCondition{
        .is_incomplete = !has_whole_state(controller).value_or(true) ||
                         !keeper_->is_fetched_state_durable(source),
        .saw_false_stamp = false_stamps_.has_caught(controller, *keeper_)};
  };
  quorum_ = std::make_unique<quorum::QuorumService>(settings_, store, node_->links(),
                                                    quorum_options_, now);
  node_->set_quorum(*quorum_);
  node_->on_sealed(std::bind_front(&quorum::QuorumService::note_sealed, quorum_.get()));
  router_->add(*quorum_, Router::Order::kBeforeProtocol);
  router_->add(quorum_->ack_service(), Router::Order::kBeforeProtocol);
  if (manifests_) {
    const auto logged_end = [this](const Revocation& revocation) {
      return logged_stream_end(revocation, settings_, *log_, *keeper_, false_stamps_);
    };
    const auto good_staged = [this](const Revocation& revocation) {
      return last_good_staged(revocation, settings_, *log_, *keeper_, false_stamps_);
    };
    manifests_->start(
        *quorum_, node_->links(), std::bind_front(&Node::publish, node_.get()),
        {logged_end, std::bind_front(&Node::stopped_acceptor, node_.get()), good_staged}, now);
    router_->add(*manifests_, Router::Order::kAfterProtocol);
  }
  reporter_ = std::make_unique<rollcall::NodeReporter>(
      settings_.self, *node_, *log_,
      [this](Time at) { return find_troubles(*courier_, result_store_, at); },
      [this](Source source, Seq seq) {
        return large_values_ ? large_values_->held_around(source, seq)
                             : log_->held_around(source, seq);
      },
      [this](Source source) -> std::optional<rollcall::NodeReporter::Fetch> {
        const auto seq = large_values_ ? large_values_->first_fetching(source) : std::nullopt;
        if (!seq) return std::nullopt;
        return {{*seq, *large_values_->first_lacking(source),
                 large_values_->service().fetched_chunks(source),
                 large_values_->service().lacking_bytes(source)}};
      },
      [this](Status& status, Time at) {
        if (large_values_) large_values_->add_to(status, at);
      });
  clerk_ = std::make_unique<rollcall::Clerk>(settings_, node_->links(), *reporter_);
  router_->add(*clerk_, Router::Order::kBeforeProtocol);
  clerk_->describe_stream = [this](Source source) {
    return rollcall::LowWatermark::Stream{source, quorum_->held_by_quorum(source),
                                          log_->next(source) - 1, reporter_->decided(source),
                                          quorum_->fresh_as_of(source).value_or(Time::min())};
  };
  clerk_->fetched_value_bytes = [this] {
    return large_values_ ? large_values_->service().fetched_bytes() : 0;
  };
  clerk_->kept_values = [this] {
    const uint64_t room =
        large_values_ ? large_values_->service().allocator().half_bytes() : UINT64_MAX;
    return rollcall::ValueWindow::Share{std::min(options_.blob_limits.retain_bytes, room),
                                        blobs::kMaxHistoryBlobs};
  };
  courier_ = std::make_unique<state::Courier>(settings_, *keeper_, node_->links());
  router_->add(*courier_, Router::Order::kAfterProtocol);
  if (large_values_) {
    large_values_->start(*node_, *quorum_, now);
    router_->add(large_values_->service(), Router::Order::kAfterProtocol);
    for (const auto& [seq, id] : large_values_->maybe_lacked())
      clerk_->note_value(id.source, seq, id.ref.size);
  }
  clerk_->set_history_bytes(log_->least_history_bytes());
  result_store_.start([this](Source source) { return log_->delivered(source); }, now);
  const auto has_entries = [this](const Controller& each) {
    return log_->delivered(each.source) > Seq();
  };
  result_store_.await_appliers(!has_lost_disk_ &&
                               std::ranges::none_of(settings_.controllers, has_entries));
  logged_results_ = std::make_unique<results::LoggedResults>(result_store_, *log_);
  result_service_ =
      std::make_unique<results::ResultService>(settings_, node_->links(), *logged_results_);
  result_service_->responder().make_report = [this](const Controller& caller, Seq seq, Time at) {
    const rollcall::Report report = reporter_->make_report(caller, seq, at);
    Bytes bytes;
    append_report(bytes, report);
    return seq == Seq() || report.holds(seq) ? std::optional(bytes) : std::nullopt;
  };
  router_->add(*result_service_, Router::Order::kBeforeProtocol);
  cursors_ = std::make_unique<CursorWitnesses>(settings_, disk_, node_->links(), *quorum_,
                                               options_.manifests);
  router_->add(cursors_->service(), Router::Order::kBeforeProtocol);
  owners_ = std::make_unique<standby::Owners>(settings_, *keeper_, store, *quorum_);
  reads_.emplace(read::Parts{settings_, *log_, *node_, *keeper_, *quorum_, *owners_, version_marks_,
                             result_store_, manifests_.get(), large_values_.get()});
  equip_controller();
}

void Replica::equip_controller() {
  const std::optional<Source> own = node_->own_source();
  if (!own || digester_) return;
  digester_ = std::make_unique<state::StateDigester>(*keeper_, settings_, *own);
  node_->set_stamper(*digester_);
  settle_window_ =
      std::make_unique<SettleWindow>(*own, *log_, *quorum_, *node_, *clerk_->back_pressure());
  node_->set_admission_control(*settle_window_);
  standby::ControllerParts parts{
      settings_,
      *own,
      *node_,
      *keeper_,
      *quorum_,
      *owners_,
      std::bind_front(&VersionMarks::last_seq_before, &version_marks_, *own),
      *digester_};
  if (large_values_) {
    parts.blobs = {&large_values_->store(), large_values_->outbox(), options_.blob_disk};
    large_values_->outbox()->gates().may_send = [this](uint64_t bytes_under_way) {
      return !clerk_->back_pressure() || clerk_->back_pressure()->may_send_value(bytes_under_way);
    };
  }
  standby_ = std::make_unique<standby::StandbyService>(parts);
  publishes_ = std::make_unique<publish::PublishTracker>(
      publish::Parts{settings_, *own, *node_, *log_, *quorum_, unsettled_trims_, *keeper_,
                     *digester_, large_values_ ? &large_values_->store() : nullptr,
                     large_values_ ? large_values_->outbox() : nullptr},
      *standby_);
}

// Each part comes after those that it reads.
void Replica::adopt(Settings next, Time now) {
  const ManifestVersion before = settings_.manifest;
  const bool steps_down = node_->steps_down(next);
  for (const Controller& controller : settings_.controllers) {
    if (large_values_ && next.controller(controller.source)->generation() > controller.generation())
      large_values_->note_fence(controller.source);
  }
  settings_.adopt(std::move(next));
  if (manifests_) manifests_->adopt();
  mark_queued_revocations();

  LogOptions sources;
  describe_sources(settings_, sources);
  log_->set_sources(sources);
  log_->set_node_key_tag(settings_.node_key_tag);
  own_up_to_lost_pledges(before);
  keeper_->raise_max_keys(most_state_keys(settings_));
  keeper_->correct_stamps(settings_);
  if (settings_.level >= kFourthLevel) keeper_->shelf().allow_packs();
  quorum_->adopt(now);
  node_->adopt(settings_, now);
  if (steps_down) {
    publishes_.reset();
    standby_.reset();
    settle_window_.reset();
    digester_.reset();
  }
  if (standby_) standby_->adopt();
  if (publishes_) publishes_->adopt();
  clerk_->adopt();
  clerk_->set_history_bytes(log_->least_history_bytes());
  result_service_->adopt();
  if (large_values_) large_values_->adopt(*node_);
  equip_controller();
}

// True if that has changed the settings.
bool Replica::mark_queued_revocations() {
  bool has_changed = false;
  for (Controller& controller : settings_.controllers) {
    const bool is_queued = manifests_ && manifests_->queued().revokes(controller.source);
    has_changed |= std::exchange(controller.is_revocation_queued, is_queued) != is_queued;
  }
  return has_changed;
}

// A node that has lost its disk starts on an old manifest. So it learns only later of some
// controllers to which it may have made promises.
void Replica::own_up_to_lost_pledges(ManifestVersion known) {
  // planted: a-lost-disk-forgets-only-the-first-controllers
  if (!has_lost_disk_) return;
  for (const Controller& controller : settings_.controllers) {
    if (controller.first_version <= known || !settings_.port_to(controller.node) ||
        log_->acceptor_state(controller.source) != AcceptorState()) {
      continue;
    }
    log_->set_acceptor_state(controller.source, {.forgot = true});
    owned_up_at_ = log_->written();
  }
}

// No neighbour is asked for the stream of a source that the manifest does not have. But the
// node may have lost the version that added it, which its entries then name.
void Replica::give_up_retired_holes() {
  damage_events_ = log_->damage_events();
  for (const Source source : log_->sources()) {
    if (std::ranges::count(settings_.controllers, source, &Controller::source) == 0 &&
        !version_marks_.last_seq_before(source, settings_.manifest + 1)) {
      log_->give_up_holes(source);
      log_->give_up_newest(source);
    }
  }
}

// All nodes would wait for a controller or its neighbours, so those go on as usual.
void Replica::save_work_while_behind() {
  const auto is_near = [this](const Controller& each) {
    return each.node == settings_.self || settings_.port_to(each.node);
  };
  Duration lag = node_->lag();
  if (lag > 0s && std::ranges::any_of(settings_.controllers, is_near)) lag = {};
  pacer_.set_lag(lag);
  quorum_->note_starved_lag(node_->link_scheduler().step_gap() >= kStarvedStepGap ? lag : 0s);
}

void Replica::begin_turn(Time now, WallTime wall_time) {
  result_store_.set_clock(now, wall_time);
  save_work_while_behind();
  pacer_.set_slow_links(node_->has_slow_links());
  LinkScheduler& links = node_->link_scheduler();
  for (Port port; port.value < settings_.shape.links(); ++port) {
    pacer_.set_neighbours_interval(port, links.neighbours_interval(port));
    const LinkCredit& credit = links.credit(port);
    quorum_->note_link_wait(port, credit.longest_wait(now));
    quorum_->note_link_queueing(port, credit.has_long_queue() ? credit.last_round_trip() : 0s);
  }
  pacer_.begin_turn(now, wall_time, router_->frames_received());
  node_->set_busy(pacer_.next() > now);
  links.set_packet_wait(pacer_.packet_wait());
  links.set_interval(pacer_.long_interval());
  node_->set_has_cores(!pacer_.is_slowed_by_cores() && links.step_gap() < kStarvedStepGap);
  node_->set_turn_interval(pacer_.interval(), now);
  quorum_->note_round_trip(node_->round_trips().across());
}

Time Replica::step(Time now) {
  if (has_new_damage()) give_up_retired_holes();
  // A chore may be long on a sound disk, so it counts only from when a probe would have been due.
  if (chore_ != Chore::kNone) {
    node_->note_disk_wait(std::max(chore_began_, disk_answered_ + kDiskHung));
  }
  Time wake = router_->step(now);
  if (manifests_ && !manifests_->queued().changes().empty() && mark_queued_revocations())
    node_->adopt(settings_, now);
  if (large_values_) wake = std::min(wake, large_values_->step(now));
  if (holds_) holds_->step({settings_, *node_, *log_, large_values_.get()}, now);
  if (standby_) wake = std::min(wake, standby_->step(now));
  if (settle_window_) wake = std::min(wake, settle_window_->step(now));
  if (publishes_) publishes_->step(now);
  if (digester_) wake = std::min(wake, digester_->step(now));
  review_stamps(now);
  if (chore_ == Chore::kState && now >= chore_began_ + kLongestStateChore)
    keeper_->shelf().cut_chore_short();
  if (now < chores_wait_until_) {
    wake = std::min(wake, chores_wait_until_);
  } else if (chore_ == Chore::kNone && disk_budget_.may_write_small_files()) {
    for (const results::RecordFile* file : small_files())
      wake = std::min(wake, std::max(file->due_at(), now));
  }
  return std::min(wake, keeper_->step(now, log_->waits_for_state()));
}

void Replica::review_stamps(Time now) {
  if (now < review_stamps_at_) return;
  review_stamps_at_ = now + kReviewStampsEvery;
  for (const Controller& controller : settings_.controllers)
    false_stamps_.review(controller, *keeper_);
}

// Nothing if that cannot be known. A successor whose good seq has failed repeats the revoked stamp,
// which may be false. All that state is withheld, and must not keep every node unready, and every
// sentinel from counting, until the operator withdraws the seq.
std::optional<bool> Replica::has_whole_state(const Controller& controller) const {
  const state::Table& table = keeper_->table(controller.source);
  if (!table.may_lack_rows()) return keeper_->lacking(controller.source).empty();
  if (table.at() > controller.fence() && state::has_unchecked_stamp(controller, table))
    return std::nullopt;
  return false;
}

// An operator replaces the next node once this one is ready, so it must have its state by then. The
// sources' own states stay as they are, since `get` can go on with the keys that are here.
Status Replica::status(Time now) const {
  Status status = node_->status(now);
  std::vector<Readiness::MissingState> missing;
  for (const Controller& controller : settings_.controllers) {
    if (has_whole_state(controller).value_or(true)) continue;
    const Index newest = keeper_->table(controller.source).at();
    missing.push_back({controller.source, false_stamps_.has_caught(controller, *keeper_) ||
                                              quorum_->has_seen_false_stamp(controller, newest)});
  }
  Readiness::judge_state(status, missing);
  if (large_values_) large_values_->add_to(status, now);
  if (is_disk_full(now) && status.state != State::kReady)
    status.reason = "the disk is full, and " + status.reason;
  return status;
}

void Replica::add_to(WorkingSet& set) const {
  router_->add_to(set);
  node_->add_to(set);
  log_->add_to(set);
  set.add_all(quorum_, clerk_, result_service_, cursors_, manifests_, courier_, large_values_,
              keeper_, logged_results_, version_marks_file_, unsettled_trims_file_, result_file_);
}

void Replica::note_suspension(Duration length) {
  node_->note_suspension(length);
  quorum_->note_suspension(length);
  if (large_values_ && large_values_->outbox()) large_values_->outbox()->note_suspension(length);
}

publish::PublishGate Replica::publish_gate() const {
  return {settings_, *node_, *log_, standby_.get(), publishes_.get()};
}

bool Replica::skip_gaps() {
  const bool has_skipped_values = large_values_ && large_values_->service().give_up_stalled();
  return node_->skip_gaps() || has_skipped_values;
}

void Replica::finish_commit(std::unique_ptr<Commit> commit, Time now) {
  disk_answered_ = now;
  log_->finish_commit(std::move(commit));
}

Time Replica::note_full_disk(Time now) {
  disk_budget_.note_full_disk(now);
  return disk_budget_.retry_at();
}

std::unique_ptr<Commit> Replica::begin_chore(Time now, WallTime wall_time) {
  if (chore_ != Chore::kNone || now < chores_wait_until_) return nullptr;
  chore_began_ = now;
  disk_budget_.update_log(wall_time);
  const bool may_save_state = disk_budget_.may_save_state();
  std::unique_ptr<Commit> chore = manifests_ ? manifests_->begin_chore(now) : nullptr;
  if (chore) {
    chore_ = Chore::kManifest;
  } else if (disk_budget_.is_measurement_due(now)) {
    chore = std::make_unique<DiskMeasurement>(disk_);
    chore_ = Chore::kMeasurement;
  } else if ((chore = log_->begin_chore(wall_time))) {
    chore_ = Chore::kLog;
  } else if (disk_budget_.may_write_small_files() && (chore = begin_small_file(now))) {
    chore_ = Chore::kResults;
  } else if (may_save_state && (chore = keeper_->shelf().begin_chore())) {
    chore_ = Chore::kState;
  } else if (has_lost_disk_ && quorum_->has_manifest_as_of() && log_->durable() >= owned_up_at_ &&
             !quorum_->is_in_doubt() && !(manifests_ && manifests_->is_in_doubt())) {
    has_lost_disk_ = false;
    chore = std::make_unique<LostDiskMark>(disk_);
    chore_ = Chore::kMark;
  } else if (now >= disk_answered_ + kDiskHung) {
    chore = std::make_unique<DiskProbe>(disk_);
    chore_ = Chore::kProbe;
  }
  return chore;
}

// They take turns, so that on a slow disk a busy one starves no other.
std::unique_ptr<Commit> Replica::begin_small_file(Time now) {
  const auto files = small_files();
  for (size_t tried = 0; tried < files.size(); ++tried) {
    small_file_ = (small_file_ + 1) % files.size();
    if (std::unique_ptr<Commit> chore = files[small_file_]->begin_chore(now)) return chore;
  }
  return nullptr;
}

void Replica::finish_chore(std::unique_ptr<Commit> chore, Time now) {
  if (chore_ == Chore::kProbe) disk_answered_ = now;
  node_->note_disk_wait(std::nullopt);
  const Chore kind = std::exchange(chore_, Chore::kNone);
  if (chore->has_lacked_room()) chores_wait_until_ = note_full_disk(now);
  if (kind == Chore::kMeasurement)
    disk_budget_.note_measurement(static_cast<const DiskMeasurement&>(*chore).free_bytes(), now);
  if (kind == Chore::kManifest) manifests_->finish_chore(std::move(chore), now);
  if (kind == Chore::kResults) small_files()[small_file_]->finish_chore(std::move(chore));
  if (kind == Chore::kState)
    disk_budget_.note_state_files(keeper_->shelf().finish_chore(std::move(chore)));
  if (kind != Chore::kLog) return;
  log_->finish_chore(std::move(chore));
  clerk_->set_history_bytes(log_->least_history_bytes());
}

}  // namespace toruscast

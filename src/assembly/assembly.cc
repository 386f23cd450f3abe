#include "assembly/assembly.h"

#include <algorithm>

#include "assembly/disk_probe.h"
#include "assembly/lost_disk_mark.h"
#include "node/readiness.h"
#include "rollcall/reporter.h"
#include "state/lookup.h"
#include "base/trial.h"

namespace toruscast {
namespace {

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

}  // namespace

Assembly::Assembly(const Settings& settings, Disk& disk, AssemblyOptions options)
    : settings_(settings),
      disk_(disk),
      options_(std::move(options)),
      pacer_(settings.shape, settings.self, options_.pace),
      keeper_(std::make_unique<state::Keeper>(disk, options_.max_state_keys)) {
  if (!options_.blob_disk) return;
  large_values_ =
      std::make_unique<LargeValues>(settings, options_.blob_limits, *options_.blob_disk, *keeper_);
  keeper_->shelf().set_observer(std::bind_front(&LargeValues::note_value, large_values_.get()));
}

Result<> Assembly::open_log(LogOptions options, WallTime now) {
  const LogLimits limits = options.limits;
  if (options.limits.retain_bytes > 0 || options.limits.retain_age > 0s) keeper_->expect_trimming();
  for (auto* callback : {&options.on_entry, &options.on_append}) {
    *callback = [this, observer = std::move(*callback)](const Entry& entry) {
      if (observer) observer(entry);
      keeper_->apply(entry);
      if (large_values_) large_values_->note_entry(entry);
      if (quorum_) quorum_->note_logged(entry);
      if (clerk_) clerk_->note_entry(entry);
      if (node_) pacer_.note_entry();
    };
  }
  options.keep_from = [this](Source source) {
    keeper_->expect_trimming();  // even without limits, a start does not read all of the log
    return keeper_->keep_from(source);
  };
  if (large_values_)
    options.show_from = std::bind_front(&LargeValues::first_lacking, large_values_.get());
  options.settled = [this](Source source) {
    return quorum_ ? quorum_->settled_anywhere(source) : Index();
  };
  options.unsaved_entries = [this](Source source) { return keeper_->unsaved_entries(source); };
  options.save_state = [this](const Entry& entry) { return keeper_->save_now(entry); };
  for (const Controller& controller : settings_.controllers) {
    options.rates.emplace_back(controller.source, controller.rate);
    if (controller.generation() > Generation())
      options.fences[controller.source] = {controller.fence(), controller.generation()};
  }
  options.node_key_tag = settings_.node_key_tag;
  if (std::ranges::count(settings_.sentinels, settings_.self, &Sentinel::node) > 0) {
    const Result<bool> has_lost_disk = LostDiskMark::find_or_make(disk_);
    TRY(has_lost_disk);
    quorum_options_ = {static_cast<uint64_t>(now.time_since_epoch() / 1s), *has_lost_disk};
  }
  auto log = Log::open(disk_, std::move(options), now);
  TRY(log);
  log_ = std::move(*log);
  if (large_values_) large_values_->note_log(*log_, limits);
  give_up_retired_holes();
  result_file_ = std::make_unique<results::ResultFile>(disk_, result_store_, settings_);
  return keeper_->open(*log_);
}

void Assembly::start(Store& store, Links& links, Time now) {
  disk_answered_ = now;
  node_ = std::make_unique<Node>(settings_, store, links, now);
  router_ = std::make_unique<Router>(*node_);
  quorum_options_.logged_sources = log_->sources();
  quorum_ = std::make_unique<quorum::QuorumService>(settings_, store, node_->links(),
                                                    quorum_options_, now);
  node_->set_quorum(*quorum_);
  router_->add(*quorum_, Router::Order::kBeforeProtocol);
  reporter_ = std::make_unique<rollcall::NodeReporter>(
      settings_.self, *node_, *log_,
      [this](Time at) { return find_troubles(*courier_, result_store_, at); },
      [this](Source source, Seq seq) {
        return large_values_ ? large_values_->held_around(source, seq)
                             : log_->held_around(source, seq);
      });
  clerk_ = std::make_unique<rollcall::Clerk>(settings_, node_->links(), *reporter_);
  router_->add(*clerk_, Router::Order::kBeforeProtocol);
  clerk_->set_history_bytes(log_->least_history_bytes());
  courier_ = std::make_unique<state::Courier>(settings_, *keeper_, node_->links());
  router_->add(*courier_, Router::Order::kAfterProtocol);
  if (large_values_) {
    large_values_->start(*node_, *quorum_, now);
    router_->add(large_values_->service(), Router::Order::kAfterProtocol);
  }
  result_store_.start([this](Source source) { return log_->delivered(source); }, now);
  logged_results_ = std::make_unique<results::LoggedResults>(result_store_, *log_);
  result_service_ =
      std::make_unique<results::ResultService>(settings_, node_->links(), *logged_results_);
  router_->add(*result_service_, Router::Order::kBeforeProtocol);

  const auto own = std::ranges::find(settings_.controllers, settings_.self, &Controller::node);
  if (own == settings_.controllers.end()) return;
  notary_ = std::make_unique<state::Notary>(*keeper_, *own, options_.state_topics,
                                            options_.drop_state_topics,
                                            options_.drop_state_at_entry, options_.kept_elsewhere);
  node_->set_stamper(*notary_);
  settle_window_ = std::make_unique<SettleWindow>(own->source, *log_, *quorum_, *node_,
                                                  *clerk_->back_pressure());
  node_->set_admission_control(*settle_window_);
}

// No neighbour is asked for the stream of a controller that has been retired.
void Assembly::give_up_retired_holes() {
  damage_events_ = log_->damage_events();
  for (const Source source : log_->sources()) {
    if (std::ranges::count(settings_.controllers, source, &Controller::source) == 0) {
      log_->give_up_holes(source);
      log_->give_up_newest(source);
    }
  }
}

// A busy node writes its links once a turn, and the next hop should not wait for the slow work.
bool Assembly::begin_turn(Time now, WallTime wall_time) {
  pacer_.begin_turn(now, wall_time, router_->frames_received());
  if (pacer_.next() <= now || TRIAL(ONE, 0)) return false;
  node_->relay(now);
  return true;
}

Time Assembly::step(Time now) {
  if (has_new_damage()) give_up_retired_holes();
  // A chore may be long on a sound disk, so it counts only from when a probe would have been due.
  if (chore_ != Chore::kNone) {
    node_->note_disk_wait(std::max(chore_began_, disk_answered_ + kDiskHung));
  }
  Time wake = router_->step(now);
  if (large_values_) wake = std::min(wake, large_values_->step(now));
  if (settle_window_) wake = std::min(wake, settle_window_->step(now));
  if (chore_ == Chore::kNone && !log_->is_making_room()) {
    wake = std::min(wake, std::max(result_file_->due_at(), now));
  }
  return std::min(wake, keeper_->step(now, log_->waits_for_state()));
}

// An operator replaces the next node once this one is ready, so it must have its state by then. The
// sources' own states stay as they are, since `get` can go on with the keys that are here.
Status Assembly::status(Time now) const {
  Status status = node_->status(now);
  std::vector<Readiness::KeptState> kept;
  for (const Controller& controller : settings_.controllers) {
    const Source source = controller.source;
    const state::Table& table = keeper_->table(source);
    kept.push_back({source, table.is_proven() && keeper_->lacking(source).empty()});
    for (const auto& [topic, since] : table.topics()) {
      const bool is_foreign = state::has_foreign_rows(table, controller, topic);
      if (is_foreign || state::may_lack_foreign_rows(*keeper_, controller, topic))
        status.foreign_topics.push_back(topic);
      kept.back().has_foreign_topic |= is_foreign;
    }
  }
  Readiness::judge_state(status, kept);
  if (large_values_) large_values_->add_to(status);
  return status;
}

void Assembly::note_suspension(Duration length) {
  node_->note_suspension(length);
  quorum_->note_suspension(length);
}

// A config may be older than the stream, and a topic that has keys then stays.
bool Assembly::is_own_state_topic(std::string_view topic) const {
  const std::optional<Source> own = node_->own_source();
  return own && (std::ranges::count(options_.state_topics, topic) > 0 ||
                 keeper_->table(*own).topics().contains(topic));
}

void Assembly::finish_commit(std::unique_ptr<Commit> commit, Time now) {
  disk_answered_ = now;
  log_->finish_commit(std::move(commit));
}

std::unique_ptr<Commit> Assembly::begin_chore(Time now, WallTime wall_time) {
  if (chore_ != Chore::kNone) return nullptr;
  chore_began_ = now;
  if (const auto free = large_values_ ? large_values_->take_shrink_request() : std::nullopt)
    free_after_state_ = free;
  if (const auto free = std::exchange(free_after_state_, {}))
    log_->note_other_files(*free, wall_time);
  std::unique_ptr<Commit> chore = log_->begin_chore(wall_time);
  if (chore) {
    chore_ = Chore::kLog;
  } else if (!log_->is_making_room() && (chore = result_file_->begin_chore(now))) {
    chore_ = Chore::kResults;
  } else if (!log_->is_making_room() && (chore = keeper_->shelf().begin_chore())) {
    chore_ = Chore::kState;
  } else if (quorum_options_.has_lost_disk && !quorum_->is_in_doubt()) {
    quorum_options_.has_lost_disk = false;
    chore = std::make_unique<LostDiskMark>(disk_);
    chore_ = Chore::kMark;
  } else if (now >= disk_answered_ + kDiskHung) {
    chore = std::make_unique<DiskProbe>(disk_);
    chore_ = Chore::kProbe;
  }
  return chore;
}

void Assembly::finish_chore(std::unique_ptr<Commit> chore, Time now) {
  if (chore_ == Chore::kProbe) disk_answered_ = now;
  node_->note_disk_wait(std::nullopt);
  const Chore kind = std::exchange(chore_, Chore::kNone);
  if (kind == Chore::kResults) result_file_->finish_chore(std::move(chore));
  if (kind == Chore::kState) free_after_state_ = keeper_->shelf().finish_chore(std::move(chore));
  if (kind != Chore::kLog) return;
  log_->finish_chore(std::move(chore));
  clerk_->set_history_bytes(log_->least_history_bytes());
}

}  // namespace toruscast

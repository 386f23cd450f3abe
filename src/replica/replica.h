// All of one node that needs no sockets, threads or clock: the log, the protocol, the roll call,
// the state and the pacer, joined together. The daemon and the simulator both run this class.
#pragma once

#include "node/router.h"
#include "publish/publish_gate.h"
#include "quorum/quorum_service.h"
#include "reconfig/manifest_service.h"
#include "replica/cursor_witnesses.h"
#include "replica/false_stamps.h"
#include "replica/large_values.h"
#include "replica/lost_disk_mark.h"
#include "replica/pacer.h"
#include "replica/retention_holds.h"
#include "replica/settle_window.h"
#include "results/logged_results.h"
#include "results/record_file.h"
#include "results/service.h"
#include "rollcall/clerk.h"
#include "standby/standby_service.h"
#include "state/courier.h"
#include "state/state_digester.h"

namespace toruscast {

struct ReplicaOptions {
  std::optional<Duration> pace;          // a fixed interval between turns
  blobs::BlobDisk* blob_disk = nullptr;  // without it the node carries no large values
  blobs::BlobLimits blob_limits{};
  // The versions that the settings were made of. After finish_chore() it may have saved more, which
  // the caller must then adopt(). Without it the node takes no part in changes.
  reconfig::ManifestStore* manifests = nullptr;
};

// Call open_log() and then start(). After that, tell listener() what the links bring, and take
// turns: begin_turn(), step(), and then begin whichever commit and chore are waiting.
class Replica {
 public:
  // The settings and the disk must outlive it.
  Replica(Settings& settings, Disk& disk, ReplicaOptions options);

  // The callbacks in `options` are called in addition to the state's own.
  Result<> open_log(LogOptions options, WallTime now);
  // `store` is log(), or something that passes everything on to it.
  void start(Store& store, Links& links, Time now);
  LinkListener& listener() const { return *router_; }

  const Settings& settings() const { return settings_; }
  // Goes on with a later version of the manifest, or with other secrets. It changes the settings in
  // place, and restarts nothing that the change does not touch. Call it between steps.
  void adopt(Settings next, Time now);

  void begin_turn(Time now, WallTime wall_time);
  // Returns when to call it again, if nothing happens before. It may also be called between turns.
  Time step(Time now);
  // Whether the log has met damage since the last step began. Another step should then follow.
  bool has_new_damage() const { return log_->damage_events() != damage_events_; }

  // So much time has passed that the clock has not counted, because the machine was suspended.
  void note_suspension(Duration length);

  void finish_commit(std::unique_ptr<Commit> commit, Time now);
  // The commit under way has found no room. Returns when to run it again. Meanwhile the node goes
  // on as it does while its disk hangs.
  Time note_full_disk(Time now);
  bool is_disk_full(Time now) const { return disk_budget_.is_full(now); }
  // The manifest's, the log's, a small file's, the state's or a probe of an idle disk,
  // one at a time: all change the directory.
  std::unique_ptr<Commit> begin_chore(Time now, WallTime wall_time);
  void finish_chore(std::unique_ptr<Commit> chore, Time now);

  // The node's status, and what it lacks besides the streams that it knows of.
  Status status(Time now) const;

  // Adds what the parts use in every turn.
  void add_to(WorkingSet& set) const;

  // For clients. What the gate admits is answered by publishes(), which is null unless this node is
  // a controller. The rules in src/read answer readers from reads().
  publish::PublishGate publish_gate() const;
  publish::PublishTracker* publishes() const { return publishes_.get(); }
  const read::Parts& reads() const { return *reads_; }

  // For the operator. The first two return false if there was nothing to do.
  bool skip_gaps();
  bool forget_ids() { return node_->forget_ids(); }
  Result<> force_recovery(std::optional<Source> source) { return node_->force_recovery(source); }
  Result<> force_quorum(Time now) { return quorum_->force(now); }
  Result<> force_fence() { return manifests_->fences().force(); }

  // The parts themselves, for the loop that drives them, for the status and for tests.
  Log& log() const { return *log_; }
  Node& node() const { return *node_; }
  quorum::QuorumService& quorum() const { return *quorum_; }
  reconfig::ManifestService& manifests() const { return *manifests_; }
  rollcall::Clerk& clerk() const { return *clerk_; }
  state::Keeper& keeper() const { return *keeper_; }
  LargeValues& large_values() const { return *large_values_; }
  standby::Owners& owners() const { return *owners_; }
  // Null unless this node is a controller.
  standby::StandbyService* standby() const { return standby_.get(); }
  results::ResultStore& result_store() { return result_store_; }
  const results::ResultStore& result_store() const { return result_store_; }
  const results::RecordFile& result_file() const { return *result_file_; }
  results::Collector* result_collector() const { return result_service_->collector(); }
  results::Sweeper* result_sweeper() const { return result_service_->sweeper(); }
  results::CursorService& cursor_service() const { return cursors_->service(); }
  const VersionMarks& version_marks() const { return version_marks_; }
  Pacer& pacer() { return pacer_; }

 private:
  std::array<results::RecordFile*, 5> small_files() const {
    return {version_marks_file_.get(), &cursors_->file(), result_file_.get(),
            unsettled_trims_file_.get(), false_stamps_file_.get()};
  }
  std::unique_ptr<Commit> begin_small_file(Time now);
  void equip_controller();
  void save_work_while_behind();
  void review_stamps(Time now);
  std::optional<bool> has_whole_state(const Controller& controller) const;
  Result<> own_up_to(const TailDamage& damage, LostDiskMark::Loss marked);
  bool mark_queued_revocations();
  void own_up_to_lost_pledges(ManifestVersion known);
  void give_up_retired_holes();

  Settings& settings_;
  Disk& disk_;
  const ReplicaOptions options_;
  Pacer pacer_;
  DiskBudget disk_budget_;

  std::unique_ptr<state::Keeper> keeper_;
  std::optional<RetentionHolds> holds_;  // if the log has a limit on age
  std::unique_ptr<Log> log_;
  VersionMarks version_marks_;
  std::unique_ptr<results::RecordFile> version_marks_file_;
  publish::UnsettledTrims unsettled_trims_;
  std::unique_ptr<results::RecordFile> unsettled_trims_file_;
  FalseStamps false_stamps_;
  std::unique_ptr<results::RecordFile> false_stamps_file_;
  Time review_stamps_at_ = Time::min();
  bool has_lost_disk_ = false;  // until its mark is removed
  Lsn owned_up_at_;
  std::unique_ptr<state::StateDigester> digester_;  // on a controller
  std::unique_ptr<Node> node_;
  std::unique_ptr<Router> router_;
  quorum::QuorumOptions quorum_options_;
  std::unique_ptr<quorum::QuorumService> quorum_;
  std::unique_ptr<reconfig::ManifestService> manifests_;  // may be null
  std::unique_ptr<rollcall::Reporter> reporter_;
  std::unique_ptr<rollcall::Clerk> clerk_;
  std::unique_ptr<SettleWindow> settle_window_;  // on a controller
  std::unique_ptr<state::Courier> courier_;
  std::unique_ptr<LargeValues> large_values_;  // may be null
  std::unique_ptr<standby::Owners> owners_;
  std::unique_ptr<standby::StandbyService> standby_;    // on a controller
  std::unique_ptr<publish::PublishTracker> publishes_;  // on a controller
  results::ResultStore result_store_;
  std::unique_ptr<results::RecordFile> result_file_;
  std::unique_ptr<results::LoggedResults> logged_results_;
  std::unique_ptr<results::ResultService> result_service_;
  std::unique_ptr<CursorWitnesses> cursors_;
  std::optional<read::Parts> reads_;

  enum class Chore {
    kNone,
    kManifest,
    kLog,
    kResults,
    kState,
    kMark,
    kMeasurement,
    kProbe
  } chore_ = Chore::kNone;
  Time chore_began_;
  Time chores_wait_until_;  // after one that found no room
  size_t small_file_ = 0;   // whose chore is kResults
  Time disk_answered_;      // when a commit or a probe last finished
  uint64_t damage_events_ = 0;
};

}  // namespace toruscast

#pragma once

#include "config/cursor_registry.h"
#include "daemon/blob_workers.h"
#include "daemon/daemon.h"
#include "daemon/log_feed.h"
#include "daemon/refused_ids.h"
#include "daemon/settings_updater.h"
#include "daemon/shared_buffer.h"
#include "daemon/target_resolver.h"
#include "daemon/trace.h"
#include "replica/replica.h"
#include "rollcall/delivery_latency.h"

namespace toruscast {

// What a node has read before it opens its log. The settings are of the store's newest version.
struct Startup {
  reconfig::ManifestStore manifests;
  HostKeys keys;
  Settings settings;

  static Result<Startup> load(const Config& config, Disk& disk);
};

// The replica on real links and a real disk, with the figures that the daemon keeps about it.
class Core {
 public:
  Core(const Config& config, Startup startup, const LinkLayerFactory& make_layer, Disk& disk,
       EventLoop& loop);

  // Call it once, before all else.
  Result<> open();

  Time step(Time now);
  // The time at which to judge whether the node is ready, for an answer that is about to be given.
  // The time of the turn will not do, since the process may have been paused or suspended since.
  Time time_for_answer();
  void finish_commit(std::unique_ptr<Commit> commit);

  // Whether the node must stop, because the cluster has risen to a level that this release lacks.
  bool is_too_old() const { return manifests_.lacked_level().has_value(); }
  // If so, it marks the data folder, so that the next start ends at once, and fails with the
  // reason.
  Result<> check_release() const;

  const Config& config() const { return config_; }
  const Settings& settings() const { return settings_; }
  const Manifest& manifest() const { return *manifests_.history().at(settings_.manifest); }
  const HostKeys& keys() const { return updater_.keys(); }
  Mesh& mesh() const { return *mesh_; }
  Replica& replica() { return replica_; }
  const Replica& replica() const { return replica_; }
  Status status(Time now) const { return replica_.status(now); }
  Log& log() const { return replica_.log(); }
  Node& node() const { return replica_.node(); }
  rollcall::Clerk& clerk() const { return replica_.clerk(); }
  state::Keeper& keeper() const { return replica_.keeper(); }
  LargeValues& large_values() const { return replica_.large_values(); }
  const read::Parts& reads() const { return replica_.reads(); }
  BlobWorkers& blob_workers() { return blob_workers_; }
  TargetResolver& targets() { return targets_; }
  SharedBuffer& shared_buffer() { return shared_buffer_; }
  CursorRegistry& cursors() { return cursors_; }

  void trace(const TraceRecord& record) const {
    if (trace_) trace_->add(record);
  }
  const LogFeed& log_feed() const { return log_feed_; }
  RefusedIds& refused_ids() { return refused_ids_; }
  rollcall::AdmissionTimes& admission_times() { return admission_times_; }
  uint64_t payload_bytes_delivered() const { return payload_bytes_; }
  // About what it takes to send one subscriber all that was logged until the last commit ended.
  uint64_t delivered_bytes() const { return delivered_bytes_; }
  size_t memory_bound_bytes() const { return memory_bound_bytes_; }
  bool has_volatile_log() const { return has_volatile_log_; }
  uint64_t log_version() const { return log_feed_.log_version(); }

 private:
  Result<> open_trace();
  Result<> find_blobs();
  Result<> open_log();
  void adopt(Settings next, Time now);
  void notice_suspension();

  const Config& config_;
  reconfig::ManifestStore manifests_;
  const LinkLayerFactory& make_layer_;
  Disk& disk_;
  EventLoop& loop_;
  SettingsUpdater updater_;

  std::unique_ptr<Trace> trace_;  // usually null
  Settings settings_;
  BlobWorkers blob_workers_{config_.data_dir, loop_};
  Replica replica_;
  std::unique_ptr<Mesh> mesh_;
  std::unique_ptr<LinkLayer> layer_;  // usually null

  TargetResolver targets_{manifest()};
  CursorRegistry cursors_{config_.data_dir, config_.node, config_.epoch};
  SharedBuffer shared_buffer_;
  LogFeed log_feed_{replica_};
  RefusedIds refused_ids_;
  rollcall::AdmissionTimes admission_times_;
  uint64_t payload_bytes_ = 0;
  uint64_t appended_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  size_t memory_bound_bytes_ = 0;
  bool has_volatile_log_ = false;
  Duration suspended_time_{};
};

}  // namespace toruscast

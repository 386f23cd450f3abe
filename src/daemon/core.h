#pragma once

#include "daemon/daemon.h"
#include "daemon/delivery_times.h"
#include "daemon/trace.h"
#include "node/node.h"
#include "rollcall/clerk.h"
#include "state/courier.h"
#include "state/notary.h"

namespace toruscast {

// The protocol with its log and its links. They start together, and start again together.
class Core {
 public:
  Core(const Config& config, Settings settings, const LinkLayerFactory& make_layer, Disk& disk,
       EventLoop& loop)
      : config_(config),
        make_layer_(make_layer),
        disk_(disk),
        loop_(loop),
        settings_(std::move(settings)) {}

  // Closes what was open, which must have no commit under way. References to the parts go stale.
  Result<> open();

  Time step(Time now);
  void finish_commit(std::unique_ptr<Commit> commit);
  // The log's or the state's, one at a time: both change the directory.
  std::unique_ptr<Commit> begin_chore(WallTime now);
  void finish_chore(std::unique_ptr<Commit> chore);

  const Config& config() const { return config_; }
  const Settings& settings() const { return settings_; }
  Log& log() const { return *log_; }
  Mesh& mesh() const { return *mesh_; }
  Node& node() const { return *node_; }
  rollcall::Clerk& clerk() const { return *clerk_; }
  state::Keeper& keeper() const { return *keeper_; }

  // These outlast open().
  void trace(const TraceRecord& record) const {
    if (trace_) trace_->add(record);
  }
  const DeliveryTimes& delivery_times() const { return delivery_times_; }
  uint64_t payload_bytes_delivered() const { return payload_bytes_; }
  size_t memory_bound_bytes() const { return memory_bound_bytes_; }
  // Goes up whenever the log may have more for a reader: by one for a commit, so that the log's
  // last_delivery() then tells all that has changed, and by more when the log is opened.
  uint64_t log_version() const { return log_version_; }

 private:
  Result<> open_trace();
  Result<> open_log();

  const Config& config_;
  const LinkLayerFactory& make_layer_;
  Disk& disk_;
  EventLoop& loop_;

  std::unique_ptr<Trace> trace_;  // usually null
  Settings settings_;
  std::unique_ptr<state::Keeper> keeper_;
  std::unique_ptr<Log> log_;
  std::unique_ptr<Mesh> mesh_;
  std::unique_ptr<LinkLayer> layer_;  // usually null
  std::unique_ptr<Node> node_;
  std::unique_ptr<rollcall::Clerk> clerk_;
  std::unique_ptr<state::Courier> courier_;
  std::unique_ptr<state::Notary> notary_;  // on a controller with state topics
  enum class Chore { kNone, kLog, kState } chore_ = Chore::kNone;

  DeliveryTimes delivery_times_;
  uint64_t payload_bytes_ = 0;
  uint64_t log_version_ = 0;
  size_t memory_bound_bytes_ = 0;
};

}  // namespace toruscast

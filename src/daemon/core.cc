#include "daemon/core.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/options.h"
#include "daemon/memory_bounds.h"
#include "rollcall/reporter.h"

namespace toruscast {

Result<> Core::open() {
  courier_.reset();
  clerk_.reset();
  node_.reset();
  notary_.reset();
  layer_.reset();
  mesh_.reset();
  log_.reset();

  const Result<MeshOptions> mesh_options = make_mesh_options(config_);
  TRY(mesh_options);
  renew(settings_);
  memory_bound_bytes_ = total_bytes(memory_bounds(settings_, config_.log));

  TRY(open_trace());
  TRY(open_log());

  auto mesh = Mesh::open(*mesh_options, loop_);
  TRY(mesh);
  mesh_ = std::move(*mesh);
  if (trace_) mesh_ = with_trace(std::move(mesh_), config_.shape.links(), *trace_);
  if (make_layer_) layer_ = make_layer_(settings_, *log_, *mesh_);
  Links& links = layer_ ? static_cast<Links&>(*layer_) : *mesh_;
  node_ = std::make_unique<Node>(settings_, *log_, links, std::chrono::steady_clock::now());
  clerk_ = std::make_unique<rollcall::Clerk>(settings_, links, *node_,
                                             rollcall::NodeReporter(config_.node, *node_, *log_));
  courier_ = std::make_unique<state::Courier>(*keeper_, config_.shape.links(), links, *clerk_);
  mesh_->set_listener(*courier_);
  if (const auto* own = config_.own_controller(); own && !own->state_topics.empty()) {
    const Generation generation =
        std::ranges::find(settings_.controllers, own->source, &Controller::source)->generation();
    notary_ = std::make_unique<state::Notary>(*keeper_, own->source, own->state_topics, generation);
    node_->set_stamper(*notary_);
  }

  spdlog::info("node {} of {} ({}, epoch {}) listens at {}", config_.node, config_.cluster,
               config_.shape.to_string(), config_.epoch, config_.listen);
  if (memory_bound_bytes_ > config_.memory_bytes) {
    spdlog::info("this node's bounds on memory add up to {} MiB, which is more than `memory_bytes`",
                 memory_bound_bytes_ / MiB + 1);
  }
  return {};
}

Result<> Core::open_trace() {
  if (config_.trace_file.empty()) return {};
  settings_.on_seal = [this](const Entry& entry) { trace_->add(TraceEvent::kSealed, entry); };
  if (trace_) return {};
  return Trace::open(config_.trace_file).map([this](auto trace) { trace_ = std::move(trace); });
}

Result<> Core::open_log() {
  keeper_ = std::make_unique<state::Keeper>(disk_, config_.max_state_keys);
  if (config_.log.retain_bytes > 0 || config_.log.retain_age > 0s) keeper_->expect_trimming();
  LogOptions options = make_log_options(config_);
  options.on_entry = [this](const Entry& entry) { keeper_->apply(entry); };
  options.on_append = [this](const Entry& entry) {
    if (trace_) trace_->add(TraceEvent::kDecided, entry);
    for (const StoredMessage& message : entry.messages()) payload_bytes_ += message.data.size;
    keeper_->apply(entry);
  };
  options.keep_from = [this](Source source) {
    keeper_->expect_trimming();  // even a log without limits is trimmed once its index is full
    return keeper_->keep_from(source);
  };
  auto log = Log::open(disk_, std::move(options), std::chrono::system_clock::now());
  if (!log) return fail("{}: {}", config_.data_dir.string(), log.error());
  log_ = std::move(*log);
  for (const std::string& finding : log_->findings()) spdlog::warn("log: {}", finding);
  for (const Source source : log_->sources()) {
    // No neighbour is asked for the stream of a controller that has been retired.
    if (std::ranges::count(settings_.controllers, source, &Controller::source) == 0) {
      log_->give_up_holes(source);
    }
  }
  for (const Controller& controller : settings_.controllers) {
    delivery_times_.note(controller.source, log_->delivered(controller.source),
                         std::chrono::system_clock::now());
  }
  log_version_ += 2;
  return keeper_->open(*log_);
}

Time Core::step(Time now) {
  const Time layer = layer_ ? layer_->step(now) : Time::max();
  const Time roll_call = clerk_->step(now);  // first, or a backlog would leave it no room on a link
  return std::min({layer, roll_call, courier_->step(now), node_->step(now), keeper_->step(now)});
}

std::unique_ptr<Commit> Core::begin_chore(WallTime now) {
  if (chore_ != Chore::kNone) return nullptr;
  std::unique_ptr<Commit> chore = log_->begin_chore(now);
  if (chore) {
    chore_ = Chore::kLog;
  } else if ((chore = keeper_->shelf().begin_chore())) {
    chore_ = Chore::kState;
  }
  return chore;
}

void Core::finish_chore(std::unique_ptr<Commit> chore) {
  if (std::exchange(chore_, Chore::kNone) == Chore::kState) {
    return keeper_->shelf().finish_chore(std::move(chore));
  }
  log_->finish_chore(std::move(chore));
}

void Core::finish_commit(std::unique_ptr<Commit> commit) {
  trace({.event = TraceEvent::kCommitEnded});
  log_->finish_commit(std::move(commit));
  const auto& [synced_at, sources] = log_->last_delivery();
  for (const Source source : sources) {
    delivery_times_.note(source, log_->delivered(source), synced_at);
  }
  ++log_version_;
}

}  // namespace toruscast

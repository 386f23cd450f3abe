#include "daemon/core.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "config/log_storage.h"
#include "config/options.h"
#include "daemon/boot_id.h"
#include "daemon/memory_bounds.h"
#include "daemon/process.h"
#include "log/level_mark.h"
#include "reconfig/installed_history.h"
#include "wire/client_frames.h"

namespace toruscast {
namespace {

// Two clocks are never read at quite the same moment, and a shorter suspension does no harm.
constexpr Duration kShortestSuspension = 100ms;

// Marks the data folder with the highest level that the store knows of, and fails if this release
// lacks it.
Result<> mark_and_check_level(const reconfig::ManifestStore& store, Disk& disk) {
  const Level level = store.lacked_level().value_or(store.history().newest()->site.level);
  const Result<> marked = write_level_mark(disk, level);
  TRY(check_level_mark(disk));
  TRY(check_level_is_known(level));
  return marked;
}

}  // namespace

Result<Startup> Startup::load(const Config& config, Disk& disk) {
  TRY(check_log_storage(config));  // A folder that is refused must not get the level's mark.
  TRY(check_level_mark(disk));
  auto [installed, contradicted, is_lost] =
      reconfig::read_installed_history(*config.installed, disk);
  if (const uint64_t epoch = installed.newest()->topology.epoch; epoch > config.epoch) {
    return fail(
        "the config is of epoch {}, but this node has run epoch {}, and an epoch that has ended "
        "never runs again. Nothing was changed. Give this node its newest config",
        config.epoch, epoch);
  }
  if (contradicted) {
    return fail(
        "the manifest file would replace version {}, which has been in force, with another. It was "
        "made in a site folder that did not know of that version; see \"If a daemon refuses the "
        "file\" in signing.md",
        *contradicted);
  }
  if (installed.version() > config.installed->version()) {
    spdlog::warn(
        "the manifest file ends at version {}, so this node keeps version {}, which it had",
        config.installed->version(), installed.version());
  }
  reconfig::ManifestStore manifests(std::move(installed), disk);
  TRY(mark_and_check_level(manifests, disk));
  Result<HostKeys> keys = HostKeys::load(config);
  TRY(keys);
  Result<Settings> settings = make_settings(config, manifests.history(), *keys);
  TRY(settings);
  if (!keys->problem().empty()) spdlog::warn("unless a newer manifest comes: {}", keys->problem());
  return Startup{std::move(manifests), *std::move(keys), *std::move(settings)};
}

Core::Core(const Config& config, Startup startup, const LinkLayerFactory& make_layer, Disk& disk,
           EventLoop& loop)
    : config_(config),
      manifests_(std::move(startup.manifests)),
      make_layer_(make_layer),
      disk_(disk),
      loop_(loop),
      updater_(std::move(startup.keys), loop),
      settings_(std::move(startup.settings)),
      replica_(settings_, disk,
               {.pace = config.pace,
                .blob_disk = &blob_workers_,
                .blob_limits = {config.retain_value_bytes},
                .manifests = &manifests_}) {}

Result<> Core::open() {
  memory_bound_bytes_ = total_bytes(memory_bounds(settings_, config_.log));

  TRY(open_trace());
  TRY(find_blobs());
  TRY(open_log());
  // Not before: a node whose log refuses a renumbering may go back to its old files.
  const ManifestHistory installed = manifests_.history().up_to(manifests_.installed_version());
  if (const Result<> recorded = reconfig::record_installed_history(installed, disk_); !recorded) {
    // A first version is guarded by the file of the second, so its copy only serves to restore it.
    if (installed.version() > kFirstManifest) return fail("{}", recorded.error());
    spdlog::warn("cannot keep a copy of the manifest file: {}", recorded.error());
  }

  MeshOptions mesh_options = make_mesh_options(config_, manifest(), keys());
  mesh_options.manifests = &replica_.manifests();
  auto mesh = Mesh::open(mesh_options, loop_);
  TRY(mesh);
  mesh_ = std::move(*mesh);
  if (trace_) mesh_ = with_trace(std::move(mesh_), config_.shape.links(), *trace_);
  if (make_layer_) layer_ = make_layer_(settings_, log(), *mesh_);
  Links& links = layer_ ? static_cast<Links&>(*layer_) : *mesh_;
  suspended_time_ = suspended_time();
  replica_.start(log(), links, std::chrono::steady_clock::now());
  replica_.result_store().set_boot_id(read_boot_id(), std::chrono::steady_clock::now());
  clerk().reporter().delivered_unix_ns =
      std::bind_front(&DeliveryTimes::unix_ns, &log_feed_.delivery_times());
  clerk().on_giving_up = [](std::span<const NodeId> nodes, std::string_view reason) {
    constexpr size_t kMostNamed = 32;
    spdlog::warn(
        "back-pressure has stopped waiting for [{}{}], because {}",
        fmt::join(nodes.first(std::min(nodes.size(), kMostNamed)), ","),
        nodes.size() > kMostNamed ? fmt::format(" and {} more", nodes.size() - kMostNamed) : "",
        reason);
  };
  mesh_->set_listener(replica_.listener());
  if (layer_) layer_->attach(node());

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
  return Trace::open(config_.trace_file).map([this](auto trace) { trace_ = std::move(trace); });
}

Result<> Core::find_blobs() {
  const Result<BlobFiles::Inventory> found =
      blob_workers_.scan(DiskBudget::free_bytes_for_start(config_.log));
  TRY(found);
  for (const blobs::FoundBlob& blob : found->complete) large_values().store().restore(blob);
  for (const blobs::BlobId& id : found->unfinished) large_values().store().restore_unfinished(id);
  for (const auto& [source, floors] : found->floors)
    large_values().store().restore_floors(source, floors);
  return {};
}

Result<> Core::open_log() {
  TRY(check_log_storage(config_).map(
      [this](bool is_volatile) { has_volatile_log_ = is_volatile; }));
  LogOptions options = make_log_options(config_, settings_);
  options.on_append = [this](const Entry& entry) {
    if (trace_) trace_->add(TraceEvent::kDecided, entry);
    if (mesh_) mesh_->earn_for_entry(entry.bytes().size());
    payload_bytes_ += entry.data_bytes();
    appended_bytes_ += entry.uncompressed_size() + entry.header().count * kDeliveryOverheadBytes;
  };
  options.on_finding = [](const std::string& finding) { spdlog::warn("log: {}", finding); };
  const Result<> opened = replica_.open_log(std::move(options), steady_wall_time());
  if (!opened) return fail("{}: {}", config_.data_dir.string(), opened.error());
  for (const std::string& finding : log().findings()) spdlog::warn("log: {}", finding);
  if (const std::string& error = keeper().shelf().first_read_error(); !error.empty())
    spdlog::warn("state: {}. The neighbours are asked for each value that cannot be read", error);
  log_feed_.note_opened(std::chrono::system_clock::now());
  return {};
}

Result<> Core::check_release() const { return mark_and_check_level(manifests_, disk_); }

void Core::notice_suspension() {
  const Duration before = std::exchange(suspended_time_, suspended_time());
  const Duration length = suspended_time_ - before;
  if (length >= kShortestSuspension) replica_.note_suspension(length);
}

Time Core::time_for_answer() {
  notice_suspension();
  return std::chrono::steady_clock::now();
}

Time Core::step(Time now) {
  notice_suspension();
  while (auto next = updater_.step(settings_, manifests_, now)) adopt(*std::move(next), now);
  const Time layer = layer_ ? layer_->step(now) : Time::max();
  return std::min(layer, replica_.step(now));
}

void Core::adopt(Settings next, Time now) {
  const NodeKeys& old_keys = manifest().node_keys;
  replica_.adopt(std::move(next), now);
  // A revoked controller that kept a link past its fence could bid in its successor's generation.
  PortSet revoked;
  for (Port port; port.value < config_.shape.links(); ++port) {
    const NodeKeyBytes& key = old_keys[config_.shape.neighbour(config_.node, port)];
    revoked[port.value] = manifest().has_revoked(node_key_text(key));
  }
  INVARIANT(mesh_->adopt(make_mesh_options(config_, manifest(), keys()), revoked));
  if (!keys().problem().empty()) spdlog::warn("{}", keys().problem());
  targets_ = TargetResolver(manifest());
  memory_bound_bytes_ = total_bytes(memory_bounds(settings_, config_.log));
  log_feed_.note_adopted();
  spdlog::info("adopted version {} of the manifest", settings_.manifest);
}

void Core::finish_commit(std::unique_ptr<Commit> commit) {
  trace({.event = TraceEvent::kCommitEnded});
  replica_.finish_commit(std::move(commit), std::chrono::steady_clock::now());
  log_feed_.note_commit();
  delivered_bytes_ = appended_bytes_;
}

}  // namespace toruscast

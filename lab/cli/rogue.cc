#include <atomic>
#include <csignal>

#include "lab/cli/commands.h"
#include "lab/rogue/rogue.h"
#include "lab/rogue/slow_disk.h"

namespace toruscast::lab {
namespace {

// The signal may land on any thread, and so need not end the event loop's sleep.
constexpr Duration kLookForSignal = 20ms;

std::atomic<bool> plan_changed = false;

Result<Plan> load_plan_now(const std::filesystem::path& file, bool is_controller) {
  Result<Plan> plan =
      load_plan(file, std::chrono::steady_clock::now(), std::chrono::system_clock::now());
  if (plan && !is_controller && std::ranges::count(*plan, Act::kFrameFlood, &Act::kind) > 0) {
    return fail("{} has a frame-flood, which only a controller can send, and this node is not one",
                file.string());
  }
  return plan;
}

// A rogue that reads its plan again on SIGUSR1.
class PlannedRogue final : public LinkLayer {
 public:
  PlannedRogue(const Settings& settings, Store& store, Mesh& mesh, std::filesystem::path file,
               bool is_controller, SyncDelay& sync_delay)
      : rogue_(settings, store, mesh, [&mesh](Port port) { mesh.reset(port); }),
        file_(std::move(file)),
        is_controller_(is_controller),
        sync_delay_(sync_delay) {
    plan_changed = true;
  }

  void send(Port port, const Frame& frame) override { rogue_.send(port, frame); }
  bool has_room(Port port) const override { return rogue_.has_room(port); }
  void attach(Node& node) override { rogue_.attach(node); }

  Time step(Time now) override {
    if (plan_changed.exchange(false)) {
      if (auto plan = load_plan_now(file_, is_controller_)) {
        sync_delay_.set_plan(*plan);
        rogue_.set_plan(std::move(*plan));
      } else {
        fmt::print(stderr, "keeping the old plan: {}\n", plan.error());
      }
    }
    return std::min(rogue_.step(now), now + kLookForSignal);
  }

 private:
  Rogue rogue_;
  const std::filesystem::path file_;
  const bool is_controller_;
  SyncDelay& sync_delay_;
};

// Limits of the manifest that this node alone takes to be different.
struct OwnLimits {
  bool ignores_own_rate = false;
  uint64_t max_state_keys = 0;    // or 0 for the manifest's
  std::string extra_topic;        // that every controller may publish; or empty
  uint32_t approvals_needed = 0;  // or 0 for the manifest's
};

// The digest stays as it is, so no other node can tell.
Result<> override_limits(Config& config, const OwnLimits& limits) {
  if (!limits.ignores_own_rate && limits.max_state_keys == 0 && limits.extra_topic.empty() &&
      limits.approvals_needed == 0)
    return {};
  Manifest forged = *config.installed->newest();
  if (forged.version != kFirstManifest) return fail("only a first manifest can be overridden");
  if (limits.max_state_keys != 0) forged.site.max_state_keys = limits.max_state_keys;
  if (limits.ignores_own_rate) {
    const ControllerRecord* own = forged.running_on(config.node);
    if (!own) return fail("--ignore-own-rate is for a controller, and this node is not one");
    ControllerRecord record = *own;
    record.policy.rate = {SourceRate::kUnlimited, SourceRate::kUnlimited};
    forged.put(std::move(record));
  }
  if (!limits.extra_topic.empty()) {
    for (const auto& controller : config.installed->newest()->controllers) {
      ControllerRecord record = *controller;
      record.policy.topics.push_back(limits.extra_topic);
      forged.put(std::move(record));
    }
  }
  if (limits.approvals_needed != 0) {
    for (ApprovalPolicy& policy : forged.site.approvals) policy.needed = limits.approvals_needed;
  }
  config.installed = std::make_shared<ManifestHistory>(std::make_shared<Manifest>(forged));
  return {};
}

Result<> run_rogue(const std::string& config_file, const std::string& plan_file,
                   const OwnLimits& limits) {
  std::signal(SIGUSR1, [](int) { plan_changed = true; });
  Result<Config> config = load_config(config_file);
  TRY(config);
  TRY(override_limits(*config, limits));
  if (plan_file.empty()) return run_daemon(*config, config_file);
  const bool is_controller = config->installed->newest()->running_on(config->node) != nullptr;
  TRY(load_plan_now(plan_file, is_controller));
  SyncDelay sync_delay;
  return run_daemon(
      *config, config_file,
      [&](const Settings& settings, Store& store, Mesh& mesh) {
        return std::make_unique<PlannedRogue>(settings, store, mesh, plan_file, is_controller,
                                              sync_delay);
      },
      [&](std::unique_ptr<Disk> disk) { return slow_down(std::move(disk), sync_delay); });
}

}  // namespace

Action define_rogue(CLI::App& command) {
  auto config = std::make_shared<std::string>();
  auto plan = std::make_shared<std::string>();
  command.add_option("--config", *config, "The node's config.toml")->required();
  command.add_option("--plan", *plan, "What to do and when; read again on SIGUSR1");
  auto limits = std::make_shared<OwnLimits>();
  command.add_flag("--ignore-own-rate", limits->ignores_own_rate,
                   "As a controller, seal whatever clients publish");
  command.add_option("--max-state-keys", limits->max_state_keys, "In place of the manifest's");
  command.add_option("--extra-topic", limits->extra_topic,
                     "Take every controller to have this topic");
  command.add_option("--approvals-needed", limits->approvals_needed, "In place of the manifest's");
  return [=] { return run_rogue(*config, *plan, *limits); };
}

}  // namespace toruscast::lab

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

// The digest stays as it is, so no other node can tell.
Result<> ignore_own_rate(Config& config) {
  Manifest forged = *config.installed->newest();
  const ControllerRecord* own = forged.running_on(config.node);
  if (!own || forged.version != kFirstManifest)
    return fail("--ignore-own-rate is for a controller that has only the first manifest");
  ControllerRecord record = *own;
  record.policy.rate = {SourceRate::kUnlimited, SourceRate::kUnlimited};
  forged.put(std::move(record));
  config.installed = std::make_shared<ManifestHistory>(std::make_shared<Manifest>(forged));
  return {};
}

Result<> run_rogue(const std::string& config_file, const std::string& plan_file,
                   bool ignores_own_rate) {
  std::signal(SIGUSR1, [](int) { plan_changed = true; });
  Result<Config> config = load_config(config_file);
  TRY(config);
  if (ignores_own_rate) TRY(ignore_own_rate(*config));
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
  auto ignores_own_rate = std::make_shared<bool>();
  command.add_flag("--ignore-own-rate", *ignores_own_rate,
                   "As a controller, seal whatever clients publish");
  return [=] { return run_rogue(*config, *plan, *ignores_own_rate); };
}

}  // namespace toruscast::lab

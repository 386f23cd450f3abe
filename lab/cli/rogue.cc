#include <atomic>
#include <csignal>

#include "lab/cli/commands.h"
#include "lab/rogue/rogue.h"

namespace toruscast::lab {
namespace {

// The signal may land on any thread, and so need not end the event loop's sleep.
constexpr Duration kLookForSignal = 20ms;

std::atomic<bool> plan_changed = false;

Result<Plan> load_plan_now(const std::filesystem::path& file) {
  return load_plan(file, std::chrono::steady_clock::now(), std::chrono::system_clock::now());
}

// A rogue that reads its plan again on SIGUSR1.
class PlannedRogue final : public LinkLayer {
 public:
  PlannedRogue(const Settings& settings, Store& store, Mesh& mesh, std::filesystem::path file)
      : rogue_(settings, store, mesh, [&mesh](Port port) { mesh.reset(port); }),
        file_(std::move(file)) {
    plan_changed = true;
  }

  void send(Port port, const Frame& frame) override { rogue_.send(port, frame); }
  bool has_room(Port port) const override { return rogue_.has_room(port); }

  Time step(Time now) override {
    if (plan_changed.exchange(false)) {
      if (auto plan = load_plan_now(file_)) {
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
};

Result<> run_rogue(const std::string& config_file, const std::string& plan_file) {
  std::signal(SIGUSR1, [](int) { plan_changed = true; });
  const Result<Config> config = load_config(config_file);
  TRY(config);
  TRY(load_plan_now(plan_file));
  return run_daemon(*config, [&](const Settings& settings, Store& store, Mesh& mesh) {
    return std::make_unique<PlannedRogue>(settings, store, mesh, plan_file);
  });
}

}  // namespace

Action define_rogue(CLI::App& command) {
  auto config = std::make_shared<std::string>();
  auto plan = std::make_shared<std::string>();
  command.add_option("--config", *config, "The node's config.toml")->required();
  command.add_option("--plan", *plan, "What to do and when; read again on SIGUSR1")->required();
  return [=] { return run_rogue(*config, *plan); };
}

}  // namespace toruscast::lab

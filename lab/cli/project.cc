#include "lab/check/waits.h"
#include "lab/cli/commands.h"
#include "lab/sim/projection.h"

namespace toruscast::lab {
namespace {

struct ProjectArguments {
  std::string shape;
  uint32_t pace_us = 2000;
  uint32_t hop_us = 500;
  uint32_t sync_us = 500;
  size_t messages = 100;
};

Result<> run_projection(const ProjectArguments& options) {
  const Result<Shape> shape = Shape::parse(options.shape);
  TRY(shape);
  const auto times = project({*shape, RunTime(options.pace_us), RunTime(options.hop_us),
                              RunTime(options.sync_us), options.messages});
  TRY(times);
  std::vector<RunTime> waits;
  for (Duration time : *times) waits.push_back(std::chrono::ceil<RunTime>(time));
  const auto [p50, p99, max] = percentiles(waits);
  fmt::print("simulated, {} messages to the last of {} nodes: p50 {:.1f} ms, p99 {:.1f} ms\n",
             waits.size(), shape->nodes(), 1e3 * to_seconds(p50), 1e3 * to_seconds(p99));
  return {};
}

}  // namespace

Action define_project(CLI::App& command) {
  auto options = std::make_shared<ProjectArguments>();
  command.add_option("--shape", options->shape, "The torus, such as 32x32x32")->required();
  command.add_option("--pace-us", options->pace_us, "The daemons' pace_us")->capture_default_str();
  command.add_option("--hop-us", options->hop_us, "A turn and a link")->capture_default_str();
  command.add_option("--sync-us", options->sync_us, "One commit")->capture_default_str();
  command.add_option("--messages", options->messages, "How many to time")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  return [options] { return run_projection(*options); };
}

}  // namespace toruscast::lab

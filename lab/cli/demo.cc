#include "lab/cli/commands.h"
#include "lab/host/process.h"
#include "lab/run/run.h"

namespace toruscast::lab {
namespace {

constexpr NodeId kKilled{22};

constexpr std::string_view kScenario = R"(
shape = "3x3x3"
controllers = [0, 13, 26]
traffic = { per_s = 40, duration_s = 8 }
fault = [
  { kind = "lie", nodes = [1], at_s = 1.5, for_s = 5, stolen_key = true },
  { kind = "kill", nodes = [22], at_s = 3.5, for_s = 2 },
]
)";

constexpr std::string_view kOpening = R"(
27 real toruscastd processes form a 3x3x3 torus on this machine. Nodes 0, 13 and 26 are
controllers, and publish job launches, routing tables and policy. Each order reaches each node over
six independent trees, and counts only when four of them agree.

Meanwhile node 1 turns liar: it rewrites every order that it relays, and signs the forgeries with
the controllers' stolen keys. And node 22 is killed.

)";

void say(const std::string& line) {
  fmt::print("  {}\n", line);
  std::fflush(stdout);
}

void tell_outcome(const Scenario& scenario, const Report& report) {
  fmt::print("\n");
  say(fmt::format("Orders   {} sent, {} acknowledged.", scenario.messages.size(),
                  report.acknowledged));
  const auto outvoted = report.evidence.find("bad_copies");
  say(fmt::format(
      "Liar     the other nodes outvoted {} forged copies, and delivered {} wrong orders.",
      outvoted == report.evidence.end() ? 0 : outvoted->second, report.wrong.total()));
  const Outage& outage = report.outages.at(kKilled).back();
  say(outage.caught_up == kNever
          ? fmt::format("Crash    node {} never caught up.", kKilled)
          : fmt::format("Crash    node {} came back, and caught up on {} orders in {} ms.", kKilled,
                        outage.messages_caught_up, (outage.caught_up - outage.fault_ended) / 1ms));
  std::vector<RunTime> times;
  for (const Waits::Wait& wait : report.waits) times.push_back(wait.last_node);
  if (const RunTime median = percentiles(times).p50; median != kNever) {
    say(fmt::format(
        "Speed    half the orders were on the last healthy node's disk within {:.1f} ms.",
        median.count() / 1e3));
  }
  say(fmt::format("Logs     {} read back from disk: {}.", report.logs_checked,
                  report.ok() && report.distinct_logs == 1
                      ? "all hold the same orders, byte for byte as they were sent"
                      : "they DIFFER from what was sent"));
}

Result<> demo(std::string dir) {
  take_children_along_when_interrupted();
  const bool temporary = dir.empty();
  if (temporary) {
    dir = std::filesystem::temp_directory_path() / "toruscast-demo-XXXXXX";
    if (!::mkdtemp(dir.data())) return fail("cannot create {}; give a folder with --dir", dir);
  }
  const Scenario scenario = parse_scenario(kScenario).value();
  fmt::print("{}", kOpening);
  const Result<Report> report = run_scenario(scenario, Folder(dir), {.say = say});
  TRY(report);
  tell_outcome(scenario, *report);
  if (!report->ok())
    return fail("{}\nThe nodes' files are in {}.", fmt::join(report->problems, "\n"), dir);
  fmt::print("\nEvery promise held.\n");
  return temporary ? remove_tree(dir) : Result<>();
}

}  // namespace

Action define_demo(CLI::App& command) {
  auto dir = std::make_shared<std::string>();
  command.add_option("--dir", *dir, "Keep the nodes' files here");
  return [dir] { return demo(*dir); };
}

}  // namespace toruscast::lab

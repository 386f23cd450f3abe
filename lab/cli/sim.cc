#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <mutex>
#include <set>
#include <sstream>
#include <thread>

#include "lab/appliers/apply_storm.h"
#include "lab/appliers/trial_storm.h"
#include "lab/cli/commands.h"
#include "lab/sim/campaigns.h"

namespace toruscast::lab {
namespace {

struct SimArguments {
  uint64_t first = 0;
  uint64_t count = 0;
  std::string seeds_file;
  unsigned jobs = std::thread::hardware_concurrency();
  bool pairs = false;
  bool full_size = false;
  bool apply = false;
  bool trials = false;
  bool slow_nodes = false;
  bool trace = false;
  bool keep_going = false;
  bool early_answers = false;
  bool unaided = false;
  uint32_t level = kFourthLevel.value;
};

struct Totals {
  uint64_t runs = 0;
  uint64_t stranded = 0;
  uint64_t excused = 0;
  uint64_t seeded = 0;
  uint64_t forced = 0;
  uint64_t forced_fences = 0;
  uint64_t recovered = 0;    // by themselves
  std::set<uint64_t> aided;  // the seeds that needed an operator
  uint64_t unready = 0;
  uint64_t unready_by_rivals = 0;
  uint64_t controllers_lost = 0;
  uint64_t controllers_compromised = 0;
  uint64_t manifest_changes = 0;
  uint64_t boxes_lost = 0;
  uint64_t overloads = 0;
  uint64_t overloads_with_backlog = 0;
  uint64_t runs_on_spares = 0;
  uint64_t spare_decisions = 0;
  uint64_t runs_with_stretches = 0;
  StretchCounts stretches;
  uint64_t acknowledged = 0;
  uint64_t large_values = 0;
  uint64_t reads = 0;
  uint64_t orders_run = 0;
  uint64_t restores = 0;
  uint64_t revocations = 0;
  uint64_t frames = 0;
  uint64_t fingerprint = 0;  // A sum, so that the order in which the runs end does not matter.
  Duration slowest_catch_up{};
  Duration slowest_delivery{};
  Duration slowest_settling{};
  std::map<uint64_t, Outcome> failures;

  void add(uint64_t seed, const Outcome& outcome) {
    ++runs;
    stranded += outcome.stranded;
    excused += outcome.excused;
    seeded += outcome.seeded;
    forced += outcome.forced;
    forced_fences += outcome.forced_fence;
    if (outcome.needed_operator()) aided.insert(seed);
    recovered += outcome.violation.empty() && !outcome.stranded && !outcome.needed_operator();
    unready += outcome.unready;
    unready_by_rivals += outcome.unready_by_rivals;
    controllers_lost += outcome.controllers_lost;
    controllers_compromised += outcome.controllers_compromised;
    manifest_changes += outcome.manifest_changes;
    boxes_lost += outcome.boxes_lost;
    overloads += outcome.overloads;
    overloads_with_backlog += outcome.overloads_with_backlog;
    runs_on_spares += outcome.spare_decisions > 0;
    spare_decisions += outcome.spare_decisions;
    runs_with_stretches += outcome.stretches.sealed > 0;
    stretches.sealed += outcome.stretches.sealed;
    stretches.cut_short += outcome.stretches.cut_short;
    stretches.deaths_while_sealing += outcome.stretches.deaths_while_sealing;
    acknowledged += outcome.acknowledged;
    large_values += outcome.large_values;
    reads += outcome.reads;
    orders_run += outcome.orders_run;
    restores += outcome.restores;
    revocations += outcome.revocations;
    frames += outcome.frames;
    fingerprint += outcome.fingerprint;
    slowest_catch_up = std::max(slowest_catch_up, outcome.slowest_catch_up);
    slowest_delivery = std::max(slowest_delivery, outcome.slowest_delivery);
    slowest_settling = std::max(slowest_settling, outcome.slowest_settling);
    if (!outcome.violation.empty()) failures[seed] = outcome;
  }
};

// A broken invariant aborts the whole program, and must still say which seed it was.
thread_local std::string last_words;

void name_the_seed(int signal) {
  std::fflush(stdout);
  (void)!::write(STDOUT_FILENO, last_words.data(), last_words.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

// One seed to a line. A '#' begins a comment.
Result<std::vector<uint64_t>> read_seeds(const std::string& path) {
  std::ifstream file(path);
  std::vector<uint64_t> seeds;
  for (std::string line; std::getline(file, line);) {
    std::istringstream text(line.substr(0, line.find('#')));
    if ((text >> std::ws).eof()) continue;
    if (!(text >> seeds.emplace_back()) || !(text >> std::ws).eof()) {
      return fail("{} has a line that is not a seed: {}", path, line);
    }
  }
  if (seeds.empty()) return fail("{} lists no seeds", path);
  return seeds;
}

// Runs the `listed` seeds, or else the range in `options`. Seeds are handed out in order, so the
// first that fails is found however many jobs there are.
Totals run_all(const SimArguments& options, const std::vector<uint64_t>& listed) {
  const auto run = options.pairs        ? run_pair
                   : options.full_size  ? run_full_size
                   : options.apply      ? run_apply_storm
                   : options.trials     ? run_trial_storm
                   : options.slow_nodes ? run_slow_nodes
                                        : run_storm;
  std::atomic<uint64_t> next = 0;
  const uint64_t end = listed.empty() ? options.count : listed.size();
  std::mutex mutex;
  Totals totals;
  const auto work = [&] {
    for (uint64_t place = next++; place < end; place = next++) {
      const uint64_t seed = listed.empty() ? options.first + place : listed[place];
      last_words = fmt::format("seed {}: aborted\n", seed);
      Outcome outcome = run(seed, {options.trace, options.early_answers, Level(options.level)});
      if (options.unaided && outcome.violation.empty() && outcome.needed_operator()) {
        outcome.violation =
            fmt::format("it went on only after {}", outcome.forced_fence ? "force-fence"
                                                    : outcome.forced     ? "force-recovery"
                                                                         : "a seeding");
      }
      if (!outcome.violation.empty() && !options.keep_going) next = end;
      const std::lock_guard lock(mutex);
      totals.add(seed, outcome);
    }
  };
  std::vector<std::jthread> workers(options.trace ? 1 : std::max(options.jobs, 1u));
  for (std::jthread& worker : workers) worker = std::jthread(work);
  workers.clear();
  return totals;
}

void print_totals(const Totals& totals) {
  fmt::print(
      "{} runs, {} failed, {} stranded and {} excused by retention; "
      "{} messages acknowledged, {} frames\n",
      totals.runs, totals.failures.size(), totals.stranded, totals.excused, totals.acknowledged,
      totals.frames);
  fmt::print(
      "{} recovered by themselves; {} needed a liar seeded, {} force-recovery and {} force-fence\n",
      totals.recovered, totals.seeded, totals.forced, totals.forced_fences);
  if (!totals.aided.empty())
    fmt::print("seeds that needed an operator: {}\n", fmt::join(totals.aided, " "));
  fmt::print("fingerprint of all traffic: {:016x}\n", totals.fingerprint);
  fmt::print("{} controllers died for good, and {} were compromised and replaced\n",
             totals.controllers_lost, totals.controllers_compromised);
  fmt::print("{} of the latter were excused for leaving nodes unready, {} of them by rival locks\n",
             totals.unready, totals.unready_by_rivals);
  fmt::print("{} changes of the manifest came into force\n", totals.manifest_changes);
  fmt::print("{} acknowledgements were of large values, and {} reads of a key were answered\n",
             totals.large_values, totals.reads);
  fmt::print("{} boxes were taken out; {} runs needed spare trees, for {} decisions\n",
             totals.boxes_lost, totals.runs_on_spares, totals.spare_decisions);
  fmt::print("{} runs met overload, and {} of them had a backlog when it ended\n", totals.overloads,
             totals.overloads_with_backlog);
  fmt::print(
      "{} runs sealed {} stretches of several entries, and {} were decided only in part; "
      "{} controllers died while sealing\n",
      totals.runs_with_stretches, totals.stretches.sealed, totals.stretches.cut_short,
      totals.stretches.deaths_while_sealing);
  fmt::print(
      "simulated time: slowest catch-up {} ms (bound {}), delivery {} ms (bound {}), "
      "settling {} ms (bound {})\n",
      totals.slowest_catch_up / 1ms, kCatchUpBound / 1ms, totals.slowest_delivery / 1ms,
      kDeliveryBound / 1ms, totals.slowest_settling / 1ms, kSettlingBound / 1ms);
}

void print_apply_totals(const Totals& totals) {
  fmt::print("{} runs, {} failed; {} orders were run, beside {} restores and {} revocations\n",
             totals.runs, totals.failures.size(), totals.orders_run, totals.restores,
             totals.revocations);
  fmt::print("fingerprint of all traffic: {:016x}\n", totals.fingerprint);
}

Result<> simulate(SimArguments options) {
  if (options.pairs && options.first + options.count > kPairs) {
    return fail("there are {} pairs, numbered from 0", kPairs);
  }
  const auto listed =
      options.seeds_file.empty() ? std::vector<uint64_t>() : read_seeds(options.seeds_file);
  if (!listed) return fail("{}", listed.error());
  std::signal(SIGABRT, name_the_seed);
  std::signal(SIGSEGV, name_the_seed);
  const Totals totals = run_all(options, *listed);
  for (const auto& [seed, outcome] : totals.failures) {
    fmt::print("seed {} ({}): {}\n", seed, outcome.setting, outcome.violation);
  }
  if (options.trials) {
    fmt::print("{} runs, {} failed; {} trials, {} revocations\n", totals.runs,
               totals.failures.size(), totals.orders_run, totals.revocations);
  } else {
    options.apply ? print_apply_totals(totals) : print_totals(totals);
  }
  if (totals.failures.empty()) return {};
  return fail("a promise was broken; replay it with {}--seed {} --trace",
              options.apply    ? "--apply "
              : options.trials ? "--trials "
                               : "",
              totals.failures.begin()->first);
}

}  // namespace

Action define_sim(CLI::App& command) {
  auto options = std::make_shared<SimArguments>();
  auto* seed = command.add_option("--seed", options->first, "Run this seed, or start from it");
  auto* seeds = command.add_option("--seeds", options->count, "How many seeds to run (2000)");
  command.add_option("--jobs", options->jobs, "Threads (one for each core)");
  auto* pairs = command.add_flag("--pairs", options->pairs,
                                 "Every pair of faulty nodes and cables on 3x3x3, a seed each");
  command.add_option("--seeds-from", options->seeds_file, "Run the seeds that this file lists")
      ->check(CLI::ExistingFile)
      ->excludes(seed, seeds, pairs);
  command.add_flag("--full-size", options->full_size, "16x16x16 with 40 sources")->excludes(pairs);
  command
      .add_flag("--apply", options->apply, "Run `apply` through crashes, restores and revocations")
      ->excludes(pairs, "--full-size");
  command.add_flag("--trials", options->trials, "Run `apply` through a thief's rollouts")
      ->excludes(pairs, "--full-size", "--apply");
  command.add_flag("--slow-nodes", options->slow_nodes, "Turn the logs over beside slow nodes")
      ->excludes(pairs, "--full-size", "--apply", "--trials");
  command.add_flag("--trace", options->trace, "Print every event")->needs(seed);
  command.add_flag("--keep-going", options->keep_going, "Do not stop at the first failure");
  command.add_flag("--early-answers", options->early_answers,
                   "Have orders acknowledged before they are settled");
  command.add_option("--level", options->level, "The level at which the seeds' clusters run")
      ->check(CLI::Range(kThirdLevel.value, kFourthLevel.value))
      ->excludes(pairs);
  command.add_flag("--unaided", options->unaided,
                   "Fail a run in which a node had to be forced or seeded");
  return [=] {
    if (!*seeds) options->count = *seed || options->full_size ? 1 : options->pairs ? kPairs : 2000;
    return simulate(*options);
  };
}

}  // namespace toruscast::lab

#include "cli/rollout.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <atomic>
#include <csignal>

#include "cli/applied.h"
#include "cli/approve.h"
#include "command/json.h"
#include "command/node_status.h"
#include "command/output.h"
#include "toruscast/rollout.h"

namespace toruscast::cli {
namespace {

using client::RolloutProgress;
using client::RolloutResult;
using client::Version;

std::atomic<bool> is_interrupted = false;

// The first signal withdraws the value. A second one ends the process, and the leases do the rest.
void catch_interruptions() {
  struct sigaction action = {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal : {SIGINT, SIGTERM}) ::sigaction(signal, &action, nullptr);
  // Under nohup, the loss of the terminal must not stop it.
  if (std::signal(SIGHUP, SIG_IGN) != SIG_IGN) ::sigaction(SIGHUP, &action, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

void print_groups(std::string_view heading, const std::vector<client::ResultGroup>& groups) {
  if (!groups.empty()) print_line(heading);
  std::ranges::for_each(groups, print_group);
}

void print_progress(const RolloutProgress& progress, const RolloutOptions& options,
                    const NodeStatus& node) {
  const std::string stage = fmt::format("stage {} of {}", progress.stage, progress.stages);
  switch (progress.kind) {
    case RolloutProgress::kSending:
      return print_line(fmt::format("sending {} bytes to every node", progress.total));
    case RolloutProgress::kLeftOut:
      return print_groups("these nodes take no part, and get the value only once it is kept:",
                          progress.groups);
    case RolloutProgress::kTrying:
      return print_line(
          fmt::format("{}: trying on {} ({})", stage, node.names(progress.nodes), progress.total));
    case RolloutProgress::kSucceeded:
      return print_line(
          fmt::format("{}: succeeded on {} of {}", stage, progress.done, progress.total));
    case RolloutProgress::kSoaking:
      return print_line(fmt::format("{}: soaking for {} s", stage, options.soak_s));
    case RolloutProgress::kGoingBack:
      std::ranges::for_each(progress.groups, print_group);
      return print_line(fmt::format("{}: stopped; going back on {} node{}", stage, progress.total,
                                    progress.total == 1 ? "" : "s"));
  }
}

std::string to_json(const RolloutProgress& progress) {
  constexpr std::array kEvents{"left-out", "trying",     "succeeded",
                               "soaking",  "going-back", "sending"};
  return fmt::format(
      R"({{"event":"{}","stage":{},"stages":{},"done":{},"total":{},"nodes":[{}],"groups":{},)"
      R"("reason":{}}})",
      kEvents[progress.kind], progress.stage, progress.stages, progress.done, progress.total,
      fmt::join(progress.nodes, ","), groups_to_json(progress.groups),
      json_string(progress.reason));
}

std::string to_json(const RolloutResult& result) {
  constexpr std::array kOutcomes{"kept", "withdrawn", "unknown"};
  return fmt::format(
      R"({{"outcome":"{}","source":{},"seq":{},"reason":{},"tried":{},"failures":{},)"
      R"("left_out":{},"unconfirmed":{}}})",
      kOutcomes[result.outcome], result.source,
      result.seq == 0 ? "null" : std::to_string(result.seq), json_string(result.reason),
      result.tried, groups_to_json(result.failures), groups_to_json(result.left_out),
      groups_to_json(result.unconfirmed));
}

client::RolloutPlan to_plan(const RolloutOptions& options) {
  const auto in_ms = [](double s) {
    return std::chrono::ceil<std::chrono::milliseconds>(s * 1.0s);
  };
  const auto show = [&options, node = NodeStatus(options.socket)](const RolloutProgress& progress) {
    if (options.jsonl) {
      print_line(to_json(progress));
    } else if (!options.json) {
      print_progress(progress, options, node);
    }
    std::ignore = flush_output();  // a reader that has gone is no reason to stop half-way
  };
  return {
      options.stages, options.exclude, in_ms(options.timeout_s), in_ms(options.soak_s), show, [] {
        return is_interrupted.load();
      }};
}

size_t count_confirmed(const RolloutResult& result) {
  size_t count = result.tried;
  for (const client::ResultGroup& group : result.unconfirmed) count -= group.nodes.size();
  return count;
}

// Fails if the value was not kept for a reason.
Result<> print_result(const RolloutResult& result, const RolloutOptions& options) {
  const std::string name = fmt::format("{} {}", printable(options.topic), printable(options.key));
  const std::string nodes = fmt::format("{} of {} nodes", count_confirmed(result), result.tried);
  if (options.json || options.jsonl) {
    print_line(to_json(result));
  } else if (result.outcome == RolloutResult::kKept) {
    print_groups("these nodes have not confirmed the kept value:", result.unconfirmed);
    print_line(fmt::format("{} is kept as source {} seq {}, and is in force on {}", name,
                           result.source, result.seq, nodes));
  } else if (result.outcome == RolloutResult::kWithdrawn && result.tried > 0) {
    print_groups(
        "these nodes have not confirmed that they are back; each goes on trying by itself:",
        result.unconfirmed);
    print_line(fmt::format("the trial of {} is withdrawn, and {} are back", name, nodes));
  }
  if (result.outcome == RolloutResult::kUnknown) {
    return fail(
        "the trial has passed, but it is not known whether the value was kept: {}. All nodes end "
        "on what `toruscast get` answers once the controller is back",
        result.reason);
  }
  if (result.reason.empty()) return {};
  return fail("{}; the new value of {} is not kept", result.reason, name);
}

constexpr std::array kStatuses{"published", "kept", "withdrawn", "on-trial"};

std::string to_json(const Version& version) {
  return fmt::format(
      R"({{"seq":{},"status":"{}","unix_ms":{},"bytes":{},"current":{},"available":{},{}"note":{}}})",
      version.seq, kStatuses[version.status],
      version.unix_ms == 0 ? "null" : std::to_string(version.unix_ms), version.bytes,
      version.is_current, version.is_available,
      origin_members(version.uid, version.published_unix_ms), json_string(version.note));
}

std::string to_row(std::string_view mark, const auto& seq, std::string_view time,
                   std::string_view uid, const auto& bytes, std::string_view status) {
  return fmt::format("{:1}{:>10}  {:20}  {:>10}  {:>10}  {}", mark, seq, time, uid, bytes, status);
}

std::string to_row(const Version& version) {
  // The latest that has four digits. A record's times are the publisher's word.
  constexpr uint64_t kLatestUnixS = 253'402'300'799;
  const auto time = static_cast<time_t>(std::min(version.unix_ms / 1000, kLatestUnixS));
  std::string status = kStatuses[version.status];
  if (!version.is_available && version.status <= Version::kKept) status += ", no longer saved";
  if (!version.note.empty()) status += ": " + printable(version.note);
  return to_row(version.is_current ? "*" : "", version.seq,
                time == 0 ? "-" : fmt::format("{:%FT%TZ}", fmt::gmtime(time)),
                version.uid ? std::to_string(*version.uid) : "-", version.bytes, status);
}

}  // namespace

Result<> roll_out(const RolloutOptions& options) {
  client::Message value{options.topic, options.key};
  value.file = options.file == "-" ? client::ValueFile::from_descriptor(::fileno(stdin))
                                   : client::ValueFile::open(options.file);
  client::RolloutPlan plan = to_plan(options);
  TRY(load_approvals(options.approvals, plan.approvals));
  catch_interruptions();
  return print_result(client::rollout(options.socket, value, plan), options);
}

Result<> roll_back(const RolloutOptions& options) {
  client::RolloutPlan plan = to_plan(options);
  TRY(load_approvals(options.approvals, plan.approvals));
  catch_interruptions();
  const RolloutResult result =
      client::rollback(options.socket, options.topic, options.key, options.seq, plan);
  TRY(print_result(result, options));
  // No trial has shown that the value works.
  const bool needs_confirmation = options.stages.empty() || result.outcome != RolloutResult::kKept;
  if (!needs_confirmation || result.unconfirmed.empty()) return {};
  return fail("the rollback is published, but {} of its {} nodes have not confirmed it",
              result.tried - count_confirmed(result), result.tried);
}

Result<> history(const HistoryOptions& options) {
  if (options.show) {
    const client::Message value = client::get_version(options.socket, options.topic, options.key,
                                                      *options.show, options.source);
    if (value.file) value.file->write_to(STDOUT_FILENO);
    std::fwrite(value.data.data(), 1, value.data.size(), stdout);
    return {};
  }
  std::vector<std::string> lines;
  for (const Version& version :
       client::history(options.socket, options.topic, options.key, options.source))
    lines.push_back(options.json ? to_json(version) : to_row(version));
  if (lines.empty()) {
    // This throws the reason if the key may yet have a value, such as a withheld one.
    client::get_in_file(options.socket, options.topic, options.key, options.source);
    return fail("this node has no value of that key, and no rollout of it");
  }
  if (options.json) {
    print_line(fmt::format(R"({{"versions":[{}]}})", fmt::join(lines, ",")));
  } else {
    print_line(to_row("", "seq", "time", "uid", "bytes", "status"));
    std::ranges::for_each(lines, print_line);
  }
  return {};
}

}  // namespace toruscast::cli

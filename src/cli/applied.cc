#include "cli/applied.h"

#include <fmt/ranges.h>

#include <clocale>
#include <cwchar>
#include <ranges>

#include "client/ask_results.h"
#include "command/json.h"
#include "command/node_status.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

using client::ResultGroup;

struct Wording {
  std::string_view name;  // in JSON
  std::string_view phrase;
};

// By outcome.
constexpr std::array<Wording, ResultGroup::kNoAnswer + 1> kWordings{{
    {"succeeded", "succeeded"},
    {"failed", "failed"},
    {"expired", "not run, because the message had expired"},
    {"superseded", "not run, because a newer value of its key had come"},
    {"forked", "has logged another message under this seq"},
    {"running", "still running"},
    {"not-begun", "apply is running, but has not begun this message"},
    {"not-delivered", "the message has not arrived"},
    {"no-apply", "no apply is running on this topic, or none that may report"},
    {"forgotten", "no longer keeps results that are so old"},
    {"no-answer", "did not answer"},
}};

size_t count_nodes(const client::Results& results, bool only_succeeded) {
  size_t count = 0;
  for (const ResultGroup& group : results.groups) {
    if (!only_succeeded || group.outcome == ResultGroup::kSucceeded) count += group.nodes.size();
  }
  return count;
}

std::string to_json(const client::Results& results, bool is_unsettled) {
  return fmt::format(R"({{"source":{},"seq":{},{}"targets":{},"succeeded":{},"results":{}}})",
                     results.source, results.seq, is_unsettled ? R"("settled":false,)" : "",
                     count_nodes(results, false), count_nodes(results, true),
                     groups_to_json(results.groups));
}

// A node's text, with the letters that the user's locale has. All else is escaped, and that
// includes the characters that reorder a line.
std::string readable(std::string_view text) {
  std::setlocale(LC_CTYPE, "");
  std::string safe;
  while (!text.empty()) {
    wchar_t letter = 0;
    std::mbstate_t state{};
    const size_t bytes = std::mbrtowc(&letter, text.data(), text.size(), &state);
    const bool is_shown = bytes <= text.size() && ::wcwidth(letter) > 0;
    safe += is_shown ? std::string(text.substr(0, bytes)) : printable(text.substr(0, 1));
    text.remove_prefix(is_shown ? bytes : 1);
  }
  return safe;
}

struct ChosenMessage {
  uint64_t seq = 0;
  bool is_alone = false;  // the rest of its transaction is not meant
};

Result<ChosenMessage> choose_message(const AppliedOptions& options) {
  if (options.seq) return ChosenMessage{*options.seq};
  if (options.topic.empty()) return fail("give the message's seq, or --topic and --key");
  const NodeStatus node(options.socket);
  for (const Json& source : node.json.at("sources")) {
    if (!node.is_controller_of(source)) continue;
    const auto value = client::get(options.socket, options.topic, options.key,
                                   source.at("source").get<uint32_t>());
    if (value) return ChosenMessage{value->seq, /*is_alone=*/node.json.at("highest_level") >= 2};
    return fail("this controller has not published {} on {}", printable(options.key),
                printable(options.topic));
  }
  return fail("node {} is not a controller; ask the one that published the message", node.self);
}

void print_text(const client::Results& results) {
  print_line(fmt::format("source {} seq {} has succeeded on {} of {} nodes", results.source,
                         results.seq, count_nodes(results, true), count_nodes(results, false)));
  if (!results.all_succeeded()) std::ranges::for_each(results.groups, print_group);
}

Result<> follow_results(const AppliedOptions& options) {
  client::Following following{options.after};
  if (!options.topic.empty()) following.topics = {options.topic};
  if (options.timeout_s)
    following.timeout = std::chrono::ceil<std::chrono::milliseconds>(*options.timeout_s * 1.0s);
  following.on_gap = [](const client::Gap& gap) {
    warn(fmt::format("gap: the controller's log cannot tell of seq {} to {}", gap.first_seq,
                     gap.last_seq));
  };
  client::ResultFollower follower(options.socket, following);
  try {
    for (uint64_t shown = 0; shown < options.count; ++shown) {
      std::optional<client::Results> results = follower.next(0ms);
      if (!results) {
        TRY(flush_output());  // before each wait, and not for each line of a backlog
        results = follower.next();
      }
      options.json ? print_line(to_json(*results, /*is_unsettled=*/false)) : print_text(*results);
    }
  } catch (const client::Error& error) {
    return fail("{}; go on with --after {}", error.what(), follower.after());
  }
  return {};
}

}  // namespace

// The error's lines are indented, so that none can pass for the result of other nodes.
void print_group(const ResultGroup& group) {
  std::string heading = fmt::format("{} ({}): {}", group.hostlist, group.nodes.size(),
                                    kWordings[group.outcome].phrase);
  if (group.is_interrupted()) {
    heading = fmt::format("{} ({}): interrupted, and may or may not have had its effect",
                          group.hostlist, group.nodes.size());
  } else if (group.outcome == ResultGroup::kFailed) {
    heading += group.exit_code < 0 ? fmt::format(" with signal {}", -group.exit_code)
                                   : fmt::format(" with exit code {}", group.exit_code);
  }
  print_line(heading);
  for (const auto line : std::views::split(group.error, '\n')) {
    if (!line.empty()) print_line("    " + readable({line.begin(), line.end()}));
  }
}

std::string groups_to_json(const std::vector<ResultGroup>& groups) {
  std::vector<std::string> items;
  for (const ResultGroup& group : groups) {
    const bool has_run = group.outcome <= ResultGroup::kFailed;
    items.push_back(fmt::format(
        R"({{"outcome":"{}","exit_code":{},{}"error":{},"hostlist":{},"nodes":[{}]}})",
        kWordings[group.outcome].name, has_run ? std::to_string(group.exit_code) : "null",
        group.is_interrupted() ? R"("interrupted":true,)" : "", json_string(group.error),
        json_string(group.hostlist), fmt::join(group.nodes, ",")));
  }
  return fmt::format("[{}]", fmt::join(items, ","));
}

Result<> print_results(const client::Results& results, bool json, bool is_unsettled) {
  const size_t targets = count_nodes(results, false);
  const size_t succeeded = count_nodes(results, true);
  json ? print_line(to_json(results, is_unsettled)) : print_text(results);
  if (results.all_succeeded()) return {};
  return fail("seq {} is published, but is not known to have succeeded on {} of its {} nodes",
              results.seq, targets - succeeded, targets);
}

Result<> applied(const AppliedOptions& options) {
  if (options.follow) return follow_results(options);
  const Result<ChosenMessage> message = choose_message(options);
  TRY(message);
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      options.timeout_s.value_or(options.wait ? 30 : 3) * 1.0s);
  const client::Until until = options.wait ? client::Until::kFinished : client::Until::kAnswered;
  return print_results(client::ask_results(options.socket, message->seq, message->is_alone, until,
                                           timeout, options.nodes),
                       options.json);
}

Result<> forget_apply(const ForgetApplyOptions& options) {
  client::forget_applier(options.socket, options.name);
  return {};
}

}  // namespace toruscast::cli

#include "cli/arrival.h"

#include <atomic>
#include <charconv>
#include <future>

#include "cli/applied.h"
#include "client/connection.h"
#include "command/json.h"
#include "command/node_status.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

constexpr std::string_view kApplied = "applied";
constexpr std::string_view kTimedOut = "not acknowledged within --timeout";
constexpr auto kPollInterval = 20ms;

client::Answer answer_by(Time deadline, std::future<client::Answer>& answer,
                         client::Publisher& publisher) {
  if (answer.wait_until(deadline) == std::future_status::ready) return answer.get();
  publisher.shutdown();
  try {
    client::Answer late = answer.get();
    if (late.outcome == client::Answer::kUnknown) late.error = kTimedOut;
    return late;
  } catch (const client::Error&) {
    // The shutdown has cut short a question that comes before the message, as about its targets.
    return {.outcome = client::Answer::kUnknown, .error = std::string(kTimedOut)};
  }
}

}  // namespace

Result<Arrival> Arrival::plan(const PublishOptions& options) {
  Arrival arrival;
  arrival.options_ = options;
  arrival.deadline_ = after_seconds(options.timeout_s.value_or(30));
  if (options.wait == kApplied) return arrival;
  const NodeStatus node(options.socket);
  arrival.hosts_ = node.hosts;

  const std::string& whom = options.wait;
  const bool is_count = whom.find_first_not_of("0123456789") == whom.npos;
  const auto watched = node.hosts.resolve(
      is_count || whom == "all" ? fmt::format("0-{}", node.shape.nodes() - 1) : whom);
  TRY(watched);
  arrival.watched_ = *watched;
  if (!is_count) {
    arrival.needed_ = watched->size();
    return arrival;
  }
  if (whom.size() > 1 && whom.starts_with('0')) {
    return fail("--wait {} is no count, with its leading zero; for a host, write its name", whom);
  }
  std::from_chars(whom.data(), whom.data() + whom.size(), arrival.needed_);
  if (arrival.needed_ == 0 || arrival.needed_ > watched->size()) {
    return fail("a count for --wait is from 1 to {}; for the node with that id, write [{}]",
                watched->size(), whom);
  }
  return arrival;
}

client::Answer publish_by(Time deadline, client::Publisher& publisher,
                          const client::Message& message) {
  auto answer = std::async(std::launch::async, [&] { return publisher.publish(message); });
  return answer_by(deadline, answer, publisher);
}

bool Arrival::does_without_settling() const { return options_.wait == kApplied; }

client::Answer Arrival::publish(client::Publisher& publisher,
                                const client::Message& message) const {
  if (!does_without_settling()) return publish_by(deadline_, publisher, message);
  decltype(client::Answer::sent_as) sent_as;
  std::atomic<Time> give_up_at = deadline_;
  auto pending = std::async(std::launch::async, [&] {
    publisher.on_first_sent([&](uint32_t source, uint64_t seq) {
      sent_as = {source, seq};
      give_up_at = deadline_ - (deadline_ - std::chrono::steady_clock::now()) / 2;
    });
    return publisher.publish(message);
  });
  while (std::chrono::steady_clock::now() + kPollInterval < give_up_at.load() &&
         pending.wait_for(kPollInterval) != std::future_status::ready) {
  }
  client::Answer answer = answer_by(give_up_at, pending, publisher);
  if (answer.error == kTimedOut && sent_as) {
    answer.sent_as = sent_as;
    answer.error = "the message is sent, but is not settled after half of --timeout";
  }
  return answer;
}

Result<> Arrival::call_roll(Seq seq, std::vector<NodeId>& missing) const try {
  client::Connection connection(options_.socket);
  do {
    const Reply reply = connection.ask(request::CallRoll{seq}, 5s);
    const ByteSpan holds = client::expect<reply::Roll>(connection, reply).answers;
    if (holds.size() <= watched_.back().value) connection.give_up_on_nonsense();
    std::erase_if(missing, [&](NodeId node) { return holds[node.value] != 0; });
    if (watched_.size() - missing.size() >= needed_) return {};
  } while (std::chrono::steady_clock::now() < deadline_);
  return fail("the time ran out");
} catch (const client::Error& error) {
  return fail("{}", error.what());
}

Result<> Arrival::await_results(const client::Answer& sent) const try {
  const auto left =
      std::chrono::ceil<std::chrono::milliseconds>(deadline_ - std::chrono::steady_clock::now());
  return print_results(client::applied(options_.socket, sent.seq, client::Until::kFinished, left),
                       options_.json,
                       /*is_unsettled=*/sent.outcome != client::Answer::kAcknowledged);
} catch (const client::Error& error) {
  if (options_.json) {
    print_line(fmt::format(R"({{"source":{},"seq":{}}})", sent.source, sent.seq));
  }
  return fail("{}; the message is published, and `toruscast applied {}` asks for its results again",
              error.what(), sent.seq);
}

Result<> Arrival::await(const client::Answer& sent) const {
  if (options_.wait == kApplied) return await_results(sent);
  std::vector<NodeId> missing = watched_;
  const Result<> outcome = call_roll(Seq(sent.seq), missing);
  const size_t arrived = watched_.size() - missing.size();
  const std::string hostlist = hosts_.fold(missing);
  print_line(options_.json ? fmt::format(R"({{"source":{},"seq":{},"arrived":{},"missing":{}}})",
                                         sent.source, sent.seq, arrived, json_string(hostlist))
                           : fmt::format("source {} seq {} is on the disks of {} of {} nodes",
                                         sent.source, sent.seq, arrived, watched_.size()));
  if (outcome) return {};
  return fail("{}; the message is published, but not confirmed by {}", outcome.error(), hostlist);
}

}  // namespace toruscast::cli

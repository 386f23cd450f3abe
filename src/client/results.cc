#include "toruscast/results.h"

#include <algorithm>

#include "base/limits.h"
#include "client/ask_results.h"
#include "client/connection.h"

namespace toruscast::client {
namespace {

Results to_results(const reply::Results& reply, Connection& connection) {
  Results results{reply.source.value, reply.seq.value};
  for (Reader in(as_bytes(reply.groups)); !in.rest().empty();) {
    ResultGroup& group = results.groups.emplace_back();
    uint8_t outcome = 0;
    int16_t exit_code = 0;
    in(outcome, exit_code, group.error, group.hostlist, group.nodes);
    if (!in.ok() || outcome > ResultGroup::kNoAnswer) connection.give_up_on_nonsense();
    group.outcome = static_cast<ResultGroup::Outcome>(outcome);
    group.exit_code = exit_code;
  }
  return results;
}

}  // namespace

Results applied(const std::string& socket, uint64_t seq, Until until,
                std::chrono::milliseconds timeout, const std::string& hostlist) {
  return ask_results(socket, seq, /*is_alone=*/false, until, timeout, hostlist);
}

Results ask_results(const std::string& socket, uint64_t seq, bool is_alone, Until until,
                    std::chrono::milliseconds timeout, const std::string& hostlist) {
  const auto timeout_ms =
      static_cast<uint32_t>(std::clamp<int64_t>(timeout.count(), 0, UINT32_MAX));
  if (hostlist.size() > kMaxDataBytes) throw Error("the hostlist is too long; use ranges");
  Connection connection(socket);
  const request::AskResults question{
      Seq(seq), static_cast<uint8_t>(until), timeout_ms, hostlist, {is_alone}};
  const auto reply =
      expect<reply::Results>(connection, connection.ask(question, timeout_ms * 1ms + 5s));
  return to_results(reply, connection);
}

struct ResultFollower::Parts {
  Connection connection;
  std::function<void(const Gap&)> on_gap;
  uint64_t after = 0;
};

ResultFollower::ResultFollower(const std::string& socket, Following following)
    : parts_(new Parts{Connection(socket), std::move(following.on_gap)}) {
  const request::FollowResults request{
      following.after.has_value(),
      Seq(following.after.value_or(0)),
      static_cast<uint32_t>(std::clamp<int64_t>(following.timeout.count(), 0, UINT32_MAX)),
      {following.topics.begin(), following.topics.end()}};
  Connection& connection = parts_->connection;
  parts_->after = expect<reply::Progress>(connection, connection.ask(request, 30s)).seq.value;
}

ResultFollower::~ResultFollower() = default;

Results ResultFollower::next() { return *next(std::chrono::milliseconds::max()); }

std::optional<Results> ResultFollower::next(std::chrono::milliseconds timeout) {
  Connection& connection = parts_->connection;
  const Time deadline = deadline_after(timeout);
  while (const std::optional<Reply> reply = connection.read(deadline)) {
    if (const auto* progress = std::get_if<reply::Progress>(&*reply)) {
      parts_->after = progress->seq.value;
    } else if (const auto* gap = std::get_if<reply::Gap>(&*reply)) {
      if (parts_->on_gap)
        parts_->on_gap(
            {gap->source.value, gap->first.value, gap->last.value, gap->is_of_earlier_epoch.value});
    } else if (const auto* refused = std::get_if<reply::Refused>(&*reply)) {
      connection.give_up(std::string(refused->reason));
    } else {
      return to_results(expect<reply::Results>(connection, *reply), connection);
    }
  }
  return std::nullopt;
}

int ResultFollower::fd() const { return parts_->connection.fd(); }

uint64_t ResultFollower::after() const { return parts_->after; }

std::vector<Prerequisite> prerequisites(const std::string& socket,
                                        const std::vector<std::pair<uint32_t, uint64_t>>& after,
                                        std::chrono::milliseconds timeout) {
  if (after.empty()) return {};
  Bytes requests;
  for (const auto& [source, seq] : after)
    append_request(requests, request::AskPrerequisite{Source(source), Seq(seq)});
  Connection connection(socket);
  const Time deadline = deadline_after(timeout);
  std::vector<Prerequisite> answers;
  for (ByteSpan rest = requests; answers.size() < after.size();) {
    rest = connection.write_some(rest, 0ms);
    const std::optional<Reply> reply = connection.read(deadline);
    if (!reply) connection.give_up("the daemon does not answer");
    const auto answer = expect<reply::Prerequisite>(connection, *reply);
    if (answer.verdict > Prerequisite::kFailed) connection.give_up_on_nonsense();
    answers.push_back({Prerequisite::Status(answer.verdict), std::string(answer.reason)});
  }
  return answers;
}

void forget_applier(const std::string& socket, const std::string& name,
                    std::chrono::milliseconds timeout) {
  Connection connection(socket);
  expect<reply::Done>(connection, connection.ask(request::ForgetApplier{name}, timeout));
}

}  // namespace toruscast::client

#include "toruscast/results.h"

#include <algorithm>

#include "base/limits.h"
#include "client/ask_results.h"
#include "client/connection.h"

namespace toruscast::client {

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

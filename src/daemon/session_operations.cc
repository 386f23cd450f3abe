// The handlers of the requests with which an operator inspects a cluster and repairs a node.
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "daemon/session.h"
#include "daemon/status_json.h"

namespace toruscast {

void Session::log_operation(std::string_view command) const {
  spdlog::warn("{}: asked by uid {}, pid {}", command, user() ? std::to_string(*user()) : "unknown",
               rights_.process > 0 ? std::to_string(rights_.process) : "unknown");
}

Session::Progress Session::answer_operation(std::string_view command, const Result<>& outcome) {
  if (!outcome) return answer(reply::Refused{outcome.error()});
  log_operation(command);
  return answer(reply::Done{});
}

Session::Progress Session::handle(const request::Status& request, Turn turn) {
  if (request.is_brief.value) {
    const Status status = core_.status(turn.now);
    const nlohmann::json brief = {{"state", to_string(status.state)}, {"reason", status.reason}};
    return answer(
        reply::Status{brief.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)});
  }
  return answer(reply::Status{status_json(core_, turn.now)});
}

Session::Progress Session::handle(const request::CallRoll& request, Turn turn) {
  return roll_.answer(request, core_, socket_, turn.now) ? Progress::kTaken : Progress::kWaiting;
}

Session::Progress Session::handle(const request::SkipGaps&, Turn) {
  if (core_.replica().skip_gaps()) return answer_operation("skip-gap", {});
  return answer(
      reply::Refused{"nothing to skip: the node is not behind its neighbours' retention, and has "
                     "not waited 10 s for old entries that most neighbours lack too"});
}

Session::Progress Session::handle(const request::ForgetIds&, Turn) {
  if (core_.replica().forget_ids()) return answer_operation("forget-ids", {});
  return answer(reply::Refused{
      "nothing to forget: the node is not a controller that waits only for its publish ids"});
}

Session::Progress Session::handle(const request::ForceRecovery&, Turn) {
  return force_recovery(std::nullopt);
}

Session::Progress Session::handle(const request::ForceRecoveryOf& request, Turn) {
  return force_recovery(request.source);
}

Session::Progress Session::handle(const request::ForceQuorum&, Turn turn) {
  return answer_operation("force-quorum", core_.replica().force_quorum(turn.now));
}

Session::Progress Session::force_recovery(std::optional<Source> source) {
  return answer_operation(
      source ? fmt::format("force-recovery --source {}", *source) : "force-recovery",
      core_.replica().force_recovery(source));
}

}  // namespace toruscast

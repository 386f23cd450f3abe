// The handlers of the requests that report an order's results, and ask for them.
#include "daemon/session.h"
#include "read/wait_status.h"

namespace toruscast {

ApplierConnection& Session::applier() {
  if (!applier_)
    applier_ = std::make_unique<ApplierConnection>(
        core_.replica(), [&core = core_] { return core.time_for_answer(); });
  return *applier_;
}

Session::Progress Session::answer_applier(const Result<>& taken) {
  return answer(taken ? Reply(reply::Saved{applier().saved_reports()})
                      : reply::Refused{taken.error()});
}

Session::Progress Session::handle(const request::BeginApplying& request, Turn turn) {
  return answer_applier(applier().begin(request, rights_, turn.now));
}

Session::Progress Session::handle(const request::ReportResult& request, Turn turn) {
  if (!applier().permission()) return answer_applier(applier().permission());
  return answer_applier(applier().report(request, turn.now));
}

Session::Progress Session::handle(const request::KeepAlive& request, Turn turn) {
  if (!applier().permission()) return answer_applier(applier().permission());
  return applier().keep_alive(request, turn.now) ? answer_applier({}) : Progress::kWaiting;
}

// A program that has waited in vain for a slow daemon leaves its results in the socket, and exits.
void Session::take_last_reports(Time now) {
  if ((greeted_ && !applier_) || leaving_ || skipping_ > 0 || value_ ||
      !socket_.check_for_hang_up())
    return;
  if (!greeted_) {
    if (!socket_.fill(kClientGreeting.size(), now) ||
        !as_text(socket_.input()).starts_with(kClientGreeting))
      return;
    greeted_ = true;
    socket_.consume(kClientGreeting.size());
  }
  while (socket_.fill(kLengthBytes + 1, now)) {
    const size_t length = *peek_length(socket_.input());
    const bool is_reporter =
        applier_ || socket_.input()[kLengthBytes] == request::BeginApplying::kType;
    if (!is_reporter || length > kMaxRequestBytes || !socket_.fill(kLengthBytes + length, now))
      break;
    const auto request = decode_request(socket_.input().subspan(kLengthBytes, length));
    if (!request || !rights_.check(*request) ||
        !applier().take_unanswered(*request, rights_, core_.time_for_answer()))
      break;
    socket_.consume(kLengthBytes + length);
  }
  applier_.reset();  // Its next process may be waiting for the name.
}

Session::Progress Session::handle(const request::ForgetApplier& request, Turn) {
  if (core_.replica().result_store().forget(request.name)) return answer(reply::Done{});
  return answer(reply::Refused{
      "nothing to forget: no program of that name has stopped; `toruscast status` lists them"});
}

Session::Progress Session::handle(const request::AskResults& request, Turn turn) {
  using enum results::Collector::Priority;
  const bool may_publish = rights_.publishes_any_topic || !rights_.topics.empty();
  if (!results_) results_ = std::make_unique<ResultsRequest>(may_publish ? kPublisher : kReader);
  if (!results_->answer(request, core_, socket_, turn.now)) return Progress::kWaiting;
  results_.reset();
  return Progress::kTaken;
}

Session::Progress Session::handle(const request::FollowResults& request, Turn turn) {
  if (!results_) results_ = std::make_unique<ResultsRequest>(results::Collector::Priority::kReader);
  const Result<> fed = results_->follow(request, core_, socket_, turn.now);
  if (fed) return Progress::kWaiting;
  results_.reset();
  return answer(reply::Refused{fed.error()});
}

Session::Progress Session::handle(const request::AskPrerequisite& request, Turn) {
  const std::optional<results::WaitStatus> found =
      find_wait_status({request.source, request.seq}, core_.reads());
  waits_for_entry_ = !found;
  return found ? answer(reply::Prerequisite{found->verdict, found->reason}) : Progress::kWaiting;
}

}  // namespace toruscast

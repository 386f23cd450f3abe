#include "lab/appliers/sim_daemon.h"

#include <fmt/ranges.h>
#include <sys/socket.h>

#include "daemon/applier_connection.h"
#include "daemon/subscription.h"
#include "read/describe_topics.h"
#include "read/find_entry.h"
#include "read/get_request.h"
#include "read/wait_status.h"
#include "wire/frame_set.h"

namespace toruscast::lab {
namespace {

constexpr std::string_view kSteadyPath = "/cursor";
constexpr Duration kOfferAgainAfter = 2ms;

}  // namespace

class SimDaemon::Session final : private read::ReplySink {
 public:
  Session(SimDaemon& daemon, Fd fd)
      : daemon_(daemon),
        replica_(*daemon.replica_),
        socket_(std::move(fd), daemon.loop_, now()),
        applier_(replica_, [this] { return now(); }) {}

  void receive() {
    std::array<uint8_t, 4 * KiB> chunk;
    ssize_t got = 0;
    while ((got = ::recv(socket_.fd(), chunk.data(), chunk.size(), 0)) > 0)
      input_.insert(input_.end(), chunk.begin(), chunk.begin() + got);
    has_ended_ = got == 0 || errno != EAGAIN;
  }
  void hang_up() {
    ::shutdown(socket_.fd(), SHUT_RDWR);
    receive();
  }
  bool has_ended() const { return has_ended_; }

  // Returns when it needs another turn.
  Time serve() {
    Time wake = Time::max();
    while (const std::optional<Request> request = next_request()) {
      if (!(has_ended_ ? take_last(*request) : socket_.has_room() && take(*request))) {
        wake = std::min(wake, now() + kOfferAgainAfter);
        break;
      }
      taken_bytes_ += kLengthBytes + *peek_length(unread());
      wake = now();
    }
    if (subscription_ && !has_ended_) wake = std::min(wake, feed());
    if (!has_ended_) socket_.flush(now());
    return wake;
  }

 private:
  Time now() const { return daemon_.clock_.now(); }
  ByteSpan unread() const {
    return ByteSpan(input_).subspan(std::min(taken_bytes_, input_.size()));
  }

  std::optional<Request> next_request() const {
    const std::optional<size_t> length = peek_length(unread());
    if (!length || unread().size() < kLengthBytes + *length) return std::nullopt;
    std::optional<Request> request = decode_request(unread().subspan(kLengthBytes, *length));
    INVARIANT(request.has_value());
    auto* begin = std::get_if<request::BeginApplying>(&*request);
    if (begin && begin->name == daemon_.cursor_) begin->name = kSteadyPath;
    return request;
  }

  bool take(const Request& request) {
    return std::visit([this](const auto& kind) { return handle(kind); }, request);
  }
  bool take_last(const Request& request) {
    if (!applier_.take_unanswered(request, rights_, now())) return false;
    if (const auto* report = std::get_if<request::ReportResult>(&request))
      daemon_.on_report(*report);
    return true;
  }

  Time feed() {
    const LogFeed& feed = *daemon_.feed_;
    if (subscription_->may_have_more(feed)) subscription_->feed(SIZE_MAX, feed, socket_, now());
    const Time progress_at = subscription_->report_progress(feed, socket_, now());
    return subscription_->waits_for_disk() ? now() + kOfferAgainAfter : progress_at;
  }

  bool make_room() override { return socket_.has_room(); }
  void queue(const Reply& reply) override { socket_.queue(reply); }
  bool answer(const Reply& reply) {
    queue(reply);
    return true;
  }
  bool answer_applier(const Result<>& taken) {
    return answer(taken ? Reply(reply::Saved{applier_.saved_reports()})
                        : reply::Refused{taken.error()});
  }

  // Each of these queues its answer, or returns false and is offered the request again.
  bool handle(const request::Status& /*request*/) {
    const Settings& settings = replica_.settings();
    std::vector<std::string> approved;
    for (const ApprovedTopics::Term& term : settings.approved_topics.terms()) {
      if (term.covers(settings.manifest)) approved.push_back('"' + term.policy.topic + '"');
    }
    return answer(reply::Status{
        fmt::format(R"({{"cluster":"simulated","shape":"{}","node":{},"epoch":{},)"
                    R"("manifest":{{"approved_topics":[{}]}},"state":"{}"}})",
                    settings.shape.to_string(), settings.self, settings.epoch,
                    fmt::join(approved, ","), to_string(replica_.status(now()).state))});
  }
  bool handle(const request::DescribeTopics& request) {
    const Status status = replica_.status(now());
    return answer(describe_topics(request, status, replica_.reads()));
  }
  bool handle(request::RegisterCursor request) {
    if (request.name == sha256(as_bytes(daemon_.cursor_)))
      request.name = sha256(as_bytes(kSteadyPath));
    reply::CursorRegistered reply = replica_.cursor_service().report(request, now(), {});
    reply.is_first_use = daemon_.registry && daemon_.registry->insert(request.name).second;
    return answer(reply);
  }
  bool handle(const request::Follow& request) {
    subscription_.emplace(request.subscription, /*announces_gaps=*/true, *daemon_.feed_);
    return answer(reply::Following{subscription_->after()});
  }
  bool handle(const request::FindEntry& request) {
    return answer_find_entry(request, replica_.reads(), *this);
  }
  bool handle(const request::ListKeys& request) { return ask_state(request); }
  bool handle(const request::GetSlot& request) { return ask_state(request); }
  bool handle(const request::Get& request) { return ask_state(request); }
  bool handle(const request::AskPrerequisite& request) {
    const auto found = find_wait_status({request.source, request.seq}, replica_.reads());
    return found && answer(reply::Prerequisite{found->verdict, found->reason});
  }
  bool handle(const request::BeginApplying& request) {
    return answer_applier(applier_.begin(request, rights_, now()));
  }
  bool handle(const request::ReportResult& request) {
    const Result<> taken = applier_.report(request, now());
    if (taken) daemon_.on_report(request);
    return answer_applier(taken);
  }
  bool handle(const request::KeepAlive& request) {
    return applier_.keep_alive(request, now()) && answer_applier({});
  }
  bool handle(const auto& /*request*/) {
    return answer(reply::Refused{"the simulator does not answer this request"});
  }

  bool ask_state(const Request& request) {
    return get_.answer(request, SIZE_MAX, replica_.reads(), *this, now());
  }

  SimDaemon& daemon_;
  Replica& replica_;
  const ClientRights rights_{.applies_any_topic = true};
  ClientSocket socket_;
  Bytes input_;
  size_t taken_bytes_ = kClientGreeting.size();
  bool has_ended_ = false;
  ApplierConnection applier_;
  read::GetRequests get_;
  std::optional<Subscription> subscription_;
};

SimDaemon::SimDaemon(Machine& machine, Clock& clock, std::string cursor)
    : machine_(machine), clock_(clock), cursor_(std::move(cursor)) {
  machine_.set_clients(this);
  note_started(machine_.replica());
}

SimDaemon::~SimDaemon() { machine_.set_clients(nullptr); }

int SimDaemon::connect(Fd& connected) {
  if (!replica_) return ECONNREFUSED;
  std::array<int, 2> ends{};
  INVARIANT(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) == 0);
  connected = Fd(ends[0]);
  sessions_.emplace_back(*this, Fd(ends[1]));
  return 0;
}

void SimDaemon::note_client_work() {
  may_have_input_ = true;
  machine_.wake();
}

void SimDaemon::hang_up() {
  for (Session& session : sessions_) session.hang_up();
  machine_.wake();
}

void SimDaemon::keep_few_results(size_t bytes) {
  most_result_bytes_ = bytes;
  if (replica_) replica_->result_store().set_most_result_bytes(bytes);
}

void SimDaemon::note_started(Replica& replica) {
  replica_ = &replica;
  replica.result_store().set_most_result_bytes(most_result_bytes_);
  feed_.emplace(replica).note_opened(clock_.wall());
}

void SimDaemon::note_stopping() {
  sessions_.clear();
  feed_.reset();
  replica_ = nullptr;
  on_output();
}

Time SimDaemon::serve(Time now) {
  const bool may_have_input = std::exchange(may_have_input_, false);
  Time wake = Time::max();
  // The oldest goes first, so that a program which has died gives its name up to its successor.
  for (auto session = sessions_.begin(); session != sessions_.end();) {
    if (may_have_input) session->receive();
    wake = std::min(wake, session->serve());
    if (session->has_ended()) wake = now;
    session = session->has_ended() ? sessions_.erase(session) : std::next(session);
  }
  on_output();
  return wake;
}

}  // namespace toruscast::lab

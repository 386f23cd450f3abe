#include "daemon/session.h"

#include "daemon/status_json.h"

namespace toruscast {
namespace {

// Long enough for a controller that has just started to hear from its neighbours.
constexpr Duration kRecoveryPatience = 5s;
constexpr size_t kMaxSubscribedTopics = 256;

constexpr std::string_view kNotOurProtocol =
    "that is not version 1 of the toruscast client protocol; use the toruscast command or the "
    "client library of this release";

constexpr std::string_view kNoIdsMissing =
    "nothing to forget: the node is not a controller that waits only for its publish ids";

constexpr std::string_view kNothingToForce =
    "nothing to force: the node is not a controller that waits for its neighbours while a majority "
    "of them have answered and kept their disks; see its status";

}  // namespace

Session::Progress Session::take_request(Time now, bool may_publish) {
  starved_ = false;
  if (leaving_ || !socket_.has_room()) return Progress::kWaiting;
  if (!greeted_) return take_greeting(now);
  if (skipping_ > 0) return skip_input(now);

  if (!has_input(kLengthBytes, now)) return Progress::kWaiting;
  const size_t length = *peek_length(socket_.input());
  if (length > kMaxRequestBytes) return take_oversized(length, now);
  if (!has_input(kLengthBytes + length, now)) return Progress::kWaiting;
  has_spoken_ = true;

  const auto request = decode_request(socket_.input().subspan(kLengthBytes, length));
  const Result<> allowed = request && !subscription_ ? rights_.check(*request) : Result<>();
  if (allowed && request && !subscription_ && std::holds_alternative<request::Publish>(*request)) {
    if (!may_publish) return Progress::kWaiting;
    const Progress progress = publish(std::get<request::Publish>(*request).message, now);
    if (progress != Progress::kTaken) return progress;
  } else if (!unanswered_.empty()) {
    return Progress::kWaiting;  // their answers come first
  } else if (!allowed) {
    socket_.queue(reply::Refused{allowed.error()});
  } else if (!request) {
    say_goodbye(kNotOurProtocol);
  } else if (const auto* roll = std::get_if<request::CallRoll>(&*request); roll && !subscription_) {
    if (!roll_.answer(*roll, core_, socket_)) return Progress::kWaiting;
  } else if (GetRequests::handles(*request) && !subscription_) {
    if (!get_.answer(*request, core_, socket_, now)) return Progress::kWaiting;
  } else {
    answer(*request, now);
  }
  socket_.consume(kLengthBytes + length);
  return Progress::kTaken;
}

Session::Progress Session::take_greeting(Time now) {
  if (!has_input(kClientGreeting.size(), now)) return Progress::kWaiting;
  greeted_ = as_text(socket_.input()).starts_with(kClientGreeting);
  if (!greeted_) say_goodbye(kNotOurProtocol);
  socket_.consume(kClientGreeting.size());
  return Progress::kTaken;
}

// It is passed over and not buffered, so that the publishes behind it still get through.
Session::Progress Session::take_oversized(size_t length, Time now) {
  if (!has_input(kLengthBytes + 1, now) || !unanswered_.empty()) return Progress::kWaiting;
  if (subscription_ || !is_publish(socket_.input().subspan(kLengthBytes))) {
    say_goodbye(kNotOurProtocol);
    return Progress::kTaken;
  }
  socket_.queue(reply::Refused{fmt::format(
      "the message is too long; shorten it to at most {} bytes of data, {} of key and {} of topic",
      kMaxDataBytes, kMaxKeyBytes, kMaxTopicBytes)});
  skipping_ = kLengthBytes + length;
  return Progress::kTaken;
}

Session::Progress Session::skip_input(Time now) {
  if (!has_input(1, now)) return Progress::kWaiting;
  const size_t bytes = std::min(skipping_, socket_.input().size());
  socket_.consume(bytes);
  skipping_ -= bytes;
  return Progress::kTaken;
}

bool Session::has_input(size_t bytes, Time now) {
  while (socket_.input().size() < bytes && socket_.receive(bytes, now)) continue;
  starved_ = socket_.input().size() < bytes;
  return !starved_;
}

Session::Progress Session::publish(const MessageView& message, Time now) {
  if (unanswered_.size() >= kMaxUnansweredPublishes) return Progress::kWaiting;
  const auto seq = core_.node().publish(message);
  if (seq) {
    core_.trace({.event = TraceEvent::kAdmitted, .seq = *seq});
    unanswered_.push_back(*seq);
    socket_.make_urgent();
    hold_until_.reset();
    return Progress::kTaken;
  }
  const auto& [kind, reason] = seq.error();
  if (kind == Refusal::kBusy) return Progress::kBusy;
  // One wait serves a whole pipeline, not one for each of its messages.
  if (kind == Refusal::kNotReady && !hold_until_) hold_until_ = now + kRecoveryPatience;
  if (kind == Refusal::kNotReady && now < *hold_until_) return Progress::kWaiting;
  if (!unanswered_.empty()) return Progress::kWaiting;

  // With an id it may be a retry, and the recovery may yet turn up the first try.
  if (kind != Refusal::kInvalid && !message.publish_id.empty()) {
    socket_.queue(reply::Unknown{reason});
  } else {
    socket_.queue(reply::Refused{reason});
  }
  return Progress::kTaken;
}

void Session::answer(const Request& request, Time now) {
  if (subscription_) {
    say_goodbye("a subscription has its connection to itself; open another for this request");
  } else if (const auto* subscription = std::get_if<request::Subscribe>(&request)) {
    subscribe(*subscription);
  } else if (std::holds_alternative<request::Status>(request)) {
    socket_.queue(reply::Status{status_json(core_, now)});
  } else if (std::holds_alternative<request::ForgetIds>(request)) {
    socket_.queue(core_.node().forget_ids() ? Reply(reply::Done{}) : reply::Refused{kNoIdsMissing});
  } else if (std::holds_alternative<request::ForceRecovery>(request)) {
    socket_.queue(core_.node().force_recovery() ? Reply(reply::Done{})
                                                : reply::Refused{kNothingToForce});
  } else if (core_.node().skip_gaps()) {
    socket_.queue(reply::Done{});
  } else {
    socket_.queue(
        reply::Refused{"nothing to skip: the node is not behind its neighbours' retention"});
  }
}

void Session::subscribe(const request::Subscribe& request) {
  if (request.topics.size() > kMaxSubscribedTopics) {
    return socket_.queue(reply::Refused{
        fmt::format("name at most {} topics, or none for all of them", kMaxSubscribedTopics)});
  }
  subscription_.emplace(request, core_);
  for (const std::string_view topic : request.topics) subscription_bytes_ += topic.size();
  socket_.queue(reply::Done{});
}

void Session::acknowledge() {
  if (unanswered_.empty()) return;
  const Source own = *core_.node().own_source();
  const Seq durable = core_.log().delivered(own);
  for (; !unanswered_.empty() && unanswered_.front() <= durable; unanswered_.pop_front()) {
    socket_.queue(reply::Acknowledged{own, unanswered_.front()});
  }
}

void Session::settle_publishes(std::string_view reason) {
  roll_ = {};  // nor do the rounds
  for (acknowledge(); !unanswered_.empty(); acknowledge()) {
    socket_.queue(reply::Unknown{reason});
    unanswered_.pop_front();
  }
}

size_t Session::feed(size_t bytes, Time now) {
  size_t read = 0;
  while (subscription_ && !leaving_ && read < bytes && subscription_->may_have_more(core_)) {
    if (!socket_.has_room()) socket_.flush(now);
    if (!socket_.has_room()) break;
    read += subscription_->queue_next_entry(core_, socket_);
  }
  return read;
}

Time Session::end_turn(Time now) {
  const bool was_full = !socket_.has_room();
  socket_.flush(now);
  socket_.shrink_input();
  socket_.wait_for(starved_ && !leaving_);
  const bool has_more = was_full || (subscription_ && subscription_->may_have_more(core_));
  if (has_more && socket_.has_room() && !leaving_) return now;
  if (roll_.has_just_asked()) return now;
  return hold_until_ > now ? *hold_until_ : Time::max();
}

void Session::say_goodbye(std::string_view reason) {
  socket_.queue(reply::Goodbye{reason});
  leaving_ = true;
}

// A client that has only closed its sending side still gets its answers.
bool Session::finished() const {
  const bool asks_no_more =
      socket_.input_ended() && starved_ && unanswered_.empty() && !subscription_;
  return socket_.gone() || ((leaving_ || asks_no_more) && socket_.flushed());
}

bool Session::is_stalled() const {
  return !socket_.flushed() ||
         (starved_ && !socket_.input().empty() && !socket_.may_have_more_input());
}

size_t Session::memory_bytes() const {
  return socket_.buffer_bytes() + unanswered_.size() * sizeof(Seq) + subscription_bytes_ +
         get_.memory_bytes();
}

}  // namespace toruscast

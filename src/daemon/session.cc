#include "daemon/session.h"
#include "consensus/dedup_cache.h"
#include "publish/first_try.h"
#include "wire/content_hash.h"

namespace toruscast {
namespace {

// Long enough for a controller that has just started to hear from its neighbours.
constexpr Duration kRecoveryPatience = 5s;
// A message that another controller has acknowledged reaches a healthy one well within this time.
constexpr Duration kPrerequisitePatience = 2s;
// No descriptor says when the disk has read an entry, or when a request that is not being read has
// arrived whole. A session looks again after this long.
constexpr Duration kLookAgainAfter = 2ms;

}  // namespace

void Session::apply(const AccessPolicy& policy) {
  rights_ = policy.rights_of_peer(socket_.fd());
  if (applier_) applier_->note_new_rights(rights_);
  is_queued_ = false;  // a publish that waits may no longer be for the controller
}

std::optional<FairQueue::FinishTime> Session::queue_publish(FairQueue& queue, Time now) {
  const std::optional<size_t> bytes = next_request_bytes(now);
  if (!bytes || !is_for_controller(*bytes)) {
    refuse_at_ = Time::max();
    return std::nullopt;
  }
  // A refusal does not start the wait anew, so all that is pipelined behind it goes at once.
  if (longest_wait_) refuse_at_ = std::min(refuse_at_, now + *longest_wait_);
  if (!std::exchange(is_queued_, true)) finish_time_ = queue.enqueue(finish_time_, *bytes);
  return finish_time_;
}

Session::Progress Session::take_publish(FairQueue& queue, size_t held_bytes, Time now) {
  const size_t bytes = *next_request_bytes(now);
  is_behind_answers_ = !has_room_for_publish(held_bytes);
  if (is_behind_answers_) return Progress::kWaiting;
  Progress progress = take_request(bytes, held_bytes, now);
  is_behind_answers_ = progress == Progress::kWaiting && !value_ && !lacks_memory_;
  if (lacks_memory_ && is_out_of_patience(now) && can_answer()) {
    turn_down_unread("the node has no memory left for publishes that wait");
    socket_.flush(now);
    skipping_ = bytes;
    lacks_memory_ = false;
    progress = Progress::kTaken;
  }
  if (progress == Progress::kTaken) {
    is_queued_ = false;
    queue.note_served(finish_time_, bytes);
  }
  return progress;
}

// A publish that is read and cannot be answered would tie up its buffer.
bool Session::goes_out_of_turn(Progress ahead, Time now) {
  if (ahead == Progress::kNotReady && hold_until_ == Time::max())
    hold_until_ = now + kRecoveryPatience;
  const bool is_hold_over = ahead == Progress::kNotReady && now >= hold_until_;
  return (is_out_of_patience(now) || is_hold_over) && can_answer();
}

void Session::answer_unadmitted(const request::Publish* request, std::string_view reason,
                                bool may_be_retry, uint8_t flags) {
  if (request && !may_be_retry)
    core_.refused_ids().note(this, publish::PublishGate::message_of(*request));
  if (!may_be_retry) return socket_.queue(reply::Refused{reason});
  reply::Unknown unknown{reason};
  if (keeps_order_) {
    const bool is_announced = request && core_.replica().publish_gate().is_announced(*request);
    unknown.flags.value = flags | (is_announced ? 0 : reply::Unknown::kNotAdmitted);
    leaving_ = true;
  }
  socket_.queue(unknown);
}

// With an id it may be a retry, whose first try has been admitted.
void Session::turn_down_unread(std::string_view reason) {
  answer_unadmitted(nullptr, reason, may_have_publish_id(socket_.input().subspan(kLengthBytes)));
}

Session::Progress Session::take_other_request(size_t held_bytes, Time now) {
  if (skipping_ > 0) return skip_input(now);
  const std::optional<size_t> bytes = next_request_bytes(now);
  if (!bytes || is_for_controller(*bytes)) return Progress::kWaiting;
  if (*bytes > kMaxDataBytes && socket_.input()[kLengthBytes] == kValueFrameType) {
    skipping_ = *bytes;  // its publish has been refused
    return Progress::kTaken;
  }
  is_behind_answers_ = !unanswered_.empty() && *bytes > kLengthBytes + kMaxRequestBytes;
  if (!can_answer()) return Progress::kWaiting;
  if (*bytes > kLengthBytes + kMaxRequestBytes) return take_oversized(*bytes, now);
  return take_request(*bytes, held_bytes, now);
}

// With its length field. Returns nothing while the request is being read and has not all come.
// A large one is not read here, unless read_request() has given it a buffer.
std::optional<size_t> Session::next_request_bytes(Time now) {
  if (leaving_ || socket_.gone() || skipping_ > 0) return std::nullopt;
  if (!greeted_) {
    if (!has_input(kClientGreeting.size(), now)) return std::nullopt;
    greeted_ = as_text(socket_.input()).starts_with(kClientGreeting);
    if (!greeted_) {
      say_goodbye(kNotOurProtocol, now);
      return std::nullopt;
    }
    socket_.consume(kClientGreeting.size());
  }
  if (subscription_) {
    if (has_input(1, now)) {
      say_goodbye("a subscription has its connection to itself; open another for this request",
                  now);
    }
    return std::nullopt;
  }
  if (!has_input(kLengthBytes, now)) return std::nullopt;
  const size_t length = *peek_length(socket_.input());
  if (length > 0 && !has_input(kLengthBytes + 1, now)) return std::nullopt;
  const size_t bytes = kLengthBytes + length;
  if (has_buffer_for(bytes) && !has_input(bytes, now)) return std::nullopt;
  return bytes;
}

bool Session::is_for_controller(size_t request_bytes) const {
  return request_bytes > kLengthBytes && request_bytes <= kLengthBytes + kMaxRequestBytes &&
         is_publish(socket_.input().subspan(kLengthBytes)) &&
         (rights_.publishes_any_topic || !rights_.topics.empty());
}

bool Session::has_buffer_for(size_t request_bytes) const {
  return request_bytes <= ClientSocket::kReadAheadBytes || socket_.has_large_input();
}

bool Session::has_input(size_t bytes, Time now) {
  starved_ = !socket_.fill(bytes, now);
  return !starved_;
}

// A buffer is tied up until the client has sent the rest of the request. So the less sure that is,
// the less of the shared memory the request may take, and clients that stop halfway cannot keep a
// whole request from being read.
bool Session::read_request(size_t bytes, size_t held_bytes, Time now) {
  const auto fits = [&](size_t eighths) {
    return held_bytes + bytes + ClientSocket::kReadAheadBytes <= kAllClientsBytes / 8 * eighths;
  };
  lacks_memory_ = !has_buffer_for(bytes) && !fits(has_published_ ? 5 : 4) &&
                  !(fits(is_for_controller(bytes) ? 8 : 6) && socket_.has_arrived(bytes));
  return !lacks_memory_ && has_input(bytes, now);
}

Session::Progress Session::take_request(size_t bytes, size_t held_bytes, Time now) {
  if (!read_request(bytes, held_bytes, now)) return Progress::kWaiting;

  const auto request = decode_request(socket_.input().first(bytes).subspan(kLengthBytes));
  // Another thread may be reading a large value from the socket, so no answer can be given yet.
  if (value_ && value_->upload && value_->upload->is_reading()) return Progress::kWaiting;
  const Result<> allowed = request ? rights_.check(*request) : Result<>();
  const auto* publish = request ? std::get_if<request::Publish>(&*request) : nullptr;
  if (!(publish && allowed) && !can_answer()) return Progress::kWaiting;
  if (!request) {
    say_goodbye(kNotOurProtocol, now);
  } else if (!allowed) {
    if (const auto* begin = std::get_if<request::BeginApplying>(&*request))
      applier().note_refusal(*begin);
    // The right may have been taken away since an earlier try.
    answer_unadmitted(
        publish, allowed.error(),
        publish && core_.replica().publish_gate().may_be_delivered(*publish, Refusal::kInvalid));
  } else {
    constexpr size_t kMostBytes = kAllClientsBytes / 4 * 3;
    const Turn turn{.now = publish ? now : core_.time_for_answer(),
                    .room_bytes = kMostBytes - std::min(kMostBytes, held_bytes)};
    const Progress progress =
        std::visit([&](const auto& kind) { return handle(kind, turn); }, *request);
    if (progress != Progress::kTaken) return progress;
  }
  if (publish && publish->value_bytes.is_set()) end_large_publish(*publish);
  publish_asked_at_ = Time::max();
  socket_.consume(bytes);
  if (socket_.queued_bytes() > 0) socket_.flush(now);
  return Progress::kTaken;
}

// It is passed over and not buffered, so that the publishes behind it still get through.
Session::Progress Session::take_oversized(size_t bytes, Time now) {
  if (!is_publish(socket_.input().subspan(kLengthBytes))) {
    say_goodbye(kNotOurProtocol, now);
    return Progress::kTaken;
  }
  socket_.queue(reply::Refused{fmt::format(
      "the message is too long; shorten it to at most {} bytes of data, {} of key and {} of topic, "
      "and to {} with its hostlist",
      kMaxDataBytes, kMaxKeyBytes, kMaxTopicBytes, kMaxRequestBytes - kDeliveryOverheadBytes)});
  socket_.flush(now);
  skipping_ = bytes;
  return Progress::kTaken;
}

Session::Progress Session::skip_input(Time now) {
  const size_t bytes = socket_.discard(skipping_, now);
  skipping_ -= bytes;
  starved_ = bytes == 0;
  return starved_ ? Progress::kWaiting : Progress::kTaken;
}

Session::Progress Session::handle(const request::Publish& request, Turn turn) {
  const publish::PublishGate gate = core_.replica().publish_gate();
  const WallTime wall_time = std::chrono::system_clock::now();
  MessageView message = publish::PublishGate::message_of(request);
  message.origin = Origin::at(wall_time, user());
  if (core_.refused_ids().binds(this, message) &&
      !gate.may_be_delivered(request, Refusal::kInvalid)) {
    return turn_down(request, {Refusal::kInvalid,
                               "another connection's try with this id was refused "
                               "while this one waited to be read"});
  }
  const bool is_first_look = publish_asked_at_ == Time::max();
  if (is_first_look) publish_asked_at_ = core_.time_for_answer();
  const auto [obstacle, needs_step, awaits_prerequisite] =
      gate.screen(request, message, publish_asked_at_, wall_time);
  needs_step_ |= is_first_look && needs_step;
  if (awaits_prerequisite) return await_prerequisite(request, *obstacle, turn.now);
  if (!message.after.empty()) waits_for_entry_ = false;
  if (obstacle && obstacle->kind == Refusal::kInvalid) return turn_down(request, *obstacle);
  if (request.value_bytes.is_set() && !obstacle) {
    const auto blob = spread_value(request, turn);
    if (!blob) return turn_down(request, blob.error());
    if (blob->empty()) return Progress::kWaiting;
    message.blob = *blob;
  }
  if (request.only_checks_approvals.value) {
    const Result<> approved = obstacle ? Result<>() : gate.check_approvals(message);
    if (!approved) return turn_down(request, {Refusal::kInvalid, approved.error()});
    return can_answer() ? answer(reply::Acknowledged{}) : Progress::kWaiting;
  }
  if (request.to.is_set()) {
    const Result<ByteSpan> targets = core_.targets().resolve(request.to.value.second);
    if (!targets) return turn_down(request, {Refusal::kInvalid, targets.error()});
    message.targets = *targets;
  }
  const Time now = turn.now;
  auto seq = gate.admit(request, message, obstacle, core_.time_for_answer());
  waits_for_entry_ = false;
  if (!seq && seq.error().kind == Refusal::kUnchecked) {
    const Seq first = seq.error().first_seq;
    using publish::FirstTry;
    const FirstTry found =
        compare_with_first_try(message, first, core_.replica().publishes()->parts());
    waits_for_entry_ = found == FirstTry::kBeingRead;
    if (found == FirstTry::kSame) {
      seq = first;
    } else if (waits_for_entry_ || !can_answer()) {
      return Progress::kWaiting;
    } else if (found == FirstTry::kDifferent) {
      return answer(reply::Refused{describe_reused_id(first)});
    } else {
      std::optional<Reply> reply = answer_to(to_unanswered(first, message.topic), now);
      if (!reply) return Progress::kWaiting;
      if (auto* done = std::get_if<reply::Acknowledged>(&*reply))
        done->warning = {seq.error().reason};
      return answer(*reply);
    }
  }
  if (seq) {
    core_.trace({.event = TraceEvent::kAdmitted, .seq = *seq});
    if (*seq > core_.node().acknowledgeable())
      core_.admission_times().note(
          *seq, now, [] { return std::chrono::system_clock::now().time_since_epoch() / 1ns; });
    note_admitted(*seq, message, now);
    has_published_ = true;
    hold_until_ = Time::max();
    refuse_at_ = Time::max();
    return Progress::kTaken;
  }
  const auto& [kind, reason, first_seq, is_unapproved, waits_for_disk] = seq.error();
  waits_for_entry_ = waits_for_disk;
  needs_step_ |= gate.needs_step();
  const bool may_wait = !is_out_of_patience(now);
  if (kind == Refusal::kBusy && (may_wait || !can_answer())) return Progress::kBusy;
  // A condition may need statements from after it was sent, so each has a wait of its own.
  if (obstacle && gate.awaits_conditions(message))
    hold_until_ = publish_asked_at_ + kRecoveryPatience;
  // Otherwise one wait serves a whole pipeline, not one for each of its messages.
  if (kind == Refusal::kNotReady && hold_until_ == Time::max())
    hold_until_ = now + kRecoveryPatience;
  // Approved changes take turns, and a publish waits for as long as those go on.
  if (kind == Refusal::kNotReady)
    hold_until_ = std::max(hold_until_, gate.last_announced_at(message.topic) + kRecoveryPatience);
  if (kind == Refusal::kNotReady && ((may_wait && now < hold_until_) || !can_answer())) {
    // Otherwise only this topic is held, or only publishes with ids, and the others must pass.
    return core_.node().is_recovering() ? Progress::kNotReady : Progress::kWaiting;
  }
  if (!can_answer()) return Progress::kWaiting;

  // With an id it may be a retry. The recovery may yet turn up the first try, or that may still be
  // waiting in another connection.
  // A node that is no controller remembers no ids, but may yet become one again.
  const bool is_too_old = kind == Refusal::kForgotten && core_.node().own_source();
  answer_unadmitted(
      &request, reason,
      (kind != Refusal::kInvalid && !message.publish_id.empty()) || gate.is_announced(request),
      is_too_old ? reply::Unknown::kIdTooOld : 0);
  return Progress::kTaken;
}

// A publish with an id can be refused only by a node that is up to date, so it waits longer for
// that.
Session::Progress Session::await_prerequisite(const request::Publish& request, Refusal obstacle,
                                              Time now) {
  if (now < publish_asked_at_ + kPrerequisitePatience) obstacle.kind = Refusal::kNotReady;
  const bool is_open = obstacle.kind == Refusal::kNotReady && !request.message.publish_id.empty();
  waits_for_entry_ =
      !is_out_of_patience(now) &&
      now < publish_asked_at_ + (is_open ? kRecoveryPatience : kPrerequisitePatience);
  return waits_for_entry_ ? Progress::kWaiting : turn_down(request, obstacle);
}

Session::Progress Session::turn_down(const request::Publish& request, const Refusal& obstacle) {
  if (!can_answer()) return Progress::kWaiting;
  answer_unadmitted(&request, obstacle.reason,
                    core_.replica().publish_gate().may_be_delivered(request, obstacle.kind));
  return Progress::kTaken;
}

Session::Progress Session::answer(const Reply& reply) {
  socket_.queue(reply);
  return Progress::kTaken;
}

Session::Progress Session::handle(const request::LimitWait& request, Turn) {
  longest_wait_.emplace(request.milliseconds);
  return answer(reply::Done{});
}

Session::Progress Session::handle(const request::KeepOrder& /*request*/, Turn /*turn*/) {
  keeps_order_ = owes_sent_ = true;
  return answer(reply::Done{});
}

bool Session::is_hungry() const {
  return subscription_ && !leaving_ && subscription_->may_have_more(core_.log_feed());
}

Time Session::end_turn(Time now) {
  const bool was_full = !socket_.has_room();
  socket_.flush(now);
  const Time progress_at = subscription_ && !leaving_
                               ? subscription_->report_progress(core_.log_feed(), socket_, now)
                               : Time::max();
  socket_.wait_for(starved_ && !leaving_);
  if (std::exchange(needs_step_, false)) return now;
  if (roll_.has_just_asked() || (snapshot_ && snapshot_->has_more() && can_answer())) return now;
  if (socket_.has_room() && !leaving_) {
    if (was_full) return now;
    if (is_hungry()) return subscription_->waits_for_disk() ? now + kLookAgainAfter : now;
  }
  if (lacks_memory_ || waits_for_entry_) return now + kLookAgainAfter;
  return std::min({progress_at, hold_until_ > now ? hold_until_ : Time::max(),
                   refuse_at_ > now ? refuse_at_ : Time::max(),
                   results_ && can_answer() ? results_->wake_at() : Time::max()});
}

void Session::say_goodbye(std::string_view reason, Time now) {
  socket_.queue(reply::Goodbye{reason});
  socket_.flush(now);
  leaving_ = true;
}

// A publish that has not been admitted is refused if it can be, so that its outcome is known.
void Session::evict(std::string_view reason, Time now) {
  settle_publishes(reason);
  if (is_queued_ && !starved_ && !leaving_) turn_down_unread(reason);
  say_goodbye(reason, now);
}

bool Session::is_asleep() const {
  if (socket_.has_news()) return false;
  if (!socket_.has_room()) return !is_queued_ && skipping_ == 0;
  return starved_ && unanswered_.empty() && !is_hungry() &&
         !(subscription_ && subscription_->owes_progress());
}

// A client that has only closed its sending side still gets its answers.
bool Session::finished() const {
  const bool asks_no_more =
      socket_.input_ended() && starved_ && unanswered_.empty() && !subscription_;
  return socket_.gone() || ((leaving_ || asks_no_more) && socket_.queued_bytes() == 0);
}

size_t Session::memory_bytes() const {
  const size_t lists = unanswered_.capacity() * sizeof(Unanswered) +
                       (spreading_ ? spreading_->size() * sizeof(blobs::Outgoing) : 0) +
                       (subscription_ ? subscription_->topic_bytes() : 0);
  return socket_.buffer_bytes() + (lists > kAllowanceBytes ? lists : 0) + get_.memory_bytes() +
         roll_.memory_bytes();
}

ClientProfile Session::profile() const {
  using enum ClientProfile::Kind;
  const bool publishes = has_published_ || (is_queued_ && !starved_ && !lacks_memory_);
  const bool waits_for_node = (!starved_ || !unanswered_.empty()) && socket_.has_room();
  const size_t topic_bytes = subscription_ ? subscription_->topic_bytes() : 0;
  return {.kind = publishes       ? kPublisher
                  : subscription_ ? kSubscriber
                                  : kOther,
          .user = rights_.user,
          .process = rights_.process,
          .waits_for_node = waits_for_node && !(starved_ && socket_.has_large_input()),
          .last_active = socket_.last_active(),
          .memory_bytes = memory_bytes(),
          .topic_bytes = topic_bytes > kAllowanceBytes ? topic_bytes : 0};
}

}  // namespace toruscast

// Queues the publishes that have been admitted, and sends the PublishTracker's answers in order.
#include "daemon/session.h"

namespace toruscast {
namespace {

// This many may wait to settle on one connection: more than come in kFreshFor at the peak rate.
constexpr size_t kMaxUnsettledPublishes = 4 * kMaxUnansweredPublishes;
// Half of what the libraries keep for sending again, after which they wait for an answer.
constexpr uint32_t kManyBytes = 8 * MiB;

constexpr std::string_view kSteppedDown = "the manifest has removed or revoked this controller";

}  // namespace

// Both of these are taken only once all earlier publishes have their answers.
Session::Progress Session::handle(const request::AwaitSettled& /*request*/, Turn /*turn*/) {
  answers_early_ = false;
  return answer(reply::Done{});
}

Session::Progress Session::handle(const request::AnswerEarly& /*request*/, Turn /*turn*/) {
  answers_early_ = true;
  return answer(reply::Done{});
}

// Those that only wait to settle have a wider window, so that they do not hold up later ones.
bool Session::has_room_for_publish(size_t held_bytes) const {
  const size_t count = unanswered_.size();
  const bool needs_memory =
      count == unanswered_.capacity() && count * sizeof(Unanswered) >= kAllowanceBytes;
  if (needs_memory && held_bytes > kAllClientsBytes / 4) return false;
  if (count < kMaxUnansweredPublishes) return true;
  return count < kMaxUnsettledPublishes && socket_.has_room() &&
         unanswered_[count - kMaxUnansweredPublishes].seq <= core_.node().acknowledgeable();
}

// For a retry, `seq` is that of the first try.
void Session::note_admitted(Seq seq, const MessageView& message, Time now) {
  unanswered_.push_back(to_unanswered(seq, message.topic));
  bytes_since_answer_ = static_cast<uint32_t>(
      std::min<size_t>(kManyBytes, bytes_since_answer_ + message.key.size() + message.data.size()));
  core_.replica().publishes()->note_admitted(unanswered_.back());
  if (unanswered_.size() == 1) core_.node().hurry_seal();
  if (!value_) return;
  if (!spreading_) spreading_ = std::make_unique<std::list<SpreadingValue>>();
  spreading_->push_back(
      value_->upload->publish().note_admitted(seq, unanswered_.back().must_settle, now));
}

Session::Unanswered Session::to_unanswered(Seq seq, std::string_view topic) const {
  return core_.replica().publishes()->pending(seq, topic, answers_early_);
}

// This and the next are for the oldest publish that has no answer.
const Session::SpreadingValue* Session::spreading_value(Unanswered publish) const {
  const bool has_one = spreading_ && spreading_->front().seq == publish.seq;
  return has_one ? &spreading_->front() : nullptr;
}

void Session::forget_value(Unanswered publish) {
  if (!spreading_value(publish)) return;
  spreading_->pop_front();
  if (spreading_->empty()) spreading_.reset();
}

// No delivery is to wait for an answer. So the answers come sooner if a publish is stuck behind
// them, or if the client's window is about to fill.
publish::Answer Session::ask_tracker(Unanswered publish, Time now) const {
  const bool is_in_the_way = is_behind_answers_ || bytes_since_answer_ >= kManyBytes ||
                             unanswered_.size() >= kMaxUnansweredPublishes;
  return core_.replica().publishes()->answer(publish, spreading_value(publish), is_in_the_way, now);
}

// Nothing while it has to wait.
std::optional<Reply> Session::answer_to(Unanswered publish, Time now) const {
  const Seq seq = publish.seq;
  const publish::Answer answer = ask_tracker(publish, now);
  if (answer.kind == publish::Answer::kWait) return std::nullopt;
  if (answer.kind == publish::Answer::kAcknowledged)
    return reply::Acknowledged{*core_.node().own_source(), seq};
  reply::Unknown unknown{answer.reason};
  if (answer.kind == publish::Answer::kUnknown) return unknown;
  if (!publish.is_state) unknown.sent_as.value = {*core_.node().own_source(), seq};
  if (keeps_order_) {
    unknown.flags.value =
        reply::Unknown::kUnsettled | (publish.is_state ? 0 : reply::Unknown::kOrder);
  }
  return unknown;
}

void Session::acknowledge(Time now) {
  auto next = unanswered_.begin();
  for (; next != unanswered_.end() && socket_.has_room(); ++next) {
    const std::optional<Reply> reply = answer_to(*next, now);
    if (owes_sent_ && next->seq <= core_.node().acknowledgeable()) {
      owes_sent_ = false;
      if (!reply || !std::holds_alternative<reply::Acknowledged>(*reply)) {
        reply::Sent sent;
        if (!next->is_state) sent.sent_as.value = {*core_.node().own_source(), next->seq};
        socket_.queue(sent);
        socket_.flush(now);
      }
    }
    if (!reply) break;
    socket_.queue(*reply);
    forget_value(*next);
    if (!socket_.has_room()) socket_.flush(now);
  }
  if (next == unanswered_.begin()) return;
  socket_.flush(now);
  unanswered_.erase(unanswered_.begin(), next);
  bytes_since_answer_ = 0;
  if (memory_bytes() > 0 && unanswered_.size() < unanswered_.capacity() / 4) {
    unanswered_.shrink_to_fit();
  }
}

// The rest of a large value cannot be told from the next request, so its connection ends too.
void Session::step_down(Time now) {
  results_.reset();
  if (value_ && value_->upload) {
    evict(kSteppedDown, now);
    value_.reset();
  } else {
    settle_publishes(kSteppedDown);
    socket_.flush(now);
  }
}

void Session::settle_publishes(std::string_view reason) {
  roll_ = {};  // nor do the rounds
  const std::string unsettled = fmt::format("the message is sent, but is not settled: {}", reason);
  for (const Unanswered publish : std::exchange(unanswered_, {})) {
    const Source own = *core_.node().own_source();
    const bool is_sent = !publish.is_state && publish.seq <= core_.node().acknowledgeable();
    socket_.queue(ask_tracker(publish, core_.time_for_answer()).kind ==
                          publish::Answer::kAcknowledged
                      ? Reply(reply::Acknowledged{own, publish.seq})
                      : reply::Unknown{is_sent ? unsettled : reason});
    forget_value(publish);
  }
}

}  // namespace toruscast

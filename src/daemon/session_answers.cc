// When a publish that has been admitted is answered, and how.
#include "daemon/session.h"

namespace toruscast {
namespace {

// Answers come in order, so a publish that cannot settle must not hold up those behind it for ever.
// This is long enough for the sentinels to come back from a restart.
constexpr Duration kQuorumPatience = 10s;
// This many may wait to settle on one connection: more than come in kFreshFor at the peak rate.
constexpr size_t kMaxUnsettledPublishes = 4 * kMaxUnansweredPublishes;
// Half of what the libraries keep for sending again, after which they wait for an answer.
constexpr uint32_t kManyBytes = 8 * MiB;

constexpr std::string_view kForked = "this controller has forked, and has stopped; see its status";
constexpr std::string_view kSteppedDown = "the manifest has removed or revoked this controller";
constexpr std::string_view kStillSpreading =
    "the message is sent, but is not settled, because its value is still on its way to the "
    "sentinels, and later publishes cannot wait for that";
constexpr std::string_view kTrimmed =
    "the message was sent, but the logs may have trimmed it before a quorum of the sentinels had "
    "it";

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
         Seq(unanswered_[count - kMaxUnansweredPublishes].seq) <= core_.node().acknowledgeable();
}

// For a retry, `seq` is that of the first try.
void Session::note_admitted(Seq seq, const MessageView& message, Time now) {
  unanswered_.push_back(to_unanswered(seq, message.topic));
  bytes_since_answer_ = static_cast<uint32_t>(
      std::min<size_t>(kManyBytes, bytes_since_answer_ + message.key.size() + message.data.size()));
  core_.settle_watch().note_admitted(seq);
  const bool settles = must_settle(unanswered_.back());
  if (settles && seq > core_.assembly().quorum().settled_seq(*core_.node().own_source()))
    core_.node().mark_awaited();
  if (auto outgoing = value_ ? value_->upload->await_receipts(core_, seq, settles, now) : nullptr) {
    if (!spreading_) spreading_ = std::make_unique<std::list<SpreadingValue>>();
    spreading_->push_back({seq, now, std::move(outgoing)});
  }
}

Session::Unanswered Session::to_unanswered(Seq seq, std::string_view topic) const {
  return {seq.value, core_.assembly().is_own_state_topic(topic),
          core_.assembly().standby()->ticket_for(topic)};
}

// This and the next are for the oldest publish that has no answer.
const blobs::Outgoing* Session::spreading_value(Unanswered publish) const {
  const bool has_one = spreading_ && spreading_->front().seq == Seq(publish.seq);
  return has_one ? spreading_->front().outgoing.get() : nullptr;
}

void Session::forget_value(Unanswered publish) {
  if (!spreading_value(publish)) return;
  spreading_->pop_front();
  if (spreading_->empty()) spreading_.reset();
}

standby::Verdict Session::is_done(Unanswered publish, Time now) const {
  const Seq seq(publish.seq);
  // An entry says nothing of the bytes that it names.
  if (const blobs::Outgoing* value = spreading_value(publish)) {
    const Result<bool> is_whole = value->is_on_a_quorum(now);
    if (!is_whole) return tl::unexpected(std::string_view(value->error));
    if (!*is_whole) return false;
  }
  if (must_settle(publish)) {
    if (!publish.is_state && core_.settle_watch().was_trimmed_unsettled(seq))
      return tl::unexpected(kTrimmed);
    if (!publish.is_state && core_.settle_watch().is_looking_for_trim(seq)) return false;
    const auto is_final = core_.assembly().standby()->may_acknowledge(publish.ticket, seq, now);
    if (!is_final.value_or(false)) return is_final;
  }
  return seq <= core_.assembly().acknowledgeable(must_settle(publish));
}

// No delivery is to wait for an answer. So the answers come sooner if a publish is stuck behind
// them, or if the client's window is about to fill.
std::optional<std::string_view> Session::why_not_to_wait(Unanswered publish, Time now) const {
  const bool is_in_the_way = is_behind_answers_ || bytes_since_answer_ >= kManyBytes ||
                             unanswered_.size() >= kMaxUnansweredPublishes;
  const blobs::Outgoing* value = spreading_value(publish);
  if (is_in_the_way && value && !value->is_on_a_quorum(now).value_or(false) &&
      now > spreading_->front().sent_at + kFreshFor)
    return kStillSpreading;
  return core_.settle_watch().obstacle(is_in_the_way ? kFreshFor : kQuorumPatience, now);
}

// Nothing while it has to wait.
std::optional<Reply> Session::answer_to(Unanswered publish, Time now) const {
  const Seq seq(publish.seq);
  const standby::Verdict done = is_done(publish, now);
  if (done.value_or(false)) return reply::Acknowledged{*core_.node().own_source(), seq};
  // A retry of state that a standby has overtaken learns more than this answer tells.
  if (!done && publish.is_state) return reply::Unknown{done.error()};
  if (core_.node().is_forked_controller()) return reply::Unknown{kForked};
  if (seq > core_.node().acknowledgeable()) return std::nullopt;
  const std::optional<std::string_view> obstacle =
      done ? why_not_to_wait(publish, now) : done.error();
  if (!obstacle) return std::nullopt;
  reply::Unknown unknown{*obstacle};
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
    if (owes_sent_ && Seq(next->seq) <= core_.node().acknowledgeable()) {
      owes_sent_ = false;
      if (!reply || !std::holds_alternative<reply::Acknowledged>(*reply)) {
        reply::Sent sent;
        if (!next->is_state) sent.sent_as.value = {*core_.node().own_source(), Seq(next->seq)};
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
    const bool is_sent = !publish.is_state && Seq(publish.seq) <= core_.node().acknowledgeable();
    socket_.queue(is_done(publish, core_.time_for_answer()).value_or(false)
                      ? Reply(reply::Acknowledged{own, Seq(publish.seq)})
                      : reply::Unknown{is_sent ? unsettled : reason});
    forget_value(publish);
  }
}

}  // namespace toruscast

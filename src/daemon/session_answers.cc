// When a publish that has been admitted is answered, and how.
#include "daemon/session.h"

namespace toruscast {
namespace {

// Answers come in order, so a publish that cannot settle must not hold up those behind it for ever.
// This is long enough for the sentinels to come back from a restart.
constexpr Duration kQuorumPatience = 10s;

constexpr std::string_view kForked = "this controller has forked, and has stopped; see its status";
constexpr std::string_view kSteppedDown = "the manifest has removed or revoked this controller";
constexpr std::string_view kNoQuorum =
    "the message is sent, but is not settled, because this controller hears no quorum of the "
    "sentinels; see its status";
constexpr std::string_view kStalled =
    "the message is sent, but is not settled, because it does not reach a quorum of the sentinels; "
    "see `toruscast torus`";

}  // namespace

Session::Progress Session::handle(const request::AwaitSettled& /*request*/, Turn /*turn*/) {
  awaits_settled_ = true;
  return answer(reply::Done{});
}

bool Session::must_settle(std::string_view topic) const {
  return awaits_settled_ || core_.assembly().is_own_state_topic(topic);
}

Session::Unanswered Session::to_unanswered(Seq seq, std::string_view topic) const {
  return {seq.value, must_settle(topic), core_.assembly().standby()->ticket_for(topic)};
}

standby::Verdict Session::is_done(Unanswered publish, Time now) const {
  const Source own = *core_.node().own_source();
  const Seq seq(publish.seq);
  if (publish.must_settle) {
    const auto is_final = core_.assembly().standby()->may_acknowledge(publish.ticket, seq, now);
    if (!is_final.value_or(false)) return is_final;
  }
  return seq <= core_.node().acknowledgeable() &&
         (!publish.must_settle || seq <= core_.assembly().quorum().settled_seq(own));
}

// Nothing while it has to wait.
std::optional<Reply> Session::answer_to(Unanswered publish, Time now) const {
  const Source own = *core_.node().own_source();
  const standby::Verdict done = is_done(publish, now);
  if (!done) return reply::Unknown{done.error()};
  if (*done) return reply::Acknowledged{own, Seq(publish.seq)};
  if (core_.node().is_forked_controller()) return reply::Unknown{kForked};
  if (Seq(publish.seq) > core_.node().acknowledgeable()) return std::nullopt;
  const quorum::QuorumService& quorum = core_.assembly().quorum();
  if (quorum.last_heard() < now - kQuorumPatience) return reply::Unknown{kNoQuorum};
  // If the sentinels have fallen silent, the rule above applies soon, and names the right cause.
  if (quorum.has_stopped_settling(own) && quorum.last_heard() >= now - kFreshFor)
    return reply::Unknown{kStalled};
  return std::nullopt;
}

void Session::acknowledge(Time now) {
  auto next = unanswered_.begin();
  for (; next != unanswered_.end() && socket_.has_room(); ++next) {
    const std::optional<Reply> reply = answer_to(*next, now);
    if (!reply) break;
    socket_.queue(*reply);
    if (!socket_.has_room()) socket_.flush(now);
  }
  if (next == unanswered_.begin()) return;
  socket_.flush(now);
  unanswered_.erase(unanswered_.begin(), next);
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
  for (const Unanswered publish : std::exchange(unanswered_, {})) {
    const Source own = *core_.node().own_source();
    socket_.queue(is_done(publish, core_.time_for_answer()).value_or(false)
                      ? Reply(reply::Acknowledged{own, Seq(publish.seq)})
                      : reply::Unknown{reason});
  }
}

}  // namespace toruscast

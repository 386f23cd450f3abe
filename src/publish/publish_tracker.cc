#include "publish/publish_tracker.h"

namespace toruscast::publish {
namespace {

// Each running sentinel that has a settled order says so within a heartbeat.
constexpr Duration kLastWordPatience = 5 * kHeartbeatInterval / 4;

constexpr std::string_view kForked = "this controller has forked, and has stopped; see its status";
constexpr std::string_view kStillSpreading =
    "the message is sent, but is not settled, because its value is still on its way to the "
    "sentinels, and later publishes cannot wait for that";
constexpr std::string_view kForcedQuorum =
    "the message is sent, but is not settled, because this controller's quorum is forced, and the "
    "missing sentinels may come back without it; retry with the same id once they are back";
constexpr std::string_view kTrimmed =
    "the message was sent, but the logs may have trimmed it before a quorum of the sentinels had "
    "it";
constexpr std::string_view kStateIsFetched =
    "the message is sent, but is not settled, because too many sentinels have missed some of this "
    "controller's state, and have yet to fetch it; see `toruscast torus`";

}  // namespace

PublishTracker::PublishTracker(const Parts& parts, standby::StandbyService& standby)
    : parts_(parts), standby_(standby) {
  adopt();
}

void PublishTracker::step(Time now) {
  watch_.step(now);
  record_.step();
}

Pending PublishTracker::pending(Seq seq, std::string_view topic, bool wants_early_answer) const {
  const bool is_state = parts_.digester.keeps(topic);
  return {seq, is_state, is_state || !wants_early_answer, standby_.ticket_for(topic)};
}

void PublishTracker::note_admitted(Pending publish) {
  const Seq seq = publish.seq;
  watch_.note_admitted(seq);
  if (publish.must_settle && seq > parts_.quorum.unforced_settled_seq(parts_.own))
    parts_.node.mark_awaited();
}

Answer PublishTracker::answer(Pending publish, const SpreadingValue* value, bool is_in_the_way,
                              Time now) {
  const standby::Verdict safe = is_safe(publish, value, now);
  if (safe.value_or(false)) return {Answer::kAcknowledged};
  // A retry of state that a standby has overtaken learns more than this answer tells.
  if (!safe && publish.is_state) return {Answer::kUnknown, safe.error()};
  if (parts_.node.is_forked_controller()) return {Answer::kUnknown, kForked};
  if (publish.seq > parts_.node.acknowledgeable()) return {};
  const std::optional<std::string_view> obstacle =
      safe ? why_not_to_wait(publish, value, is_in_the_way, now) : safe.error();
  return obstacle ? Answer{Answer::kUnsettled, *obstacle} : Answer();
}

// The record counts only a true quorum. But a value's holders and a topic's owner are judged by
// whichever quorum this node goes by.
bool PublishTracker::rests_on_force(Pending publish, const SpreadingValue* value) const {
  const bool is_forced = parts_.quorum.is_forced();
  if (publish.is_state && (is_forced || !watch_.is_fresh_since_force())) return true;
  return publish.must_settle && value && (is_forced || value->sent_at <= watch_.forced_at());
}

// False means not yet, and an error that it will not be.
standby::Verdict PublishTracker::is_safe(Pending publish, const SpreadingValue* value, Time now) {
  const Seq seq = publish.seq;
  if (rests_on_force(publish, value)) return false;
  // An entry says nothing of the bytes that it names.
  if (value) {
    const Result<bool> is_whole = value->outgoing->is_on_a_quorum(now);
    if (!is_whole) return tl::unexpected(std::string_view(value->outgoing->error));
    // planted: a-value-is-acknowledged-with-its-message
    if (!*is_whole) return false;
  }
  if (publish.must_settle) {
    const standby::Verdict is_final = standby_.may_acknowledge(publish.ticket, seq, now);
    if (!is_final.value_or(false)) return is_final;
    const Holding holding = publish.is_state ? record_.of_state(seq) : record_.of_order(seq);
    if (holding == Holding::kMissed) return tl::unexpected(kTrimmed);
    // planted: a-settled-message-is-acknowledged
    if (holding != Holding::kOnAQuorum) return false;
  }
  return seq <= parts_.node.acknowledgeable();
}

std::optional<std::string_view> PublishTracker::why_not_to_wait(Pending publish,
                                                                const SpreadingValue* value,
                                                                bool is_in_the_way,
                                                                Time now) const {
  if (is_in_the_way && value && !value->outgoing->is_on_a_quorum(now).value_or(false) &&
      now > value->sent_at + kFreshFor)
    return kStillSpreading;
  const Duration patience = is_in_the_way ? kFreshFor : kQuorumPatience;
  // The sentinels that could yet make up a quorum may be dead, or unable to fetch what they lack.
  const Seq seq = publish.seq;
  if (parts_.quorum.is_forced() &&
      parts_.quorum.heard_since(now - kFreshFor) < parts_.settings.sentinel_quorum)
    return kForcedQuorum;
  if (rests_on_force(publish, value)) {
    const bool may_pass = !value && now < watch_.force_changed_at() + patience;
    return may_pass ? std::nullopt : std::optional(kForcedQuorum);
  }
  if (publish.is_state) {
    if (seq <= watch_.settled_before(now - patience) &&
        record_.of_state(seq) != Holding::kOnAQuorum)
      return kStateIsFetched;
  } else if (publish.must_settle && seq <= watch_.settled_before(now - kLastWordPatience) &&
             record_.of_order(seq) != Holding::kOnAQuorum) {
    return kTrimmed;
  }
  return watch_.obstacle(patience, now);
}

}  // namespace toruscast::publish

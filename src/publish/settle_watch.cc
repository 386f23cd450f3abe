#include "publish/settle_watch.h"

namespace toruscast::publish {
namespace {

// A running node takes a step at least once in each heartbeat.
constexpr Duration kAwayAfter = 2 * kHeartbeatInterval;
// Sentinels that catch up after an outage may settle old messages for any length of time.
constexpr Duration kLongestLag = 13s;

constexpr std::string_view kNoQuorum =
    "the message is sent, but is not settled, because this controller hears no quorum of the "
    "sentinels; see its status";
constexpr std::string_view kFarBehind =
    "the message is sent, but is not settled, because it does not reach a quorum of the sentinels "
    "in time, which are far behind; see `toruscast torus`";
constexpr std::string_view kStalled =
    "the message is sent, but is not settled, because it does not reach a quorum of the sentinels; "
    "see `toruscast torus`";

}  // namespace

void SettleWatch::step(Time now) {
  if (now > std::exchange(stepped_at_, now) + kAwayAfter) away_at_ = now;
  const Seq before = std::exchange(committed_, parts_.node.acknowledgeable());
  if (committed_ > before || committed_ >= admitted_) committed_at_ = now;
  if (now > committed_at_ + kAwayAfter) away_at_ = now;

  if (recent_.empty() || now >= recent_.back().at + 1s)
    recent_.push_back({now, committed_, parts_.quorum.settled_by_statements(parts_.own)});
  for (; now >= recent_.front().at + kLongestLag; recent_.pop_front()) overdue_ = recent_.front();
  watch_force(now);
  watch_outages(now);
}

void SettleWatch::watch_force(Time now) {
  if (is_forced_ != parts_.quorum.is_forced()) force_changed_at_ = now;
  is_forced_ = parts_.quorum.is_forced();
  if (is_forced_) {
    forced_at_ = now;
    is_fresh_since_force_ = false;
  } else if (!is_fresh_since_force_) {
    is_fresh_since_force_ = std::ranges::all_of(parts_.settings.controllers, [&](const auto& each) {
      return parts_.quorum.fresh_as_of(each.source) > forced_at_;
    });
  }
}

// A quorum that keeps coming and going, and settles nothing, must not put the answers off for ever.
// So a return counts only after progress, or after an outage that has answered all who waited.
void SettleWatch::watch_outages(Time now) {
  const Time heard = parts_.quorum.last_heard();
  if (heard < now - kFreshFor) {
    silent_since_ = std::max(heard, away_at_);
  } else if (parts_.quorum.is_forced()) {
    silent_since_ = silent_since_.value_or(now);
  } else if (const std::optional<Time> since = std::exchange(silent_since_, std::nullopt)) {
    const Seq settled = parts_.quorum.unforced_settled_seq(parts_.own);
    if (std::exchange(settled_when_back_, settled) != settled || now > *since + kQuorumPatience)
      quorum_back_at_ = now;
  }
}

Seq SettleWatch::settled_before(Time time) const {
  Seq settled = overdue_.settled;
  for (const Sample& sample : recent_) {
    if (sample.at <= time) settled = sample.settled;
  }
  return settled;
}

std::optional<std::string_view> SettleWatch::obstacle(Duration patience, Time now) const {
  const std::optional<std::string_view> cause = diagnose(patience, now);
  // The other causes are measured over the last 10 to 15 s, and so still reflect the outage.
  return cause != kNoQuorum && now < quorum_back_at_ + patience ? std::nullopt : cause;
}

std::optional<std::string_view> SettleWatch::diagnose(Duration patience, Time now) const {
  if (now < away_at_ + patience || now > stepped_at_ + kAwayAfter) return std::nullopt;
  const quorum::QuorumService& quorum = parts_.quorum;
  const Time heard = quorum.last_heard();
  if (heard < now - patience) return kNoQuorum;
  // If the sentinels have fallen silent, the rule above applies soon, and names the right cause.
  if (heard < now - kFreshFor) return std::nullopt;
  if (quorum.has_stopped_settling(parts_.own)) return kStalled;
  if (quorum.unforced_settled_seq(parts_.own) < overdue_.committed) return kFarBehind;
  return std::nullopt;
}

}  // namespace toruscast::publish

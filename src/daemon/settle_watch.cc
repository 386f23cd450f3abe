#include "daemon/settle_watch.h"

namespace toruscast {
namespace {

// A running node takes a step at least once in each heartbeat.
constexpr Duration kAwayAfter = 2 * kHeartbeatInterval;

constexpr std::string_view kNoQuorum =
    "the message is sent, but is not settled, because this controller hears no quorum of the "
    "sentinels; see its status";
constexpr std::string_view kStalled =
    "the message is sent, but is not settled, because it does not reach a quorum of the sentinels; "
    "see `toruscast torus`";

}  // namespace

void SettleWatch::step(Time now) {
  const Node& node = assembly_.node();
  if (now > std::exchange(stepped_at_, now) + kAwayAfter) away_at_ = now;
  if (run_.source != node.own_source()) run_ = {node.own_source()};
  if (!run_.source) return;

  const Seq before = std::exchange(run_.committed, node.acknowledgeable());
  if (run_.committed > before || run_.committed >= run_.admitted) run_.committed_at = now;
  if (now > run_.committed_at + kAwayAfter) away_at_ = now;

  if (!run_.began_after && !node.is_recovering()) run_.began_after = run_.committed;
  if (!run_.began_after) return;
  const Seq settled = std::max(assembly_.quorum().settled_seq(*run_.source), *run_.began_after);
  if (settled >= run_.committed) return;
  const SeqRange held = assembly_.log().held_around(*run_.source, settled + 1);
  if (const Seq gone = held.last - held.count; gone > settled && obstacle(kFreshFor, now))
    run_.trimmed_unsettled[settled + 1] = gone;
}

std::optional<std::string_view> SettleWatch::obstacle(Duration patience, Time now) const {
  if (now < away_at_ + patience || now > stepped_at_ + kAwayAfter) return std::nullopt;
  const quorum::QuorumService& quorum = assembly_.quorum();
  const Time heard = quorum.last_heard();
  if (heard < now - patience) return kNoQuorum;
  // If the sentinels have fallen silent, the rule above applies soon, and names the right cause.
  if (quorum.has_stopped_settling(*assembly_.node().own_source()) && heard >= now - kFreshFor)
    return kStalled;
  return std::nullopt;
}

bool SettleWatch::was_trimmed_unsettled(Seq seq) const {
  const auto after = run_.trimmed_unsettled.upper_bound(seq);
  return after != run_.trimmed_unsettled.begin() && seq <= std::prev(after)->second;
}

}  // namespace toruscast

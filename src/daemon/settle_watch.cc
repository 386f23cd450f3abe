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
  watch_trims(*run_.source, now);
}

void SettleWatch::watch_trims(Source source, Time now) {
  UnsettledTrims& trims = assembly_.unsettled_trims();
  const Seq settled = assembly_.quorum().settled_seq(source);
  std::optional<Seq> before = trims.outage_after(source);
  if (run_.began_after && std::max(settled, *run_.began_after) < run_.committed &&
      obstacle(kFreshFor, now)) {
    run_.outage_until = run_.committed;
    if (!before) {
      before = std::max(settled, *run_.began_after);
      trims.set_outage_after(source, before);
    }
  }
  if (!before) return;

  if (!run_.outage_until) run_.outage_until = assembly_.log().delivered(source);
  // What has settled in this very step may have done so by being skipped.
  const Seq safe = std::max(*before, std::exchange(run_.settled, settled));
  if (const Seq gone = last_trimmed(source, safe); gone > safe) trims.add(source, safe + 1, gone);
  if (settled >= *run_.outage_until) trims.set_outage_after(source, std::nullopt);
}

// The other nodes' logs may be shorter than this one's.
Seq SettleWatch::last_trimmed(Source source, Seq after) {
  Log& log = assembly_.log();
  const SeqRange held = log.held_around(source, after + 1);
  Seq gone = held.last - held.count;
  const Index elsewhere = assembly_.quorum().trimmed_elsewhere(source);
  if (elsewhere > run_.trimmed_elsewhere && elsewhere < log.next(source) &&
      log.is_at_hand(source, elsewhere)) {
    run_.trimmed_elsewhere = elsewhere;
    if (const EntryPtr entry = log.read(source, elsewhere))
      gone = std::max(gone, entry->header().last_seq());
  }
  return gone;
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
  return run_.source && assembly_.unsettled_trims().contains(*run_.source, seq);
}

}  // namespace toruscast

#include "daemon/settle_watch.h"

namespace toruscast {
namespace {

// A running node takes a step at least once in each heartbeat.
constexpr Duration kAwayAfter = 2 * kHeartbeatInterval;
// Sentinels that catch up after an outage may settle old messages for any length of time.
constexpr Duration kLongestLag = 13s;
// With this much history the SettleWindow keeps the logs from trimming what has not settled, so any
// such trim is suspect. Shorter logs turn over during a burst while every sentinel gets it all.
constexpr uint64_t kLeastGuardedHistoryBytes = 4 * kMaxUnsettledBytes;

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
  Node& node = assembly_.node();
  if (now > std::exchange(stepped_at_, now) + kAwayAfter) away_at_ = now;
  if (run_.source != node.own_source()) begin_run(node.own_source());
  if (!run_.source) return;
  node.set_note_writer(*this);  // A change of the manifest may have begun the stream anew.

  const Seq before = std::exchange(run_.committed, node.acknowledgeable());
  if (run_.committed > before || run_.committed >= run_.admitted) run_.committed_at = now;
  if (now > run_.committed_at + kAwayAfter) away_at_ = now;
  // An outage may have come and gone meanwhile.
  if (away_at_ == now) run_.watched = std::max({run_.watched, run_.committed, run_.admitted});

  auto& recent = run_.recently_committed;
  if (recent.empty() || now >= recent.back().first + 1s) recent.emplace_back(now, run_.committed);
  for (; now >= recent.front().first + kLongestLag; recent.pop_front())
    run_.overdue = recent.front().second;

  if (run_.has_resumed) watch_trims(*run_.source, now);
}

// A log without the file is taken for one of release 0.2.0, whose acknowledgements stand. But it
// may be empty or old, and nothing is known of the messages that it has yet to fetch.
void SettleWatch::begin_run(std::optional<Source> source) {
  run_ = {source};
  UnsettledTrims& trims = assembly_.unsettled_trims();
  if (source && !assembly_.settings().notes_since && !trims.accounted(*source))
    trims.set_accounted(*source, assembly_.log().delivered(*source));
}

// The last entry's own messages need no watch, since every log keeps a stream's newest entry. The
// note is bounded by that entry's seqs, in case an attacker has written it.
void SettleWatch::resume(const Header* last) {
  const Source source = *run_.source;
  UnsettledTrims& trims = assembly_.unsettled_trims();
  run_.has_resumed = true;
  if (!last) {
    run_.accounted = run_.watched = assembly_.log().delivered(source);
    return;
  }
  const SettleNote& note = last->note;
  run_.accounted = run_.watched = last->first_seq - 1;
  if (!assembly_.settings().may_have_note(*last))
    run_.accounted = std::min(run_.accounted, trims.accounted(source).value_or(run_.accounted));
  if (note.first_unsettled > Seq())
    run_.accounted = std::min(run_.accounted, note.first_unsettled - 1);
  if (const Seq end = std::min(note.last_trimmed, run_.watched); end > Seq())
    trims.add(source, std::min(note.first_trimmed, end), end);
  if (const std::optional<Seq> before = trims.outage_after(source)) {
    run_.accounted = std::min(run_.accounted, *before);
    run_.watched = last->last_seq();
  }
}

SettleNote SettleWatch::note_for(const Header& next) const {
  const Seq unsettled = run_.accounted + 1;
  const auto [first, last] = assembly_.unsettled_trims().extent(next.source);
  return {unsettled < next.first_seq ? unsettled : Seq(), first, last};
}

void SettleWatch::watch_trims(Source source, Time now) {
  UnsettledTrims& trims = assembly_.unsettled_trims();
  const Seq settled = std::max(run_.accounted, assembly_.quorum().settled_seq(source));
  if (settled < run_.committed && obstacle(kFreshFor, now)) {
    run_.watched = std::max(run_.watched, run_.committed);
    if (!trims.outage_after(source)) trims.set_outage_after(source, run_.accounted);
  }
  // What has settled in this very step may have done so by being skipped.
  // An outage can be too short to be noticed.
  const bool doubts_all = settled > run_.accounted &&
                          assembly_.log().least_history_bytes() >= kLeastGuardedHistoryBytes;
  const Seq watched = doubts_all ? std::max(run_.watched, run_.admitted) : run_.watched;
  if (run_.accounted < watched) {
    std::optional<Seq> gone = last_trimmed(source, run_.accounted);
    run_.is_looking = !gone;
    if (!gone) return;
    if (!trims.outage_after(source)) gone = std::min(*gone, watched);
    if (*gone > run_.accounted) trims.add(source, run_.accounted + 1, *gone);
  }
  run_.accounted = settled;
  if (settled >= run_.watched && trims.outage_after(source))
    trims.set_outage_after(source, std::nullopt);
  // At level 1 an entry has no note, so the next run can learn this only from the file.
  if (!assembly_.settings().notes_since) trims.set_accounted(source, settled);
}

// The other nodes' logs may be shorter than this one's. Nothing while it waits for the disk.
std::optional<Seq> SettleWatch::last_trimmed(Source source, Seq after) {
  Log& log = assembly_.log();
  const SeqRange held = log.held_around(source, after + 1);
  Seq gone = held.last > after ? held.last - held.count : log.delivered(source);
  const Index elsewhere = assembly_.quorum().trimmed_elsewhere(source);
  if (elsewhere > run_.trimmed_elsewhere && elsewhere < log.next(source)) {
    if (!log.is_at_hand(source, elsewhere)) return std::nullopt;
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
  if (heard < now - kFreshFor) return std::nullopt;
  const Source own = *assembly_.node().own_source();
  if (quorum.has_stopped_settling(own)) return kStalled;
  if (quorum.settled_seq(own) < run_.overdue) return kFarBehind;
  return std::nullopt;
}

bool SettleWatch::was_trimmed_unsettled(Seq seq) const {
  return run_.source && assembly_.unsettled_trims().contains(*run_.source, seq);
}

}  // namespace toruscast

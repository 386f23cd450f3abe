#include "publish/quorum_record.h"

namespace toruscast::publish {

void QuorumRecord::step(Time now) {
  if (!has_resumed_) return;
  // Acks raise no doubts. Where they show a break, the statements say what lies in it.
  accounted_ = std::max(accounted_, parts_.quorum.acked_whole_from(parts_.own, accounted_ + 1));
  if (are_runs_stated()) {
    follow_runs();
  } else {
    follow_trims(now);
  }
  parts_.trims.set_accounted(parts_.own, accounted_);
}

// What an earlier run has seen settle must be seen again, since the sentinels may be old copies.
Holding QuorumRecord::of_order(Seq seq) const {
  const bool is_settled = seq <= parts_.quorum.unforced_settled_seq(parts_.own);
  if (!parts_.trims.contains(parts_.own, seq))
    return is_settled && seq <= accounted_ ? Holding::kOnAQuorum : Holding::kNotYet;
  const bool may_yet_count =
      are_runs_stated() && seq >= parts_.quorum.unforced_holds(parts_.own).missed_before;
  return may_yet_count ? Holding::kNotYet : Holding::kMissed;
}

Holding QuorumRecord::of_state(Seq seq) const {
  if (!are_runs_stated()) return of_order(seq);
  return seq <= parts_.quorum.unforced_holds(parts_.own).state ? Holding::kOnAQuorum
                                                               : Holding::kNotYet;
}

// The last entry's note says what was known when that entry was sealed, and the file may know of
// more. Both are bounded by that entry's seqs, in case an attacker has written the note.
void QuorumRecord::resume(const Header* last) {
  const Source own = parts_.own;
  UnsettledTrims& trims = parts_.trims;
  has_resumed_ = true;
  if (!last) {
    accounted_ = watched_ = parts_.log.delivered(own);
    return;
  }
  const SettleNote& note = last->note;
  const std::optional<Seq> saved = trims.accounted(own);
  accounted_ = watched_ = last->first_seq - 1;
  // Without a file either, it may be by release 0.2.0, whose acknowledgements stand.
  if (!parts_.settings.may_have_note(*last))
    accounted_ = std::min(accounted_, saved.value_or(accounted_));
  if (note.first_unsettled > Seq()) accounted_ = std::min(accounted_, note.first_unsettled - 1);
  // A file that has come as far has the same ranges, and in more detail.
  for (const auto& [first, last_of_range] : note.trimmed()) {
    if (const Seq end = std::min(last_of_range, watched_); end > saved.value_or(Seq()))
      trims.add(own, std::min(first, end), end);
  }
  // planted: a-restart-forgets-what-has-settled
  accounted_ = std::max(accounted_, std::min(saved.value_or(Seq()), last->last_seq()));
  if (const std::optional<Seq> before = trims.outage_after(own)) {
    accounted_ = std::min(accounted_, *before);
    watched_ = last->last_seq();
  }
}

// The last note of a burst doubts messages that have settled since. While the logs hold those, the
// sentinels can vouch for them again. After that only the stream can tell a reimaged controller.
bool QuorumRecord::needs_entry(const Header& next) const {
  const Seq doubted = noted_.first_trimmed > Seq() ? noted_.first_trimmed : noted_.first_unsettled;
  if (doubted == Seq() || accounted_ + 1 < next.first_seq || present_note(next) == noted_)
    return false;
  const SeqRange held = parts_.log.held_around(parts_.own, doubted);
  return held.last - held.count >= doubted || held.count == 0;
}

SettleNote QuorumRecord::present_note(const Header& next) const {
  const Seq unsettled = accounted_ + 1;
  SettleNote note{unsettled < next.first_seq ? unsettled : Seq()};
  note.set_trimmed(parts_.trims.ranges(next.source), parts_.settings.is_at_third_level(next));
  return note;
}

// The first quorum to settle a message may include a sentinel that has skipped it. The message is
// then in doubt until enough of the others have spoken.
void QuorumRecord::follow_runs() {
  const Source own = parts_.own;
  UnsettledTrims& trims = parts_.trims;
  if (trims.outage_after(own)) trims.set_outage_after(own, std::nullopt);
  if (const Seq settled = parts_.quorum.settled_by_statements(own); settled > accounted_) {
    trims.add(own, accounted_ + 1, settled);
    accounted_ = settled;
  }
  const quorum::QuorumHolds holds = parts_.quorum.unforced_holds(own);
  if (holds.first <= holds.last) trims.remove(own, holds.first, holds.last);
}

// An outage can be too short to be noticed. So whatever has just settled may have done so by being
// skipped, and is looked for among the trims.
void QuorumRecord::follow_trims(Time now) {
  const Source own = parts_.own;
  UnsettledTrims& trims = parts_.trims;
  const Seq committed = parts_.node.acknowledgeable();
  const Seq settled = std::max(accounted_, parts_.quorum.settled_by_statements(own));
  if (settled < committed && watch_.is_in_outage(now)) {
    watched_ = std::max(watched_, committed);
    if (!trims.outage_after(own)) trims.set_outage_after(own, accounted_);
  }
  if (settled > accounted_ || accounted_ < watched_) {
    const std::optional<Seq> gone = last_trimmed();
    if (!gone) return;
    if (*gone > accounted_) trims.add(own, accounted_ + 1, *gone);
  }
  accounted_ = settled;
  if (settled >= watched_ && trims.outage_after(own)) trims.set_outage_after(own, std::nullopt);
}

// The other nodes' logs may be shorter than this one's. Nothing while it waits for the disk.
std::optional<Seq> QuorumRecord::last_trimmed() {
  const Source own = parts_.own;
  Log& log = parts_.log;
  const SeqRange held = log.held_around(own, accounted_ + 1);
  Seq gone = held.last > accounted_ ? held.last - held.count : log.delivered(own);
  const Index elsewhere = parts_.quorum.trimmed_elsewhere(own);
  if (elsewhere > trimmed_elsewhere_ && elsewhere < log.next(own)) {
    if (!log.is_at_hand(own, elsewhere)) return std::nullopt;
    trimmed_elsewhere_ = elsewhere;
    if (const EntryPtr entry = log.read(own, elsewhere))
      gone = std::max(gone, entry->header().last_seq());
  }
  return gone;
}

}  // namespace toruscast::publish

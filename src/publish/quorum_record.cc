#include "publish/quorum_record.h"

namespace toruscast::publish {

void QuorumRecord::step() {
  if (!has_resumed_) return;
  // Acks raise no doubts. Where they show a break, the statements say what lies in it.
  accounted_ = std::max(accounted_, parts_.quorum.acked_whole_from(parts_.own, accounted_ + 1));
  follow_runs();
  parts_.trims.set_accounted(parts_.own, accounted_);
}

// What an earlier run has seen settle must be seen again, since the sentinels may be old copies.
Holding QuorumRecord::of_order(Seq seq) const {
  const bool is_settled = seq <= parts_.quorum.unforced_settled_seq(parts_.own);
  if (!parts_.trims.contains(parts_.own, seq))
    return is_settled && seq <= accounted_ ? Holding::kOnAQuorum : Holding::kNotYet;
  const bool may_yet_count = seq >= parts_.quorum.unforced_holds(parts_.own).missed_before;
  return may_yet_count ? Holding::kNotYet : Holding::kMissed;
}

Holding QuorumRecord::of_state(Seq seq) const {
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
    accounted_ = parts_.log.delivered(own);
    return;
  }
  const SettleNote& note = last->note;
  const std::optional<Seq> saved = trims.accounted(own);
  const Seq before_last = last->first_seq - 1;
  accounted_ = before_last;
  // Without a file either, it may be by release 0.2.0, whose acknowledgements stand.
  if (!parts_.settings.may_have_note(*last))
    accounted_ = std::min(accounted_, saved.value_or(accounted_));
  if (note.first_unsettled > Seq()) accounted_ = std::min(accounted_, note.first_unsettled - 1);
  // A file that has come as far has the same ranges, and in more detail.
  for (const auto& [first, last_of_range] : note.trimmed()) {
    if (const Seq end = std::min(last_of_range, before_last); end > saved.value_or(Seq()))
      trims.add(own, std::min(first, end), end);
  }
  // planted: a-restart-forgets-what-has-settled
  accounted_ = std::max(accounted_, std::min(saved.value_or(Seq()), last->last_seq()));
  if (trims.was_left_in_outage(own)) accounted_ = std::min(accounted_, *saved);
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
  if (const Seq settled = parts_.quorum.settled_by_statements(own); settled > accounted_) {
    trims.add(own, accounted_ + 1, settled);
    accounted_ = settled;
  }
  const quorum::QuorumHolds holds = parts_.quorum.unforced_holds(own);
  if (holds.first <= holds.last) trims.remove(own, holds.first, holds.last);
}

}  // namespace toruscast::publish

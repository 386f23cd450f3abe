#include "quorum/ack_tally.h"

#include "quorum/tuning.h"

namespace toruscast::quorum {

void AckTally::note_sealed(const Entry& entry, Time time) {
  if (entry.index() != next_) sealed_.clear();
  next_ = entry.index() + 1;
  sealed_.push_back({entry.digest(), entry.header().last_seq(), time});
  while (sealed_.size() > kMaxAckedEntries || sealed_.front().time <= time - kFreshFor)
    sealed_.pop_front();
}

// A sentinel's key may have been replaced because it was stolen. And a controller that is being
// revoked settles nothing more, since its sentinels may have reported where the fence must lie.
void AckTally::adopt() {
  words_ = {};
  const ManifestVersion before = std::exchange(restarted_at_, controller_.restarted_at);
  if (controller_.is_running() && before == restarted_at_) return;
  sealed_.clear();
  logged_ = {};
}

const AckTally::Sealed* AckTally::find(Index index) const {
  if (index >= next_ || next_ - index > sealed_.size()) return nullptr;
  return &sealed_[sealed_.size() - (next_ - index)];
}

// The neighbours may spread an entry before its controller has logged it.
void AckTally::note_logged(const Entry& entry) {
  const Sealed* sealed = find(entry.index());
  if (!sealed || sealed->digest != entry.digest()) return;
  logged_ = std::max(logged_, {entry.index(), sealed->last_seq});
  has_news_ = true;
}

// Most acks repeat one that another path has brought, and cost one comparison.
void AckTally::take(const Ack& ack) {
  Word& word = words_[ack.sentinel];
  const Sealed* sealed = ack.index > word.last.index ? find(ack.index) : nullptr;
  if (!sealed) return;
  const std::optional<SealMac> mac = mac_of(ack, sealed->digest, controller_, settings_);
  // planted: acks-are-not-checked
  if (!mac || !is_same_mac(*mac, ack.mac)) return;
  word = {{ack.index, sealed->last_seq}, ack.run_start, ack.has_state, sealed->time};
  has_news_ = true;
}

void AckTally::update(size_t quorum, Time now) {
  if (!std::exchange(has_news_, false)) return;
  quorum_ = quorum;
  std::array<StreamTracker::Mark, kMaxSentinels> marks{};
  std::array<Seq, kMaxSentinels> states{};
  for (size_t sentinel = 0; sentinel < settings_.sentinels.size(); ++sentinel) {
    // planted: old-acks-settle
    const bool counts = words_[sentinel].sealed_at > now - kFreshFor;
    Word& word = counted_[sentinel] = counts ? words_[sentinel] : Word();
    marks[sentinel] = word.last = std::min(word.last, logged_);
    // planted: an-ack-vouches-for-state-that-is-lacking
    if (word.has_state) states[sentinel] = word.last.seq;
  }
  // planted: ten-acks-settle
  settled_ = std::max(settled_, reached_by(quorum, marks));
  state_ = std::max(state_, reached_by(quorum, states));
}

Seq AckTally::whole_from(Seq first) const {
  if (first > settled_.seq) return {};
  std::array<Seq, kMaxSentinels> ends{};
  for (size_t sentinel = 0; sentinel < settings_.sentinels.size(); ++sentinel) {
    const Word& word = counted_[sentinel];
    // planted: an-ack-vouches-for-what-was-skipped
    if (word.run_start <= first) ends[sentinel] = word.last.seq;
  }
  return reached_by(quorum_, ends);
}

}  // namespace toruscast::quorum

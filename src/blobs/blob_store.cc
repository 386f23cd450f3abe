#include "blobs/blob_store.h"

#include "base/lack_of_room.h"
#include "blobs/eviction_queue.h"
#include "blobs/ticket.h"
#include "wire/forced_jump.h"

namespace toruscast::blobs {
namespace {

constexpr Duration kSweepInterval = 1s;
constexpr Duration kShortestPause = 3 * kSweepInterval;
// A young blob's time is saved in these steps.
constexpr std::chrono::seconds kServedStep = 4s;
// A compromised controller can name blobs far faster than that, so their number brings one too.
constexpr size_t kNotesPerSweep = 1024;
// Each takes the disk some work, so a limit that has been lowered is reached over several steps.
constexpr int kEvictionsPerStep = 128;
// For a blob that no message has named, this bit is saved with the seq that the log had reached.
// A saved 0 only says that no message is known.
constexpr uint64_t kUnnamedBit = uint64_t{1} << 63;

bool says_unnamed(Seq saved) { return (saved.value & kUnnamedBit) != 0; }

// A start reads only the end of the log. The message of any other file may be anywhere before, so
// the file stays for as long as the newest of them does.
void bound_seqs(Blob& blob, Seq end_of_log) {
  const Seq unread = blob.is_seq_known ? std::min(blob.known_seq, end_of_log) : end_of_log;
  blob.last_seq = std::max(blob.last_seq, unread);
  blob.known_seq = std::min(blob.known_seq, blob.last_seq);
}

}  // namespace

Blob* BlobStore::find(const BlobId& id) {
  const auto found = blobs_.find(id);
  return found == blobs_.end() ? nullptr : &found->second;
}

// Until start(), times count from the start.
void BlobStore::restore(const FoundBlob& found) {
  blobs_[found.id] = {.phase = Blob::kStored,
                      .is_seq_known = false,
                      .known_seq = says_unnamed(found.seq) ? Seq() : found.seq,
                      .saved_seq = found.seq,
                      .is_saved_as_young = found.is_young,
                      .saved_as_served = found.served,
                      .used_at = Time() - found.age,
                      .young_until = found.is_young ? Time() + kLeastRetention : Time::min(),
                      .owed_until = Time() + kLeastRetention - found.served};
}

void BlobStore::restore_unfinished(const BlobId& id) {
  blobs_[id] = {.phase = Blob::kAllocated, .is_left_over = true};
}

bool BlobStore::make_room_for_start(const std::function<Seq(Source)>& last_seq,
                                    uint64_t spare_bytes) {
  sweep();
  EvictionQueue queue(blobs_);
  // The log shows an offer again, but the controller counts this node's word on it no longer.
  const auto stale = std::ranges::find_if(blobs_, [&](const auto& each) {
    const auto& [id, blob] = each;
    return blob.ticket != 0 && says_unnamed(blob.saved_seq) && !blob.is_named() &&
           !is_young(blob) && blob.used_at + kOfferLifetime <= now_ &&
           queue.bytes() + id.ref.size > spare_bytes;
  });
  if (stale != blobs_.end()) {
    stale->second.ticket = 0;
    discard(BlobId(stale->first));
    disk_.flush();
    return true;
  }
  if (queue.bytes() <= spare_bytes) return false;
  const auto is_owed = [this](const Blob& blob) {
    return is_young(blob) && (blob.is_named() || !blob.is_seq_known);
  };
  const EvictionQueue::Item* first = queue.pop();
  while (first && is_owed(first->second)) first = queue.pop();
  if (!first) return false;
  const BlobId id = first->first;
  bound_seqs(blobs_.at(id), last_seq(id.source));
  evict(id, Rival::kOtherFiles);
  discard(id);  // Before start(), a file that no message names would otherwise stay.
  // Until now the disk may have had no room even for this.
  disk_.save_floors(id.source, floors_[id.source].saved);
  disk_.flush();
  return true;
}

// A crash may have undone the record of a message, so the start must have read all that came after
// the saved seq. It may have taken the offer too, so the blob then counts as one that has lapsed.
void BlobStore::check_unnamed(const BlobId& id, Blob& blob) {
  if (!says_unnamed(blob.saved_seq)) return;
  if (host_.last_unread(id) > Seq(blob.saved_seq.value & ~kUnnamedBit)) return;
  blob.is_seq_known = true;
  if (blob.ticket == 0) await_offer(id, blob);
}

// The controller's next offers either take the blob up again, or end it.
void BlobStore::await_offer(const BlobId& id, Blob& blob) {
  blob.is_lapsed = true;
  offers_[id.source].push_back({id.ref});
}

void BlobStore::start(const std::function<Seq(Source)>& last_seq, Time now) {
  for (auto& [id, blob] : blobs_) {
    // The last offers may lie before the end of the log, which is all that a start reads.
    if (blob.is_left_over && !blob.is_named() && !has_recent_offers(id.source))
      await_offer(id, blob);
  }
  for (auto& [id, blob] : blobs_) {
    if (blob.is_left_over && blob.is_lapsed) offered_at_.try_emplace(id.source);
    if (!blob.is_seq_known && !blob.is_named()) check_unnamed(id, blob);
    bound_seqs(blob, last_seq(id.source));
    blob.used_at = now + blob.used_at.time_since_epoch();
    if (is_young(blob)) {
      blob.young_until = now + kLeastRetention;
      blob.owed_until = now + blob.owed_until.time_since_epoch();
    }
    blob.is_suspect = blob.ticket != 0 && blob.phase == Blob::kStored;
  }
  for (auto& [source, floor] : floors_) {
    floor.dropped = std::min(floor.dropped, last_seq(source));
    floor.for_good = std::min(floor.for_good, floor.dropped);
  }
  for (auto& [source, time] : offered_at_) time = now;
  for (auto& [source, stream] : streams_) stream.last_missed = stream.newest;
  has_started_ = true;
  now_ = now;
  // The controller may be dead, so an offer takes no new room until it is repeated.
  for (const BlobId& id : std::set(pending_)) {
    const auto found = blobs_.find(id);
    if (found->second.phase >= Blob::kAllocated) continue;
    found->second.ticket = 0;
    update(found);
  }
  sweep();
}

void BlobStore::note_entry(Source source, Seq first, Seq end) {
  Stream& stream = streams_[source];
  if (first > stream.newest && without_jumps(first - stream.newest - 1) > 0)
    note_missed(source, first - 1);
  stream.newest = std::max(stream.newest, end - 1);
}

void BlobStore::note_missed(Source source, Seq seq) {
  Seq& last_missed = streams_[source].last_missed;
  last_missed = std::max(last_missed, seq);
}

Seq BlobStore::newest(Source source) const {
  const Stream* stream = streams_.find(source);
  return stream ? stream->newest : Seq();
}

bool BlobStore::can_vouch(Source source, const Blob& blob) const {
  const Seq now_at = newest(source);
  const std::optional<uint64_t> age = age_in_ticket(blob.ticket, now_at);
  if (!age) return true;
  if (*age >= now_at.value) return false;
  const auto age_of = [&](Seq seq) { return without_jumps(now_at - std::min(now_at, seq)); };
  const bool is_kept_for_it = blob.last_seq > Seq() && blob.first_seq <= now_at &&
                              age_of(blob.last_seq) <= *age && *age <= age_of(blob.first_seq) &&
                              *age < age_of(blob.revived_seq);
  return is_kept_for_it || *age < age_of(streams_.find(source)->last_missed);
}

void BlobStore::note_message(const BlobId& id, Seq seq, std::optional<Blob::Key> key,
                             bool is_revoked) {
  const auto found = blobs_.try_emplace(id).first;
  Blob& blob = found->second;
  if (!blob.is_named() && blob.phase != Blob::kAbsent && has_started_) drop_lenders(id.source);
  if (!key && !blob.is_named() && blob.phase != Blob::kStored &&
      seq <= floors_[id.source].dropped) {
    note_missed(id.source, seq);
    blob.ticket = 0;
    if (!has_started_ || seq <= floors_[id.source].for_good) return update(found);
    blob.was_displaced = true;
  } else if (seq > blob.last_seq) {
    blob.was_displaced = false;
    blob.lent_to.reset();
  }
  if (blob.first_seq == Seq() || seq < blob.first_seq) blob.first_seq = seq;
  if (seq > blob.known_seq) blob.keep_until(now_ + kLeastRetention);
  blob.known_seq = std::max(blob.known_seq, seq);
  if (seq > blob.last_seq) {
    blob.last_seq = seq;
    blob.is_revoked = is_revoked;
    blob.is_lapsed = false;
    blob.ticket = 0;
    if (has_started_) blob.used_at = now_;
  }
  // A saved value says nothing of later messages with the same bytes.
  blob.is_seq_known |= !has_started_ && !(key && key->is_saved);
  if (key && std::ranges::count(blob.keys, seq, &Blob::Key::seq) == 0) blob.keys.push_back(*key);
  blob.was_state |= key.has_value();
  update(found);
  if (++notes_since_sweep_ >= kNotesPerSweep) sweep();
}

void BlobStore::note_offers(Source source, const BlobOffers& offers) {
  offered_at_[source] = now_;
  for (const BlobOffer& earlier : std::exchange(offers_[source], offers)) {
    const auto found = blobs_.find({source, earlier.ref});
    if (found == blobs_.end() || std::ranges::count(offers, earlier.ref, &BlobOffer::ref) > 0)
      continue;
    found->second.ticket = 0;
    found->second.is_lapsed = false;
    update(found);
  }
  for (const BlobOffer& offer : offers) {
    const auto found = blobs_.try_emplace({source, offer.ref}).first;
    Blob& blob = found->second;
    blob.is_lapsed = false;
    // The bytes can outrun their offer, so one that has come late may have come by it too.
    if (has_started_ && offer.is_new && blob.is_named() && !blob.was_state &&
        (blob.is_lacking() || blob.is_late)) {
      blob.revived_seq = blob.last_seq;
      note_missed(source, blob.last_seq);
    }
    if (std::exchange(blob.ticket, offer.ticket) != offer.ticket) {
      // Room may have been made since an earlier offer was refused, and an old file may have
      // rotted. Only the controller has just written its own.
      blob.refusal.clear();
      blob.is_suspect |= has_started_ && blob.phase == Blob::kStored && blob.holds == 0;
      // The node is about to vouch for the file again, so a start must not take it for stale.
      if (has_started_ && blob.phase == Blob::kStored && !blob.is_named()) {
        blob.keep_until(now_ + kOfferLifetime);
        save_seq(found->first, blob);
      }
    }
    // The controller may have forgotten a message, and a power cut may have undone its record here.
    blob.is_seq_known |= !has_started_ && offer.is_new && says_unnamed(blob.saved_seq);
    update(found);
  }
}

bool BlobStore::has_recent_offers(Source source) const { return offered_at_.contains(source); }

// A node that is cut off cannot tell whether the offers go on. If it dropped its chunks, it would
// fetch them again only at the source's rate, and the logs might trim the message first.
bool BlobStore::may_have_missed_offers() {
  if (!host_.hears_quorum(now_)) cut_off_at_ = now_;
  return now_ < cut_off_at_ + kOfferLifetime;
}

// A staged entry may have the message, and that may have had the early answer. Such a blob stays
// young, which is how a start knows to keep it.
void BlobStore::lapse_offers() {
  std::erase_if(offered_at_,
                [this](const auto& each) { return now_ >= each.second + kOfferLifetime; });
  for (const auto& [source, offers] : offers_) {
    for (const BlobOffer& offer : offers) {
      const auto found = blobs_.find({source, offer.ref});
      if (found == blobs_.end()) continue;
      Blob& blob = found->second;
      const bool is_unfinished = blob.phase == Blob::kAllocated;
      if (blob.ticket == 0 && !(blob.is_lapsed && is_unfinished)) continue;
      if (host_.is_staged(found->first)) {
        blob.keep_until(std::max(blob.young_until, now_ + kLeastRetention));
        continue;
      }
      if ((is_unfinished && may_have_missed_offers()) || blob.holds > 0 ||
          has_recent_offers(source)) {
        continue;
      }
      blob.ticket = 0;
      blob.is_lapsed = blob.phase == Blob::kStored;
      update(found);
    }
  }
}

void BlobStore::note_wanted(const BlobId& id) {
  if (Blob* blob = find(id)) blob->wanted_until = now_ + kPollsUntilStalled * kPollInterval;
}

void BlobStore::hold(const BlobId& id) { ++blobs_[id].holds; }

void BlobStore::release(const BlobId& id) {
  const auto found = blobs_.find(id);
  --found->second.holds;
  update(found);
}

// After a change to the blob, which this erases if nothing wants it any more.
void BlobStore::update(Blobs::iterator found) {
  const auto& [id, blob] = *found;
  has_news_ = true;
  if (blob.ticket != 0 || blob.is_lacking() || (blob.is_suspect && blob.is_named())) {
    pending_.insert(id);
    return;
  }
  pending_.erase(id);
  has_history_grown_ |= blob.phase == Blob::kStored && blob.is_named() && blob.is_history();
  const bool may_be_named = blob.phase >= Blob::kAllocated && (!has_started_ || blob.is_lapsed);
  if (blob.is_named() || blob.holds > 0 || may_be_named) return;
  remove_files(id, blob);
  blobs_.erase(found);
}

void BlobStore::remove_files(const BlobId& id, const Blob& blob) {
  if (blob.phase == Blob::kAbsent) return;
  disk_.remove(id);
  if (on_files_removed_) on_files_removed_(id);
}

void BlobStore::set_phase(const BlobId& id, Blob::Phase phase) {
  const auto found = blobs_.find(id);
  Blob& blob = found->second;
  blob.phase = phase;
  blob.is_suspect = blob.is_left_over = false;
  if (phase >= Blob::kAllocated) blob.refusal.clear();
  if (phase == Blob::kStored) blob.refused_since.reset();
  if (phase == Blob::kStored) {
    blob.used_at = now_;
    // Its readers have had their time, and a retry of the failed publish must not wait for more.
    if (!std::exchange(blob.lent_to, {}) || blob.ticket != 0 || blob.holds > 0)
      blob.keep_until(now_ + kLeastRetention);
    blob.is_stalled = false;
    blob.saved_seq = {};
    blob.is_saved_as_young = true;
    save_seq(id, blob);
    blob.stored_version = ++version_;
  }
  update(found);
}

void BlobStore::discard(BlobId id) {
  Blob& blob = blobs_.at(id);
  remove_files(id, blob);
  blob.used_at = now_;
  set_phase(id, Blob::kAbsent);
}

void BlobStore::refuse(const BlobId& id, std::string reason, bool is_disk_full) {
  blobs_.at(id).is_disk_full = is_disk_full || says_lack_of_room(reason);
  blobs_.at(id).refusal = std::move(reason);
  if (!blobs_.at(id).refused_since) blobs_.at(id).refused_since = now_;
  ++version_;
  discard(id);
}

void BlobStore::forget_refusal(const BlobId& id) {
  blobs_.at(id).refusal.clear();
  has_news_ = true;
}

bool BlobStore::is_still_stored(const BlobId& id, uint64_t stored_version) const {
  const auto found = blobs_.find(id);
  return found != blobs_.end() && found->second.phase == Blob::kStored &&
         found->second.stored_version == stored_version;
}

void BlobStore::set_suspect(const BlobId& id, bool is_suspect) {
  const auto found = blobs_.find(id);
  if (found == blobs_.end() || found->second.phase != Blob::kStored) return;
  found->second.is_suspect = is_suspect;
  update(found);
}

void BlobStore::give_up(BlobId id) {
  INVARIANT(blobs_.at(id).phase != Blob::kStored);
  forget(id);
}

// This is the only way in which a stored blob that a message names is deleted for good.
void BlobStore::evict(BlobId id, Rival rival) {
  INVARIANT(blobs_.at(id).is_history());
  forget(id, rival);
}

void BlobStore::forget(BlobId id, Rival rival) {
  const auto found = blobs_.find(id);
  Blob& blob = found->second;
  Floor& floor = floors_[id.source];
  const Seq seq = blob.known_seq > Seq() ? blob.known_seq : blob.last_seq;
  floor.dropped = std::max(floor.dropped, seq);
  if (rival != Rival::kOtherFiles) floor.for_good = std::max(floor.for_good, seq);
  // Otherwise a start would find the message without its file, and wait for it in vain.
  if (blob.phase == Blob::kStored) save_floors(id.source);
  const bool was_lent = std::exchange(blob.lent_to, {}).has_value();
  if (blob.phase != Blob::kStored && !was_lent) note_missed(id.source, blob.last_seq);
  lost_count_ += has_started_ && blob.is_lacking() && !blob.was_state && !blob.was_displaced;
  blob.first_seq = blob.last_seq = blob.known_seq = {};
  blob.keys.clear();
  ++version_;
  update(found);
}

bool BlobStore::is_young(const Blob& blob) const {
  return blob.phase == Blob::kStored && now_ < blob.young_until;
}

// A gap is final for its reader. But one value that never fits must not hold up its source for
// good.
bool BlobStore::may_soon_have_room(const Blob& blob) const {
  constexpr Duration kRoomPatience = kLeastRetention + 10s;
  return !blob.was_displaced && now_ < blob.refused_since.value_or(now_) + kRoomPatience;
}

bool BlobStore::evict_next(Rival rival) {
  const EvictionQueue::Item* first = EvictionQueue(blobs_).pop();
  if (!first) return false;
  const Blob& blob = first->second;
  if (is_young(blob) && (rival != Rival::kNamedBlob || now_ < blob.owed_until)) return false;
  evict(first->first, rival);
  return true;
}

bool BlobStore::lend_next(Source borrower) {
  const EvictionQueue::Item* first = EvictionQueue(blobs_).pop();
  if (!first || is_young(first->second)) return false;
  Blob& blob = blobs_.at(first->first);
  // Nobody could be asked for it by its seq.
  if (blob.known_seq == Seq()) return evict_next(Rival::kOtherFiles);
  blob.lent_to = borrower;
  blob.was_displaced = true;
  ++version_;
  discard(first->first);
  return true;
}

bool BlobStore::lend_again(const BlobId& borrower) {
  const auto lender = std::ranges::find_if(pending_, [this](const BlobId& id) {
    const Blob& blob = blobs_.at(id);
    return blob.lent_to && blob.phase == Blob::kAllocated && blob.is_history();
  });
  if (lender == pending_.end()) return false;
  if (blobs_.at(borrower).is_named()) {
    evict(*lender, Rival::kOtherFiles);
  } else {
    blobs_.at(*lender).lent_to = borrower.source;
    discard(*lender);
  }
  return true;
}

bool BlobStore::is_on_loan(const Blob& blob) const {
  return blob.lent_to && blob.is_history() && std::ranges::any_of(blobs_, [&](const auto& each) {
           return each.first.source == blob.lent_to && !each.second.is_named() &&
                  (each.second.ticket != 0 || each.second.holds > 0);
         });
}

void BlobStore::drop_lenders(Source borrower) {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const BlobId id = *next++;
    const Blob& blob = blobs_.at(id);
    if (blob.lent_to == borrower && blob.phase == Blob::kAbsent && blob.is_history())
      evict(id, Rival::kOtherFiles);
  }
}

// The saved floors stay below every blob that is lacking, or a start would give it up. One that a
// reader has wanted back is fetched when a reader asks again.
void BlobStore::save_floors(Source source) {
  Floor& floor = floors_[source];
  Floors floors = floor;
  for (auto id = pending_.lower_bound({source}); id != pending_.end() && id->source == source;
       ++id) {
    const Blob& blob = blobs_.at(*id);
    if (!blob.is_lacking() || blob.known_seq == Seq()) continue;
    floors.for_good = std::min(floors.for_good, blob.known_seq - 1);
    if (!blob.was_displaced) floors.dropped = std::min(floors.dropped, blob.known_seq - 1);
  }
  if (std::exchange(floor.saved, floors) != floors) disk_.save_floors(source, floors);
}

Seq BlobStore::seq_to_save(const BlobId& id, const Blob& blob) const {
  return blob.is_named() ? blob.known_seq : Seq(kUnnamedBit | host_.delivered(id.source).value);
}

void BlobStore::prepare_commit(const BlobId& id) {
  disk_.save_seq(id, seq_to_save(id, blobs_.at(id)), /*is_young=*/true, 0s);
}

void BlobStore::save_seq(const BlobId& id, Blob& blob) {
  const bool is_same =
      blob.is_named() ? blob.saved_seq == blob.known_seq : says_unnamed(blob.saved_seq);
  if (blob.phase != Blob::kStored) return;
  const Duration owed =
      is_young(blob) ? std::clamp<Duration>(blob.owed_until - now_, 0s, kLeastRetention) : 0s;
  const std::chrono::seconds served = (kLeastRetention - owed) / kServedStep * kServedStep;
  const bool has_aged = blob.is_saved_as_young != is_young(blob) ||
                        (is_young(blob) && blob.saved_as_served != served);
  if (is_same && !has_aged) return;
  blob.saved_as_served = served;
  const Seq seq = seq_to_save(id, blob);
  blob.saved_seq = seq;
  blob.is_saved_as_young = is_young(blob);
  disk_.save_seq(id, seq, blob.is_saved_as_young, served);
}

Seq BlobStore::floor(Source source) const {
  const auto found = floors_.find(source);
  return found == floors_.end() ? Seq() : found->second.dropped;
}

bool BlobStore::is_gone(Source source, Seq seq) const {
  return seq > Seq() && (seq <= floor(source) || host_.has_trimmed(source, seq));
}

bool BlobStore::is_gone_for_good(Source source, Seq seq) const {
  const auto found = floors_.find(source);
  return seq > Seq() && ((found != floors_.end() && seq <= found->second.for_good) ||
                         host_.has_trimmed(source, seq));
}

void BlobStore::step(Time now) {
  // No reader is served during a pause, and what has been noted since has the time from before it.
  if (const Duration pause = now - now_; pause > kShortestPause) {
    for (auto& [id, blob] : blobs_) {
      if (!is_young(blob)) continue;
      blob.young_until += pause;
      blob.owed_until += pause;
    }
    for (auto& [source, time] : offered_at_) time += pause;
  }
  now_ = now;
  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepInterval;
    lapse_offers();
    sweep();
    for (auto& [id, blob] : blobs_) save_seq(id, blob);
    for (const auto& [source, floor] : floors_) save_floors(source);
  }
  if (has_history_grown_) keep_to_limits();
}

void BlobStore::forget_replaced_keys(Source source, Blob& blob) const {
  std::erase_if(blob.keys, [&](const Blob::Key& key) {
    const Seq newest = host_.newest_seq(source, key.slot);
    const bool may_return =
        key.is_saved && !(has_started_ && host_.has_whole_table(source, key.seq));
    return newest > key.seq || (newest < key.seq && !may_return);
  });
}

void BlobStore::sweep() {
  notes_since_sweep_ = 0;
  for (auto next = blobs_.begin(); next != blobs_.end();) {
    auto& [id, blob] = *next++;
    forget_replaced_keys(id.source, blob);
    if (!has_started_ || !blob.is_history()) continue;
    if (!blob.is_named() || (!is_young(blob) && host_.has_trimmed(id.source, blob.last_seq))) {
      evict(id);
    }
  }
  trim_history();
  if (has_started_) keep_to_limits();
}

// The source that has the most blobs gives up its oldest, so that none can displace the others'.
void BlobStore::trim_history() {
  std::map<Source, std::vector<Blobs::iterator>> history;
  for (auto blob = blobs_.begin(); blob != blobs_.end(); ++blob) {
    // While the log is being opened, a file may yet turn out to be state.
    const bool may_go = has_started_ || blob->second.phase != Blob::kStored;
    if (may_go && blob->second.is_history() && blob->second.is_named())
      history[blob->first.source].push_back(blob);
  }
  size_t count = 0;
  for (auto& [source, newest_first] : history) {
    std::ranges::sort(newest_first, std::greater(),
                      [](Blobs::iterator blob) { return EvictionQueue::rank(blob->second); });
    // A blob that the source's later ones would displace is not worth fetching. But the other
    // nodes keep even that one while it is new, and this node's readers are owed the same.
    uint64_t later_bytes = 0;
    std::erase_if(newest_first, [&](Blobs::iterator blob) {
      const bool is_newest = later_bytes == 0;
      later_bytes += blob->first.ref.size;
      const bool is_surplus = !is_newest && later_bytes > limits_.retain_bytes &&
                              blob->second.phase == Blob::kAbsent &&
                              now_ >= blob->second.used_at + kLeastRetention;
      if (is_surplus) give_up(blob->first);
      return is_surplus;
    });
    count += newest_first.size();
  }
  for (; count > kMaxHistoryBlobs; --count) {
    const auto by_count = [](const auto& each) { return each.second.size(); };
    auto& newest_first = std::ranges::max_element(history, {}, by_count)->second;
    // The Allocator makes new values wait at the limit, so only a flood goes far beyond it.
    if (is_young(newest_first.back()->second) && count <= kMaxHistoryBlobs + kNotesPerSweep) break;
    evict(newest_first.back()->first);
    newest_first.pop_back();
  }
}

// Back-pressure lets a node lack what the limit on bytes holds, and one more value of each source,
// of any size. So this much is kept, and no more, since the neighbour may be lying.
bool BlobStore::is_kept_for_neighbour(const BlobId& id, const Blob& blob) const {
  const auto is_lacked = [this](const Blob& each, Index first_unreached) {
    return now_ < each.wanted_until || each.first_index >= first_unreached;
  };
  if (!is_lacked(blob, host_.first_unreached(id.source))) return false;
  std::map<Source, std::vector<const Blobs::value_type*>> history;
  for (const auto& item : blobs_) {
    if (item.second.phase == Blob::kStored && item.second.is_history())
      history[item.first.source].push_back(&item);
  }
  uint64_t bytes = 0;
  for (const auto& [source, items] : history) {
    const Index first_unreached = host_.first_unreached(source);
    Seq first_lacked(UINT64_MAX);
    for (const auto* item : items) {
      if (is_lacked(item->second, first_unreached))
        first_lacked = std::min(first_lacked, item->second.known_seq);
    }
    uint64_t largest = 0;
    for (const auto* item : items) {
      if (item->second.known_seq <= first_lacked) continue;
      bytes += item->first.ref.size;
      largest = std::max(largest, item->first.ref.size);
    }
    bytes -= largest;
  }
  return bytes <= limits_.retain_bytes;
}

// Nothing gives way to the limits ahead of a value. Until its message is here, a value may turn out
// to be state, a retry, or a publish that is refused.
void BlobStore::keep_to_limits() {
  EvictionQueue queue(blobs_);
  int evicted = 0;
  while (evicted < kEvictionsPerStep && queue.is_past(limits_)) {
    const EvictionQueue::Item* item = queue.pop();
    if (!item || is_young(item->second)) break;
    if (is_kept_for_neighbour(item->first, item->second)) {
      queue.spare_source_of(*item);
    } else {
      evict(item->first);
      ++evicted;
    }
  }
  has_history_grown_ = evicted == kEvictionsPerStep;
}

}  // namespace toruscast::blobs

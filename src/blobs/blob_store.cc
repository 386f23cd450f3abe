#include "blobs/blob_store.h"

namespace toruscast::blobs {
namespace {

constexpr Duration kSweepInterval = 1s;
// A compromised controller can name blobs far faster than that, so their number brings one too.
constexpr size_t kNotesPerSweep = 1024;

}  // namespace

Blob* BlobStore::find(const BlobId& id) {
  const auto found = blobs_.find(id);
  return found == blobs_.end() ? nullptr : &found->second;
}

// The times only keep the order of the files, and are all long past.
void BlobStore::restore(const BlobId& id) {
  const Time used_at = Time() - 1h + 1ns * blobs_.size();
  blobs_[id] = {.phase = Blob::kStored, .is_seq_known = false, .used_at = used_at};
}

// A start reads only the end of the log. The message of any other file may be anywhere before, so
// the file stays for as long as the newest of them does.
void BlobStore::start(const std::function<Seq(Source)>& last_seq, Time now) {
  for (auto& [id, blob] : blobs_) {
    if (!blob.is_seq_known) blob.last_seq = std::max(blob.last_seq, last_seq(id.source));
  }
  for (auto& [source, floor] : floors_) floor.seq = std::min(floor.seq, last_seq(source));
  has_started_ = true;
  now_ = now;
  sweep();
}

void BlobStore::note_message(const BlobId& id, Seq seq, std::optional<Blob::Key> key,
                             bool is_revoked) {
  const auto found = blobs_.try_emplace(id).first;
  Blob& blob = found->second;
  if (!key && !blob.is_named() && blob.phase != Blob::kStored && seq <= floors_[id.source].seq) {
    blob.ticket = 0;
    return update(found);
  }
  if (blob.first_seq == Seq() || seq < blob.first_seq) blob.first_seq = seq;
  if (seq > blob.last_seq) {
    blob.last_seq = seq;
    blob.is_revoked = is_revoked;
    blob.ticket = 0;
    if (has_started_) blob.used_at = now_;
  }
  // A saved value says nothing of later messages with the same bytes.
  blob.is_seq_known |= !has_started_ && !(key && key->is_saved);
  if (key && std::ranges::count(blob.keys, seq, &Blob::Key::seq) == 0) {
    blob.keys.push_back(*key);
    blob.is_state = true;
  }
  update(found);
  if (++notes_since_sweep_ >= kNotesPerSweep) sweep();
}

void BlobStore::note_offers(Source source, const BlobOffers& offers) {
  for (const BlobOffer& earlier : std::exchange(offers_[source], offers)) {
    const auto found = blobs_.find({source, earlier.ref});
    if (found == blobs_.end() || std::ranges::count(offers, earlier.ref, &BlobOffer::ref) > 0)
      continue;
    found->second.ticket = 0;
    update(found);
  }
  for (const BlobOffer& offer : offers) {
    const auto found = blobs_.try_emplace({source, offer.ref}).first;
    // Room may have been made since an earlier offer was refused.
    if (std::exchange(found->second.ticket, offer.ticket) != offer.ticket)
      found->second.refusal.clear();
    found->second.was_offered = has_started_;
    found->second.is_seq_known |= offer.is_new && !has_started_;
    update(found);
  }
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
  if (blob.ticket != 0 || blob.is_lacking()) {
    pending_.insert(id);
    return;
  }
  pending_.erase(id);
  if (blob.is_named() || blob.holds > 0 || (!has_started_ && blob.phase == Blob::kStored)) return;
  if (blob.phase != Blob::kAbsent) disk_.remove(id);
  blobs_.erase(found);
}

void BlobStore::set_phase(const BlobId& id, Blob::Phase phase) {
  const auto found = blobs_.find(id);
  Blob& blob = found->second;
  blob.phase = phase;
  if (phase >= Blob::kAllocated) blob.refusal.clear();
  if (phase == Blob::kStored) {
    blob.used_at = now_;
    blob.is_stalled = blob.was_offered = false;
    ++version_;
  }
  update(found);
}

void BlobStore::discard(const BlobId& id) {
  Blob& blob = blobs_.at(id);
  if (blob.phase != Blob::kAbsent) disk_.remove(id);
  blob.used_at = now_;
  set_phase(id, Blob::kAbsent);
}

void BlobStore::refuse(const BlobId& id, std::string reason) {
  blobs_.at(id).refusal = std::move(reason);
  ++version_;
  discard(id);
}

void BlobStore::drop(BlobId id) {
  const auto found = blobs_.find(id);
  Blob& blob = found->second;
  Floor& floor = floors_[id.source];
  floor.seq = std::max(floor.seq, blob.last_seq);
  // Otherwise a start would find the message without its file, and wait for it in vain.
  if (blob.phase == Blob::kStored) save_floor(id.source);
  blob.first_seq = blob.last_seq = {};
  blob.keys.clear();
  blob.is_state = false;
  ++version_;
  update(found);
}

void BlobStore::save_floor(Source source) {
  Floor& floor = floors_[source];
  if (std::exchange(floor.saved, floor.seq) != floor.seq) disk_.save_floor(source, floor.seq);
}

bool BlobStore::is_gone(Source source, Seq seq) const {
  if (seq == Seq()) return false;
  const auto floor = floors_.find(source);
  return (floor != floors_.end() && seq <= floor->second.seq) || host_.has_trimmed(source, seq);
}

void BlobStore::step(Time now) {
  now_ = now;
  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepInterval;
    sweep();
    for (const auto& [source, floor] : floors_) save_floor(source);
  }
}

void BlobStore::forget_replaced_keys(Source source, Blob& blob) const {
  std::erase_if(blob.keys, [&](const Blob::Key& key) {
    const Seq newest = host_.newest_seq(source, key.slot);
    const bool may_return = key.is_saved && !(has_started_ && host_.has_whole_table(source));
    return newest > key.seq || (newest < key.seq && !may_return);
  });
}

void BlobStore::sweep() {
  notes_since_sweep_ = 0;
  std::map<Source, uint64_t> state_bytes;
  for (auto next = blobs_.begin(); next != blobs_.end();) {
    auto& [id, blob] = *next++;
    forget_replaced_keys(id.source, blob);
    // Only a compromised controller goes past its limit. What lies beyond is kept as history.
    blob.is_state =
        !blob.keys.empty() && (state_bytes[id.source] += id.ref.size) <= limits_.max_state_bytes;
    if (!has_started_ || !blob.is_history()) continue;
    const bool is_old = blob.phase != Blob::kStored || now_ >= blob.used_at + kLeastRetention;
    if (!blob.is_named() ||
        (is_old && blob.keys.empty() && host_.has_trimmed(id.source, blob.last_seq))) {
      drop(id);
    }
  }
  trim_history();
}

// The source that has the most blobs gives up its oldest, so that none can displace the others'.
void BlobStore::trim_history() {
  std::map<Source, std::vector<Blobs::iterator>> history;
  for (auto blob = blobs_.begin(); blob != blobs_.end(); ++blob) {
    if (blob->second.is_history() && blob->second.is_named())
      history[blob->first.source].push_back(blob);
  }
  size_t count = 0;
  for (auto& [source, newest_first] : history) {
    std::ranges::sort(newest_first, std::greater(), [](Blobs::iterator blob) {
      return std::tuple(blob->second.is_seq_known, blob->second.last_seq, blob->second.used_at);
    });
    // A blob that the source's later ones would displace is not worth fetching.
    uint64_t later_bytes = 0;
    std::erase_if(newest_first, [&](Blobs::iterator blob) {
      const bool is_newest = later_bytes == 0;
      later_bytes += blob->first.ref.size;
      const bool is_surplus =
          !is_newest && later_bytes > limits_.retain_bytes && blob->second.phase == Blob::kAbsent;
      if (is_surplus) drop(blob->first);
      return is_surplus;
    });
    count += newest_first.size();
  }
  for (; count > kMaxHistoryBlobs; --count) {
    const auto by_count = [](const auto& each) { return each.second.size(); };
    auto& newest_first = std::ranges::max_element(history, {}, by_count)->second;
    drop(newest_first.back()->first);
    newest_first.pop_back();
  }
}

}  // namespace toruscast::blobs

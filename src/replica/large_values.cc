#include "replica/large_values.h"

namespace toruscast {

void LargeValues::note_message(const blobs::BlobId& id, Index index, Seq seq,
                               std::optional<blobs::Blob::Key> key) {
  const Controller* controller = settings_.controller(id.source);
  const bool is_revoked = !controller || index <= controller->fence();
  store_.note_message(id, seq, key, is_revoked);
  if (blobs::Blob* blob = store_.find(id); blob && blob->first_seq == seq)
    blob->first_index = index;
}

void LargeValues::note_shown(const Header& header) {
  Shown& shown = shown_.try_emplace(header.source, Shown{header.first_seq, header}).first->second;
  if (header.index <= shown.last.index) return;
  if (header.index != shown.last.index + 1) shown.first_seq = header.first_seq;
  shown.last = header;
}

bool LargeValues::is_staged(const blobs::BlobId& id) const {
  for (const StagedEntry& staged : log_->staged(id.source)) {
    if (!staged.entry->names_blobs()) continue;
    for (const StoredMessage& message : staged.entry->messages()) {
      if (BlobRef::decode(message.blob) == id.ref) return true;
    }
  }
  return false;
}

// Staged entries are noted only once they are decided.
Seq LargeValues::last_unread(const blobs::BlobId& id) const {
  const auto shown = shown_.find(id.source);
  const bool has_end =
      shown != shown_.end() && shown->second.last.index + 1 == log_->next(id.source);
  return has_end && !is_staged(id) ? shown->second.first_seq - 1 : Seq(UINT64_MAX);
}

void LargeValues::note_entry(const Entry& entry) {
  const Source source = entry.source();
  if (!log_) note_shown(entry.header());
  if (service_) service_->charge_entry(source, entry.counted_size());
  store_.note_entry(source, entry.header().first_seq, entry.header().next_seq());
  if (entry.names_blobs()) {
    Seq next = entry.header().first_seq;
    for (const StoredMessage& message : entry.messages()) {
      const Seq seq = std::exchange(next, next + 1);
      const std::optional<BlobRef> ref = BlobRef::decode(message.blob);
      if (!ref) continue;
      const blobs::Blob::Key key{state::slot_of(message.topic, message.key), seq};
      const blobs::BlobId id{source, *ref};
      note_message(id, entry.index(), seq,
                   newest_seq(source, key.slot) == seq ? std::optional(key) : std::nullopt);
      set_due_time(id, entry, seq);
    }
  }

  // A controller that has restarted has no publishers left. An entry that fills a hole is too old.
  const auto newest = newest_offers_.find(source);
  const bool has_offers = newest != newest_offers_.end();
  if (has_offers && entry.index() <= newest->second.index) return;
  if (has_offers && entry.index() == newest->second.followed + 1) ++newest->second.followed;
  if (const std::optional<BlobOffers> offers = entry.offers()) {
    if (log_ && entry.index() + 1 < log_->next(source)) return;
    store_.note_offers(source, *offers);
    newest_offers_[source] = {entry.index(), entry.header().incarnation, entry.index()};
  } else if (has_offers && entry.header().incarnation != newest->second.incarnation) {
    store_.note_offers(source, {});
    newest_offers_.erase(newest);
  }
}

// A message may arrive just before the last of its bytes. The node then stays ready for as long as
// it would have without the message. One that is catching up was not fresh, and has no such time.
void LargeValues::set_due_time(const blobs::BlobId& id, const Entry& entry, Seq seq) {
  blobs::Blob* blob = store_.find(id);
  if (!quorum_ || !blob || blob->first_seq != seq || entry.index() + 1 < log_->next(id.source))
    return;
  if (const std::optional<Time> fresh = quorum_->fresh_as_of(id.source))
    blob->due_at = *fresh + kMaxReadyAge;
}

void LargeValues::note_value(Source source, const state::Value& value) {
  const std::optional<BlobRef> ref = BlobRef::decode(value.message.blob);
  if (!ref) return;
  const blobs::Blob::Key key{state::slot_of(value.message.topic, value.message.key), value.seq,
                             /*is_saved=*/!service_};
  note_message({source, *ref}, value.index, value.seq, key);
}

read::ValueAvailability LargeValues::find_value(const Entry& entry, Seq seq, const BlobRef& ref) {
  using enum read::ValueAvailability::Kind;
  const blobs::BlobId id{entry.source(), ref};
  const blobs::Blob* blob = store_.find(id);
  if ((!blob || !blob->is_named()) && !store_.is_gone_for_good(id.source, seq)) {
    note_message(id, entry.index(), seq, std::nullopt);
    blob = store_.find(id);
  }
  if (!blob || !blob->is_named()) return {kMissing, kNotKept};
  if (!blob->refusal.empty() && !blob->is_disk_full && !store_.may_soon_have_room(*blob))
    return {kMissing, blob->refusal};
  return {blob->phase == blobs::Blob::kStored ? kHere : kComing};
}

void LargeValues::make_room_for_start(Disk& log_disk, const LogLimits& limits) {
  if (store_.blobs().empty()) return;
  const auto last_seq = [this](Source source) {
    return shown_.contains(source) ? shown_.at(source).last.last_seq() : Seq();
  };
  DiskBudget::make_room_for_start(log_disk, limits, [&](uint64_t spare_bytes) {
    return store_.make_room_for_start(last_seq, spare_bytes);
  });
}

void LargeValues::start(Node& node, const Quorum& quorum, Time now) {
  node_ = &node;
  quorum_ = &quorum;
  store_.start(
      [this](Source source) {
        const auto& staged = log_->staged(source);
        return staged.empty() ? log_->delivered(source) : staged.back().entry->header().last_seq();
      },
      now);
  // A blob whose offer the log has lost waits for the same entries as would have ended that offer.
  for (const auto& [id, blob] : store_.blobs()) {
    if (!blob.is_lapsed || !shown_.contains(id.source)) continue;
    const Header& last = shown_.at(id.source).last;
    newest_offers_.try_emplace(id.source, Newest{last.index, last.incarnation, last.index});
  }
  service_.emplace(settings_, store_, disk_, static_cast<BlobHost&>(*this), node.links());
  budget_.set_allocator(service_->allocator());
  adopt(node);
}

void LargeValues::adopt(Node& node) {
  follow_limit();
  service_->adopt();
  if (std::exchange(own_source_, node.own_source()) == node.own_source()) return;
  outbox_.reset();
  if (!own_source_) return;
  outbox_.emplace(settings_, *own_source_, store_, *service_, disk_,
                  [&node](const BlobOffers& offers) { return node.offer_blobs(offers); });
  outbox_->gates().knows_state = [this, &node](const Digest& slot) {
    const auto& lacking = keeper_.lacking(*own_source_);
    return !node.is_recovering() && keeper_.table(*own_source_).is_proven() &&
           lacking.size() == lacking.count(slot);
  };
}

void LargeValues::follow_limit() {
  store_.set_max_state_bytes(
      std::max(settings_.max_state_value_bytes, settings_.most_state_value_bytes_ever));
}

void LargeValues::note_fence(Source source) {
  for (const auto& [id, blob] : store_.blobs()) {
    if (id.source == source && blob.is_named()) store_.find(id)->is_revoked = true;
  }
}

// The entry that has ended an offer may lie in a gap. A controller repeats the offers that stand,
// so the others can go. The wait lets the state come first, which may name the blob.
void LargeValues::end_offers_before_gaps(Time now) {
  for (auto next = newest_offers_.begin(); next != newest_offers_.end();) {
    const auto current = next++;
    auto& [source, newest] = *current;
    if (log_->next(source) <= newest.followed + 1) continue;
    newest.lapses_at = std::min(newest.lapses_at, now + blobs::kLeastRetention);
    if (now < newest.lapses_at || !log_->staged(source).empty() ||
        std::ranges::any_of(log_->holes(source), &Hole::is_open)) {
      continue;
    }
    store_.note_offers(source, {});
    newest_offers_.erase(current);
  }
}

Time LargeValues::step(Time now) {
  end_offers_before_gaps(now);
  if (!outbox_ || outbox_->is_idle()) return Time::max();
  // The word of a forced quorum must not be remembered for a retry.
  const bool is_forced = quorum_->size() < settings_.sentinel_quorum;
  const Seq settled = is_forced ? Seq() : quorum_->settled_seq(*own_source_);
  return outbox_->step({quorum_->size(), hears_quorum(now), settled}, now);
}

bool LargeValues::hears_quorum(Time now) const {
  return quorum_->heard_since(now - kFreshFor) >= quorum_->size();
}

Index LargeValues::first_unreached(Source source) const {
  Index first(UINT64_MAX);
  for (Port port; node_ && port.value < settings_.shape.links(); ++port) {
    const std::optional<Index> next = node_->neighbours_next(port, source);
    if (next && *next >= log_->floor(source)) first = std::min(first, *next);
  }
  return first;
}

// Any round's report may confirm any seq in its range, so that has no value which is not here.
SeqRange LargeValues::held_around(Source source, Seq seq) {
  // The store does not remember which of the messages up to its floor have lost their values.
  const Seq floor = store_.floor(source);
  if (seq > Seq() && seq <= floor && has_whole_message(source, seq)) return {seq, 1};

  const SeqRange logged = log_->held_around(source, seq);
  Seq before = std::max(logged.last - logged.count, floor);
  Seq last = logged.last;
  for (const blobs::BlobId& id : store_.pending()) {
    const blobs::Blob& blob = *store_.find(id);
    if (id.source != source || !(blob.is_lacking() || blob.is_suspect)) continue;
    if (seq == Seq() || blob.last_seq < seq || blob.first_seq == Seq()) {
      before = std::max(before, blob.last_seq);
    } else {
      last = std::min(last, blob.first_seq - 1);
    }
  }
  return {last, last - std::min(last, before)};
}

// False also while the entry is being read. The controller then asks again.
bool LargeValues::has_whole_message(Source source, Seq seq) {
  const Cursor cursor{source, seq};
  const EntryPtr entry = log_->try_read_next({&cursor, 1}).entry;
  if (!entry || seq < entry->header().first_seq || seq >= entry->header().next_seq()) return false;
  const auto place = static_cast<ptrdiff_t>(seq - entry->header().first_seq);
  const std::optional<BlobRef> ref =
      BlobRef::decode((*std::ranges::next(entry->messages().begin(), place)).blob);
  if (!ref) return true;
  const blobs::Blob* blob = store_.find({source, *ref});
  return blob && blob->is_named() && blob->phase == blobs::Blob::kStored && !blob->is_suspect;
}

std::optional<Index> LargeValues::first_lacking(Source source) const {
  std::optional<Index> first;
  for (const blobs::BlobId& id : store_.pending()) {
    const blobs::Blob& blob = store_.blobs().at(id);
    if (id.source == source && blob.is_lacking() && !blob.was_displaced)
      first = std::min(blob.first_index, first.value_or(blob.first_index));
  }
  return first;
}

// A controller that waited for a blob which is stalled, or has no room here, would save nothing.
std::optional<Seq> LargeValues::first_fetching(Source source) const {
  std::optional<Seq> first;
  const std::set<blobs::BlobId>& pending = store_.pending();
  for (auto id = pending.lower_bound({source}); id != pending.end() && id->source == source; ++id) {
    const blobs::Blob& blob = store_.blobs().at(*id);
    if (blob.was_displaced) continue;
    if (blob.is_stalled) return std::nullopt;
    if (!blob.is_lacking() || !blob.refusal.empty()) continue;
    for (const Seq seq : {blob.first_seq, blob.known_seq}) {
      if (seq > Seq() && (!first || seq < *first) && !has_trimmed(source, seq)) first = seq;
    }
  }
  return first;
}

std::multimap<Seq, blobs::BlobId> LargeValues::maybe_lacked() const {
  std::multimap<Seq, blobs::BlobId> values;
  for (const auto& [id, blob] : store_.blobs()) {
    if (own_source_ && blob.known_seq > Seq() &&
        (id.source == own_source_ || store_.is_young(blob)))
      values.emplace(blob.known_seq, id);
  }
  return values;
}

// A stalled blob does not count, or a compromised controller could keep every node from being
// ready.
void LargeValues::add_to(Status& status, Time now) const {
  std::set<Source> missed;
  std::set<Source> stalled;
  for (const blobs::BlobId& id : store_.pending()) {
    const blobs::Blob& blob = store_.blobs().at(id);
    if (blob.was_displaced) continue;  // The node has had it, and has missed nothing.
    if (blob.is_lacking() && now >= blob.due_at && blob.refusal.empty()) missed.insert(id.source);
    if (blob.is_stalled) stalled.insert(id.source);
  }
  for (const Source source : missed) {
    if (stalled.contains(source)) continue;
    status.worsen(State::kCatchingUp,
                  fmt::format("this node is fetching large values of source {}", source));
  }
}

bool LargeValues::has_trimmed(Source source, Seq seq) const {
  if (seq > log_->delivered(source) || std::ranges::any_of(log_->holes(source), &Hole::is_open))
    return false;
  const SeqRange held = log_->held_around(source, seq);
  return seq > held.last || held.last - seq >= held.count;
}

Seq LargeValues::newest_seq(Source source, const Digest& slot) const {
  const state::Rows& rows = keeper_.table(source).rows();
  const auto row = rows.find(slot);
  return row == rows.end() ? Seq() : row->second.seq;
}

bool LargeValues::has_whole_table(Source source, Seq seq) const {
  const state::Table& table = keeper_.table(source);
  return table.at() > Index() && table.is_proven() && log_->delivered(source) >= seq;
}

}  // namespace toruscast

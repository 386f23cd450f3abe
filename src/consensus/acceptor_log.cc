#include "consensus/acceptor_log.h"

#include <ranges>

#include "broadcast/approval_rules.h"
#include "wire/end_of_epoch.h"

namespace toruscast {

AcceptorLog::AcceptorLog(Context& context, Stream& stream)
    : store_(context.store),
      stream_(stream),
      source_(stream.source()),
      epoch_(context.settings.epoch),
      settings_(context.settings),
      attestor_(context.settings, stream.controller()) {
  // A version of the manifest or a new node key may begin another run in the same process.
  const Settings& settings = context.settings;
  const uint64_t run = uint64_t{settings.node_key_tag} << 31 | (settings.manifest - kFirstManifest);
  nonces_[attestor_.self().value] = (settings.nonce + 2 * run) | 1;  // 0 stands for none

  // A revocation has made the certificates of earlier generations void.
  const EntryId saved = store_.certified(source_);
  const StagedEntry* staged = find_staged(saved.index);
  if (staged &&
      generation_of(staged->entry->header().incarnation) == stream.controller().generation()) {
    note_committed(saved);
  }
  // A fence commits its chain as a certificate would. Some nodes may have delivered that far, so
  // the others must not wait for a successor.
  for (const ControllerKey& key : stream.controller().keys) {
    // planted: nobody-finishes-the-stream-up-to-its-fence
    if (!key.starts_after || key.starts_after->index < stream.next()) continue;
    highest_ = {*key.starts_after, {}};
    note_committed(*key.starts_after);
  }
  durably_committed_ = committed();
}

EntryId AcceptorLog::recovered() const {
  const StagedEntry* staged = find_staged(std::min(recovered_up_to_, report().index));
  return staged && !stream_.controller().is_void(*staged->entry) ? staged->entry->id() : EntryId();
}

void AcceptorLog::continue_after(const AcceptorLog& earlier) {
  vouches_from_ = earlier.vouches_from_;
  promised_at_ = earlier.promised_at_;
  staged_at_ = earlier.staged_at_;
}

Standing AcceptorLog::standing() const {
  if (store_.acceptor_state(source_).forgot) return has_caught_up_ ? kRefilling : kLostDisk;
  return has_caught_up_ ? kSound : kRestarted;
}

AcceptorReport AcceptorLog::report() const {
  EntryPtr last = store_.newest(source_);
  for (const StagedEntry& staged : store_.staged(source_) | std::views::reverse) {
    if (!staged.is_locked() || stream_.controller().is_void(*staged.entry)) continue;
    last = staged.entry;
    break;
  }
  const Incarnation bid = store_.acceptor_state(source_).bid;
  if (!last) return {.standing = standing(), .promised = promised(), .bid = bid};
  return {standing(), promised(), last->header().incarnation, last->index(), last->digest(), bid};
}

Incarnation AcceptorLog::promised() const {
  const EntryPtr last = tip();
  return std::max(store_.acceptor_state(source_).promised,
                  last ? last->header().incarnation : Incarnation{});
}

void AcceptorLog::record_promise(Incarnation incarnation, uint64_t nonce) {
  AcceptorState state = store_.acceptor_state(source_);
  state.promised = incarnation;
  state.nonce = nonce;
  store_.set_acceptor_state(source_, state);
  promised_at_ = store_.written();
}

void AcceptorLog::lower_promise(Incarnation incarnation) {
  record_promise(incarnation, /*nonce=*/0);
  if (vouches_from_) vouches_from_ = std::min(*vouches_from_, promised());
}

EntryPtr AcceptorLog::tip() const {
  for (const StagedEntry& staged : store_.staged(source_) | std::views::reverse) {
    if (!stream_.controller().is_void(*staged.entry)) return staged.entry;
  }
  return store_.newest(source_);
}

bool AcceptorLog::is_staged(const EntryId& entry) const {
  const StagedEntry* staged = find_staged(entry.index);
  return staged && staged->entry->digest() == entry.digest;
}

EntryPtr AcceptorLog::read(Index index) {
  const StagedEntry* staged = find_staged(index);
  const EntryPtr entry = staged ? staged->entry : store_.read(source_, index);
  return entry && !stream_.controller().is_void(*entry) ? entry : nullptr;
}

AcceptorLog::Stance AcceptorLog::stance(const EntryId& entry) {
  if (entry.index < stream_.next()) {
    const EntryPtr decided = store_.read(source_, entry.index);
    if (!decided || stream_.controller().is_void(*decided)) return Stance::kUnknown;
    return decided->digest() == entry.digest ? Stance::kAccepted : Stance::kDisowned;
  }
  if (abstains()) return Stance::kUnknown;
  const auto locks = locks_from(entry.index);
  // A thief of its former key may have vouched for the entry in its name.
  if (locks.empty() || locks.front()->id() != entry)
    return has_caught_up_ ? Stance::kDisowned : Stance::kUnknown;
  const bool is_vouched = find_staged(entry.index)->vouched && staged_at_ <= store_.durable() &&
                          locks.front()->header().incarnation >= *vouches_from_;
  return is_vouched ? Stance::kAccepted : Stance::kUnknown;
}

// The first entry after a skip follows nothing that this node holds. It cannot wait to be decided,
// since that may take this node's own vote.
//
// An entry of an earlier epoch was for other acceptors to commit, and comes only by the trees. And
// what follows the end of this epoch is for those of the next. The end of a later epoch would give
// a receipt that binds nobody in that epoch.
bool AcceptorLog::connects(const Entry& entry) const {
  const Controller& controller = stream_.controller();
  if (entry.header().first_seq <= controller.earlier_epoch_end || ended_epoch(entry) > epoch_)
    return false;
  const auto follows = [&](const Entry* before) {
    return entry.follows(before) && seq_after(before) > controller.earlier_epoch_end &&
           !controller.has_ended(epoch_, before) &&
           continues_approvals(entry, before, controller, settings_);
  };
  const EntryPtr newest = store_.newest(source_);
  if (entry.index() == stream_.next()) {
    const bool ends_gap = entry.index() > (newest ? newest->index() + 1 : Index(1));
    return ends_gap || follows(newest.get());
  }
  const StagedEntry* before = find_staged(entry.index() - 1);
  return before && follows(before->entry.get());
}

// The entries that a gap passes stay until a later one is decided, and no longer count as proposed.
// A compromised controller and one liar can cause gap after gap, and have nothing decided.
bool AcceptorLog::is_full() const {
  if (stream_.previous()) return false;
  size_t bytes = 0;
  for (const auto& [index, entry] : store_.leapt_over(source_)) bytes += entry->bytes().size();
  for (const StagedEntry& staged : store_.staged(source_)) {
    if (staged.entry->index() >= stream_.next()) break;
    bytes += staged.entry->bytes().size();
  }
  return bytes > kMaxProposedBytes;
}

std::vector<EntryPtr> AcceptorLog::locks_from(Index index) const {
  std::vector<EntryPtr> locks;
  for (const StagedEntry* staged; (staged = find_staged(index)); ++index) {
    const Incarnation incarnation = staged->entry->header().incarnation;
    if (staged->is_locked() && generation_of(incarnation) == stream_.controller().generation() &&
        (locks.empty() || locks.back()->header().incarnation != incarnation)) {
      locks.push_back(staged->entry);
    }
  }
  return locks;
}

std::vector<EntryPtr> AcceptorLog::last_accepted() const {
  std::vector<EntryPtr> last;
  if (EntryPtr newest = store_.newest(source_)) last.push_back(std::move(newest));
  for (const auto& [entry, vouched, inherited] : store_.staged(source_)) {
    if (!vouched) continue;
    if (!last.empty() && last.back()->header().incarnation == entry->header().incarnation)
      last.pop_back();
    last.push_back(entry);
  }
  return last;
}

void AcceptorLog::stage(StagedEntry staged) {
  if (has_stopped_vouching_ && staged.vouched) {
    if (is_staged(staged.entry->id()) && find_staged(staged.entry->index())->is_locked()) return;
    staged = {.entry = staged.entry, .inherited = true};
  }
  store_.stage(std::move(staged));
  staged_at_ = store_.written();
  if (highest_) note_committed(highest_->entry);
}

OwnedProofs AcceptorLog::learn(const Certificate& certificate) {
  const EntryId entry{certificate.index, certificate.digest};
  OwnedProofs proofs = attestor_.valid({entry}, certificate.proofs, nonces_);
  if (is_certificate(proofs)) {
    note_committed(entry);
    if (!highest_ || highest_->entry.index < entry.index) highest_ = {entry, proofs};
  }
  return proofs;
}

void AcceptorLog::note_committed(const EntryId& entry) {
  if (is_staged(entry) && (entry.index > certified_.index || !is_staged(certified_)))
    certified_ = entry;
}

// A certificate speaks for one chain, so it counts only while its own entry is still staged.
EntryId AcceptorLog::committed() const {
  if (certified_.index >= stream_.next() && is_staged(certified_) && find_staged(stream_.next()))
    return certified_;
  return stream_.previous() ? stream_.previous()->id() : EntryId{};
}

// Acceptors that have promised a later run of the controller cannot certify an older entry again.
// If that run dies, and they restart, only this record lets them vote for the entry.
void AcceptorLog::save_committed() {
  auto& unsynced = unsynced_commits_;
  const EntryId entry = committed();
  if (entry != (unsynced.empty() ? durably_committed_ : unsynced.back().second)) {
    if (entry.index >= stream_.next()) store_.set_certified(source_, entry);
    unsynced.emplace_back(store_.written(), entry);
  }
  for (; !unsynced.empty() && unsynced.front().first <= store_.durable(); unsynced.pop_front())
    durably_committed_ = unsynced.front().second;
}

bool AcceptorLog::cast_votes() {
  bool any = false;
  const Index last = committed().index;
  stream_.set_committed(last);
  for (Index index = stream_.next(); index <= last; ++index) {
    if (stream_.has_voted(index)) continue;
    if (!stream_.vote(*find_staged(index)->entry)) break;
    any = true;
  }
  return any;
}

}  // namespace toruscast

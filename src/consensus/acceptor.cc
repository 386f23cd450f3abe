// How an acceptor follows a controller that leads.
#include "consensus/acceptor.h"

#include <algorithm>

namespace toruscast {
namespace {

// The controller waits for `committed`, and hears of it at once. The rest of Progress only frees
// room, so it waits until it has moved by this many entries, or for this long.
constexpr uint64_t kProgressEntries = 8;
constexpr Duration kProgressDelay = 200ms;
// Locked is repeated, because a liar's queries may have crowded out this node's.
constexpr Duration kLockedInterval = 500ms;
// A liar can change its nonce at will, and each change has this node repeat a statement.
constexpr Duration kRestateInterval = 50ms;
// After a certificate that did not hold, it asks for every proof for this long. So a liar's false
// proofs cost one more round trip only this often.
constexpr Duration kDistrustOfProofs = 10s;

}  // namespace

Acceptor::Acceptor(Context& context, Stream& stream, Port port)
    : context_(context),
      store_(context.store),
      stream_(stream),
      source_(stream.source()),
      port_(port),
      node_key_tag_(context.settings.node_key_tag),
      log_(context, stream),
      termination_(context, stream, log_),
      poll_(context, stream, log_),
      catch_up_(context, stream, log_, poll_),
      requests_(RateLimit::per_second(kRequestsPerS, kRequestBurst)),
      queries_(RateLimit::per_second(kMaxLinks * kQueriesPerS, kMaxLinks * kQueryBurst)) {
  // An earlier run may have told the sentinels where it stopped.
  if (stream.controller().state == ControllerState::kStopping) stop_voting_at_ = Time::min();
}

// A thief of the old key may have vouched in this node's name, and forged certificates to it. So a
// new run takes back the votes and catches up, as after a restart. But it goes on vouching, since
// it has either forgotten nothing or is one of the faults anyway.
std::unique_ptr<Acceptor> Acceptor::adopt(std::unique_ptr<Acceptor> old) {
  Context& context = old->context_;
  if (old->stream_.controller().state == ControllerState::kStopping) {
    // One that is catching up may be on an old disk, and may have stopped already on a newer one.
    const Duration drain = old->log_.standing() == kSound ? kRevokedDrainTime : Duration();
    old->stop_voting_at_ = std::min(old->stop_voting_at_, context.now + drain);
  }
  // planted: a-new-node-key-begins-no-new-run
  if (old->node_key_tag_ == context.settings.node_key_tag) return old;

  old->stream_.own_trees().withdraw_votes();
  old->stream_.stir();
  auto next = std::make_unique<Acceptor>(context, old->stream_, old->port_);
  next->log_.continue_after(old->log_);
  next->stop_voting_at_ = old->stop_voting_at_;
  next->candidate_ = std::move(old->candidate_);
  next->leader_ = std::move(old->leader_);
  next->has_followed_ = next->leader_.has_value();
  if (next->leader_) next->leader_->released.clear();
  return next;
}

bool Acceptor::cast_votes() {
  if (context_.has_come(stop_voting_at_)) {
    stream_.own_trees().stop_voting();
    log_.stop_vouching();
    if (!committed_at_stop_) committed_at_stop_ = log_.committed();
  }
  return log_.cast_votes();
}

// Votes do not wait for the disk, so those of earlier runs are known only by what catching up
// found.
std::optional<StopPosition> Acceptor::position() const {
  if (!log_.is_chain_durable()) return std::nullopt;
  const EntryPtr newest = store_.newest(source_);
  StopPosition position{
      .has_caught_up = log_.standing() == kSound,
      .has_kept_disk = !has_forgotten(log_.standing()),
      .logged = newest && !stream_.controller().is_void(*newest) ? newest->id() : EntryId(),
      .next = stream_.next()};
  position.voted_up_to = std::ranges::max(
      {position.logged, *committed_at_stop_, stream_.own_trees().last_vote(), log_.recovered()}, {},
      &EntryId::index);
  const Index last_lock = std::min(log_.report().index, position.next + (kMaxProposedEntries - 1));
  for (Index index = position.next; index <= last_lock && log_.find_staged(index); ++index)
    position.locked.push_back(log_.find_staged(index)->entry->digest());
  return position;
}

void Acceptor::link_down() {
  candidate_ = {};
  leader_.reset();
}

// Proposals come in order, and leave out only what this node has decided. So they are never staged
// further than kMaxProposedEntries past its log, however often the controller connects anew.
void Acceptor::receive(const Accept& accept) {
  if (!leader_) return;
  drop_decided_proposals();
  EntryPtr entry = leader_->sent_garbage ? nullptr : Entry::decode_copy(accept.entry);
  // The level of its version may be unknown as yet, and is judged when the entry is staged.
  const bool is_malformed = !entry || !entry->is_within_room(/*is_at_third_level=*/true);
  const bool is_unwanted =
      is_malformed || entry->source() != source_ || entry->index() <= leader_->last_proposed ||
      entry->index() > std::max(leader_->last_proposed + 1, stream_.next()) ||
      entry->header().incarnation > leader_->lead.incarnation ||
      stream_.controller().is_void(*entry) || leader_->proposals.size() >= kMaxProposedEntries ||
      leader_->proposal_bytes + entry->bytes().size() > kMaxProposedBytes;
  // Finding these two flaws takes a pass over the whole entry, so a connection gets only one.
  leader_->sent_garbage = is_malformed || (!is_unwanted && !entry->body_matches());
  if (is_unwanted || leader_->sent_garbage) {
    ++context_.port_status[port_.value].bad_frames;
    return;
  }
  termination_.note_proposal();
  leader_->last_proposed = entry->index();
  leader_->proposal_bytes += entry->bytes().size();
  leader_->proposals.push_back(std::move(entry));
}

// The controller cannot check the proofs that it carries, so a false one is not its bad frame.
void Acceptor::receive(const Certificate& certificate) {
  if (leader_) leader_->last_certificate = std::max(leader_->last_certificate, certificate.index);
  const auto& known = log_.highest();
  if (known && known->entry == EntryId{certificate.index, certificate.digest}) return;
  if (!log_.is_certificate(log_.learn(certificate)) && leader_)
    leader_->wants_all_proofs_until = context_.now + kDistrustOfProofs;
}

void Acceptor::receive(const Query& query) {
  if (!leader_) return;
  leader_->queries.push_back({query.index, query.digest});
  if (leader_->queries.size() > kMaxQueries) leader_->queries.pop_front();
}

// Statements made in the lock's own incarnation prove nothing: their authors may have vouched
// since. A Release may have fewer authors than a majority, and one that restarts may then poll none
// of the others. So the reader stands in for them: it has their promise, and knows their runs.
void Acceptor::receive(const Release& release) {
  const EntryId entry{release.index, release.digest};
  if (!leader_ || leader_->lock != entry || release.promised > log_.promised()) return;
  const Attestor& attestor = log_.attestor();
  const StagedEntry* locked = log_.find_staged(entry.index);
  // planted: release-from-the-same-incarnation
  if (locked && release.promised > locked->entry->header().incarnation &&
      attestor.is_release(attestor.valid({entry, release.promised}, release.proofs, log_.nonces()),
                          log_.nonces())) {
    leader_->released.push_back(*std::exchange(leader_->lock, {}));
  }
}

void Acceptor::receive(Port via, const Detour& detour) {
  if (is_frame<Poll>(detour.frame)) return poll_.receive(via, detour);
  if (const std::optional<Fetched> fetched = termination_.receive(via, detour))
    catch_up_.receive(*fetched);
}

std::optional<std::string> Acceptor::obstacle() const {
  return log_.standing() == kSound ? std::nullopt : std::optional(catch_up_.obstacle());
}

Time Acceptor::catch_up() {
  const bool had_caught_up = log_.has_caught_up();
  const Time wake = catch_up_.step(leader_ ? &leader_->lead : nullptr);
  poll_at_ = poll_.step(catch_up_.wants_answers());
  if (leader_ && leader_->lead.incarnation < store_.acceptor_state(source_).promised) {
    // It has inherited a promise to a later incarnation, so it refuses this leader after all.
    receive(Lead(std::exchange(leader_, {})->lead));
  }
  // It can now vouch for the entries that it has only inherited.
  if (!had_caught_up && log_.has_caught_up()) {
    if (leader_) {
      leader_->staged = 0;
    } else {
      // planted: inherited-locks-wait-for-a-statement
      termination_.vouch_for_inherited();
    }
  }
  drop_unfounded_promise();
  return std::min(wake, poll_at_);
}

Time Acceptor::step() {
  log_.save_committed();
  const Time catch_up_at = catch_up();
  leader_ ? follow_leader() : serve_candidate();
  send_fetched();
  const bool voted = cast_votes();
  const Time wake = std::min(catch_up_at, termination_.step(leader_.has_value()));
  // Where turns are long, the votes leave at once. The note that an entry is committed then waits
  // for the next usual commit, since the sentinels' acks take longer still.
  if (voted && context_.has_long_turns) context_.urgency.to_write.set();
  const bool owes_note = !context_.has_long_turns && log_.durably_committed() != log_.committed();
  if (leader_ && (!leader_->unsynced.empty() || owes_note)) context_.urgency.disk = true;
  return voted ? context_.now : wake;
}

Time Acceptor::idle_until() const {
  if (!leader_ || catch_up_.wants_answers() || leader_->listed != log_.nonces() ||
      !leader_->proposals.empty() || !leader_->unsynced.empty() || !leader_->queries.empty() ||
      leader_->lock || candidate_.fetch || !context_.can_send(port_) ||
      store_.durable_next(source_) != stream_.next() ||
      log_.durably_committed() != log_.committed() ||
      (log_.highest() && log_.highest()->entry.index >= stream_.next())) {
    return Time::min();
  }
  const Time progress_at = leader_->told_at + kProgressDelay;
  return std::min({poll_at_, termination_.idle_until(),
                   progress_at > context_.now ? progress_at : Time::max()});
}

void Acceptor::drop_decided_proposals() {
  auto& proposals = leader_->proposals;
  for (; !proposals.empty() && proposals.front()->index() < stream_.next(); proposals.pop_front()) {
    leader_->proposal_bytes -= proposals.front()->bytes().size();
    leader_->staged -= leader_->staged > 0;
    leader_->lock.reset();
  }
}

void Acceptor::follow_leader() {
  drop_decided_proposals();
  auto& proposals = leader_->proposals;
  while (leader_->staged < proposals.size() && try_to_stage(proposals[leader_->staged]))
    ++leader_->staged;

  send_accepted();
  send_progress();
  answer_queries();
  if (leader_->lock && context_.now >= leader_->lock_due && context_.can_send(port_)) {
    context_.links.send(port_, Locked{leader_->lock->index, leader_->lock->digest});
    leader_->lock_due = context_.now + kLockedInterval;
  }
}

// False if the entry must wait: for the trees to decide those before it, for a Release, for the
// disk, for room, or for the source's rate.
bool Acceptor::try_to_stage(EntryPtr& entry) {
  if (!log_.connects(*entry) || stream_.controller().is_revocation_queued) return false;

  // Statements about an entry from two incarnations could add up to a certificate that no later
  // recovery is bound to find. So an older entry is staged, but nothing is said of it.
  // planted: old-incarnation-vouched-for
  const bool vouched = entry->header().incarnation == leader_->lead.incarnation && !log_.abstains();
  const StagedEntry* held = log_.find_staged(entry->index());
  if (held && held->entry->digest() == entry->digest()) {
    entry = held->entry;  // to keep it in memory only once
    if (vouched ? !held->vouched : log_.abstains() && !held->is_locked()) {
      if (store_.congested(source_)) return false;
      log_.stage({entry, vouched, /*inherited=*/!vouched});
    }
    // planted: neighbours-enforce-no-rate
    // planted: lock-dropped-without-a-release
  } else if (is_locked_against(*entry) || store_.congested(source_) || log_.is_full() ||
             !stream_.within_rate() || !check_proposal(*entry)) {
    return false;
  } else {
    // planted: relay-before-staging
    stream_.charge(*entry);
    log_.stage({entry, vouched, /*inherited=*/log_.abstains()});
  }
  if (vouched) leader_->unsynced.push_back({store_.written(), entry->id()});
  // A controller that reads no answers must not fill the memory. The oldest are long decided.
  if (leader_->unsynced.size() > kMaxProposedEntries) leader_->unsynced.pop_front();
  return true;
}

// Other nodes may take a MAC in place of the signature. Without this check, a lying controller
// could have an entry delivered where its MACs arrive, and refused everywhere else. And an entry
// with a topic that the nodes refuse would be acknowledged, and then stop the stream for good.
bool Acceptor::check_proposal(const Entry& entry) {
  // planted: acceptors-check-no-signature
  if (leader_->is_refused) return false;
  const Validity validity = validator_.check(entry);
  if (validity == Validity::kValid) return true;
  if (validity == Validity::kUnknownVersion) return false;
  leader_->is_refused = true;
  stream_.raise_alarm(
      fmt::format("the controller proposed entry {}, but {}", entry.index(), describe(validity)));
  return false;
}

bool Acceptor::is_locked_against(const Entry& entry) {
  for (const EntryPtr& lock : log_.locks_from(entry.index())) {
    if (std::ranges::count(leader_->released, lock->id()) > 0) continue;
    if (leader_->lock == lock->id()) return true;
    leader_->lock = lock->id();
    leader_->lock_due = context_.now;
    if (lock->header().incarnation == leader_->lead.incarnation) {
      stream_.report_equivocation(*lock);
    }
    return true;
  }
  return false;
}

// The trees may decide an entry before this node has staged it, and the others may still need its
// word. When a peer restarts, it says its last word again with that peer's new nonce. That is
// enough, since one certificate commits all the entries before it.
void Acceptor::send_accepted() {
  const auto say = [this](const EntryId& entry) {
    leader_->answered = entry;
    leader_->listed = log_.nonces();
    if (entry.index > log_.committed().index) context_.urgency.to_write.set(port_.value);
    context_.links.send(port_, Accepted{entry.index, entry.digest, log_.attest({entry})});
  };
  auto& unsynced = leader_->unsynced;
  // planted: accepted-before-the-sync
  for (; !unsynced.empty() && unsynced.front().lsn <= store_.durable(); unsynced.pop_front()) {
    if (!context_.can_send(port_)) return;
    // planted: vote-before-the-certificate
    const EntryId& entry = unsynced.front().entry;
    if (entry.index > leader_->answered.index && log_.is_staged(entry)) say(entry);
  }
  if (!context_.can_send(port_)) return;
  const EntryPtr newest = store_.newest(source_);
  if (newest && newest->index() > leader_->answered.index) say(newest->id());
  if (leader_->listed == log_.nonces() || !context_.has_come(leader_->restate_at)) return;
  leader_->restate_at = context_.now + kRestateInterval;
  leader_->listed = log_.nonces();
  const EntryId last = leader_->answered;
  if (log_.is_staged(last) || (newest && newest->id() == last)) say(last);
}

// The controller logs what is committed, and acknowledges only what this node would still hold, and
// know to be committed, after a power cut.
void Acceptor::send_progress() {
  const EntryId committed = log_.committed();
  const Entry* proposal = leader_->proposals.empty() ? nullptr : leader_->proposals.front().get();
  Progress progress{
      .committed = committed.index,
      .digest = committed.digest,
      .decided = stream_.next() - 1,
      .delivered = store_.durable_next(source_) - 1,
      .diverged = stream_.is_contradicted() ||
                  (proposal && stream_.previous() && !proposal->follows(stream_.previous().get())),
      .unsynced = committed.index - std::min(committed.index, log_.durably_committed().index),
      .wants_all_proofs = leader_->last_certificate > committed.index ||
                          context_.now < leader_->wants_all_proofs_until};

  if (std::optional<Progress>& told = leader_->told) {
    const bool urgent =
        progress.committed != told->committed || progress.unsynced != told->unsynced ||
        progress.wants_all_proofs != told->wants_all_proofs ||
        progress.diverged != told->diverged || told->delivered < leader_->lead.head ||
        progress.decided >= told->decided + kProgressEntries ||
        progress.delivered >= told->delivered + kProgressEntries;
    if (progress.fields() == told->fields() ||
        (!urgent && context_.now < leader_->told_at + kProgressDelay))
      return;
  }
  if (!context_.can_send(port_)) return;
  context_.links.send(port_, progress);
  leader_->told = progress;
  leader_->told_at = context_.now;
}

void Acceptor::answer_queries() {
  auto& queries = leader_->queries;
  for (; !queries.empty() && leader_->promised_at <= store_.durable(); queries.pop_front()) {
    const EntryId& entry = queries.front();
    if (!context_.can_send(port_) || !context_.can_afford(queries_) ||
        !context_.may_read_for(port_, source_, entry.index)) {
      return;
    }
    queries_.spend(1, context_.now);
    context_.reads[port_.value].spend(kMaxEntryBytes);  // stance() may read the entry
    if (log_.stance(entry) != AcceptorLog::Stance::kDisowned) continue;
    const Incarnation promised = leader_->lead.incarnation;
    context_.links.send(
        port_, Disowned{promised, entry.index, entry.digest, log_.attest({entry, promised})});
  }
}

}  // namespace toruscast

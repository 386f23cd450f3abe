#include "consensus/replicator.h"

#include <functional>

#include "broadcast/claims.h"

namespace toruscast {
namespace {

// The neighbours count as slow while a proposal has been unsettled for this long, and for twice
// a round trip across the torus: beside two faults, their trees may lead all the way round it.
constexpr Duration kSlowToSettle = 100ms;
// An acceptor is named as slow once it lacks a proposal that is between one and two of these old.
constexpr Duration kSlowToDeliver = 1s;
// An acceptor that keeps changing its proof has the certificate sent again only so often.
constexpr Duration kRemindInterval = 50ms;
// Each start that fails leaves its closing entry, and the acceptors' window has room for only so
// many. After this many, a start adds its own only once a majority have shown that they stage.
constexpr size_t kManyClosingEntries = 64;
constexpr Duration kAskForTailInterval = 200ms;

Index committed_on_disk(const Progress& progress) {
  const uint64_t unsynced = std::min(progress.unsynced, progress.committed.value);
  return std::max(progress.committed - unsynced, progress.delivered);
}

}  // namespace

// It cannot check a proof. It takes one for each connection, so a liar cannot have it send them all
// again and again.
void Replicator::Collection::add(Port author, ByteSpan proof) {
  if (!proofs[author.value].empty() || proof.empty() || proof.size() > kMaxProofBytes) return;
  proofs[author.value].assign(proof.begin(), proof.end());
  unsent.set();
}

Replicator::Replicator(Context& context, Stream& stream, Incarnation incarnation)
    : Flow(stream.controller().weight),
      context_(context),
      stream_(stream),
      incarnation_(incarnation),
      followers_(context.ports.size()),
      queries_(context.ports.size(), RateLimit::per_second(kQueriesPerS, kQueryBurst)) {}

void Replicator::propose(EntryPtr entry) {
  if (const Header& header = entry->header(); header.incarnation < incarnation_) {
    empty_in_tail_ += header.count == 0;
    if (empty_in_tail_ >= kManyClosingEntries) unstaged_tail_ = entry->id();
  }
  proposal_bytes_ += entry->bytes().size();
  proposals_.push_back({std::move(entry), context_.now});
  if (has_room_for_trimmed()) return;
  while (trimmed_.links().size() > 1 && !has_room_for_trimmed())
    trimmed_.drop_below(trimmed_.lowest()->index() + 1);
  fetcher_.reset();
}

// Trimmed entries are of use only if an acceptor can stage both them and the proposals after them.
bool Replicator::has_room_for_trimmed() const {
  const size_t not_trimmed = trimmed_.empty() ? 0 : trimmed_.top()->bytes().size();
  return trimmed_.bytes() - not_trimmed + proposal_bytes_ <= kMaxProposedBytes;
}

Replicator::Proposal* Replicator::find(Index index) {
  const uint64_t place = index - proposals_.front().entry->index();
  return place < proposals_.size() ? &proposals_[place] : nullptr;
}

// The acceptor will say everything again, and may have forgotten all that it was told.
void Replicator::link_down(Port port) {
  followers_[port.value] = {};
  fetcher_.reset(port);
  for (Proposal& proposal : proposals_) {
    proposal.accepted.proofs[port.value].clear();
    proposal.accepted.unsent.set(port.value);
  }
  for (Follower& follower : followers_) {
    if (!follower.lock) continue;
    follower.lock->disowned.proofs[port.value].clear();
    follower.lock->unasked.set(port.value);
  }
}

void Replicator::receive(Port port, const Accepted& accepted) {
  Proposal* proposal = find(accepted.index);
  if (!proposal || proposal->entry->digest() != accepted.digest) return;
  Follower& follower = followers_[port.value];
  if (accepted.index == follower.accepted && accepted.proof.size() <= kMaxProofBytes) {
    proposal->accepted.proofs[port.value].assign(accepted.proof.begin(), accepted.proof.end());
    follower.has_restated = true;
  }
  proposal->accepted.add(port, accepted.proof);
  follower.accepted = std::max(follower.accepted, accepted.index);
  std::optional<Lock>& lock = follower.lock;
  if (lock && proposal->entry->header().incarnation == incarnation_) lock.reset();
}

void Replicator::receive(Port port, const Progress& progress) {
  Follower& follower = followers_[port.value];
  follower.progress = progress;
  const Proposal* proposal = find(progress.committed);
  follower.progress->diverged |=
      progress.committed > head() || (proposal && proposal->entry->digest() != progress.digest);
  if (follower.progress->diverged) return;

  // The digest vouches for nothing past `committed`.
  follower.progress->delivered = std::min(progress.delivered, progress.committed);
  stream_.relay().child(port).set_held(progress.committed);
  const Index next = std::min(progress.decided, head()) + 1;
  for (auto& sizes = follower.unanswered; !sizes.empty() && follower.cursor - sizes.size() < next;
       sizes.pop_front()) {
    follower.unanswered_bytes -= sizes.front();
  }
  follower.cursor = std::max(follower.cursor, next);
}

void Replicator::receive(Port port, const Locked& locked) {
  followers_[port.value].lock = Lock{{locked.index, locked.digest}, std::bitset<kMaxLinks>().set()};
}

void Replicator::receive(Port port, const Disowned& disowned) {
  for (Follower& follower : followers_) {
    if (follower.lock && follower.lock->entry == EntryId{disowned.index, disowned.digest} &&
        disowned.promised == incarnation_) {
      follower.lock->disowned.add(port, disowned.proof);
    }
  }
}

void Replicator::receive(Port port, const Fetched& fetched) {
  if (const EntryPtr shown = unstaged_tail_ ? Entry::decode_copy(fetched.entry) : nullptr)
    followers_[port.value].has_shown_tail |= shown->id() == unstaged_tail_;
  if (trimmed_.empty() || !has_room_for_trimmed()) return;
  if (EntryPtr entry = trimmed_.verify(fetched.entry)) {
    trimmed_.add(std::move(entry));
    fetcher_.reset();
  }
}

Index Replicator::reached_by_majority(auto field) const {
  Claims<Index> claims;
  for (const Follower& follower : followers_) {
    if (follower.progress && !follower.progress->diverged)
      claims.add(std::invoke(field, *follower.progress));
  }
  return claims.reached_by(context_.settings.shape.majority());
}

Index Replicator::committed() const { return reached_by_majority(&Progress::committed); }

Index Replicator::settled() const { return reached_by_majority(&Progress::delivered); }

bool Replicator::has_room_for(size_t entries, size_t bytes) const {
  const Duration usual = std::max(kSlowToSettle, 2 * context_.round_trips.across());
  const bool is_slow = context_.now > proposals_.front().proposed_at + usual;
  const size_t most_bytes = is_slow ? kUsualUnsettledBytes : kMaxUnsettledBytes;
  return proposals_.size() + entries < kWindowEntries && proposal_bytes_ + bytes <= most_bytes;
}

PortSet Replicator::awaited() const {
  PortSet ports;
  const OwnedProofs& proofs = proposals_.back().accepted.proofs;
  if (count(proofs) >= context_.settings.shape.majority() || committed() >= head()) return ports;
  for (Port port : context_.ports) ports[port.value] = proofs[port.value].empty();
  return ports;
}

bool Replicator::is_forked() const {
  const auto diverged = [](const Follower& follower) {
    return follower.progress && follower.progress->diverged;
  };
  return size_t(std::ranges::count_if(followers_, diverged)) > context_.settings.fault_budget;
}

std::vector<NodeId> Replicator::locked() const {
  std::vector<NodeId> nodes;
  for (Port port : context_.ports) {
    if (followers_[port.value].lock)
      nodes.push_back(context_.settings.shape.neighbour(context_.settings.self, port));
  }
  return nodes;
}

// What they have delivered would not tell: all may be waiting for the tree of the slow one.
std::vector<NodeId> Replicator::slow() const {
  std::vector<NodeId> nodes;
  for (Port port : context_.ports) {
    const Follower& follower = followers_[port.value];
    const Index committed = is_followed_by(port) ? follower.progress->committed : Index();
    if (std::max(follower.accepted, committed) < overdue_)
      nodes.push_back(context_.settings.shape.neighbour(context_.settings.self, port));
  }
  return nodes;
}

void Replicator::step() {
  if (context_.now >= marked_at_ + kSlowToDeliver) {
    overdue_ = std::exchange(marked_, head());
    marked_at_ = context_.now;
  }
  if (const Proposal* proposal = find(reached_by_majority(committed_on_disk)))
    durably_committed_ = std::max(durably_committed_, proposal->entry->header().last_seq());
  const Index done = std::min(settled(), stream_.next() - 1);
  for (; proposals_.size() > 1 && proposals_.front().entry->index() <= done;
       proposals_.pop_front()) {
    proposal_bytes_ -= proposals_.front().entry->bytes().size();
  }
  for (Port port : context_.ports) {
    if (context_.can_send(port) && stream_.is_shared_with(port) &&
        !std::exchange(followers_[port.value].told, true)) {
      context_.links.send(port, Lead{incarnation_, head()});
    }
  }
  if (unstaged_tail_) ask_for_tail();
  for (Port port : context_.ports) pass_on_restated(port);
  for (Port port : context_.ports) {
    send_certificates(port);
    resolve_lock(port);
  }
}

// An acceptor says nothing when it stages an older entry, but it answers a Fetch for it.
void Replicator::ask_for_tail() {
  const Index last = unstaged_tail_->index;
  const auto has_tail = [last](const Follower& follower) {
    return follower.has_shown_tail || (follower.progress && follower.progress->decided >= last);
  };
  if (size_t(std::ranges::count_if(followers_, has_tail)) >= context_.settings.shape.majority())
    return unstaged_tail_.reset();
  if (!context_.has_come(ask_for_tail_at_)) return;
  ask_for_tail_at_ = context_.now + kAskForTailInterval;
  for (Port port : context_.ports) {
    Follower& follower = followers_[port.value];
    if (has_tail(follower) || follower.cursor <= last || !context_.can_send(port)) continue;
    context_.links.send(port, Fetch{last, last});
    fetcher_.reset(port);  // this may take the place of a Fetch for a trimmed entry
  }
}

void Replicator::pass_on_restated(Port port) {
  Follower& follower = followers_[port.value];
  if (!follower.has_restated || !context_.has_come(restate_at_[port.value])) return;
  follower.has_restated = false;
  restate_at_[port.value] = context_.now + kRemindInterval;
  if (Proposal* proposal = find(follower.accepted)) proposal->accepted.unsent.set();
}

// Some of the proofs may be false, so an acceptor can have them again whenever there are more.
bool Replicator::is_ready_for(Collection& collection, size_t quorum, Port port) {
  if (!collection.unsent[port.value] || count(collection.proofs) < quorum ||
      !context_.can_send(port))
    return false;
  collection.unsent.reset(port.value);
  return true;
}

// An acceptor that has decided the last entry gets its certificate all the same. It may have to
// pass it on, if this controller dies.
void Replicator::send_certificates(Port port) {
  Follower& follower = followers_[port.value];
  if (!follower.progress) return;
  const Index first = std::clamp(std::min(follower.progress->committed, head()) + 1,
                                 proposals_.front().entry->index(), head());
  for (Index index = first; index < follower.cursor; ++index) {
    auto& [entry, proposed_at, accepted] = *find(index);
    if (index <= follower.certified && !follower.progress->wants_all_proofs) continue;
    // planted: acknowledged-when-three-have-staged
    if (is_ready_for(accepted, context_.settings.shape.majority(), port)) {
      context_.links.send(port, Certificate{index, entry->digest(), views(accepted.proofs)});
      // Only the first is waited for, unless a proof is false.
      if (index > follower.certified) context_.urgency.to_write.set(port.value);
      follower.certified = std::max(follower.certified, index);
    }
  }
}

void Replicator::resolve_lock(Port port) {
  std::optional<Lock>& lock = followers_[port.value].lock;
  if (!lock) return;
  const auto& [index, digest] = lock->entry;
  for (Port other : context_.ports) {
    if (!lock->unasked[other.value] || !followers_[other.value].told || !context_.can_send(other) ||
        !context_.can_afford(queries_[port.value])) {
      continue;
    }
    queries_[port.value].spend(1, context_.now);
    context_.links.send(other, Query{index, digest});
    lock->unasked.reset(other.value);
  }
  if (is_ready_for(lock->disowned, context_.settings.release_quorum(), port)) {
    context_.links.send(port, Release{incarnation_, index, digest, views(lock->disowned.proofs)});
  }
}

// Null if the entry is not at hand yet. A proposal is in memory and goes out once on a connection,
// so it costs the acceptor nothing of its read budget.
EntryPtr Replicator::read_for(Port port, Index index) {
  if (const Proposal* proposal = find(index)) return proposal->entry;
  // planted: trimmed-entries-never-proposed
  if (const Index floor = context_.store.floor(stream_.source()); index < floor)
    return fetch_trimmed(port, index, floor);
  // The backfill cannot begin before the entry at the end of a leap is decided, and that may take
  // this acceptor's word.
  const std::vector<Hole>& holes = context_.store.holes(stream_.source());
  if (!holes.empty() && holes.back().to == stream_.next() && holes.back().from <= index &&
      index < stream_.next()) {
    return fetch_trimmed(port, index, stream_.next());
  }
  if (!context_.may_read_for(port, stream_.source(), index)) return nullptr;
  return context_.charge_read(port, context_.store.read(stream_.source(), index));
}

// Retention may take an entry that is acknowledged, and that no node has decided yet. After a power
// cut and one lost disk, too few acceptors hold it to go on without this controller. So it fetches
// the entry back from them, going down one by one from `end`, the next that it still has.
EntryPtr Replicator::fetch_trimmed(Port asker, Index index, Index end) {
  if (trimmed_.empty() || trimmed_.top()->index() < index) {
    const EntryPtr first = read_for(asker, end);
    if (!first) return nullptr;
    trimmed_ = ChainWalk(first);
    fetcher_.reset();
  }
  if (trimmed_.has_reached(index)) return trimmed_.find(index);

  // While the log is congested, entries that have left `proposals_` may still be in memory.
  if (!has_room_for_trimmed() || context_.store.congested(stream_.source())) return nullptr;
  const Index wanted = trimmed_.wanted().index;
  for (Port port : context_.ports) {
    if (context_.can_send(port) && fetcher_.ask(port, wanted, context_.now))
      context_.links.send(port, Fetch{wanted, wanted});
  }
  return nullptr;
}

// An acceptor that is far behind catches up by ordinary copies, like any node. One that is near
// gets even the entries that are already in the log whole, since its word may be needed for what
// follows them.
bool Replicator::has_next(Port port) const {
  const Follower& follower = followers_[port.value];
  if (!follower.progress || follower.progress->diverged || follower.cursor > head()) return false;
  if (unstaged_tail_ && follower.cursor > unstaged_tail_->index) return false;
  // The acceptor is pulling that entry from the others by now, and would get it twice.
  if (stream_.is_pulled() && follower.cursor <= settled()) return false;
  const Index next = follower.cursor - follower.unanswered.size();
  // Behind what is settled, the others' trees bring it on. So it need not hold much of that whole.
  const size_t window_bytes =
      next > settled() ? kMaxProposedBytes
                       : std::min(kMaxProposedBytes, proposal_bytes_ + kMaxSettledProposalBytes);
  return next + kMaxProposedEntries > std::max(follower.cursor, stream_.next()) &&
         follower.unanswered_bytes + kMaxEntryBytes <= window_bytes;
}

bool Replicator::send_next(Port port) {
  Follower& follower = followers_[port.value];
  const EntryPtr entry = has_next(port) ? read_for(port, follower.cursor) : nullptr;
  if (!entry) return false;
  context_.links.send(port, Accept{entry->bytes()});
  context_.urgency.to_write.set(port.value);
  follower.unanswered_bytes += follower.unanswered.emplace_back(entry->bytes().size());
  ++follower.cursor;
  return true;
}

}  // namespace toruscast

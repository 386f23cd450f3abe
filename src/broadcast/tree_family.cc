#include "broadcast/tree_family.h"

#include <numeric>

namespace toruscast {
namespace {

// A parent hears of its child's window at the latest when that has moved by so many entries.
constexpr uint64_t kMostUnreportedEntries = kWindowEntries / 4;

// A neighbour that declines shards, or whose link is slow, has no room for frames that it can do
// without.
bool keeps_up(Port port, const ChildProgress& child, const Context& context) {
  const RoundTrips& times = context.round_trips;
  return child.wants_shards() && context.links.credit(port).has_credit() &&
         times.delay(port) <= 2 * times.round_trip() + LinkCredit::kTargetQueueing;
}

}  // namespace

TreeFamily::TreeFamily(Context& context, Source source, Family family, NodeId root,
                       size_t lane_bytes)
    : context_(context),
      source_(source),
      id_(family),
      routes_(routes_at(context.settings.shape, root, context.settings.self)),
      tally_(context.ports.size(), lane_bytes, context.store.next(source), context.shards,
             family == kOwnFamily ? Tally::kFixedBytes : 0),
      relay_(context, source, family, root, routes_) {}

void TreeFamily::set_open(Port port, bool open) {
  Parent& parent = parents_[port.value];
  if (!std::exchange(parent.open, open) || open) return;
  tally_.clear(routes_.in[port.value]);
  parent.must_start_over = true;  // even if the lane opens again before the parent has heard
}

// The parents' accounts do not cover what a narrower lane drops, so they start over. On the bulk
// path they have been offered only the narrowest lane, so that is seldom needed.
void TreeFamily::set_lane_bytes(size_t bytes) {
  const bool is_narrower = bytes < tally_.lane_bytes();
  const size_t held = tally_.bytes();
  tally_.set_lane_bytes(bytes);
  for (Parent& parent : parents_)
    parent.must_start_over |=
        is_narrower && (parent.told.vote_stride.value == 0 || tally_.bytes() < held);
}

// A copy counts only while every link on its path stays up. Repairing a compromised node takes its
// links down, so what it planted cannot wait in the lanes for the attacker's next accomplice. An
// honest parent sends its copies again on the new connection.
void TreeFamily::link_down(Port port) {
  relay_.child(port) = {};
  parents_[port.value] = {.open = is_open(port)};
  // planted: copies-outlast-their-link
  retract(port, tally_.next());
}

// A root's word is never passed on by itself: what its neighbour sends down the tree is certified
// or confirmed, and so stays true. Nor is anything retracted that this node has decided.
void TreeFamily::retract(Port port, Index from) {
  if (port == root_port()) return;
  const Tree tree = routes_.in[port.value];
  tally_.clear(tree, from);
  // planted: a-retraction-is-not-passed-on
  relay_.retract(tree, std::max(from, tally_.next()));
}

// The link tells the tree, so a copy can count only for the tree in which its sender is parent.
bool TreeFamily::receive(Port port, const Copy& copy) {
  if (!is_open(port)) return false;
  // planted: copy-from-a-non-parent
  const Tally::Verdict verdict = count(routes_.in[port.value], copy, /*certified=*/false);
  if (verdict == Tally::Verdict::kRefused) ++context_.port_status[port.value].bad_frames;
  // What came before the bulk path may still take up the room.
  parents_[port.value].must_start_over |=
      verdict == Tally::Verdict::kCrowdedOut && vote_stride_ > 0;
  return verdict == Tally::Verdict::kCounted;
}

void TreeFamily::withdraw_votes() {
  const Tree tree = routes_.in[root_port()->value];
  tally_.clear(tree);
  relay_.retract(tree, tally_.next());
}

// The root's own copies would be passed on as soon as an accomplice confirmed them.
void TreeFamily::stop_voting() {
  has_stopped_voting_ = true;
  const Tree tree = routes_.in[root_port()->value];
  Index end = tally_.next();
  for (const Tally::Vote* vote; (vote = tally_.find(tree, end)) && vote->certified;) ++end;
  tally_.clear(tree, end);
}

bool TreeFamily::add_certified_vote(const Entry& entry) {
  // planted: acceptors-vote-while-the-fence-is-chosen
  if (has_stopped_voting_) return false;
  if (entry.index() > last_certified_.index) last_certified_ = entry.id();
  const Tree tree = routes_.in[root_port()->value];
  // The relay can cut the shard of a staged entry for a child that wants it.
  const StagedEntry* staged = context_.store.find_staged(source_, entry.index());
  const bool is_bare = vote_stride_ > 0 && staged && staged->entry->digest() == entry.digest();
  return count(tree, copy_of(entry, id_, tree, context_, !is_bare), /*certified=*/true) ==
         Tally::Verdict::kCounted;
}

Tally::Verdict TreeFamily::count(Tree tree, const Copy& copy, bool certified) {
  const Tally::Verdict verdict = tally_.add(tree, copy, context_.coder, certified);
  if (verdict == Tally::Verdict::kCounted) {
    relay_.outdate(tree, copy.index);
    context_.tally_bytes_added += lane_cost(context_.coder.shard_bytes(copy.entry_bytes));
  }
  return verdict;
}

TreeSet TreeFamily::decided(const Entry& entry) {
  TreeSet outvoted;
  const auto votes = tally_.next_votes();
  const size_t shard_bytes = context_.coder.shard_bytes(entry.bytes().size());
  // A fifth of all copies would leave after their receiver has decided. A parent that hears of the
  // decision in time keeps its shard.
  const bool is_worth_a_window = context_.is_busy && shard_bytes > kVoteBytes;
  for (Port port : context_.ports) {
    const Tree tree = routes_.in[port.value];
    const Tally::Vote* vote = votes[tree.value];
    const bool was_true =
        vote && vote->digest == entry.digest() && vote->entry_bytes == entry.bytes().size() &&
        (vote->proven || vote->shard().empty() ||
         context_.coder.is_shard_of(entry, tree, vote->shard(), context_.scratch));
    if (vote) tally_.suspect(tree, !was_true);
    outvoted[tree.value] = vote && !was_true;
    if (!was_true) {
      relay_.outdate(tree, entry.index());
      parents_[port.value].is_waiting |= is_worth_a_window && wanted_shards_[tree.value] &&
                                         keeps_up(port, relay_.child(port), context_);
    } else if (vote->shard().empty()) {
      relay_.offer_shard(tree, entry.index());
    }
  }
  relay_.earn(entry);
  decided_bytes_ += lane_cost(shard_bytes);
  tally_.advance(entry.index() + 1);
  return outvoted;
}

// What it has passed on of these entries may be false, and will not be judged. No later
// retraction would reach back to them.
void TreeFamily::pass_gap(Index next) {
  for (Port port : context_.ports) {
    if (next > tally_.next()) relay_.child(port).retract(tally_.next());
    parents_[port.value].is_waiting = true;
  }
  tally_.advance(next);
}

size_t TreeFamily::offered_lane_bytes() const {
  return vote_stride_ > 0 ? std::min(tally_.lane_bytes(), context_.least_lane_bytes)
                          : tally_.lane_bytes();
}

// The decided bytes that a parent need not hear of yet. What is left of the lane must hold the
// largest shard.
size_t TreeFamily::unreported_limit() const {
  const size_t lane_bytes = offered_lane_bytes();
  return std::min(lane_bytes / 8,
                  lane_bytes - lane_cost(context_.coder.shard_bytes(kMaxEntryBytes)));
}

// A node also takes the votes that its children in that tree need from it. Two nodes that waited
// for votes on different entries could otherwise each wait for the other to decide. A child that is
// further ahead has decided what this node waits for, and goes round it. One that seems to be
// behind may be level, and not have said so yet.
uint8_t TreeFamily::vote_stride_for(Port parent) const {
  const uint64_t stride_reach = 2 * uint64_t{vote_stride_};
  uint8_t stride = vote_stride_;
  for (Port port; stride > 1 && port.value < context_.ports.size(); ++port) {
    const ChildProgress& child = relay_.child(port);
    if (child.is_open() && routes_.out[port.value] == routes_.in[parent.value] &&
        child.next() < tally_.next() + stride_reach &&
        tally_.next() < child.next() + kMostUnreportedEntries + stride_reach) {
      stride = std::gcd(stride, std::max<uint8_t>(child.vote_stride(), 1));
    }
  }
  return stride;
}

Window TreeFamily::window_for(Port port, Index overdue) const {
  const auto lane_bytes = static_cast<uint32_t>(offered_lane_bytes());
  const bool votes_only = !wanted_shards_[routes_.in[port.value].value];
  return {source_, tally_.next(), lane_bytes,  id_,
          overdue, votes_only,    is_pulling_, {vote_stride_for(port)}};
}

bool TreeFamily::owes_window(Port port, bool urgent, Index overdue) const {
  const Parent& parent = parents_[port.value];
  const Window& told = parent.told;
  if (parent.must_start_over && told.lane_bytes > 0) return true;
  if (!parent.open) return false;

  const Window window = window_for(port, overdue);
  if (told.lane_bytes != window.lane_bytes || told.overdue != window.overdue ||
      told.votes_only != window.votes_only || told.pulling != window.pulling ||
      told.vote_stride != window.vote_stride) {
    return true;
  }
  if (told.next == window.next) return false;
  const ChildProgress& child = relay_.child(port);
  const bool has_freed_much =
      vote_stride_ > 0 && parent.decided_bytes >= room_kept_until_
          ? (window.next - told.next) * lane_cost(kVoteBytes) >= window.lane_bytes / 4
          : decided_bytes_ - parent.decided_bytes >= unreported_limit();
  return urgent || parent.is_waiting || (child.is_pulling() && child.next() < window.next) ||
         window.next - told.next >= kMostUnreportedEntries || has_freed_much;
}

void TreeFamily::send_window(Port port, Index overdue) {
  Parent& parent = parents_[port.value];
  if (std::exchange(parent.must_start_over, false) && parent.told.lane_bytes > 0) {
    context_.links.send(port, parent.told = {source_, tally_.next(), 0, id_});
  }
  if (!parent.open) return;
  context_.links.send(port, parent.told = window_for(port, overdue));
  parent.decided_bytes = decided_bytes_;
  parent.is_waiting = false;
}

}  // namespace toruscast

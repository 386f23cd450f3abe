#include "broadcast/relay.h"

namespace toruscast {

Copy copy_of(const Entry& entry, Family family, Tree tree, Context& context, bool with_shard) {
  return {entry.source(),
          entry.index(),
          entry.digest(),
          static_cast<uint32_t>(entry.bytes().size()),
          with_shard ? context.coder.cut(entry, tree, context.scratch) : ByteSpan(),
          family};
}

Relay::Relay(Context& context, Source source, Family family, NodeId root, const Routes& routes)
    : context_(context),
      source_(source),
      family_(family),
      routes_(routes),
      at_root_(root == context.settings.self),
      root_port_(context.settings.port_to(root)) {
  undecided_.fill(RateLimit::per_second(kRelayBytesPerS, kRelayBurstBytes));
  for (Port port : context.ports) ports_by_tree_[routes.out[port.value].value] |= 1U << port.value;
}

void Relay::outdate(Tree tree, Index index) {
  for_each_child(tree, [=](ChildProgress& progress) { progress.outdate(index); });
}

void Relay::offer_shard(Tree tree, Index index) {
  for_each_child(tree, [=](ChildProgress& progress) { progress.offer_shard(index); });
}

void Relay::retract(Tree tree, Index from) {
  for_each_child(tree, [=](ChildProgress& progress) { progress.retract(from); });
}

void Relay::earn(const Entry& decided) {
  const size_t entry_bytes = decided.bytes().size();
  const size_t shard_bytes = context_.coder.shard_bytes(entry_bytes);
  for (Port port : context_.ports) {
    // The families share one allowance for each link, and a spare adds only what it costs.
    const size_t times = family_ == kOwnFamily ? kEarnedPerCost : child(port).is_open();
    context_.reads[port.value].earn(entry_bytes, times);
    undecided_[port.value].refund(kEarnedPerCost * (shard_bytes + kCostPerEntryBytes));
  }
}

// Null if the child needs a shard with it, or the entry has been trimmed.
const RecentVotes::Vote* Relay::remembered_vote(Port port, Index index) const {
  const RecentVotes* recent =
      child(port).vote_stride() > 0 ? context_.recent_votes.find(source_) : nullptr;
  // planted: an-entry-is-read-for-each-vote
  const RecentVotes::Vote* vote = recent ? recent->find(index) : nullptr;
  return vote && context_.coder.shard_bytes(vote->entry_bytes) > kVoteBytes &&
                 index >= context_.store.floor(source_)
             ? vote
             : nullptr;
}

// Whether the budgets cover the child's next copy, and it can be had without waiting for the disk.
bool Relay::can_afford(Port port, const Tally& tally) {
  const ChildProgress& progress = child(port);
  if (progress.is_repeating() && !context_.can_afford(context_.repeats[port.value])) return false;
  const Index index = progress.due();
  if (index >= tally.next()) return context_.can_afford(undecided_[port.value]);
  const bool would_read =
      (index < progress.cursor() || progress.has_room()) && !remembered_vote(port, index);
  return !would_read ||
         context_.may_read_for(port, source_, index, std::max<int>(1, progress.vote_stride()));
}

Sending Relay::send_next(Port port, const Tally& tally) {
  if (!has_next(port, tally)) return Sending::kNothing;
  if (child(port).owes_retraction()) {
    context_.links.send(port, Retract{source_, child(port).take_retraction(), family_});
    return Sending::kSent;
  }
  if (!can_afford(port, tally)) return Sending::kLater;
  return send_one(port, tally) ? Sending::kSent : Sending::kNothing;
}

bool Relay::send_one(Port port, const Tally& tally) {
  if (const Index outdated = child(port).due(); outdated < child(port).cursor()) {
    if (send(port, outdated, tally)) return true;
    // Its replacement has been crowded out, or cannot be read.
    child(port).retract(outdated);
    context_.links.send(port, Retract{source_, child(port).take_retraction(), family_});
    return true;
  }
  const Index cursor = child(port).cursor();
  // A child that pulls from far behind cannot use the newest votes yet. It gets them as its window
  // moves, many in one packet.
  const Index useful_end = child(port).next() + 2 * kMaxPulls;
  if (!child(port).wants_shards() && std::min(cursor, tally.next()) >= useful_end) return false;
  return child(port).has_room() && send(port, cursor, tally);
}

// A recovering source is sent copies too, but no tree leads through it.
bool Relay::may_pass_on(Tree tree, const Tally::Vote& vote, const Tally& tally) const {
  if (at_root_) return false;
  // planted: controllers-copies-passed-on-unconfirmed
  // planted: controllers-copies-confirmed-by-one-tree
  // planted: a-lost-disk-passes-on-the-controllers-copies
  return family_ != kOwnFamily || !root_port_ || tree != routes_.in[root_port_->value] ||
         vote.certified ||
         tally.trees_for(vote.index, vote.digest) > context_.settings.confirmations();
}

// A controller's neighbour gets each entry whole, so it needs only the vote from its parent.
ByteSpan Relay::shard_for(const Tally::Vote& vote) {
  const StagedEntry* staged =
      vote.shard().empty() ? context_.store.find_staged(source_, vote.index) : nullptr;
  const bool matches = staged && staged->entry->digest() == vote.digest &&
                       staged->entry->bytes().size() == vote.entry_bytes;
  return matches ? context_.coder.cut(*staged->entry, vote.tree, context_.scratch) : vote.shard();
}

bool Relay::send(Port port, Index index, const Tally& tally) {
  const Tree tree = routes_.out[port.value];
  const auto send_if_it_fits = [&](size_t entry_bytes, bool with_shard, auto make_copy) {
    const bool keeps_room = with_shard || child(port).vote_stride() == 0;
    const size_t shard_bytes = keeps_room ? context_.coder.shard_bytes(entry_bytes) : 0;
    if (index == child(port).cursor() && !child(port).has_room_for(shard_bytes)) return false;
    if (!child(port).holds(index)) context_.links.send(port, make_copy());
    if (index >= tally.next())
      undecided_[port.value].spend(shard_bytes + kCostPerEntryBytes, context_.now);
    // planted: windows-reopened-without-a-limit
    if (child(port).is_repeating()) {
      context_.repeats[port.value].spend((with_shard ? shard_bytes : 0) + kCostPerEntryBytes,
                                         context_.now);
    }
    child(port).sent(index, shard_bytes, /*bare=*/!with_shard);
    return true;
  };

  // A small order then never waits for a pull or a timer, whatever state the child is in.
  const auto is_wanted = [&](size_t entry_bytes) {
    return child(port).wants_shards() || context_.coder.shard_bytes(entry_bytes) <= kVoteBytes;
  };
  if (index < tally.next()) {
    if (const RecentVotes::Vote* vote = remembered_vote(port, index)) {
      return send_if_it_fits(vote->entry_bytes, /*with_shard=*/false, [&] {
        return Copy{source_, index, vote->digest, vote->entry_bytes, {}, family_};
      });
    }
    const EntryPtr entry = context_.charge_read(port, context_.store.read(source_, index));
    const bool wanted = entry && is_wanted(entry->bytes().size());
    return entry && send_if_it_fits(entry->bytes().size(), wanted, [&] {
             return copy_of(*entry, family_, tree, context_, wanted);
           });
  }
  const Tally::Vote* vote = tally.find(tree, index);
  // planted: no-relaying-of-undecided-copies
  if (!vote || !may_pass_on(tree, *vote, tally)) return false;
  if (root_port_ && tree == routes_.in[root_port_->value] && index > last_confirmed_.index)
    last_confirmed_ = {index, vote->digest};
  const ByteSpan shard = is_wanted(vote->entry_bytes) ? shard_for(*vote) : ByteSpan();
  return send_if_it_fits(vote->entry_bytes, !shard.empty(), [&] {
    return Copy{source_, index, vote->digest, vote->entry_bytes, shard, family_};
  });
}

}  // namespace toruscast

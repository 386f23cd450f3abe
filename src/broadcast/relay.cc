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
  undecided_.fill(TokenBucket(kRelayBurstBytes, kRelayBytesPerS, context.now));
}

void Relay::outdate(Tree tree, Index index) {
  for (Port port : context_.ports) {
    if (routes_.out[port.value] == tree) child(port).outdate(index);
  }
}

void Relay::offer_shard(Tree tree, Index index) {
  for (Port port : context_.ports) {
    if (routes_.out[port.value] == tree) child(port).offer_shard(index);
  }
}

bool Relay::has_child_that_wants_shards(Tree tree) const {
  return std::ranges::any_of(context_.ports, [&](Port port) {
    return routes_.out[port.value] == tree && child(port).wants_shards();
  });
}

void Relay::earn(const Entry& decided) {
  const size_t entry_bytes = decided.bytes().size();
  const size_t shard_bytes = context_.coder.shard_bytes(entry_bytes);
  for (Port port : context_.ports) {
    // The families share one allowance for each link, and a spare adds only what it costs.
    const size_t times = family_ == kOwnFamily ? kEarnedPerCost : child(port).is_open();
    context_.replay[port.value].earn(times * (entry_bytes + kCostPerEntryBytes));
    undecided_[port.value].earn(kEarnedPerCost * (shard_bytes + kCostPerEntryBytes));
  }
}

// Whether the allowances cover the child's next copy.
bool Relay::can_afford(Port port, const Tally& tally) {
  const bool is_decided = child(port).due() < tally.next();
  return context_.can_afford(is_decided ? context_.replay[port.value] : undecided_[port.value]) &&
         (!child(port).is_repeating() || context_.can_afford(context_.repeats[port.value]));
}

// A node that waited for its disk on one child's behalf would keep all the others waiting too.
bool Relay::is_at_hand(Port port, const Tally& tally) {
  const Index index = child(port).due();
  const bool would_read =
      index < tally.next() && (index < child(port).cursor() || child(port).has_room());
  if (!would_read || context_.store.is_at_hand(source_, index)) return true;
  context_.waiting_for_read = true;
  return false;
}

bool Relay::has_news_for(Port port, const Tally& tally) const {
  const ChildProgress& progress = child(port);
  return progress.is_open() && (progress.due() < std::max(tally.next(), progress.cursor()) ||
                                tally.find(routes_.out[port.value], progress.cursor()));
}

bool Relay::send_round(const Tally& tally) {
  blocked_ = false;
  bool sent = false;
  for (Port port : context_.ports) {
    if (!has_news_for(port, tally)) continue;
    if (!context_.can_send(port) || !can_afford(port, tally) || !is_at_hand(port, tally)) {
      blocked_ = true;
    } else if (send_one(port, tally)) {
      sent = true;
    }
  }
  return sent;
}

bool Relay::send_one(Port port, const Tally& tally) {
  if (const Index outdated = child(port).due(); outdated < child(port).cursor()) {
    if (send(port, outdated, tally)) return true;
    child(port).rewind(outdated);  // its replacement has been crowded out since
  }
  const Index cursor = child(port).cursor();
  return child(port).has_room() && send(port, cursor, tally);
}

// A recovering source is sent copies too, but no tree leads through it. A neighbour that has lost
// its disk already counts as a fault, so it need not wait for other trees.
bool Relay::may_pass_on(Tree tree, const Tally::Vote& vote, const Tally& tally) const {
  if (at_root_) return false;
  return family_ != kOwnFamily || !root_port_ || tree != routes_.in[root_port_->value] ||
         vote.certified ||
         tally.trees_for(vote.index, vote.digest) > context_.settings.confirmations() ||
         context_.store.acceptor_state(source_).forgot;
}

bool Relay::send(Port port, Index index, const Tally& tally) {
  const Tree tree = routes_.out[port.value];
  const auto send_if_it_fits = [&](size_t entry_bytes, bool with_shard, auto make_copy) {
    const size_t shard_bytes = context_.coder.shard_bytes(entry_bytes);
    if (index == child(port).cursor() && !child(port).has_room_for(shard_bytes)) return false;
    if (!child(port).holds(index)) {
      Copy copy = make_copy();
      copy.tree_is_broken = broken_[tree.value];
      context_.links.send(port, copy);
    }
    const size_t cost = shard_bytes + kCostPerEntryBytes;
    if (index >= tally.next()) undecided_[port.value].spend(cost);
    if (child(port).is_repeating()) context_.repeats[port.value].spend(cost);
    child(port).sent(index, shard_bytes, /*bare=*/!with_shard);
    return true;
  };

  const bool wanted = child(port).wants_shards();
  if (index < tally.next()) {
    const EntryPtr entry = context_.read_for(port, source_, index);
    return entry && send_if_it_fits(entry->bytes().size(), wanted, [&] {
             return copy_of(*entry, family_, tree, context_, wanted);
           });
  }
  const Tally::Vote* vote = tally.find(tree, index);
  if (!vote || !may_pass_on(tree, *vote, tally)) return false;
  const ByteSpan shard = wanted ? vote->shard() : ByteSpan();
  return send_if_it_fits(vote->entry_bytes, !shard.empty(), [&] {
    return Copy{source_, index, vote->digest, vote->entry_bytes, shard, family_};
  });
}

}  // namespace toruscast

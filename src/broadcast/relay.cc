#include "broadcast/relay.h"

namespace toruscast {

Copy copy_of(const Entry& entry, Tree tree, Context& context) {
  return {entry.source(), entry.index(), entry.digest(),
          static_cast<uint32_t>(entry.bytes().size()),
          context.carrier.cut(entry, tree, context.scratch)};
}

Relay::Relay(Context& context, Source source, const Routes& routes, bool at_source)
    : context_(context), source_(source), routes_(routes), children_(context.ports.size()) {
  if (at_source) proposed_.emplace();
}

void Relay::outdate(Tree tree, Index index) {
  for (Port port : context_.ports) {
    if (routes_.out[port.value] == tree) child(port).outdate(index);
  }
}

bool Relay::send_round(const Tally& tally) {
  blocked_ = false;
  bool sent = false;
  for (Port port : context_.ports) {
    if (!child(port).is_open()) continue;
    if (!context_.can_send(port)) {
      blocked_ = true;
    } else if (send_one(port, tally)) {
      sent = true;
    }
  }
  return sent;
}

bool Relay::send_one(Port port, const Tally& tally) {
  if (const auto outdated = child(port).first_outdated()) {
    if (send(port, *outdated, tally)) return true;
    child(port).rewind(*outdated);  // its replacement has been crowded out since
  }
  const Index cursor = child(port).cursor();
  return (child(port).has_room() || cursor <= forced_) && send(port, cursor, tally);
}

bool Relay::send(Port port, Index index, const Tally& tally) {
  const Tree tree = routes_.out[port.value];
  const bool is_path = tree == context_.carrier.path(source_, index);
  const auto send_if_it_fits = [&](size_t piece_bytes, bool forced, const Frame& frame) {
    if (index == child(port).cursor() && !forced && !child(port).has_room_for(piece_bytes)) {
      return false;
    }
    context_.links.send(port, frame);
    child(port).sent(index, piece_bytes);
    return true;
  };

  if (index < tally.next()) {
    const EntryPtr entry = context_.store.read(source_, index);
    if (!entry) return false;
    Copy copy = copy_of(*entry, tree, context_);
    if (wants_.contains({index, port})) copy.piece = entry->bytes();
    if (!send_if_it_fits(copy.piece.size(), false, copy)) return false;
    wants_.erase({index, port});
    return true;
  }
  if (proposed_) {
    if (index - tally.next() >= proposed_->size()) return false;
    const ByteSpan entry = (*proposed_)[index - tally.next()]->bytes();
    return send_if_it_fits(is_path ? entry.size() : 0, index <= forced_, Stage{entry});
  }
  const Tally::Vote* vote = tally.find(tree, index);
  if (!vote) return false;
  const ByteSpan piece = is_path ? ByteSpan(vote->piece) : ByteSpan{};
  return send_if_it_fits(piece.size(), false,
                         Copy{source_, index, vote->digest, vote->entry_bytes, piece});
}

void Relay::want(Port port, Index index) {
  if (wants_.size() >= kMaxLinks * kWindowEntries) wants_.erase(wants_.begin());
  wants_.emplace(index, port);
  child(port).outdate(index);
}

void Relay::serve_wants(Index decided) {
  for (auto want = wants_.lower_bound({decided, Port{}});
       want != wants_.end() && want->first == decided; ++want) {
    child(want->second).outdate(decided);
  }
}

}  // namespace toruscast

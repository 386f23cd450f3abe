#include "broadcast/bulk_sender.h"

#include "broadcast/pull_server.h"

namespace toruscast {

void BulkSender::receive(Port port, const BulkRequest& request) {
  Follower& follower = followers_[port.value];
  if (request.session != follower.session)
    follower = {
        .session = request.session, .cursor = request.from, .decided_only = request.decided_only};
  follower.credit = request.credit;
}

void BulkSender::reserve_cache() {
  std::optional<Index> first;
  for (Port port : context_.ports) {
    const Follower& follower = followers_[port.value];
    if (follower.credit > 0 && follower.cursor < first.value_or(own_.tally().next()))
      first = follower.cursor;
  }
  if (std::exchange(reserved_from_, first) != first) context_.store.will_read_from(source_, first);
}

Index BulkSender::end_for(const Follower& follower) const {
  if (follower.decided_only) return own_.tally().next();
  return own_.root_port() ? std::max(run_.end(), own_.last_vote().index + 1) : run_.end();
}

// At the controller's neighbour, the path begins with the staged entries that it has voted for.
EntryPtr BulkSender::undecided(Index index) const {
  if (EntryPtr entry = run_.find(index)) return entry;
  const StagedEntry* staged = context_.store.find_staged(source_, index);
  const Tally::Vote* vote =
      staged && own_.root_port()
          ? own_.tally().find(own_.routes().in[own_.root_port()->value], index)
          : nullptr;
  return vote && vote->certified && vote->digest == staged->entry->digest() ? staged->entry
                                                                            : nullptr;
}

Sending BulkSender::send_next(Port port) {
  Follower& follower = followers_[port.value];
  const Index child_next = own_.relay().child(port).next();
  if (follower.cursor < child_next) {
    follower.cursor = child_next;
    follower.offset = 0;
    follower.needed = follower.spent;
  }
  if (!has_next(port)) return Sending::kNothing;
  if (!context_.may_read_for(port, source_, follower.cursor)) return Sending::kLater;
  const bool is_decided = follower.cursor < own_.tally().next();
  const EntryPtr entry =
      is_decided ? context_.store.read(source_, follower.cursor) : undecided(follower.cursor);
  if (!entry && !is_decided) return Sending::kNothing;
  if (!entry || follower.offset >= entry->bytes().size()) {
    // The entry is trimmed, damaged or replaced, so the neighbour will turn to another supplier.
    follower.cursor = Index(UINT64_MAX);
    return Sending::kNothing;
  }

  // An entry that the log does not keep in memory goes in one piece, or it would be read again.
  const bool is_cached = entry.use_count() > 1;
  const ByteSpan bytes = entry->bytes();
  if (follower.offset == 0) {
    const uint64_t spent = follower.spent + bulk_cost(bytes.size());
    if (spent > follower.credit) {
      context_.reads[port.value].spend(is_cached ? 0 : bytes.size());
      follower.needed = spent - 1;
      return Sending::kNothing;
    }
    follower.needed = follower.spent = spent;
  }
  const size_t most =
      std::max(PullServer::kLeastPieceBytes, context_.links.credit(port).window_bytes() / 2);
  const ByteSpan rest = bytes.subspan(follower.offset);
  const ByteSpan piece = is_cached ? rest.first(std::min(rest.size(), most)) : rest;
  context_.reads[port.value].spend(is_cached ? piece.size() : bytes.size());
  context_.links.send(port, BulkPiece{source_, follower.session, follower.cursor,
                                      static_cast<uint32_t>(bytes.size()), follower.offset, piece});
  follower.offset += piece.size();
  if (follower.offset == bytes.size()) {
    follower.offset = 0;
    ++follower.cursor;
  }
  return Sending::kSent;
}

}  // namespace toruscast

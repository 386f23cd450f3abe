#include "broadcast/pull_server.h"

namespace toruscast {

// A pull replaces an earlier one for the same entry, so a pull of no bytes cancels that. One that
// comes before this node has decided its entry waits for that.
void PullServer::receive(Port port, const Pull& pull) {
  std::vector<Wanted>& wanted = wanted_[port.value];
  std::erase_if(wanted, [&](const Wanted& earlier) { return earlier.index == pull.index; });
  if (pull.from < pull.to && wanted.size() < kMaxPulls) {
    wanted.push_back({pull.index, pull.from, pull.to});
  }
}

Sending PullServer::send_next(Port port, Index child_next) {
  std::vector<Wanted>& wanted = wanted_[port.value];
  for (; !wanted.empty(); wanted.erase(wanted.begin())) {
    auto& [index, from, to] = wanted.front();
    if (index < child_next) continue;
    if (index >= context_.store.next(source_)) break;
    if (!context_.may_read_for(port, source_, index)) return Sending::kLater;
    const EntryPtr entry = context_.store.read(source_, index);
    if (!entry) continue;

    // An entry that the log does not keep in memory goes in one piece, or it would be read again.
    const bool is_cached = entry.use_count() > 1;
    const size_t end = std::min<size_t>(to, entry->bytes().size());
    const size_t rest = end - std::min<size_t>(from, end);
    const size_t piece = std::max(kLeastPieceBytes, context_.links.credit(port).window_bytes() / 8);
    const size_t size = is_cached ? std::min(rest, piece) : rest;
    context_.reads[port.value].spend(is_cached ? size : entry->bytes().size());
    if (size == 0) continue;
    context_.links.send(port, Pulled{source_, index, from, entry->bytes().subspan(from, size)});
    from += size;
    if (size == rest) wanted.erase(wanted.begin());
    return Sending::kSent;
  }
  return Sending::kNothing;
}

}  // namespace toruscast

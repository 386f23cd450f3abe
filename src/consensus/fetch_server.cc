#include "consensus/fetch_server.h"

#include "consensus/detour.h"

namespace toruscast {

// Relayed frames cross a way between two other acceptors than the one that caused them. Each kind
// has only a quarter of that way's allowance, so that two liars leave half of it.
FetchServer::FetchServer(Context& context, const Stream& stream, AcceptorLog& log)
    : context_(context), stream_(stream), log_(log) {
  relayed_frames_.fill(RateLimit::per_second(kDetourBytesPerS / 4, kDetourBurstBytes / 4));
  relayed_answers_ = relayed_frames_;
}

void FetchServer::receive(const Request& request) {
  if (request.is_relayed && context_.now < relayed_answers_[request.peer.value].available_at())
    return;
  const auto place = std::ranges::find_if(waiting_, [&](const Request& each) {
    return each.via == request.via && each.peer == request.peer &&
           each.is_relayed == request.is_relayed;
  });
  if (place == waiting_.end()) {
    waiting_.push_back(request);
  } else {
    *place = request;
  }
  step();
}

void FetchServer::relay(const Detour& detour) {
  RateLimit& allowance = relayed_frames_[detour.to.value];
  if (context_.now < allowance.available_at() || !context_.links.has_room_for_repair(detour.to))
    return;
  allowance.spend(detour.frame.size() + kCostPerEntryBytes, context_.now);
  send_detour(context_, stream_, detour.to, detour.to, detour);
}

void FetchServer::step() {
  for (auto request = waiting_.begin(); request != waiting_.end();) {
    const bool has_room = context_.links.has_room_for_repair(request->via);
    if (has_room) serve(*request);
    const bool waits = !has_room && context_.port_status[request->via.value].up;
    request = waits ? request + 1 : waiting_.erase(request);
  }
}

// A peer asks again, so it is never worth making all the sources wait for the disk.
void FetchServer::serve(const Request& request) {
  const auto& [via, peer, is_relayed, index] = request;
  if (!context_.store.is_at_hand(stream_.source(), index)) return;
  const EntryPtr entry = log_.read(index);
  if (!entry) return;
  const Fetched answer{entry->bytes()};
  if (is_relayed) {
    relayed_answers_[peer.value].spend(answer.entry.size() + kCostPerEntryBytes, context_.now);
    return send_across(context_, stream_, peer, answer);
  }
  const Detour way{stream_.source(), peer, log_.attestor().self()};
  allowance_for(context_, via, way).spend(answer.entry.size(), context_.now);
  send_detour(context_, stream_, via, peer, answer);
}

}  // namespace toruscast

#include "lab/sim/network.h"

#include "lab/sim/describe.h"

namespace toruscast::lab {

Network::Network(const Shape& shape, NetworkOptions options, Clock& clock, uint64_t seed)
    : links_(shape.links()),
      options_(options),
      clock_(clock),
      random_(seed),
      ends_(shape.nodes() * links_),
      hosts_(shape.nodes()),
      paused_(shape.nodes()) {
  for (NodeId node; node.value < shape.nodes(); ++node) {
    for (Port port; port.value < links_; ++port) {
      end(node, port) = {node, port, &end(shape.neighbour(node, port), shape.opposite(port))};
    }
  }
}

void Network::attach(NodeId node, Host* host) {
  hosts_[node.value] = host;
  paused_[node.value] = false;
  for (Port port; port.value < links_; ++port) {
    End& here = end(node, port);
    hang_up(here);
    here.inbox.clear();
    here.inbox_bytes = 0;
    here.up = false;
    if (host) dial(here);
  }
}

void Network::set_paused(NodeId node, bool paused) {
  paused_[node.value] = paused;
  for (Port port; !paused && port.value < links_; ++port) {
    clock_.after(random_.spread(1us, 100us), [this, to = &end(node, port)] { hand_over(*to); });
  }
}

void Network::send(NodeId from, Port port, const Frame& frame) {
  if (End& here = end(from, port); here.stages_left && std::holds_alternative<Accept>(frame)) {
    here.hung = here.hung || *here.stages_left == 0;
    if (!here.hung) --*here.stages_left;
  }
  ++sent_[frame.index()];
  Bytes bytes;
  bytes.reserve(64);
  encode_frame(frame, bytes);
  send_bytes(from, port, std::move(bytes));
}

void Network::send_bytes(NodeId from, Port port, Bytes bytes) {
  End& here = end(from, port);
  if (!here.up || here.hung || here.believed != here.connection) return;
  // What a node sends in one step travels together, as it would in one write.
  const bool same_step = std::exchange(here.sent_at, clock_.now()) == clock_.now();
  Time when = clock_.now() + options_.delay + here.extra;
  if (!same_step) when += Duration(random_.below(options_.jitter.count() + 1));
  post(*here.peer, {Arrival::kFrame, when, here.connection, std::move(bytes)});
}

bool Network::has_room(NodeId from, Port port) const {
  return is_up(from, port) && queued_bytes(from, port) < options_.queue_bytes;
}

void Network::reset(NodeId node, Port port) {
  hang_up(end(node, port));
  dial(end(node, port));
}

void Network::set_cut(NodeId node, Port port, bool cut) {
  End& here = end(node, port);
  here.cut = here.peer->cut = cut;
  cut ? hang_up(here) : dial(here);
}

void Network::repair() {
  for (End& here : ends_) {
    here.extra = {};
    const Time due = clock_.now() + options_.delay;
    if (!here.inbox.empty() && here.inbox.back().when > due) {
      for (Arrival& arrival : here.inbox) arrival.when = std::min(arrival.when, due);
      clock_.at(due, [this, &here] { hand_over(here); });
    }
    if (here.cut) set_cut(here.node, here.port, false);
  }
}

void Network::post(End& to, Arrival arrival) {
  if (!to.inbox.empty() && to.inbox.back().when >= arrival.when) {
    arrival.when = to.inbox.back().when;
  } else {
    clock_.at(arrival.when, [this, &to] { hand_over(to); });
  }
  to.inbox_bytes += arrival.frame.size();
  to.inbox.push_back(std::move(arrival));
}

void Network::hand_over(End& to) {
  if (paused_[to.node.value]) return;
  const bool was_full = to.inbox_bytes >= options_.queue_bytes;
  while (!to.inbox.empty() && to.inbox.front().when <= clock_.now()) {
    const Arrival arrival = std::move(to.inbox.front());
    to.inbox.pop_front();
    to.inbox_bytes -= arrival.frame.size();
    Host& host = *hosts_[to.node.value];
    if (arrival.kind == Arrival::kFrame) {
      ++frames_;
      fingerprint_ = (fingerprint_ ^ arrival.when.time_since_epoch().count()) * 0x100000001b3 +
                     to.node.value + arrival.frame.size();
      if (clock_.tracing()) {
        clock_.trace("n{} <- n{} {}", to.node, to.peer->node, describe_frame(arrival.frame));
      }
      host.receive(to.port, arrival.frame);
    } else {
      to.up = arrival.kind == Arrival::kUp;
      to.believed = arrival.connection;
      clock_.trace("n{} sees its link to n{} {}", to.node, to.peer->node, to.up ? "up" : "down");
      to.up ? host.link_up(to.port) : host.link_down(to.port);
    }
  }
  if (Host* sender = hosts_[to.peer->node.value]; was_full && sender) sender->drained();
}

void Network::dial(End& from) {
  clock_.after(random_.spread(10us, options_.notice), [this, &from] {
    if (from.connection != 0 || from.cut) return;
    if (!hosts_[from.node.value] || !hosts_[from.peer->node.value]) return;
    ++connections_;
    for (End* side : {&from, from.peer}) {
      side->connection = connections_;
      side->hung = false;
      post(*side, {Arrival::kUp, clock_.now() + random_.spread(1us, 100us), connections_});
    }
  });
}

void Network::hang_up(End& from) {
  if (from.connection == 0) return;
  for (End* side : {&from, from.peer}) {
    side->connection = 0;
    // Frames that are nearly there may still arrive.
    const Time noticed = clock_.now() + random_.spread(10us, options_.notice);
    std::list<Arrival>& inbox = side->inbox;
    while (!inbox.empty() && inbox.back().kind == Arrival::kFrame &&
           (inbox.back().when > noticed || !random_.one_in(4))) {
      side->inbox_bytes -= inbox.back().frame.size();
      inbox.pop_back();
    }
    if (hosts_[side->node.value]) post(*side, {Arrival::kDown, noticed});
  }
}

}  // namespace toruscast::lab

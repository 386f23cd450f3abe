#include "lab/sim/network.h"

#include "lab/sim/describe.h"

namespace toruscast::lab {
namespace {

// As in net/channel.cc.
constexpr size_t kReadBytesPerTurn = 512 * KiB;

// Each frame has a length prefix. Each write, and each jumbo packet's worth of a long one, has the
// headers of Ethernet, IP and TCP (66 bytes) and of a TLS record (22).
size_t overhead_bytes(size_t frame_bytes, bool begins_write) {
  constexpr size_t kHeaderBytes = 66 + 22;
  constexpr size_t kPacketBytes = 9000;
  return sizeof(uint32_t) + begins_write * kHeaderBytes + frame_bytes * kHeaderBytes / kPacketBytes;
}

}  // namespace

Network::Network(const Shape& shape, NetworkOptions options, Clock& clock, uint64_t seed)
    : links_(shape.links()),
      options_(options),
      clock_(clock),
      random_(seed),
      ends_(shape.nodes() * links_),
      hosts_(shape.nodes()),
      paused_(shape.nodes()),
      polled_(shape.nodes()),
      sent_by_(shape.nodes()) {
  for (NodeId node; node.value < shape.nodes(); ++node) {
    cards_.emplace_back(clock, [this](Packet packet) { arrive(std::move(packet)); });
    set_receive_rate(node, options_.receive_bytes_per_s);
    for (Port port; port.value < links_; ++port) {
      end(node, port) = {node, port, &end(shape.neighbour(node, port), shape.opposite(port))};
      cables_.emplace_back(clock, [this, to = shape.neighbour(node, port)](Packet packet) {
        cards_[to.value].push(std::move(packet));
      });
      set_rate(node, port, options_.link_bytes_per_s);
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

void Network::set_polled(NodeId node, bool polled) {
  if (polled_[node.value] == polled) return;
  polled_[node.value] = polled;
  set_paused(node, paused_[node.value]);  // hands over what is waiting
}

FrameCount Network::unread(NodeId node, Time arrived_by, PortSet ports) const {
  FrameCount waiting;
  for (Port port; port.value < links_; ++port) {
    if (!ports[port.value]) continue;
    size_t bytes = 0;
    for (const Arrival& arrival : end(node, port).inbox) {
      if (arrival.when > arrived_by || bytes >= kReadBytesPerTurn) break;
      bytes += arrival.frame.size();
      ++waiting.frames;
    }
    waiting.bytes += bytes;
  }
  return waiting;
}

PortSet Network::with_proposals(NodeId node, Time arrived_by) const {
  PortSet ports;
  for (Port port; port.value < links_; ++port) {
    size_t bytes = 0;
    for (const Arrival& arrival : end(node, port).inbox) {
      if (arrival.when > arrived_by || bytes >= kReadBytesPerTurn || ports[port.value]) break;
      bytes += arrival.frame.size();
      ports[port.value] = is_frame<Accept>(arrival.frame);
    }
  }
  return ports;
}

void Network::read(NodeId node, Time arrived_by, PortSet ports) {
  for (Port port; port.value < links_; ++port) {
    if (ports[port.value]) deliver(end(node, port), arrived_by, kReadBytesPerTurn);
  }
}

void Network::set_rate(NodeId from, Port port, uint64_t bytes_per_s) {
  cable_from(end(from, port)).set_rate(bytes_per_s);
}

void Network::set_receive_rate(NodeId node, uint64_t bytes_per_s) {
  cards_[node.value].set_rate(bytes_per_s);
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
  wire_bytes_.by_kind[frame.index()] += bytes.size();
  if (const Copy* copy = std::get_if<Copy>(&frame); copy && copy->family != kOwnFamily) {
    wire_bytes_.spare_copies += bytes.size();
  }
  send_bytes(from, port, std::move(bytes));
}

void Network::send_bytes(NodeId from, Port port, Bytes bytes) {
  End& here = end(from, port);
  if (!here.up || here.hung || here.believed != here.connection) return;
  // What a node sends in one step travels together, as it would in one write.
  const bool same_step = std::exchange(here.sent_at, clock_.now()) == clock_.now();
  Duration delay = options_.delay + here.extra;
  if (!same_step) delay += Duration(random_.below(options_.jitter.count() + 1));
  const size_t overhead = overhead_bytes(bytes.size(), !same_step);
  wire_bytes_.overhead += overhead;
  ++sent_by_[from.value].frames;
  sent_by_[from.value].bytes += bytes.size();
  here.peer->shaped_bytes += bytes.size();
  cable_from(here).push({here.peer, delay, bytes.size() + overhead, std::move(bytes)});
}

void Network::arrive(Packet packet) {
  End& to = *packet.to;
  to.shaped_bytes -= packet.frame.size();
  post(to, {Arrival::kFrame, clock_.now() + packet.delay, to.connection, std::move(packet.frame)});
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
  for (auto& cable : cables_) cable.set_rate(options_.link_bytes_per_s);
  for (auto& card : cards_) card.set_rate(options_.receive_bytes_per_s);
  for (End& here : ends_) {
    here.extra = here.extra_notice = {};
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
  if (!polled_[to.node.value]) return deliver(to, clock_.now(), SIZE_MAX);
  if (Host* host = hosts_[to.node.value]) host->readable();
}

void Network::deliver(End& to, Time arrived_by, size_t most_bytes) {
  const bool was_full = to.bytes_under_way() >= options_.queue_bytes;
  for (size_t bytes = 0;
       bytes < most_bytes && !to.inbox.empty() && to.inbox.front().when <= arrived_by;) {
    const Arrival arrival = std::move(to.inbox.front());
    to.inbox.pop_front();
    to.inbox_bytes -= arrival.frame.size();
    bytes += arrival.frame.size();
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
    const Host* one = hosts_[from.node.value];
    const Host* other = hosts_[from.peer->node.value];
    if (!one || !other || !one->admits(*other) || !other->admits(*one)) return;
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
    const auto is_lost = [side](const Packet& packet) { return packet.to == side; };
    cable_from(*side->peer).drop_if(is_lost);
    cards_[side->node.value].drop_if(is_lost);
    side->shaped_bytes = 0;
    // Frames that are nearly there may still arrive.
    const Time noticed = clock_.now() + random_.spread(10us, options_.notice);
    std::list<Arrival>& inbox = side->inbox;
    while (!inbox.empty() && inbox.back().kind == Arrival::kFrame &&
           (inbox.back().when > noticed || !random_.one_in(4))) {
      side->inbox_bytes -= inbox.back().frame.size();
      inbox.pop_back();
    }
    if (hosts_[side->node.value]) post(*side, {Arrival::kDown, noticed + side->extra_notice});
  }
}

}  // namespace toruscast::lab

#include "quorum/ack_relay.h"

#include "torus/trees.h"

namespace toruscast::quorum {
namespace {

constexpr size_t kFullFrameBytes = 16 * KiB;
constexpr Duration kLongestAckSpacing = 100ms;

// It has room for a dozen acks, and malloc keeps such small blocks at hand.
constexpr size_t kUsualFrameBytes = 256;

static_assert(kMaxLinks <= 8);
uint8_t bit_of(Port port) { return static_cast<uint8_t>(1U << port.value); }

}  // namespace

// A controller never moves, and the shape changes only with a restart.
AckRelay::Paths* AckRelay::paths_of(Source source) {
  if (Paths* known = paths_.find(source)) return known;
  const Controller* controller = settings_.controller(source);
  if (!controller) return nullptr;
  const Shape& shape = settings_.shape;
  Paths& paths = paths_[source] = {controller->node};
  for (size_t place = 0; const Sentinel& sentinel : settings_.sentinels) {
    Hop& hop = paths.hops.at(place++);
    for (Tree tree; tree.value < shape.links(); ++tree) {
      for (NodeId node = sentinel.node; node != paths.root;) {
        const Port up = parent_port(shape, paths.root, node, tree);
        if (node == settings_.self) hop.to |= bit_of(up);
        node = shape.neighbour(node, up);
        if (node == settings_.self) hop.from |= bit_of(shape.opposite(up));
      }
    }
  }
  return &paths;
}

void AckRelay::send(const Ack& ack) { pass_on(ack, *paths_of(ack.source)); }

// An unknown source is no fault, since the neighbour may have a later manifest.
bool AckRelay::receive(Port port, ByteSpan frame) {
  return AckFrames::dispatch(frame, [&](const Acks& acks) {
    for (Reader in(acks.acks); !in.rest().empty();) {
      const Ack ack = read_ack(in);
      if (!in.ok() || ack.sentinel >= settings_.sentinels.size()) return false;
      Paths* paths = paths_of(ack.source);
      if (!paths) continue;
      // planted: an-ack-is-taken-from-any-link
      if ((paths->hops[ack.sentinel].from & bit_of(port)) == 0) return false;
      if (paths->root == settings_.self || may_pass(paths->hops[ack.sentinel], ack.source))
        pass_on(ack, *paths);
    }
    return true;
  });
}

// The sentinel may have an entry before this node has, by as much as a window.
bool AckRelay::may_pass(Hop& hop, Source source) const {
  const Index next = store_.next(source);
  if (hop.paid_until >= next + kWindowEntries) return false;
  hop.paid_until = std::max(hop.paid_until, next) + 1;
  return true;
}

void AckRelay::pass_on(const Ack& ack, Paths& paths) {
  if (paths.root == settings_.self) return on_arrival_(ack);
  Hop& hop = paths.hops[ack.sentinel];
  const auto to = static_cast<uint8_t>(hop.to & up_.to_ulong());
  if (to == 0) return;
  if (hop.place >= waiting_.size() || waiting_[hop.place].ack.source != ack.source ||
      waiting_[hop.place].ack.sentinel != ack.sentinel) {
    hop.place = static_cast<uint32_t>(waiting_.size());
    waiting_.emplace_back();
  }
  waiting_[hop.place] = {ack, to};
  due_ |= to;
}

void AckRelay::link_down(Port port) {
  up_.reset(port.value);
  due_ &= ~bit_of(port);
  for (Waiting& waiting : waiting_) waiting.to &= ~bit_of(port);
  if (due_ == 0) waiting_.clear();
}

// A step follows when a full link drains. On a slow link, a packet for each ack would take much of
// the room. So they gather there for half as long as they would wait in its queue.
Time AckRelay::step(Time now) {
  if (due_ == 0) return Time::max();
  Time wake = Time::max();
  Bytes acks;
  acks.reserve(kUsualFrameBytes);
  for (Port port; port.value < settings_.shape.links(); ++port) {
    const uint8_t bit = bit_of(port);
    if ((due_ & bit) == 0 || !links_.has_room(port)) continue;
    const Time due_at =
        sent_at_[port.value] + std::min(queueing_[port.value] / 2, kLongestAckSpacing);
    if (now < due_at) {
      wake = std::min(wake, due_at);
      continue;
    }
    sent_at_[port.value] = now;
    due_ &= ~bit;
    const auto flush = [&] {
      links_.send(port, ServiceFrame{encode_as_frame(Acks{acks})});
      acks.clear();
    };
    for (Waiting& waiting : waiting_) {
      if ((waiting.to & bit) == 0) continue;
      waiting.to &= ~bit;
      if (acks.size() >= kFullFrameBytes) flush();
      append_ack(acks, waiting.ack);
    }
    flush();
  }
  if (due_ == 0) waiting_.clear();
  return wake;
}

}  // namespace toruscast::quorum

#include "lab/fleet/floor_node.h"

#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>

#include <climits>
#include <cstring>

#include <numeric>
#include "daemon/process.h"
#include "lab/host/resources.h"

#include "torus/shortest_paths.h"

namespace toruscast::lab {
namespace {

constexpr size_t kChunkBytes = 256 * KiB;
constexpr RunTime kLongestWait = 50ms;  // so that a request to stop is noticed

// The tree of shortest paths of a torus in which `last_axis` has changed places with the last.
std::vector<Port> children_of(const Shape& shape, NodeId root, NodeId node, size_t last_axis) {
  std::vector<uint8_t> axes(shape.axes());
  std::iota(axes.begin(), axes.end(), 0);
  std::swap(axes[last_axis], axes.back());
  std::vector<uint32_t> sides;
  for (uint8_t axis : axes) sides.push_back(shape.side(axis));
  const Shape turned = *Shape::parse(fmt::format("{}", fmt::join(sides, "x")));
  const auto turn = [&](NodeId id) {
    Coordinates at = shape.coordinates(id);
    std::swap(at[last_axis], at[axes.size() - 1]);
    return turned.node_at(at);
  };
  std::vector<Port> ports;
  for (const auto& child : shortest_path_links(turned, turn(root), turn(node)).children) {
    const Direction direction = turned.direction(child.port);
    ports.push_back(shape.port({axes[direction.axis], direction.sign}));
  }
  return ports;
}

}  // namespace

FloorNode::FloorNode(const Scenario& scenario, NodeId node, size_t last_axis, FloorLinks sockets,
                     FloorLog& log, const RunClock& clock)
    : scenario_(scenario),
      log_(log),
      clock_(clock),
      links_(sockets.size()),
      arrivals_(scenario.messages.size()) {
  for (size_t port = 0; port < links_.size(); ++port)
    links_[port].socket = std::move(sockets[port]);
  for (NodeId root : scenario.controllers) {
    children_[Source(root.value)] = children_of(scenario.shape, root, node, last_axis);
  }
  for (size_t i = 0; i < scenario.messages.size(); ++i) {
    if (scenario.messages[i].source.value == node.value) unpublished_.push_back(i);
  }
  writer_ = std::jthread([this](std::stop_token stop) { write_outcome_ = write(stop); });
  relayer_ = std::jthread([this](std::stop_token stop) { relay_outcome_ = relay(stop); });
}

std::optional<Duration> FloorNode::cpu_time() {
  Duration total{};
  for (std::jthread* thread : {&relayer_, &writer_}) {
    clockid_t clock;
    if (::pthread_getcpuclockid(thread->native_handle(), &clock) != 0) return std::nullopt;
    total += read_cpu_clock(clock).value_or(0s);
  }
  return total;
}

Result<> FloorNode::stop() {
  relayer_ = {};
  writer_ = {};
  return relay_outcome_ ? write_outcome_ : relay_outcome_;
}

std::span<uint8_t> FloorNode::Inbox::room() {
  if (rest.size() < sizeof(Header) + kMaxDataBytes) {
    Chunk next(new uint8_t[kChunkBytes]);
    std::ranges::copy(rest.first(filled), next.get());
    chunk = std::move(next);
    rest = {chunk.get(), kChunkBytes};
  }
  return rest.subspan(filled);
}

Result<> FloorNode::relay(std::stop_token stop) {
  ask_for_prompt_wake_ups();
  std::vector<pollfd> watched(links_.size());
  for (RunTime next_due{}; !stop.stop_requested();) {
    for (size_t port = 0; port < links_.size(); ++port) {
      const short events = links_[port].unsent.empty() ? POLLIN : POLLIN | POLLOUT;
      watched[port] = {links_[port].socket.get(), events};
    }
    const RunTime now = clock_.now();
    const timespec timeout{0, (std::clamp(next_due, now, now + kLongestWait) - now) / 1ns};
    ::ppoll(watched.data(), watched.size(), &timeout, nullptr);

    const Time turn_began = std::chrono::steady_clock::now();
    for (size_t port = 0; port < links_.size(); ++port) {
      if (watched[port].revents & ~POLLOUT) TRY(receive(links_[port]));
    }
    next_due = publish_what_is_due();
    for (Link& link : links_) send(link);
    if (routed_.empty()) continue;
    {
      std::lock_guard lock(mutex_);
      std::ranges::move(routed_, std::back_inserter(unwritten_));
    }
    has_unwritten_.notify_one();
    routed_.clear();
    if (scenario_.pace) std::this_thread::sleep_until(turn_began + *scenario_.pace);
  }
  return {};
}

// A link that closes is not an error, as all do at the end. What it still owed is missing.
Result<> FloorNode::receive(Link& link) {
  for (Inbox& inbox = link.inbox;;) {
    const std::span<uint8_t> room = inbox.room();
    const ssize_t bytes = ::recv(link.socket.get(), room.data(), room.size(), 0);
    if (bytes == 0 || (bytes < 0 && errno != EAGAIN)) link.socket = {};
    if (bytes <= 0) return {};
    bytes_received_ += bytes;
    inbox.filled += bytes;
    for (Header message; inbox.filled >= sizeof message;) {
      std::memcpy(&message, inbox.rest.data(), sizeof message);
      if (message >= scenario_.messages.size()) return fail("a link of the floor carries garbage");
      if (inbox.filled < sizeof message + scenario_.messages[message].bytes) break;
      route(inbox, message);
    }
    if (size_t(bytes) < room.size()) return {};
  }
}

// Returns when the next is due.
RunTime FloorNode::publish_what_is_due() {
  for (; !unpublished_.empty(); unpublished_.pop_front()) {
    const Header message = unpublished_.front();
    if (const RunTime due = scenario_.messages[message].due; due > clock_.now()) return due;
    const ByteSpan payload = log_.payload(message);
    uint8_t* const room = own_inbox_.room().data();
    std::memcpy(room, &message, sizeof message);
    copy_bytes(payload, room + sizeof message);
    own_inbox_.filled = sizeof message + payload.size();
    route(own_inbox_, message);
  }
  return kNever;
}

// Takes the frame at the front of the inbox, and queues it for the children and the log.
void FloorNode::route(Inbox& inbox, size_t message) {
  const Planned& planned = scenario_.messages[message];
  const size_t bytes = sizeof(Header) + planned.bytes;
  routed_.push_back({message, inbox.rest.first(bytes), inbox.chunk});
  for (Port port : children_[planned.source]) links_[port.value].unsent.push_back(routed_.back());
  inbox.rest = inbox.rest.subspan(bytes);
  inbox.filled -= bytes;
}

void FloorNode::send(Link& link) {
  if (!link.socket) link.unsent.clear();
  if (link.unsent.empty()) return;
  iovec parts[IOV_MAX];
  msghdr all{.msg_iov = parts, .msg_iovlen = std::min(link.unsent.size(), std::size(parts))};
  for (size_t i = 0; i < all.msg_iovlen; ++i) {
    parts[i] = {const_cast<uint8_t*>(link.unsent[i].bytes.data()), link.unsent[i].bytes.size()};
  }
  for (ssize_t sent = ::sendmsg(link.socket.get(), &all, MSG_NOSIGNAL); sent > 0;) {
    ByteSpan& front = link.unsent.front().bytes;
    const size_t taken = std::min<size_t>(sent, front.size());
    sent -= taken;
    front = front.subspan(taken);
    if (front.empty()) link.unsent.pop_front();
  }
}

Result<> FloorNode::write(std::stop_token stop) {
  ask_for_prompt_wake_ups();
  for (std::vector<Frame> frames; !stop.stop_requested(); frames.clear()) {
    {
      std::unique_lock lock(mutex_);
      has_unwritten_.wait(lock, stop, [&] { return !unwritten_.empty(); });
      frames.swap(unwritten_);
    }
    const auto add = [&](const Frame& frame) {
      return log_.add(frame.message, frame.bytes.subspan(sizeof(Header)));
    };
    for (auto first = frames.begin(), end = first; first != frames.end();) {
      while (end != frames.end() && add(*end)) ++end;
      TRY(log_.commit());
      durable_messages_ += end - first;
      for (const RunTime now = clock_.now(); first != end; ++first) {
        arrivals_.note(first->message, now);
      }
    }
  }
  return {};
}

}  // namespace toruscast::lab

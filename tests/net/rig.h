// Meshes on real loopback sockets, all on one loop, with a clock that a test may put forward.
#pragma once

#include <arpa/inet.h>
#include <gmock/gmock.h>

#include <list>

#include "net/channel.h"
#include "net/mesh.h"
#include "net/socket.h"
#include "net/topology_validator.h"

namespace toruscast {

constexpr Port kPlusX(0), kMinusX(1), kPlusY(2), kMinusY(3);

struct TestNode : LinkListener {
  void link_up(Port port) override { events.push_back(fmt::format("up {}", port)); }
  void link_down(Port port) override { events.push_back(fmt::format("down {}", port)); }
  void receive(Port, ByteSpan frame) override { frames.emplace_back(frame.begin(), frame.end()); }

  bool is_up(Port port) const { return mesh->status(port).up; }
  std::string problem(Port port) const { return mesh->status(port).problem; }

  std::unique_ptr<Mesh> mesh;
  std::vector<std::string> events;
  std::vector<Bytes> frames;
};

// A 4x4 torus, of which a test starts the nodes it needs. Node 5 dials 6 and 9, and answers 4
// and 1.
class Rig : public testing::Test {
 protected:
  Rig() {
    for (uint32_t node = 0; node < shape_.nodes(); ++node) {
      keys_.push_back(generate_node_key());
      addresses_.push_back(reserve_address());
    }
  }

  MeshOptions options(uint32_t node) const {
    MeshOptions options{"test", 1, shape_, NodeId(node), addresses_[node], keys_[node].secret_key};
    for (Port port; port.value < shape_.links(); ++port) {
      const uint32_t peer = shape_.neighbour(NodeId(node), port).value;
      options.neighbours.push_back({addresses_[peer], {keys_[peer].public_key}});
    }
    return options;
  }

  TestNode& start(uint32_t node) { return start(options(node)); }
  TestNode& start(const MeshOptions& options, EventLoop* loop = nullptr) {
    TestNode& node = nodes_.emplace_back();
    auto mesh = Mesh::open(options, loop ? *loop : loop_);
    if (!mesh) throw std::runtime_error(mesh.error());
    node.mesh = std::move(*mesh);
    node.mesh->set_listener(node);
    return node;
  }

  // A caller with `node`'s config that says whatever the test queues, frames and all.
  struct Puppet {
    Hello hello;
    std::optional<Channel> channel;
    std::vector<std::string> heard;

    void greet() {
      channel->queue_bytes(encode_hello(hello));
      channel->queue_bytes(as_bytes("+"));
    }
  };
  Puppet& puppet(const MeshOptions& options, Port port) {
    const NodeKeyBytes secret = *parse_node_key(options.secret_key);
    const TopologyValidator validator = *TopologyValidator::create(options, secret);
    Puppet& puppet = puppets_.emplace_back();
    puppet.hello = validator.hello(port);
    puppet.channel.emplace(loop_, *TlsContext::create(secret),
                           *Destination(options.neighbours[port.value].address).dial(now()),
                           [&](ByteSpan frame) { puppet.heard.emplace_back(as_text(frame)); });
    puppet.channel->call(validator.server_name(port));
    return puppet;
  }

  Time now() const { return std::chrono::steady_clock::now() + skipped_; }

  void turn() {
    for (TestNode& node : nodes_) {
      if (node.mesh) node.mesh->step(now());
    }
    for (Puppet& puppet : puppets_) puppet.channel->flush(now());
    loop_.poll(std::chrono::steady_clock::now() + 1ms);
  }

  [[nodiscard]] bool eventually(const std::function<bool()>& condition) {
    for (const Time limit = now() + 20s; now() < limit; turn()) {
      if (condition()) return true;
    }
    return false;
  }

  void pass(Duration time) {
    for (; time > 0s; time -= 250ms) {
      skipped_ += 250ms;
      for (int i = 0; i < 8; ++i) turn();
    }
  }

  testing::AssertionResult names(const TestNode& node, Port port, const std::string& pattern) {
    const auto matches = testing::Matches(testing::ContainsRegex(pattern));
    if (eventually([&] { return matches(node.problem(port)); })) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "the problem is: " << node.problem(port);
  }

  // A bound socket that does not listen keeps other programs off the port, but not our meshes.
  std::string reserve_address() {
    const int socket = reserved_.emplace_back(::socket(AF_INET, SOCK_STREAM, 0)).get();
    const int on = 1;
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    INVARIANT(bind(socket, reinterpret_cast<sockaddr*>(&address), size) == 0);
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
    return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  const Shape shape_ = *Shape::parse("4x4");
  std::vector<NodeKeyPair> keys_;
  std::vector<std::string> addresses_;
  std::vector<Fd> reserved_;
  Duration skipped_{};
  EventLoop loop_;
  EventLoop other_loop_;  // for a node that reads only when the test lets it
  std::list<TestNode> nodes_;
  std::list<Puppet> puppets_;
};

}  // namespace toruscast

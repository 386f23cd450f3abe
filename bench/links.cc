// What the link layer costs by itself: one process a node on loopback, with no protocol and no
// disk.
//
//   links_bench SHAPE FRAMES_PER_S FRAME_BYTES BATCHES_PER_S SECONDS [SENDERS]
//
// Each node, or each of the first SENDERS, spreads FRAMES_PER_S over its links, in BATCHES_PER_S
// even batches. A frame is left out if its link has no room.
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <ctime>

#include "net/mesh.h"
#include "wire/node_key.h"

namespace toruscast {
namespace {

struct Load {
  uint64_t frames_per_s, frame_bytes, batches_per_s;
  Duration length;
  uint64_t senders;
};

// In memory that all the processes share.
struct Totals {
  std::atomic<uint64_t> nodes_up, nodes_done, last_up_us, cpu_us, frames, links_lost;
  std::atomic<uint64_t> senders_cpu_us, senders_step_us, frames_sent;
};

Time now() { return std::chrono::steady_clock::now(); }

class BenchNode : LinkListener {
 public:
  explicit BenchNode(const MeshOptions& options) : shape_(options.shape), self_(options.self) {
    auto mesh = Mesh::open(options, loop_);
    if (!mesh) throw std::runtime_error(mesh.error());
    mesh_ = std::move(*mesh);
    mesh_->set_listener(*this);
  }

  void run(const Load& load, Time began, Totals& totals) {
    run_until([&] { return links_up_ == shape_.links(); });
    if (++totals.nodes_up == shape_.nodes()) totals.last_up_us = (now() - began) / 1us;
    run_until([&] { return totals.nodes_up == shape_.nodes(); });
    frames_ = 0;
    const std::clock_t cpu_before = std::clock();
    send(load);
    const uint64_t cpu_us = (std::clock() - cpu_before) * 1'000'000 / CLOCKS_PER_SEC;
    totals.cpu_us += cpu_us;
    if (self_.value < load.senders) {
      totals.senders_cpu_us += cpu_us;
      totals.senders_step_us += step_time_ / 1us;
      totals.frames_sent += frames_sent_;
    }
    totals.frames += frames_;
    totals.links_lost += links_lost_;
    ++totals.nodes_done;
    run_until([&] { return totals.nodes_done == shape_.nodes(); });
  }

 private:
  void link_up(Port) override { ++links_up_; }
  void link_down(Port) override { --links_up_, ++links_lost_; }
  void receive(Port, ByteSpan) override { ++frames_; }

  void run_until(const std::function<bool()>& done) {
    while (!done()) loop_.poll(mesh_->step(now()));
  }

  void send(const Load& load) {
    const Bytes payload(load.frame_bytes);
    const Time start = now();
    uint64_t sent = 0;
    for (uint64_t batch = 1; now() < start + load.length; ++batch) {
      const Time due = start + Duration(1s) * batch / load.batches_per_s;
      do {
        const Time before = now();
        const Time wake = mesh_->step(before);
        step_time_ += now() - before;
        loop_.poll(std::min(due, wake));
      } while (now() < due);
      if (self_.value >= load.senders) continue;
      for (; sent < batch * load.frames_per_s / load.batches_per_s; ++sent) {
        const Port port(sent % shape_.links());
        if (!mesh_->has_room(port)) continue;
        mesh_->send(port, Accept{payload});
        ++frames_sent_;
      }
    }
  }

  Shape shape_;
  NodeId self_;
  EventLoop loop_;
  std::unique_ptr<Mesh> mesh_;
  size_t links_up_ = 0, links_lost_ = 0, frames_ = 0, frames_sent_ = 0;
  Duration step_time_{};
};

MeshOptions options_of(const Shape& shape, NodeId node, const std::vector<NodeKeyPair>& keys) {
  const auto address = [](NodeId id) {
    return fmt::format("127.77.{}.{}:7700", id.value / 250, id.value % 250 + 1);
  };
  MeshOptions options{"bench", 1, shape, node, address(node), keys[node.value].secret_key};
  for (Port port; port.value < shape.links(); ++port) {
    const NodeId peer = shape.neighbour(node, port);
    options.neighbours.push_back({address(peer), {keys[peer.value].public_key}});
  }
  return options;
}

int run_all(const Shape& shape, const Load& load) {
  std::vector<NodeKeyPair> keys(shape.nodes());
  std::ranges::generate(keys, generate_node_key);
  Totals& totals = *new (mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Totals();
  const Time began = now();
  for (NodeId node; node.value < shape.nodes(); ++node) {
    if (fork() != 0) continue;
    alarm(load.length / 1s + 60);  // in case another node never comes up
    BenchNode(options_of(shape, node, keys)).run(load, began, totals);
    _exit(0);
  }
  while (wait(nullptr) > 0) continue;
  if (totals.nodes_done != shape.nodes()) return fmt::print(stderr, "some nodes failed\n"), 1;

  const double node_seconds = shape.nodes() * (load.length / 1.0s);
  fmt::print(
      "all up after {:.2f} s, {} links lost; a node took in {:.0f} frames/s on {:.5f} cores\n",
      totals.last_up_us / 1e6, totals.links_lost.load(), totals.frames / node_seconds,
      totals.cpu_us / 1e6 / node_seconds);
  const double sender_seconds = load.senders * (load.length / 1.0s);
  fmt::print("a sender sent {:.0f} MB/s on {:.3f} cores, and spent {:.3f} of its time writing\n",
             totals.frames_sent * load.frame_bytes / 1e6 / sender_seconds,
             totals.senders_cpu_us / 1e6 / sender_seconds,
             totals.senders_step_us / 1e6 / sender_seconds);
  return 0;
}

}  // namespace
}  // namespace toruscast

int main(int argc, char** argv) {
  using namespace toruscast;
  const auto shape = Shape::parse(argc == 6 || argc == 7 ? argv[1] : "");
  if (!shape || std::atoi(argv[4]) <= 0) {
    fmt::print(
        stderr,
        "usage: links_bench SHAPE FRAMES_PER_S FRAME_BYTES BATCHES_PER_S SECONDS [SENDERS]\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::off);
  return run_all(*shape,
                 {std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]),
                  std::stoi(argv[5]) * 1s, argc == 7 ? std::stoul(argv[6]) : shape->nodes()});
}

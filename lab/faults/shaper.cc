#include "lab/faults/shaper.h"

#include <sched.h>

#include <cstring>

#include "lab/host/namespaces.h"
#include "net/mesh.h"

namespace toruscast::lab {
namespace {

// Jumbo frames. Loopback's own 64 KiB would hold a slow queue for many milliseconds at a time.
constexpr size_t kPacketBytes = 9000;
// The rate of a queue while no cap is on it. Loopback never reaches it.
constexpr double kUnlimitedMbit = 400'000;
// Every node's port lies below the range from which diallers get theirs.
constexpr uint32_t kFirstPort = 10'000;

// The shaper must never touch the machine's own loopback device.
bool in_private_network = false;

// Gives the commands to `ip` or `tc`, whose complaints go to standard error.
Result<> run_batch(std::string_view program, const std::string& commands) {
  // After a failure `cat` takes the rest of the commands, so that writing them raises no SIGPIPE.
  const std::string shell = fmt::format(
      "PATH=$PATH:/usr/sbin:/sbin {} -batch - || {{ cat >/dev/null; exit 1; }}", program);
  FILE* const input = ::popen(shell.c_str(), "we");
  if (!input) return fail("cannot run {}: {}", program, std::strerror(errno));
  std::fputs(commands.c_str(), input);
  if (::pclose(input) == 0) return {};
  return fail("`{}` failed; a cap needs iproute2, and a kernel with sch_htb and cls_u32", program);
}

std::string cable_host(NodeId dialler, Port port) {
  return fmt::format("127.{}.{}.{}", 1 + port.value, dialler.value >> 8, dialler.value & 255);
}

// A millisecond of burst makes up for the lateness of the kernel's timer.
std::string set_rate(size_t bottleneck, double mbit) {
  const size_t burst = std::max<size_t>(mbit * 1e6 / 8 / 1000, kPacketBytes);
  return fmt::format(
      "class replace dev lo parent 1: classid 1:{0:x} htb rate {1:.0f}bit burst {2} cburst {2} "
      "quantum {3}\n",
      bottleneck + 1, mbit * 1e6, burst, kPacketBytes);
}

// Packets that match no filter, or that go to class 1:0, pass at once. Those under 64 bytes are
// bare acknowledgements: a real one is not queued behind the data that flows the other way. The
// rest look for their filter in tables 2 and 3, by the last byte of their source and their
// destination.
constexpr std::string_view kRoot = R"(qdisc add dev lo root handle 1: htb direct_qlen 1000000
filter add dev lo parent 1: prio 1 protocol ip u32 match u16 0 0xffc0 at 2 flowid 1:0
filter add dev lo parent 1: prio 1 protocol ip handle 2: u32 divisor 256
filter add dev lo parent 1: prio 1 protocol ip handle 3: u32 divisor 256
filter add dev lo parent 1: prio 1 protocol ip u32 match u32 0 0 hashkey mask 0xff at 12 link 2:
filter add dev lo parent 1: prio 1 protocol ip u32 match u32 0 0 hashkey mask 0xff at 16 link 3:
)";

}  // namespace

Result<> enter_private_network() {
  if (!enter_namespaces(CLONE_NEWNET)) {
    return fail("a cap needs a network namespace, which this system does not allow: {}",
                std::strerror(errno));
  }
  in_private_network = true;
  return run_batch("ip", fmt::format("link set lo mtu {} up\n", kPacketBytes));
}

std::string shaped_listen_address(NodeId node) {
  return fmt::format("0.0.0.0:{}", kFirstPort + node.value);
}

std::string shaped_dial_address(const Shape& shape, NodeId node, Port port) {
  return fmt::format("{}:{}", cable_host(node, port),
                     kFirstPort + shape.neighbour(node, port).value);
}

Shaper::Shaper(const Scenario& scenario) : shape_(scenario.shape) {
  for (NodeId node; node.value < shape_.nodes(); ++node) {
    Bottleneck whole_node;
    for (const Fault& fault : scenario.faults) {
      if (std::ranges::binary_search(fault.capped_nodes, node)) whole_node.caps.push_back(&fault);
    }
    for (Port port; port.value < shape_.links(); ++port) {
      whole_node.inlets.emplace_back(node, port);
      const Cable cable = cable_between(node, shape_.neighbour(node, port));
      Bottleneck link{.inlets = {{node, port}}};
      for (const Fault& fault : scenario.faults) {
        if (std::ranges::binary_search(fault.capped_cables, cable)) link.caps.push_back(&fault);
      }
      if (!link.caps.empty()) bottlenecks_.push_back(std::move(link));
    }
    if (!whole_node.caps.empty()) bottlenecks_.push_back(std::move(whole_node));
  }
}

// A node receives from its cable's address if it dialled, and at that address if it was dialled.
std::string Shaper::filter(NodeId node, Port port, size_t bottleneck) const {
  const bool dialled = dials(shape_, node, port);
  const NodeId dialler = dialled ? node : shape_.neighbour(node, port);
  return fmt::format(
      "filter add dev lo parent 1: prio 1 protocol ip u32 ht {}:{:x}: match ip {} {} flowid "
      "1:{:x}\n",
      dialled ? 2 : 3, dialler.value & 255, dialled ? "src" : "dst",
      cable_host(dialler, dialled ? port : shape_.opposite(port)), bottleneck + 1);
}

Result<> Shaper::install() {
  if (bottlenecks_.empty()) return {};
  if (!in_private_network) return fail("only `toruscast-lab run` can play a cap");
  std::string commands(kRoot);
  for (size_t i = 0; i < bottlenecks_.size(); ++i) {
    bottlenecks_[i].mbit = kUnlimitedMbit;
    commands += set_rate(i, kUnlimitedMbit);
    // The queue holds more than the socket buffers of all its senders, so nothing is lost.
    commands += fmt::format("qdisc add dev lo parent 1:{:x} bfifo limit 256m\n", i + 1);
    for (const auto& [node, port] : bottlenecks_[i].inlets) commands += filter(node, port, i);
  }
  return run_batch("tc", commands);
}

Result<> Shaper::follow(RunTime now) {
  std::string commands;
  for (size_t i = 0; i < bottlenecks_.size(); ++i) {
    double mbit = kUnlimitedMbit;
    for (const Fault* cap : bottlenecks_[i].caps) {
      // A cap that begins at zero is in place before the first message is due.
      if (cap->during.contains(std::max(now, 0us))) mbit = std::min(mbit, cap->mbit);
    }
    if (std::exchange(bottlenecks_[i].mbit, mbit) != mbit) commands += set_rate(i, mbit);
  }
  return commands.empty() ? Result<>() : run_batch("tc", commands);
}

}  // namespace toruscast::lab

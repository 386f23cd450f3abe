#include "lab/run/sizing.h"

#include <bit>

#include "lab/cluster/cluster.h"
#include "lab/faults/cabling.h"

namespace toruscast::lab {
namespace {

// Headers, and the padding that ends a commit, if every message is committed alone.
constexpr uint64_t kOverheadBytes = 512 + kBlockBytes / 2;

// The most that the neighbours let through.
uint64_t flood_bytes(const Scenario& scenario) {
  double bytes = 0;
  for (const Fault& fault : scenario.faults) {
    if (!fault.floods()) continue;
    const Interval during = scenario.before_drain(fault.during);
    for (NodeId node : fault.nodes) {
      const SourceRate rate = scenario.rates.at(node);
      const bool are_full = 2 * (fault.message_bytes + kOverheadBytes) > kMaxDataBytes;
      const double entries_per_s =
          std::min<double>(are_full ? rate.full_entries_per_s() : rate.entries_per_s,
                           rate.bytes_per_s / (fault.message_bytes + 1.0));
      bytes += entries_per_s * (fault.message_bytes + kOverheadBytes) *
                   to_seconds(during.until - during.from) +
               kMaxUnsettledBytes;
    }
  }
  return bytes;
}

// What one node's log must have room for. A controller's neighbour commits twice for each of its
// messages, but writes the message once.
uint64_t log_bytes(const Scenario& scenario, uint64_t payload,
                   const std::map<Source, uint64_t>& counts, NodeId node) {
  uint64_t bytes = payload + scenario.messages.size() * kOverheadBytes;
  for (Port port; port.value < scenario.shape.links(); ++port) {
    const auto staged = counts.find(Source(scenario.shape.neighbour(node, port).value));
    if (staged != counts.end()) bytes += staged->second * kOverheadBytes;
  }
  for (const uint64_t limit : {scenario.log.retain_bytes, scenario.disk_bytes}) {
    if (limit != 0) bytes = std::min(bytes, limit);
  }
  return bytes;
}

Needs needs_of(const Scenario& scenario, size_t nodes, uint64_t log_bytes) {
  const size_t proxies = Cabling::proxies_for(scenario);
  const size_t controllers = scenario.controllers.size();
  Needs needs = needs_of_nodes(nodes);
  needs.descriptors += nodes + controllers + 5 * proxies;
  needs.threads += 2 * controllers + proxies;
  needs.memory_bytes += nodes * (4 * scenario.messages.size() +
                                 std::min<uint64_t>(scenario.payload_bytes(), 16 * MiB));
  (scenario.disk_bytes == 0 ? needs.disk_bytes : needs.memory_bytes) += log_bytes;
  return needs;
}

}  // namespace

Result<std::map<NodeId, LogLimits>> size_run(const Scenario& scenario,
                                             std::span<const NodeId> nodes, bool rejoining,
                                             const Path& folder) {
  std::map<Source, uint64_t> counts;
  for (const Planned& message : scenario.messages) ++counts[message.source];
  const uint64_t payload = scenario.payload_bytes() + flood_bytes(scenario);
  std::map<NodeId, LogLimits> logs;
  uint64_t total = 0;
  // A run that abandons its backlog may write only a small part of what it offers.
  const bool is_size_known = !scenario.abandons_backlog;
  for (NodeId node : nodes) {
    const uint64_t bytes = log_bytes(scenario, payload, counts, node);
    LogLimits& log = logs[node] = scenario.log;
    if (log.segment_bytes == 0)
      log.segment_bytes = std::clamp(std::bit_floor(bytes / 8), MiB, 64 * MiB);
    total += 2 * log.segment_bytes + (is_size_known ? bytes : 0);
    if (is_size_known && !rejoining && !scenario.strikes(node, &Fault::kills))
      log.spare_bytes = bytes;
  }
  Needs needs = needs_of(scenario, nodes.size(), total);
  if (rejoining) needs.disk_bytes = 0;  // it had the room, and its logs have taken some
  TRY(check_resources(needs, folder));
  return logs;
}

}  // namespace toruscast::lab

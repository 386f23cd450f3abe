#include "manifest/former_ids.h"

namespace toruscast {

std::vector<std::pair<uint64_t, NodeId>> former_ids(const ManifestHistory& history,
                                                    ManifestVersion version, NodeId node) {
  std::vector<std::pair<uint64_t, NodeId>> ids;
  for (; version > kFirstManifest && history.at(version); version = version - 1) {
    const Manifest& after = *history.at(version);
    const Manifest& before = *history.at(version - 1);
    if (before.topology.epoch == after.topology.epoch) continue;
    const NodeKeyBytes& key = after.node_keys[node];
    node = NodeId();
    while (node.value < before.node_keys.size() && before.node_keys[node] != key) ++node;
    if (key == kNoNodeKey || node.value == before.node_keys.size()) break;
    ids.emplace_back(before.topology.epoch, node);
  }
  return ids;
}

}  // namespace toruscast

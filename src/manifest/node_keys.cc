#include "manifest/node_keys.h"

namespace toruscast {

NodeKeys::NodeKeys(size_t nodes)
    : size_(nodes), pages_((nodes + kPageKeys - 1) / kPageKeys, std::make_shared<const Page>()) {}

const NodeKeyBytes& NodeKeys::operator[](NodeId node) const {
  INVARIANT(node.value < size_);
  return (*pages_[node.value / kPageKeys])[node.value % kPageKeys];
}

void NodeKeys::set(NodeId node, const NodeKeyBytes& key) {
  if ((*this)[node] == key) return;
  auto page = std::make_shared<Page>(*pages_[node.value / kPageKeys]);
  (*page)[node.value % kPageKeys] = key;
  pages_[node.value / kPageKeys] = std::move(page);
}

}  // namespace toruscast

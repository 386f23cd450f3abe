#pragma once

#include <memory>
#include <vector>

#include "base/ids.h"
#include "wire/node_key.h"

namespace toruscast {

// Stands for the key of a node that has none, and so gets no link.
constexpr NodeKeyBytes kNoNodeKey{};

// Every node's public key. Copies share their pages, so a version of the manifest that replaces one
// key of 4,096 costs 3 KiB in place of 128 KiB.
class NodeKeys {
 public:
  NodeKeys() = default;
  explicit NodeKeys(size_t nodes);  // each with kNoNodeKey

  size_t size() const { return size_; }
  const NodeKeyBytes& operator[](NodeId node) const;
  void set(NodeId node, const NodeKeyBytes& key);

 private:
  static constexpr size_t kPageKeys = 64;
  using Page = std::array<NodeKeyBytes, kPageKeys>;

  size_t size_ = 0;
  std::vector<std::shared_ptr<const Page>> pages_;
};

}  // namespace toruscast

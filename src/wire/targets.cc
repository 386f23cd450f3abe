#include "wire/targets.h"

#include "wire/codec.h"

namespace toruscast {

Bytes Targets::encode(uint64_t epoch, std::span<const NodeId> nodes) {
  INVARIANT(!nodes.empty() && std::ranges::is_sorted(nodes));
  Bytes bytes;
  Writer{bytes}(epoch, nodes.front());
  const size_t start = bytes.size();
  bytes.resize(start + (nodes.back() - nodes.front()) / 8 + 1);
  for (const NodeId node : nodes) {
    const uint32_t bit = node - nodes.front();
    bytes[start + bit / 8] |= 1 << bit % 8;
  }
  return bytes;
}

std::optional<Targets> Targets::decode(ByteSpan bytes) {
  Targets targets;
  Reader in(bytes);
  in(targets.epoch_, targets.first_);
  const ByteSpan bitmap = targets.bitmap_ = in.rest();
  if (bitmap.empty() || (bitmap.front() & 1) == 0 || bitmap.back() == 0 ||
      targets.first_.value + 8 * bitmap.size() > UINT32_MAX) {
    return std::nullopt;
  }
  return targets;
}

bool Targets::contains(NodeId node) const {
  const uint32_t bit = node - first_;
  return node >= first_ && bit / 8 < bitmap_.size() && (bitmap_[bit / 8] >> bit % 8 & 1) != 0;
}

std::vector<NodeId> Targets::nodes() const {
  std::vector<NodeId> nodes;
  for (size_t bit = 0; bit < 8 * bitmap_.size(); ++bit) {
    if (contains(first_ + bit)) nodes.push_back(first_ + bit);
  }
  return nodes;
}

Addressee addressee(ByteSpan targets, uint64_t epoch, NodeId self) {
  if (targets.empty()) return Addressee::kThisNode;
  const std::optional<Targets> named = Targets::decode(targets);
  if (!named || named->epoch() != epoch) return Addressee::kUnknown;
  return named->contains(self) ? Addressee::kThisNode : Addressee::kOtherNodes;
}

}  // namespace toruscast

// The inner nodes of a table's Merkle tree, so that a change costs the hashing of one path.
#pragma once

#include <bitset>
#include <deque>

#include "state/value.h"

namespace toruscast::state {

// A node at depth d covers the slots that start with the same d hex digits, which are its prefix.
class MerkleCache {
 public:
  static constexpr uint32_t kLeafDepth = 3;
  static constexpr uint32_t kDigitBits = 4;
  static constexpr uint32_t kFanOut = 1 << kDigitBits;

  using Children = std::array<Digest, kFanOut>;

  static uint32_t prefix_of(const Slot& slot, uint32_t depth) {
    return static_cast<uint32_t>(slot[0] << 8 | slot[1]) >> (16 - kDigitBits * depth);
  }

  // Whether children() has been called for this inner node.
  bool has(uint32_t depth, uint32_t prefix) const { return places_[number(depth, prefix)] != 0; }
  // The digests of an inner node's children, of which only the fresh ones mean anything.
  Children& children(uint32_t depth, uint32_t prefix) {
    uint16_t& place = places_[number(depth, prefix)];
    if (place == 0) {
      nodes_.emplace_back();
      place = static_cast<uint16_t>(nodes_.size());
    }
    return nodes_[place - 1];
  }
  Digest& root() { return root_; }

  // Whether the digest of this node or leaf is up to date, in root() or in its parent's children().
  bool is_fresh(uint32_t depth, uint32_t prefix) const { return is_fresh_[number(depth, prefix)]; }
  void set_fresh(uint32_t depth, uint32_t prefix) { is_fresh_.set(number(depth, prefix)); }
  // How many leaves have changed since the root was last fresh.
  size_t changed_leaves() const { return is_fresh(0, 0) ? 0 : changed_leaves_; }
  // The row in this slot has come, gone or changed.
  void invalidate(const Slot& slot) {
    if (is_fresh(0, 0)) has_changed_.reset();
    changed_leaves_ = (is_fresh(0, 0) ? 0 : changed_leaves_) +
                      (has_changed_[prefix_of(slot, kLeafDepth)] ? 0 : 1);
    has_changed_.set(prefix_of(slot, kLeafDepth));
    for (uint32_t depth = 0; depth <= kLeafDepth; ++depth)
      is_fresh_.reset(number(depth, prefix_of(slot, depth)));
  }

 private:
  // How many nodes lie above each depth.
  static constexpr std::array<uint32_t, kLeafDepth + 2> kAbove{0, 1, 17, 273, 4369};
  static uint32_t number(uint32_t depth, uint32_t prefix) { return kAbove[depth] + prefix; }

  size_t changed_leaves_ = 0;
  Digest root_{};
  std::bitset<kAbove[kLeafDepth + 1]> is_fresh_;
  std::bitset<1 << kDigitBits * kLeafDepth> has_changed_;
  std::array<uint16_t, kAbove[kLeafDepth]> places_{};  // in nodes_, counted from 1
  std::deque<Children> nodes_;
};

}  // namespace toruscast::state

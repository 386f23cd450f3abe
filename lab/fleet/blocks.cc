#include "lab/fleet/blocks.h"

#include <numeric>
#include <optional>

namespace toruscast::lab {
namespace {

// The links that leave a block, all blocks together, if each axis is cut into so many slices. Among
// equal cuts, the best has the most of them along the axis whose trees carry parity, and so carry
// little.
std::pair<uint64_t, uint64_t> crossings(const Shape& shape, const Coordinates& slices) {
  std::array<uint64_t, kMaxAxes> links{};
  for (size_t axis = 0; axis < kMaxAxes; ++axis) {
    if (slices[axis] > 1) links[axis] = uint64_t(slices[axis]) * shape.nodes() / shape.side(axis);
  }
  const uint64_t all = std::reduce(links.begin(), links.end());
  return {all, all - links[shape.longest_axis()]};
}

// The best way to cut the axes from `axis` on into `blocks`, the earlier ones being as in `slices`.
std::optional<Coordinates> best_slices(const Shape& shape, Coordinates slices, size_t axis,
                                       size_t blocks) {
  if (axis == kMaxAxes) return blocks == 1 ? std::optional(slices) : std::nullopt;
  std::optional<Coordinates> best;
  for (slices[axis] = 1; slices[axis] <= shape.side(axis); ++slices[axis]) {
    if (blocks % slices[axis] != 0) continue;
    const auto found = best_slices(shape, slices, axis + 1, blocks / slices[axis]);
    if (found && (!best || crossings(shape, *found) < crossings(shape, *best))) best = found;
  }
  return best;
}

}  // namespace

Result<std::vector<std::vector<NodeId>>> cut_into_blocks(const Shape& shape, size_t hosts) {
  const std::optional<Coordinates> slices = best_slices(shape, {}, 0, hosts);
  if (!slices) {
    return fail("{} cannot be cut into {} boxes; use another number of hosts", shape.to_string(),
                hosts);
  }
  std::vector<std::vector<NodeId>> blocks(hosts);
  for (NodeId node; node.value < shape.nodes(); ++node) {
    const Coordinates at = shape.coordinates(node);
    size_t host = 0;
    for (size_t axis = shape.axes(); axis-- > 0;) {
      host = host * (*slices)[axis] + at[axis] * (*slices)[axis] / shape.side(axis);
    }
    blocks[host].push_back(node);
  }
  return blocks;
}

}  // namespace toruscast::lab

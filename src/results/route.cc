#include "results/route.h"

#include "torus/trees.h"
#include "wire/codec.h"
#include "wire/hash.h"

namespace toruscast::results {
namespace {

// Barring half of the nodes bars both of two liars once in four times, and leaves nearly all of a
// torus of three dimensions connected. Thinner tori and narrow passages need the smaller shares.
constexpr std::array<uint8_t, 7> kBarredShares{128, 64, 128, 128, 96, 128, 16};

bool is_barred(const Route& route, NodeId node) {
  return route.barred_256ths > 0 &&
         sha256(FixedBuffer<12>(route.seed, node).bytes())[0] < route.barred_256ths;
}

}  // namespace

Route Route::for_attempt(const Shape& shape, size_t attempt, uint64_t seed) {
  if (attempt == 0 || shape.links() == 0) return {};
  // Once each tree has had a turn, another helps only if the faults have changed.
  const size_t trees_every = attempt <= 2 * shape.links() ? 2 : 8;
  if (attempt % trees_every == 1) {
    return {.tree = static_cast<uint8_t>(attempt / trees_every % shape.links())};
  }
  return {.barred_256ths = kBarredShares[attempt % kBarredShares.size()], .seed = seed};
}

bool Route::allows_parent(const Shape& shape, NodeId root, NodeId child, Port port) const {
  if (child == root) return false;
  if (tree != kNoTree) return parent_port(shape, root, child, Tree(tree)) == port;
  const NodeId parent = shape.neighbour(child, port);
  return parent == root || !is_barred(*this, parent);
}

bool Route::allows_answer(const Shape& shape, NodeId root, NodeId relay, NodeId origin) const {
  if (tree == kNoTree) return origin == relay || !is_barred(*this, relay);
  while (origin != relay && origin != root) {
    origin = shape.neighbour(origin, parent_port(shape, root, origin, Tree(tree)));
  }
  return origin == relay;
}

}  // namespace toruscast::results

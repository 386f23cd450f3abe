#include "results/route.h"

#include "torus/trees.h"
#include "wire/codec.h"
#include "wire/hash.h"

namespace toruscast::results {
namespace {

// Barring half of the nodes bars both of two liars once in four times, and leaves nearly all of a
// torus of three dimensions connected. Thinner tori and narrow passages need the smaller shares.
constexpr std::array<uint8_t, 6> kBarredShares{128, 64, 128, 0, 128, 16};

bool is_barred(const Route& route, NodeId node) {
  return route.barred_256ths > 0 &&
         sha256(FixedBuffer<12>(route.seed, node).bytes())[0] < route.barred_256ths;
}

}  // namespace

Route Route::for_attempt(const Shape& shape, size_t attempt, uint64_t seed) {
  if (attempt == 0 || shape.links() == 0) return {};
  const size_t turn = (attempt - 1) / 2;
  if (attempt % 2 == 1) return {.tree = static_cast<uint8_t>(turn % shape.links())};
  return {.barred_256ths = kBarredShares[turn % kBarredShares.size()], .seed = seed};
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

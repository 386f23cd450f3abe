#pragma once

#include "torus/shape.h"

namespace toruscast::results {

// The ways that one query may take. A node's parent is the first neighbour to bring it the query by
// such a way, and answers go back through the parents.
//
// Without restrictions that finds a short way round any number of dead nodes, but a liar that is
// quick becomes the parent of many. So a controller asks those who stay silent again by other
// routes: by its independent trees, of which two liars can block only two for any node, and by
// routes on which a random share of the nodes may not relay, which still go round a dead rack.
struct Route {
  static constexpr uint8_t kNoTree = UINT8_MAX;

  uint8_t tree = kNoTree;
  uint8_t barred_256ths = 0;  // of the nodes
  uint64_t seed = 0;          // picks them

  // The route of a controller's attempt with this number, which counts from 0.
  static Route for_attempt(const Shape& shape, size_t attempt, uint64_t seed);

  bool is_valid(const Shape& shape) const { return tree == kNoTree || tree < shape.links(); }
  // Whether `child` may take the query from the neighbour on this port.
  bool allows_parent(const Shape& shape, NodeId root, NodeId child, Port port) const;
  // Whether the answer of `origin` may pass through `relay`.
  bool allows_answer(const Shape& shape, NodeId root, NodeId relay, NodeId origin) const;
};

}  // namespace toruscast::results

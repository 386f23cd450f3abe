// Every way to lose a box of nodes, such as a rack, a ring or a plane, in the model.
#pragma once

#include <map>

#include "lab/stalls/model.h"

namespace toruscast::lab {

// A box's extent on each axis, in any order. It is cut down to the torus.
struct Box {
  std::string_view name;
  Coordinates extents;
};

inline constexpr Box kBoxes[] = {
    {"2x2x2", {2, 2, 2, 1}},
    {"4x2x2", {4, 2, 2, 1}},
    {"3x3x3", {3, 3, 3, 1}},
    {"4x4x4", {4, 4, 4, 1}},
    {"kx1x1", {kMaxSide, 1, 1, 1}},
    {"kx4x1", {kMaxSide, 4, 1, 1}},
    {"kxkx1", {kMaxSide, kMaxSide, 1, 1}},
};

// Every place and orientation in which the box does not hold the source.
std::vector<NodeSet> placements_of(const Box& box, const Shape& shape);

// The promise is to a node that has a majority of honest live neighbours, for a source that has
// too. These are the nodes of `stalled` to which it is broken.
NodeSet victims_among(const StallModel& model, const Outage& outage, NodeSet stalled);

// Why the victims of an outage stall.
enum class Cause {
  kTooFewPaths,    // all of them lack a majority of disjoint paths: no rule could do better
  kStalledRelays,  // they have enough paths only through nodes that lack them, and so stall
  kTrees,          // some have enough paths, which the trees do not follow
};

struct BoxCase {
  NodeSet box;
  NodeSet liars;
  auto operator<=>(const BoxCase&) const = default;
};

struct BoxCases {
  uint64_t count = 0;
  BoxCase first;  // the lowest, as an example

  void add(uint64_t more, const BoxCase& example);
};

struct BoxCensus {
  uint64_t cases = 0;  // in which the source has a majority of honest live neighbours
  uint64_t runs = 0;   // of the model; the other cases follow by symmetry or by proof
  // By the cause, and then by the number of victims. Cases without any are left out.
  std::map<Cause, std::map<size_t, BoxCases>> stalls;
  // Of the cases that were run and had no victim.
  std::map<size_t, BoxCases> by_levels;
};

// Covers all the placements of one box, each with every choice of one or two liars outside it.
BoxCensus count_boxes(const StallModel& model, const std::vector<NodeSet>& placements, size_t liars,
                      size_t jobs);

}  // namespace toruscast::lab

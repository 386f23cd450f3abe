// A box of nodes goes out together, as a rack does. Who can still decide?
#pragma once

#include "lab/sim/world.h"

namespace toruscast::lab {

enum class Absence { kDead, kPaused, kCut, kSlow };
inline constexpr std::array kAbsences{Absence::kDead, Absence::kPaused, Absence::kCut,
                                      Absence::kSlow};

// The box wraps round the torus.
std::vector<NodeId> nodes_in_box(const Shape& shape, const Coordinates& corner,
                                 const Coordinates& size);

// `delay` is added to all the links of a slow node, both ways. World::repair() ends any absence.
void take_out(World& world, const std::vector<NodeId>& nodes, Absence absence,
              Duration delay = 200ms);
void bring_back(World& world, const std::vector<NodeId>& nodes, Absence absence);

// The nodes that the rule lets decide every entry of this controller, which is the first of them,
// while `faulty` are of no help. None if the stream itself cannot go on.
std::vector<NodeId> nodes_that_decide(const Shape& shape, NodeId controller,
                                      const std::vector<NodeId>& faulty,
                                      size_t families = kMaxFamilies);

}  // namespace toruscast::lab

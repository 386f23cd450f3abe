// Whether a roll call allows the level to rise. See docs/guide/upgrades.md.
#pragma once

#include "rollcall/report.h"
#include "torus/shape.h"

namespace toruscast::rollcall {

// A rise stops every node that lacks the level, and cannot be undone. A liar that overstates its
// level harms only itself. One that understates it holds the rise up until it is left behind.
struct LevelSurvey {
  // The operator has agreed to lose the nodes in `left_behind`, which is sorted.
  LevelSurvey(const Shape& shape, size_t fault_budget, std::span<const Report> reports, Level level,
              std::span<const NodeId> left_behind);

  std::vector<NodeId> too_old;
  std::vector<NodeId> absent;  // all that have not answered
  // Those of them that their neighbours have links to. More than the fault budget means that the
  // roll call has failed, and says nothing of a part of the torus that is running.
  std::vector<NodeId> unheard;
  bool has_too_many_unheard = false;
  // Whether enough sentinels support the level to certify it. If fewer chose it, their choice would
  // hold up every other change.
  bool has_quorum = false;
};

}  // namespace toruscast::rollcall

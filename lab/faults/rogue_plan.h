#pragma once

#include "lab/cluster/folder.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// The JSON that tells `toruscast-lab rogue` when to lie, spray or be mute. The clock has started.
std::string rogue_plan(const Scenario&, NodeId node, const Folder&, const RunClock&);
constexpr std::string_view kHonestPlan = R"({"acts":[]})";

}  // namespace toruscast::lab

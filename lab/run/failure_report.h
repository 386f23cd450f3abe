// What the healthy nodes waited while others failed and returned, beside the calm of the same run.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/run/report.h"

namespace toruscast::lab {

// It goes by the nodes' outages, so it also knows of a machine that was switched off from outside.
// It is null unless some outage has ended. lab/README.md defines each figure.
nlohmann::ordered_json failures_json(const Report&, const Scenario&, RunTime from);

}  // namespace toruscast::lab

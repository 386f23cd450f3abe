// The parts of a report that follow from the waits. docs/development/lab.md defines each figure.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/run/report.h"

namespace toruscast::lab {

// null for kNever.
nlohmann::ordered_json milliseconds(RunTime time);

// Their p50, p99 and max in ms, and how many there are.
nlohmann::ordered_json figures_of(std::vector<RunTime> times);

// An object of fields for the report's top level, about the messages due from `from` on.
nlohmann::ordered_json latency_json(const Report&, const Scenario&, RunTime from);

}  // namespace toruscast::lab

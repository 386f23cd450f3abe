#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/run/report.h"

namespace toruscast::lab {

// The report's `site`: what the readers saw, and what state costs a node.
nlohmann::ordered_json site_json(const Report&, const Scenario&);

}  // namespace toruscast::lab

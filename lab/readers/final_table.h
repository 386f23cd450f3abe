#pragma once

#include "lab/readers/readings.h"
#include "lab/readers/run_parts.h"

namespace toruscast::lab {

// Reads every value of the topic from the node, and compares each with what was sent. After
// a refusal it asks again, until `give_up_at`.
Result<FinalTable> read_final_table(NodeId node, std::string_view topic, const RunParts& run,
                                    RunTime give_up_at);

}  // namespace toruscast::lab

#pragma once

#include "toruscast/results.h"

namespace toruscast::client {

// As `applied`. With `is_alone`, the last message of a transaction stands only for its own key.
Results ask_results(const std::string& socket, uint64_t seq, bool is_alone, Until until,
                    std::chrono::milliseconds timeout, const std::string& hostlist);

}  // namespace toruscast::client

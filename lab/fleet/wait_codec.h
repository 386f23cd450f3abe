// Many waits as a short string that compresses well.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/scenario/clock.h"

namespace toruscast::lab {

// Each wait is rounded up, by less than 0.1 ms or 1%, whichever is more. kNever and kNoWait are
// kept. The string holds each rounded wait's distance in steps from the one before, as a base64
// variable-length quantity, so it is shortest if similar waits follow each other.
std::string encode_waits(std::span<const RunTime> waits);
Result<std::vector<RunTime>> decode_waits(std::string_view text);

}  // namespace toruscast::lab

#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace toruscast::client {

// Tells the daemon that a program has exited with an error before it had a Reporter, which would
// have had these arguments. The daemon passes over a program that it has never known.
void report_failed_start(const std::string& socket, const std::string& name,
                         const std::vector<std::string>& topics);

}  // namespace toruscast::client

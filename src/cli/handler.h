// Runs the operator's program for one message.
#pragma once

#include "base/result.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// The data is its standard input, and the rest is in its environment. Fails unless it exits 0.
Result<> run_handler(std::vector<std::string> command, const client::Delivery& delivery);

}  // namespace toruscast::cli

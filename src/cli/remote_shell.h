// Runs a command on other hosts with the operator's own login.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace toruscast::cli {

struct RemoteOutcome {
  bool succeeded = false;
  std::string last_line;  // of its output and its errors together, made safe for a terminal
};

// `remote_shell` is a shell command that takes a host and a command line, as ssh does. All hosts
// run at once, and each is given up after `limit`. The outcomes are in the order of the hosts.
Result<std::vector<RemoteOutcome>> run_on_hosts(const std::string& remote_shell,
                                                const std::vector<std::string>& hosts,
                                                const std::vector<std::string>& command,
                                                std::chrono::seconds limit);

}  // namespace toruscast::cli

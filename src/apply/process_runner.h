// How `apply` deals with other processes: it starts its program, and is asked to stop. The
// simulator replaces both.
#pragma once

#include "apply/handler.h"
#include "apply/stop_requests.h"

namespace toruscast::cli {

class ProcessRunner {
 public:
  virtual ~ProcessRunner() = default;

  // See Handler::start().
  virtual Result<Handler> start(const std::vector<std::string>& command,
                                const client::Delivery& delivery, int lock, bool is_on_trial) {
    return Handler::start(command, delivery, lock, is_on_trial);
  }
  virtual std::unique_ptr<StopRequests> catch_stop_requests() {
    return std::make_unique<StopSignals>();
  }
};

}  // namespace toruscast::cli

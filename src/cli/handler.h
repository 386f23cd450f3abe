// Runs the operator's program for one message.
#pragma once

#include "base/result.h"
#include "base/signals.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// While one lives, a request to stop waits: a clean stop then repeats no message.
class StopsHeld {
 public:
  StopsHeld() {
    const sigset_t stops = stop_signal_set();
    ::sigprocmask(SIG_BLOCK, &stops, &before_);
  }
  ~StopsHeld() { ::sigprocmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_;
};

// True if the message has expired, which it then says on standard error.
bool pass_over_if_expired(const client::Delivery& delivery);

// The data is its standard input, and the rest is in its environment. Fails unless it exits 0.
Result<> run_handler(std::vector<std::string> command, const client::Delivery& delivery);

}  // namespace toruscast::cli

// Runs the operator's program for one message.
#pragma once

#include "base/fd.h"
#include "base/result.h"
#include "toruscast/results.h"

namespace toruscast::cli {

// For this process, and not for its programs. False if the hard limit is lower.
bool raise_file_limit(size_t files);

// By this host's clock.
bool has_expired(const client::Delivery& delivery);
// True if the message has expired, which it then says on standard error and reports.
bool pass_over_if_expired(const client::Delivery& delivery, client::Reporter& reporter);

struct Exit {
  int code = 0;       // or minus the signal that ended the program
  std::string error;  // the start of what it wrote to standard error

  // "exited with 3"
  std::string describe() const;
};

// What the process that guards a run writes to `apply` at its end, in one piece.
struct GuardReport {
  int start_error = 0;  // an errno
  int status = 0;       // as from waitpid()
  size_t error_bytes = 0;
  char error[256] = {};
};

// One run of the program, in a session and process group of its own. If the program fails or this
// process dies, all that the program has started is killed.
class Handler {
 public:
  // The data is its standard input, and the rest is in its environment. `lock` stays open until
  // the run has ended, even if this process does not.
  static Result<Handler> start(std::vector<std::string> command, const client::Delivery& delivery,
                               int lock, bool is_on_trial = false);
  // For a run whose guard holds the other end of this socket.
  explicit Handler(Fd report) : report_(std::move(report)) {}

  // It is readable once the run has ended.
  int fd() const { return report_.get(); }
  // Kills the program, with all that it has started. The run then ends as usual.
  void kill() const;
  // Sends SIGINT to the program's group, as a terminal would.
  void interrupt() const;
  // Fails if the program could not be started. If nothing is known of its end, it is interrupted.
  Result<Exit> finish() const;

 private:
  Fd report_;
};

}  // namespace toruscast::cli

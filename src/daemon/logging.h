// The daemon's own lines on standard error.
#pragma once

#include <optional>
#include <set>

#include "daemon/line_writer.h"
#include "replica/replica.h"

namespace toruscast {

// The only way to standard error for a daemon, whose log collector may hang. The process waits
// briefly for it when it exits.
LineWriter& standard_error();

// Puts a limit on all of spdlog's lines together, so that no fault can fill a disk with them.
void start_logging();

// Says when a node's state has changed or an alarm has gone off. It looks once a second.
class StateNews {
 public:
  void report(const Replica& node, Time now);

 private:
  Time next_look_{};
  std::optional<State> state_;
  std::set<Source> alarmed_;
  bool was_disk_full_ = false;
};

}  // namespace toruscast

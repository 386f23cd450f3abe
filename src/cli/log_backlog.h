// What the log gained while `toruscast apply` ran its program for a key of a state topic.
#pragma once

#include "base/ids.h"
#include "base/time.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// The next key waits until this has been read. A key can wait for any length of time, but retention
// would overtake a cursor that fell further behind with each one, and orders would be lost.
class LogBacklog {
 public:
  LogBacklog() = default;
  // `ends` has the last seq of each source that the cursor is behind on. `handed` counts the
  // program's runs so far.
  LogBacklog(std::map<Source, Seq> ends, uint64_t handed);

  void note_taken(const std::vector<client::Delivery>& notices, uint64_t handed);
  Time holds_state_until() const;

 private:
  std::map<Source, Seq> ends_;  // of the sources that have not come to theirs
  uint64_t handed_before_ = 0;
  Time advanced_at_;
};

}  // namespace toruscast::cli

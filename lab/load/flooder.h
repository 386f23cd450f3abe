// The load of a `flood` fault.
#pragma once

#include <thread>

#include "broadcast/settings.h"
#include "lab/host/files.h"
#include "lab/load/ledger.h"

namespace toruscast::lab {

// Offers a controller messages as fast as it takes them, and spaces them so that each gets an entry
// of its own. The controller runs the real daemon with its own limit lifted, so only its neighbours
// and its links hold it back. The messages have no publish id, which marks them as unplanned.
class Flooder {
 public:
  Flooder(Source source, Path socket, size_t message_bytes, SourceRate limit, Interval during,
          Ledger&, const RunClock&);

  // The flood is over, and all of it has been answered.
  bool finished() const { return finished_; }

 private:
  void run(std::stop_token stop);
  void flood_until_disconnected(std::stop_token stop);

  const Source source_;
  const Path socket_;
  const size_t message_bytes_;
  const RunTime gap_;
  const Interval during_;
  Ledger& ledger_;
  const RunClock& clock_;
  std::atomic<bool> finished_ = false;
  std::jthread thread_;
};

}  // namespace toruscast::lab

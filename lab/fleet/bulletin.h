// What each machine tells the others about its controllers.
#pragma once

#include "lab/fleet/roster.h"
#include "lab/run/venue.h"

namespace toruscast::lab {

// Every machine holds the latest notice of every controller. So a publisher's last acknowledgement
// outlives its machine, and is still held against the logs.
class Bulletin {
 public:
  struct Notice {
    RunTime written = RunTime::min();
    Seq acknowledged;                 // the latest
    uint64_t message = 0;             // which has that seq
    Interval outage{kNever, kNever};  // the controller's latest, until it had caught up
  };

  Bulletin(const Scenario&, const Roster&, Books&);

  // A notice for each controller, in the scenario's order.
  std::span<const Notice> notices() const { return notices_; }
  // Writes this machine's notices anew, from its books.
  void post();
  // Enters those that are news in the books.
  void read(std::span<const Notice> notices);

 private:
  const Scenario& scenario_;
  const Roster& roster_;
  Books& books_;
  std::vector<Notice> notices_;
};

}  // namespace toruscast::lab

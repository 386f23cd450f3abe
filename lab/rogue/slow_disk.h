#pragma once

#include <mutex>

#include "lab/rogue/plan.h"
#include "log/disk.h"

namespace toruscast::lab {

// Says how long a sync takes, by the kSlowDisk acts of a plan. Safe to use from several threads.
class SyncDelay {
 public:
  void set_plan(const Plan& plan);
  // Sleeps for the delay of the act that is in force, but not past its end.
  void wait() const;

 private:
  mutable std::mutex mutex_;
  Plan plan_;
};

// The same disk, on which every sync of a file first waits for `delay`, which must outlive it.
std::unique_ptr<Disk> slow_down(std::unique_ptr<Disk> disk, const SyncDelay& delay);

}  // namespace toruscast::lab

// What a whole machine used during the load, so that a miss can be laid at one resource's door.
#pragma once

#include <functional>
#include <map>
#include <thread>

#include "lab/host/files.h"
#include "lab/scenario/clock.h"

namespace toruscast::lab {

struct HostUse {
  std::map<std::string, double> figures;  // docs/development/lab-fleet.md defines them
  std::vector<double> rss_mib;            // of its largest node, after each tenth of the load
  std::string processor;                  // its model name
};

// It samples on a thread of its own.
class HostMeter {
 public:
  HostMeter(Interval window, const RunClock&, Path disk, std::function<uint64_t()> node_rss_bytes,
            std::function<Duration()> mean_run_queue_time = {});

  // Waits for the end of the window.
  HostUse use();

 private:
  HostUse use_;
  std::jthread thread_;
};

}  // namespace toruscast::lab

// What processes use, and what this machine has left.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/time.h"
#include "lab/host/files.h"

namespace toruscast::lab {

// All threads, kernel included, by the scheduler's own accounting: the tick-sampled figures of
// /proc/PID/stat are wrong by 10x under timer-paced load. Nothing if the process is gone.
std::optional<Duration> cpu_time(pid_t pid);
std::optional<Duration> read_cpu_clock(clockid_t clock);

// How long its threads have been ready to run and waited for a core. Zero if the process is gone.
Duration run_queue_time(pid_t pid);

uint64_t peak_rss_bytes(pid_t pid);
uint64_t rss_bytes(pid_t pid);
uint64_t pss_bytes(pid_t pid);
uint64_t free_disk_bytes(const Path& path);

struct Needs {
  uint64_t descriptors = 0;  // in this process
  uint64_t threads = 0;      // in all processes
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
};

// Takes all the descriptors that this process is allowed, and names what is still short.
Result<> check_resources(const Needs& needs, const Path& disk);

}  // namespace toruscast::lab

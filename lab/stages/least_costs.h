// What the bare operations cost on this machine, each timed alone in a small loop.
#pragma once

#include "lab/host/files.h"

namespace toruscast::lab {

// In microseconds, as the line through the medians at 256 bytes and at 64 KiB.
struct Cost {
  double each_us = 0;
  double per_kib_us = 0;

  double of(double bytes) const { return each_us + per_kib_us * bytes / 1024; }
};

struct LeastCosts {
  // Time that passes.
  Cost hop;           // over loopback TCP, to a thread that sleeps in a read
  Cost synced_write;  // over blocks that were written before

  // CPU time of one thread.
  Cost socket_write, socket_read;  // with no wake-up
  Cost cipher;                     // AES-128-GCM, in records of 16 KiB
  Cost hash, checksum, copy;
  Cost parity;  // two Reed-Solomon shards from the four of an entry, or the other way round
  Cost sign, verify;
  Cost synced_write_cpu;
  Cost wake_up;  // one sleep on a timer
};

// The machine should be idle. `folder` is made for the synced write, and removed again.
Result<LeastCosts> measure_least_costs(const Path& folder);

}  // namespace toruscast::lab

// What a machine must remember of a run if all machines are lost together: the time, and what has
// been acknowledged.
#pragma once

#include "base/fd.h"
#include "lab/fleet/bulletin.h"

namespace toruscast::lab {

// The file is never synced, so it belongs on storage that the power cut spares.
class Checkpoint {
 public:
  struct Contents {
    WallTime zero;  // of the run's clock
    RunTime written;
    std::vector<Bulletin::Notice> notices;
  };

  Checkpoint(Path file, uint64_t run_id) : file_(std::move(file)), run_id_(run_id) {}
  // A machine that ends its part in an orderly way has nothing to resume, so this removes the file.
  ~Checkpoint();

  Result<> open();
  // Nothing, unless an earlier process has left it in this very run.
  std::optional<Contents> read(size_t notices) const;
  void write(const RunClock& clock, std::span<const Bulletin::Notice> notices) const;

 private:
  struct Header {
    uint64_t run_id = 0;
    uint64_t zero_unix_ns = 0;
    RunTime written{};
  };

  const Path file_;
  const uint64_t run_id_;
  Fd fd_;
};

}  // namespace toruscast::lab

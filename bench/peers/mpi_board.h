// Memory shared by the launcher and the ranks, which can be read while a rank is stuck in MPI.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "lab/run/floor_log.h"

namespace toruscast::lab {

class Board {
 public:
  struct Head {
    size_t ranks = 0;
    size_t messages = 0;
    uint64_t ring_bytes = 0;  // of each log, or 0 if it has room for all
    std::atomic<Time> zero;   // of the run's clock, once that is set
    std::atomic<bool> stop;
    std::array<uint8_t, MiB> pool;  // that payloads are cut from
  };
  struct Turn {
    RunTime due;
    uint32_t root;
    uint32_t bytes;
  };
  struct alignas(64) Rank {
    std::atomic<pid_t> pid;  // set when it is ready
    std::atomic<size_t> held;
    FloorLog::Found found;
    std::atomic<bool> checked;
  };

  static size_t bytes_for(size_t ranks, size_t messages) {
    return sizeof(Rank) * ranks + (sizeof(Turn) + sizeof(RunTime) * ranks) * messages + kHeadBytes;
  }

  // Stays mapped until the process ends.
  explicit Board(const Fd& file)
      : base_(static_cast<uint8_t*>(::mmap(nullptr, ::lseek(file.get(), 0, SEEK_END),
                                           PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0))) {
    INVARIANT(base_ != MAP_FAILED);
  }

  Head& head() const { return *reinterpret_cast<Head*>(base_); }
  std::span<Rank> ranks() const {
    return {reinterpret_cast<Rank*>(base_ + kHeadBytes), head().ranks};
  }
  std::span<Turn> turns() const {
    return {reinterpret_cast<Turn*>(ranks().data() + head().ranks), head().messages};
  }
  // When each message was on this rank's disk.
  std::span<RunTime> stored_at(size_t rank) const {
    auto* const all = reinterpret_cast<RunTime*>(turns().data() + head().messages);
    return {all + rank * head().messages, head().messages};
  }

 private:
  static constexpr size_t kHeadBytes = sizeof(Head) / alignof(Rank) * alignof(Rank) + alignof(Rank);
  uint8_t* base_;
};

}  // namespace toruscast::lab

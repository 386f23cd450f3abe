// What a cable's faults do to the bytes on it. No sockets, and it is told the time.
#pragma once

#include <random>

#include "base/bytes.h"
#include "lab/scenario/fault.h"

namespace toruscast::lab {

// Evidence that the faults had something to bite.
struct Bites {
  std::atomic<uint64_t> chunks_dropped = 0;
  std::atomic<uint64_t> chunks_corrupted = 0;
  std::atomic<uint64_t> chunks_delayed = 0;
  std::atomic<uint64_t> chunks_forged = 0;
  std::atomic<uint64_t> cables_cut = 0;
  std::atomic<uint64_t> bits_rotted = 0;
};

class Tamperer {
 public:
  // Forged frames are in the name of `victim`.
  Tamperer(std::vector<const Fault*> faults, Source victim, Bites& bites);

  bool is_cut(RunTime now);
  // May flip a bit of the chunk, or empty it. Returns when it is to arrive.
  RunTime pass(Bytes& chunk, RunTime now);
  // Bytes to put on the cable now, if it is time for some. `earlier` has gone the same way.
  Bytes forge(const Bytes& earlier, RunTime now);
  // When is_cut() or forge() may next have news.
  RunTime next_change(RunTime now) const;

 private:
  bool chance(double percent);
  Bytes invent_frame(bool as_tls_record);

  std::vector<const Fault*> faults_;
  Source victim_;
  Bites& bites_;
  std::mt19937_64 random_{std::random_device{}()};
  bool was_cut_ = false;
  RunTime next_forgery_{};
};

}  // namespace toruscast::lab

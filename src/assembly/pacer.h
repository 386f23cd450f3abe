#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "torus/shape.h"

namespace toruscast {

class Pacer {
 public:
  Pacer(const Shape& shape, NodeId self, std::optional<Duration> fixed_interval);

  void begin_turn(Time now, WallTime wall_time, uint64_t frames);
  void note_entry() { ++entries_; }
  Time next() const { return next_; }
  bool is_busy() const { return is_busy_; }
  bool is_ticking() const { return is_ticking_; }
  Duration seal_spacing() const;

  bool allow_interruption();
  bool is_deaf() const;
  void note_lateness(Duration lateness);
  Duration interval() const;
  Duration lateness() const { return typical_lateness_; }

 private:
  const std::optional<Duration> fixed_interval_;
  const uint32_t diameter_;
  const double phase_;
  uint64_t frames_ = 0;
  int64_t entries_ = 0;
  Time turns_paid_until_;
  Time entries_paid_until_;
  Time next_;
  bool is_busy_ = false;
  bool is_ticking_ = false;
  Duration typical_lateness_{};
  int interruptions_ = 0;
};

}  // namespace toruscast

#pragma once

#include <optional>

#include "base/time.h"
#include "broadcast/links.h"
#include "torus/shape.h"

namespace toruscast {

class Pacer {
 public:
  Pacer(const Shape& shape, NodeId self, std::optional<Duration> fixed_interval);

  // A turn begins. Returns the links to write.
  PortSet spend(Time now);
  Time next() const { return next_; }
  bool is_resting(Time now) const { return now < next_; }
  bool may_interrupt() { return interruptions_++ < 8; }

  // trains
  bool trains() const { return mode_ == 3; }
  PortSet depart(PortSet arrived, Time now);
  Time next_departure() const;

 private:
  struct Slot {
    Duration phase;
    PortSet ports;
  };
  int mode_;
  Duration interval_;
  std::vector<Slot> slots_;
  Time spent_until_;
  Time next_;
  PortSet next_ports_ = PortSet().set();
  int interruptions_ = 0;
  std::vector<Port> upstream_;
  PortSet heads_;
  std::array<Time, kMaxLinks> left_;
};

}  // namespace toruscast

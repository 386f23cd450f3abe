#include "daemon/pacer.h"

#include <algorithm>
#include <random>

#include "broadcast/context.h"

namespace toruscast {
namespace {

constexpr int kSavedTurns = 32;

}  // namespace

// X_SCHED: 0 turns at any phase, 1 alternating phases, 2 sweeps, 3 trains.
Pacer::Pacer(const Shape& shape, NodeId self, std::optional<Duration> fixed_interval)
    : mode_(X("X_SCHED", 0)), interval_(fixed_interval.value_or(1us * X("X_T", 1000))) {
  const Coordinates at = shape.coordinates(self);
  Duration phase{};
  PortSet up;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const int64_t side = shape.side(axis);
    const int64_t laps =
        mode_ == 1 ? side / 2
                   : (side * X("X_STEP", 250) * 1us + interval_ - 1ns) / std::max(interval_, 1ns);
    phase += interval_ * (laps * at[axis]) / side;
  }
  for (Port port; port.value < shape.links(); ++port) {
    up[port.value] = shape.direction(port).sign > 0;
    upstream_.push_back(shape.opposite(port));
    heads_[port.value] = at[shape.direction(port).axis] == 0;
  }
  if (mode_ == 0 || mode_ == 3) phase = 1ns * std::random_device()();
  slots_ = {{phase, mode_ == 3 ? PortSet() : PortSet().set()}};
  if (mode_ == 2) slots_ = {{phase, up}, {interval_ * X("X_C", 50) / 100 - phase, ~up}};
}

PortSet Pacer::spend(Time now) {
  const PortSet ports = next_ports_;
  interruptions_ = 0;
  const Duration cost = interval_ / int64_t(slots_.size());
  spent_until_ = std::min(std::max(spent_until_, now) + cost, now + 2 * kSavedTurns * cost);
  const Time on_grid = std::exchange(next_, now);
  next_ports_.set();
  if (spent_until_ <= now + kSavedTurns * cost) return PortSet().set();

  const Duration offset = std::chrono::system_clock::now().time_since_epoch() -
                          std::chrono::steady_clock::now().time_since_epoch();
  next_ = Time::max();
  for (const Slot& slot : slots_) {
    const Time from = slots_.size() > 1 && slot.ports != ports
                          ? std::max(on_grid - 20us, now - interval_ / 2)
                          : now + interval_ / 4;
    const Duration past =
        ((from.time_since_epoch() + offset - slot.phase) % interval_ + interval_) % interval_;
    const Time at = from + interval_ - past;
    if (at < next_) next_ = at, next_ports_ = slot.ports;
  }
  return ports;
}

PortSet Pacer::depart(PortSet arrived, Time now) {
  PortSet ports;
  for (size_t port = 0; port < upstream_.size(); ++port) {
    const Duration since = now - left_[port];
    ports[port] = heads_[port] ? since >= interval_
                               : since >= interval_ * 3 / 2 ||
                                     (arrived[upstream_[port].value] && since >= interval_ / 2);
    if (ports[port]) left_[port] = now;
  }
  return ports;
}

Time Pacer::next_departure() const {
  Time next = Time::max();
  for (size_t port = 0; port < upstream_.size(); ++port)
    next = std::min(next, left_[port] + (heads_[port] ? interval_ : interval_ * 3 / 2));
  return next;
}

}  // namespace toruscast

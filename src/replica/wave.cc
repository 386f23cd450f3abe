#include "replica/wave.h"

namespace toruscast {
namespace {

constexpr uint32_t kWaveLevels = 4;

}  // namespace

Time next_slot(Time now, WallTime wall_time, double phase, Duration interval) {
  const auto ahead = std::chrono::duration_cast<Duration>((1 - phase) * interval);
  return now + interval - (wall_time.time_since_epoch() + ahead) % interval;
}

std::optional<Wave> Wave::of(const Shape& shape, NodeId self) {
  uint32_t level = 0;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    if (shape.side(axis) > 1 && shape.side(axis) % kWaveLevels != 0) return std::nullopt;
    level = (level + shape.coordinates(self)[axis]) % kWaveLevels;
  }
  Wave wave;
  auto& [climbing, descending] = wave.fronts_;
  climbing.phase = 1.0 * level / kWaveLevels;
  descending.phase = 1.0 * ((kWaveLevels + 2 - level) % kWaveLevels) / kWaveLevels;
  for (Port port; port.value < shape.links(); ++port)
    (shape.direction(port).sign > 0 ? climbing : descending).ports.set(port.value);
  return wave;
}

// A turn that comes late writes what it has missed. No link is held for longer than a period,
// whatever the wall clock does.
PortSet Wave::begin_turn(Time now, WallTime wall_time, Duration interval) {
  PortSet due;
  for (Front& front : fronts_) {
    if (now < front.due_at) continue;
    due |= front.ports;
    front.due_at = next_slot(now, wall_time, front.phase, 2 * interval);
  }
  return due;
}

}  // namespace toruscast

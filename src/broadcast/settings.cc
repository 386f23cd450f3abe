#include "broadcast/settings.h"

#include <algorithm>
#include <set>

#include "torus/trees.h"
#include "torus/verifier.h"

namespace toruscast {

void Settings::adopt(Settings next) {
  INVARIANT(next.manifest >= manifest && next.controllers.size() >= controllers.size());
  controllers.resize(next.controllers.size());
  std::ranges::move(next.controllers, controllers.begin());
  controllers.swap(next.controllers);
  *this = std::move(next);
}

static uint8_t hash_of(Source source) { return source.value * 0x9e3779b9 >> 24; }

void Settings::index_controllers() {
  for (size_t place = 0; place < controllers.size(); ++place)
    controller_hints[hash_of(controllers[place].source)] = static_cast<uint16_t>(place);
}

// A search reads a cache line of each controller, and every entry brings several.
const Controller* Settings::controller(Source source) const {
  const size_t hint = controller_hints[hash_of(source)];
  if (hint < controllers.size() && controllers[hint].source == source) return &controllers[hint];
  const auto found = std::ranges::find(controllers, source, &Controller::source);
  return found == controllers.end() ? nullptr : &*found;
}

// Its fence will remove it, so its node may have another controller already.
static bool only_awaits_fence(const Controller& controller) {
  return controller.state == ControllerState::kStopping && std::ranges::empty(controller.topics);
}

const Controller* Settings::controller_at(NodeId node) const {
  const Controller* found = nullptr;
  for (const Controller& each : controllers) {
    if (each.node != node || each.is_removed()) continue;
    if (!only_awaits_fence(each)) return &each;
    found = &each;
  }
  return found;
}

const Controller* Settings::own_controller() const { return controller_at(self); }

const Controller* Settings::running_controller() const {
  const Controller* own = own_controller();
  return own && own->is_running() ? own : nullptr;
}

// Parity goes to the trees of the longest axis, one of which may take the long way round it.
ErasureCoder Settings::coder() const {
  const Port last = shape.port({shape.longest_axis(), -1});
  return ErasureCoder(shape.links(), Tree(static_cast<uint8_t>((last.value + 1) % shape.links())));
}

// The largest shard, and some room for decided copies that the parent has not been told of.
size_t Settings::narrowest_lane_bytes() const {
  return coder().shard_bytes(kMaxEntryBytes) * 4 / 3 + 1;
}

// Two thirds of an even share, which leaves a third for the busy sources.
size_t Settings::least_lane_bytes() const {
  const size_t even = tally_bytes / std::max<size_t>(1, controllers.size() * shape.links());
  return std::clamp(even * 2 / 3, narrowest_lane_bytes(), kMaxLaneBytes);
}

namespace {

Result<> check_controllers(const Settings& settings) {
  std::set<NodeId> nodes;
  std::set<Source> sources;
  for (const Controller& controller : settings.controllers) {
    if (controller.node.value >= settings.shape.nodes()) {
      return fail("controller {} is not a node of {}", controller.node, settings.shape.to_string());
    }
    if ((!controller.is_removed() && !only_awaits_fence(controller) &&
         !nodes.insert(controller.node).second) ||
        !sources.insert(controller.source).second) {
      return fail("controller {} is listed twice; remove one", controller.node);
    }
    if (controller.keys.empty() && controller.is_running())
      return fail("give controller {} a public key", controller.node);
    for (const ControllerKey& key : controller.keys) {
      if (!key.starts_after || key.starts_after->index <= controller.fence()) continue;
      return fail("list the keys of controller {} in the order of their `starts_after`",
                  controller.node);
    }
    if (settings.port_to(controller.node) && !controller.authenticator) {
      return fail("give this node the keys of the other neighbours of controller {}",
                  controller.node);
    }
  }
  return {};
}

}  // namespace

Result<> check_settings(const Settings& settings) {
  const Shape& shape = settings.shape;
  if (shape.links() == 0) return fail("a torus of one node has no trees; choose a larger shape");
  if (settings.self.value >= shape.nodes()) {
    return fail("{} has no node {}; ids run from 0 to {}", shape.to_string(), settings.self,
                shape.nodes() - 1);
  }
  if (settings.fault_budget > shape.max_fault_budget()) {
    return fail(
        "{} has {} trees, which cannot outvote {} faults; set the fault budget to {} or less",
        shape.to_string(), shape.links(), settings.fault_budget, shape.max_fault_budget());
  }
  TRY(check_controllers(settings));

  // A running node cannot refuse the controllers that a later version adds, so nor does a start.
  const size_t first =
      std::ranges::count(settings.controllers, kFirstManifest, &Controller::first_version);
  const size_t needed = settings.narrowest_lane_bytes() * first * shape.links();
  if (settings.tally_bytes < needed) {
    return fail("too little memory for {} controllers; allow at least {} MiB more", first,
                (needed - settings.tally_bytes) / MiB + 1);
  }

  // Every source's trees are those of node 0, moved.
  if (const auto sound = verify_families(shape, NodeId{0}, family_roots(shape, NodeId{0}));
      !sound) {
    return fail("the trees of {} are not independent ({}); choose another shape", shape.to_string(),
                sound.error());
  }
  return {};
}

}  // namespace toruscast

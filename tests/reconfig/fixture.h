// A simulated cluster with 16 sentinels. The simulator's audit watches every vote and adoption.
#pragma once

#include "lab/sim/change_driver.h"
#include "tests/sim/scripted_world.h"

namespace toruscast::lab {

using Stage = reconfig::ChangeProgress::Stage;
constexpr ManifestVersion kSecond{2};

class ManifestWorld : public ScriptedWorld {
 protected:
  explicit ManifestWorld(uint64_t seed = 1, std::string_view shape = "4x4x4")
      : ScriptedWorld({.shape = *Shape::parse(shape), .controllers = {kController}, .seed = seed}),
        driver(world, seed) {
    // The controller is a sentinel, and comes last.
    for (const NodeId node : sentinels_of(world.shape()))
      sentinels.insert(sentinels.begin(), &world.machine(node));
  }

  std::span<Machine*> some(size_t from, size_t to) {
    return std::span(sentinels).subspan(from, to - from);
  }
  void show(std::span<Machine*> machines, const ManifestChange& change) {
    for (const Machine* machine : machines) driver.show(machine->id(), change);
  }
  // It is neither a sentinel nor beside the controller.
  Machine& bystander() {
    const std::vector<NodeId> nodes = world.nodes();
    return world.machine(*std::ranges::find_if(nodes, [&](NodeId node) {
      return std::ranges::count(sentinels, node, &Machine::id) == 0 &&
             !world.shape().port_to(node, kController);
    }));
  }
  ManifestAudit& audit() { return world.ledger().manifest_audit(); }
  bool all_adopt_within(Duration limit) {
    return world.run_until([&] { return driver.unfinished().empty(); }, limit);
  }

  ChangeDriver driver;
  std::vector<Machine*> sentinels;
};

// The node then passes on no certificate, and none of its own statements for which `hides` holds.
inline void withhold(Machine& liar, const std::function<bool(const quorum::Statement&)>& hides) {
  liar.intercept({.on_send = [&liar, hides](Port, const Frame& frame) {
    const auto* service = std::get_if<ServiceFrame>(&frame);
    if (!service) return true;
    const auto statement = decode_as<quorum::SignedStatement>(service->bytes);
    if (!statement) return !is_frame<reconfig::CertifiedChange>(service->bytes);
    return liar.settings().sentinels[statement->sentinel].node != liar.id() ||
           !hides(quorum::decode_statement(statement->statement).value());
  }});
}

}  // namespace toruscast::lab

// Random traffic and random faults, within a Budget. Each fault ends by itself, or at clear().
#pragma once

#include "lab/sim/box.h"
#include "lab/sim/budget.h"

namespace toruscast::lab {

struct Traffic {
  size_t largest_message = 256;
  size_t largest_burst = 4;
};

class Weather {
 public:
  Weather(World& world, Budget& budget, Traffic traffic, uint64_t seed);

  void publish(Source source);
  // Deals one fault, of the kinds that this seed allows.
  void strike();
  // Strands entries at a few of a controller's neighbours, and restarts it against a different few,
  // several times over. Takes time.
  void ambush(Source source);
  // Ends every fault.
  void clear();
  // Makes a node faulty until the next clear(), if the budget allows.
  bool cripple(NodeId node);
  // Some of the node's parents begin to lie about what they keep, and some stall for seconds.
  void mislead(NodeId node);
  // A box of nodes, less its controllers, goes out: by default until the next clear().
  std::vector<NodeId> take_out_a_box(Absence absence, std::optional<Duration> outage = {});
  NodeId any_spare_root();
  // Until the next clear(), the cards, links or cores of some or all nodes can take only this much.
  void limit_capacity(uint64_t bytes_per_s);
  // On some nodes, the files of large values can be neither read nor written for so long.
  void hang_blob_disks(Source source, Duration length);

 private:
  using Fault = void (Weather::*)();

  void pause();
  void kill();
  void power_cut();
  void neighbourhood_power_cut();
  void block_power_cut();
  void total_power_cut();
  void die_on_disk();
  void fail_sync();
  void fill_disk();
  void slow_disk();
  void back_up();
  void spoil_disk();
  void rot_while_running();
  void cut();
  void reset_link();
  void delay();
  void partition();
  void gang();
  void tricksters();
  void box_outage();
  void forge_in_every_family();

  NodeId victim();
  std::vector<NodeId> any_box();
  Port any_port() { return random_.pick(world_.ports()); }
  // Now and then, longer than any of the protocol's timers.
  Duration a_while() { return random_.spread(100us, random_.one_in(4) ? 8s : 200ms); }
  void later(Duration delay, std::function<void()> action);
  void take_down(NodeId node, Duration outage, bool power = true);
  void spoil(NodeId node);
  void turn_rogue(NodeId node, Act act);
  std::vector<Port> strand_entries(NodeId controller, std::vector<Port> holders);
  void black_out(NodeId controller, const std::vector<Port>& holders);
  Duration round_trip() const { return world_.round_trip(); }

  World& world_;
  Budget& budget_;
  const Traffic traffic_;
  Random random_;
  std::vector<Fault> repertoire_;
  std::map<NodeId, SimDisk::Snapshot> backups_;
  std::vector<NodeId> unreliable_;  // until they restart, which clear() makes them do
  uint64_t spell_ = 0;              // counts clear()s
};

}  // namespace toruscast::lab

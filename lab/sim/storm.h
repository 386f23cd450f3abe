// One seed: a few storms, each followed by a calm in which the cluster must catch up.
#pragma once

#include "lab/sim/campaigns.h"
#include "lab/sim/change_driver.h"
#include "lab/sim/weather.h"

namespace toruscast::lab {

class ByzantineController;

class Storm {
 public:
  Storm(Random& random, WorldOptions options, bool early_answers);
  Outcome run();

 private:
  bool trims() const { return world_.options().machine.log.retain_bytes != 0; }
  std::vector<NodeId> all_but(const std::vector<NodeId>& faulty) const;

  // What happens.
  void rage();
  void stream(Source source);
  void outrun_a_node();
  std::vector<NodeId> leave_some_faults();
  void clear_up();

  // What happens to a controller, in controller_episodes.cc. Each begins and ends in a calm.
  void lose_a_controller();
  void compromise_a_controller();
  bool may_have_acknowledged_more(Source source, const std::vector<NodeId>& faulty,
                                  bool count_rivals);
  void attack_beside(ByzantineController& attacker, Source source,
                     const std::vector<NodeId>& faulty);
  bool has_forgotten_between_rivals(Source source, const std::vector<NodeId>& faulty);
  void revoke(ByzantineController& attacker, Source source, const std::vector<NodeId>& faulty);
  void expect_within(std::string_view what, const std::function<std::string()>& obstacle,
                     Duration bound = kCatchUpBound);

  // In box_outages.cc.
  void lose_a_box();
  bool is_bystander(NodeId node) const;  // neither a controller nor an acceptor
  void expect_delivery_despite(const std::vector<NodeId>& faulty, bool is_steady);

  // In overload.cc.
  void overload();

  // In large_values.cc.
  void send_large_values();

  // What must follow.
  void calm(const std::vector<NodeId>& faulty);
  bool abstains(NodeId node, Source source);
  bool force_acceptors(const std::vector<Source>& sources, const std::vector<NodeId>& healthy);
  bool must_move(Source source, const std::vector<NodeId>& faulty);
  void await(std::string_view what, const std::vector<NodeId>& nodes, std::vector<Source>& sources,
             Duration bound, Duration& slowest);
  std::optional<NodeId> locked_liar(Source source, const std::vector<NodeId>& healthy);
  bool can_be_released(Source source, NodeId node, const std::vector<NodeId>& live);
  void seed(NodeId node, Source source, const std::vector<NodeId>& healthy);
  bool is_outrun(Source source, const std::vector<NodeId>& healthy);
  bool is_stranded(Source source, const std::vector<NodeId>& healthy);
  void consent_to_gaps(const std::vector<NodeId>& nodes);

  Random& random_;
  World world_;
  Budget budget_;
  Weather weather_;
  ChangeDriver changes_;
  Outcome outcome_;
};

}  // namespace toruscast::lab

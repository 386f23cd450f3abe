// One node's share of every roll call. It has no sockets, files, threads or clock, and until a
// controller calls it holds nothing and sends nothing. See docs/roll-call.md.
#pragma once

#include <map>

#include "broadcast/settings.h"
#include "rollcall/branch.h"
#include "torus/trees.h"

namespace toruscast::rollcall {

// Stands between the links and the protocol, and takes out the frames that are its own.
class Clerk final : public LinkListener {
 public:
  // What this node has to say to a controller.
  using Reporter = std::function<Report(const Controller&, Time now)>;

  Clerk(const Settings& settings, Links& links, LinkListener& protocol, Reporter reporter);

  void link_up(Port port) override;
  void link_down(Port port) override;
  void receive(Port port, ByteSpan frame) override;
  // Call after any of the above, after ask(), after a link has drained, and at the time returned.
  Time step(Time now);

  // The rest is for a controller. This gives the next round to begin, which all who ask share.
  Round ask();
  bool has_finished(Round round) const;

  // By node, from the reports made in round `since` or later. Ask as soon as a round has finished.
  std::vector<bool> who_holds(Seq seq, Round since) const;
  std::vector<Report> survey(Round since) const;

 private:
  struct Calls {  // of one controller
    const Controller* controller;
    Routes routes;
    std::array<std::optional<Branch>, kMaxLinks> branches;  // by tree
  };

  Calls& calls_of(const Controller& controller);
  Branch& branch(Calls& calls, Tree tree);
  bool take(Port port, const RollCall& call);
  bool take(Port port, const RollAnswer& answer);
  void lead(Time now);
  Time step_branches(Time now);
  std::span<const Report> versions(NodeId node, Round since,
                                   std::array<Report, kMaxLinks>& room) const;
  size_t enough(NodeId node) const;

  const Settings& settings_;
  Links& links_;
  LinkListener& protocol_;
  const Reporter reporter_;
  Ports up_ = 0;
  std::map<Source, Calls> calls_;
  Time wake_at_ = Time::max();
  bool stirred_ = false;

  // For a controller.
  Calls* own_ = nullptr;
  std::vector<std::array<uint32_t, kMaxLinks>> places_;  // by node and tree
  Report own_report_;
  Round begun_;
  Round finished_;
  bool wanted_ = false;
  Time next_round_at_ = Time::min();
};

}  // namespace toruscast::rollcall

// What a compromised controller does to its own stream. It rewrites the frames that the honest
// proposer inside sends to the acceptors, and signs with the controller's key.
#pragma once

#include "broadcast/settings.h"
#include "lab/rogue/plan.h"
#include "ports/links.h"
#include "torus/trees.h"
#include "wire/erasure_coder.h"

namespace toruscast::lab {

class RogueController {
 public:
  RogueController(const Settings& settings, const Controller& controller, Links& below);

  // True if it has dealt with the frame, which must then not be sent as well.
  bool intercept(const Act& act, Port port, const Frame& frame, Time now);
  // True if all links should be reset now. An acceptor takes a new leader only on a new connection.
  bool wants_new_links(Time now);

 private:
  bool equivocate(const Act& act, Port port, const Frame& frame, Time now);
  void offer_both(const Act& act, Port port, const EntryPtr& entry);
  void contest(const Act& act, Port port, const Frame& frame);
  bool poison(const Act& act, Port port, const Frame& frame);
  void plant(const Act& act, Port port, const Header& next);
  void jam(Port port, Header next);
  EntryPtr rival(const Act& act, Header header, uint64_t later_by = 0);
  void send_copy(Port port, const Entry& entry);

  const Settings& settings_;
  const Controller& controller_;
  Links& below_;
  const Routes routes_;
  const ErasureCoder coder_;
  Bytes scratch_;

  Index proposed_;    // the highest that any acceptor has been sent
  Index last_split_;  // the last entry whose rival a minority was proposed
  std::map<std::tuple<Index, Incarnation, uint64_t>, EntryPtr> rivals_;  // the last key is the gang
  std::optional<Time> began_;
  EntryPtr contested_;  // the entry at which it has stopped its stream for good
  uint64_t takeovers_ = 0;
  Time next_takeover_ = Time::max();
  EntryPtr poisoned_;
};

}  // namespace toruscast::lab

#pragma once

#include "reconfig/fence_gossip.h"
#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// What the rest of the node knows of the streams that are stopping.
struct StoppingStreams {
  // The last entry that this node has decided, and whether it finds the state there good.
  std::function<StreamEnd(const Revocation&)> logged_end;
  // Null unless this node is a neighbour of that source's controller, and has stopped voting.
  std::function<StoppedAcceptor*(Source)> find_acceptor;
  // For StopPosition::good_state_up_to. It may copy the controller's table.
  std::function<Index(const Revocation&)> last_good_staged{};
};

// Spreads the statements of the revoked controllers' neighbours, and makes this node's own.
class StopExchange {
 public:
  // The store's newest version awaits a fence, and is that of the settings. All must outlive it.
  StopExchange(const Settings& settings, const ManifestStore& store, Links& links,
               const StoppingStreams& streams);

  bool receive(Port port, const SignedStopStatement& frame, Time now) {
    return gossip_.receive(port, frame, now);
  }
  // Returns when to call it again.
  Time step(PortSet links_up, Time now);

  // Those that are stopping, in rising order. A stream is a place in this list.
  const std::vector<Source>& sources() const { return sources_; }
  // By the controller's port to each neighbour. That of one which has not been heard is empty.
  std::vector<StopPosition> positions(size_t stream) const;

 private:
  using Gossip = BallotGossip<StopStatement>;

  Gossip::Author author(size_t stream, Port port) const;
  std::vector<Gossip::Keys> keys_of_authors(const VoteChecker& checker) const;
  Gossip::Author own_author(size_t stream) const;
  void speak(size_t stream, const StoppedAcceptor& acceptor, bool must_repeat);
  void fetch_lacking(size_t stream, StoppedAcceptor& acceptor) const;

  const Settings& settings_;
  const StoppingStreams& streams_;
  const ManifestPtr manifest_;
  const std::vector<Source> sources_;
  Gossip gossip_;
  Time speak_at_;
  Time repeat_at_;
};

}  // namespace toruscast::reconfig

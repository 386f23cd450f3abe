#pragma once

#include "reconfig/fence_gossip.h"
#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// Spreads the statements of the revoked controllers' neighbours, and makes this node's own.
class StopExchange {
 public:
  // Null unless this node is a neighbour of that source's controller, and has stopped voting.
  using FindAcceptor = std::function<StoppedAcceptor*(Source)>;

  // The store's newest version awaits a fence, and is that of the settings. All must outlive it.
  StopExchange(const Settings& settings, const ManifestStore& store, Links& links,
               const FindAcceptor& find_acceptor);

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
  const FindAcceptor& find_acceptor_;
  const std::vector<Source> sources_;
  Gossip gossip_;
  Time speak_at_;
  Time repeat_at_;
};

}  // namespace toruscast::reconfig

// What a compromised node can do as the supplier of a neighbour on the bulk path.
#pragma once

#include <deque>

#include "lab/rogue/forger.h"
#include "ports/store.h"

namespace toruscast::lab {

// Each session gets one of the lies, by its number and the gang's. The node's votes stay true.
class BadSupplier {
 public:
  enum Lie {
    kSpoiledBody,  // The headers are true, so only a hash of the body tells.
    kForgedRun,    // The entries are chained to the true stream, and signed if the key is stolen.
    kEndlessRun,   // The same, and they go on past the neighbour's credit.
    kTrickle,      // The entries are true, and one goes in each kTrickleInterval.
    kLies,
  };
  static constexpr Duration kTrickleInterval = 20ms;

  BadSupplier(const Settings& settings, Store& store, Links& below)
      : settings_(settings), store_(store), below_(below) {}

  // In place of sending the piece.
  void twist(const Act& act, Port port, BulkPiece piece);
  // Returns when to call it again.
  Time step(Time now);

 private:
  struct Delayed {
    Port port;
    Bytes frame;
  };

  void send_forgeries(const Act& act, Port port, const BulkPiece& first, size_t count);

  const Settings& settings_;
  Store& store_;
  Links& below_;
  std::deque<Delayed> delayed_;
  Time next_trickle_;
};

}  // namespace toruscast::lab

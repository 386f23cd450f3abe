// Where a run is played: on one machine, or on one of many.
#pragma once

#include "lab/load/payloads.h"
#include "lab/run/run.h"

namespace toruscast::lab {

// What a run keeps. A venue adds what it hears from the other machines.
struct Books {
  RunClock clock;
  Payloads payloads;
  Ledger ledger;
  Health health;
  Report report;
};

// How far one machine has come.
enum class Milestone : uint8_t {
  kArrived,
  kReady,      // its nodes are, with every link up
  kPublished,  // its controllers will acknowledge nothing more
  kDrained,    // its nodes have all that they are owed, or it has given up
  kSurveyed,   // it has no more use for the other machines' nodes
};

class Venue {
 public:
  virtual ~Venue() = default;

  // Those that live on this machine, in order.
  virtual std::vector<NodeId> nodes() const = 0;
  virtual const Addresses& addresses() const = 0;
  // The run is under way, and this machine has been away.
  virtual bool is_rejoining() const = 0;

  virtual Result<> provision(Adjustments adjust) = 0;
  // Once this machine's nodes are up.
  virtual Result<> start_clock() = 0;
  virtual void reach(Milestone) = 0;
  virtual bool others_have_reached(Milestone) const = 0;
};

// Up, load, faults, drain, down and check, for the venue's nodes. It leaves the judging.
Result<Waits> play_at(Venue&, const Scenario&, const Folder&, const RunOptions&, Books&);

}  // namespace toruscast::lab

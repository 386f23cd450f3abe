// What a simulated node loses when its process dies. It is only for Machine's own source files.
#pragma once

#include "lab/rogue/rogue.h"
#include "lab/sim/machine.h"
#include "lab/sim/state_reader.h"
#include "lab/sim/trickster.h"
#include "lab/sim/witness.h"
#include "replica/seal_pacer.h"

namespace toruscast::lab {

// A frame goes from the node past the witness, the rogue if there is one, and the trickster.
struct Machine::Process {
  // The replica has opened its log.
  Process(Machine& machine, std::unique_ptr<Replica> opened)
      : replica(std::move(opened)),
        log(replica->log()),
        trickster(machine.settings_, log, machine.network_, machine.ledger_, machine.interceptor_),
        witness(machine.settings_, log, trickster, machine.ledger_, machine.clock_) {
    replica->start(witness, witness, machine.clock_.now());
  }
  Node& node() const { return replica->node(); }

  std::unique_ptr<Replica> replica;
  Log& log;
  Trickster trickster;
  std::unique_ptr<Rogue> rogue;
  Witness witness;

  std::unique_ptr<Commit> commit;
  Time commit_due = Time::max();  // until it has run
  std::unique_ptr<Commit> chore;  // until it has run
  std::unique_ptr<SealJob> seal;  // until it has run
  std::vector<Cursor> subscriber;
  std::list<StateReader> readers;
  bool has_blob_jobs = false;  // Their run is scheduled.
  bool paused = false;
  bool awake = false;
  Urgency urgency;               // as the last step left it
  bool has_urgent_work = false;  // a seal is ready, or a commit that a controller waits for
  bool is_interrupted = false;   // the present step is not a turn, and reads only the urgent links
  SealPacer seal_pacer;
  CoreWaits core_waits;  // since the pacer was last told
  Time turn_began{};
  Time turn_due = Time::max();  // while a turn waits for its cost to be paid
  Time timer = Time::max();
};

template <void (Machine::*method)()>
void Machine::schedule(Time when) {
  clock_.at(when, [this, life = life_] {
    if (life == life_) (this->*method)();
  });
}

}  // namespace toruscast::lab

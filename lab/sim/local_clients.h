#pragma once

#include "replica/replica.h"

namespace toruscast::lab {

// What a Machine tells whoever serves its clients, at the points at which the daemon would.
class LocalClients {
 public:
  virtual ~LocalClients() = default;

  // The replica lasts until note_stopping() has returned.
  virtual void note_started(Replica& replica) = 0;
  virtual void note_stopping() = 0;
  virtual void note_commit() = 0;
  virtual void note_adopted() = 0;
  // After each step of the replica. Returns when it needs another.
  virtual Time serve(Time now) = 0;
};

}  // namespace toruscast::lab

// A client that asks one node for one key, by the daemon's own rules, and holds the answer against
// the ledger. Each message has a key of its own, so a key has no value but that one.
#pragma once

#include "lab/sim/ledger.h"
#include "read/get_request.h"

namespace toruscast::lab {

class StateReader final : private read::ReplySink {
 public:
  StateReader(const Settings& settings, MessageId id, SimLedger& ledger)
      : settings_(settings),
        id_(id),
        must_exist_(ledger.is_acknowledged_state(id)),
        ledger_(ledger) {}

  // After each step of the node. Returns when it needs another, or nothing once it has its answer.
  std::optional<Time> step(const read::Parts& parts, Time now);

 private:
  bool make_room() override { return true; }
  void queue(const Reply& reply) override;

  const Settings& settings_;
  const MessageId id_;
  const bool must_exist_;  // It had been acknowledged before the question.
  SimLedger& ledger_;
  read::GetRequests get_;
  bool promises_nothing_ = false;
};

}  // namespace toruscast::lab

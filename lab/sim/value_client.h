// A client that publishes one large value, on a connection of its own. It does what the daemon's
// session does, and tries again for as long as that is safe and may yet succeed.
#pragma once

#include "lab/sim/answer_audit.h"

namespace toruscast::lab {

class ValueClient {
 public:
  // With `repeats`, it loses its first acknowledgement, and so retries a message that has settled.
  ValueClient(Source source, MessageId id, bool repeats, SimLedger& ledger)
      : source_(source), id_(id), repeats_(repeats), ledger_(ledger) {}

  // After each step of the controller. Returns when it needs another.
  Time step(Replica& replica, blobs::MemoryDisk& disk, Time now);
  // Call it before the controller steps down or dies.
  void lose_connection();

  bool is_done() const { return is_done_; }
  std::string describe() const;

 private:
  // Each of these returns whether the controller has been given work.
  Result<bool> upload(blobs::MemoryDisk& disk, Time now);
  Result<bool> offer(Replica& replica, Time now);
  void collect_answer(Replica& replica, Time now);
  void try_again(std::string_view reason, Time now);

  const Message& message() const { return ledger_.message(id_); }
  MessageView request() const;

  const Source source_;
  const MessageId id_;
  bool repeats_;
  SimLedger& ledger_;
  std::optional<publish::ValuePublish> publish_;  // until its message is admitted
  std::optional<publish::SpreadingValue> sent_;   // from then on
  publish::Pending pending_;                      // with `sent_`
  Time retry_at_;
  std::string last_failure_;
  bool is_done_ = false;
};

}  // namespace toruscast::lab

// Whether a node has applied a message that an order waits for. See
// docs/guide/waiting-for-a-table.md.
#pragma once

#include "results/order.h"

namespace toruscast::results {

struct WaitStatus {
  // The numbers are those of the client protocol. Of several verdicts, the highest counts.
  enum Verdict : uint8_t { kApplied = 0, kWaiting = 1, kFailed = 2 };
  Verdict verdict = kWaiting;
  std::string reason{};  // a clause in which "it" is the message. It may hold any bytes.
};

// A state message, and what may be applied in its place.
struct AwaitedValue {
  std::string topic;
  KeyHash key;
  Source source;
  Seq seq;
  // The source whose table now has the key, which is another after a take-over. Its messages with
  // that key count from `keepers_first` on.
  Source keeper;
  Seq keepers_first;
  // The keeper's newest message with the key. It is 0 if the key is unknown but for its hash, and
  // empty while the node cannot tell.
  std::optional<Seq> newest{};
  bool is_gone = false;    // The key has been deleted, at `newest` or before.
  std::string withheld{};  // why the node does not hand the newest over, if it does not
  std::optional<std::string> key_text{};  // unless only its hash is known
  // If it is set, this stands for all messages from that seq up to `seq`, whose keys are unknown.
  std::optional<Seq> unknown_from{};
  // The first seq of the keeper's present term. An earlier mark says nothing of what has gone
  // since.
  Seq term_first{};
  // A later value of the source that is known to have this key, if `newest` is not known.
  Seq replaced_at{};
};

}  // namespace toruscast::results

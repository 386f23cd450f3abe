// Publishes one controller's messages, each when it is due, whatever became of those before.
#pragma once

#include <deque>
#include <set>
#include <thread>

#include "lab/host/files.h"
#include "lab/load/ledger.h"
#include "lab/load/payloads.h"
#include "lab/scenario/scenario.h"
#include "toruscast/client.h"

namespace toruscast::lab {

// After any answer but an acknowledgement it connects anew, and sends again all that is not
// acknowledged. It runs from construction to destruction.
class Feed {
 public:
  Feed(Source source, Path socket, const Scenario&, Ledger&, const Payloads&, const RunClock&);

  // When the oldest message without an acknowledgement was due, or kNever.
  RunTime oldest_open() const;
  // Why the last attempt failed, if one did.
  std::string last_error() const;

 private:
  void run(std::stop_token stop);
  void send_on(client::Publisher& publisher, bool probe_first, std::stop_token stop);
  void take_answers(client::Publisher& publisher, std::stop_token sender_done);
  client::Message compose(size_t message) const;

  const Path socket_;
  const Scenario& scenario_;
  Ledger& ledger_;
  const Payloads& payloads_;
  const RunClock& clock_;

  mutable std::mutex mutex_;
  std::condition_variable_any sent_;
  std::condition_variable_any answered_;
  std::set<size_t> open_;
  std::deque<size_t> in_flight_;
  bool failed_ = false;  // on the present connection
  std::string last_error_;

  std::jthread thread_;
};

}  // namespace toruscast::lab

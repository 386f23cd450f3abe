// publish --wait and --timeout
#pragma once

#include "base/time.h"
#include "cli/commands.h"
#include "config/hostlist.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// The outcome is unknown if the deadline comes first.
client::Answer publish_by(Time deadline, client::Publisher& publisher,
                          const client::Message& message);

class Arrival {
 public:
  // Before anything is sent, so that a mistake in --wait publishes nothing. Starts the timeout.
  static Result<Arrival> plan(const PublishOptions& options);

  Time deadline() const { return deadline_; }
  size_t needed() const { return needed_; }
  // Whether the command may succeed for an order that is sent and has not settled.
  bool does_without_settling() const;
  // If so, it gives up on the acknowledgement soon enough to leave time for await().
  client::Answer publish(client::Publisher& publisher, const client::Message& message) const;
  // Prints the outcome. Fails if the time runs out first.
  Result<> await(const client::Answer& sent) const;

 private:
  Result<> await_results(const client::Answer& sent) const;
  Result<> call_roll(Seq seq, std::vector<NodeId>& missing) const;

  PublishOptions options_;
  Time deadline_;
  Hosts hosts_;
  std::vector<NodeId> watched_;
  size_t needed_ = 0;  // of those
};

}  // namespace toruscast::cli

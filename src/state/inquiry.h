// Getting back the rows of a table that does not have its controller's fingerprint.
#pragma once

#include "state/keeper.h"
#include "wire/frames.h"

namespace toruscast::state {

// A full answer to RowsWanted. A shorter one is the last.
constexpr size_t kRowsInPage = 256;

// Asks one neighbour at a time for one table, page by page, and offers the keeper the whole. If
// that is wrong, or slow to come, it goes on to the next neighbour, and after all to the next
// table. A liar can cost it some seconds, and one table's worth of memory.
class Inquiry {
 public:
  Inquiry(Keeper& keeper, size_t ports) : keeper_(keeper), ports_(ports) {}

  // Whom it is asking. The question, if there is one, is for this port.
  Port port() const { return port_; }
  std::optional<RowsWanted> step(Time now);
  Time wake_at() const { return wake_at_; }

  void receive(Port port, const RowsSent& page);
  void link_down(Port port);

 private:
  enum class Phase { kIdle, kAsked, kMoreToAsk, kAllReceived, kLingering, kFailed };

  bool choose_table();
  RowsWanted ask(Time now);
  void end(bool succeeded, Time now);

  Keeper& keeper_;
  const size_t ports_;
  Phase phase_ = Phase::kIdle;
  Source source_;
  Port port_;
  size_t failures_ = 0;  // for this source
  Rows offered_;
  Time wake_at_ = Time::min();
};

}  // namespace toruscast::state

// What one machine saw of a run: enough to check it against the others, and small enough to copy.
#pragma once

#include "lab/run/report.h"

namespace toruscast::lab {

struct Summary {
  std::string run;      // the same on all machines of one run
  std::string traffic;  // traffic_digest()
  size_t place = 0;
  size_t hosts = 0;
  NodeId first_node;

  Report report;  // of its own nodes, and not yet judged
  Waits::Partial waits;
  std::vector<Ledger::Record> records;  // by message
  // By message. It is kNever or absent unless a publisher on this machine got the answer.
  std::vector<RunTime> acknowledged_at{};
};

// Tells scenarios apart whose shape, messages or faults differ.
std::string traffic_digest(const Scenario&);

// As JSON. Waits are rounded up as encode_waits() says.
Result<> save_summary(const Summary&, const Scenario&, const Path& file);
Result<Summary> load_summary(const Path& file, const Scenario&);

}  // namespace toruscast::lab

// The tables of docs/design/tail-stalls.md. Each function prints some, and returns the cases that
// the simulator should confirm: a sample of each row, and the worst.
#pragma once

#include "lab/stalls/rehearsal.h"

namespace toruscast::lab {

struct TableOptions {
  size_t trials = 20'000;  // for each row of scattered faults
  size_t sample = 5;       // of each row, for the simulator
  uint64_t seed = 1;
  size_t jobs = 1;
};

// This one is for a torus with six links.
std::vector<Faults> print_triples(const StallModel& model, const TableOptions& options);
std::vector<Faults> print_scattered(const StallModel& model, const TableOptions& options);
std::vector<Faults> print_boxes(const StallModel& model, const TableOptions& options);
std::vector<Faults> print_boxes_with_liars(const StallModel& model, const TableOptions& options);

}  // namespace toruscast::lab

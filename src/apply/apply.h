// `toruscast apply`, which runs a program for each order and each new value. See
// docs/guide/clients.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "wire/key_filter.h"

namespace toruscast::cli {

class ProcessRunner;

struct ApplyOptions {
  std::string socket;
  std::vector<std::string> topics;
  KeyFilter only;
  std::string cursor;
  std::string name;  // If it is empty, the cursor keeps the name that it has, or takes its path.
  std::vector<std::string> command;
  bool from_now = false;
  // A new cursor runs all the orders in the log. It is off because a reimaged node may have run
  // them before. Turn it on if the program's effects are lost with the cursor. The next three have
  // no gain in speed that was measured either, except as stated. See journal/apply.md.
  bool from_start = false;
  // Jobs wait for each other too. It is off because one long job then holds up all later ones. Turn
  // it on if orders with different keys depend on each other.
  bool serial = false;
  // Orders for every node run side by side too. It is off because a later one can then overtake an
  // earlier one. Turn it on if they are independent, and slow or many.
  bool parallel = false;
  // A failed order comes again at the next start. It is off because one bad order then stops every
  // node. Turn it on if later orders must not run without the earlier ones.
  bool stop_on_failure = false;
  // An order that a crash or a stop cuts short comes again at the next start. It is off because the
  // order may have had its effect. Turn it on if the program is safe to repeat. There is no gain in
  // speed to measure. See journal/orders-run-at-most-once.md.
  bool repeat_interrupted = false;
  size_t jobs = 256;  // that may run at once
  double stuck_after_s = 60;
  // Keeps `apply` going past lost messages; there is no gain to measure. It is off because those
  // may have been orders for its program. Turn it on if the program can do without them. See
  // journal/operating.md.
  bool accept_gaps = false;
  // The program is also run for a key that has been deleted. It is off because one that does not
  // look at TORUSCAST_KIND would take that for an empty value. Turn it on once it does. See
  // journal/transactions.md.
  bool deletions = false;
  std::optional<uint32_t> source;  // of state topics
  uint64_t count = UINT64_MAX;
};

// Returns its failure, or throws client::Error.
Result<> apply(const ApplyOptions& options);
Result<> apply_with(const ApplyOptions& options, ProcessRunner& runner);

}  // namespace toruscast::cli

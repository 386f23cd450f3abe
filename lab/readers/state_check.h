// Holds what nodes have said of their state against what was published.
#pragma once

#include "lab/load/ledger.h"
#include "lab/load/payloads.h"
#include "lab/readers/readings.h"
#include "wire/entry.h"

namespace toruscast::lab {

// `get` promises to give no value that was replaced longer ago.
constexpr RunTime kOldestValue = 1250ms;

// Which message a value is. Nothing, and a charge against the node, if it is not as it was sent.
std::optional<size_t> identify_value(NodeId node, Source source, Seq seq, const MessageView& value,
                                     Ledger&, const Payloads&);

// The sum of these stands for a set of messages.
uint64_t table_term(size_t message);

// Charges each stale answer and each wrong table. The ledger must know what all machines have seen.
// `acknowledged_at` is by message, and two machines' clocks may differ by `clock_error`.
void check_state(const Readings&, std::span<const RunTime> acknowledged_at, RunTime clock_error,
                 Ledger&);

}  // namespace toruscast::lab

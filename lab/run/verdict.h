// The end of a run: what the nodes say, what their logs hold, and whether the promises held.
#pragma once

#include "lab/faults/tamperer.h"
#include "lab/load/payloads.h"
#include "lab/load/watcher.h"
#include "lab/run/report.h"

namespace toruscast::lab {

// Every link that is under no fault any more must come back by itself. Waits a while for that.
Result<> await_links(const Scenario&, const Cluster&, const Health&);

// The most that one of up to 64 honest nodes, spread over the cluster, has by this measure.
uint64_t sample_memory(const Scenario&, const Cluster&, uint64_t (*measure)(pid_t));

// Runs beside the load. Asking disturbs the nodes, so it asks each only once for each fault,
// halfway through the phase that the fault begins.
size_t count_nodes_on_spares(const Scenario&, const Cluster&, const Health&, const RunClock&,
                             std::stop_token);

// An emptied node cannot get back what the other logs have trimmed.
bool may_skip(const Scenario&, const Report&, NodeId);

// While the nodes still run: their memory, their traffic, and what they noticed of the faults.
void survey_nodes(const Scenario&, const Cluster&, const Bites&, Report&);

// Once they have stopped.
void check_logs(const Scenario&, const Cluster&, const Watcher&, const Health&, Ledger&,
                const Payloads&, Report&);

void judge(const Scenario&, const Ledger&, const Health&, const Waits&, Report&);

}  // namespace toruscast::lab

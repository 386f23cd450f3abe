// Tells the node which orders `apply` is done with, and which it still holds.
#pragma once

#include "apply/cursor_file.h"
#include "toruscast/results.h"

namespace toruscast::cli {

// For the start, before any stream has been checked. Until the next mark, the node takes no order
// for one that `apply` has passed.
void announce_order_marks(const std::vector<std::string>& topics, client::Reporter& reporter);

// It must follow the results of those orders, or the node would take them for passed over. If
// `apply` `is_giving_up`, a failure at which --stop-on-failure has stopped is this process's last
// word.
void report_order_marks(const std::vector<std::string>& topics, Source source, const Place& place,
                        bool is_giving_up, client::Reporter& reporter);

}  // namespace toruscast::cli

// For topics whose values need approvals. See docs/guide/approvals.md.
#pragma once

#include "toruscast/client.h"

namespace toruscast::client {

// The text of files that `toruscast approve` has written, for `Message::approvals` or
// `RolloutPlan::approvals`. Throws Error if one cannot be read.
std::vector<std::string> read_approvals(const std::vector<std::string>& paths);

// Whether the node's manifest requires approvals for the topic.
bool needs_approvals(const std::string& socket, const std::string& topic);

// Throws Error, with the cause, if the controller would refuse the message for its approvals. It
// publishes nothing. The message must be no transaction.
void check_approvals(const std::string& socket, const Message& message);

}  // namespace toruscast::client

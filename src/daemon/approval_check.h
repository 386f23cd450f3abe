// What the daemon checks of a publish's approvals, ahead of the controller's own judgement.
#pragma once

#include "daemon/core.h"

namespace toruscast {

// An approval from the future would outrank all that are made until then. Only an honest controller
// can refuse it, since no rule of validity may read a clock.
Result<> check_approval_dates(ByteSpan approvals_text);

// Fails if the controller would refuse this message, which is no transaction, for its approvals.
Result<> check_approvals_ahead(const MessageView& message, const Core& core);
// The same for a large value that has yet to be read: some content must have enough approvals.
Result<> check_approvals_of_unread(const MessageView& message, uint64_t size, const Core& core);

}  // namespace toruscast

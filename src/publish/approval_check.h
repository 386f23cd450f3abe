// What is checked of a publish's approvals ahead of the proposer's own judgement.
#pragma once

#include "publish/parts.h"

namespace toruscast::publish {

// An approval from the future would outrank all that are made until then. Only an honest controller
// can refuse it, since no rule of validity may read a clock.
Result<> check_approval_dates(ByteSpan approvals_text, WallTime now);

// Fails if the controller would refuse this message, which is no transaction, for its approvals.
Result<> check_approvals_ahead(const MessageView& message, const Parts& parts);
// The same for a large value that has yet to be read: some content must have enough approvals.
Result<> check_approvals_of_unread(const MessageView& message, uint64_t size, const Parts& parts);

}  // namespace toruscast::publish

// Tells `toruscast apply` which entry the log has at a place, so that it can recognise the stream.
#pragma once

#include "read/parts.h"

namespace toruscast::read {

// Queues the answer, or returns false while the entry is on its way from the disk.
bool answer_find_entry(const request::FindEntry& request, const Parts& parts, ReplySink& replies);

}  // namespace toruscast::read

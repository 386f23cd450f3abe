// Tells a retry from another message that has the same publish id. See docs/guide/publish-ids.md.
#pragma once

#include "wire/entry.h"

namespace toruscast {

// Covers the key, the data or the transaction, the targets and whether the message expires. It
// leaves out when it expires, because a client that counts from its own clock names a later time at
// each try. The order of a transaction's keys and conditions does not count either. It is never 0,
// which stands for a message that was stored without one.
uint64_t hash_content(const MessageView& message);
// The same, but the order does count. Release 0.2.0 knows only this one, so level 1 stores it.
uint64_t hash_as_sent(const MessageView& message);
// Whether `message` has the content of a first try that was stored with this hash.
bool has_content_hash(const MessageView& message, uint64_t stored);

// Tells a publisher that its message is no retry of the one at `first_seq`.
std::string describe_reused_id(Seq first_seq);

}  // namespace toruscast

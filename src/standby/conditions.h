// A controller judges a condition by its own table. If the condition names no source, that is right
// only if no other controller's value can be meant, and these functions check it.
#pragma once

#include "standby/takeover.h"

namespace toruscast::standby {

// For a topic with standbys. A client may have read the key under an earlier owner, whose seqs
// overlap with this one's.
std::optional<Refusal> check_earlier_owners(const ControllerParts& parts,
                                            const MessageView& message);

// A row that is left from before the owner's term holds no value that a condition could mean.
std::optional<Refusal> check_names_no_leftover(const ControllerParts& parts,
                                               const MessageView& message, Seq copied_after);

// For a topic without standbys, which other controllers may keep too.
std::optional<Refusal> check_other_keepers(const ControllerParts& parts, const MessageView& message,
                                           Time asked_at);

}  // namespace toruscast::standby

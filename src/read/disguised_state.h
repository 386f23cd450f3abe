// An attacker can leave a state topic out of its stamps, and `apply` would then run its values as
// orders. So for a revoked controller, the manifest's `state_topics` have a say too.
#pragma once

#include "read/parts.h"

namespace toruscast::read {

// Whether the message at `seq` in this entry counts as withheld state, whatever the stamp says.
bool is_disguised_state(const Entry& entry, Seq seq, std::string_view topic, const Parts& parts);

// For each state topic that a revoked controller's last stamp leaves out, a sentence that says so.
// It is empty once the clean controller has begun.
std::map<std::string, std::string, std::less<>> disguised_topics(const Controller& controller,
                                                                 const Parts& parts);

// Whether a revoked controller has dropped a topic of its table unasked, and begun it again after
// the good seq. False if the log no longer shows that.
bool has_restarted_topic(const Controller& controller, std::string_view topic, const Parts& parts);

}  // namespace toruscast::read

// What a `frame-flood` fault can send. docs/design/work-budgets.md describes each form.
#pragma once

#include <array>
#include <string_view>

namespace toruscast::lab {

constexpr auto kFloodForms = std::to_array<std::string_view>(
    {// One for each kind of frame in wire/frames.h.
     "copy", "window", "range-advert", "prepare", "fetch", "lead", "accept", "promise", "fetched",
     "accepted", "roll-call", "roll-answer", "bid", "noted", "rows-wanted", "rows-sent",
     "value-wanted", "value-sent", "ids-wanted", "ids-sent", "backfill-request", "backfill-reply",
     "certificate", "progress", "locked", "query", "disowned", "release", "detour", "seal-macs",
     "ping", "pong", "retract", "pull", "pulled", "poll", "recheck", "rechecked", "adopted",
     "bulk-request", "bulk-piece",
     // Further uses of those frames, and of the links.
     "large-copy", "history", "reconnect",
     // Signed entries, which the neighbours let through at the controller's rate.
     "stamps", "state-keys", "publish-ids", "empty-messages", "compressed"});

// The publish ids that a flood invents begin with this, and no planned message's does.
constexpr std::string_view kInventedIdPrefix = "INVENTED ";

}  // namespace toruscast::lab

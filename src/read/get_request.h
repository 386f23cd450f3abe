#pragma once

#include <memory>

#include "read/parts.h"
#include "state/changes.h"
#include "state/lookup.h"

namespace toruscast::read {

// How long a request waits for the sentinels before it is refused.
constexpr Duration kGetPatience = 3s;

// Whether a refusal may be due only to statements that are overdue, as on a busy cluster.
bool has_just_grown_stale(const Status& status);
// Whether the entry is settled, and on this node's disk.
bool is_settled_here(Source source, Index index, const Parts& parts);
// The result points into `deletion`.
reply::Delivery to_delivery(Source source, const state::Tombstone& deletion);

// One client's questions about the current state.
class GetRequests {
 public:
  // False while the answer is not yet fresh enough, settled and on disk: offer the request again in
  // each turn. Meanwhile it keeps the answer only if that takes no more than `room_bytes`.
  bool answer(const Request& request, size_t room_bytes, const Parts& parts, ReplySink& replies,
              Time now);
  // Whether the last call has asked for statements, which takes a step of the node.
  bool needs_step() const { return wait_ && wait_->needs_step; }
  size_t memory_bytes() const { return wait_ ? sizeof(Wait) + wait_->value.capacity() : 0; }

 private:
  struct Wait {
    Time asked_at;
    std::optional<Duration> challenged_for;  // the least age that it has asked for
    bool needs_step = false;
    std::optional<standby::LoggedRecord> owner;  // if the topic has standbys
    std::string topic;                           // likewise

    // The answer that waits to be settled and on disk. Its value is kept if there is room, or a
    // busy key might never have an answer.
    Source source;
    Index index;
    Time fresh_as_of;
    Bytes value;
  };

  // False while it waits for a takeover to end.
  Result<bool> find_owner(const Request& request, const Parts& parts, Time now);
  bool list_keys(const request::ListKeys& request, const Parts& parts, ReplySink& replies,
                 Time now);
  bool get(const Request& request, size_t room_bytes, const Parts& parts, ReplySink& replies,
           Time now);
  bool deny(const Request& request, const Parts& parts, ReplySink& replies, Time now);
  bool renew(Duration max_age, const Parts& parts, ReplySink& replies, Time now);
  bool refuse(std::string_view reason, const Parts& parts, ReplySink& replies, Time now);
  bool is_awaited(const Parts& parts, Time now);
  state::Question question_of(const Request& request) const;
  // How long ago the node was certain of the topic's owner.
  Duration age_of_owner(const Parts& parts, Time now) const;

  std::unique_ptr<Wait> wait_;  // of the request in hand
};

}  // namespace toruscast::read

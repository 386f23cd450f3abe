// A client's request for many keys as of one moment. See docs/guide/transactions.md.
#pragma once

#include "read/parts.h"
#include "state/changes.h"
#include "state/lookup.h"

namespace toruscast::read {

// It sends the rows in the order of their seqs, over as many turns as that takes. A row that
// changes meanwhile moves to the end, and is sent again. So once a turn has reached the end of
// every table, the client has those tables as they are then, and the node has copied and locked
// nothing.
class SnapshotRequest {
 public:
  explicit SnapshotRequest(Time now) : asked_at_(now), moved_at_(now) {}

  // False while there is more to send, or it has to wait: offer the request again in each turn.
  bool answer(const request::ReadKeys& request, const Parts& parts, ReplySink& replies, Time now);
  // Whether the next turn should come at once, or soon since the disk wakes none.
  bool has_more() const { return needs_step_ && !waits_for_disk_; }
  bool waits_for_disk() const { return waits_for_disk_; }

 private:
  enum class Phase { kConfirming, kSending, kSettling };

  struct Scan {
    Source source;
    Index kept_from;
    Seq began_at;  // the table's last seq then. The client needs only the deletions after it
    Seq sent;
    Index ended_at;
  };

  // Each of these returns whether its phase is over.
  Result<bool> confirm(state::Question question, const Parts& parts, Time now);
  Result<bool> send(const request::ReadKeys& request, const Parts& parts, ReplySink& replies,
                    Time now);
  bool is_settled(std::string_view topic, const Parts& parts, Time now) const;
  bool has_same_owner(std::string_view topic, const Parts& parts) const;

  Result<bool> send_page(const request::ReadKeys& request, Scan& scan, const Parts& parts,
                         ReplySink& replies, Time now);
  Result<> send_row(const request::ReadKeys& request, Source source, const state::Slot& slot,
                    const Parts& parts, ReplySink& replies);
  Result<> check_none_is_missing(const request::ReadKeys& request, const Parts& parts);
  bool is_in_force_anywhere(const state::Slot& slot, const Parts& parts) const;

  const Time asked_at_;
  std::optional<Time> moved_at_;  // when it last got further; nothing while it waits for the client
  Phase phase_ = Phase::kConfirming;
  bool has_challenged_ = false;
  bool needs_step_ = false;
  bool waits_for_disk_ = false;
  std::optional<standby::LoggedRecord> owner_;  // if the topic has standbys
  std::vector<Scan> scans_;
  std::string warning_;
};

}  // namespace toruscast::read

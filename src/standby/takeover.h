// One controller's part in one topic that has standbys. See docs/guide/standby.md.
#pragma once

#include "standby/controller_parts.h"
#include "standby/hand_over.h"
#include "standby/table_copy.h"

namespace toruscast::standby {

// A takeover is three records in the controller's own table:
//
//   1. It claims a term above all that it knows of, and waits until that entry is uncontested
//      and the deposed controller has handed over.
//   2. It notes that its rows are being replaced, and copies those of the highest term.
//   3. It notes that it holds the keys, which begins its term.
//
// Only the first waits for an operator. The rest follows from the tables, so it goes on after a
// restart, and ends by itself when another controller has claimed a higher term.
class Takeover {
 public:
  Takeover(const ControllerParts& parts, std::string topic)
      : parts_(parts),
        topic_(std::move(topic)),
        hand_over_(parts.settings, parts.keeper, parts.owners, topic_) {}

  // Returns its term, which is a new one unless its own is already the highest. After a refusal
  // that is not kInvalid, ask again. With `accepts_risk` it takes the newest keys that it can find,
  // even if a later term may have replaced them.
  tl::expected<Term, Refusal> claim(bool accepts_risk, Origin asker = {});
  // Returns when to call it again.
  Time step(Time now);
  // What the last step has waited for.
  const std::string& obstacle() const { return obstacle_; }

 private:
  // The copy starts again if any of this changes.
  struct Donor {
    std::optional<Term> term;
    Generation generation;
    Seq good_state_until;
    bool operator==(const Donor&) const = default;
  };

  Result<Ownership> current_ownership();
  tl::expected<Term, Refusal> claim_above(const Ownership& ownership, bool accepts_risk);
  Result<> check_donor(const Ownership& ownership, bool accepts_risk) const;
  // A member whose keys a takeover would leave behind, to begin with none.
  std::optional<Source> find_member_with_keys(const std::optional<LoggedRecord>& holder) const;
  Result<> check_fences() const;
  bool takes_row(Source donor, const state::Row& row) const;
  TableCopy::Donor source_of_copy(const std::optional<LoggedRecord>& donor) const;
  Result<> check_room(const std::optional<LoggedRecord>& donor) const;
  Result<> check_room_for_blobs(Source donor) const;
  bool must_renew(const Ownership& ownership, Time now) const;
  // False if it must try again.
  bool mark_end_of_writes(const Ownership& ownership);
  // Returns whether there is more to do at once.
  Result<bool> advance(const Ownership& ownership, Time now);
  Lineage lineage_of_copy(const Ownership& ownership, const Controller* donor) const;
  // For a term that begins now, with the keys of the term that has this record.
  std::vector<MissedWrites> missed_writes(const TermRecord& before, const TableCopy* copy) const;
  Result<bool> copy_keys(const Ownership& ownership, Time now);
  tl::expected<Seq, Refusal> write(TermRecord record, bool accepts_risk);

  const ControllerParts parts_;
  const std::string topic_;
  HandOver hand_over_;
  std::optional<Term> ended_;  // the last claim for which it has marked the end of its writes
  Seq written_;                // the last record's seq
  bool accepts_risk_ = false;
  // The origin of all that it publishes but the copies. It has none if nobody has asked since the
  // controller started.
  Origin asker_;
  std::optional<Donor> donor_;  // once it has noted that its rows are being replaced
  std::optional<TableCopy> copy_;
  std::string obstacle_;
};

}  // namespace toruscast::standby

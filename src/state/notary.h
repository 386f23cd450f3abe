// A controller's end of its state: it stamps each entry with the fingerprint of its table.
#pragma once

#include "consensus/stamper.h"
#include "state/keeper.h"

namespace toruscast::state {

// Its table is a draft, ahead of the keeper's by the entries that are not yet decided. A controller
// that has lost its disk has no draft until the keeper has the state back. Until then it repeats
// its last stamp, which stays true because it admits nothing that would change the state.
//
// The successor of a revoked controller begins with an empty table. The stamps before the fence may
// vouch for rows that were never sent, or for a table that nobody has.
class Notary final : public Stamper {
 public:
  Notary(const Keeper& keeper, Source source, std::vector<std::string> topics,
         Generation generation = {})
      : keeper_(keeper), source_(source), topics_(std::move(topics)), generation_(generation) {}

  bool resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) override;
  std::optional<Refusal> admit(const StoredMessage& message, Index index, Seq seq) override;
  Bytes stamp() const override;

 private:
  const Keeper& keeper_;
  const Source source_;
  const std::vector<std::string> topics_;  // as configured
  const Generation generation_;
  Bytes last_stamp_;
  std::optional<Table> draft_;
};

}  // namespace toruscast::state

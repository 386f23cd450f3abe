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
//
// A controller that has never kept state has an empty stamp.
class Notary final : public Stamper {
 public:
  Notary(const Keeper& keeper, const Controller& controller, std::vector<std::string> topics)
      : keeper_(keeper), controller_(controller), topics_(std::move(topics)) {}

  bool resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) override;
  std::optional<Refusal> admit(const StoredMessage& message, Index index, Seq seq) override;
  Bytes stamp() const override;

 private:
  DroppedTopics dropped_since(const Stamp& earlier, Seq last_seq) const;

  const Keeper& keeper_;
  const Controller& controller_;
  const std::vector<std::string> topics_;  // as configured
  Bytes last_stamp_;
  std::optional<Table> draft_;
  DroppedTopics dropped_;
};

}  // namespace toruscast::state

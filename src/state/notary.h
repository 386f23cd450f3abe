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
// vouch for rows that were never sent, or for a table that nobody has. Only if the operator has
// named a last good seq, and the last stamp keeps no topic that the config does not, does it take
// the table over. The attacker's rows are then in it, but every node withholds them: revocation.h.
//
// A config may be older than the stream, as after a restore from a backup. So a topic that has keys
// stays, unless the config drops or retires it by name. Even so, a topic that has been kept only
// since after entry `drop_at` stays, since the config may be of an earlier time that it was
// dropped or retired.
//
// A controller that has never kept state has an empty stamp, unless its config dropped or retired
// a topic before its first message, or gives it a topic that another controller keeps.
class Notary final : public Stamper {
 public:
  Notary(const Keeper& keeper, const Controller& controller, std::vector<std::string> to_keep,
         std::vector<std::string> to_drop = {}, Index drop_at = {},
         UnkeptTopics kept_elsewhere = {})
      : keeper_(keeper),
        controller_(controller),
        to_keep_(std::move(to_keep)),
        to_drop_(std::move(to_drop)),
        drop_at_(drop_at),
        kept_elsewhere_(std::move(kept_elsewhere)) {}

  bool resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) override;
  std::optional<Refusal> admit(const StoredMessage& message, Index index, Seq seq) override;
  std::optional<Refusal> check(std::string_view topic,
                               const Transaction& transaction) const override;
  Bytes stamp() const override;

 private:
  bool name_what_others_keep();
  Stamp as_successor(Stamp revoked, const Header& last) const;
  bool is_retired(std::string_view topic) const;
  DroppedTopics dropped_after(const Stamp& earlier, const Topics& kept, Seq last_seq) const;

  const Keeper& keeper_;
  const Controller& controller_;
  const std::vector<std::string> to_keep_;
  const std::vector<std::string> to_drop_;
  const Index drop_at_;
  const UnkeptTopics kept_elsewhere_;  // its topics that others keep, by its config
  Bytes last_stamp_;
  std::optional<Table> draft_;
  DroppedTopics dropped_;
  UnkeptTopics unkept_;
};

}  // namespace toruscast::state

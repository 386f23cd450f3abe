// A controller's end of its state: it stamps each entry with the fingerprint of its table.
#pragma once

#include "consensus/stamper.h"
#include "state/approval_writer.h"
#include "state/keeper.h"

namespace toruscast::state {

// Its table is a draft, ahead of the keeper's by the entries that are not yet decided. A controller
// that has lost its disk has no draft until the keeper has the state back. Until then it repeats
// its last stamp, which stays true because it admits nothing that would change the state.
//
// The successor of a revoked controller begins with an empty table. The stamps before the fence may
// vouch for rows that were never sent, or for a table that nobody has. But if the operator has
// named a last good seq, it takes the table over, even if that seq has not held. The attacker's
// rows are then in it, but every node withholds them: revocation.h. Only a stamp that the sentinels
// have found to be false leaves it no keys in force to take over.
//
// A tree of approvals needs no good seq, since every node has checked each change of it. It stops
// replays, and vouches for what a takeover has inherited. So the successor also takes over each
// topic that has one, unless its neighbours cannot give it that table. After a false stamp it asks
// for the table that the fence names.
//
// A topic loses its keys when a version of the manifest takes it out of `state_topics` or `topics`,
// even if the controller is down until a later version has put it back. One that was kept before
// the manifest, and that no version has listed, stays for as long as it has keys.
//
// A controller that has never kept state has an empty stamp.
class StateDigester final : public Stamper {
 public:
  // Both must outlive it. The settings have the source.
  StateDigester(const Keeper& keeper, const Settings& settings, Source source)
      : keeper_(keeper), settings_(settings), controller_(*settings.controller(source)) {}

  bool resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) override;
  void adopt(const Header& next, ManifestVersion before) override;
  std::optional<Refusal> admit(const StoredMessage& message, Index index, Seq seq) override;
  std::optional<Refusal> check(std::string_view topic,
                               const Transaction& transaction) const override;
  tl::expected<std::vector<MessageView>, Refusal> prepare(const MessageView& request,
                                                          std::span<const MessageView> changes,
                                                          PublishedBy by) override;
  Bytes stamp() const override;

  // Returns when to call it again.
  Time step(Time now);
  // Whether it keeps the topic, or is about to.
  bool keeps(std::string_view topic) const;

 private:
  // Where the stream stands, with the entries that are not yet sealed.
  struct Position {
    Index next{1};
    Seq last_seq;
    ManifestVersion last_version;  // of the entry before
  };

  Topics still_kept(const Stamp& stamp) const;
  bool choose_topics(const Stamp& earlier);
  Stamp as_successor(Stamp revoked, const Header& last);
  std::optional<Refusal> check_client_may_write(const MessageView& change) const;
  // Nothing if the topic has no standbys, or the stamp has no place for this controller's claim.
  std::optional<size_t> claim_slot(std::string_view topic) const;
  void note_claim(const StoredMessage& term_record);
  // Those of the roots that belong to a tree of that version, and the highest rank of the rest.
  ApprovalRoots roots_under(ManifestVersion version, const Stamp& stamp) const;
  // The version in which the topic's present tree began, and its root, if the stamp has that.
  std::optional<std::pair<ManifestVersion, Digest>> tree_in(const Stamp& stamp,
                                                            std::string_view topic) const;
  ApprovalRoots roots_of_successor(const Stamp& revoked, ManifestVersion version,
                                   bool keeps_trees) const;
  void note_approval(const StoredMessage& message);
  bool has_repeated_trees() const;
  bool lacks_approvals(std::string_view topic, const Slot& slot) const;
  tl::expected<std::vector<MessageView>, Refusal> approvals_for(
      const MessageView& request, std::span<const MessageView> changes, PublishedBy by);
  std::optional<Refusal> check_room_in_table(std::span<const MessageView> approvals,
                                             std::span<const MessageView> changes,
                                             PublishedBy by) const;
  std::optional<Refusal> check_room_in_stamp(std::string_view topic) const;
  bool should_keep(std::string_view topic) const;
  bool has_keys_to_keep(std::string_view unlisted_topic) const;
  DroppedTopics dropped_after(const Stamp& earlier, const Topics& kept, Seq last_seq) const;

  const Keeper& keeper_;
  const Settings& settings_;
  const Controller& controller_;
  Position position_;  // as of the last choice of topics, or the last attempt at one
  ManifestVersion chosen_under_;
  Stamp repeated_;             // while there is no draft
  bool awaits_trees_ = false;  // A successor repeats that stamp only for its trees of approvals.
  bool has_given_up_trees_ = false;
  Time give_up_trees_at_;
  std::optional<std::pair<size_t, size_t>> fetched_;  // its rows, and those that lack their values
  std::optional<Table> draft_;
  DroppedTopics dropped_;
  ApprovalRoots roots_;
  std::vector<WrittenApproval> written_;  // for the last publish
  TermClaims claims_;                     // A successor keeps them too.
};

}  // namespace toruscast::state

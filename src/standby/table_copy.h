// Makes this controller's keys of a topic the same as another's, by publishing them again.
#pragma once

#include <deque>

#include "consensus/refusal.h"
#include "standby/blob_copy.h"
#include "standby/rollout_record.h"
#include "state/approval_gate.h"

namespace toruscast::standby {

using Publish = std::function<tl::expected<Seq, Refusal>(const MessageView&)>;

// The donor may not know yet that it is deposed, and go on writing. So the rows are copied in the
// order of their seqs, and one that changes is copied again. At the end the copy is the donor's
// table as it is at one moment, and so has no part of a transaction without the rest.
class TableCopy {
 public:
  struct Donor {
    const Controller* controller = nullptr;  // Without one, the copy only deletes.
    Seq copied_after{};                      // Its rows up to this seq are of no term.
    // If set, whether a key may be absent in the donor's term. A deletion would otherwise be
    // approved by a late write that never took effect.
    std::function<state::ApprovalVerdict(const state::Slot&)> check_absence{};
  };

  // The keeper has all that `own` has published on the topic.
  // A value keeps its origin. The deletions and the rollouts' records have that of the `asker`.
  TableCopy(std::string topic, Source own, Donor donor, state::Keeper& keeper, Publish publish,
            BlobParts blobs, Origin asker = {});

  enum class Progress { kMoving, kWaiting, kDone };
  // It does about a millisecond's work. An error says what it waits for: it goes on trying.
  // `settled` is the last seq of its own that has settled. It is done only once each large value
  // has been on a quorum together with its message, as for an acknowledgement.
  Result<Progress> step(Seq settled, Time now);
  // Of the last message that it has published, or 0.
  Seq last_seq() const { return last_seq_; }
  bool is_from(Source source) const { return donor_ && donor_->source == source; }
  // Once it is done: it has not seen the donor's messages after this one.
  Seq donors_last_seq() const { return donors_last_seq_; }
  // The most rows that the own table will have on the topic, with the term record. The rest is as
  // for the constructor.
  static size_t count_rows(std::string_view topic, Source own, const Donor& donor,
                           const state::Keeper& keeper, bool needs_approvals);
  // The donor's keys that it could not copy, because an approved change has replaced their values.
  const std::set<state::Slot>& left_out() const { return left_out_; }

 private:
  struct Copied {
    std::string key;
    CopiedKey seqs;
  };
  // A value that has been read, and waits for its turn to be published.
  struct Queued {
    state::Slot slot;
    Seq seq;
    Bytes value;
    std::optional<BlobCopy> blob;
    Seq sent_as;
  };

  // Null unless the donor has a value in force for it.
  const state::Row* donors_row(const state::Slot& slot) const;
  // Each of these does one piece of the work, and returns false if it has to wait.
  Result<bool> delete_next();
  Result<bool> read_ahead(Time now);
  Result<bool> publish_next(Time now);
  Result<bool> publish_next_record();
  Result<bool> finish_intent();
  Result<bool> copy_approved_deletion(const StoredMessage& message);
  // Nothing if the controller has no room just now. 0 if the change has no approvals that count,
  // and so is left out.
  Result<std::optional<Seq>> try_publish(const MessageView& message);
  Result<> confirm_blobs(Seq settled, Time now);
  void find_deleted_keys();
  // False if there are none.
  bool delete_stale_blobs();

  const std::string topic_;
  const state::Slot term_slot_;
  const Source own_;
  const Controller* const donor_;
  const Seq term_after_;
  const decltype(Donor::check_absence) check_absence_;
  state::Keeper& keeper_;
  const Publish publish_;
  const BlobParts blobs_;
  const Origin asker_;

  std::vector<state::Slot> to_delete_;
  std::set<state::Slot> stale_;  // its own rows from before, until they are replaced or deleted
  std::map<state::Slot, Copied> copied_;
  std::set<state::Slot> left_out_;
  uint64_t stale_blob_bytes_ = 0;  // of those rows, at the start
  // Approvals can forbid it to delete them. They then count towards no limit, since they will go.
  uint64_t uncounted_bytes_ = 0;
  std::deque<Queued> queue_;
  std::deque<Queued> unconfirmed_;  // large values whose messages have been published, in order
  Seq read_until_;
  Seq donors_last_seq_;
  Seq last_seq_;
  std::optional<Index> checked_at_;  // the donor's newest entry at the last search for deleted keys
  // The rollouts' records come last, when the new seqs of all that they name are known.
  std::map<state::Slot, std::pair<std::string, rollout::Record>> records_;
  // The values of the donor's kIntentKey and kIntentValueKey. The first is not copied.
  Bytes intent_;
  Bytes intent_value_;
  bool has_all_values_ = false;
  size_t bytes_in_step_ = 0;
};

}  // namespace toruscast::standby

// A controller's own end of its stream.
#pragma once

#include "consensus/admission_control.h"
#include "consensus/compression_budget.h"
#include "consensus/dedup_cache.h"
#include "consensus/recovery.h"
#include "consensus/replicator.h"
#include "consensus/restart_check.h"
#include "consensus/seal_job.h"
#include "consensus/settle_note_writer.h"
#include "consensus/stamper.h"
#include "consensus/twin_detector.h"

namespace toruscast {

// It recovers, and then leads. A message goes through these stages:
//
//   1. the open batch, which is closed when it is full or when a SealJob can begin;
//   2. a draft, which waits for the next SealJob;
//   3. the SealJob, which signs all the drafts that have waited as one stretch;
//   4. an entry that is proposed to the neighbours;
//   5. the log, once a majority of them know that it is committed;
//   6. its acknowledgement, once they and this node have synced that.
class Proposer {
 public:
  Proposer(Context& context, Stream& stream, Time now);
  ~Proposer();

  // The settings have a new version, or new secrets. What it has admitted stays under the old ones.
  void adopt();
  void link_down(Port port);
  void link_held_by_twin(Port port) { twins_.note_refusal(port); }
  // Each is null outside its own phase.
  Recovery* recovery() { return recovery_ ? &*recovery_ : nullptr; }
  Replicator* replicator() { return replicator_ ? &*replicator_ : nullptr; }

  tl::expected<Seq, Refusal> publish(MessageView message, PublishedBy by);
  // A publisher waits for a message that has been admitted, just now or earlier, to settle.
  void mark_awaited();
  // It stays hurried until a seal has taken the open batch.
  void hurry_seal() { is_hurried_ |= batch_.header.count > 0; }
  bool is_hurried() const { return is_hurried_; }
  size_t unsealed_messages() const {
    size_t count = batch_.header.count;
    for (const Draft& draft : drafts_) count += draft.header.count;
    return count;
  }
  // For a message that may no longer be sent: the seq of an earlier try with its id, or nothing if
  // there was none. The error says why it cannot tell.
  tl::expected<std::optional<Seq>, Refusal> first_try(const MessageView& message);
  std::shared_ptr<const PinnedId> pin_id(const MessageView& message) {
    return obstacle() ? nullptr : ids_.pin(message);
  }
  // Adds an entry that replaces the offers of blobs. False if it cannot just now.
  bool offer_blobs(const BlobOffers& offers);
  // Begins a new chain of publish ids. Returns false unless missing ids are all that it waits for.
  bool forget_ids();
  // The operator's consent to end the restart with fewer neighbours or sentinels than are safe.
  // False unless that would help.
  bool force();
  void set_stamper(Stamper& stamper) { stamper_ = &stamper; }
  void set_note_writer(SettleNoteWriter& writer) { notes_ = &writer; }
  void set_admission_control(AdmissionControl& control) { admission_ = &control; }

  // Null if there is nothing to seal, or if the last job has not come back.
  std::unique_ptr<SealJob> begin_seal();
  void finish_seal(const SealJob& job);

  // Returns when to call it again.
  Time step(Time now);

  Source source() const { return stream_.source(); }
  // The last message that is in its own log, and that outlasts two power cuts without it. A
  // recovery that finds the epoch ended never finishes, but the trees have then decided that end.
  Seq acknowledgeable() const {
    return replicator_
               ? std::min(replicator_->durably_committed(), context_.store.delivered(source()))
               : std::min(end_of_epoch().value_or(Seq()), context_.store.delivered(source()));
  }
  // For how long it has had entries to commit, and has committed none.
  Duration commit_wait() const {
    return context_.now - commit_awaited_since_.value_or(context_.now);
  }
  bool is_restarting() const { return !check_.may_publish(); }
  bool is_forked() const {
    return twins_.has_twin() || (replicator_ && (replicator_->is_forked() || check_.is_outvoted()));
  }
  // Why it takes no publishes, if it does not.
  std::optional<std::string> obstacle() const;
  // Why it takes no publishes with an id, if it does not.
  std::optional<std::string> obstacle_to_ids() const { return ids_.obstacle(); }

 private:
  std::optional<Seq> end_of_epoch() const;
  void lead(Recovery::Outcome outcome);
  void jump_over_seqs();
  std::optional<std::string> obstacle_to_sealing() const;
  bool resume_stamper();
  bool wants_small_entries() const;
  // The result is good until the next call.
  StoredMessage to_stored(const MessageView& message);
  // How much of Entry::kMaxBodyBytes the batch has used.
  size_t filled_bytes() const;
  bool fits_in_batch(size_t messages, size_t counted_bytes, size_t stored_bytes) const;
  bool has_room_for(size_t bytes) const;
  bool can_close_batch();
  bool can_begin_seal();
  void forget_ids_from_next_entry();
  // With `offers`, the batch has no messages.
  void close_batch(const BlobOffers* offers = nullptr);
  void propose(EntryPtr entry);
  void commit();
  bool is_fetching_history();

  Context& context_;
  Stream& stream_;
  Draft batch_;  // open for messages; its header lacks `previous` and `body`
  size_t batch_counted_size_ = 0;
  IdChain ids_after_batch_;
  std::deque<Draft> drafts_;
  // From the version of the oldest draft to that of the batch.
  std::map<ManifestVersion, SealKeys> seal_keys_;
  bool owes_entry_ = false;       // no entry has the batch's version or its jump yet
  bool is_last_awaited_ = false;  // the last batch that was closed hurries the sentinels
  size_t sealing_entries_ = 0;    // in the SealJob that is out
  size_t unsealed_bytes_ = 0;     // the most that those and `drafts_` may come to as entries
  Digest last_sealed_{};
  std::deque<EntryPtr> proposed_;  // not yet in the log
  std::optional<Time> commit_awaited_since_;
  Bytes scratch_;  // for compress(): at most twice kMaxDataBytes
  CompressionBudget compression_;
  TwinDetector twins_{context_};
  bool was_forced_ = false;
  bool is_hurried_ = false;
  RestartCheck check_;
  std::optional<Recovery> recovery_;
  std::optional<Replicator> replicator_;
  Index closing_;     // the entry with which this incarnation began
  Lsn recovered_at_;  // all that it had said before this start is in its log
  // The message with which this incarnation has ended the epoch. Nothing is sealed after its entry.
  std::optional<Seq> end_of_epoch_;
  DedupCache ids_;
  Index missed_from_;  // This disk has never had the entries from here on, until they are fetched.
  Stamper* stamper_ = nullptr;
  SettleNoteWriter* notes_ = nullptr;
  AdmissionControl* admission_ = nullptr;
};

}  // namespace toruscast

// One source's chain as an acceptor holds it: decided entries, then staged ones, of which some are
// known to be committed.
#pragma once

#include "broadcast/stream.h"
#include "consensus/attestor.h"

namespace toruscast {

class AcceptorLog {
 public:
  struct Certified {
    EntryId entry;
    OwnedProofs proofs;
    Certificate frame() const { return {entry.index, entry.digest, views(proofs)}; }
  };

  enum class Stance {
    kAccepted,  // decided; or vouched for, and on disk
    kDisowned,  // neither decided nor vouched for
    kUnknown,   // inherited, on its way to the disk, or no longer in the log; or it abstains
  };

  AcceptorLog(Context& context, Stream& stream);

  const Attestor& attestor() const { return attestor_; }
  // Its proof of a statement that is true now.
  Bytes attest(const Statement& statement) const { return attestor_.attest(statement, nonces_); }
  bool is_certificate(const OwnedProofs& valid) const {
    return attestor_.is_certificate(valid, nonces_);
  }
  const Nonces& nonces() const { return nonces_; }
  void set_nonce(Port peer, uint64_t nonce) { nonces_[peer.value] = nonce; }

  // From its start until it has caught up, it says nothing about an undecided entry.
  bool abstains() const { return !vouches_from_; }
  void stop_abstaining() {
    vouches_from_ = vouches_from_.value_or(promised());
    has_caught_up_ = true;
    // planted: a-restart-forgets-the-last-vote
    recovered_up_to_ = report().index;
  }
  // What is left of the chain that it had on catching up, which had all that was committed before
  // this run began.
  EntryId recovered() const;
  bool has_caught_up() const { return has_caught_up_; }
  // This run follows one in the same process, and has forgotten nothing. So it need not abstain.
  void continue_after(const AcceptorLog& earlier);
  Standing standing() const;
  AcceptorReport report() const;

  Incarnation promised() const;
  bool is_promise_durable() const { return promised_at_ <= store_.durable(); }
  void record_promise(Incarnation incarnation, uint64_t nonce);
  void lower_promise(Incarnation incarnation);

  // The last entry of the chain, leaving out what a revocation has made void.
  EntryPtr tip() const;
  const StagedEntry* find_staged(Index index) const { return store_.find_staged(source_, index); }
  bool is_staged(const EntryId& entry) const;
  bool is_chain_durable() const {
    return staged_at_ <= store_.durable() && store_.durable_next(source_) >= stream_.next();
  }
  // Staged or decided. It may wait for the disk.
  EntryPtr read(Index index);
  Stance stance(const EntryId& entry);

  // Whether the chain has a place for this entry: after its predecessor, or at the end of a gap.
  bool connects(const Entry& entry) const;
  // Whether gaps have passed more than a chain of staged entries, with nothing decided since.
  bool is_full() const;
  // The first entry of each incarnation that it is locked on, from `index` on.
  std::vector<EntryPtr> locks_from(Index index) const;
  // The last entry of each incarnation, of the newest decided one and those that it has vouched
  // for.
  std::vector<EntryPtr> last_accepted() const;
  // Drops the staged entries from this one's index on, unless it is one of them.
  void stage(StagedEntry staged);
  // From now on it may take locks, but only as inherited ones.
  void stop_vouching() { has_stopped_vouching_ = true; }

  // Takes note of a certificate if it is valid, and returns the proofs that are.
  OwnedProofs learn(const Certificate& certificate);
  // The certificate with the highest index. The chain may lack its entry.
  const std::optional<Certified>& highest() const { return highest_; }
  // It can vote for every entry up to this one, or has decided it.
  EntryId committed() const;
  // Writes committed() to the log, if it has moved. Call it at every step.
  void save_committed();
  // What committed() was at the last write that is now on disk. So it outlasts a power cut.
  EntryId durably_committed() const { return durably_committed_; }
  // Votes for the committed entries, as far as the lane has room. True if any vote is new.
  bool cast_votes();

 private:
  void note_committed(const EntryId& entry);

  Store& store_;
  Stream& stream_;
  const Source source_;
  const uint64_t epoch_;
  const Settings& settings_;
  const Attestor attestor_;

  Nonces nonces_{};
  // What it had promised when it caught up. It no longer says Accepted of an entry of an earlier
  // incarnation, since it may have disowned that entry while it ran on another copy of its disk.
  std::optional<Incarnation> vouches_from_;
  bool has_caught_up_ = false;
  bool has_stopped_vouching_ = false;
  Index recovered_up_to_;
  Lsn promised_at_;
  Lsn staged_at_;  // of the last entry to be staged
  std::optional<Certified> highest_;
  EntryId certified_;  // the highest staged entry that had a certificate
  std::deque<std::pair<Lsn, EntryId>> unsynced_commits_;
  EntryId durably_committed_;
};

}  // namespace toruscast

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
    kUnknown,   // on its way to the disk, or no longer in the log
  };

  AcceptorLog(Context& context, Stream& stream);

  const Attestor& attestor() const { return attestor_; }
  // Whether its word on this index counts only half. What it has decided is true in any case.
  bool forgot(Index index) const {
    return index >= stream_.next() && store_.acceptor_state(source_).forgot;
  }
  // Its proof of a statement that is true now.
  Bytes attest(const Statement& statement) const {
    return attestor_.attest(statement, forgot(statement.entry.index));
  }

  // The last entry of the chain, leaving out what a revocation has made void.
  EntryPtr tip() const;
  const StagedEntry* find_staged(Index index) const { return store_.find_staged(source_, index); }
  // Staged or decided. It may wait for the disk.
  EntryPtr read(Index index);
  Stance stance(const EntryId& entry);

  // Whether the chain has a place for this entry: after its predecessor, or at the end of a gap.
  bool connects(const Entry& entry) const;
  // The first entry of each incarnation that it has vouched for, from `index` on.
  std::vector<EntryPtr> locks_from(Index index) const;
  // The last entry of each incarnation, of the newest decided one and those that it has vouched
  // for.
  std::vector<EntryPtr> last_accepted() const;
  // Drops the staged entries from this one's index on.
  void stage(StagedEntry staged);

  // Takes note of a certificate if it is valid, and returns the proofs that are.
  OwnedProofs learn(const Certificate& certificate);
  // The certificate with the highest index. The chain may lack its entry.
  const std::optional<Certified>& highest() const { return highest_; }
  // It can vote for every entry up to this one, or has decided it.
  EntryId committed() const;
  // Votes for the committed entries, as far as the lane has room. True if any vote is new.
  bool cast_votes();

 private:
  bool is_staged(const EntryId& entry) const;
  void note_committed(const EntryId& entry);

  Store& store_;
  Stream& stream_;
  const Source source_;
  const Attestor attestor_;

  Lsn staged_at_;  // of the last entry to be staged
  std::optional<Certified> highest_;
  EntryId certified_;  // the highest staged entry that had a certificate
};

}  // namespace toruscast

// A sentinel's part in agreeing on a fence. docs/guide/revocation.md gives the argument.
#pragma once

#include "reconfig/fence_gossip.h"
#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// Nobody signs a fence, so honest sentinels may want different ones, and a single vote for each
// could split for ever. They therefore go in rounds, with the two phases and the lock of
// Tendermint. No leader is needed, since the stream has stopped and their reports converge.
//
// 1. It reports where the stream ends, once the controller's neighbours have shown that.
// 2. In each round it proposes one step: that of its lock, or else the one that the reports give.
// 3. A quorum of equal proposals is a lock. It votes for one, unless it is in a later round.
//
// A quorum of votes is the step's certificate, like that of any other change.
class FenceVoter {
 public:
  static constexpr char kFileName[] = "fence-ballot";
  // Where the stream at this place in `sources` ends, if this node knows that yet.
  using Observer = std::function<std::optional<StreamReport>(size_t stream)>;

  // The store's newest version awaits a fence, and is that of the settings. All must outlive it.
  // `saved` is what the file held at the node's start.
  FenceVoter(const Settings& settings, ManifestStore& store, FenceGossip& gossip,
             std::vector<Source> sources, Observer observe, const FenceBallot& saved);

  // Adds the fence step to the store once it is certified. Returns when to call it again.
  Time step(Time now);

  // What must be in the file before the sentinel may say it. Null if the file is up to date.
  const FenceBallot* unsaved() const { return is_saved_ ? nullptr : &own_; }
  void note_saved() { is_saved_ = true; }

 private:
  void listen();
  void check(quorum::SentinelId sentinel, FenceBallot& ballot) const;
  bool certify();
  Time observe(Time now);
  Time propose(Time now);
  std::optional<std::vector<StreamEnd>> choose_ends() const;
  std::optional<StreamEnd> choose_end(size_t stream) const;
  uint64_t round_reached_by(size_t sentinels) const;
  void lock_and_vote();
  void note_change();

  ManifestChange step_of(const FenceProposal& proposal) const;
  Digest proposal_id(const FenceProposal& proposal) const;
  std::string sign(const Digest& id) const;

  const Settings& settings_;
  ManifestStore& store_;
  FenceGossip& gossip_;
  const std::vector<Source> sources_;  // those that are stopping
  const Observer observe_;
  const ManifestPtr parent_;
  const VoteChecker checker_;
  const quorum::SentinelId self_;

  FenceBallot own_;
  bool is_saved_ = true;
  // By sentinel, this one included. Any part with a bad signature has been emptied.
  std::vector<FenceBallot> heard_;
  std::vector<StreamReport> observed_;
  Time report_at_;
  std::optional<Time> next_round_at_;  // set once a quorum have reached this sentinel's round
};

}  // namespace toruscast::reconfig

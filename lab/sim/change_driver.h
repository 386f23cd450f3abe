// The people who change the manifest: operators who sign and push, and forgers who have stolen the
// site key.
#pragma once

#include "lab/sim/world.h"

namespace toruscast::lab {

class ChangeDriver {
 public:
  enum class Forgery { kTooFewVotes, kRepeatedVote, kFalseVotes };

  ChangeDriver(World& world, uint64_t seed) : world_(world), random_(seed) {}

  // The newest version that any running node has been seen to adopt.
  const Manifest& newest();
  // A signed successor of that. No two are alike.
  ManifestChange draft();
  // Asks the controller once.
  Result<reconfig::ChangeProgress> push(const ManifestChange& change, Source source);
  // Asks until it is in force. False if it is not within `limit`.
  bool bring_into_force(const ManifestChange& change, Source source, Duration limit);
  // As if the change had reached only this sentinel's log so far, in a stream of its own.
  void show(NodeId sentinel, const ManifestChange& change);
  // A false certificate, as the holder of the first sentinel's key can make it.
  Bytes forge(const ManifestChange& change, Forgery how);

  // Amid faults: pushes a change for a while, sometimes beside a rival draft, or forges one.
  void act();
  // Once all faults have ended: the open drafts are pushed in turn until one is in force, and every
  // node adopts the newest version. Returns what keeps that from being so, or nothing.
  std::string unfinished();
  bool has_rival_drafts() const { return open_.size() > 1; }
  // Neither draft has enough sentinels to draw the others over, so it takes a forced install.
  bool is_deadlocked();

 private:
  void forget_settled_drafts();
  void keep_pushing(const ManifestChange& change, Source source, Time until);

  World& world_;
  Random random_;
  ManifestPtr newest_ = world_.site().installed().newest();
  std::vector<ManifestChange> open_;  // the drafts of the next version that have been pushed
  std::vector<Digest> shown_;
  uint64_t drafts_ = 0;
};

}  // namespace toruscast::lab

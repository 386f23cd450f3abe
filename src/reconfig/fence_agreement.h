#pragma once

#include "reconfig/fence_voter.h"

namespace toruscast::reconfig {

// One node's part in the second step of a revocation. It is idle unless the node's version of the
// manifest awaits a fence. Then it relays the sentinels' ballots, and on a sentinel it votes.
class FenceAgreement {
 public:
  // All must outlive it.
  FenceAgreement(const Settings& settings, ManifestStore& store, Disk& disk, Links& links,
                 FenceVoter::Observer observe);

  void set_link(Port port, bool is_up) { links_up_[port.value] = is_up; }
  bool receive(Port port, const SignedFenceBallot& frame) {
    return !gossip_ || version_ != settings_.manifest || gossip_->receive(port, frame, now_);
  }
  // A sentinel that `is_in_doubt` may have lost entries or its ballot, and only relays. Returns
  // when to call it again.
  Time step(bool is_in_doubt, Time now);

  // What must be in FenceVoter::kFileName before the sentinel goes on.
  std::optional<Bytes> unsaved_file() const;
  void note_saved() {
    if (voter_) voter_->note_saved();
  }

 private:
  const Settings& settings_;
  ManifestStore& store_;
  Links& links_;
  const FenceVoter::Observer observe_;
  std::optional<FenceBallot> saved_;  // as of the node's start; nothing unless it is a sentinel
  PortSet links_up_;
  Time now_;

  ManifestVersion version_;  // that the next two members are for
  std::unique_ptr<FenceGossip> gossip_;
  std::unique_ptr<FenceVoter> voter_;
};

}  // namespace toruscast::reconfig

#pragma once

#include "reconfig/fence_voter.h"
#include "reconfig/stop_exchange.h"

namespace toruscast::reconfig {

// One node's part in the second step of a revocation. It is idle unless the node's version of the
// manifest awaits a fence. Then it relays the statements of the controller's neighbours and the
// sentinels' ballots. On a neighbour it makes such a statement, and on a sentinel it votes.
class FenceAgreement {
 public:
  // All must outlive it.
  FenceAgreement(const Settings& settings, ManifestStore& store, Disk& disk, Links& links,
                 StoppingStreams streams);

  void set_link(Port port, bool is_up) { links_up_[port.value] = is_up; }
  bool receive(Port port, const SignedFenceBallot& frame) {
    return !is_pending() || pending_->ballots.receive(port, frame, now_);
  }
  bool receive(Port port, const SignedStopStatement& frame) {
    return !is_pending() || pending_->stops.receive(port, frame, now_);
  }
  // A sentinel that `is_in_doubt` may have lost entries or its ballot, and only relays. Returns
  // when to call it again.
  Time step(bool is_in_doubt, Time now);

  // Names the neighbours for which the fence waits. It is empty until that has lasted unusually
  // long.
  std::string obstacle() const;
  // The operator gives those neighbours up. That lasts until the fence, or until the node restarts.
  Result<> force();

  // What must be in FenceVoter::kFileName before the sentinel goes on.
  std::optional<Bytes> unsaved_file() const;
  void note_saved() {
    if (pending_ && pending_->voter) pending_->voter->note_saved();
  }

 private:
  struct Pending {
    FenceGossip ballots;
    StopExchange stops;
    Time began;
    bool is_forced = false;
    // A proof stays true. The lowest is kept, so a liar cannot make the reports swing for ever.
    std::map<Source, EntryId> proven_ends{};
    std::optional<FenceVoter> voter{};
  };

  bool is_pending() const { return pending_ && version_ == settings_.manifest; }
  std::optional<StreamReport> report(size_t stream);
  StreamEnd logged_end(size_t stream) const;

  const Settings& settings_;
  ManifestStore& store_;
  Links& links_;
  const StoppingStreams streams_;
  std::optional<FenceBallot> saved_;  // as of the node's start; nothing unless it is a sentinel
  PortSet links_up_;
  Time now_;

  ManifestVersion version_;  // that the next member is for
  std::unique_ptr<Pending> pending_;
};

}  // namespace toruscast::reconfig

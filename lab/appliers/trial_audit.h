// Holds one node's `apply` to the promises of docs/guide/approvals.md, for one key that is rolled
// out. It models the program, which holds the last value that it has been given.
#pragma once

#include "lab/appliers/apply_observer.h"
#include "lab/sim/world.h"

namespace toruscast::lab {

// One approved change of the key.
struct ApprovedChange {
  std::optional<std::string> value;  // nothing for a deletion
  std::string approvals;             // as in an approval file
  bool is_published = false;
};

class TrialAudit final : public ApplyObserver {
 public:
  // `changes` are in the order of their approvals, and the caller may add more.
  TrialAudit(World& world, NodeId node, const std::vector<ApprovedChange>& changes)
      : world_(world), node_(node), changes_(changes) {}

  void note_kill() override;
  void note_begun(const client::Delivery& delivery, bool is_on_trial) override;
  void note_ended(const client::Delivery& delivery, int exit_code) override;
  void note_said(const std::string& line) override;

  // Says how the program differs from the newest published change. It is empty if it does not.
  std::string difference() const;
  uint64_t trials() const { return trials_; }

 private:
  // The number of the first change from `accepted_` on that would give the program this.
  std::optional<size_t> find_change(const std::optional<std::string>& value) const;

  World& world_;
  const NodeId node_;
  const std::vector<ApprovedChange>& changes_;
  std::optional<std::string> held_;
  // The newest change that the program has taken outside a trial, and the one before that.
  std::optional<size_t> accepted_;
  std::optional<size_t> accepted_before_;
  Time accepted_at_;
  bool is_on_trial_ = false;  // the last run that has begun
  uint64_t last_seq_ = 0;     // of that run
  uint64_t repeats_ = 0;
  uint64_t trials_ = 0;
};

}  // namespace toruscast::lab

// Keeps a trial open. The nodes go back by themselves once its record is no longer renewed.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/versioned_key.h"

namespace toruscast::client {

// It renews on a thread of its own, since a large value may take longer to send than a lease lasts.
class TrialLease {
 public:
  // Opens a trial without targets, in the place of one whose rollout has died. Throws Error if
  // another rollout of the key is alive. The trial fails unless the key stays at the seq `base`.
  TrialLease(const VersionedKey& key, Seq base, Duration timeout);
  ~TrialLease();

  VersionedKey::StoredRecord stored() const;
  // Publishes a change of the record, and returns its seq. Throws Error if the trial is lost.
  Seq update(const std::function<void(rollout::Record&)>& change);
  // Looks now, and not at the next renewal. Throws Error if the trial is lost.
  void expect_still_ours();
  // Why the trial cannot go on, or empty while it can.
  std::string trouble() const;

 private:
  void open(Seq base);
  void renew_until_stopped();
  // False, with trouble() set, if somebody else has changed the key or its record.
  bool is_still_ours();
  // A key that was published and deleted looks as it did before, except in the log.
  bool has_come_and_gone();
  void note_trouble(const std::string& reason);

  const VersionedKey& key_;
  const Duration timeout_;

  mutable std::mutex writing_;  // guards the next three, and is held for a whole publish
  VersionedKey::StoredRecord stored_;
  Time renewed_at_;
  Seq searched_up_to_;

  mutable std::mutex mutex_;  // guards `trouble_`
  std::string trouble_;
  std::condition_variable troubled_;
  std::thread renewer_;
};

}  // namespace toruscast::client

#include "client/trial_lease.h"

#include <random>

#include "client/connection.h"
#include "rollout/tuning.h"

namespace toruscast::client {
namespace {

using std::chrono::steady_clock;

constexpr const char* kUnderWay =
    "another rollout of that key is under way; wait for it, or stop it with `toruscast rollback`";

}  // namespace

TrialLease::TrialLease(const VersionedKey& key, Seq base, Duration timeout)
    : key_(key), timeout_(timeout) {
  stored_ = key_.read_record();
  if (stored_.record.trial.is_open()) {
    for (const Time end = steady_clock::now() + rollout::kDeadAfter; steady_clock::now() < end;) {
      std::this_thread::sleep_for(rollout::kAskAgainAfter);
      if (key_.read_record().seq != stored_.seq) throw Error(kUnderWay);
    }
    stored_ = key_.close(stored_.record.trial.id, "its rollout had died",
                         steady_clock::now() + rollout::lease_for(timeout_));
    if (stored_.record.trial.is_open()) throw Error(kUnderWay);
  }
  open(base);
  renewer_ = std::thread([this] { renew_until_stopped(); });
}

TrialLease::~TrialLease() {
  note_trouble("it has ended");
  renewer_.join();
}

void TrialLease::open(Seq base) {
  std::random_device random;
  const Duration lease = rollout::lease_for(timeout_);
  stored_.record.open({.id = uint64_t{random()} << 32 | random() | 1,
                       .phase = rollout::Trial::kOpen,
                       .base = base,
                       .lease_ms = static_cast<uint64_t>(lease / 1ms)});
  try {
    searched_up_to_ = stored_.seq = key_.write_record(stored_, at(steady_clock::now() + lease));
  } catch (const Error&) {
    const VersionedKey::StoredRecord found = key_.read_record();
    if (found.seq == stored_.seq || found.record.trial.id == stored_.record.trial.id) throw;
    throw Error(kUnderWay);
  }
  renewed_at_ = steady_clock::now();
}

VersionedKey::StoredRecord TrialLease::stored() const {
  const std::lock_guard lock(writing_);
  return stored_;
}

Seq TrialLease::update(const std::function<void(rollout::Record&)>& change) {
  const std::lock_guard lock(writing_);
  change(stored_.record);
  const Time lapse = renewed_at_ + rollout::lease_for(timeout_);
  if (steady_clock::now() >= lapse) note_trouble("the rollout was paused for too long");
  const auto gives_up = [&] { return steady_clock::now() >= lapse || !trouble().empty(); };
  const WaitLimit limit(lapse);
  try {
    retry(gives_up, [&] {
      if (!trouble().empty() || !is_still_ours()) return;
      stored_.record.trial.anchor = stored_.seq;
      stored_.seq = key_.write_record(stored_, gives_up);
      renewed_at_ = steady_clock::now();
    });
  } catch (const Error& error) {
    note_trouble(std::string("the controller cannot publish: ") + error.what());
  }
  if (const std::string reason = trouble(); !reason.empty()) throw Error(reason);
  return stored_.seq;
}

bool TrialLease::is_still_ours() {
  const rollout::Trial& ours = stored_.record.trial;
  const VersionedKey::StoredRecord found = key_.read_record();
  if (found.seq < stored_.seq) throw Error("it lacks what it has acknowledged");
  if (found.record.trial.id != ours.id || !found.record.trial.is_open()) {
    note_trouble("a rollback or another rollout has ended the trial");
    return false;
  }
  // A publish whose answer was lost may have got through. A value is given only once it is settled.
  stored_.seq = found.seq;
  const VersionedKey::Stat value = key_.stat();
  if (value.publish_id == ours.keep_id()) return true;
  if (value.seq == ours.base && (ours.base > Seq() || !has_come_and_gone())) return true;
  note_trouble(value.seq != ours.base
                   ? "the key has been published meanwhile"
                   : "the key has been published meanwhile, or the log is too short to tell");
  return false;
}

bool TrialLease::has_come_and_gone() {
  const bool has = may_have_been_published(key_, searched_up_to_, stored_.record.trial);
  searched_up_to_ = stored_.seq;
  return has;
}

void TrialLease::expect_still_ours() {
  const std::lock_guard lock(writing_);
  if (!trouble().empty() || !is_still_ours()) throw Error(trouble());
}

void TrialLease::renew_until_stopped() try {
  while (true) {
    std::unique_lock lock(mutex_);
    if (troubled_.wait_for(lock, rollout::renewal_interval(timeout_),
                           [this] { return !trouble_.empty(); }))
      return;
    lock.unlock();
    update([](rollout::Record&) {});
  }
} catch (const std::exception& error) {
  note_trouble(error.what());
}

std::string TrialLease::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void TrialLease::note_trouble(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  if (trouble_.empty()) trouble_ = reason;
  troubled_.notify_all();
}

}  // namespace toruscast::client

#include "daemon/committer.h"

#include "daemon/process.h"

namespace toruscast {
namespace {

using std::chrono::steady_clock;

// Jobs that usually take less than this run on the loop's own thread, since handing them over would
// cost about as much.
constexpr Duration kQuickJobs = 300us;
constexpr int kSmoothing = 16;

}  // namespace

Time Committer::step(bool is_urgent, Time now) {
  const bool is_due = is_urgent || now >= pacer_.next();
  if (is_due && !busy()) begin();
  const bool has_successor = is_due && core_.log().written() != covered_;
  worker_.set_urgent(is_urgent || has_successor || overwrite_ != nullptr);
  return is_due || busy() ? Time::max() : pacer_.next();
}

Result<bool> Committer::proceed(Standby& standby) {
  while (true) {
    if (worker_.holds() && !worker_.run_held(standby)) return false;
    if (worker_.done()) TRY(collect_job());
    if (worker_.busy() || !write_.done()) return true;
    begin_confirming();
  }
}

Result<> Committer::drain() {
  while (busy() || begin()) {
    if (!worker_.busy()) begin_confirming();
    if (worker_.holds()) worker_.hand_over();
    TRY(collect_job());
  }
  return {};
}

bool Committer::begin() {
  commit_ = core_.log().begin_commit(steady_wall_time());
  if (!commit_) return false;
  core_.trace({.event = TraceEvent::kCommitBegun});
  covered_ = core_.log().written();
  pacer_.note_begin(steady_clock::now());
  if (write_.is_available() && pacer_.waits_for_device()) overwrite_ = commit_->as_overwrite();
  dispatch([this] { return run_or_submit(); });
  return true;
}

Result<> Committer::run_or_submit() {
  began_ = steady_clock::now();
  is_in_kernel_ = overwrite_ && write_.start(overwrite_->encode());
  return is_in_kernel_ ? Result<>() : commit_->run();
}

// A write that was cut short is made again in the ordinary way, which finishes it or finds the
// reason. One that failed is not.
void Committer::begin_confirming() {
  INVARIANT(is_in_kernel_);
  is_in_kernel_ = false;
  dispatch([this, whole = write_.collect()] {
    if (!whole) return with_advice(tl::unexpected(whole.error()));
    return *whole ? overwrite_->confirm() : commit_->run();
  });
}

// A failed sync is never retried: the kernel may have dropped the pages, and would report success.
Result<> Committer::collect_job() {
  const Result<> ran = worker_.collect();
  if (!ran) return fail("stopping, because the log cannot be written: {}", ran.error());
  in_jobs_ += worker_.took();
  if (is_in_kernel_) return {};

  const Duration in_jobs = std::exchange(in_jobs_, {});
  if (std::exchange(overwrite_, nullptr)) {
    typical_async_jobs_ += (in_jobs - typical_async_jobs_) / kSmoothing;
    pacer_.note_duration(steady_clock::now() - began_);
  } else {
    pacer_.note_duration(in_jobs);
  }
  core_.finish_commit(std::move(commit_));
  return {};
}

void Committer::dispatch(Worker::Job job) {
  worker_.hold(std::move(job));
  if ((overwrite_ ? typical_async_jobs_ : pacer_.typical()) >= kQuickJobs) worker_.hand_over();
}

}  // namespace toruscast

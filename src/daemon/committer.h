#pragma once

#include "daemon/async_write.h"
#include "daemon/commit_pacer.h"
#include "daemon/core.h"
#include "daemon/worker.h"

namespace toruscast {

// Runs the log's commits, one at a time: what arrives meanwhile makes up the next. A commit is one
// job that blocks until the sync, or two short jobs around an asynchronous write. Jobs that are
// usually quick run on the loop's own thread, and the others on a worker's.
class Committer {
 public:
  Committer(Core& core, EventLoop& loop) : core_(core), write_(loop), worker_(loop) {}

  // Begins a commit if one is due, or at once if it is urgent. Returns when to call it again.
  Time step(bool is_urgent, Time now);
  // Whether a job waits for the loop's thread.
  bool holds() const { return worker_.holds(); }
  // Takes the commit as far as it goes without waiting for the device. False if a job hung, and
  // this thread has lost the loop.
  Result<bool> proceed(Standby& standby);
  bool busy() const { return commit_ != nullptr; }
  // Commits until the log has nothing more to write, and waits for that.
  Result<> drain();

 private:
  bool begin();
  Result<> run_or_submit();
  void begin_confirming();
  Result<> collect_job();
  void dispatch(Worker::Job job);

  Core& core_;
  CommitPacer pacer_;
  Lsn covered_;  // by the last commit that began
  Duration typical_async_jobs_{};

  // The commit under way. It outlasts the two that may be using it.
  std::unique_ptr<Commit> commit_;
  Overwrite* overwrite_ = nullptr;  // if it is to be asynchronous
  bool is_in_kernel_ = false;       // a job sets this, so only look at it between jobs
  Time began_;
  Duration in_jobs_{};

  AsyncWrite write_;
  Worker worker_;
};

}  // namespace toruscast

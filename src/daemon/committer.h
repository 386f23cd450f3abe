#pragma once

#include "daemon/async_write.h"
#include "daemon/core.h"
#include "daemon/standby.h"

namespace toruscast {

// Runs the log's commits, one at a time: what arrives meanwhile makes up the next. The thread that
// has the loop makes every call itself, and the standby takes the loop over from a call that is
// slow. A commit is one call that blocks until the sync, or two quick ones around an asynchronous
// write. One that finds no room is run again until it does.
class Committer {
 public:
  // Whether the end of a commit wakes the loop from a rest.
  enum class Priority {
    kLow,     // It does not, and is noticed in the next turn.
    kUsual,   // It does, unless another thread has made the call and nothing more is to be written.
    kUrgent,  // It does.
  };

  Committer(Core& core, EventLoop& loop, Standby& standby);
  ~Committer();

  // Begins a commit if there is something to write and none is under way, and says whether it has.
  bool begin(Priority priority);
  // Takes the commit as far as it goes without holding up the loop. False if this thread has lost
  // the loop.
  Result<bool> proceed();
  // When proceed() has a commit to run again.
  Time retry_at() const { return state_ == State::kWithoutRoom ? retry_at_ : Time::max(); }
  // Commits until the log has nothing more to write or the disk is full, and waits for that. Call
  // it only once the standby has finished.
  Result<> drain();

 private:
  enum class State { kIdle, kBegun, kInCall, kReturned, kInKernel, kWithoutRoom };

  void call();
  Result<> finish_call();
  bool is_disk_quick() const;

  Core& core_;
  EventLoop& loop_;
  Standby& standby_;
  Fd returned_;  // an eventfd, for a call whose thread has lost the loop
  State state_ = State::kIdle;
  Lsn covered_;  // by the last commit that began
  Time retry_at_;
  Duration typical_{};  // the recent mean of the commits' durations

  // The commit under way. In kInCall, these belong to the thread that makes the call.
  std::unique_ptr<Commit> commit_;
  Overwrite* overwrite_ = nullptr;  // if it is to be asynchronous
  bool is_in_kernel_ = false;
  Result<> outcome_;
  Time began_;
  Time ended_;
  AsyncWrite write_;  // after the commit, whose bytes the kernel may be writing

  // Passes the members above from a thread that has lost the loop to the one that has it.
  std::mutex hand_back_;
};

}  // namespace toruscast

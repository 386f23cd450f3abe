#pragma once

#include "base/fd.h"
#include "log/disk.h"
#include "net/event_loop.h"

namespace toruscast {

// One write at a time through Linux's native asynchronous I/O. No thread of ours waits for the
// device, which saves the two or three wake-ups of a blocking write and those of a hand-over. Sites
// that turn io_uring off usually leave this older interface on.
class AsyncWrite {
 public:
  explicit AsyncWrite(EventLoop& loop);
  // Waits for a write that is under way.
  ~AsyncWrite();

  // False once the kernel has refused one.
  bool is_available() const { return !refused_; }
  // From any thread. It is usually quick, but the file system may make it wait. False if the kernel
  // refuses, and then nothing was written.
  bool start(const SyncedWrite& write);

  // Whether the end of a write wakes the loop from a rest, as it does at first.
  void set_urgent(bool urgent) { loop_.set_urgent(finished_.get(), urgent); }
  // The write has ended, and the loop knows. collect() will not wait.
  bool done() const { return done_; }
  // Waits for the write. False if it was interrupted or refused, or took only some of the bytes.
  Result<bool> collect();

 private:
  void await_end();

  EventLoop& loop_;
  Fd finished_;  // an eventfd
  unsigned long context_ = 0;
  bool refused_ = false;
  bool done_ = false;
};

}  // namespace toruscast

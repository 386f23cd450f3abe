#include "daemon/async_write.h"

#include <linux/aio_abi.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <system_error>

namespace toruscast {

// The end of a write is when its entries are delivered, so it usually wakes the loop.
AsyncWrite::AsyncWrite(EventLoop& loop) : loop_(loop), finished_(::eventfd(0, EFD_CLOEXEC)) {
  INVARIANT(finished_);
  loop_.watch(finished_.get(), EPOLLIN, [this](uint32_t) { await_end(); });
  set_urgent(true);
}

AsyncWrite::~AsyncWrite() {
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
  loop_.forget(finished_.get());
}

bool AsyncWrite::start(const SyncedWrite& write) {
  iocb request{};
  request.aio_data = write.bytes.size();  // comes back with the result
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_fildes = write.descriptor;
  request.aio_buf = reinterpret_cast<uintptr_t>(write.bytes.data());
  request.aio_nbytes = write.bytes.size();
  request.aio_offset = static_cast<int64_t>(write.offset);
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = finished_.get();
  iocb* requests = &request;
  refused_ = (context_ == 0 && ::syscall(SYS_io_setup, 1L, &context_) != 0) ||
             ::syscall(SYS_io_submit, context_, 1L, &requests) != 1;
  return !refused_;
}

Result<bool> AsyncWrite::collect() {
  if (!done_) await_end();
  done_ = false;
  io_event event{};
  while (::syscall(SYS_io_getevents, context_, 1L, 1L, &event, nullptr) != 1)
    INVARIANT(errno == EINTR);
  // The kernel does not restart an asynchronous write that a signal has interrupted.
  if (event.res == -EINTR) return false;
  // The file system rejects the alignment of a direct write, before anything is written. The
  // ordinary way then goes through the page cache.
  if (event.res == -EINVAL) {
    refused_ = true;
    return false;
  }
  if (event.res >= 0) return static_cast<uint64_t>(event.res) == event.data;
  return fail("cannot write the last segment: {}",
              std::generic_category().message(static_cast<int>(-event.res)));
}

void AsyncWrite::await_end() {
  eventfd_t count = 0;
  while (::eventfd_read(finished_.get(), &count) != 0) INVARIANT(errno == EINTR);
  done_ = true;
}

}  // namespace toruscast

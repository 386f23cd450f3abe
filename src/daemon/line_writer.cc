#include "daemon/line_writer.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace toruscast {
namespace {

bool write_all(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(fd, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd writable{.fd = fd, .events = POLLOUT};
      ::poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

}  // namespace

// Every member function but drain() needs the mutex to be held.
struct LineWriter::Queue : std::enable_shared_from_this<Queue> {
  struct Line {
    std::string text;
    uint64_t stands_for = 1;  // how many lines are lost if this one cannot be written
  };

  void push(Line line) {
    bytes += line.text.size();
    lines.push_back(std::move(line));
  }

  void push_count_of_dropped() {
    if (dropped > 0) push({fmt::format("({} lines left out)\n", dropped), dropped});
    dropped = 0;
    has_overflowed = false;
  }

  // If the system has no thread to spare, the lines wait for the next try.
  void start_thread() {
    if (has_thread || lines.empty()) return;
    // It inherits this mask, so that no signal meant for the event loop can go to it.
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      std::thread([self = shared_from_this()] { self->drain(); }).detach();
      has_thread = true;
    } catch (const std::system_error&) {
      has_thread = false;
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  void drain() {
    std::unique_lock lock(mutex);
    while (!lines.empty()) {
      const Line line = std::move(lines.front());
      lines.pop_front();
      lock.unlock();
      const bool is_written = write_all(fd, line.text);
      lock.lock();
      bytes -= line.text.size();
      if (!is_written) dropped += line.stands_for;
      if (lines.empty() && has_overflowed) push_count_of_dropped();
    }
    has_thread = false;
    drained.notify_all();
  }

  int fd = -1;
  std::mutex mutex;
  std::condition_variable drained;
  std::deque<Line> lines;
  size_t bytes = 0;  // of `lines`, and of the one that is being written
  uint64_t dropped = 0;
  bool has_overflowed = false;
  bool has_thread = false;
};

LineWriter::LineWriter(int fd) : queue_(std::make_shared<Queue>()) { queue_->fd = fd; }

void LineWriter::write(std::string line) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->bytes >= kMaxQueuedBytes) {
    ++queue_->dropped;
    queue_->has_overflowed = true;
  } else {
    queue_->push_count_of_dropped();
    queue_->push({std::move(line)});
  }
  queue_->start_thread();
}

void LineWriter::leave_out() {
  const std::lock_guard lock(queue_->mutex);
  ++queue_->dropped;
}

bool LineWriter::flush(Duration patience) {
  std::unique_lock lock(queue_->mutex);
  queue_->push_count_of_dropped();
  queue_->start_thread();
  if (!queue_->has_thread && !queue_->lines.empty()) {
    // The last words may be that no thread can be started, so they must not depend on one.
    queue_->has_thread = true;
    lock.unlock();
    queue_->drain();
    return true;
  }
  return queue_->drained.wait_for(lock, patience, [this] { return !queue_->has_thread; });
}

}  // namespace toruscast

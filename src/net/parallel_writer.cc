#include "net/parallel_writer.h"

namespace toruscast {
namespace {

// One thread is left alone with 400 MB a second, and with a burst of 16 MiB. A relay sends under
// 100 MB a second at the brief's peak, and 320 in a storm of the largest messages.
constexpr Duration kTimePerKiB = 2500ns;
constexpr size_t kBurstKiB = 16 * 1024;

}  // namespace

ParallelWriter::ParallelWriter() : one_thread_(kTimePerKiB, kBurstKiB) {}

ParallelWriter::~ParallelWriter() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  work_ready_.notify_all();
  for (std::thread& helper : helpers_) helper.join();
}

void ParallelWriter::offer(Channel& channel) {
  if (channel.queued_bytes() < kLargeBatchBytes || !channel.can_write()) return;
  offered_.push_back(&channel);
  offered_bytes_ += channel.queued_bytes();
}

void ParallelWriter::write(Time now) {
  static const bool on = getenv("X_PAR");
  const size_t bytes = std::exchange(offered_bytes_, 0);
  if (on && offered_.size() >= 2 && is_overloaded(bytes, now)) {
    if (helpers_.empty()) start_helpers();
    std::unique_lock lock(mutex_);
    unclaimed_.swap(offered_);
    unfinished_ = unclaimed_.size();
    lock.unlock();
    work_ready_.notify_all();
    // This thread works too, so it never waits for a helper that has yet to wake.
    lock.lock();
    write_unclaimed(lock);
    work_done_.wait(lock, [this] { return unfinished_ == 0; });
  }
  offered_.clear();
}

bool ParallelWriter::is_overloaded(size_t bytes, Time now) {
  if (one_thread_.available_at() > now) {
    busy_until_ = now + 100ms;
  } else {
    one_thread_.spend(bytes / KiB, now);
  }
  return now < busy_until_;
}

void ParallelWriter::start_helpers() {
  try {
    while (helpers_.size() < kHelperThreads) helpers_.emplace_back([this] { help(); });
  } catch (const std::system_error&) {
    // No thread to be had. The caller's thread does all the work.
  }
}

void ParallelWriter::help() {
  std::unique_lock lock(mutex_);
  while (!closing_) {
    write_unclaimed(lock);
    work_ready_.wait(lock, [this] { return closing_ || !unclaimed_.empty(); });
  }
}

void ParallelWriter::write_unclaimed(std::unique_lock<std::mutex>& lock) {
  while (!unclaimed_.empty()) {
    Channel& channel = *unclaimed_.back();
    unclaimed_.pop_back();
    lock.unlock();
    channel.write();
    lock.lock();
    if (--unfinished_ == 0) work_done_.notify_one();
  }
}

}  // namespace toruscast

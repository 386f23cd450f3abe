#include "apply/file_syncer.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "config/files.h"

namespace toruscast::cli {

FileSyncer::~FileSyncer() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(jobs_, [](const Job& job) { return !job.copy; });
    is_ending_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void FileSyncer::sync(std::filesystem::path file) { add({std::move(file)}); }

std::shared_ptr<FileSyncer::Copy> FileSyncer::copy(std::shared_ptr<const client::ValueFile> value,
                                                   const Digest& sha256,
                                                   std::filesystem::path file) {
  auto copy = std::make_shared<Copy>();
  add({std::move(file), std::move(value), sha256, copy});
  return copy;
}

void FileSyncer::await_copies(size_t most_pending) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return pending_copies_ <= most_pending; });
}

void FileSyncer::add(Job job) {
  if (!thread_.joinable()) thread_ = std::thread([this] { work(); });
  const std::lock_guard lock(mutex_);
  pending_copies_ += job.copy ? 1 : 0;
  jobs_.push_back(std::move(job));
  changed_.notify_all();
}

void FileSyncer::work() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_ending_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    const bool is_last = jobs_.empty();
    lock.unlock();
    try {
      if (job.copy) write_copy(job);
    } catch (const std::runtime_error& error) {
      job.copy->error = error.what();
    }
    // The file may have been removed since, and one that cannot be synced is better than none.
    std::ignore = sync_path(job.file);
    if (is_last || job.copy) std::ignore = sync_path(folder_);
    if (job.copy) job.copy->state = job.copy->error.empty() ? Copy::kDone : Copy::kFailed;
    lock.lock();
    pending_copies_ -= job.copy ? 1 : 0;
    changed_.notify_all();
  }
}

void FileSyncer::write_copy(const Job& job) {
  const auto give_up = [&] {
    throw std::system_error(errno, std::generic_category(), "cannot write " + job.file.string());
  };
  const int fd = ::open(job.file.c_str(), O_RDWR | O_CLOEXEC);
  if (fd < 0) give_up();
  const client::ValueFile file(fd);
  if (job.copy->is_cancelled) return;
  const ValueCheck check{job.sha256, Time::min()};
  if (file.size() == job.value->size() && check.is_intact(file)) return;
  if (::ftruncate(fd, 0) != 0) give_up();
  job.value->for_each_piece([&](std::string_view piece) {
    if (job.copy->is_cancelled) throw std::runtime_error("it is no longer wanted");
    while (!piece.empty()) {
      const ssize_t written = ::write(fd, piece.data(), piece.size());
      if (written < 0) give_up();
      piece.remove_prefix(written);
    }
  });
}

}  // namespace toruscast::cli

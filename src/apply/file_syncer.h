// Copies and syncs the files of one folder on a thread of its own.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <thread>

#include "apply/value_check.h"

namespace toruscast::cli {

// A large value takes seconds to copy, and `apply` must go on starting orders meanwhile.
class FileSyncer {
 public:
  struct Copy {
    enum State : uint8_t { kPending, kDone, kFailed };
    std::atomic<State> state = kPending;
    std::atomic<bool> is_cancelled = false;
    std::string error;  // once it has failed
  };

  explicit FileSyncer(std::filesystem::path folder) : folder_(std::move(folder)) {}
  FileSyncer(const FileSyncer&) = delete;
  FileSyncer& operator=(const FileSyncer&) = delete;
  // It finishes the copies, and leaves the other files to the kernel.
  ~FileSyncer();

  void sync(std::filesystem::path file);
  // `file` must exist, and is left as it is if it already has the value. To take the file away,
  // cancel the copy and remove it.
  std::shared_ptr<Copy> copy(std::shared_ptr<const client::ValueFile> value, const Digest& sha256,
                             std::filesystem::path file);
  // Returns once no more than so many copies are pending.
  void await_copies(size_t most_pending);

 private:
  struct Job {
    std::filesystem::path file;
    std::shared_ptr<const client::ValueFile> value{};  // unless the file is only to be synced
    Digest sha256{};
    std::shared_ptr<Copy> copy{};
  };

  void add(Job job);
  void work();
  static void write_copy(const Job& job);

  const std::filesystem::path folder_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  size_t pending_copies_ = 0;
  bool is_ending_ = false;
  std::thread thread_;  // from the first job on
};

}  // namespace toruscast::cli

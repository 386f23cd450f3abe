#include "lab/rogue/slow_disk.h"

#include <thread>

namespace toruscast::lab {
namespace {

// It offers no descriptor for asynchronous writes, which would pass the delay by.
class SlowFile final : public File {
 public:
  SlowFile(std::shared_ptr<File> file, const SyncDelay& delay)
      : file_(std::move(file)), delay_(delay) {}

  Result<uint64_t> size() override { return file_->size(); }
  Result<size_t> read(uint64_t offset, std::span<uint8_t> into) override {
    return file_->read(offset, into);
  }
  void prefetch(uint64_t offset, uint64_t size) override { file_->prefetch(offset, size); }
  void stop_reading_ahead() override { file_->stop_reading_ahead(); }
  void evict(uint64_t offset, uint64_t size) override { file_->evict(offset, size); }
  bool is_cached(uint64_t offset) override { return file_->is_cached(offset); }
  Result<> write(uint64_t offset, ByteSpan bytes) override { return file_->write(offset, bytes); }
  Result<> write_cached(uint64_t offset, ByteSpan bytes) override {
    return file_->write_cached(offset, bytes);
  }
  Result<> sync() override {
    delay_.wait();
    return file_->sync();
  }
  Result<> resize(uint64_t size) override { return file_->resize(size); }
  Result<> check_name(const std::string& name) override { return file_->check_name(name); }

 private:
  const std::shared_ptr<File> file_;
  const SyncDelay& delay_;
};

class SlowDisk final : public Disk {
 public:
  SlowDisk(std::unique_ptr<Disk> disk, const SyncDelay& delay)
      : disk_(std::move(disk)), delay_(delay) {}

  Result<std::vector<std::string>> list() override { return disk_->list(); }
  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return wrap(disk_->open(name));
  }
  Result<std::shared_ptr<File>> create(const std::string& name) override {
    return wrap(disk_->create(name));
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return disk_->rename(from, to);
  }
  Result<> remove(const std::string& name) override { return disk_->remove(name); }
  Result<> sync_directory() override { return disk_->sync_directory(); }
  std::optional<uint64_t> free_bytes() override { return disk_->free_bytes(); }

 private:
  Result<std::shared_ptr<File>> wrap(Result<std::shared_ptr<File>> file) const {
    TRY(file);
    return std::make_shared<SlowFile>(std::move(*file), delay_);
  }

  const std::unique_ptr<Disk> disk_;
  const SyncDelay& delay_;
};

}  // namespace

void SyncDelay::set_plan(const Plan& plan) {
  const std::lock_guard lock(mutex_);
  plan_ = plan;
}

void SyncDelay::wait() const {
  const Time now = std::chrono::steady_clock::now();
  Time until = now;
  {
    const std::lock_guard lock(mutex_);
    for (const Act& act : plan_) {
      if (act.kind == Act::kSlowDisk && act.active(now))
        until = std::max(until, std::min(now + act.delay, act.until));
    }
  }
  std::this_thread::sleep_until(until);
}

std::unique_ptr<Disk> slow_down(std::unique_ptr<Disk> disk, const SyncDelay& delay) {
  return std::make_unique<SlowDisk>(std::move(disk), delay);
}

}  // namespace toruscast::lab

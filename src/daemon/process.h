// What it takes to be a well-behaved Unix daemon.
#pragma once

#include <filesystem>

#include "base/fd.h"
#include "base/time.h"
#include "log/disk.h"

namespace toruscast {

// Has large buffers go back to the system when they are freed, so that bursts do not add up.
void tame_allocator();
// For this thread and those that it starts. It is only a hint.
void ask_for_prompt_wake_ups();
// The same, for this thread alone. When cores are short, the threads with the shortest slices run
// first, and are interrupted most often.
constexpr Duration kShortestSlice = 200us;
void ask_for_time_slice(Duration slice);

// The system's time when this was first called, plus the time that has really passed since. The log
// ages its segments by it, so that setting the system's clock neither stops nor hastens retention.
WallTime steady_wall_time();
// For how long the machine has been suspended since it booted. The steady clock leaves that out.
Duration suspended_time();

// Raises the limit on open files as far as it is needed and allowed. Returns how many clients fit
// under it beside all that the node itself may have to open.
Result<size_t> descriptors_for_clients();

// A file that means "this daemon is running", and goes when it stops.
class OwnedFile {
 public:
  OwnedFile() = default;
  OwnedFile(const OwnedFile&) = delete;
  ~OwnedFile();

  void adopt(std::filesystem::path file) { file_ = std::move(file); }

 private:
  std::filesystem::path file_;
};

// A descriptor that becomes readable on SIGTERM, SIGINT or SIGHUP. Call it before starting a
// thread.
Result<Fd> take_over_signals();
// The next signal that has come on that descriptor, or 0.
int take_signal(int signals);

Result<std::unique_ptr<Disk>> lock_data_dir(const std::filesystem::path& data_dir);

Result<> write_pid_file(const std::filesystem::path& file, OwnedFile& owner);

// Replaces a socket that a crash left behind, and nothing else.
Result<Fd> listen_at(const std::filesystem::path& file, uint32_t mode, OwnedFile& owner);

}  // namespace toruscast

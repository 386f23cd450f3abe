#include "lab/host/resources.h"

#include <sys/resource.h>

#include <ctime>
#include <sstream>

#include "base/bytes.h"

namespace toruscast::lab {
namespace {

// From a line such as "VmHWM:   1234 kB".
uint64_t bytes_in(const Path& file, std::string_view label) {
  const std::string text = read_file(file).value_or("");
  const size_t at = text.find(label);
  return at == text.npos ? 0 : KiB * std::strtoull(&text[at + label.size()], nullptr, 10);
}

uint64_t raise_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(resource, &limit);
  ::getrlimit(resource, &limit);
  return limit.rlim_cur;
}

}  // namespace

std::optional<Duration> read_cpu_clock(clockid_t clock) {
  timespec used{};
  if (::clock_gettime(clock, &used) != 0) return std::nullopt;
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

Duration run_queue_time(pid_t pid) {
  Duration sum{};
  std::error_code gone;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), gone), end;
       !gone && thread != end; thread.increment(gone)) {
    int64_t running_ns = 0, queued_ns = 0;
    std::istringstream(read_file(thread->path() / "schedstat").value_or("")) >> running_ns >>
        queued_ns;
    sum += std::chrono::nanoseconds(queued_ns);
  }
  return sum;
}

std::optional<Duration> cpu_time(pid_t pid) {
  clockid_t clock;
  if (pid <= 0 || ::clock_getcpuclockid(pid, &clock) != 0) return std::nullopt;
  return read_cpu_clock(clock);
}

uint64_t peak_rss_bytes(pid_t pid) {
  return bytes_in(fmt::format("/proc/{}/status", pid), "\nVmHWM:");
}

uint64_t rss_bytes(pid_t pid) { return bytes_in(fmt::format("/proc/{}/status", pid), "\nVmRSS:"); }

uint64_t pss_bytes(pid_t pid) {
  return bytes_in(fmt::format("/proc/{}/smaps_rollup", pid), "\nPss:");
}

uint64_t free_disk_bytes(const Path& path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  return error ? 0 : space.available;
}

Result<> check_resources(const Needs& needs, const Path& disk) {
  std::vector<std::string> short_of;
  const auto compare = [&](uint64_t needed, uint64_t present, std::string_view what) {
    if (needed <= present) return;
    short_of.push_back(fmt::format("{} {} and has {}", needed, what, present));
  };
  compare(needs.descriptors, raise_limit(RLIMIT_NOFILE), "file descriptors (ulimit -n)");
  compare(needs.threads, raise_limit(RLIMIT_NPROC), "processes and threads (ulimit -u)");
  if (const Result<std::string> pids = read_file("/proc/sys/kernel/pid_max")) {
    compare(needs.threads, std::stoull(*pids), "process ids (kernel.pid_max)");
  }
  compare(needs.memory_bytes / MiB, bytes_in("/proc/meminfo", "MemAvailable:") / MiB,
          "MiB of memory");
  compare(needs.disk_bytes / MiB, free_disk_bytes(disk) / MiB, "MiB of disk at " + disk.string());
  if (short_of.empty()) return {};
  return fail("this machine needs {}; use a smaller shape or less traffic",
              fmt::join(short_of, "; it needs "));
}

}  // namespace toruscast::lab

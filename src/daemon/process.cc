#include "daemon/process.h"

#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstring>
#include <thread>
#include <utility>

#include "base/limits.h"
#include "base/operator_socket.h"
#include "base/signals.h"
#include "base/time.h"
#include "base/unix_socket.h"
#include "config/files.h"
#include "daemon/passed_descriptors.h"

namespace toruscast {
namespace {

Fd unix_socket() { return Fd(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

Result<> remove_stale_socket(const std::filesystem::path& file) {
  struct stat about;
  if (::lstat(file.c_str(), &about) != 0) return {};
  if (!S_ISSOCK(about.st_mode)) {
    return fail("{} is not a socket; move it away, or change `socket`", file.string());
  }
  if (at_unix_path(::connect, unix_socket().get(), file) != ECONNREFUSED) {
    return fail("another program may be listening at {}; stop it, or change `socket`",
                file.string());
  }
  ::unlink(file.c_str());
  return {};
}

}  // namespace

// Left alone, glibc raises both thresholds to the largest block that it has seen freed. It would
// also keep a second heap once the loop has changed threads.
void tame_allocator() {
  ::mallopt(M_MMAP_THRESHOLD, 1 * MiB);
  ::mallopt(M_TRIM_THRESHOLD, 2 * MiB);
  ::mallopt(M_ARENA_MAX, 1);
}

void ask_for_prompt_wake_ups() {
  constexpr uint64_t kTimerSlackNs = 5'000;
  ::prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  ask_for_time_slice(kShortestSlice);
}

// Since Linux 6.12 a thread may choose its time slice, and one with a short slice preempts one with
// a long slice when it wakes. Its share of the CPU stays the same. Older kernels ignore the
// request.
void ask_for_time_slice(Duration slice) {
  thread_local Duration asked{};
  if (std::exchange(asked, slice) == slice) return;

  struct {  // the kernel's sched_attr, which glibc 2.36 lacks
    uint32_t size, policy;
    uint64_t flags;
    uint32_t nice, priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = slice / 1ns;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// A pause between the two readings counts as a suspension, which errs on the safe side.
Duration suspended_time() {
  const Time awake = std::chrono::steady_clock::now();
  timespec since_boot{};
  ::clock_gettime(CLOCK_BOOTTIME, &since_boot);
  return 1s * since_boot.tv_sec + 1ns * since_boot.tv_nsec - awake.time_since_epoch();
}

WallTime steady_wall_time() {
  static const WallTime wall_start = std::chrono::system_clock::now();
  static const Time start = std::chrono::steady_clock::now();
  return wall_start + (std::chrono::steady_clock::now() - start);
}

Result<size_t> descriptors_for_clients() {
  constexpr rlim_t kWanted = kReservedDescriptors + kMaxClients;
  constexpr rlim_t kFewest = kReservedDescriptors + kFewestClients;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  // The threads of large values hold up to this many more, if the hard limit allows them.
  constexpr rlim_t kForLargeValues = 24;
  const rlimit raised{std::min(kWanted + kForLargeValues + kOperatorPlaces, limit.rlim_max),
                      limit.rlim_max};
  if (limit.rlim_cur < raised.rlim_cur && ::setrlimit(RLIMIT_NOFILE, &raised) == 0) limit = raised;
  if (limit.rlim_cur < kFewest) {
    return fail(
        "the limit on open files is {}, and a node needs at least {}; raise it to {} with "
        "`ulimit -n` or LimitNOFILE",
        limit.rlim_cur, kFewest, kWanted);
  }
  const size_t clients = std::min(limit.rlim_cur, kWanted) - kReservedDescriptors;
  if (clients < kMaxClients) {
    spdlog::warn("the limit on open files leaves room for only {} clients; raise it to {}", clients,
                 kWanted);
  }
  return clients;
}

OwnedFile::~OwnedFile() {
  if (!file_.empty()) ::unlink(file_.c_str());
}

Result<Fd> take_over_signals() {
  // The failed write says the same, and says where.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  sigset_t signals = stop_signal_set();
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  Fd fd(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!fd) return fail("cannot watch for signals: {}", std::strerror(errno));
  return fd;
}

int take_signal(int signals) {
  signalfd_siginfo signal{};
  return ::read(signals, &signal, sizeof signal) > 0 ? int(signal.ssi_signo) : 0;
}

// A daemon that has just been killed keeps its lock until its last write returns.
Result<std::unique_ptr<Disk>> lock_data_dir(const std::filesystem::path& data_dir) {
  const Time give_up = std::chrono::steady_clock::now() + 2s;
  while (true) {
    auto disk = open_directory(data_dir, Access::kReadWrite);
    if (disk || std::chrono::steady_clock::now() > give_up) return disk;
    std::this_thread::sleep_for(20ms);
  }
}

Result<> write_pid_file(const std::filesystem::path& file, OwnedFile& owner) {
  TRY(write_small_file(file, fmt::format("{}\n", ::getpid()), 0644));
  owner.adopt(file);
  return {};
}

Result<Fd> listen_at(const std::filesystem::path& file, uint32_t mode, OwnedFile& owner) {
  const auto failed = [&](int error) {
    return fail("cannot listen at {}: {}; check `socket`", file.string(), std::strerror(error));
  };
  TRY(remove_stale_socket(file));
  Fd fd = unix_socket();
  if (!fd) return failed(errno);
  forbid_passed_descriptors(fd.get());
  if (const int error = at_unix_path(::bind, fd.get(), file)) return failed(error);
  owner.adopt(file);
  // Nobody can connect before listen(), so the permissions hold from the first client on.
  if (::chmod(file.c_str(), mode) != 0 || ::listen(fd.get(), SOMAXCONN) != 0) return failed(errno);
  return fd;
}

}  // namespace toruscast

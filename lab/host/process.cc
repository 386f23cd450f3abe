#include "lab/host/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>
#include <cstring>
#include <deque>
#include <future>
#include <set>
#include <sstream>
#include <thread>

#include "base/fd.h"

namespace toruscast::lab {
namespace {

// Every child is started by one thread that never ends, because the kernel sends the parent-death
// signal when the starting *thread* ends.
struct Nursery {
  std::mutex mutex;
  std::condition_variable wake;
  std::deque<std::packaged_task<pid_t()>> requests;
  std::set<pid_t> children;

  [[noreturn]] void serve() {
    for (std::unique_lock lock(mutex);; requests.pop_front()) {
      wake.wait(lock, [&] { return !requests.empty(); });
      requests.front()();
    }
  }
};

Nursery& nursery() {
  static Nursery* const instance = [] {
    auto* created = new Nursery;
    std::thread([created] { created->serve(); }).detach();
    return created;
  }();
  return *instance;
}

// Runs in a child of vfork(), so it makes system calls and does nothing else.
[[noreturn]] void become(char* const* argv, int input, int output, Lifetime lifetime,
                         pid_t parent) {
  if (lifetime != Lifetime::kDetached) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent) ::_exit(1);
  }
  lifetime == Lifetime::kTiedInSession ? ::setpgid(0, 0) : ::setsid();
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::dup2(input, STDIN_FILENO);
  ::dup2(output, STDOUT_FILENO);
  ::dup2(output, STDERR_FILENO);
  ::close_range(3, ~0u, 0);
  ::execv(argv[0], argv);
  ::_exit(127);
}

// fork() would copy this process's page tables for each of thousands of nodes.
[[gnu::noinline]] pid_t start(char* const* argv, int input, int output, Lifetime lifetime) {
  const pid_t parent = ::getpid();
  const pid_t child = ::vfork();
  if (child == 0) become(argv, input, output, lifetime, parent);
  return child < 0 ? -errno : child;
}

void await_change(pid_t child, int changes) {
  siginfo_t info;
  while (::waitid(P_PID, child, &info, changes | WNOWAIT) != 0 && errno == EINTR) {
  }
}

}  // namespace

void take_children_along_when_interrupted() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (int signal : {SIGINT, SIGTERM, SIGHUP}) ::sigaddset(&signals, signal);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::thread([signals] {
    int signal = 0;
    ::sigwait(&signals, &signal);
    nursery().mutex.lock();  // for good: nothing more may start
    for (pid_t child : nursery().children) ::kill(child, SIGKILL);
    for (pid_t child : nursery().children) ::waitpid(child, nullptr, 0);
    std::fputs("toruscast-lab: interrupted; the nodes that it started are stopped\n", stderr);
    ::_exit(128 + signal);
  }).detach();
}

Result<pid_t> spawn(const std::vector<std::string>& arguments, const Path& output,
                    Lifetime lifetime) {
  if (::access(arguments[0].c_str(), X_OK) != 0) {
    return fail("cannot run {}: {}", arguments[0], std::strerror(errno));
  }
  const Fd in(::open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Fd out(::open(output.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!in || !out) return fail("cannot open {}: {}", output.string(), std::strerror(errno));
  std::vector<char*> argv;
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  std::packaged_task<pid_t()> request([&] {
    const pid_t child = start(argv.data(), in.get(), out.get(), lifetime);
    if (child > 0) nursery().children.insert(child);
    return child;
  });
  std::future<pid_t> started = request.get_future();
  {
    std::lock_guard lock(nursery().mutex);
    nursery().requests.push_back(std::move(request));
  }
  nursery().wake.notify_one();
  const pid_t child = started.get();
  if (child < 0) return fail("cannot start {}: {}", arguments[0], std::strerror(-child));
  return child;
}

std::optional<std::string> reap(pid_t child) {
  std::lock_guard lock(nursery().mutex);
  int status = 0;
  if (::waitpid(child, &status, WNOHANG) != child) return std::nullopt;
  nursery().children.erase(child);
  if (WIFSIGNALED(status))
    return fmt::format("was ended by a signal ({})", strsignal(WTERMSIG(status)));
  return fmt::format("exited with status {}", WEXITSTATUS(status));
}

void kill_child(pid_t child) {
  ::kill(child, SIGKILL);
  await_change(child, WEXITED);
  reap(child);
}

void pause_child(pid_t child) {
  ::kill(child, SIGSTOP);
  await_change(child, WSTOPPED | WEXITED);
}

bool is_alive(pid_t pid) {
  const Result<std::string> status = read_file(fmt::format("/proc/{}/status", pid));
  if (!status || status->empty()) return false;
  // The first thread shows as a zombie while the others still hold the process's files.
  return status->find("State:\tZ") == std::string::npos ||
         status->find("Threads:\t1\n") == std::string::npos;
}

std::vector<std::string> arguments_of(pid_t pid) {
  std::istringstream line(read_file(fmt::format("/proc/{}/cmdline", pid)).value_or(""));
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(line, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

Path this_program() {
  static const Path program = std::filesystem::read_symlink("/proc/self/exe");
  return program;
}

}  // namespace toruscast::lab

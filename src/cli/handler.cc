#include "cli/handler.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/fd.h"
#include "base/time.h"
#include "cli/json.h"
#include "cli/output.h"

namespace toruscast::cli {
namespace {

void describe_in_environment(const client::Delivery& delivery) {
  const auto set = [](const char* name, const std::string& value) {
    // Cut short at its NUL, a key could pass for another.
    value.find('\0') == value.npos ? ::setenv(name, value.c_str(), true) : ::unsetenv(name);
  };
  set("TORUSCAST_SOURCE", std::to_string(delivery.source));
  set("TORUSCAST_SEQ", std::to_string(delivery.seq));
  set("TORUSCAST_TOPIC", delivery.message.topic);
  set("TORUSCAST_KEY", delivery.message.key);
  set("TORUSCAST_KEY_BASE64", to_base64(delivery.message.key));
  set("TORUSCAST_EXPIRES_UNIX_MS", std::to_string(delivery.message.expires_unix_ms));
}

[[noreturn]] void become(std::vector<std::string>& command, int input, pid_t parent) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) ::_exit(1);
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::dup2(input, STDIN_FILENO);

  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ::execvp(arguments[0], arguments.data());
  warn(fmt::format("cannot run {}: {}", command[0], std::strerror(errno)));
  ::_exit(127);
}

// Orphans become the caller's children, so this reaches every descendant. One that may not be
// killed is waited for.
void end_descendants() {
  do {
    std::ifstream children("/proc/thread-self/children");
    for (pid_t child; children >> child;) {
      if (::waitpid(child, nullptr, WNOHANG) == 0) ::kill(child, SIGKILL);
    }
    ::usleep(1000);
  } while (::waitpid(-1, nullptr, WNOHANG) >= 0);
}

// Runs between `apply` and the program, and writes the program's wait status to `report`. If
// `apply` is killed or the program fails, it ends all that the program has started, which could
// otherwise install an old message after a newer one. It shares the cursor's lock, so the next
// `apply` waits for that.
[[noreturn]] void guard(std::vector<std::string>& command, int input, int report, pid_t apply) {
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  ::prctl(PR_SET_NAME, "apply-guard");
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  ::prctl(PR_SET_PDEATHSIG, SIGHUP);
  const pid_t self = ::getpid();
  const pid_t program = ::getppid() == apply ? ::fork() : -1;
  if (program < 0) ::_exit(1);
  if (program == 0) become(command, input, self);
  // So that it outlives a kill of the whole group. In another group of the same session, it would
  // make the program's exit look like the orphaning of that group, which the kernel hangs up on.
  ::setsid();

  int status = 0;
  while (::getppid() == apply && ::waitpid(program, &status, WNOHANG) == 0) {
    ::sigwaitinfo(&all, nullptr);
  }
  if (::getppid() != apply || status != 0) end_descendants();
  ::_exit(::write(report, &status, sizeof status) == sizeof status ? 0 : 1);
}

}  // namespace

bool pass_over_if_expired(const client::Delivery& delivery) {
  const uint64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  const uint64_t expires_ms = delivery.message.expires_unix_ms;
  if (expires_ms == 0 || expires_ms > now_ms) return false;
  warn(fmt::format("{}:{} has expired, and is passed over", delivery.source, delivery.seq));
  return true;
}

Result<> run_handler(std::vector<std::string> command, const client::Delivery& delivery) {
  // A file and not a pipe, so that a crash here cannot pass half a message off as a whole one.
  const std::string& data = delivery.message.data;
  const Fd input(::memfd_create("message", MFD_CLOEXEC));
  if (!input || ::pwrite(input.get(), data.data(), data.size(), 0) != std::ssize(data)) {
    return fail("cannot hold the message: {}", std::strerror(errno));
  }
  describe_in_environment(delivery);
  std::signal(SIGCHLD, SIG_DFL);  // if it came ignored, there would be no exit status

  int ends[2] = {-1, -1};
  const bool has_pipe = ::pipe2(ends, O_CLOEXEC | O_NONBLOCK) == 0;
  const Fd reports(ends[0]), report(ends[1]);
  const pid_t parent = ::getpid();
  const pid_t child = has_pipe ? ::fork() : -1;
  if (child == 0) guard(command, input.get(), report.get(), parent);
  if (child < 0 || ::waitpid(child, nullptr, 0) != child) {
    return fail("cannot run {}: {}", command[0], std::strerror(errno));
  }
  int status = 0;
  if (::read(reports.get(), &status, sizeof status) != sizeof status) {
    return fail("{} could not be started, or its guard was killed", command[0]);
  }
  if (WIFSIGNALED(status)) return fail("{} died of signal {}", command[0], WTERMSIG(status));
  if (WEXITSTATUS(status) != 0) return fail("{} exited with {}", command[0], WEXITSTATUS(status));
  return {};
}

}  // namespace toruscast::cli

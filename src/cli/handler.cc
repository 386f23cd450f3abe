#include "cli/handler.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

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
  // It dies with `apply`, or it would run beside its own repetition.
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

  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child == 0) become(command, input.get(), parent);
  int status = 0;
  if (child < 0 || ::waitpid(child, &status, 0) != child) {
    return fail("cannot run {}: {}", command[0], std::strerror(errno));
  }
  if (WIFSIGNALED(status)) return fail("{} died of signal {}", command[0], WTERMSIG(status));
  if (WEXITSTATUS(status) != 0) return fail("{} exited with {}", command[0], WEXITSTATUS(status));
  return {};
}

}  // namespace toruscast::cli

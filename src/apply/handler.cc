#include "apply/handler.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <set>

#include "base/time.h"
#include "client/env.h"
#include "client/temporary_file.h"
#include "command/json.h"
#include "command/output.h"

namespace toruscast::cli {
namespace {

struct Pipe {
  Pipe() {
    if (int ends[2]; ::pipe2(ends, O_CLOEXEC) == 0) {
      reading = Fd(ends[0]);
      writing = Fd(ends[1]);
    }
  }
  Fd reading, writing;
};

// As it was before raise_file_limit(). A program that uses select() breaks under a higher one.
std::optional<rlimit> programs_file_limit;

// A guard reports on it. `apply` sends a byte to have the run interrupted, and shuts its own end
// down to have it killed.
struct SocketPair {
  SocketPair() {
    if (int ends[2]; ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) == 0) {
      reading = Fd(ends[0]);
      writing = Fd(ends[1]);
    }
  }
  Fd reading, writing;
};

[[noreturn]] void give_up_starting(int report) {
  const GuardReport failure{.start_error = errno};
  ::_exit(::write(report, &failure, sizeof failure) > 0 ? 127 : 1);
}

// A program that opens /dev/stdin opens the file anew. The node lets other users do so only if its
// data folder keeps them out, and otherwise the program gets a copy. It is null if none is needed
// or can be made.
std::shared_ptr<const client::ValueFile> copy_unless_readable(const client::ValueFile& file) try {
  if (::access(fmt::format("/proc/self/fd/{}", file.fd()).c_str(), R_OK) == 0 || errno != EACCES)
    return nullptr;
  client::TemporaryFile copy;
  file.for_each_piece([&](std::string_view piece) { copy.append(piece); });
  return copy.finish();
} catch (const client::Error&) {
  return nullptr;
}

// A file and not a pipe, so that a crash here cannot pass half a message off as a whole one.
Fd open_input(const client::Message& message) {
  if (message.file) {
    const auto copy = copy_unless_readable(*message.file);
    const int file = (copy ? copy : message.file)->fd();
    ::lseek(file, 0, SEEK_SET);  // an earlier run may have read it
    return Fd(::fcntl(file, F_DUPFD_CLOEXEC, 0));
  }
  const std::string& data = message.data;
  Fd input(::memfd_create("message", MFD_CLOEXEC));
  if (input && ::pwrite(input.get(), data.data(), data.size(), 0) != std::ssize(data)) return {};
  return input;
}

void describe_in_environment(const client::Delivery& delivery, bool is_on_trial) {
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
  set("TORUSCAST_KIND", std::array{"ordered", "state", "deleted"}.at(delivery.kind));
  set("TORUSCAST_TO", delivery.message.to.value_or(""));
  set("TORUSCAST_TRIAL", is_on_trial ? "1" : "");
}

[[noreturn]] void run_program(char* const* arguments, pid_t guard, int input, int errors,
                              int report) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != guard) ::_exit(1);
  // A signal that is ignored stays so across exec. systemd ignores SIGPIPE for its services, and a
  // pipeline in the program could then run for ever. The C library refuses to reset its own two
  // signals, which its posix_spawn leaves ignored, so this asks the kernel. Zeros mean the default.
  const struct sigaction by_default {};
  for (int signal = 1; signal < NSIG; ++signal)
    ::syscall(SYS_rt_sigaction, signal, &by_default, nullptr, NSIG / CHAR_BIT);
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::dup2(input, STDIN_FILENO);
  ::dup2(errors, STDERR_FILENO);
  if (programs_file_limit) ::setrlimit(RLIMIT_NOFILE, &*programs_file_limit);
  ::execvp(arguments[0], arguments);
  give_up_starting(report);
}

struct Program {
  pid_t pid = -1;  // if it could not be started
  pid_t group = -1;
};

// The program is the caller's child, but in a new session, so that it cannot kill its guard by
// killing its own group or session. A process that ends at once leads both, since a program that
// led them itself could not call setsid().
Program spawn(std::vector<std::string>& command, int input, int errors, int report) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  Pipe news;
  if (!news.writing) return {};
  const pid_t guard = ::getpid();
  // The child makes only system calls, and no signal has a handler.
  // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  const pid_t leader = ::vfork();
  if (leader == 0) {
    ::setsid();
    const long child = ::syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0);
    if (child > 0) ::_exit(0);
    // The program tells its own pid, since it might kill the leader before that could.
    const pid_t pid_or_error = child == 0 ? ::getpid() : -errno;
    if (::write(news.writing.get(), &pid_or_error, sizeof pid_or_error) < 0 || child < 0)
      ::_exit(1);
    run_program(arguments.data(), guard, input, errors, report);
  }
  // NOLINTEND(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  if (leader < 0) return {};
  ::waitpid(leader, nullptr, 0);
  news.writing = Fd();
  pid_t pid_or_error = -ECHILD;
  std::ignore = ::read(news.reading.get(), &pid_or_error, sizeof pid_or_error);
  if (pid_or_error > 0) return {pid_or_error, leader};
  errno = -pid_or_error;
  return {};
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

// Reaps the orphans that have ended too, since the program may be waiting for their pids to go.
bool has_ended(pid_t program, int& status) {
  int of_child = 0;
  for (pid_t child; (child = ::waitpid(-1, &of_child, WNOHANG)) > 0;) {
    if (child != program) continue;
    status = of_child;
    return true;
  }
  return false;
}

// Those that `apply` was started with. They are for the program too.
const std::set<int>& inherited_descriptors() {
  static const std::set<int> inherited = [] {
    std::set<int> found{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
    std::error_code ignored;
    for (const auto& each : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
      const int fd = std::stoi(each.path().filename());
      if (::fcntl(fd, F_GETFD) == 0) found.insert(fd);
    }
    return found;
  }();
  return inherited;
}

// A guard does not exec, so it would hold `apply`'s connections open for as long as a job lasts.
void close_all_but(const std::set<int>& kept) {
  int first = 0;
  for (const int fd : kept) {
    if (first < fd) ::close_range(first, fd - 1, 0);
    first = fd + 1;
  }
  ::close_range(first, ~0U, 0);
}

// Copies what the program writes to standard error to `apply`'s, and keeps the start of it.
class ErrorRelay {
 public:
  explicit ErrorRelay(Fd from) : from_(std::move(from)) {
    ::fcntl(from_.get(), F_SETFL, O_NONBLOCK);
  }

  bool is_open() const { return from_ || !unwritten_.empty(); }
  // What step() waits for. A guard must not block on a reader that is slow, since it has to notice
  // the death of `apply`.
  pollfd wanted() const {
    return unwritten_.empty() ? pollfd{from_.get(), POLLIN} : pollfd{STDERR_FILENO, POLLOUT};
  }
  void step() {
    if (unwritten_.empty()) return read(PIPE_BUF);
    const ssize_t written =
        ::write(STDERR_FILENO, unwritten_.data(), std::min<size_t>(unwritten_.size(), PIPE_BUF));
    unwritten_.erase(0, written < 0 ? unwritten_.size() : written);
  }
  // Takes what a program that has ended has left in the pipe, and passes on as much as can go now.
  std::string_view finish() {
    if (from_) read(::fcntl(from_.get(), F_GETPIPE_SZ));
    for (pollfd out = wanted(); !unwritten_.empty() && ::poll(&out, 1, 0) > 0;) step();
    return start_;
  }

 private:
  void read(size_t bytes) {
    std::string text(bytes, '\0');
    const ssize_t got = ::read(from_.get(), text.data(), bytes);
    if (got == 0) from_ = Fd();
    text.resize(std::max<ssize_t>(got, 0));
    start_ += text.substr(0, sizeof GuardReport::error - start_.size());
    unwritten_ += text;
  }

  Fd from_;
  std::string start_;
  std::string unwritten_;
};

// Runs between `apply` and the program, and writes a GuardReport. If `apply` is killed or the
// program fails, it ends all that the program has started, which could otherwise install an old
// message after a newer one. It shares the cursor's lock, so the next `apply` waits for that.
[[noreturn]] void guard(std::vector<std::string>& command, int input, int report, int lock,
                        pid_t apply) {
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  std::signal(SIGCHLD, SIG_DFL);  // while it is ignored, there is no exit status
  ::prctl(PR_SET_NAME, "apply-guard");
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  ::prctl(PR_SET_PDEATHSIG, SIGHUP);
  const Fd signals(::signalfd(-1, &all, SFD_CLOEXEC));
  ::setsid();  // so that it outlives a kill of `apply`'s whole group
  Pipe errors;
  const bool may_start = signals && errors.writing && ::getppid() == apply;
  const auto [program, group] =
      may_start ? spawn(command, input, errors.writing.get(), report) : Program();
  if (program < 0) give_up_starting(report);
  errors.writing = Fd();

  ErrorRelay relay(std::move(errors.reading));
  GuardReport outcome;
  bool is_killed = false;
  while (::getppid() == apply && !has_ended(program, outcome.status)) {
    pollfd events[] = {{signals.get(), POLLIN}, relay.wanted(), {is_killed ? -1 : report, POLLIN}};
    ::poll(events, 3, -1);
    if (char request = 0; events[2].revents != 0) {
      is_killed = ::read(report, &request, 1) != 1;
      is_killed ? ::kill(program, SIGKILL) : ::killpg(group, SIGINT);
    }
    if (events[0].revents != 0) ::sigwaitinfo(&all, nullptr);
    if (events[1].revents != 0) relay.step();
  }
  if (::getppid() != apply || outcome.status != 0) end_descendants();
  outcome.error_bytes = relay.finish().copy(outcome.error, sizeof outcome.error);
  for (const int fd : {lock, input, STDIN_FILENO, STDOUT_FILENO}) ::close(fd);
  const bool is_reported = ::write(report, &outcome, sizeof outcome) == sizeof outcome;

  // What a successful program has left running would die of SIGPIPE if nobody read its errors.
  std::signal(SIGCHLD, SIG_IGN);
  for (; relay.is_open(); relay.step()) {
    pollfd event = relay.wanted();
    ::poll(&event, 1, -1);
  }
  ::_exit(is_reported ? 0 : 1);
}

}  // namespace

bool raise_file_limit(size_t files) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_max < files) return false;
  if (limit.rlim_cur >= files) return true;
  if (!programs_file_limit) programs_file_limit = limit;
  limit.rlim_cur = files;
  return ::setrlimit(RLIMIT_NOFILE, &limit) == 0;
}

bool has_expired(const client::Delivery& delivery) {
  const uint64_t now_ms = client::env().unix_ms();
  return delivery.message.expires_unix_ms > 0 && delivery.message.expires_unix_ms <= now_ms;
}

bool pass_over_if_expired(const client::Delivery& delivery, client::Reporter& reporter) {
  if (!has_expired(delivery)) return false;
  warn(fmt::format("{}:{} has expired, and is passed over", delivery.source, delivery.seq));
  reporter.expired(delivery);
  return true;
}

std::string Exit::describe() const {
  if (code == client::kInterrupted) return "was interrupted, since " + error + ",";
  return code < 0 ? fmt::format("died of signal {}", -code) : fmt::format("exited with {}", code);
}

Result<Handler> Handler::start(std::vector<std::string> command, const client::Delivery& delivery,
                               int lock, bool is_on_trial) {
  const Fd input = open_input(delivery.message);
  if (!input) return fail("{}", std::strerror(errno));
  describe_in_environment(delivery, is_on_trial);
  std::signal(SIGCHLD, SIG_IGN);  // a guard may outlast its report, and nobody waits for it

  SocketPair report;
  std::set<int> kept = inherited_descriptors();
  kept.insert({input.get(), report.writing.get(), lock});
  const pid_t parent = ::getpid();
  const pid_t child = report.writing ? ::fork() : -1;
  if (child < 0) return fail("{}", std::strerror(errno));
  if (child == 0) {
    close_all_but(kept);
    guard(command, input.get(), report.writing.get(), lock, parent);
  }
  return Handler(std::move(report.reading));
}

void Handler::kill() const { ::shutdown(fd(), SHUT_WR); }

void Handler::interrupt() const { ::send(fd(), "i", 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

Result<Exit> Handler::finish() const {
  GuardReport report;
  ssize_t got = ::read(fd(), &report, sizeof report);
  // A guard that has ended with an interruption unread leaves this error ahead of its report.
  if (got < 0 && errno == ECONNRESET) got = ::read(fd(), &report, sizeof report);
  if (got != sizeof report) return Exit{client::kInterrupted, "its guard was killed"};
  if (report.start_error != 0) return fail("{}", std::strerror(report.start_error));
  return Exit{WIFSIGNALED(report.status) ? -WTERMSIG(report.status) : WEXITSTATUS(report.status),
              {report.error, report.error_bytes}};
}

}  // namespace toruscast::cli

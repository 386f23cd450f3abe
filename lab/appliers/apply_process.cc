#include "lab/appliers/apply_process.h"

#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

namespace toruscast::lab {

class ApplyProcess::Stops final : public cli::StopRequests {
 public:
  explicit Stops(ApplyProcess& process) : process_(process) {
    process_.stops_ = this;
    if (process_.is_killed_) ask();
  }
  ~Stops() override { process_.stops_ = nullptr; }

  void ask() const { ::eventfd_write(fd(), 1); }
  int fd() const override { return fd_.get(); }
  Sender take() override {
    eventfd_t count = 0;
    return ::eventfd_read(fd(), &count) == 0 ? kProcess : kNobody;
  }

 private:
  ApplyProcess& process_;
  const Fd fd_{::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
};

ApplyProcess::~ApplyProcess() {
  kill();
  thread_.join();
}

void ApplyProcess::begin(cli::ApplyOptions options) {
  host_.clock.trace("apply on n{} starts", host_.node);
  host_.audit.note_start();
  std::unique_lock lock(mutex_);
  is_applys_turn_ = true;
  thread_ = std::thread([this, options = std::move(options)] { run(options); });
  turn_changed_.wait(lock, [this] { return !is_applys_turn_; });
}

void ApplyProcess::run(const cli::ApplyOptions& options) {
  client::replace_env(*this);
  const Result<> outcome = cli::apply_with(options, *this);
  outcome_ = is_killed_ ? Result<>() : outcome;
  if (!is_killed_) host_.daemon.note_client_work();
  const std::lock_guard lock(mutex_);
  is_applys_turn_ = false;
  turn_changed_.notify_one();
}

// A thread cannot be killed. So it is cut off from everything and left to exit, and then all that
// it has done to its files meanwhile is undone.
void ApplyProcess::kill() {
  if (outcome_) return;
  host_.clock.trace("apply on n{} is killed", host_.node);
  const CursorFolder::Snapshot files = host_.folder.snapshot();
  is_killed_ = true;
  host_.daemon.hang_up();
  programs_.clear();
  host_.audit.note_kill();
  if (stops_) stops_->ask();
  pass_turn(/*to_apply=*/true);
  awaited_ = {};
  host_.folder.restore(files);
}

void ApplyProcess::ask_to_stop() {
  if (!stops_) return kill();
  host_.clock.trace("apply on n{} is asked to stop", host_.node);
  host_.audit.note_stop_request();
  stops_->ask();
  look_at_descriptors();
}

void ApplyProcess::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  host_.clock.trace("apply on n{} {}", host_.node, is_paused ? "pauses" : "resumes");
  if (std::exchange(is_overdue_, false)) resume_at(now());
}

void ApplyProcess::look_at_descriptors() {
  if (awaited_.empty() || ::poll(awaited_.data(), awaited_.size(), 0) == 0) return;
  awaited_ = {};
  resume_at(now() + scheduling_delay());
}

int ApplyProcess::connect(const std::string& /*path*/, Fd& connected) {
  return is_killed_ ? ECONNREFUSED : host_.daemon.connect(connected);
}

int ApplyProcess::poll(std::span<pollfd> events, std::chrono::milliseconds timeout) {
  wait(events, timeout);
  return ::poll(events.data(), events.size(), 0);
}

void ApplyProcess::wait(std::span<pollfd> events, Duration timeout) {
  if (is_killed_) {
    time_since_death_ += std::min<Duration>(timeout, 1s);
    return;
  }
  host_.daemon.note_client_work();
  awaited_ = events;
  resume_at(now() + timeout + scheduling_delay());
  look_at_descriptors();
  pass_turn(/*to_apply=*/false);
}

void ApplyProcess::write_error(const std::string& text) {
  if (!is_killed_) host_.audit.note_said(text.substr(0, text.size() - 1));
}

Result<cli::Handler> ApplyProcess::start(const std::vector<std::string>& /*command*/,
                                         const client::Delivery& delivery, int /*lock*/,
                                         bool is_on_trial) {
  sleep(random_.spread(20us, 5ms));
  if (is_killed_) return fail("killed");
  std::array<int, 2> ends{};
  INVARIANT(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) == 0);
  const auto program = programs_.insert(programs_.end(), {delivery, Fd(ends[1])});
  host_.audit.note_begun(delivery, is_on_trial);
  const Duration length = random_.spread(100us, random_.one_in(8) ? 1s : 30ms);
  host_.clock.after(length, [self = weak_from_this(), program] {
    if (const auto process = self.lock(); process && !process->outcome_) process->finish(program);
  });
  sleep(random_.spread(20us, 5ms));
  return cli::Handler(Fd(ends[0]));
}

void ApplyProcess::finish(std::list<Program>::iterator program) {
  const int code = host_.programs_may_fail && random_.one_in(8) ? 3 : 0;
  host_.audit.note_ended(program->delivery, code);
  const cli::GuardReport report{.status = W_EXITCODE(code, 0)};
  INVARIANT(::write(program->guard.get(), &report, sizeof report) == sizeof report);
  programs_.erase(program);
  look_at_descriptors();
}

std::unique_ptr<cli::StopRequests> ApplyProcess::catch_stop_requests() {
  return std::make_unique<Stops>(*this);
}

Duration ApplyProcess::scheduling_delay() {
  return random_.spread(5us, random_.one_in(16) ? 10ms : 100us);
}

void ApplyProcess::resume_at(Time when) {
  host_.clock.at(when, [self = weak_from_this(), wake_up = ++wake_ups_] {
    if (const auto process = self.lock(); process && process->wake_ups_ == wake_up)
      process->resume();
  });
}

void ApplyProcess::resume() {
  awaited_ = {};
  is_overdue_ = is_paused_;
  if (!outcome_ && !is_paused_) pass_turn(/*to_apply=*/true);
}

// Returns once the turn has come back.
void ApplyProcess::pass_turn(bool to_apply) {
  std::unique_lock lock(mutex_);
  is_applys_turn_ = to_apply;
  turn_changed_.notify_one();
  turn_changed_.wait(lock, [&] { return is_applys_turn_ != to_apply; });
}

}  // namespace toruscast::lab

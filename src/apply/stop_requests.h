// The signals that ask `toruscast apply` to stop.
#pragma once

#include <sys/signalfd.h>

#include "base/fd.h"
#include "base/signals.h"

namespace toruscast::cli {

// While one lives, a request to stop shows on a descriptor. It takes effect at the end.
class StopRequests {
 public:
  enum Sender { kNobody, kProcess, kTerminal };

  virtual ~StopRequests() = default;
  virtual int fd() const = 0;
  // Takes the next request, without waiting.
  virtual Sender take() = 0;
};

class StopSignals final : public StopRequests {
 public:
  StopSignals()
      : stops_(stop_signal_set()), fd_(::signalfd(-1, &stops_, SFD_CLOEXEC | SFD_NONBLOCK)) {
    ::sigprocmask(SIG_BLOCK, &stops_, &before_);
  }
  ~StopSignals() override {
    if (taken_ != 0) ::kill(::getpid(), taken_);
    ::sigprocmask(SIG_SETMASK, &before_, nullptr);
  }

  int fd() const override { return fd_.get(); }
  Sender take() override {
    signalfd_siginfo request{};
    if (::read(fd(), &request, sizeof request) != sizeof request) return kNobody;
    taken_ = static_cast<int>(request.ssi_signo);
    return taken_ == SIGINT && request.ssi_code == SI_KERNEL ? kTerminal : kProcess;
  }

 private:
  sigset_t stops_;
  sigset_t before_{};
  Fd fd_;
  int taken_ = 0;  // the last signal
};

}  // namespace toruscast::cli

// Guards against sharing a connection by mistake. Its replies carry no ids, so whoever reads the
// socket next takes the next reply, whoever it is for.
#pragma once

#include <unistd.h>

#include <atomic>
#include <memory>
#include <string>

#include "toruscast/client.h"

namespace toruscast::client {

// The process that made an object. Check it before taking any of the object's locks, since a fork
// may have come while a thread that the child lacks was holding one.
class OwningProcess {
 public:
  bool is_owner() const { return ::getpid() == pid_; }

  void require_owner(const char* object) const {
    if (is_owner()) return;
    throw Error(std::string("this ") + object + " belongs to process " + std::to_string(pid_) +
                "; make a new one after a fork");
  }

 private:
  pid_t pid_ = ::getpid();
};

// For an object whose calls may wait for ever, so that a second caller must not queue behind them.
class SoleCaller {
 public:
  struct Leave {
    void operator()(SoleCaller* caller) const { caller->is_in_call_ = false; }
  };

  // The call lasts until the result is destroyed. Throws Error if another is under way, or in the
  // child of a fork.
  [[nodiscard]] std::unique_ptr<SoleCaller, Leave> enter(const char* object) {
    process_.require_owner(object);
    if (is_in_call_.exchange(true))
      throw Error(std::string("another call is using this ") + object + "; give each thread one");
    return std::unique_ptr<SoleCaller, Leave>(this);
  }

 private:
  OwningProcess process_;
  std::atomic<bool> is_in_call_ = false;
};

}  // namespace toruscast::client

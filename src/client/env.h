// What the client's connections and `toruscast apply` ask of the operating system, apart from files
// and programs. The simulator replaces it for the thread on which it runs an `apply`.
#pragma once

#include <poll.h>

#include <span>
#include <string>

#include "base/fd.h"
#include "base/time.h"

namespace toruscast::client {

class Env {
 public:
  virtual ~Env() = default;

  virtual Time now();
  // The same, but it also counts the time that the host has been suspended.
  virtual Time boot_time();
  virtual WallTime wall_time();
  uint64_t unix_ms() { return wall_time().time_since_epoch() / 1ms; }
  // It is fit for a secret.
  virtual uint32_t random();

  // Connects to the Unix socket at that path. Returns 0, or else the errno.
  virtual int connect(const std::string& path, Fd& connected);
  // As poll(2). The timeout is not negative.
  virtual int poll(std::span<pollfd> events, std::chrono::milliseconds timeout);
  virtual void sleep(Duration length);
  // To standard error, after all that is buffered for standard output.
  virtual void write_error(const std::string& text);
};

// That of the calling thread.
Env& env();
// For the rest of the calling thread's life.
void replace_env(Env& replacement);

}  // namespace toruscast::client

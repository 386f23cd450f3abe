#include "client/env.h"

#include <cstdio>
#include <random>
#include <thread>

#include "base/unix_socket.h"

namespace toruscast::client {
namespace {

// connect() waits only when a stopped daemon's backlog is full.
constexpr timeval kConnectTimeout{.tv_sec = 5};

thread_local Env* replaced_env = nullptr;

}  // namespace

Time Env::now() { return std::chrono::steady_clock::now(); }

Time Env::boot_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return Time(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

WallTime Env::wall_time() { return std::chrono::system_clock::now(); }

uint32_t Env::random() { return std::random_device()(); }

int Env::connect(const std::string& path, Fd& connected) {
  Fd fd(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!fd) return errno;
  ::setsockopt(fd.get(), SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout, sizeof kConnectTimeout);
  const int error = at_unix_path(::connect, fd.get(), path);
  if (error == 0) connected = std::move(fd);
  return error;
}

int Env::poll(std::span<pollfd> events, std::chrono::milliseconds timeout) {
  return ::poll(events.data(), events.size(), static_cast<int>(timeout.count()));
}

void Env::sleep(Duration length) { std::this_thread::sleep_for(length); }

void Env::write_error(const std::string& text) {
  std::fflush(stdout);
  std::fputs(text.c_str(), stderr);
}

Env& env() {
  // It is never destroyed, since the destructor of a user's static object may still need it.
  static Env* const real = new Env;
  return replaced_env ? *replaced_env : *real;
}

void replace_env(Env& replacement) { replaced_env = &replacement; }

}  // namespace toruscast::client

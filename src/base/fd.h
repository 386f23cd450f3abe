#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <initializer_list>
#include <utility>

namespace toruscast {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ >= 0) ::close(fd_);
  }

  int get() const { return fd_; }
  int release() { return std::exchange(fd_, -1); }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// A file or socket would otherwise get the number of a standard descriptor that is closed, and with
// it the program's output. Input and output still fail when they are used. Errors go nowhere.
inline void occupy_standard_descriptors() {
  for (int fd = 0; const int mode : {O_WRONLY, O_RDONLY, O_WRONLY}) {
    if (::fcntl(fd++, F_GETFD) < 0) ::open("/dev/null", mode);
  }
}

}  // namespace toruscast

// With this library in LD_PRELOAD, a test can change how a running daemon's disk behaves. The file
// that FAULTY_DISK names has two bytes. The test writes the first, which is a Mode. The library
// sets the second when a write hangs: to 'a' if it is asynchronous, to 'l' if the write's thread
// has ever accepted a client, and so runs the event loop, and otherwise to 'w'.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <random>
#include <string_view>

#include "late_writes.h"

namespace {

enum Mode : char {
  kQuick = 'q',
  kStalling = 's',  // one write in 40 takes 2 to 50 ms, so the disk is often quick in between
  kHung = 'h',      // nothing is written until the mode changes
  kFailing = 'f',
  kSteady = 'm',       // every write takes a millisecond
  kCrawling = 'c',     // every write takes two seconds
  kBlocking = 'b',     // asynchronous writes hang even before they are accepted
  kNoSync = 'y',       // fsync hangs, and so does a save of `apply`'s cursor
  kNoOtherSync = 'o',  // fsync hangs, but not on the main thread
  kUnaligned = 'u',    // direct writes are refused; an asynchronous one sets the second byte
};

struct Control {
  std::atomic<Mode> mode;
  std::atomic<char> hung_on;
};

Control& control() {
  static void* const mapped = [] {
    const int fd = ::open(std::getenv("FAULTY_DISK"), O_RDWR | O_CLOEXEC);
    void* bytes = ::mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (bytes == MAP_FAILED) std::abort();
    return bytes;
  }();
  return *static_cast<Control*>(mapped);
}

thread_local char this_thread = 'w';

// A chore's write may hang too, on a worker, and must not hide where the commit hangs.
size_t rank(char hung_on) { return std::string_view("-wal").find(hung_on); }

void hang_while(Mode mode) {
  if (control().mode == mode) {
    char known = control().hung_on;
    while (rank(this_thread) > rank(known))
      if (control().hung_on.compare_exchange_weak(known, this_thread)) break;
  }
  while (control().mode == mode) ::usleep(1'000);
}

// Takes as long as the disk would. False if the write then fails.
bool wait_for_disk(int fd) {
  if (control().mode == kUnaligned && (::fcntl(fd, F_GETFL) & O_DIRECT) != 0) {
    if (this_thread == 'a') control().hung_on = 'a';
    errno = EINVAL;
    return false;
  }
  thread_local std::minstd_rand random(::gettid());
  if (control().mode == kStalling && random() % 40 == 0) ::usleep(2'000 + random() % 48'000);
  if (control().mode == kSteady) ::usleep(1'000);
  if (control().mode == kCrawling) ::sleep(2);
  hang_while(kHung);
  if (control().mode != kFailing) return true;
  errno = EIO;
  return false;
}

template <class Function>
Function* next(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

void wait_for_file_system() { hang_while(kBlocking); }

bool wait_for_device(int fd) {
  this_thread = 'a';
  return wait_for_disk(fd);
}

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  static const auto real = next<decltype(pwrite)>("pwrite");
  return wait_for_disk(fd) ? real(fd, bytes, size, offset) : -1;
}

extern "C" int fsync(int fd) {
  static const auto real = next<int(int)>("fsync");
  hang_while(kNoSync);
  if (::gettid() != ::getpid()) hang_while(kNoOtherSync);
  return real(fd);
}

extern "C" int accept4(int fd, sockaddr* address, socklen_t* size, int flags) {
  static const auto real = next<decltype(accept4)>("accept4");
  this_thread = 'l';
  return real(fd, address, size, flags);
}

#include "command/output.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>

#include "client/env.h"

namespace toruscast::cli {
namespace {

// It returns less than `size` only at an error, which stdio then records in the stream.
template <int kDescriptor>
ssize_t write_when_ready(void* /*cookie*/, const char* bytes, size_t size) {
  size_t done = 0;
  while (done < size) {
    const ssize_t count = ::write(kDescriptor, bytes + done, size - done);
    if (count >= 0) {
      done += count;
    } else if (errno == EAGAIN) {
      pollfd writable{.fd = kDescriptor, .events = POLLOUT};
      ::poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      break;
    }
  }
  return static_cast<ssize_t>(done);
}

template <int kDescriptor>
std::FILE* open_waiting_stream(int buffering) {
  std::FILE* stream = ::fopencookie(nullptr, "w", {.write = write_when_ready<kDescriptor>});
  INVARIANT(stream != nullptr);
  std::setvbuf(stream, nullptr, buffering, BUFSIZ);
  return stream;
}

}  // namespace

void make_output_wait_for_its_reader() {
  stdout = open_waiting_stream<STDOUT_FILENO>(::isatty(STDOUT_FILENO) != 0 ? _IOLBF : _IOFBF);
  stderr = open_waiting_stream<STDERR_FILENO>(_IONBF);
}

void print_line(std::string_view line) {
  std::fwrite(line.data(), 1, line.size(), stdout);
  std::fputc('\n', stdout);
}

Result<> flush_output() {
  if (std::fflush(stdout) == 0 && !std::ferror(stdout)) return {};
  return fail("cannot write to standard output: {}", std::strerror(errno));
}

void warn(std::string_view sentence) {
  client::env().write_error(fmt::format("toruscast: {}\n", sentence));
}

std::string printable(std::string_view text) {
  std::string safe;
  for (const unsigned char c : text) {
    safe += c >= ' ' && c <= '~' ? std::string(1, c) : fmt::format("\\x{:02x}", c);
  }
  return safe;
}

}  // namespace toruscast::cli

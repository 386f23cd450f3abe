#include "cli/output.h"

#include <cerrno>
#include <cstring>

namespace toruscast::cli {

void print_line(std::string_view line) {
  std::fwrite(line.data(), 1, line.size(), stdout);
  std::fputc('\n', stdout);
}

Result<> flush_output() {
  if (std::fflush(stdout) == 0 && !std::ferror(stdout)) return {};
  return fail("cannot write to standard output: {}", std::strerror(errno));
}

void warn(std::string_view sentence) {
  std::fflush(stdout);
  std::fputs(fmt::format("toruscast: {}\n", sentence).c_str(), stderr);
}

std::string printable(std::string_view text) {
  std::string safe;
  for (const unsigned char c : text) {
    safe += c >= ' ' && c <= '~' ? std::string(1, c) : fmt::format("\\x{:02x}", c);
  }
  return safe;
}

}  // namespace toruscast::cli

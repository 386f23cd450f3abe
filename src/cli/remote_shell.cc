#include "cli/remote_shell.h"

#include <array>
#include <cstdio>
#include <cstring>
#include <memory>

#include "command/output.h"

namespace toruscast::cli {
namespace {

using ShellOutput = std::unique_ptr<FILE, int (*)(FILE*)>;

std::string quote_for_shell(std::string_view word) {
  std::string quoted = "'";
  for (const char c : word) quoted += c == '\'' ? std::string("'\\''") : std::string(1, c);
  return quoted + "'";
}

RemoteOutcome finish(ShellOutput pipe) {
  RemoteOutcome outcome{.last_line = "no answer"};
  for (std::array<char, 1024> buffer; std::fgets(buffer.data(), buffer.size(), pipe.get());) {
    const std::string_view line(buffer.data(), std::strcspn(buffer.data(), "\r\n"));
    if (!line.empty()) outcome.last_line = printable(line);
  }
  outcome.succeeded = ::pclose(pipe.release()) == 0;
  return outcome;
}

}  // namespace

Result<std::vector<RemoteOutcome>> run_on_hosts(const std::string& remote_shell,
                                                const std::vector<std::string>& hosts,
                                                const std::vector<std::string>& command,
                                                std::chrono::seconds limit) {
  std::string command_line;
  for (const std::string& word : command) command_line += quote_for_shell(word) + " ";
  std::vector<ShellOutput> pipes;
  for (const std::string& host : hosts) {
    const std::string line =
        fmt::format("exec </dev/null 2>&1; timeout --kill-after=1 {} {} {} {}", limit.count(),
                    remote_shell, quote_for_shell(host), quote_for_shell(command_line));
    if (!pipes.emplace_back(::popen(line.c_str(), "re"), ::pclose))
      return fail("cannot run {}: {}", remote_shell, std::strerror(errno));
  }
  std::vector<RemoteOutcome> outcomes;
  outcomes.reserve(pipes.size());
  for (ShellOutput& pipe : pipes) outcomes.push_back(finish(std::move(pipe)));
  return outcomes;
}

}  // namespace toruscast::cli

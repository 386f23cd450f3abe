#include "lab/run/host_meter.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "base/bytes.h"
#include "lab/host/resources.h"

namespace toruscast::lab {
namespace {

// The kernel's running totals. One that it does not keep stays 0.
using Counters = std::map<std::string, double>;

// The numbers from `line` on, as far as they go, and then zeros.
std::vector<double> numbers_in(const std::string& line) {
  std::istringstream words(line);
  std::vector<double> numbers{std::istream_iterator<double>(words), {}};
  numbers.resize(16);
  return numbers;
}

// Idle time is exact on a tickless kernel, while the busy columns are sampled.
void read_processors(Counters& counters) {
  const auto ticks = numbers_in(read_file("/proc/stat").value_or("cpu").substr(3));
  counters["idle_s"] = (ticks[3] + ticks[4]) / ::sysconf(_SC_CLK_TCK);
  counters["stolen_s"] = ticks[7] / ::sysconf(_SC_CLK_TCK);
  counters["lab_s"] = to_seconds(cpu_time(::getpid()).value_or(0s));
}

void read_interfaces(Counters& counters) {
  std::istringstream lines(read_file("/proc/net/dev").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    const size_t colon = line.find(':');
    if (colon == line.npos || line.substr(0, colon).ends_with(" lo")) continue;
    counters["sent " + line.substr(0, colon)] = numbers_in(line.substr(colon + 1))[8];
  }
}

void read_disk(const Path& disk, Counters& counters) {
  struct stat file {};
  ::stat(disk.c_str(), &file);
  const Path device = fmt::format("/sys/dev/block/{}:{}", major(file.st_dev), minor(file.st_dev));
  const auto columns = numbers_in(read_file(device / "stat").value_or(""));
  counters["writes"] = columns[4];
  counters["written"] = columns[6] * 512;
  counters["writing_ms"] = columns[7];
}

Counters read_counters(const Path& disk) {
  Counters counters;
  read_processors(counters);
  read_interfaces(counters);
  read_disk(disk, counters);
  return counters;
}

std::map<std::string, double> figures_between(Counters first, Counters last, double seconds) {
  const auto rate = [&](const std::string& name) { return (last[name] - first[name]) / seconds; };
  double sent = 0;  // of the busiest interface, because a tunnel's bytes pass through two
  for (const auto& [name, total] : last) {
    if (name.starts_with("sent ")) sent = std::max(sent, rate(name));
  }
  const double cores = ::sysconf(_SC_NPROCESSORS_ONLN);
  return {{"cores", cores},
          {"busy_cores", cores - rate("idle_s")},
          {"stolen_cores", rate("stolen_s")},
          {"lab_cores", rate("lab_s")},
          {"sent_mb_s", sent / 1e6},
          {"disk_mb_s", rate("written") / 1e6},
          {"disk_writes_s", rate("writes")},
          {"disk_write_ms", rate("writing_ms") / std::max(rate("writes"), 1.0)}};
}

}  // namespace

HostMeter::HostMeter(Interval window, const RunClock& clock, Path disk,
                     std::function<uint64_t()> node_rss_bytes) {
  thread_ = std::jthread([=, this, &clock](std::stop_token stop) {
    if (window.from >= window.until || !clock.sleep_until(window.from, stop)) return;
    const RunTime began = clock.now();
    const Counters first = read_counters(disk);
    for (int tenth = 1; tenth <= 10; ++tenth) {
      if (!clock.sleep_until(window.from + (window.until - window.from) * tenth / 10, stop)) return;
      const double seconds = to_seconds(std::max(clock.now() - began, 1us));
      use_.figures = figures_between(first, read_counters(disk), seconds);
      use_.rss_mib.push_back(double(node_rss_bytes()) / MiB);
    }
  });
}

HostUse HostMeter::use() {
  if (thread_.joinable()) thread_.join();
  return use_;
}

}  // namespace toruscast::lab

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

constexpr RunTime kNap = 10ms;

// The kernel's running totals. One that it does not keep stays 0.
using Counters = std::map<std::string, double>;

// The numbers from `line` on, as far as they go, and then zeros.
std::vector<double> numbers_in(const std::string& line) {
  std::istringstream words(line);
  std::vector<double> numbers{std::istream_iterator<double>(words), {}};
  numbers.resize(16);
  return numbers;
}

// The rest of the line after the first `label` in the file.
std::optional<std::string> text_after(std::string_view label, const Path& file) {
  const std::string text = read_file(file).value_or("");
  const size_t found = text.find(label);
  if (found == text.npos) return std::nullopt;
  const size_t from = found + label.size();
  return text.substr(from, text.find('\n', from) - from);
}

// Idle time is exact on a tickless kernel, while the busy columns are sampled.
void read_processors(Counters& counters) {
  const auto ticks = numbers_in(read_file("/proc/stat").value_or("cpu").substr(3));
  counters["idle_s"] = (ticks[3] + ticks[4]) / ::sysconf(_SC_CLK_TCK);
  counters["user_s"] = (ticks[0] + ticks[1]) / ::sysconf(_SC_CLK_TCK);
  counters["kernel_s"] = ticks[2] / ::sysconf(_SC_CLK_TCK);
  counters["interrupt_s"] = (ticks[5] + ticks[6]) / ::sysconf(_SC_CLK_TCK);
  counters["stolen_s"] = ticks[7] / ::sysconf(_SC_CLK_TCK);
  counters["lab_s"] = to_seconds(cpu_time(::getpid()).value_or(0s));
  if (const auto micros = text_after("total=", "/proc/pressure/cpu")) {
    counters["pressure_s"] = numbers_in(*micros)[0] / 1e6;
  }
}

void read_network(Counters& counters) {
  const std::string protocols = read_file("/proc/net/snmp").value_or("");
  if (const size_t tcp = protocols.rfind("Tcp:"); tcp != protocols.npos) {
    counters["resent"] = numbers_in(protocols.substr(tcp + 4))[11];
  }
  std::istringstream lines(read_file("/proc/net/dev").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    const size_t colon = line.find(':');
    if (colon == line.npos || line.substr(0, colon).ends_with(" lo")) continue;
    const std::vector<double> columns = numbers_in(line.substr(colon + 1));
    counters["received " + line.substr(0, colon)] = columns[0];
    counters["sent " + line.substr(0, colon)] = columns[8];
  }
}

std::vector<double> disk_columns(const Path& disk) {
  struct stat file {};
  ::stat(disk.c_str(), &file);
  const Path device = fmt::format("/sys/dev/block/{}:{}", major(file.st_dev), minor(file.st_dev));
  return numbers_in(read_file(device / "stat").value_or(""));
}

// How long the disk has had writes in hand and finished none, which no average shows.
struct StallWatch {
  void look(const std::vector<double>& columns, RunTime now) {
    if (std::exchange(writes, columns[4]) != columns[4] || columns[8] == 0) last_moved = now;
    longest = std::max(longest, now - last_moved);
  }

  double writes = -1;
  RunTime last_moved{};
  RunTime longest{};
};

void read_disk(const Path& disk, Counters& counters) {
  const std::vector<double> columns = disk_columns(disk);
  counters["read"] = columns[2] * 512;
  counters["discarded"] = columns[13] * 512;
  counters["flushes"] = columns[15];
  counters["writes"] = columns[4];
  counters["written"] = columns[6] * 512;
  counters["writing_ms"] = columns[7];
}

Counters read_counters(const Path& disk) {
  Counters counters;
  read_processors(counters);
  read_network(counters);
  read_disk(disk, counters);
  return counters;
}

std::map<std::string, double> figures_between(Counters first, Counters last, double seconds) {
  const auto rate = [&](const std::string& name) { return (last[name] - first[name]) / seconds; };
  // Not the sum of the interfaces, because a tunnel's bytes pass through two.
  const auto busiest = [&](std::string_view direction) {
    double most = 0;
    for (const auto& [name, total] : last) {
      if (name.starts_with(direction)) most = std::max(most, rate(name));
    }
    return most;
  };
  const double cores = ::sysconf(_SC_NPROCESSORS_ONLN);
  std::map<std::string, double> figures = {
      {"cores", cores},
      {"busy_cores", cores - rate("idle_s")},
      {"stolen_cores", rate("stolen_s")},
      {"user_cores", rate("user_s")},
      {"kernel_cores", rate("kernel_s")},
      {"interrupt_cores", rate("interrupt_s")},
      {"lab_cores", rate("lab_s")},
      {"sent_mb_s", busiest("sent ") / 1e6},
      {"received_mb_s", busiest("received ") / 1e6},
      {"tcp_resent_s", rate("resent")},
      {"disk_mb_s", rate("written") / 1e6},
      {"disk_read_mb_s", rate("read") / 1e6},
      {"disk_discard_mb_s", rate("discarded") / 1e6},
      {"disk_flushes_s", rate("flushes")},
      {"disk_writes_s", rate("writes")},
      {"disk_write_ms", rate("writing_ms") / std::max(rate("writes"), 1.0)}};
  if (last.contains("pressure_s")) figures["cpu_pressure"] = rate("pressure_s");
  return figures;
}

}  // namespace

HostMeter::HostMeter(Interval window, const RunClock& clock, Path disk,
                     std::function<uint64_t()> node_rss_bytes,
                     std::function<Duration()> mean_run_queue_time) {
  use_.processor = text_after("model name\t: ", "/proc/cpuinfo").value_or("");
  thread_ = std::jthread([=, this, &clock](std::stop_token stop) {
    if (window.from >= window.until || !clock.sleep_until(window.from, stop)) return;
    const RunTime began = clock.now();
    const Counters first = read_counters(disk);
    const Duration queued = mean_run_queue_time ? mean_run_queue_time() : 0s;
    StallWatch stalls;
    for (int tenth = 1; tenth <= 10; ++tenth) {
      while (clock.now() < window.from + (window.until - window.from) * tenth / 10) {
        if (!clock.sleep_until(clock.now() + kNap, stop)) return;
        stalls.look(disk_columns(disk), clock.now());
      }
      const double seconds = to_seconds(std::max(clock.now() - began, 1us));
      use_.figures = figures_between(first, read_counters(disk), seconds);
      use_.figures["disk_stall_ms"] = 1e3 * to_seconds(stalls.longest);
      if (mean_run_queue_time)
        use_.figures["node_queued_share"] =
            to_seconds(std::max<Duration>(mean_run_queue_time() - queued, 0s)) / seconds;
      use_.rss_mib.push_back(double(node_rss_bytes()) / MiB);
    }
  });
}

HostUse HostMeter::use() {
  if (thread_.joinable()) thread_.join();
  return use_;
}

}  // namespace toruscast::lab

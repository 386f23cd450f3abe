#include "lab/run/work_meter.h"

#include <sys/inotify.h>

#include <cstring>

#include "lab/cluster/status.h"
#include "lab/readers/readers.h"

namespace toruscast::lab {
namespace {

constexpr uint32_t kMeterOneIn = 8;

// Counts the files that are made in some folders. The kernel keeps only so many events, so it must
// be asked often.
class NewFiles {
 public:
  bool watch(const Path& folder) {
    return ::inotify_add_watch(events_.get(), folder.c_str(), IN_CREATE | IN_MOVED_FROM) >= 0;
  }

  uint64_t count() {
    std::array<char, 16 * KiB> buffer;
    for (ssize_t size; (size = ::read(events_.get(), buffer.data(), buffer.size())) > 0;) {
      inotify_event event;
      for (ssize_t at = 0; at < size; at += sizeof event + event.len) {
        std::memcpy(&event, &buffer.at(at), sizeof event);
        count_ += (event.mask & IN_CREATE) != 0;
      }
    }
    return count_;
  }

 private:
  // Renames are watched too, since the kernel merges like events that follow each other.
  Fd events_{::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  uint64_t count_ = 0;
};

}  // namespace

WorkMeter::WorkMeter(const Scenario& scenario, const Cluster& cluster, RunTime from,
                     const RunClock& clock)
    : folder_(cluster.folder()), clock_(clock) {
  if (!scenario.tables || from >= scenario.duration) return;
  thread_ = std::jthread([this, nodes = one_in(kMeterOneIn, unstruck_nodes(scenario, cluster), 0.5),
                          window = Interval{from, scenario.duration}](std::stop_token stop) {
    measure(nodes, window, stop);
  });
}

void WorkMeter::measure(const std::vector<NodeId>& nodes, Interval window, std::stop_token stop) {
  if (nodes.empty() || !clock_.sleep_until(window.from, stop)) return;
  NewFiles files;
  const bool sees_files =
      std::ranges::all_of(nodes, [&](NodeId node) { return files.watch(folder_.data(node)); });
  const RunTime began = clock_.now();
  std::map<NodeId, std::pair<RunTime, NodeStatus>> firsts;
  for (NodeId node : nodes) {
    if (const Result<NodeStatus> status = ask_status(folder_.socket(node), 2s))
      firsts[node] = {clock_.now(), *status};
  }
  while (clock_.now() < window.until) {
    if (!clock_.sleep_until(std::min(clock_.now() + 100ms, window.until), stop)) return;
    files.count();
  }
  if (sees_files)
    figures_[figure_name("files_made")] =
        files.count() / to_seconds(clock_.now() - began) / nodes.size();

  std::map<std::string_view, double> sums;
  double node_seconds = 0;
  for (const auto& [node, first] : firsts) {
    const auto& [at, was] = first;
    const Result<NodeStatus> is = ask_status(folder_.socket(node), 2s);
    if (!is) continue;
    node_seconds += to_seconds(clock_.now() - at);
    sums["statements_checked"] += is->statements_checked - was.statements_checked;
    sums["signature_checks"] += is->signature_checks - was.signature_checks;
    sums["spare_copies"] += is->spare_copies - was.spare_copies;
  }
  for (const auto& [name, sum] : sums) figures_[figure_name(name)] = sum / node_seconds;
}

std::map<std::string, double> WorkMeter::figures() {
  if (thread_.joinable()) thread_.join();
  return figures_;
}

}  // namespace toruscast::lab

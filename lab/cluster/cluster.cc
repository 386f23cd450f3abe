#include "lab/cluster/cluster.h"

#include <csignal>

#include "lab/cluster/status.h"
#include "lab/host/parallel.h"

namespace toruscast::lab {
namespace {

Time now() { return std::chrono::steady_clock::now(); }

// Those that are still alive at the deadline.
std::vector<pid_t> await_end(std::vector<pid_t> pids, Time deadline) {
  for (;; std::this_thread::sleep_for(10ms)) {
    std::erase_if(pids, [](pid_t pid) { return !is_alive(pid); });
    if (pids.empty() || now() > deadline) return pids;
  }
}

std::string last_line(const Path& file) {
  std::string text = read_file(file).value_or("");
  while (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

Needs needs_of_nodes(size_t nodes) {
  return {.descriptors = 256,
          .threads = 4 * nodes,
          .memory_bytes = 8 * MiB * nodes,
          .disk_bytes = 2 * MiB * nodes};
}

Result<> stop_processes(const std::vector<pid_t>& pids) {
  for (pid_t pid : pids) {
    ::kill(pid, SIGTERM);
    ::kill(pid, SIGCONT);
  }
  std::vector<pid_t> lingering = await_end(pids, now() + 10s);
  for (pid_t pid : lingering) ::kill(pid, SIGKILL);
  lingering = await_end(lingering, now() + 30s);
  if (!lingering.empty()) return fail("cannot stop process {}", fmt::join(lingering, ", "));
  return {};
}

Cluster::Cluster(Folder folder, std::vector<NodeId> nodes, Lifetime lifetime,
                 std::string before_start)
    : folder_(std::move(folder)),
      nodes_(std::move(nodes)),
      lifetime_(lifetime),
      before_start_(std::move(before_start)) {
  for (NodeId node : nodes_) processes_[node];
}

Cluster::~Cluster() {
  for (NodeId node : nodes_) signal(node, SIGKILL);
  for (NodeId node : nodes_) kill(node);
}

void Cluster::make_rogue(NodeId node, const Path& plan) { processes_.at(node).rogue_plan = plan; }

Result<> Cluster::bring_up(Until until) {
  // Each is held until the last has been started. Otherwise thousands that wait for their
  // neighbours would take the cores from the one thread that starts those.
  for (NodeId node : nodes_) {
    if (folder_.running(node)) continue;
    TRY(start(node));
    signal(node, SIGSTOP);
  }
  for (NodeId node : nodes_) signal(node, SIGCONT);
  // Generous, because the nodes may first write gigabytes of spare segments to one disk.
  const Time deadline = now() + 180s;
  return in_parallel(nodes_.size(), [&](size_t i) { return await(nodes_[i], until, deadline); });
}

Result<> Cluster::await(NodeId node, Until until, Time deadline) {
  for (int round = 1;; ++round, std::this_thread::sleep_for(50ms)) {
    const Result<NodeStatus> status = ask_status(folder_.socket(node), 5s);
    if (status && until == Until::kAnswering) return {};
    if (status && status->ready() && status->links_down.empty()) return {};
    if (round % 20 != 0) continue;  // looking for a crash asks after every node
    if (const std::vector<std::string> crashed = crashes(); !crashed.empty()) {
      return fail("{}", crashed.front());
    }
    if (now() < deadline) continue;
    if (!status) return fail("node {} does not answer: {}", node, status.error());
    return fail("node {} is still {} with {} links down ({}); see {}", node, status->state,
                status->links_down.size(), status->reason, folder_.output(node).string());
  }
}

Result<> Cluster::stop_all() {
  crashes();
  std::vector<pid_t> awake;
  for (NodeId node : nodes_) {
    // Waking a paused node to stop it would let it write what it had missed.
    can_answer(node) ? awake.push_back(pid(node)) : kill(node);
  }
  const Result<> stopped = stop_processes(awake);
  for (pid_t child : awake) reap(child);
  release();
  return stopped;
}

void Cluster::release() {
  for (auto& [node, process] : processes_) {
    std::lock_guard lock(process.mutex);
    process.pid = 0;
  }
}

Result<> Cluster::start(NodeId node) {
  Process& process = processes_.at(node);
  std::lock_guard lock(process.mutex);
  if (process.pid != 0) return {};
  std::vector<std::string> command = {this_program().parent_path() / "toruscastd"};
  if (!process.rogue_plan.empty() || process.is_flooder) command = {this_program(), "rogue"};
  if (!process.rogue_plan.empty()) command.insert(command.end(), {"--plan", process.rogue_plan});
  if (process.is_flooder) command.push_back("--ignore-own-rate");
  command.insert(command.end(), {"--config", folder_.config(node)});
  if (!before_start_.empty()) {
    command.insert(command.begin(),
                   {"/bin/sh", "-c", before_start_ + "\nexec \"$@\"", std::to_string(node.value)});
  }
  const Result<pid_t> child = spawn(command, folder_.output(node), lifetime_);
  TRY(child);
  process.pid = *child;
  process.paused = false;
  return {};
}

void Cluster::kill(NodeId node) {
  Process& process = processes_.at(node);
  std::unique_lock lock(process.mutex);
  notice_crash(node, process);
  const pid_t child = std::exchange(process.pid, 0);
  lock.unlock();
  if (child != 0) kill_child(child);
}

void Cluster::pause(NodeId node) {
  Process& process = processes_.at(node);
  std::lock_guard lock(process.mutex);
  if (process.pid != 0 && !std::exchange(process.paused, true)) pause_child(process.pid);
}

void Cluster::resume(NodeId node) {
  Process& process = processes_.at(node);
  std::lock_guard lock(process.mutex);
  if (process.pid != 0 && std::exchange(process.paused, false)) ::kill(process.pid, SIGCONT);
}

void Cluster::signal(NodeId node, int signal) {
  const Process& process = processes_.at(node);
  std::lock_guard lock(process.mutex);
  if (process.pid != 0) ::kill(process.pid, signal);
}

pid_t Cluster::pid(NodeId node) const {
  const Process& process = processes_.at(node);
  std::lock_guard lock(process.mutex);
  return process.pid;
}

bool Cluster::can_answer(NodeId node) const {
  const Process& process = processes_.at(node);
  std::lock_guard lock(process.mutex);
  return process.pid != 0 && !process.paused;
}

void Cluster::notice_crash(NodeId node, Process& process) {
  if (process.pid == 0) return;
  if (const std::optional<std::string> ending = reap(process.pid)) {
    process.pid = 0;
    process.crash = fmt::format("node {} {}: {}", node, *ending, last_line(folder_.output(node)));
  }
}

std::vector<std::string> Cluster::crashes() {
  std::vector<std::string> sentences;
  for (auto& [node, process] : processes_) {
    std::lock_guard lock(process.mutex);
    notice_crash(node, process);
    if (!process.crash.empty()) sentences.push_back(process.crash);
  }
  return sentences;
}

}  // namespace toruscast::lab

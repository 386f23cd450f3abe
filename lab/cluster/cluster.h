// The processes of the nodes that live on this machine.
#pragma once

#include <map>
#include <mutex>

#include "lab/cluster/folder.h"
#include "lab/host/process.h"
#include "lab/host/resources.h"

namespace toruscast::lab {

// What so many idle nodes with empty logs take.
Needs needs_of_nodes(size_t nodes);

// Asks these processes to end, wakes those that are paused, and kills those that linger.
Result<> stop_processes(const std::vector<pid_t>& pids);

// Safe to use from several threads.
class Cluster {
 public:
  // `before_start` is a shell command, which runs in each process that is about to become a node.
  Cluster(Folder folder, std::vector<NodeId> nodes, Lifetime lifetime,
          std::string before_start = "");
  // Kills the nodes that it started and that still run, unless they were released.
  ~Cluster();

  const Folder& folder() const { return folder_; }
  const std::vector<NodeId>& nodes() const { return nodes_; }

  // From its next start on, the node is a rogue that follows this plan.
  void make_rogue(NodeId node, const Path& plan);
  // From its next start on, the controller ignores the rate that the manifest gives it.
  void make_flooder(NodeId node) { processes_.at(node).is_flooder = true; }

  // Starts the nodes that do not run yet, and waits until all are ready with every link up, or only
  // until they answer.
  enum class Until { kReady, kAnswering };
  Result<> bring_up(Until until = Until::kReady);
  Result<> stop_all();
  void release();

  Result<> start(NodeId node);
  void kill(NodeId node);
  void pause(NodeId node);
  void resume(NodeId node);
  void signal(NodeId node, int signal);

  pid_t pid(NodeId node) const;  // 0 unless it was started here and has not ended
  bool can_answer(NodeId node) const;
  // A sentence for each node that has ended without being told to.
  std::vector<std::string> crashes();

 private:
  struct Process {
    mutable std::mutex mutex;
    pid_t pid = 0;
    bool paused = false;
    Path rogue_plan;
    bool is_flooder = false;
    std::string crash;
  };

  void notice_crash(NodeId node, Process& process);
  Result<> await(NodeId node, Until until, Time deadline);

  Folder folder_;
  std::vector<NodeId> nodes_;
  Lifetime lifetime_;
  std::string before_start_;
  std::map<NodeId, Process> processes_;
};

}  // namespace toruscast::lab

// What `status` and `check` say of the sentinels.
#pragma once

#include "command/node_status.h"

namespace toruscast::cli {

class QuorumStatus {
 public:
  // The node must outlive it.
  explicit QuorumStatus(const NodeStatus& node);

  bool is_lost() const { return working_ < needed_; }
  bool works(NodeId sentinel) const;
  // As many failures as the fault budget allows would lose it.
  bool is_thin() const;
  bool is_forced() const { return forced_; }
  // "12 of 16 sentinels work, and a quorum is 11; unheard: cn[03,17,22], behind: cn40"
  std::string summary() const;
  // The same, with what follows from it and what to do.
  std::string advice() const;
  // A sentence, if more sentinels than may lie have chosen a change that is not in force.
  std::string unfinished_change() const;

 private:
  const NodeStatus& node_;
  size_t count_ = 0;
  size_t needed_ = 0;
  size_t working_ = 0;
  size_t choosing_ = 0;
  bool forced_ = false;
  std::map<std::string, std::vector<NodeId>> others_;  // by state
};

}  // namespace toruscast::cli

// Slurm's hostlists, such as "rack[1-2]n[01-16],login", and the same ranges over node ids.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace toruscast {

// In the order written; of two brackets the right one runs fastest. At most kMaxNodes names.
Result<std::vector<std::string>> expand_hostlist(std::string_view hostlist);
// Keeps the order, so expanding it gives `names` again.
std::string fold_hostlist(const std::vector<std::string>& names);

// What a cluster's nodes are called: their host names if it has any, and else their ids.
class Hosts {
 public:
  // `hostlist` names every node once, in the order of their ids, or is empty.
  static Result<Hosts> parse(std::string_view hostlist, uint32_t nodes);

  // Host names, ids or both: "cn[01-04]", "0-3,7", "[0-3,7]". Sorted, and each node once.
  Result<std::vector<NodeId>> resolve(std::string_view hostlist) const;
  std::string name(NodeId node) const;
  // Ids come in brackets, so that "[7]" is never taken for a count.
  std::string fold(const std::vector<NodeId>& nodes) const;

 private:
  uint32_t nodes_ = 0;
  std::vector<std::string> names_;
};

}  // namespace toruscast

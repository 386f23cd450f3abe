// Slurm's hostlists, such as "rack[1-2]n[01-16],login", and the same ranges over node ids.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace toruscast {

// In Slurm's order: the last bracket runs fastest, then the first, then the second, and so on.
// Commas or white space separate the items. At most kMaxNodes names.
Result<std::vector<std::string>> expand_hostlist(std::string_view hostlist);
// The same, but the items may also have the colons of IPv6 addresses.
Result<std::vector<std::string>> expand_addresses(std::string_view list);
// Keeps the order, so expanding it gives `names` again. No item has more than two brackets.
std::string fold_hostlist(const std::vector<std::string>& names);

// With three brackets, Slurm's order is not the ascending one that a reader expects, and that
// earlier releases used. Here is each of the two, as a hostlist that leaves no such doubt.
struct BothOrders {
  std::string slurm;
  std::string ascending;
};
// Nothing if they are the same, or if the hostlist cannot be read.
std::optional<BothOrders> both_orders(std::string_view hostlist);

// What a cluster's nodes are called: their host names if it has any, and else their ids.
class Hosts {
 public:
  // `hostlist` names every node once, in the order of their ids, or is empty.
  static Result<Hosts> parse(std::string_view hostlist, uint32_t nodes);

  // Host names or ids, but not both: "cn[01-04]", "0-3,7", "[0-3,7]". Sorted, and each node once.
  Result<std::vector<NodeId>> resolve(std::string_view hostlist) const;
  std::string name(NodeId node) const;
  // Ids come in brackets, so that "[7]" is never taken for a count.
  std::string fold(const std::vector<NodeId>& nodes) const;

 private:
  uint32_t nodes_ = 0;
  std::vector<std::string> names_;
  std::unordered_map<std::string, uint32_t> ids_;  // by name
};

}  // namespace toruscast

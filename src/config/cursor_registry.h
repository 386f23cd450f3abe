// Which cursors of `toruscast apply` have been in use on this node.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "base/ids.h"
#include "base/result.h"
#include "wire/hash.h"

namespace toruscast {

// An `apply` that finds no cursor file is either new, and then all the orders in the log are due to
// it, or it has lost the file, and then they may have run. The registry tells the two apart. It is
// a file in the data folder that only a node's first boot creates. So a node that has been reimaged
// has none, whether its cursors were on the same disk or not, and then no cursor counts as new.
class CursorRegistry {
 public:
  // For a node that has never run. In a later epoch than the first it does nothing: the node joins
  // a cluster whose old orders were never meant for it.
  static Result<> create(const std::filesystem::path& data_dir, NodeId self, uint64_t epoch);

  // A file that is damaged, or is of another node or epoch, counts as missing.
  CursorRegistry(const std::filesystem::path& data_dir, NodeId self, uint64_t epoch);

  // Records the name, without waiting for the disk. True only if it is sure to be new. It is not
  // recorded if that would leave fewer than `reserved` places, which are for more trusted users.
  bool add(const Digest& name, size_t reserved);

 private:
  std::filesystem::path file_;
  std::optional<std::set<std::string>> names_;  // in hex; nothing if there is no sound file
};

}  // namespace toruscast

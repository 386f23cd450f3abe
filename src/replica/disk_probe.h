// A chore that rewrites one block of a file of its own. A node with nothing to log would otherwise
// not know that its disk hangs, until the day that a message needs it.
#pragma once

#include "log/block_buffer.h"
#include "log/log.h"

namespace toruscast {

class DiskProbe final : public Commit {
 public:
  explicit DiskProbe(Disk& disk) : disk_(disk) {}

  // Only whether it returns matters. A disk that is full or failing shows at the next commit, and
  // until then the node can still serve what it has.
  Result<> run() override {
    const std::string name = "probe";
    BlockBuffer buffer;
    const std::span<uint8_t> block = buffer.take(kBlockBytes);
    std::ranges::fill(block, 0);
    auto file = disk_.open(name);
    if (!file) file = disk_.create(name);
    if (file && (*file)->write(0, block)) std::ignore = (*file)->sync();
    return {};
  }

 private:
  Disk& disk_;
};

// A chore that asks for the free room. On a file server even that may wait.
class DiskMeasurement final : public Commit {
 public:
  explicit DiskMeasurement(Disk& disk) : disk_(disk) {}

  Result<> run() override {
    free_bytes_ = disk_.free_bytes();
    return {};
  }
  std::optional<uint64_t> free_bytes() const { return free_bytes_; }

 private:
  Disk& disk_;
  std::optional<uint64_t> free_bytes_;
};

}  // namespace toruscast

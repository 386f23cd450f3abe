#include "lab/faults/disk_damage.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "base/fd.h"
#include "log/disk.h"

namespace toruscast::lab {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRottenBlocks = 8;

struct Spot {
  Path file;
  off_t offset;
};

// One byte in each block that has been written. Zeros are most likely spare room or padding, where
// a flip would test nothing.
void find_spots(const Path& file, std::mt19937_64& random, std::vector<Spot>& spots) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<uint8_t, kBlockBytes> block;
  ssize_t size = 0;
  for (off_t at = 0; (size = ::pread(fd.get(), block.data(), block.size(), at)) > 0; at += size) {
    const size_t chosen = random() % size;
    if (block[chosen] != 0) spots.push_back({file, at + off_t(chosen)});
  }
}

Result<> flip_bit(const Spot& spot, unsigned bit) {
  const Fd fd(::open(spot.file.c_str(), O_RDWR | O_CLOEXEC));
  uint8_t byte = 0;
  const bool read = ::pread(fd.get(), &byte, 1, spot.offset) == 1;
  byte ^= 1 << bit;
  if (!read || ::pwrite(fd.get(), &byte, 1, spot.offset) != 1 || ::fdatasync(fd.get()) != 0) {
    return fail("cannot damage {}: {}", spot.file.string(), std::strerror(errno));
  }
  return {};
}

}  // namespace

Result<> copy_data(const Path& from, const Path& to) {
  TRY(remove_tree(to));
  std::error_code error;
  if (fs::exists(from, error)) fs::copy(from, to, fs::copy_options::recursive, error);
  if (error) return fail("cannot copy {}: {}", from.string(), error.message());
  return {};
}

Result<size_t> rot_data(const Path& data) {
  std::mt19937_64 random(std::random_device{}());
  std::vector<Spot> spots;
  std::error_code wiped;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(data, wiped)) {
    if (file.is_regular_file()) find_spots(file.path(), random, spots);
  }
  std::ranges::shuffle(spots, random);
  spots.resize(std::min(spots.size(), kRottenBlocks));
  for (const Spot& spot : spots) TRY(flip_bit(spot, random() % 8));
  return spots.size();
}

}  // namespace toruscast::lab

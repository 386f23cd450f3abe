#pragma once

#include <gtest/gtest.h>

#include "lab/disk/sim_disk.h"

namespace toruscast::lab {

// Flips a bit wherever the disk holds this entry.
inline void rot_entry(SimDisk& disk, ByteSpan entry) {
  const std::vector<std::string> names = *disk.list();
  for (const std::string& name : names) {
    const std::shared_ptr<File> file = *disk.open(name);
    Bytes bytes(*file->size());
    ASSERT_TRUE(file->read(0, bytes));
    for (size_t at = 0; (at = as_text(bytes).find(as_text(entry), at)) != std::string::npos; ++at) {
      disk.flip_bit(name, 8 * at);
    }
  }
}

}  // namespace toruscast::lab

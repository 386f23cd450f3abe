// Small files in the data directory that are replaced whole, and carry a checksum.
#pragma once

#include "base/limits.h"
#include "log/disk.h"

namespace toruscast::reconfig {

// A crash leaves either the old file or the new one. The new one is durable once the directory has
// been synced.
Result<> write_checked_file(Disk& disk, const std::string& name, ByteSpan content);
// Nothing if the file is missing, unreadable or damaged.
std::optional<Bytes> read_checked_file(Disk& disk, const std::string& name,
                                       uint64_t max_bytes = 2 * kMaxFrameBytes);

}  // namespace toruscast::reconfig

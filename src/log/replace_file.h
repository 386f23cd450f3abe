// The one way to replace a file in the data folder: write a draft, sync it, and rename it. A crash
// leaves the old file or the new one. config/files.h does the same for files outside that folder.
#pragma once

#include <functional>

#include "log/disk.h"

namespace toruscast {

// Writes the bytes, and zeros to the end of their last block, and syncs the file.
Result<> write_synced(File& file, uint64_t offset, ByteSpan bytes);

// Writes one piece of a draft. The piece at offset 0 begins it anew. A draft that fails is removed,
// since the disk may be full.
Result<std::shared_ptr<File>> write_draft(Disk& disk, const std::string& draft, uint64_t offset,
                                          ByteSpan bytes);

// Returns the new file. Its name is durable only after the next sync_directory(), so that several
// files can share one.
Result<std::shared_ptr<File>> replace_file(Disk& disk, const std::string& draft,
                                           const std::string& name, ByteSpan bytes);

struct NamedBytes {
  std::string name;
  Bytes bytes;
};
// The same for several files, whose drafts are `draft` with a number. All are on their way before
// the first is synced, so that the file system can put them into one commit of its own. Once
// `is_time_up`, it stops early. Returns how many of the first files it has replaced: at least one.
Result<size_t> replace_files(Disk& disk, const std::string& draft,
                             std::span<const NamedBytes> files,
                             const std::function<bool()>& is_time_up = {});

}  // namespace toruscast

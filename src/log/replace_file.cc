#include "log/replace_file.h"

#include "log/block_buffer.h"

namespace toruscast {

Result<> write_synced(File& file, uint64_t offset, ByteSpan bytes) {
  BlockBuffer buffer;
  const std::span<uint8_t> blocks =
      buffer.take((bytes.size() + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
  copy_bytes(bytes, blocks.data());
  std::ranges::fill(blocks.subspan(bytes.size()), 0);
  TRY(file.write(offset, blocks));
  return file.sync();
}

Result<std::shared_ptr<File>> write_draft(Disk& disk, const std::string& draft, uint64_t offset,
                                          ByteSpan bytes) {
  if (offset == 0) std::ignore = disk.remove(draft);  // A crash may have left one.
  Result<std::shared_ptr<File>> file = offset == 0 ? disk.create(draft) : disk.open(draft);
  const Result<> written =
      file.and_then([&](const auto& opened) { return write_synced(*opened, offset, bytes); });
  if (!written) std::ignore = disk.remove(draft);
  TRY(written);
  return file;
}

Result<std::shared_ptr<File>> replace_file(Disk& disk, const std::string& draft,
                                           const std::string& name, ByteSpan bytes) {
  Result<std::shared_ptr<File>> file = write_draft(disk, draft, 0, bytes);
  TRY(file);
  TRY(disk.rename(draft, name));
  return file;
}

}  // namespace toruscast

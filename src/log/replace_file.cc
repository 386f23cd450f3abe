#include "log/replace_file.h"

#include "log/block_buffer.h"

namespace toruscast {
namespace {

// The bytes, and zeros to the end of their last block.
ByteSpan in_blocks(BlockBuffer& buffer, ByteSpan bytes) {
  if ((reinterpret_cast<uintptr_t>(bytes.data()) | bytes.size()) % kBlockBytes == 0) return bytes;
  const std::span<uint8_t> blocks =
      buffer.take((bytes.size() + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
  copy_bytes(bytes, blocks.data());
  std::ranges::fill(blocks.subspan(bytes.size()), 0);
  return blocks;
}

// Descriptors are scarce, so each file is closed in between. Linux still reports an error of its
// write-back to the first who syncs it.
Result<size_t> write_drafts(Disk& disk, std::span<const std::string> drafts,
                            std::span<const NamedBytes> files,
                            const std::function<bool()>& is_time_up) {
  BlockBuffer buffer;
  const auto may_begin = [&](size_t i) { return i == 0 || !is_time_up || !is_time_up(); };
  size_t written = 0;
  for (; written < files.size() && may_begin(written); ++written) {
    std::ignore = disk.remove(drafts[written]);  // A crash may have left one.
    Result<std::shared_ptr<File>> file = disk.create(drafts[written]);
    TRY(file);
    TRY((*file)->write_cached(0, in_blocks(buffer, files[written].bytes)));
  }
  size_t synced = 0;
  for (; synced < written && may_begin(synced); ++synced) {
    const Result<std::shared_ptr<File>> file = disk.open(drafts[synced]);
    TRY(file);
    TRY((*file)->sync());
    (*file)->evict(0, 0);
  }
  return synced;
}

}  // namespace

Result<> write_synced(File& file, uint64_t offset, ByteSpan bytes) {
  BlockBuffer buffer;
  TRY(file.write(offset, in_blocks(buffer, bytes)));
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

Result<size_t> replace_files(Disk& disk, const std::string& draft,
                             std::span<const NamedBytes> files,
                             const std::function<bool()>& is_time_up) {
  std::vector<std::string> drafts(files.size());
  for (size_t i = 0; i < files.size(); ++i) drafts[i] = fmt::format("{}-{}", draft, i);
  const Result<size_t> written = write_drafts(disk, drafts, files, is_time_up);
  for (size_t i = 0; i < files.size(); ++i) {
    if (i < written.value_or(0)) {
      TRY(disk.rename(drafts[i], files[i].name));
    } else {
      std::ignore = disk.remove(drafts[i]);  // The disk may be full.
    }
  }
  return written;
}

}  // namespace toruscast

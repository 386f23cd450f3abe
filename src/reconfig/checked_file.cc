#include "reconfig/checked_file.h"

#include "log/replace_file.h"
#include "wire/codec.h"
#include "wire/hash.h"

namespace toruscast::reconfig {
namespace {

constexpr uint32_t kFormat = 1;
constexpr char kDraftName[] = "draft-of-manifest";

}  // namespace

// A file is the format's number, the checksum, the content, and zeros to the end of the block.
Result<> write_checked_file(Disk& disk, const std::string& name, ByteSpan content) {
  Bytes bytes;
  Writer{bytes}(kFormat, sha256(content), content);
  TRY(replace_file(disk, kDraftName, name, bytes));
  return {};
}

std::optional<Bytes> read_checked_file(Disk& disk, const std::string& name, uint64_t max_bytes) {
  const auto file = disk.open(name);
  if (!file) return std::nullopt;
  Bytes bytes(std::min((*file)->size().value_or(0), max_bytes));
  bytes.resize((*file)->read(0, bytes).value_or(0));
  uint32_t format = 0;
  Digest checksum{};
  ByteSpan content;
  Reader in(bytes);
  in(format, checksum, content);
  if (!in.ok() || format != kFormat || checksum != sha256(content)) return std::nullopt;
  return Bytes(content.begin(), content.end());
}

}  // namespace toruscast::reconfig

// The format of a pack, which is one file with many values. See docs/reference/log-format.md.
#pragma once

#include <bitset>
#include <optional>

#include "base/ids.h"
#include "log/disk.h"
#include "wire/hash.h"

namespace toruscast::state {

// A saved value is known by its source and its hash.
using ValueLabel = std::pair<Source, Digest>;

constexpr size_t kMaxPackValues = 512;
// A larger value has a file of its own. Packs may always take twice the room of their values, and
// this keeps that within the 68 KiB that each key is allowed.
constexpr size_t kMaxPackedValueBytes = 31 * KiB;
constexpr size_t kPackItemBytes = 4 + sizeof(Digest) + 4;  // what the index has for each value

// A pack's bytes never change. Its name lists the values that have been removed, so a removal is a
// rename: that is atomic, and needs no room on a full disk.
struct PackName {
  uint64_t serial = 0;
  uint64_t checksum = 0;  // of the index
  std::bitset<kMaxPackValues> removed;

  // Nothing if no pack has such a name.
  static std::optional<PackName> parse(const std::string& name);
  std::string to_string() const;
};

// Where a value lies in its pack.
struct PackItem {
  uint32_t offset = 0;
  uint16_t size = 0;
  uint16_t number = 0;

  bool operator==(const PackItem&) const = default;
};
using PackIndex = std::vector<std::pair<ValueLabel, PackItem>>;

// Empty if it is damaged.
Result<PackIndex> read_pack_index(File& file, const PackName& name);
// The caller checks its hash.
Result<Bytes> read_pack_item(File& file, PackItem item);

// Gathers values, and writes them as one pack.
class PackWriter {
 public:
  // The bytes must last until write().
  void add(const ValueLabel& label, ByteSpan value);
  // Syncs the file and then names it. The name is durable after the next sync_directory().
  Result<PackName> write(Disk& disk, const std::string& draft, uint64_t serial);
  // Complete once the pack is written.
  const PackIndex& index() const { return index_; }

 private:
  PackIndex index_;
  std::vector<ByteSpan> values_;
};

}  // namespace toruscast::state

// How a blob is cut into chunks, each of which can be checked without the others.
//
// The table lists the state of SHA-256 between each two chunks of data. So one pass over the bytes
// checks each chunk as it comes, and also proves the SHA-256 of the whole. The table is cut into
// pages, each of which ends in the digest of the next, and those are the blob's first chunks.
#pragma once

#include <functional>
#include <vector>

#include "blobs/tuning.h"

namespace toruscast::blobs {

using ChunkNumber = uint32_t;

struct BlobId {
  Source source;
  BlobRef ref;

  auto fields() { return std::tie(source, ref); }
  auto operator<=>(const BlobId&) const = default;
};

// A blob is stored as two files, so that one of them is exactly the value.
enum class Part { kTable, kData };

struct Extent {
  Part part;
  uint64_t offset;
  size_t size;
};

class Layout {
 public:
  // The size is that of a valid BlobRef.
  explicit Layout(uint64_t size) : size_(size) {}

  uint32_t data_chunks() const { return (size_ + kChunkBytes - 1) / kChunkBytes; }
  uint32_t pages() const;
  uint32_t chunks() const { return pages() + data_chunks(); }
  uint64_t table_bytes() const;
  Extent extent(ChunkNumber chunk) const;

 private:
  uint64_t size_;
};

// SHA-256 over the data, a chunk at a time.
class ChunkHasher {
 public:
  ChunkHasher();
  // Goes on from the state that followed so many bytes.
  ChunkHasher(const Digest& state, uint64_t offset) : state_(state), offset_(offset) {}
  // Returns the state after the chunk, which for the last one is the digest of the whole. Every
  // other chunk has kChunkBytes.
  const Digest& add(ByteSpan chunk, bool is_last);

 private:
  Digest state_;
  uint64_t offset_ = 0;
};

// These stand for the file of the table, and return false if it fails.
using TableReader = std::function<bool(uint64_t offset, std::span<uint8_t> into)>;
using TableWriter = std::function<bool(uint64_t offset, ByteSpan bytes)>;

// Whether these bytes, which may come from anybody, are that chunk. All the pages before the chunk
// must be in the table already.
bool is_authentic(const BlobRef& ref, ChunkNumber chunk, ByteSpan bytes, const TableReader& table);

// The numbers of the authentic chunks, in order. `read` gives the bytes that lie in a chunk's
// place. None after a damaged page of the table counts, since nothing could show it to be
// authentic.
std::vector<ChunkNumber> find_authentic(const BlobRef& ref,
                                        const std::function<Bytes(const Extent&)>& read,
                                        const TableReader& table);

// Makes the table and the reference of a new blob.
class TableBuilder {
 public:
  TableBuilder(uint64_t size, TableReader read, TableWriter write)
      : ref_{.size = size}, read_(std::move(read)), write_(std::move(write)) {}

  // Give it each chunk of the data in order, and then finish it. Both fail only if the file does.
  bool add(ByteSpan chunk);
  std::optional<BlobRef> finish();

 private:
  BlobRef ref_;
  const TableReader read_;
  const TableWriter write_;
  ChunkHasher hasher_;
  uint32_t added_ = 0;
};

}  // namespace toruscast::blobs

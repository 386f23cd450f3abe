// The files of the blobs, in the data folder beside the log. See docs/guide/large-values.md.
#pragma once

#include <filesystem>
#include <map>

#include "base/fd.h"
#include "blobs/blob_disk.h"

namespace toruscast {

// Every call waits for the disk, and any thread may make it.
class BlobFiles {
 public:
  struct Inventory {
    std::vector<blobs::FoundBlob> complete;
    std::vector<blobs::BlobId> unfinished;
    std::map<Source, blobs::Floors> floors;
  };
  struct Opened {
    Fd file;  // for reading, or none
    bool is_damaged = false;
    std::string error;
  };
  struct Upload {
    uint64_t taken_bytes = 0;  // of the value, whether or not it has failed
    Result<BlobRef> ref;
  };
  // Fills the buffer, and returns how much of it was filled before the input ended.
  using Input = std::function<size_t(std::span<uint8_t>)>;

  explicit BlobFiles(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // At a start. Unfinished files are deleted if the disk has less than `keep_free` bytes free.
  Result<Inventory> scan(uint64_t keep_free) const;

  // These are as in blobs::BlobDisk.
  blobs::BlobDisk::Allocation allocate(const blobs::BlobId& id, uint64_t keep_free) const;
  Result<> rename(const blobs::BlobId& from, const blobs::BlobId& to) const;
  Result<> commit(const blobs::BlobId& id) const;
  void remove(const blobs::BlobId& id) const;
  void save_floors(Source source, blobs::Floors earlier, blobs::Floors floors) const;
  void save_seq(const blobs::BlobId& id, Seq seq, bool is_young, std::chrono::seconds served) const;
  uint64_t measure_free() const;
  blobs::BlobDisk::Write verify(const blobs::BlobId& id) const;
  blobs::BlobDisk::Write write(const blobs::BlobId& id, blobs::ChunkNumber chunk,
                               ByteSpan bytes) const;
  blobs::BlobDisk::Write copy(const blobs::BlobId& from, const blobs::BlobId& to) const;
  std::vector<blobs::ChunkNumber> find_chunks(const blobs::BlobId& id) const;
  Bytes read(const blobs::BlobId& id, blobs::ChunkNumber chunk) const;

  // Fills the files that allocate() has made with a new value.
  Upload fill(const blobs::BlobId& id, const Input& input) const;
  // Only computes the reference of a value, and stores nothing.
  static Upload hash(uint64_t size, const Input& input);
  // Reads all of a complete blob, and gives its file only if that has the right SHA-256.
  Opened open_verified(const blobs::BlobId& id) const;

 private:
  std::string path(const blobs::BlobId& id, std::string_view suffix = "") const;
  Result<> sync_folder() const;
  blobs::FoundBlob describe(const blobs::BlobId& id) const;

  const std::filesystem::path folder_;
};

}  // namespace toruscast

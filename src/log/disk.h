// The operating system, as far as the log needs it: one flat directory.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/lack_of_room.h"
#include "base/result.h"

namespace toruscast {

// Writes start and end on a block, and come from memory that is aligned to one.
constexpr size_t kBlockBytes = 4096;

struct SyncedWrite {
  int descriptor;
  uint64_t offset;
  ByteSpan bytes;
};

// One thread may read while another writes.
class File {
 public:
  virtual ~File() = default;
  virtual Result<uint64_t> size() = 0;
  // Fewer bytes only at the end of the file.
  virtual Result<size_t> read(uint64_t offset, std::span<uint8_t> into) = 0;
  // A hint that these bytes will soon be read. It does not wait for them.
  virtual void prefetch(uint64_t /*offset*/, uint64_t /*size*/) {}
  // From now on it reads ahead only when prefetch() says so.
  virtual void stop_reading_ahead() {}
  // A hint to drop these bytes from the cache, so that the next read goes to the medium. A size of
  // 0 reaches to the end.
  virtual void evict(uint64_t /*offset*/, uint64_t /*size*/) {}
  // False if reading this byte is known to wait for the disk.
  virtual bool is_cached(uint64_t /*offset*/) { return true; }
  // Until sync() returns, a crash may keep any part of it.
  virtual Result<> write(uint64_t offset, ByteSpan bytes) = 0;
  // The same, but it does not wait for the medium, and leaves the bytes in the cache.
  virtual Result<> write_cached(uint64_t offset, ByteSpan bytes) { return write(offset, bytes); }
  virtual Result<> sync() = 0;
  // For asynchronous I/O: a descriptor on which a write has been synced once it completes. -1 if
  // there is none.
  virtual int synced_descriptor() const { return -1; }
  virtual Result<> resize(uint64_t size) = 0;
  // A hint to lengthen the file with zeros for which room is set aside. size() tells what came of
  // it.
  virtual void allocate(uint64_t /*offset*/, uint64_t /*size*/) {}
  // Fails unless a process that started now would find this very file under `name`. Writes and
  // syncs do not tell: they go on succeeding after a file or its directory is removed or moved.
  virtual Result<> check_name(const std::string& name) = 0;
};

// Other threads may open and use files while one changes the directory.
class Disk {
 public:
  virtual ~Disk() = default;
  virtual Result<std::vector<std::string>> list() = 0;
  virtual Result<std::shared_ptr<File>> open(const std::string& name) = 0;
  // Until sync_directory() returns, a crash may undo any of these three. A rename replaces
  // a file that has the new name.
  virtual Result<std::shared_ptr<File>> create(const std::string& name) = 0;
  virtual Result<> rename(const std::string& from, const std::string& to) = 0;
  virtual Result<> remove(const std::string& name) = 0;
  virtual Result<> sync_directory() = 0;
  // How much more the files may grow. Nothing if the file system does not say.
  virtual std::optional<uint64_t> free_bytes() = 0;
  // Of the whole file system.
  virtual std::optional<uint64_t> size_bytes() { return std::nullopt; }
};

enum class Access { kReadOnly, kReadWrite };

// For writing, it creates the directory if it must, and locks it against a second writer.
Result<std::unique_ptr<Disk>> open_directory(const std::string& path, Access access);

}  // namespace toruscast

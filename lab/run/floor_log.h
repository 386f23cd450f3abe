// The cheapest durable log that we know how to write: the yardstick for a node's own.
#pragma once

#include <deque>

#include "base/bytes.h"
#include "base/fd.h"
#include "lab/host/files.h"
#include "lab/scenario/traffic.h"
#include "log/block_buffer.h"

namespace toruscast::lab {

// One file, written in advance so that a commit changes no metadata. A commit is one direct,
// synchronous write of whole blocks. A record is 8 bytes and the payload, with no checksum.
class FloorLog {
 public:
  static constexpr size_t kPoolBytes = MiB;

  // The file's size: room to commit each message alone, unless `ring_bytes` is given and less. The
  // newest commits then overwrite the oldest.
  static uint64_t bytes_for(std::span<const Planned> messages, uint64_t ring_bytes = 0);

  // Payloads are cut from `pool`, so that making them costs only a copy.
  FloorLog(std::span<const Planned> messages, ByteSpan pool) : messages_(messages), pool_(pool) {}

  Result<> create(const Path& file, uint64_t ring_bytes = 0);
  ByteSpan payload(size_t message) const;
  // False if the commit is full.
  bool add(size_t message) { return add(message, payload(message)); }
  // The same, with the payload as it came over a network.
  bool add(size_t message, ByteSpan data);
  Result<> commit();
  uint64_t bytes_committed() const { return bytes_committed_; }

  struct Found {
    size_t exact = 0;
    size_t wrong = 0;
  };
  // Compares all that the file still holds with the payloads.
  Result<Found> read_back();

 private:
  // Positions keep growing when the ring wraps; modulo the file's size they are offsets.
  struct Commit {
    uint64_t position;
    size_t bytes;
  };

  void check_commit(ByteSpan records, Found& found) const;

  std::span<const Planned> messages_;
  ByteSpan pool_;
  Fd file_;
  BlockBuffer memory_;
  uint8_t* buffer_ = nullptr;
  size_t buffered_ = 0;
  uint64_t file_bytes_ = 0;
  std::deque<Commit> commits_;  // that have not been overwritten
  uint64_t end_ = 0;
  uint64_t bytes_committed_ = 0;
};

}  // namespace toruscast::lab

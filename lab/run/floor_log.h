// The cheapest durable log that we know how to write: the yardstick for a node's own.
#pragma once

#include <memory>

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
  // The most that these messages can take, which is when each is committed alone.
  static uint64_t bytes_for(std::span<const Planned> messages);

  // Payloads are cut from `pool`, so that making them costs only a copy.
  FloorLog(std::span<const Planned> messages, ByteSpan pool) : messages_(messages), pool_(pool) {}

  Result<> create(const Path& file);
  ByteSpan payload(size_t message) const;
  // False if the commit is full.
  bool add(size_t message) { return add(message, payload(message)); }
  // The same, with the payload as it came over a network.
  bool add(size_t message, ByteSpan data);
  Result<> commit();

  struct Found {
    size_t exact = 0;
    size_t wrong = 0;
  };
  Result<Found> read_back();

 private:
  void check_commit(ByteSpan records, Found& found) const;

  std::span<const Planned> messages_;
  ByteSpan pool_;
  Fd file_;
  BlockBuffer memory_;
  uint8_t* buffer_ = nullptr;
  size_t buffered_ = 0;
  std::vector<uint32_t> commit_bytes_;
  uint64_t end_ = 0;
};

}  // namespace toruscast::lab

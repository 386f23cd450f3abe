#pragma once

#include <optional>

#include "base/bytes.h"

namespace toruscast::results {

// A table that writes each lasting change as a record, and that replaying the records rebuilds.
// RecordFile keeps those on the disk.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // Goes up with each lasting change.
  virtual uint64_t version() const = 0;
  // The records since the last call. Nothing if they were too many, and a snapshot is needed.
  virtual std::optional<Bytes> take_records() = 0;
  virtual Bytes snapshot() const = 0;
  // Any bytes at all are safe.
  virtual void replay(ByteSpan records) = 0;
};

}  // namespace toruscast::results

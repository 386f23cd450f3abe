// Every change that the log makes to the disk. Only the commit under way may use it.
#pragma once

#include "log/group.h"
#include "log/segment.h"

namespace toruscast {

// The start of a new segment.
struct Opening {
  SegmentHeader header;
  Group group{0};
};

class SegmentWriter {
 public:
  SegmentWriter(Disk& disk, uint64_t segment_bytes, uint64_t spare_bytes);

  // Takes over a directory, and syncs what an earlier run may have left unsynced in it.
  Result<> adopt(const Listing& listing);
  // Writes spares until, with `log_bytes`, they come to the configured size.
  Result<> write_spares(uint64_t log_bytes);

  Result<> append(const Group& group);
  // Closes the current segment, begins the next, and trims those before its header's `first`.
  Result<> roll(const Opening& opening);

  // Of the spares, and of the current segment past its end.
  uint64_t unused_bytes() const;

 private:
  struct Spare {
    uint32_t number;
    uint64_t bytes;
  };

  Result<std::shared_ptr<File>> take_spare(std::string& name);
  Result<> close_previous(const SegmentHeader& next);
  Result<> retire(const std::string& name);
  std::span<uint8_t> aligned_buffer(size_t size);

  Disk& disk_;
  uint64_t segment_bytes_;
  uint64_t spare_bytes_;
  std::map<SegmentNumber, std::string> names_;
  std::vector<Spare> spares_;
  uint32_t last_spare_number_ = 0;
  std::shared_ptr<File> file_;  // of the last segment
  uint64_t file_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  Framing framing_{0};
  Bytes buffer_;
};

}  // namespace toruscast

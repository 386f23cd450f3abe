// The files in a log's directory.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "log/record.h"

namespace toruscast {

// Offsets are 32 bits, and a group may run past the size at which a segment is closed.
constexpr uint64_t kMaxSegmentBytes = 1024 * MiB;
// A full segment takes more commits until the next is prepared. Past this they wait for that.
constexpr uint64_t kMaxOverrunSegmentBytes = kMaxSegmentBytes + kMaxSegmentBytes / 2;

struct Segment {
  SegmentNumber number;
  uint64_t salt = 0;
  uint32_t bytes = 0;  // its valid length
  uint32_t entries = 0;
  WallTime written;      // when it was last written to, or later
  bool damaged = false;  // as far as is known. Its entries may since have been fetched again
};
using Segments = std::deque<Segment>;  // oldest first

// Null if it is not among them.
inline auto* find_segment(auto& segments, SegmentNumber number) {
  const auto found = std::ranges::lower_bound(segments, number, {}, &Segment::number);
  return found != segments.end() && found->number == number ? &*found : nullptr;
}

// A segment is named open until its successor has a name. So if the last one is closed, the real
// last one has been lost.
std::string open_name(SegmentNumber number);
std::string closed_name(SegmentNumber number);
std::string spare_name(uint32_t number);
// An empty file, which says that segments before this one were deleted on purpose.
std::string trim_mark_name(SegmentNumber number);

struct SegmentFile {
  SegmentHeader header;
  std::shared_ptr<File> file;
  uint64_t bytes = 0;  // the file's size
  // Where check_in_place() last found it. Each thread has its own copy of a SegmentFile.
  mutable std::string name = open_name(header.number);
};

// Under either name, while a writer may be renaming it.
Result<std::shared_ptr<File>> open_segment(Disk& disk, SegmentNumber number);

// Reads zeros in place of the blocks that cannot be read, and leaves it to the records' checksums
// to tell whether they mattered.
struct BlocksRead {
  size_t bytes = 0;
  uint32_t unreadable_until = 0;  // the end of the last such block
};
BlocksRead read_blocks(File& file, uint32_t offset, std::span<uint8_t> into);

// Whether the directory certainly has no such segment. A file may also fail to open for a while, as
// when descriptors run out.
bool is_missing(Disk& disk, SegmentNumber number);

// Fails, with advice for the operator, if the next start would not find this file.
Result<> check_in_place(const SegmentFile& segment);

// Files with other names are not ours, and are left alone. A segment that is there under both of
// its names is an error.
struct Listing {
  std::map<SegmentNumber, std::string> segments;
  std::vector<uint32_t> spares;  // in order
  std::set<SegmentNumber> trim_marks;

  bool operator==(const Listing&) const = default;
};
Result<Listing> list_files(Disk& disk);

}  // namespace toruscast

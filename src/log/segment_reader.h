// Reads single entries back from the segments, for neighbours and subscribers that are far behind.
#pragma once

#include "log/entry_index.h"
#include "log/segment.h"

namespace toruscast {

class SegmentReader {
 public:
  explicit SegmentReader(Disk& disk) : disk_(disk) {}

  // Null unless the record there is intact, and is that entry.
  EntryPtr read(const Segments& segments, Location location, Source source, Index index);
  void close_before(SegmentNumber number);

 private:
  struct OpenFile {
    SegmentNumber number;
    std::shared_ptr<File> file;
    std::vector<bool> prefetched;  // for each chunk
  };

  OpenFile* open(SegmentNumber number);
  static void prefetch(OpenFile& open, uint32_t offset, uint32_t segment_bytes);

  Disk& disk_;
  std::vector<OpenFile> files_;  // the last used last
  Bytes buffer_;
};

}  // namespace toruscast

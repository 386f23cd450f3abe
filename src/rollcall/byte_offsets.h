#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace toruscast::rollcall {

// How many bytes a controller had admitted, since it started, up to each seq. Older seqs are kept
// ever more sparsely, so an offset may be wrong by a sixteenth of its distance from the end.
class ByteOffsets {
 public:
  static constexpr size_t kMostMarks = 1024;
  static constexpr size_t kMostBytes = kMostMarks * 2 * sizeof(uint64_t);

  // Seqs come in rising order.
  void add(Seq seq, size_t bytes);
  uint64_t end() const { return marks_.empty() ? 0 : marks_.back().offset; }
  // It is 0 for the messages of an earlier run, and end() for those that are yet to come.
  uint64_t after(Seq seq) const;

 private:
  struct Mark {
    Seq seq;
    uint64_t offset;
  };

  void thin_out();

  std::vector<Mark> marks_;
};

}  // namespace toruscast::rollcall

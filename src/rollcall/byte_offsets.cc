#include "rollcall/byte_offsets.h"

#include <algorithm>

namespace toruscast::rollcall {

void ByteOffsets::add(Seq seq, size_t bytes) {
  if (marks_.empty()) marks_.push_back({seq - 1, 0});
  if (marks_.size() >= kMostMarks) thin_out();
  marks_.push_back({seq, end() + bytes});
}

uint64_t ByteOffsets::after(Seq seq) const {
  const auto above = std::ranges::upper_bound(marks_, seq, {}, &Mark::seq);
  if (above == marks_.begin()) return 0;
  const Mark& below = above[-1];
  if (above == marks_.end()) return below.offset;
  const double part = double(seq - below.seq) / double(above->seq - below.seq);
  return below.offset + static_cast<uint64_t>(part * double(above->offset - below.offset));
}

// The distance from the end shrinks by a seventeenth with every second mark that is left, so a
// petabyte takes fewer than kMostMarks.
void ByteOffsets::thin_out() {
  size_t kept = 1;
  for (size_t i = 1; i < marks_.size(); ++i) {
    if (i + 1 < marks_.size()) {
      const uint64_t next = marks_[i + 1].offset;
      if (next - marks_[kept - 1].offset <= (end() - next) / 16) continue;
    }
    marks_[kept++] = marks_[i];
  }
  marks_.resize(kept);
}

}  // namespace toruscast::rollcall

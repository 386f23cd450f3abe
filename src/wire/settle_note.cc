#include "wire/settle_note.h"

#include "wire/codec.h"

namespace toruscast {

void SettleNote::set_trimmed(std::span<const Range> ranges, bool with_spans) {
  first_trimmed = ranges.empty() ? Seq() : ranges.front().first;
  last_trimmed = ranges.empty() ? Seq() : ranges.back().second;
  spans.clear();
  for (; with_spans && ranges.size() > 1; ranges = ranges.first(ranges.size() - 1)) {
    const auto& [first, last] = ranges.back();
    uint64_t doubted = last - first + 1;
    uint64_t settled = first - ranges[ranges.size() - 2].second - 1;
    if (spans.size() + encoded_bytes(Varint{doubted}, Varint{settled}) > kMaxSpansBytes) return;
    Writer{spans}(Varint{doubted}, Varint{settled});
  }
}

std::vector<SettleNote::Range> SettleNote::trimmed() const {
  if (last_trimmed == Seq()) return {};
  const Seq first = std::min(first_trimmed, last_trimmed);
  std::vector<Range> ranges;
  Seq last = last_trimmed;
  for (Reader in(spans); !in.done();) {
    uint64_t doubted = 0;
    uint64_t settled = 0;
    in(Varint{doubted}, Varint{settled});
    const uint64_t left = last - first;
    if (!in.ok() || doubted == 0 || doubted > left || settled > left - doubted) break;
    ranges.emplace_back(last - (doubted - 1), last);
    last = last - (doubted + settled);
  }
  ranges.emplace_back(first, last);
  return ranges;
}

}  // namespace toruscast

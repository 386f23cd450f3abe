// What a controller knows of its earlier messages that a quorum of the sentinels may never have
// had. It is in the stream so that it outlasts that controller's disk.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"

namespace toruscast {

// A zero stands for none.
struct SettleNote {
  using Range = std::pair<Seq, Seq>;                      // its first seq and its last
  static constexpr size_t kPlainBytes = 3 * sizeof(Seq);  // as encoded, without the spans
  static constexpr size_t kMaxSpansBytes = 96;

  Seq first_unsettled{};  // It has not seen this message settle, nor any later one.
  // These and some between them were trimmed before it had seen them settle.
  Seq first_trimmed{};
  Seq last_trimmed{};
  // It tells which of them, and takes level 3. From `last_trimmed` backwards, it has pairs of
  // varints: so many were trimmed, and so many before those had settled. The rest is in doubt.
  Bytes spans{};

  // The ranges must be apart, with the oldest first. Those for which `spans` has no room are
  // joined, beginning with the oldest, which only adds doubt.
  void set_trimmed(std::span<const Range> ranges, bool with_spans);
  // With the newest first. Any spans at all are safe, and those that make no sense are ignored.
  std::vector<Range> trimmed() const;

  size_t encoded_size() const {
    return kPlainBytes + (spans.empty() ? 0 : sizeof(uint32_t) + spans.size());
  }
  bool operator==(const SettleNote&) const = default;
};

}  // namespace toruscast

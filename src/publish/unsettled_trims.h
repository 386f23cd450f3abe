// What a controller knows of which of its own messages a quorum has had. The sentinels skip what
// the logs have trimmed, so a stream can settle past messages that no quorum has had.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "results/record_store.h"
#include "wire/codec.h"
#include "wire/entry.h"

namespace toruscast::publish {

class UnsettledTrims final : public results::RecordStore {
 public:
  // Whether a release that ran at level 2 has left the file during an outage. It had then yet to
  // look through the stream after accounted(), whatever the notes say.
  bool was_left_in_outage(Source source) const {
    const auto found = streams_.find(source);
    return found != streams_.end() && found->second.is_in_outage;
  }

  // Each message up to this seq has been on a quorum, or is among the ranges. An old file gives
  // a lower seq, which only adds doubt. Nothing if only release 0.2.0 has run the stream here.
  std::optional<Seq> accounted(Source source) const {
    const auto found = streams_.find(source);
    return found == streams_.end() ? std::nullopt : std::optional(found->second.settled);
  }

  void set_accounted(Source source, Seq seq) {
    if (seq == accounted(source) && !was_left_in_outage(source)) return;
    streams_[source].settled = seq;
    streams_[source].is_in_outage = false;
    ++version_;
  }

  void add(Source source, Seq first, Seq last) {
    auto& ranges = streams_[source].ranges;
    const auto touches = [&](const auto& range) {
      return range.first <= last + 1 && first <= range.second + 1;
    };
    for (const auto& range : ranges) {
      if (range.first <= first && last <= range.second) return;
      if (!touches(range)) continue;
      first = std::min(first, range.first);
      last = std::max(last, range.second);
    }
    std::erase_if(ranges, touches);
    ranges.emplace(std::ranges::upper_bound(ranges, std::pair(first, last)), first, last);
    if (ranges.size() > kMaxRanges) {
      ranges[1].first = ranges[0].first;
      ranges.erase(ranges.begin());
    }
    ++version_;
  }

  // A quorum has turned out to have the messages from `first` to `last`. A range that goes on past
  // them stays whole.
  void remove(Source source, Seq first, Seq last) {
    auto& ranges = streams_[source].ranges;
    if (ranges.empty() || ranges.back().second < first || ranges.back().second > last) return;
    std::erase_if(ranges, [first](const auto& range) { return range.first >= first; });
    if (!ranges.empty()) ranges.back().second = std::min(ranges.back().second, first - 1);
    ++version_;
  }

  bool contains(Source source, Seq seq) const {
    const auto found = streams_.find(source);
    const auto has_it = [seq](const auto& range) {
      return range.first <= seq && seq <= range.second;
    };
    return found != streams_.end() && std::ranges::any_of(found->second.ranges, has_it);
  }

  // The first and the last seq of each, oldest first.
  std::span<const SettleNote::Range> ranges(Source source) const {
    const auto found = streams_.find(source);
    if (found == streams_.end()) return {};
    return found->second.ranges;
  }

  uint64_t version() const override { return version_; }
  std::optional<Bytes> take_records() override { return std::nullopt; }
  Bytes snapshot() const override {
    Bytes bytes;
    for (const auto& [source, stream] : streams_)
      Writer{bytes}(source, stream.is_in_outage, stream.settled, stream.ranges);
    return bytes;
  }
  void replay(ByteSpan records) override {
    for (Reader in(records); in.ok() && !in.rest().empty();) {
      Source source;
      Stream stream;
      in(source, stream.is_in_outage, stream.settled, stream.ranges);
      if (in.ok()) streams_[source] = std::move(stream);
    }
  }

 private:
  // Past this the oldest two are joined, which only adds doubt.
  static constexpr size_t kMaxRanges = 16;

  struct Stream {
    bool is_in_outage = false;
    Seq settled;
    std::vector<std::pair<Seq, Seq>> ranges;  // the first and the last seq of each, oldest first
  };

  std::map<Source, Stream> streams_;
  uint64_t version_ = 0;
};

}  // namespace toruscast::publish

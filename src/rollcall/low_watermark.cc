#include "rollcall/low_watermark.h"

#include <algorithm>

#include "wire/forced_jump.h"

namespace toruscast::rollcall {
namespace {

// Between two snapshots the watermark is interpolated, so a few are enough.
constexpr size_t kMostSnapshots = 8;
constexpr Duration kSnapshotGap = 1s;
// No wait by other controllers helps a stream that has stopped here, as behind retention.
constexpr Duration kStreamStoppedAfter = 5s;

}  // namespace

size_t LowWatermark::most_bytes(size_t sources) {
  return sources * (sizeof(Track) + (kMostSnapshots + 1) * sizeof(Point));
}

void LowWatermark::step(Time now, std::span<const Stream> streams) {
  const auto source_of = [](const Track& track) { return track.stream.source; };
  if (!std::ranges::equal(streams, tracks_, {}, &Stream::source, source_of)) {
    snapshots_.clear();
    tracks_.clear();
    for (const Stream& stream : streams)
      tracks_.push_back({stream, now, {stream.last, stream.decided}});
  }
  if (snapshots_.empty() || now >= snapshots_.back().at + kSnapshotGap) {
    Snapshot& snapshot = snapshots_.emplace_back(now);
    snapshot.points.reserve(streams.size());
    for (const Stream& stream : streams) snapshot.points.push_back({stream.held, Seq(UINT64_MAX)});
  }
  // A node that is working off a backlog may leave a stream for later. That one has not stopped.
  const bool is_busy =
      !std::ranges::equal(streams, tracks_, [](const Stream& is, const Track& was) {
        return is.last == was.stream.last || is.last >= was.stream.held;
      });
  for (size_t place = 0; place < streams.size(); ++place) {
    const Stream& stream = streams[place];
    Track& track = tracks_[place];
    const bool has_stopped = now >= track.moved_at + kStreamStoppedAfter;
    if (stream.last != track.stream.last || stream.last >= stream.held || (is_busy && !has_stopped))
      track.moved_at = now;
    track.stream = stream;
    for (Snapshot& snapshot : snapshots_) {
      Point& point = snapshot.points[place];
      if (now >= track.moved_at + kStreamStoppedAfter)
        point.index = std::min(point.index, stream.last);
      if (stream.last >= point.index) point.seq = std::min(point.seq, stream.decided);
    }
  }
  for (; !snapshots_.empty() && is_reached(snapshots_.front());
       snapshots_.erase(snapshots_.begin())) {
    for (size_t place = 0; place < tracks_.size(); ++place)
      tracks_[place].passed = snapshots_.front().points[place];
  }
  if (snapshots_.size() > kMostSnapshots) thin_out();
}

bool LowWatermark::is_reached(const Snapshot& snapshot) const {
  return std::ranges::equal(snapshot.points, tracks_, [](const Point& point, const Track& track) {
    return track.stream.last >= point.index;
  });
}

// It drops the snapshot whose neighbours are closest together.
void LowWatermark::thin_out() {
  const auto span_around = [](auto snapshot) { return snapshot[1].at - snapshot[-1].at; };
  auto dropped = snapshots_.begin() + 1;
  for (auto each = dropped; each + 1 < snapshots_.end(); ++each) {
    if (span_around(each) < span_around(dropped)) dropped = each;
  }
  snapshots_.erase(dropped);
}

// How far the stream has come from the last snapshot that was reached to the next, from 0 to 1.
double LowWatermark::part_done(size_t place) const {
  const Track& track = tracks_[place];
  const Index goal = snapshots_.front().points[place].index;
  if (track.stream.last >= goal) return 1;
  if (track.stream.last <= track.passed.index) return 0;
  return double(track.stream.last - track.passed.index) / double(goal - track.passed.index);
}

Seq LowWatermark::report(Source source, Seq position) {
  const auto track =
      std::ranges::find(tracks_, source, [](const Track& each) { return each.stream.source; });
  if (track == tracks_.end()) return position;
  const size_t own = track - tracks_.begin();
  double least = 1;
  for (size_t place = 0; place < tracks_.size() && !snapshots_.empty(); ++place) {
    if (place != own) least = std::min(least, part_done(place));
  }
  Seq watermark = position;
  if (least < 1 && least < part_done(own)) {
    const Seq from = track->passed.seq;
    const Seq to = std::min(snapshots_.front().points[own].seq, track->stream.decided);
    // The seqs that a forced start has left out name no place in the stream.
    if (from <= to && !has_forced_jump(to - from))
      watermark = from + uint64_t(double(to - from) * least / part_done(own));
  }
  return track->reported = std::min(position, std::max(watermark, track->reported));
}

}  // namespace toruscast::rollcall

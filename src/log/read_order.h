// Whether a reader of one source is served by reading whole stretches of the file, or only its own
// records. See journal/reading-back.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace toruscast {

// Whole stretches take the fewest operations, and single records the fewest bytes. Either may be
// what a disk is short of, and only a trial can tell. So the log reads whole stretches unless those
// come too slowly for a neighbour to catch up. It then reads single records for a few samples, but
// only while those bring at least half as many bytes a second.
class ReadOrder {
 public:
  bool reads_single_records() const { return single_samples_left_ > 0; }

  // Call it in each turn, with the totals so far.
  void note_turn(WallTime now, bool waits_for_disk, uint64_t read_bytes, uint64_t written_bytes) {
    const auto elapsed = now - std::exchange(noted_at_, now);
    const uint64_t read = read_bytes - std::exchange(read_bytes_, read_bytes);
    const uint64_t written = written_bytes - std::exchange(written_bytes_, written_bytes);
    if (!std::exchange(has_waited_, waits_for_disk)) return;
    sample_ = {sample_.time + elapsed, sample_.read + read, sample_.written + written};
    if (sample_.time >= kSampleTime) judge(std::exchange(sample_, {}));
  }

 private:
  // Of the time in which reads were under way.
  struct Sample {
    WallTime::duration time{};
    uint64_t read = 0;
    uint64_t written = 0;
  };

  static constexpr auto kSampleTime = 500ms;
  // A neighbour needs the reads to gain on the load, and gains as much again at twice its rate.
  static constexpr uint64_t kEnoughReadsPerWrite = 2;
  // The stretches are then timed again, since a stall of the disk may have spoilt their sample.
  static constexpr int kSingleSamples = 12;
  // After a trial has failed, so many samples pass before the next. One sample can mislead, so the
  // pause begins short, and doubles with each failure.
  static constexpr int kShortestPause = 2;
  static constexpr int kLongestPause = 64;

  // The writes count too, because they and the reads take each other's time by turns.
  void judge(const Sample& sample) {
    const auto per_s = [&](uint64_t bytes) {
      return static_cast<double>(bytes) / static_cast<double>(sample.time / 1.0s);
    };
    if (!reads_single_records()) {
      least_bytes_per_s_ = per_s(sample.written + sample.read / 2);
      samples_until_trial_ = std::max(0, samples_until_trial_ - 1);
      if (samples_until_trial_ == 0 && sample.read < kEnoughReadsPerWrite * sample.written)
        single_samples_left_ = kSingleSamples;
    } else if (per_s(sample.written + sample.read) < least_bytes_per_s_) {
      single_samples_left_ = 0;
      samples_until_trial_ = std::exchange(pause_, std::min(2 * pause_, kLongestPause));
    } else {
      --single_samples_left_;
      pause_ = std::max(pause_ / 2, kShortestPause);
    }
  }

  WallTime noted_at_;
  uint64_t read_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  bool has_waited_ = false;
  Sample sample_;
  double least_bytes_per_s_ = 0;  // that the disk must move in a trial
  int single_samples_left_ = 0;
  int samples_until_trial_ = 0;
  int pause_ = kShortestPause;
};

}  // namespace toruscast

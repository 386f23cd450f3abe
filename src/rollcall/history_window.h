#pragma once

#include <cstdint>
#include <deque>

namespace toruscast::rollcall {

// Tells which of a controller's messages are recent: less than a given number of bytes has been
// logged since, of all streams together. Retention is still far from those, however many they are.
class HistoryWindow {
 public:
  static constexpr size_t kMostBytes = 2048;  // two blocks of the deque, and its map

  void set_size(uint64_t bytes) { size_ = bytes; }
  uint64_t size() const { return size_; }

  // `own_end` is the end of the controller's own stream, in bytes.
  void note_logged(uint64_t bytes, uint64_t own_end) {
    if (slices_.empty() || logged_ > slices_.back().begin + size_ / kSlices)
      slices_.push_back({logged_});
    slices_.back().own_end = own_end;
    logged_ += bytes;
    for (; !slices_.empty() && logged_ >= slices_.front().begin + size_; slices_.pop_front())
      old_end_ = slices_.front().own_end;
  }

  // The controller's bytes after this offset are recent.
  uint64_t old_end() const { return old_end_; }

 private:
  static constexpr uint64_t kSlices = 16;

  struct Slice {
    uint64_t begin = 0;  // in the bytes of all streams
    uint64_t own_end = 0;
  };

  uint64_t size_ = 0;
  uint64_t logged_ = 0;
  uint64_t old_end_ = 0;
  std::deque<Slice> slices_;  // oldest first
};

}  // namespace toruscast::rollcall

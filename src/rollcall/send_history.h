// What a controller has sent and seen since its start, as back-pressure measures it.
#pragma once

#include <array>
#include <deque>

#include "base/time.h"
#include "rollcall/byte_offsets.h"

namespace toruscast::rollcall {

// The logs trim all streams at the same age, so what counts is how much of all streams has been
// logged since the oldest message that a node lacks. The *offset* counts those bytes from this
// controller's start, with a lower weight for the other controllers'.
class SendHistory {
 public:
  // Where things stood when a round of the roll call began.
  struct RoundStart {
    Time at;
    uint64_t offset = 0;
    uint64_t earlier_offset = 0;  // from before the neighbours told the nodes what those now report
    uint64_t total_bytes = 0;
    Seq committed;
    Seq trimmed;  // the last message that the controller's own log had dropped
  };
  struct Size {
    size_t counted;  // as rates count it
    size_t stored;   // after compression
  };

  // Where the logs also trim by age, the time that a node needs matters, so full sizes count.
  explicit SendHistory(bool counts_full_sizes) : counts_full_sizes_(counts_full_sizes) {}
  static size_t most_bytes();

  // The message counts as if it had been sent `backdated_by` bytes earlier.
  void note_own(Seq seq, Size size, bool opens_entry, uint64_t backdated_by, uint64_t window_bytes);
  void note_other(Size size, uint64_t window_bytes);
  // A quorum has so many entries of other streams that this node has yet to decide.
  void note_lacking(uint64_t entries, uint64_t window_bytes);
  void step(Time now, Duration passed, Seq committed);
  void begin_round(Time now, Seq trimmed);
  void end_round() { is_in_round_ = false; }

  uint64_t offset() const { return offset_; }
  // How far the other streams have moved it since this controller's last message.
  uint64_t offset_since_own() const { return offset_ - offset_after_own_; }
  // The offset, and the bytes of all streams, when that message was admitted.
  uint64_t offset_at(Seq seq) const { return offsets_.after(seq); }
  uint64_t total_bytes_at(Seq seq) const { return totals_.after(seq); }
  // What a byte of the recent traffic has added to the offset.
  double mean_weight() const;

  Seq first_admitted() const { return first_admitted_; }  // 0 until this run has admitted one
  Seq last_admitted() const { return last_admitted_; }
  Seq committed() const { return committed_; }
  // A report has only the low bits of a seq, so it may be read as lying on either side of a forced
  // start's jump. This moves every earlier seq up to the messages of this run.
  Seq past_jumps(Seq seq) const;

  // Rounds are numbered from 1.
  uint32_t rounds_begun() const { return rounds_begun_; }
  uint32_t rounds_ended() const { return rounds_begun_ - uint32_t{is_in_round_}; }
  bool is_in_round() const { return is_in_round_; }
  // Null for one that has not begun, or is too old.
  const RoundStart* round(uint32_t number) const;
  const RoundStart& last_round() const { return rounds_.back(); }

 private:
  void add_to_own_share(size_t bytes, bool is_own, uint64_t window_bytes);

  const bool counts_full_sizes_;
  uint64_t offset_ = 0;
  uint64_t offset_after_own_ = 0;
  std::array<uint64_t, 2> earlier_offsets_{};  // at the last two samples, the older first
  Time next_sample_at_;
  ByteOffsets offsets_;
  uint64_t total_bytes_ = 0;
  ByteOffsets totals_;
  double own_share_ = 0;  // of about the last window's bytes

  bool has_other_entries_ = false;   // since the last step
  double mean_other_entry_ = 0;      // what each of the latest has added to the offset
  uint64_t counted_in_advance_ = 0;  // for the entries that this node still lacks

  Seq first_admitted_;
  Seq last_admitted_;
  Seq committed_;

  std::deque<RoundStart> rounds_;  // the latest ones
  uint32_t rounds_begun_ = 0;
  bool is_in_round_ = false;
};

}  // namespace toruscast::rollcall

#pragma once

#include <gtest/gtest.h>

#include "base/limits.h"
#include "rollcall/back_pressure.h"

namespace toruscast::rollcall {

constexpr size_t kNodes = 64;  // so six may be slow: two for the budget, and a sixteenth
constexpr double kMessageBytes = 10'000;
constexpr double kCapacity = 10e6;
constexpr uint64_t kGuarantee = 50'000;
constexpr Duration kTick = 1ms;

// A controller with a publisher that never gives up, and nodes that each take its stream at some
// rate. Node 0 is the controller, and commits at once.
class PressureRig : public testing::Test {
 protected:
  struct Node {
    double bytes_per_s = kCapacity;
    bool is_silent = false;
    bool is_late = false;  // its report comes with the next round
    double decided = 0;    // messages
  };

  explicit PressureRig(uint64_t site_bytes_per_s) : site_bytes_per_s_(site_bytes_per_s) {
    nodes_[0].bytes_per_s = 1e12;
  }

  // Returns the bytes admitted each second.
  double run_for(Duration duration) {
    const uint64_t before = admitted_;
    worst_lag_s_.fill(0);
    for (const Time end = now_ + duration; now_ < end; now_ += kTick) tick();
    return double(admitted_ - before) * kMessageBytes / (duration / 1.0s);
  }
  void set(size_t first, size_t count, double bytes_per_s, bool is_silent = false) {
    for (Node& node : std::span(nodes_).subspan(first, count)) {
      node.bytes_per_s = bytes_per_s;
      node.is_silent = is_silent;
    }
  }
  double lag_bytes(size_t id) const {
    return (double(admitted_) - nodes_[id].decided) * kMessageBytes;
  }
  void start_with_window(uint64_t bytes, Duration retain_age = {}) {
    round_ends_ = Time::max();
    pressure_.emplace(BackPressure::Options{.nodes = kNodes,
                                            .fault_budget = 2,
                                            .guaranteed_bytes_per_s = kGuarantee,
                                            .site_bytes_per_s = site_bytes_per_s_,
                                            .own_part = own_part_,
                                            .window_bytes = bytes,
                                            .retain_age = retain_age,
                                            .was_backlogged = was_backlogged_});
  }
  void SetUp() override { start_with_window(100 * MiB); }

  std::array<Node, kNodes> nodes_;
  std::array<double, kNodes> worst_lag_s_{};  // in the last run, at each node's own rate
  double offered_bytes_per_s_ = 4 * kCapacity;
  Duration round_time_ = 50ms;
  Duration deciding_time_{};  // a node decides a message this long after a call would reach it
  std::optional<BackPressure> pressure_;
  double waiting_ = 0;  // messages
  uint64_t site_bytes_per_s_;
  double own_part_ = 1;
  size_t admitted_bytes_ = size_t(kMessageBytes);  // what the controller is told of each message
  double other_streams_bytes_per_s_ = 0;
  size_t compression_ = 1;      // a message is so many times its stored size
  double retain_bytes_ = 1e15;  // of the controller's log
  uint64_t admitted_ = 0;       // messages
  uint64_t jump_after_ = 0;     // So many messages come before a forced start,
  uint64_t jump_seqs_ = 0;      // which leaves out so many seqs.
  bool reads_reports_past_jump_ = false;

 private:
  Seq seq_of(uint64_t number) const {
    return Seq(number + (number > jump_after_ ? jump_seqs_ : 0));
  }

  void tick() {
    waiting_ += offered_bytes_per_s_ * (kTick / 1.0s) / kMessageBytes;
    if (const auto others = size_t(other_streams_bytes_per_s_ * (kTick / 1.0s)))
      pressure_->note_other_stream(others, others / compression_);
    pressure_->step(now_, seq_of(admitted_));
    for (; waiting_ >= 1 && pressure_->may_admit(0); --waiting_) {
      was_backlogged_ = pressure_->is_overloaded();
      pressure_->note_admitted(seq_of(++admitted_), admitted_bytes_, admitted_bytes_ / compression_,
                               /*opens_entry=*/false);
    }
    on_the_way_.push_back(admitted_);
    while (std::ssize(on_the_way_) > 1 + deciding_time_ / kTick) on_the_way_.pop_front();
    for (size_t id = 0; id < kNodes; ++id) {
      Node& node = nodes_[id];
      const double messages = node.bytes_per_s * (kTick / 1.0s) / kMessageBytes;
      node.decided = std::min(double(on_the_way_.front()), node.decided + messages);
      worst_lag_s_[id] = std::max(worst_lag_s_[id], lag_bytes(id) / node.bytes_per_s);
    }
    if (now_ >= round_ends_) {
      pressure_->end_round(positions_, now_);
      round_ends_ = Time::max();
    }
    if (pressure_->wants_round() && round_ends_ == Time::max()) call();
  }

  void call() {
    const double trimmed = std::max(0.0, double(admitted_) - retain_bytes_ / kMessageBytes);
    pressure_->begin_round(now_, seq_of(uint64_t(trimmed)));
    round_ends_ = now_ + round_time_;
    for (size_t id = 0; id < kNodes; ++id) {
      const auto number = uint64_t(nodes_[id].decided);
      const Seq decided = reads_reports_past_jump_ ? Seq(number + jump_seqs_) : seq_of(number);
      const Seq a_round_ago = std::exchange(last_answers_[id], decided);
      if (!nodes_[id].is_silent) {
        positions_[id] = nodes_[id].is_late ? Position{1, a_round_ago} : Position{0, decided};
      } else if (positions_[id]) {
        ++positions_[id]->rounds_ago;
      }
    }
  }

  std::deque<uint64_t> on_the_way_;  // `admitted_` at each tick of the deciding time
  bool was_backlogged_ = false;      // as the last entry is marked
  Time now_ = Time() + 1h;
  Time round_ends_ = Time::max();
  std::array<std::optional<Position>, kNodes> positions_;
  std::array<Seq, kNodes> last_answers_;
};

}  // namespace toruscast::rollcall

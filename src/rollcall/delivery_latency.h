// How long a controller's newest message on each node's disk took to get there. The nodes report
// their wall clocks' time of the delivery, and the controller knows when it admitted the message.
#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "rollcall/report.h"

namespace toruscast::rollcall {

// When this controller admitted its latest messages.
class AdmissionTimes {
 public:
  // It reads the wall clock only once in a turn. A retry's seq is old, and changes nothing.
  void note(Seq seq, Time turn, const auto& read_unix_ns) {
    if (seq <= last_seq_) return;
    last_seq_ = seq;
    if (std::exchange(last_turn_, turn) != turn) add_mark(seq, read_unix_ns());
  }
  // 0 if that is too long ago.
  uint64_t unix_ns(Seq seq) const;

 private:
  void add_mark(Seq seq, uint64_t unix_ns);

  std::deque<std::pair<Seq, uint64_t>> marks_;  // for the first message of each turn
  Seq last_seq_;
  Time last_turn_;
};

// Adds when the node delivered `report.delivered`. The report then vouches for fewer messages.
void add_delivery_time(Report& report, uint64_t unix_ns);

// The latency that `enough` of these versions of one node's report reach, so that liars cannot
// raise it. Nothing if too few of them have a time, or if `admitted_unix_ns` gives 0.
std::optional<Duration> believe_latency(std::span<const Report> versions, size_t enough,
                                        const std::function<uint64_t(Seq)>& admitted_unix_ns);

}  // namespace toruscast::rollcall

// Holds one source to its configured rate, in bytes and in entries.
#pragma once

#include "base/source_rate.h"
#include "base/time.h"

namespace toruscast {

// Two token buckets that may run into debt. Each is kept as the time at which its debt will be
// paid, as in the generic cell rate algorithm. See docs/guide/rate-limits.md.
class SourceLimiter {
 public:
  // A controller holds itself to this part of its rate and to half the burst, so that its entries
  // may bunch up on the way without putting a neighbour in debt.
  static constexpr double kOwnShare = 0.95;

  // A neighbour's buckets hold one burst. Its debt is capped at as much again, plus one entry, so
  // that catching up on history does not shut it out for long.
  static SourceLimiter at_neighbour(SourceRate rate) { return {rate, 1, SourceRate::kBurst}; }
  static SourceLimiter at_controller(SourceRate rate) {
    return {rate, kOwnShare, SourceRate::kBurst / 2};
  }

  // The debt stays.
  void set_rate(SourceRate rate);

  // For one entry of this size.
  void charge(size_t bytes, Time now);
  // For more bytes of an entry that has been charged.
  void charge_bytes(size_t bytes, Time now);
  // The source is in debt until then.
  Time paid_at() const { return std::max(bytes_paid_at_, entries_paid_at_); }

 private:
  SourceLimiter(SourceRate rate, double share, Duration burst);
  void add_debt(Time& paid_at, double cost_s, double largest_cost_s, Time now) const;

  double bytes_per_s_ = 0;
  double entries_per_s_ = 0;
  double full_entries_per_s_ = 0;
  double share_;
  Duration burst_;
  size_t last_entry_bytes_ = 0;
  Time bytes_paid_at_ = Time::min();
  Time entries_paid_at_ = Time::min();
};

}  // namespace toruscast

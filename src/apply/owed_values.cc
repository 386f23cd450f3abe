#include "apply/owed_values.h"

#include <utility>

namespace toruscast::cli {

void OwedValues::add(const Digest& slot, Seq seq) {
  newest_ = std::max(newest_, seq);
  Debt& debt = by_slot_.try_emplace(slot, Debt{seq, seq}).first->second;
  by_seq_.erase({debt.first, slot});
  debt = {std::min(debt.first, seq), std::max(debt.last, seq)};
  by_seq_.emplace(debt.first, slot);
}

void OwedValues::begin_turn(const Digest& slot) {
  const auto owed = by_slot_.extract(slot);
  if (!owed) return;
  in_turn_.emplace(slot, owed.mapped());
  by_seq_.erase({owed.mapped().first, slot});
}

void OwedValues::end_turn(bool is_still_owed) {
  const auto ended = std::exchange(in_turn_, std::nullopt);
  if (!ended || !is_still_owed) return;
  const auto& [slot, debt] = *ended;
  add(slot, debt.first);
  add(slot, debt.last);
}

void OwedValues::drop_unless(const std::function<bool(const Digest& slot)>& awaits_turn) {
  while (!by_seq_.empty()) {
    const Digest slot = by_seq_.begin()->second;
    // planted: a-listed-value-pays-for-a-later-one
    if (by_slot_.at(slot).last > listed_ || awaits_turn(slot)) return;
    by_slot_.erase(slot);
    by_seq_.erase(by_seq_.begin());
  }
}

Seq OwedValues::first() const {
  return std::min(in_turn_ ? in_turn_->second.first : kNone,
                  by_seq_.empty() ? kNone : by_seq_.begin()->first);
}

}  // namespace toruscast::cli

#include "apply/owed_values.h"

#include <utility>

namespace toruscast::cli {

void OwedValues::add(const Digest& slot, Seq seq) {
  newest_ = std::max(newest_, seq);
  Seq& first = by_slot_.try_emplace(slot, seq).first->second;
  by_seq_.erase({first, slot});
  first = std::min(first, seq);
  by_seq_.emplace(first, slot);
}

void OwedValues::begin_turn(const Digest& slot) {
  const auto owed = by_slot_.extract(slot);
  if (!owed) return;
  in_turn_.emplace(owed.mapped(), slot);
  by_seq_.erase(*in_turn_);
}

void OwedValues::end_turn(bool is_still_owed) {
  const std::optional<Debt> debt = std::exchange(in_turn_, std::nullopt);
  if (debt && is_still_owed) add(debt->second, debt->first);
}

void OwedValues::drop_unless(const std::function<bool(const Digest& slot)>& awaits_turn) {
  while (!by_seq_.empty()) {
    const auto [seq, slot] = *by_seq_.begin();
    if (seq > listed_ || awaits_turn(slot)) return;
    by_slot_.erase(slot);
    by_seq_.erase(by_seq_.begin());
  }
}

Seq OwedValues::first() const {
  return std::min(in_turn_ ? in_turn_->first : kNone,
                  by_seq_.empty() ? kNone : by_seq_.begin()->first);
}

}  // namespace toruscast::cli

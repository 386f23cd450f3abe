#include "lab/appliers/trial_audit.h"

#include <ranges>

namespace toruscast::lab {
namespace {

// Within this time `apply` has seen that a run has ended, and has recorded it.
constexpr Duration kRunRecordedAfter = 100ms;
// A record or a restart may each bring the same value once more, and a run has fewer of those.
constexpr uint64_t kMostRepeats = 20;

std::optional<std::string> value_given_by(const client::Delivery& delivery) {
  return delivery.message.data.empty() ? std::nullopt : std::optional(delivery.message.data);
}

}  // namespace

void TrialAudit::note_kill() {
  if (world_.clock().now() < accepted_at_ + kRunRecordedAfter) accepted_ = accepted_before_;
}

std::optional<size_t> TrialAudit::find_change(const std::optional<std::string>& value) const {
  for (size_t number = accepted_.value_or(0); number < changes_.size(); ++number) {
    if (changes_[number].value == value && (value || changes_[number].is_published)) return number;
  }
  return std::nullopt;
}

void TrialAudit::note_begun(const client::Delivery& delivery, bool is_on_trial) {
  const std::optional<std::string> value = value_given_by(delivery);
  world_.clock().trace("the program on n{} is given {}{}", node_, value.value_or("no value"),
                       is_on_trial ? " on trial" : "");
  repeats_ = !is_on_trial && !is_on_trial_ && delivery.seq == last_seq_ ? repeats_ + 1 : 0;
  if (repeats_ > kMostRepeats)
    world_.ledger().violate("apply on n{} runs the program on one value without end", node_);
  last_seq_ = delivery.seq;
  is_on_trial_ = is_on_trial;
  trials_ += is_on_trial ? 1 : 0;
  // A key's first trial goes back to no value.
  if (find_change(value) || (!value && !accepted_)) return;
  world_.ledger().violate("approvals: the program on n{} has taken {}, and is given {}", node_,
                          changes_.at(accepted_.value_or(0)).value.value_or("a deletion"),
                          value.value_or("a deletion that nobody has approved"));
}

void TrialAudit::note_ended(const client::Delivery& delivery, int /*exit_code*/) {
  held_ = value_given_by(delivery);
  const std::optional<size_t> change = find_change(held_);
  if (is_on_trial_ || !change || !changes_[*change].is_published) return;
  accepted_before_ = std::exchange(accepted_, change);
  accepted_at_ = world_.clock().now();
}

void TrialAudit::note_said(const std::string& line) {
  world_.clock().trace("apply on n{} says: {}", node_, line);
}

std::string TrialAudit::difference() const {
  std::optional<std::string> published;
  for (const ApprovedChange& change : changes_) {
    if (change.is_published) published = change.value;
  }
  if (held_ == published) return {};
  return fmt::format("the program on n{} holds {}, and the key has {}", node_,
                     held_.value_or("no value"), published.value_or("no value"));
}

}  // namespace toruscast::lab

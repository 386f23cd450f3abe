#include "standby/standby_service.h"

#include "standby/conditions.h"
#include "wire/reserved_keys.h"
#include "wire/transaction.h"

namespace toruscast::standby {
namespace {

// A ticket with this bit names one membership. Any other is the number of memberships at the time,
// since the topic may get its first standby while the publish waits.
constexpr StandbyService::Ticket kHasGroup = 1 << 14;
// Answers come in order, so a publish that stays contested must not hold up the others for ever.
constexpr Duration kContestPatience = 10s;

constexpr std::string_view kDropped = "the manifest has dropped a topic that had standbys";
constexpr std::string_view kDeposed =
    "the message is sent, but the topic was being taken over, and the new owner may not have it; "
    "see `toruscast get`";
constexpr std::string_view kContested =
    "the message is sent, but this controller cannot tell whether a standby has taken the topic "
    "over; see its status";

bool touches_term_record(const MessageView& message) {
  const std::optional<Transaction> transaction = transaction_of(message).value_or(std::nullopt);
  return message.key == kTermKey ||
         (transaction &&
          std::ranges::count(transaction->operations, kTermKey, &Transaction::Operation::key) > 0);
}

}  // namespace

const StandbyGroup* StandbyService::group_of(const Membership& membership) const {
  const StandbyGroups& groups = parts_.settings.standby_groups;
  const auto found = groups.find(membership.topic);
  const bool is_same = found != groups.end() && found->second.formed_at == membership.formed_at;
  return is_same ? &found->second : nullptr;
}

size_t StandbyService::find(std::string_view topic) const {
  const auto is_it = [&](const Membership& each) { return each.topic == topic && group_of(each); };
  return std::ranges::find_if(memberships_, is_it) - memberships_.begin();
}

void StandbyService::adopt() {
  for (const auto& [topic, group] : parts_.settings.standby_groups) {
    if (group.members.contains(parts_.own) && find(topic) == memberships_.size())
      memberships_.push_back({topic, group.formed_at});
  }
  INVARIANT(memberships_.size() < kHasGroup);
  for (Membership& each : memberships_) {
    if (!group_of(each) || !parts_.settings.controller(parts_.own)->may_publish(each.topic)) {
      each.takeover.reset();
    } else if (!each.takeover) {
      each.takeover = std::make_unique<Takeover>(parts_, each.topic);
    }
  }
}

Time StandbyService::step(Time now) {
  Time wake = Time::max();
  for (const Membership& each : memberships_) {
    if (each.takeover) wake = std::min(wake, each.takeover->step(now));
  }
  return wake;
}

Takeover* StandbyService::takeover(std::string_view topic) {
  const size_t place = find(topic);
  return place < memberships_.size() ? memberships_[place].takeover.get() : nullptr;
}

std::optional<Refusal> StandbyService::check_publish(const MessageView& message,
                                                     std::optional<Source> if_source,
                                                     Time asked_at) {
  if (if_source.value_or(parts_.own) != parts_.own) {
    return Refusal{
        Refusal::kInvalid,
        fmt::format("a condition does not hold: it names source {}, and this is source {}",
                    *if_source, parts_.own)};
  }
  if (!takeover(message.topic)) {
    auto refusal = if_source ? std::nullopt : check_other_keepers(parts_, message, asked_at);
    if (refusal && refusal->kind == Refusal::kNotReady && asked_at > challenged_for_) {
      challenged_for_ = asked_at;
      parts_.quorum.challenge();
    }
    return refusal;
  }
  if (touches_term_record(message)) return Refusal{Refusal::kInvalid, "that key is reserved"};
  if (parts_.node.is_recovering()) return std::nullopt;  // The node then holds it, and says why.
  const Result<Ownership> ownership = parts_.owners.ownership(message.topic);
  if (!ownership) return Refusal{Refusal::kNotReady, ownership.error()};
  const Term& newest = ownership->newest;
  if (!ownership->owner()) {
    const bool is_coming = ownership->is_claimed_by(parts_.own);
    return Refusal{is_coming ? Refusal::kNotReady : Refusal::kInvalid, ownership->explain()};
  }
  if (newest.source == parts_.own && needs_new_record(*ownership->owner(), parts_.settings))
    return Refusal{Refusal::kNotReady, "this controller is renewing its term; see its status"};
  if (newest.source == parts_.own)
    return if_source ? std::nullopt : check_earlier_owners(parts_, message);
  return Refusal{Refusal::kInvalid, fmt::format("source {} owns this topic; publish there, or run "
                                                "`toruscast take-over` here first",
                                                newest.source)};
}

StandbyService::Ticket StandbyService::ticket_for(std::string_view topic) const {
  const size_t place = find(topic);
  return static_cast<Ticket>(place < memberships_.size() ? kHasGroup | place : place);
}

Verdict StandbyService::may_acknowledge(Ticket ticket, Seq seq, Time now) {
  if (ticket & kHasGroup) return may_acknowledge(memberships_[ticket ^ kHasGroup], seq, now);
  for (Membership& later : std::span(memberships_).subspan(ticket)) {
    const StandbyGroup* group = group_of(later);
    // planted: an-early-publish-ignores-the-new-standby
    if (group && group->first_owner != parts_.own) continue;
    if (const Verdict may = may_acknowledge(later, seq, now); !may.value_or(false)) return may;
  }
  return true;
}

Verdict StandbyService::may_acknowledge(Membership& membership, Seq seq, Time now) {
  if (membership.final_after < seq && seq <= membership.final_until) return true;
  if (!group_of(membership)) return tl::unexpected(kDropped);
  const Result<Ownership> ownership = parts_.owners.ownership(membership.topic);
  const LoggedRecord* owner = ownership ? ownership->owner() : nullptr;
  // planted: an-earlier-terms-publish-is-acknowledged
  const bool is_of_earlier_term = owner && seq <= owner->copied_after;
  if (ownership && (ownership->newest.source != parts_.own || is_of_earlier_term))
    return tl::unexpected(kDeposed);
  if (seq > parts_.quorum.settled_seq(parts_.own)) return false;

  const Seq uncontested = parts_.owners.uncontested(membership.topic, parts_.own, now).seq;
  if (owner && seq <= uncontested) {
    membership.final_after = owner->copied_after;
    membership.final_until = uncontested;
    membership.stalled.reset();
    return true;
  }
  if (!membership.stalled || (owner && membership.stalled->first != uncontested))
    membership.stalled = {uncontested, now};
  if (now < membership.stalled->second + kContestPatience) return false;
  return tl::unexpected(kContested);
}

}  // namespace toruscast::standby

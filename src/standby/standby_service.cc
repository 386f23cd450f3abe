#include "standby/standby_service.h"

#include "standby/conditions.h"
#include "wire/reserved_keys.h"

namespace toruscast::standby {
namespace {

// A ticket with this bit names one membership. Any other is 0 for a topic that has never been this
// controller's state, or counts from 1 in `kept_topics_`.
constexpr StandbyService::Ticket kHasGroup = 1 << 14;
// Answers come in order, so a publish that stays contested must not hold up the others for ever.
constexpr Duration kContestPatience = 10s;

constexpr std::string_view kDropped =
    "the message is sent, but a change of the manifest has dropped this controller's keys of the "
    "topic; see `toruscast get`";
constexpr std::string_view kDeposed =
    "the message is sent, but the topic was being taken over, and the new owner may not have it; "
    "see `toruscast get`";
constexpr std::string_view kContested =
    "the message is sent, but this controller cannot tell whether a standby has taken the topic "
    "over; see its status";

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
      memberships_.push_back(
          {topic, group.formed_at, nullptr, std::make_unique<WriteIntent>(parts_, topic)});
  }
  const Controller& own = *parts_.settings.controller(parts_.own);
  const auto note_kept = [&](const std::string& topic) {
    if (std::ranges::count(kept_topics_, topic) == 0) kept_topics_.push_back(topic);
  };
  std::ranges::for_each(own.state_topics, note_kept);
  for (const auto& [topic, changes] : own.topic_changes) {
    if (own.state_dropped_in(topic) > ManifestVersion()) note_kept(topic);
  }
  INVARIANT(memberships_.size() < kHasGroup && kept_topics_.size() < kHasGroup);
  for (Membership& each : memberships_) {
    if (!group_of(each) || !parts_.settings.controller(parts_.own)->may_publish(each.topic)) {
      each.takeover.reset();
    } else if (!each.takeover) {
      each.takeover = std::make_unique<Takeover>(parts_, each.topic);
    }
  }
}

Time StandbyService::step(Time now) {
  // A challenge is dated by its step, and the step in which a publish is read has begun before it.
  Time wake = std::max(challenge_at_, now);
  if (now >= challenge_at_) {
    parts_.quorum.challenge();
    challenge_at_ = now >= challenged_for_ ? Time::max() : challenged_for_;
  }
  for (const Membership& each : memberships_) {
    if (each.takeover) wake = std::min({wake, each.takeover->step(now), each.intent->step(now)});
  }
  return std::min(wake, vouched_keys_.step(now));
}

tl::expected<Seq, Refusal> StandbyService::publish(const MessageView& message, Time now) {
  if (!takeover(message.topic)) return parts_.node.publish(message);
  return memberships_[find(message.topic)].intent->publish(message, now);
}

bool StandbyService::has_announced(const MessageView& message) const {
  const size_t place = find(message.topic);
  return place < memberships_.size() && memberships_[place].intent->has_announced(message);
}

Time StandbyService::last_announced_at(std::string_view topic) const {
  const size_t place = find(topic);
  return place < memberships_.size() ? memberships_[place].intent->last_announced_at()
                                     : Time::min();
}

bool StandbyService::needs_step() const {
  return std::ranges::any_of(memberships_, [](const Membership& each) {
    return each.takeover && each.intent->needs_step();
  });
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
    if (refusal && refusal->kind == Refusal::kNotReady) challenge_for(asked_at);
    return refusal;
  }
  if (parts_.node.is_recovering()) return std::nullopt;  // The node then holds it, and says why.
  const Result<Ownership> ownership = parts_.owners.ownership(message.topic);
  if (!ownership) return Refusal{Refusal::kNotReady, ownership.error()};
  const Term& newest = ownership->newest;
  if (!ownership->owner()) {
    const bool is_coming = ownership->is_claimed_by(parts_.own);
    return Refusal{is_coming ? Refusal::kNotReady : Refusal::kInvalid, ownership->explain()};
  }
  // A full table has no room for the record of that renewal, until a client deletes a key.
  const state::Rows& rows = parts_.keeper.table(parts_.own).rows();
  if (newest.source == parts_.own && ownership->owner()->is_presumed &&
      (rows.size() < parts_.keeper.max_keys() ||
       rows.contains(state::slot_of(message.topic, kTermKey))))
    return Refusal{Refusal::kNotReady, "this controller is renewing its term; see its status"};
  if (newest.source == parts_.own) {
    if (auto refusal =
            check_names_no_leftover(parts_, message, ownership->owner()->tenure().copied_after))
      return refusal;
    return if_source ? std::nullopt : check_earlier_owners(parts_, message);
  }
  return Refusal{Refusal::kInvalid, fmt::format("source {} owns this topic; publish there, or run "
                                                "`toruscast take-over` here first",
                                                newest.source)};
}

void StandbyService::challenge_for(Time asked_at) {
  if (asked_at <= challenged_for_) return;
  challenged_for_ = asked_at;
  challenge_at_ = std::min(challenge_at_, asked_at);
}

std::optional<Refusal> StandbyService::check_is_not_cut_off(const MessageView& message,
                                                            Time asked_at) {
  if (message.approvals.empty() || !takeover(message.topic) || parts_.node.is_recovering() ||
      parts_.owners.age(message.topic, asked_at) == 0s)
    return std::nullopt;
  challenge_for(asked_at);
  return Refusal{Refusal::kNotReady,
                 "this controller cannot tell whether a standby has taken the topic over, and so "
                 "sends no approved change; see its status"};
}

StandbyService::Ticket StandbyService::ticket_for(std::string_view topic) const {
  if (const size_t place = find(topic); place < memberships_.size())
    return static_cast<Ticket>(kHasGroup | place);
  const auto kept = std::ranges::find(kept_topics_, topic);
  return static_cast<Ticket>(kept == kept_topics_.end() ? 0 : kept - kept_topics_.begin() + 1);
}

Verdict StandbyService::may_acknowledge(Ticket ticket, Seq seq, Time now) {
  if (ticket == 0) return true;
  const bool had_group = (ticket & kHasGroup) != 0;
  const std::string& topic =
      had_group ? memberships_[ticket ^ kHasGroup].topic : kept_topics_[ticket - 1];
  if (has_dropped(topic, seq)) return tl::unexpected(kDropped);
  // The topic may have got its first standby while the publish waited.
  const size_t place = had_group ? ticket ^ kHasGroup : find(topic);
  // planted: an-early-publish-ignores-the-new-standby
  if (place == memberships_.size()) return true;
  return may_acknowledge(memberships_[place], seq, now);
}

// Nothing settles here before this node has every version that is in force.
bool StandbyService::has_dropped(std::string_view topic, Seq seq) const {
  const Controller& own = *parts_.settings.controller(parts_.own);
  const ManifestVersion version = own.state_dropped_in(topic);
  if (version == ManifestVersion() || seq > parts_.quorum.settled_seq(parts_.own) ||
      seq > parts_.last_seq_before(version).value_or(seq))
    return false;
  // After a reimage that bound is too high. Any key that is kept shows that the drop was earlier.
  const state::Table& table = parts_.keeper.table(parts_.own);
  const auto oldest = table.changed_after(topic, Seq(), 1);
  return oldest.empty() || oldest.front().first > seq || !state::keeps_topic(own, table, topic);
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

  const Seq uncontested = parts_.owners.uncontested(membership.topic, parts_.own, now).unforced.seq;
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

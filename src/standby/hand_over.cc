#include "standby/hand_over.h"

#include "wire/reserved_keys.h"

namespace toruscast::standby {
namespace {

// A member whose stream stands still for this long is taken for dead. It is less than the time for
// which `get` waits during a takeover.
constexpr Duration kSilentMemberPatience = 2s;
// A member that goes on with other topics and sets no mark holds up a takeover for this long.
constexpr Duration kBusyMemberPatience = 10s;

}  // namespace

std::string hand_over_key(const Term& claim) {
  Bytes bytes;
  Writer{bytes}(claim);
  return std::string(kReservedKeyPrefix) + kHandOverTag + std::string(as_text(bytes));
}

std::optional<Term> HandOver::unfinished_claim(const Ownership& ownership, Source member) const {
  const Controller* controller = settings_.controller(member);
  if (!controller || controller->state == ControllerState::kRevoked || !ownership.holder ||
      !settings_.approved_topics.find(topic_, settings_.manifest))
    return std::nullopt;
  // A rival's term may have begun too, in an entry that is still on its way.
  const Term claim = owners_.highest_claim(topic_, member);
  if (claim.source != member || claim < ownership.holder->held || claim >= ownership.newest)
    return std::nullopt;
  const state::Table& table = keeper_.table(member);
  const ManifestVersion left = left_at(*controller, topic_);
  const bool has_ended = (left > ManifestVersion() && table.manifest() >= left) ||
                         table.tombstones().find(state::slot_of(topic_, hand_over_key(claim)));
  return has_ended ? std::nullopt : std::optional(claim);
}

Result<> HandOver::await_others(const Ownership& ownership, Time now) {
  if (std::exchange(waiting_claim_, ownership.newest) != ownership.newest) waits_.clear();
  Result<> verdict;
  for (const Source member : settings_.standby_groups.at(topic_).members | std::views::keys) {
    const std::optional<Term> claim = unfinished_claim(ownership, member);
    if (!claim) continue;
    const Index reached = keeper_.table(member).at();
    Wait& wait = waits_.try_emplace(member, *claim, now, reached, now).first->second;
    if (std::exchange(wait.claim, *claim) != *claim) wait.began_at = now;
    if (std::exchange(wait.reached, reached) != reached) wait.reached_at = now;
    if (now <
        std::min(wait.began_at + kBusyMemberPatience, wait.reached_at + kSilentMemberPatience))
      verdict = fail("source {} has yet to finish its last writes", member);
  }
  return verdict;
}

}  // namespace toruscast::standby

#include "standby/conditions.h"

#include "state/revocation.h"
#include "wire/transaction.h"

namespace toruscast::standby {
namespace {

Refusal behind_on(Source other) {
  return {
      Refusal::kNotReady,
      fmt::format("this controller has not caught up with source {}, whose value the condition may "
                  "mean; see its status, or give the condition's source as well as its seq",
                  other)};
}

// A revoked controller's successor counts as a new keeper.
ManifestVersion kept_since(const Controller& keeper, std::string_view topic) {
  const auto changes = keeper.topic_changes.find(topic);
  if (changes == keeper.topic_changes.end()) return keeper.restarted_at;
  return std::max(keeper.restarted_at, changes->second.back().version);
}

// The last entries before a fence need not have settled, so a node can be fresh without them.
bool lacks_good_state(const ControllerParts& parts, const Controller& keeper, Time now) {
  return state::good_state_until(keeper) > Seq() &&
         parts.keeper.table(keeper.source).at() < keeper.fence() &&
         parts.node.status(now).of(keeper.source).last_entry.index < keeper.fence();
}

// Two keepers' streams have no common order, so both could find a key absent at the same moment.
// Only the one that has kept the topic longest may. A new keeper thus never takes that role from
// one whose entries are under way. A revoked keeper gives it up at its fence, where those end.
std::optional<Refusal> check_may_find_absent(const ControllerParts& parts, std::string_view topic) {
  const Controller* own = parts.settings.controller(parts.own);
  if (own == nullptr || own->right(topic) != TopicRight::kState) return std::nullopt;
  std::pair senior(kept_since(*own, topic), parts.own);
  for (const Controller& each : parts.settings.controllers) {
    if (each.right(topic) == TopicRight::kState && each.state != ControllerState::kRevoked)
      senior = std::min(senior, {kept_since(each, topic), each.source});
  }
  if (senior.second == parts.own) return std::nullopt;
  if (parts.settings.controller(senior.second)->is_being_revoked()) {
    return Refusal{Refusal::kNotReady,
                   fmt::format("source {} is being revoked, and has no fence yet", senior.second)};
  }
  return Refusal{
      Refusal::kInvalid,
      fmt::format("several controllers keep this topic, and only source {} can tell that a key has "
                  "no value on any; send the condition there. To test this controller's value "
                  "alone, name its source, as in KEY={}:0",
                  senior.second, parts.own)};
}

}  // namespace

std::optional<Refusal> check_earlier_owners(const ControllerParts& parts,
                                            const MessageView& message) {
  const std::optional<Transaction> transaction = transaction_of(message).value_or(std::nullopt);
  if (!transaction) return std::nullopt;
  for (const auto& [other, member] :
       parts.settings.standby_groups.find(message.topic)->second.members) {
    const auto record = parts.owners.record_of(message.topic, other).value_or(std::nullopt);
    const Controller* controller = parts.settings.controller(other);
    if (other == parts.own || !controller) continue;
    const state::Table& table = parts.keeper.table(other);
    for (const auto& [key, seq] : transaction->conditions) {
      if (seq == Seq()) continue;
      if (!parts.quorum.fresh_as_of(other)) return behind_on(other);
      if (record && record->keys == TermRecord::kNone) continue;
      const auto row = table.rows().find(state::slot_of(message.topic, key));
      if (seq > (row == table.rows().end() ? table.last_seq() : row->second.seq)) continue;
      return Refusal{
          Refusal::kInvalid,
          fmt::format("the key `{}` may also have had seq {} under source {}, which has owned "
                      "this topic; give the condition's source as well as its seq",
                      key, seq, other)};
    }
  }
  return std::nullopt;
}

std::optional<Refusal> check_names_no_leftover(const ControllerParts& parts,
                                               const MessageView& message, Seq copied_after) {
  const std::optional<Transaction> transaction = transaction_of(message).value_or(std::nullopt);
  if (!transaction) return std::nullopt;
  const state::Rows& rows = parts.keeper.table(parts.own).rows();
  for (const auto& [key, seq] : transaction->conditions) {
    const auto row = rows.find(state::slot_of(message.topic, key));
    if (row == rows.end() || row->second.seq != seq || seq > copied_after) continue;
    return Refusal{Refusal::kInvalid,
                   fmt::format("a condition does not hold: seq {} of the key `{}` is from before "
                               "this controller took the topic over. Publish the key again",
                               seq, key)};
  }
  return std::nullopt;
}

std::optional<Refusal> check_other_keepers(const ControllerParts& parts, const MessageView& message,
                                           Time asked_at) {
  const std::optional<Transaction> transaction = transaction_of(message).value_or(std::nullopt);
  if (!transaction || transaction->conditions.empty()) return std::nullopt;
  if (std::ranges::count(transaction->conditions, Seq(), &Transaction::Condition::seq) > 0) {
    if (auto refusal = check_may_find_absent(parts, message.topic)) return refusal;
  }
  for (const Controller& other : parts.settings.controllers) {
    const state::Table& table = parts.keeper.table(other.source);
    if (other.source == parts.own) continue;
    const bool is_keeper = other.right(message.topic) == TopicRight::kState;
    // This comes first, since a node that is behind takes a revoked stamp for the newest.
    if (is_keeper && (parts.quorum.fresh_as_of(other.source) < asked_at ||
                      lacks_good_state(parts, other, asked_at)))
      return behind_on(other.source);
    if (state::has_unchecked_stamp(other, table)) continue;
    if (is_keeper && !table.is_proven()) return behind_on(other.source);
    if (!state::keeps_topic(other, table, message.topic)) continue;
    for (const auto& [key, seq] : transaction->conditions) {
      const auto row = table.rows().find(state::slot_of(message.topic, key));
      if (row == table.rows().end() || state::is_withheld(other, row->second)) continue;
      return Refusal{
          Refusal::kInvalid,
          fmt::format(
              "a condition does not hold: the key `{}` is at seq {} under source {}. To test this "
              "controller's value alone, give the condition's source as well as its seq",
              key, row->second.seq, other.source)};
    }
  }
  return std::nullopt;
}

}  // namespace toruscast::standby

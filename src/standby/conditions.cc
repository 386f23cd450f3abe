#include "standby/conditions.h"

#include "state/revocation.h"
#include "wire/transaction.h"

namespace toruscast::standby {
namespace {

// Whether this node has the other controller's table, with all that had settled by that time.
bool has_caught_up(const ControllerParts& parts, Source other, Time time) {
  return parts.quorum.fresh_as_of(other) >= time && parts.keeper.table(other).is_proven();
}

Refusal behind_on(Source other) {
  return {
      Refusal::kNotReady,
      fmt::format("this controller has not caught up with source {}, whose value the condition may "
                  "mean; see its status, or give the condition's source as well as its seq",
                  other)};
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

std::optional<Refusal> check_other_keepers(const ControllerParts& parts, const MessageView& message,
                                           Time asked_at) {
  const std::optional<Transaction> transaction = transaction_of(message).value_or(std::nullopt);
  if (!transaction || transaction->conditions.empty()) return std::nullopt;
  for (const Controller& other : parts.settings.controllers) {
    const state::Table& table = parts.keeper.table(other.source);
    if (other.source == parts.own || state::has_unchecked_stamp(other, table)) continue;
    if (other.right(message.topic) == TopicRight::kState &&
        !has_caught_up(parts, other.source, asked_at))
      return behind_on(other.source);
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

#include "lab/sim/state_reader.h"

namespace toruscast::lab {

std::optional<Time> StateReader::step(const read::Parts& parts, Time now) {
  promises_nothing_ = parts.quorum.was_ever_forced();
  const MessageView message = ledger_.message(id_).view();
  const request::Get request{
      .topic = message.topic, .key = message.key, .takes_large_value = {true}};
  if (get_.answer(request, SIZE_MAX, parts, *this, now)) return std::nullopt;
  return get_.needs_step() ? now : now + kHeartbeatInterval;
}

// A refusal is never wrong.
void StateReader::queue(const Reply& reply) {
  if (std::holds_alternative<reply::Refused>(reply)) return;
  ledger_.note_read();
  if (const auto* value = std::get_if<reply::Delivery>(&reply)) {
    const Message& truth = ledger_.message(id_);
    if (value->seq != ledger_.seq_of(id_) || !same_bytes(value->message.data, truth.data) ||
        value->blob.value != (truth.value ? truth.value->ref : BlobRef()))
      ledger_.violate("wrong value: n{} gives another for the key of message {}", settings_.self,
                      id_);
  } else if (must_exist_ && !promises_nothing_ &&
             ledger_.quorum_audit().can_be_fresh(settings_, ledger_.rogues())) {
    ledger_.violate("false denial: n{} lacks the key of message {}, which had been acknowledged",
                    settings_.self, id_);
  }
}

}  // namespace toruscast::lab

#include "apply/way_back.h"

#include "client/env.h"
#include "rollout/tuning.h"
#include "state/value.h"

namespace toruscast::cli {
namespace {

using client::Delivery;

auto refuse(std::string_view reason) {
  return fail("{}; publish a value that it accepts, without a rollout", reason);
}

bool is_deleted(const KeyStanding& standing) {
  return standing.current ? standing.current->kind == Delivery::kDeleted : standing.is_deleted;
}

std::optional<Delivery> read_accepted(const client::VersionedKey& stored,
                                      const HeldKeys::Key& accepted, const KeyStanding& standing) {
  const std::optional<Delivery>& current = standing.current;
  // What has gone with its topic, or in a revocation, must not be handed over again.
  if (accepted.source != stored.source ||
      (current ? accepted.value.kept_from != standing.kept_from : !standing.is_deleted))
    return std::nullopt;
  if (current && accepted.value.seq.value == current->seq) return current;
  return client::find_version(stored, accepted.value.seq, kFetchPatience);
}

}  // namespace

Result<std::optional<Delivery>> find_way_back(const client::VersionedKey& stored,
                                              const HeldKeys& held, const KeyStanding& standing) {
  const std::optional<Delivery>& current = standing.current;
  if (current && !standing.has_expired && !is_deleted(standing) &&
      current->source != stored.source.value)
    return fail("the key is source {}'s, so roll it out there", current->source);
  const Digest slot = state::slot_of(stored.topic, stored.key);
  if (held.holds_no_value(slot)) return std::nullopt;
  const HeldKeys::Key* accepted = held.accepted(slot);
  if (!accepted) return refuse("`apply` has no record of the value that the program holds");
  std::optional<Delivery> value = read_accepted(stored, *accepted, standing);
  if (!value) return refuse("this node no longer has the value that the program holds");
  if (time_to_go_back(*value) <= 0s)
    return refuse("the value that the program holds has expired, or is about to");
  // To go back must neither revive such a value nor remove one that is still at work.
  if ((standing.has_expired || is_deleted(standing)) && !held.is_accepted_since_start(slot))
    return refuse(
        "the key's value has expired or is deleted, and the program may or may not still hold it");
  return value;
}

Duration time_to_go_back(const Delivery& earlier) {
  constexpr Duration kLong = 24h;
  const uint64_t expiry_ms = earlier.message.expires_unix_ms;
  if (expiry_ms == 0) return kLong;
  const uint64_t now_ms = client::env().unix_ms();
  const int64_t left_ms = std::min<uint64_t>(expiry_ms - std::min(expiry_ms, now_ms), kLong / 1ms);
  return left_ms * 1ms - rollout::kExpiryMargin;
}

}  // namespace toruscast::cli

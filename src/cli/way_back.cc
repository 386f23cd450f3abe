#include "cli/way_back.h"

#include "cli/handler.h"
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

Result<Delivery> find_held_value(const client::VersionedKey& stored, const HeldKeys& held,
                                 const KeyStanding& standing) {
  const Digest slot = state::slot_of(stored.topic, stored.key);
  const HeldKeys::Key* accepted = held.accepted(slot);
  if (!accepted) return refuse("`apply` has no record of the value that the program holds");
  std::optional<Delivery> value = read_accepted(stored, *accepted, standing);
  if (!value) return refuse("this node no longer has the value that the program holds");
  // To go back must neither revive such a value nor remove one that is still at work.
  const bool is_over = standing.has_expired || has_expired(*value) || is_deleted(standing);
  if (is_over && !held.is_accepted_since_start(slot))
    return refuse(
        "the key's value has expired or is deleted, and the program may or may not still hold it");
  return std::move(*value);
}

}  // namespace

Result<std::optional<Delivery>> find_way_back(const client::VersionedKey& stored,
                                              const HeldKeys& held, const KeyStanding& standing) {
  const std::optional<Delivery>& current = standing.current;
  if (current && !standing.has_expired && !is_deleted(standing) &&
      current->source != stored.source.value)
    return fail("the key is source {}'s, so roll it out there", current->source);
  if (held.holds_no_value(state::slot_of(stored.topic, stored.key))) return std::nullopt;
  Result<Delivery> value = find_held_value(stored, held, standing);
  // A program that was not told of the deletion has not rejected it, and the key has no value.
  if (!value && !current && standing.is_deleted) return std::nullopt;
  TRY(value);
  return std::move(*value);
}

}  // namespace toruscast::cli

#include "cli/way_back.h"

#include "cli/handler.h"
#include "state/value.h"

namespace toruscast::cli {
namespace {

using client::Delivery;

auto refuse(std::string_view reason) {
  return fail("{}; publish a value that it accepts, without a rollout", reason);
}

std::optional<Delivery> read_accepted(const client::VersionedKey& stored,
                                      const HeldKeys::Key& accepted, const KeyStanding& standing) {
  const std::optional<Delivery>& current = standing.current;
  // What has gone with its topic, or in a revocation, must not be handed over again.
  if (!current || accepted.source.value != current->source ||
      accepted.value.kept_from != standing.kept_from)
    return std::nullopt;
  if (accepted.value.seq.value == current->seq) return current;
  return client::find_version(stored, accepted.value.seq, kFetchPatience);
}

}  // namespace

Result<std::optional<Delivery>> find_way_back(const client::VersionedKey& stored,
                                              const HeldKeys& held, const KeyStanding& standing) {
  const Digest slot = state::slot_of(stored.topic, stored.key);
  const std::optional<Delivery>& current = standing.current;
  if (current ? current->kind == Delivery::kDeleted : standing.is_deleted) return std::nullopt;
  if (held.holds_no_value(slot) && (!current || standing.has_expired)) return std::nullopt;
  if (current && current->source != stored.source.value)
    return fail("the key is source {}'s, so roll it out there", current->source);
  if (held.holds_no_value(slot)) return std::nullopt;

  const HeldKeys::Key* accepted = held.accepted(slot);
  if (!accepted) return refuse("`apply` has no record of the value that the program holds");
  std::optional<Delivery> value = read_accepted(stored, *accepted, standing);
  if (!value) return refuse("this node no longer has the value that the program holds");
  // To go back must neither revive an expired value nor remove one that is still at work.
  if ((standing.has_expired || has_expired(*value)) && !held.is_accepted_since_start(slot))
    return refuse("the key's value has expired, and the program may or may not still hold it");
  return value;
}

}  // namespace toruscast::cli

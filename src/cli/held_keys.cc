#include "cli/held_keys.h"

#include "cli/output.h"
#include "state/value.h"

namespace toruscast::cli {

Result<HeldKeys> HeldKeys::open(const std::filesystem::path& cursor) {
  Result<KeyFile> handed = KeyFile::open(cursor.string() + ".keys");
  TRY(handed);
  Result<KeyFile> accepted = KeyFile::open(cursor.string() + ".accepted");
  TRY(accepted);
  // The user may have removed the first file, to give its keys up.
  for (const auto& [slot, key] : std::map(accepted->by_slot())) {
    if (!handed->find(slot)) TRY(accepted->remove(slot));
  }
  HeldKeys held;
  held.handed_ = std::move(*handed);
  held.accepted_ = std::move(*accepted);
  return held;
}

Result<> HeldKeys::add(const Key& key) {
  const Key* known = handed_.find(state::slot_of(key.topic, key.name));
  if (known && known->source == key.source && known->value.kept_from == key.value.kept_from &&
      known->value.seq <= key.value.seq)
    return {};
  return handed_.put(key, /*syncs=*/true);
}

void HeldKeys::accept(const Digest& slot, Seq seq) {
  const Key* handed = handed_.find(slot);
  if (!handed) return;
  Key key = *handed;
  key.value.seq = seq;
  if (const Result<> noted = accepted_.put(key, /*syncs=*/false); !noted) warn(noted.error());
}

Result<> HeldKeys::remove(const Digest& slot) {
  TRY(handed_.remove(slot));
  return accepted_.remove(slot);
}

}  // namespace toruscast::cli

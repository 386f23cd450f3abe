#include "apply/held_keys.h"

#include "command/output.h"
#include "state/value.h"

namespace toruscast::cli {
namespace {

// In the file of accepted values, this stands for a key of which the program holds none.
constexpr Seq kNoValue{UINT64_MAX};

}  // namespace

Result<HeldKeys> HeldKeys::open(const CursorFile& cursor) {
  Result<KeyFile> handed = KeyFile::open(cursor.path().string() + ".keys");
  TRY(handed);
  Result<KeyFile> accepted = KeyFile::open(cursor.path().string() + ".accepted");
  TRY(accepted);
  Result<KeyFile> outlasted = KeyFile::open(cursor.path().string() + ".fences");
  TRY(outlasted);
  const bool may_be_stale = cursor.is_of_earlier_release() || accepted->was_damaged();
  // The user may have removed the first file, to give its keys up.
  for (const auto& [slot, key] : std::map(accepted->by_slot())) {
    if (!handed->find(slot) || may_be_stale) TRY(accepted->remove(slot));
  }
  TRY(accepted->sync());
  HeldKeys held(cursor);
  held.handed_ = std::move(*handed);
  held.accepted_ = std::move(*accepted);
  held.outlasted_ = std::move(*outlasted);
  return held;
}

Result<> HeldKeys::add(const Key& key) {
  const Digest slot = state::slot_of(key.topic, key.name);
  const Key* known = handed_.find(slot);
  if (known && known->source == key.source && known->value.kept_from == key.value.kept_from &&
      known->value.seq <= key.value.seq)
    return {};
  const bool is_new = !known && !cursor_->with_unlisted_keys.contains(key.topic);
  TRY(handed_.put(key, /*syncs=*/true));
  if (is_new) set_aside_[slot] = {key.topic, key.name, key.source, {kNoValue}};
  return {};
}

Result<> HeldKeys::remove(const Digest& slot) {
  note_no_value(slot);
  TRY(handed_.remove(slot));
  TRY(outlasted_.remove(slot));
  return accepted_.remove(slot);
}

const HeldKeys::Key* HeldKeys::find_record(const Digest& slot) const {
  return set_aside_.contains(slot) ? &set_aside_.at(slot) : accepted_.find(slot);
}

const HeldKeys::Key* HeldKeys::accepted(const Digest& slot) const {
  const Key* key = find_record(slot);
  return key && key->value.seq != kNoValue ? key : nullptr;
}

bool HeldKeys::holds_no_value(const Digest& slot) const {
  const Key* key = find_record(slot);
  return key ? key->value.seq == kNoValue : !handed_.find(slot);
}

void HeldKeys::accept(const Key& key) {
  if (const Result<> added = add(key); !added) warn(added.error());
  since_start_.insert(state::slot_of(key.topic, key.name));
  record(key);
  sync();
}

void HeldKeys::note_no_value(const Digest& slot) {
  since_start_.erase(slot);
  if (const Key* key = handed_.find(slot)) record({key->topic, key->name, key->source, {kNoValue}});
  sync();
}

void HeldKeys::begin_run(const Digest& slot, Source source, Seq seq) {
  const Key* key = accepted_.find(slot);
  if (!key || (key->source == source && key->value.seq == seq)) return;
  set_aside_[slot] = *key;
  if (!accepted_.remove(slot)) accepted_.unlink();
  sync();
}

void HeldKeys::note_rejection(const Digest& slot) {
  if (const auto before = set_aside_.extract(slot)) record(before.mapped());
}

Index HeldKeys::outlasted_fence(const Digest& slot, Source source) const {
  const Key* key = outlasted_.find(slot);
  return key && key->source == source ? key->value.kept_from : Index();
}

Result<> HeldKeys::note_outlasted(const Digest& slot, Source source, Index fence) {
  const Key* key = handed_.find(slot);
  if (!key || outlasted_fence(slot, source) == fence) return {};
  return outlasted_.put({key->topic, key->name, source, {key->value.seq, fence}}, /*syncs=*/false);
}

// A file that has missed a change would send the program back too far, so a failure removes it.
void HeldKeys::record(const Key& key) {
  const Digest slot = state::slot_of(key.topic, key.name);
  set_aside_.erase(slot);
  const Key* known = accepted_.find(slot);
  if (known && *known == key) return;
  if (const Result<> noted = accepted_.put(key, /*syncs=*/false); !noted) {
    warn(noted.error());
    accepted_.unlink();
  }
}

void HeldKeys::sync() {
  if (const Result<> synced = accepted_.sync(); !synced) {
    warn(synced.error());
    accepted_.unlink();
  }
}

}  // namespace toruscast::cli

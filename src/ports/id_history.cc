#include "ports/id_history.h"

#include <utility>

#include "base/limits.h"

namespace toruscast {

void IdHistory::add(const Entry& entry) {
  const IdChain& before = entry.header().ids;
  uint64_t number = before.count;
  if (entry.index() <= newest_) {
    if (before.begins_after == chain_.begins_after) {
      for (const IdRecord& record : entry.id_records()) note_used(++number, record);
    }
    return offer(entry);
  }
  newest_ = entry.index();
  if (before.begins_after != chain_.begins_after) fingerprints_ = {};

  // After a gap, nothing is verified until hashes lead back to it from this entry.
  if (before != chain_) unverified_ = {before.count, before.last};
  for (const IdRecord& record : entry.id_records()) {
    put(++number, record);
    note_used(number, record);
  }
  chain_ = entry.ids_after();
  verify();
}

void IdHistory::offer(const Entry& entry) {
  uint64_t number = entry.header().ids.count;
  for (const IdRecord& record : entry.id_records()) offer(++number, record);
}

// Of two unverified records for one place, the one with the lower seq is left over from an earlier
// turn of the ring.
void IdHistory::offer(uint64_t number, const IdRecord& offered) {
  if (number < first() || number > unverified_.number) return;
  if (number == unverified_.number && fill(offered)) return;
  if (offered.seq >= record(number).seq) put(number, offered);
}

bool IdHistory::fill(const IdRecord& record) {
  if (!missing() || record.digest() != unverified_.digest) return false;
  put(unverified_.number, record);
  verify();
  return true;
}

std::optional<IdHistory::Link> IdHistory::missing() const {
  return unverified_.number >= first() ? std::optional(unverified_) : std::nullopt;
}

bool IdHistory::holds(const Link& link) const {
  return record(link.number).digest() == link.digest;
}

uint64_t IdHistory::first() const {
  return chain_.count - std::min<uint64_t>(chain_.count, kRememberedPublishIds) + 1;
}

IdRecord IdHistory::record(uint64_t number) const {
  const size_t place = (number - 1) % kRememberedPublishIds;
  return place < ring_.size() ? ring_[place] : IdRecord{};
}

IdLookup IdHistory::find_archived(const ShortDigest& id) const {
  return archive_ ? archive_(chain_.begins_after, IdFingerprints::fingerprint_of(id))
                  : IdLookup::kUnused;
}

void IdHistory::keep_fingerprints(Archive archive) {
  if (std::exchange(keeps_fingerprints_, true)) return;
  archive_ = std::move(archive);
  for (uint64_t number = chain_.count; number >= first() && number > unverified_.number; --number)
    note_used(number, record(number));
}

void IdHistory::note_used(uint64_t number, const IdRecord& record) {
  if (keeps_fingerprints_)
    add_fingerprint(IdFingerprints::table_of(number), IdFingerprints::fingerprint_of(record.id));
}

void IdHistory::put(uint64_t number, const IdRecord& record) {
  const size_t place = (number - 1) % kRememberedPublishIds;
  if (place >= ring_.size()) {
    ring_.reserve(kRememberedPublishIds);  // growing would hold two copies for a moment
    ring_.resize(place + 1);
  }
  ring_[place] = record;
}

void IdHistory::verify() {
  while (missing() && holds(unverified_)) {
    note_used(unverified_.number, record(unverified_.number));
    unverified_ = {unverified_.number - 1, record(unverified_.number).previous};
  }
}

}  // namespace toruscast

#include "ports/id_history.h"

#include "base/limits.h"

namespace toruscast {

void IdHistory::add(const Entry& entry) {
  if (entry.index() <= newest_) return offer(entry);
  newest_ = entry.index();

  // After a gap, nothing is verified until hashes lead back to it from this entry.
  const IdChain& before = entry.header().ids;
  if (before != chain_) unverified_ = {before.count, before.last};
  uint64_t number = before.count;
  for (const IdRecord& record : entry.id_records()) put(++number, record);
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
    unverified_ = {unverified_.number - 1, record(unverified_.number).previous};
  }
}

}  // namespace toruscast

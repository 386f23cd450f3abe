#include "results/cursor_owner.h"

#include <algorithm>
#include <map>

namespace toruscast::results {
namespace {

constexpr uint8_t kMark = 0xC5;
// The two lower ranks are each sure of this many records, and the administrator of the rest. Any
// rank may use what the others leave free.
constexpr std::ptrdiff_t kRankShare = kMaxCursorRecords / 4;
// Owners with up to this many records count as equal, so that the oldest record among them goes.
// Otherwise many past users with one record each would leave no room for a new cursor's records.
constexpr size_t kModestRecords = 8;

}  // namespace

void mark_owner(CursorRecord& record, CursorOwner owner) {
  if (owner.rank == CursorOwner::kAdministrator) return;
  const FixedBuffer<kOwnerMarkBytes> mark(kMark, uint8_t{owner.rank}, owner.user);
  std::ranges::copy(mark.bytes(), record.tag.begin());
}

CursorOwner owner_of(const CursorRecord& record) {
  uint8_t mark = 0;
  uint8_t rank = 0;
  uint32_t user = 0;
  Reader{record.tag}(mark, rank, user);
  if (mark != kMark || (rank != CursorOwner::kGranted && rank != CursorOwner::kReader)) return {};
  return {static_cast<CursorOwner::Rank>(rank), user};
}

std::ptrdiff_t record_to_evict(std::span<const CursorOwner> owners) {
  CursorOwner::Rank rank = CursorOwner::kAdministrator;
  for (const CursorOwner::Rank lower : {CursorOwner::kGranted, CursorOwner::kReader}) {
    if (std::ranges::count(owners, lower, &CursorOwner::rank) > kRankShare) rank = lower;
  }
  std::map<CursorOwner, size_t> records;
  for (const CursorOwner& owner : owners) ++records[owner];
  const auto load = [&](const CursorOwner& owner) {
    return owner.rank == rank ? std::max(records.at(owner), kModestRecords) : 0;
  };
  return std::ranges::max_element(owners, {}, load) - owners.begin();
}

}  // namespace toruscast::results

// Shares the room for a node's cursor records between its local users. See docs/design/cursors.md.
#pragma once

#include <span>

#include "results/cursor_frames.h"

namespace toruscast::results {

struct CursorOwner {
  enum Rank : uint8_t {
    kAdministrator,  // root and the daemon's own user, who count as one owner
    kGranted,        // a user with an `apply` grant
    kReader,
  };
  Rank rank = kAdministrator;
  uint32_t user = 0;

  auto operator<=>(const CursorOwner&) const = default;
};

// A witness must know whose a record is long after the node has forgotten it. So the first bytes of
// the tag name the owner, and only the rest is compared as a MAC. An administrator's is unmarked.
constexpr size_t kOwnerMarkBytes = 6;
void mark_owner(CursorRecord& record, CursorOwner owner);
CursorOwner owner_of(const CursorRecord& record);

// Takes the owners of more than kMaxCursorRecords records, oldest first, and returns the position
// of the record that has to go. It is never one of the last eight, if those have one owner.
std::ptrdiff_t record_to_evict(std::span<const CursorOwner> owners);

}  // namespace toruscast::results

#pragma once

#include <optional>
#include <vector>

#include "wire/entry.h"

namespace toruscast {

// Where a neighbour of a revoked controller has stopped.
struct StopPosition {
  // After a restart, it cannot tell what it has voted for until it has caught up.
  bool has_caught_up = false;
  // It has voted only for this entry and the chain below it, and has told the controller of no
  // other that it is committed. That covers earlier runs if it has caught up.
  EntryId voted_up_to;
  // If so, it has vouched for no entry from `next` on that is not in `locked`.
  bool has_kept_disk = false;
  EntryId logged;  // the newest entry that it has decided
  Index next;
  std::vector<Digest> locked{};  // one chain, from `next` on
  Index good_state_up_to{};      // it finds the state good after each of those up to here

  std::optional<EntryId> last_vote() const {
    return has_caught_up ? std::optional(voted_up_to) : std::nullopt;
  }
  bool holds(const EntryId& entry) const {
    return entry == logged || (entry.index >= next && entry.index - next < locked.size() &&
                               locked[entry.index - next] == entry.digest);
  }
  bool operator==(const StopPosition&) const = default;
  auto fields() {
    return std::tie(has_caught_up, voted_up_to.index, voted_up_to.digest, has_kept_disk,
                    logged.index, logged.digest, next, locked, good_state_up_to);
  }
};

// A neighbour of a revoked controller, once it neither votes nor vouches for undecided entries.
class StoppedAcceptor {
 public:
  virtual ~StoppedAcceptor() = default;

  // There is no answer while some of those entries are on their way to the disk.
  virtual std::optional<StopPosition> position() const = 0;
  // Tries to get that entry and those below it from the other neighbours, and to stage them.
  virtual void fetch(const EntryId& entry) = 0;
};

}  // namespace toruscast

// What a rogue node does, and when.
#pragma once

#include <bitset>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "base/limits.h"
#include "base/time.h"
#include "ports/links.h"
#include "wire/entry.h"

namespace toruscast::lab {

using StolenKeys = std::map<Source, std::shared_ptr<const Signer>>;

struct Act {
  enum Kind {
    kLie,              // rewrites every copy, roll call report and shard of state that it passes on
    kSpray,            // invents ids, inside and outside the window
    kMute,             // keeps its links alive and says nothing on them
    kAskSpares,        // keeps every spare of every source open at all its neighbours
    kLateShards,       // votes at once, and sends each shard after a delay
    kBadRuns,          // supplies false, slow or endless runs on the bulk path
    kClaimSlow,        // tells the controllers that it takes only a part of their streams
    kSlowDisk,         // is honest, but every sync of a file takes a delay
    kFalseStatements,  // lies as a sentinel, and replays and withholds the others' statements
    // Only a controller can do these.
    kFrameFlood,  // sends one kind of frame in its dearest form, as fast as its links take it
    kEquivocate,  // shows its neighbours two values for each entry
    kPoison,      // has one entry delivered with a false state stamp and publish id, and stops
    kPlant,       // after kPoison: leaves a staged entry and the highest bids for its successor
    kJam,         // after kPoison: proposes an entry on a topic that is not its own
    kDisguise,    // like kPoison, but the entry has a state message, an order, and no stamp
    kMissign,     // signs its proposals with a stolen key, or else one that no manifest names
  };
  Kind kind = kLie;
  Time from = Time::min();
  Time until = Time::max();
  uint64_t gang = 0;  // liars of one gang tell the same lie
  // Ids that it invents, times that it closes and reopens the spares, or seqs that it admits to
  // beyond `percent`.
  uint64_t per_s = 0;
  uint64_t ahead = 0;        // it calls overdue the entry that lies this far past its next one
  bool into_spares = false;  // it sprays into every family, whether the lanes are open or not
  Duration delay{};          // of its shards, or of its syncs
  double percent = 50;       // of its true progress that it admits to
  StolenKeys stolen_keys;
  bool forges_every_vote = false;   // or else a liar now and then spoils only the shard
  uint64_t signs_one_in = 1;        // of the whole entries that a sprayer invents
  PortSet ports = PortSet().set();  // one port makes it a faulty cable, not a faulty node
  // An equivocator shows the true value to the first of these, and its rival to the last.
  std::vector<Port> favoured;
  std::string form;  // of a frame flood: one of kFloodForms

  bool active(Time now) const { return from <= now && now < until; }
};

using Plan = std::vector<Act>;

// Reads {"acts": [{"kind", "from_unix_ns", "until_unix_ns", "gang", "per_s", "ahead",
// "into_spares", "delay_us", "percent", "stolen_keys", "favoured", "form"}]}. `now` and `wall_now`
// are the same instant.
Result<Plan> load_plan(const std::filesystem::path& file, Time now, WallTime wall_now);

}  // namespace toruscast::lab

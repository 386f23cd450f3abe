// What a node can tell an operator.
#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/limits.h"
#include "base/time.h"
#include "wire/entry.h"

namespace toruscast {

// How long a bad copy or a bad frame is held against a link.
constexpr Duration kLately = 5min;

// A disk that has not finished a write for this long is taken to hang, and not just to be busy.
constexpr Duration kDiskHung = 5s;

// A node is not ready once it has lacked an entry for this long, or its links or its disk take it.
constexpr Duration kMaxLag = 1s;
// Nor once a quorum has not confirmed for this long that it has all that is settled. That leaves a
// second beside the wait for the next heartbeat.
constexpr Duration kMaxReadyAge = 2s;
// The age of what no quorum has confirmed since this node started.
constexpr Duration kUnknownAge = Duration::max();

// From best to worst.
enum class State {
  kReady,
  kCatchingUp,       // behind the others, or has not heard from enough sentinels to know
  kRecovering,       // a controller that its neighbours have not yet cleared to publish
  kBehindRetention,  // needs entries that its neighbours no longer keep
  kForked,           // its history of a stream is not the cluster's, so it has stopped that stream
};

std::string_view to_string(State state);  // "ready", "catching-up", ...

// What Readiness finds of one stream.
enum class Verdict {
  kReady,
  kBehind,             // it lacks entries that other nodes have
  kLate,               // entries reach it more than kMaxLag after other nodes
  kNoQuorum,           // too few sentinels are heard to tell
  kFewLinks,           // fewer than a majority of its links are up and quick
  kLacksEarlierEpoch,  // it has not delivered as far as `resume_after`
  kEpochEnded,         // the stream may have gone on in the next epoch, out of this node's sight
  kBehindRetention,
  kPastFence,
};

State state_of(Verdict verdict);

// The entry that a stream is waiting for.
struct Undecided {
  Index index;
  Seq first_seq;  // 0 if unknown, just after a gap
  Duration age{};
  // More trees have spoken than the fault budget, so this is not just a liar's invention.
  bool credible = false;
  std::string reason;
  std::vector<std::optional<Digest>> votes;  // by tree
  std::vector<Port> parents;                 // by tree
};

struct SourceStatus {
  Source source;
  NodeId node;  // its controller
  Seq delivered;
  EntryId last_entry;    // the newest that is decided
  size_t undecided = 0;  // open tallies
  uint64_t lag_entries = 0;
  // While the lag grows: about how long until the neighbours have trimmed what this node lacks.
  std::optional<Duration> retention_left;
  State state = State::kReady;
  std::optional<Undecided> waiting_for;
  std::string alarm;  // evidence that the controller, or more than the budget, is compromised

  std::optional<Port> port;  // that leads to the controller, if this node is its neighbour
  // This node is a neighbour of the controller, and has lost what it promised and staged for it.
  bool forgot = false;
  // It is such a neighbour, and has not caught up with the others since it started.
  bool abstains = false;

  uint64_t signature_checks = 0;  // at a decision, for want of a MAC
  uint64_t seals = 0;             // of the entries that came up for a decision
  uint64_t chained_seals = 0;     // those of them that a later entry's seal has covered
  uint64_t late_macs = 0;         // that came after their entries were decided
  Index last_mac;                 // the highest entry for which one has come
  bool on_spares = false;         // spare trees have lately decided its entries

  Seq resume_after;  // it must deliver this far, whatever the sentinels of this epoch say
  ManifestVersion manifest = kFirstManifest;  // of the last entry

  // `state` follows from this, unless the node is the source's controller and cannot publish.
  Verdict verdict = Verdict::kReady;
  // This long ago, nothing had been settled that this node lacks.
  Duration age{};
  // It hears no quorum, but lacks nothing that the sentinels within its reach have.
  bool has_all_within_reach = false;
  // Why the stream cannot go on, where that is no fault of this node's.
  std::string stall;

  std::optional<Duration> idle_for;  // since the last entry, if this run has seen one
  Duration stuck_for{};              // on an entry that is known to exist; 0 unless that is long
  std::bitset<kMaxLinks> outvoted_lately;  // by port

  std::string obstacle() const;  // if it is not ready
};

struct PortStatus {
  bool up = false;
  uint64_t copies = 0;
  uint64_t spare_copies = 0;  // of those
  // Outvoted. The fault is somewhere on the tree's path, not necessarily in this neighbour.
  uint64_t bad_copies = 0;
  // Malformed, or outside the window. No healthy neighbour sends these.
  uint64_t bad_frames = 0;
  bool bad_frames_lately = false;
  // Each has ended a connection. The fault is in the cable or a card, and not in the protocol.
  uint64_t damaged_records = 0;
  bool damaged_lately = false;
};

struct Status {
  State state = State::kCatchingUp;
  std::string reason;   // empty when ready
  bool paused = false;  // so recently that `sources` do not show it yet
  std::vector<SourceStatus> sources;
  std::vector<PortStatus> ports;
  Duration disk_wait{};  // for how long a write has been waiting for the disk
  size_t tally_bytes = 0;
  Duration round_trip{};  // to its neighbours, as RoundTrips has it
  Duration queueing{};
  std::vector<NodeId> locked_neighbours;  // of a controller: they cannot yet stage its chain
  std::vector<NodeId> slow_neighbours;    // of a controller: they accept its entries seconds late
  bool crawls = false;                    // its entries reach the torus seconds late

  bool has_quorum = true;  // it has heard one within kMaxReadyAge
  ManifestVersion manifest = kFirstManifest;
  // This long ago, no later version was in force. No source's age is less.
  Duration manifest_age{};
  // Set if that is too long ago, and more sentinels than may lie have this version instead.
  std::optional<ManifestVersion> lacked_manifest;

  const SourceStatus& of(Source source) const;  // which is among `sources`
  // Of equally bad states, the first reason stays.
  void worsen(State to, std::string why);
  bool disk_hangs() const { return disk_wait >= kDiskHung; }
  std::optional<Duration> retention_left() const;  // the least of any source
  std::string describe_lacked_manifest() const;
  std::string headline() const;  // "catching-up: 3 entries behind source 0"
};

}  // namespace toruscast

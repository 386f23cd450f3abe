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

// From best to worst.
enum class State {
  kReady,
  kCatchingUp,       // behind the trees, or has not heard from enough of them to know
  kRecovering,       // a controller that its neighbours have not yet cleared to publish
  kBehindRetention,  // needs entries that its neighbours no longer keep
  kForked,           // its history of a stream is not the cluster's, so it has stopped that stream
};

std::string_view to_string(State state);  // "ready", "catching-up", ...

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

  // This node is a neighbour of the controller, and has lost what it promised and staged for it.
  bool forgot = false;
  // It is such a neighbour, and has not caught up with the others since it started.
  bool abstains = false;

  uint64_t signature_checks = 0;  // at a decision, for want of a MAC
  uint64_t late_macs = 0;         // that came after their entries were decided
  Index last_mac;                 // the highest entry for which one has come
  bool on_spares = false;  // spare trees have lately decided its entries, or tell where it ends

  std::optional<Seq> lacks_up_to;  // `resume_after`, if it has not delivered that far
  bool has_ended_epoch = false;    // so the stream may have gone on, out of this node's sight
  // The trees agree on an entry with a topic that this node's config does not give the source.
  bool has_unknown_topic = false;

  bool has_caught_up = false;  // at some time since this node started or was behind retention
  bool news_is_late = false;   // slow links keep it from knowing where the stream ends

  // Too few trees speak to tell where the stream ends, as when the controller's rack is off. But a
  // majority of the neighbours have just what this node has, and none has more.
  bool at_standstill = false;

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

  // More neighbours than may lie have entries of sources that are not in its config.
  std::optional<Source> unknown_source;
  // Of which some source has state, or may have, although this node's config does not give it them.
  std::vector<std::string> foreign_topics;

  // Of equally bad states, the first reason stays.
  void worsen(State to, std::string why);
  bool disk_hangs() const { return disk_wait >= kDiskHung; }
  std::optional<Duration> retention_left() const;  // the least of any source
  std::string describe_unknown_source() const;
  std::string headline() const;  // "catching-up: 3 entries behind source 0"
};

}  // namespace toruscast

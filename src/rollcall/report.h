// What one node says of itself in a roll call, and what to believe of the trees' versions of it.
#pragma once

#include <tuple>

#include "base/bytes.h"
#include "broadcast/status.h"
#include "wire/frames.h"
#include "wire/release.h"

namespace toruscast::rollcall {

using Round = uint32_t;  // wraps, and starts anywhere
using Ports = uint8_t;   // a bit for each

constexpr bool has_port(Ports ports, Port port) { return (ports >> port.value) & 1; }

// Any bytes at all are a report. Zeros are that of a node that has not answered.
struct Report {
  static constexpr size_t kBytes = 32;

  Round round = 0;
  uint8_t answered = 0;  // 0 or 1 on the wire; once believed, by how many trees

  // Of the caller's stream, the disk holds the `held` messages up to `delivered`. If its log has
  // gaps, this is the range with the seq that the call names, or else the last one.
  Seq delivered;
  uint32_t held = 0;
  // With this bit in `troubles`, only the low byte of `held` is that count, and the rest is the
  // time of the delivery: see delivery_latency.h. Once believed, `held` is then the latency in
  // microseconds.
  static constexpr uint8_t kHasTime = 128;
  bool has_time() const { return (troubles & kHasTime) != 0; }
  // The low bits of its newest entry's. Past a fence, one seq can name two generations' messages.
  uint8_t generation = 0;

  uint8_t state = 0;     // a State
  uint8_t manifest = 0;  // the low bits of its version
  uint8_t release = 0;   // a checksum
  uint8_t stuck_s = 0;   // the most of any source, up to 255
  enum Trouble : uint8_t {
    kLacksState = 1,  // it has yet to fetch part of the current state
    kApplyFails = 2,
    kApplyIsHalted = 4,  // stuck or dead
    kAlarm = 8,
    kLacksManifest = 16,  // the sentinels have a version that it lacks, perhaps of the same number
    kHasDamagedLinks = 32,  // See damaged_links().
  };
  uint8_t troubles = 0;
  Ports links_down = 0;
  Ports stalled = 0;  // the controllers on these ports have streams that cannot go on

  // Recent evidence. There is room for two sources' forgeries: the caller's and one other's.
  Ports bad_frames = 0;
  Ports forged = 0;
  Ports other_forged = 0;
  uint32_t other_root = 0;  // that other controller's node

  // While `other_forged` is in use, one of the ports that have lately brought damaged records. Its
  // number travels in the four bits of `other_root` that no node's id needs.
  Ports one_damaged = 0;

  // Of its release. A node's id needs only three bytes, so this travels in the last of
  // `other_root`, as its distance from the first level.
  Level highest_level = kFirstLevel;

  auto fields() {
    return std::tie(round, answered, delivered, held, state, manifest, stuck_s, release, links_down,
                    bad_frames, forged, other_forged, other_root, troubles, generation, stalled);
  }
  bool holds(Seq seq) const {
    return seq <= delivered && delivered - seq < (has_time() ? held & UINT8_MAX : held);
  }
  // The ports that have lately brought damaged records. They take the place of `other_forged` while
  // that is empty, with the node itself as the root, for which no release accuses anybody.
  Ports damaged_links(NodeId self) const {
    return (troubles & kHasDamagedLinks) != 0 && other_root == self.value ? other_forged
                                                                          : one_damaged;
  }
  bool lacks_manifest(ManifestVersion version) const {
    return static_cast<int8_t>(manifest - version.value) < 0 || (troubles & kLacksManifest) != 0;
  }
};

// What no position in the caller's stream can show.
struct RetentionReport {
  static constexpr size_t kBytes = 7;
  static constexpr double kWhole = 1 << 15;
  static constexpr uint8_t kUnlimited = UINT8_MAX;

  // How much of their retention its neighbours have spent since the oldest thing that it lacks, of
  // any stream, in parts of kWhole. See RetentionGauge.
  uint16_t used = 0;
  // What its log is sure to keep, and how much it keeps of large values.
  uint8_t log_size = kUnlimited;
  uint8_t values_size = kUnlimited;
  enum Flag : uint8_t {
    kGetsOn = 1,  // though its position may stand: see RetentionGauge::gets_on()
    kIsPresent = 2,
  };
  uint8_t flags = 0;
  // The sizes of what it takes in a second, and of what it lacks. They count where logs trim by
  // age.
  uint8_t pace = 0;
  uint8_t backlog = 0;

  // A size is a logarithm, and is rounded down by less than a tenth.
  static uint8_t size_of(uint64_t bytes);
  static uint64_t bytes_of(uint8_t size);

  auto fields() { return std::tie(used, log_size, values_size, flags, pace, backlog); }
  bool has(Flag flag) const { return (flags & flag) != 0; }
};

// The short report that back-pressure asks for. Zeros are that of a node that has not answered.
struct PositionReport {
  static constexpr size_t kBytes = 8;  // without `retention`

  Round round = 0;
  uint32_t next_seq = 0;  // the low bits of the first seq that the node has not decided
  std::optional<RetentionReport> retention{};  // in an answer to kRetentionQuestion

  static PositionReport of(Round round, Seq decided) {
    return {round, static_cast<uint32_t>(decided.value + 1)};
  }
  // What a parent says, at level 4, in place of each node behind a link that has long been down.
  static PositionReport cut_off(Round round) { return {round, 0, {{.used = UINT16_MAX}}}; }
  bool is_cut_off() const { return retention && retention->used == UINT16_MAX; }
  auto fields() { return std::tie(round, next_seq); }
  bool is_filled() const { return round != 0 || next_seq != 0; }
  // The last decided seq, given one that is less than two billion from it.
  Seq seq_near(Seq seq) const;
};

constexpr size_t report_bytes(Question question) {
  if (question == kHealthQuestion) return Report::kBytes;
  return PositionReport::kBytes + (question == kRetentionQuestion ? RetentionReport::kBytes : 0);
}

// How far a node had decided the caller's stream, when the call of some round reached it.
struct Position {
  uint32_t rounds_ago = 0;
  Seq decided;
  bool is_hidden = false;  // too few trees reach the node, so only its own MAC bears this out
  std::optional<RetentionReport> retention{};
  // The node has not answered, and so many trees are cut off above it that one truly is. The other
  // fields then say nothing.
  bool is_down = false;
};

// All but `round`, `delivered`, `held`, `generation` and the troubles that a Status does not show,
// for the controller at `caller`.
Report report_health(const Status& status, NodeId self, NodeId caller);

void append_report(Bytes& out, Report report);
Report read_report(ByteSpan reports, size_t place);
void append_report(Bytes& out, PositionReport report);
PositionReport read_position(ByteSpan reports, size_t place, Question question);

// What `enough` of these versions of one node's report bear out: for a number the highest that so
// many reach, and for a bit that so many have set it. With one more than the fault budget, an
// honest version goes at least as far. All zeros if there are too few.
Report believe(std::span<const Report> versions, size_t enough);
// The newest round that `enough` versions reach, and a position that an honest one of those does
// not exceed. The same goes for the retention. So liars can make a node look silent, or even quick,
// but never slow.
std::optional<Position> believe(std::span<Position> versions, size_t enough);

}  // namespace toruscast::rollcall

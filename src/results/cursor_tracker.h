// Tells a cursor of `toruscast apply` that has come back from a backup from one that is current.
#pragma once

#include "broadcast/settings.h"
#include "ports/links.h"
#include "results/cursor_owner.h"
#include "torus/sentinels.h"
#include "wire/apply_frames.h"

namespace toruscast::results {

// This node's own cursors, and what their witnesses have said of them since the daemon started.
//
// A cursor's version rises with each order that has run, and is reported only once it is on disk.
// So a cursor whose version is lower than a witness's is an old copy, and a crash never looks like
// one.
class CursorTracker {
 public:
  using Sentinels = std::bitset<kMaxSentinels>;

  // After this long without a new answer, no more are expected. It spans a request by every route.
  static constexpr Duration kQuietAfter = 2500ms;

  explicit CursorTracker(const Settings& settings) : settings_(settings) {}

  // What the witnesses have to be told. A new cursor or a question is urgent.
  enum class News { kNone, kVersion, kUrgent };
  // A version of 0 only asks. With a secret of zeros, the record stands for the name itself, and
  // its version is the generation.
  News report(const Digest& path, const Digest& secret, uint64_t version, Time now,
              CursorOwner owner = {});
  // Call it once the records of one request have been reported and judged.
  void evict_excess();
  // For a cursor that has just been reported. `heard` are the sentinels within reach, and `quorum`
  // is less than the settings' only if the operator has forced it.
  reply::CursorRegistered judge(const Digest& path, const Digest& secret, bool is_witnessed,
                                Sentinels heard, size_t quorum, Time now) const;

  // The highest version that anybody has shown for a record that has just been reported.
  uint64_t known_version(const Digest& path, const Digest& secret) const {
    return highest_version(find(path, secret), 0);
  }

  CursorRecords records() const;
  // Returns the number of a round, which asks about all cursors so far.
  uint64_t begin_round() { return ++round_; }
  void take_reminder(Port port, CursorRecords records) {
    reminders_[port.value] = std::move(records);
  }
  void take_reply(const CursorExchange& reply, Time now);

 private:
  struct Cursor {
    ShortDigest name{};
    Digest secret{};
    uint64_t reported = 0;     // by `apply`
    uint64_t first_round = 0;  // that asks about it
    Time last_answered_at;
    CursorOwner owner;
    Sentinels answered{};
    std::array<uint64_t, kMaxSentinels> remembered{};  // the highest version that each has shown

    CursorRecord record(uint64_t version) const;
    // The version of this cursor's record among these, if it is genuine. Otherwise 0.
    uint64_t version_in(const CursorRecords& records) const;
  };

  const Cursor& find(const Digest& path, const Digest& secret) const;
  // The highest version that this node knows of, or that more witnesses than `liars` have shown.
  uint64_t highest_version(const Cursor& cursor, size_t liars) const;

  const Settings& settings_;
  std::vector<Cursor> cursors_;  // the one that was reported longest ago comes first
  std::array<std::optional<CursorRecords>, kMaxLinks> reminders_;  // by port
  uint64_t round_ = 0;
};

}  // namespace toruscast::results

// What the controller tells every node about one key: its trial, and its history. The record is the
// value of a reserved key, so it reaches the nodes and outlives the log as all state does.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "toruscast/rollout.h"
#include "wire/codec.h"

namespace toruscast::rollout {

// A saved value. It is there only while the key of that number still has this seq.
struct Copy {
  uint8_t number = 0;
  Seq seq;  // 0 if there is none

  explicit operator bool() const { return seq > Seq(); }
  auto fields() { return std::tie(number, seq); }
};

struct Trial {
  enum Phase : uint8_t { kWithdrawn, kOpen, kKept };
  static constexpr const char* kKeepIdPrefix = "kept-by-rollout-";

  uint64_t id = 0;  // random
  uint8_t phase = kWithdrawn;
  Seq base;  // of the key's value when the trial began. Any newer value ends the trial.
  Copy value;
  // An earlier record that had settled before this one was sent. The lease runs from that moment,
  // so a record that is held up on its way gains no time.
  Seq anchor;
  uint64_t lease_ms = 0;
  // Each `apply` answers with a result for this earlier record: a target says whether it holds the
  // value, and any other that it could take part.
  Seq probe;
  std::string targets;  // encoded Targets, or empty before the first stage

  bool is_open() const { return phase == kOpen; }
  // The publish id of the message that makes the value the key's own.
  std::string keep_id() const { return kKeepIdPrefix + std::to_string(id); }
  auto fields() { return std::tie(id, phase, base, value, anchor, lease_ms, probe, targets); }
};

struct Revision {
  Seq seq;  // of the key's message, or of the copy if it was never the key's value
  uint8_t status = client::Version::kPublished;
  uint64_t unix_ms = 0;
  uint64_t bytes = 0;
  Copy copy;
  std::string note;

  auto fields() { return std::tie(seq, status, unix_ms, bytes, copy, note); }
};

// A rollout keeps its value only while the key is as the trial found it. So the key has had no
// other value between these two, whatever the log still shows.
struct Replacement {
  Seq before;  // 0 if the key had no value
  Seq after;

  bool operator==(const Replacement&) const = default;
  auto fields() { return std::tie(before, after); }
};

struct Record {
  static constexpr size_t kMaxRevisions = 20;
  static constexpr size_t kMaxNoteBytes = 160;
  // Every node holds the copies. The newest two stay whatever their size, for `rollback`.
  static constexpr size_t kMaxCopies = 5;
  static constexpr uint64_t kMaxCopiedBytes = 256 * MiB;

  Trial trial;                      // the latest
  Revision candidate;               // its value
  std::vector<Revision> revisions;  // oldest first
  // That of the last trial that was kept before the latest. Release 0.2.0 leaves it out.
  Extension<1, Replacement> earlier_replacement{};

  std::string encode() const;
  // Any bytes at all are safe.
  static std::optional<Record> decode(std::string_view bytes);

  const Revision* find(Seq seq) const;
  // The seq under which the trial's value has been kept, or else that of its copy.
  Seq kept_as() const;
  // That of the last trial that was kept, or zeros if that is not known.
  Replacement last_replacement() const;
  uint8_t free_copy_number() const;
  // Begins another trial, once the latest has been closed.
  void open(Trial next);
  // For a value that the key has had. It keeps what is already known of that seq.
  void note_copy(Revision revision);
  // Ends the trial, as kept if `kept_as` is a seq. Returns the copies that are no longer needed.
  std::vector<Copy> close(Seq kept_as, std::string_view reason);
};

}  // namespace toruscast::rollout

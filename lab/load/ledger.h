// What was sent, what came of it, and which seq each message has.
#pragma once

#include <map>

#include "base/bytes.h"
#include "lab/rogue/flood_forms.h"
#include "lab/scenario/traffic.h"
#include "wire/hash.h"

namespace toruscast::lab {

// The ways to break a promise of safety.
enum class Wrong {
  kOtherBytes,
  kInvented,
  kRefused,
  kDuplicated,
  kTwoContents,
  kOutOfOrder,
  kNotInLog,
  kStale,
  kDenied,
  kOtherTable,
};
constexpr std::array<std::string_view, 10> kWrongNames = {
    "other_bytes",  "invented",     "refused_but_delivered", "duplicated",
    "two_contents", "out_of_order", "shown_but_not_logged",  "stale_value",
    "denied_key",   "other_table"};

// The last seq of each source.
using Heads = std::map<Source, Seq>;

// Acknowledgements, subscribers and logs all tell it where they saw a message. Whichever comes
// first fixes the message's seq, and the rest must agree. Safe to use from several threads.
class Ledger {
 public:
  // Each source may also publish this many changes of the manifest, which take seqs.
  explicit Ledger(std::span<const Planned> messages, std::span<const Source> compromised = {},
                  size_t changes = 0);
  bool is_allowed_change(std::string_view topic) const;

  std::span<const Planned> messages() const { return messages_; }

  // The message is about to be sent, with this publish id. The id changes after a refusal, so
  // that a refused attempt can be told from the retry if it is ever delivered.
  std::string send(size_t message);
  void note_refused(size_t message);
  void note_unknown(size_t message);
  void note_acknowledged(size_t message, Source source, Seq seq, RunTime at = kNever);

  // Which message has this publish id, or what is wrong with seeing it there.
  tl::expected<size_t, Wrong> identify(std::string_view publish_id, Source source, Seq seq);

  // A compromised controller may sign messages that were not planned, which have no publish id, or
  // one that is marked as invented. They are not wrong, but every log must have the same message at
  // each of its seqs.
  bool is_compromised(Source source) const;
  bool is_unplanned(std::string_view publish_id, Source source) const {
    return (publish_id.empty() || publish_id.starts_with(kInventedIdPrefix)) &&
           is_compromised(source);
  }
  // False if another log had a message with another fingerprint there.
  bool agrees(Source source, Seq seq, const Digest& fingerprint);
  void raise_acknowledged_head(Source source, Seq seq);

  // Another lab process publishes this message, or did until its machine was lost. Any attempt may
  // then show up, though only one.
  void disown(size_t message);
  bool owns(size_t message) const { return fates_[message].owned; }

  // All that a ledger knows of one message. Ledgers of several machines must agree on it.
  struct Record {
    static constexpr uint64_t kUnknown = 0, kNeverSent = 1, kFirstAttempt = 2;
    uint64_t seq = 0;
    uint64_t attempt = kUnknown;  // the only one that may be delivered
    bool owned = false;
    bool acknowledged = false;
    bool operator==(const Record&) const = default;
  };
  Record record(size_t message) const;
  // For a message that was disowned. A disagreement is charged to `witness`.
  void absorb(size_t message, const Record& record, NodeId witness);
  // Which message has this seq, if that is known.
  std::optional<size_t> holder(Source source, Seq seq) const;

  bool was_sent(size_t message) const { return fates_[message].ever_sent; }
  bool is_acknowledged(size_t message) const { return fates_[message].acknowledged; }
  // kNever unless this process saw the acknowledgement.
  RunTime acknowledged_at(size_t message) const { return fates_[message].acknowledged_at; }
  std::vector<RunTime> acknowledgement_times() const;  // by message
  Seq seq_of(size_t message) const { return Seq(fates_[message].seq); }
  size_t acknowledged() const { return acknowledged_; }
  Heads acknowledged_heads() const;

  // Of a copy of its data that has been found exact, or 0.
  std::atomic<uint64_t>& exact_checksum(size_t message, bool is_compressed) {
    return fates_[message].exact_checksums.at(is_compressed);
  }

  // Broken promises, wherever they were seen.
  void accuse(Wrong wrong, NodeId node, Source source, Seq seq);
  struct Charges {
    std::array<uint64_t, kWrongNames.size()> counts{};
    std::vector<std::string> examples;
    uint64_t total() const;
  };
  Charges charges() const;
  void add_charges(const Charges& others);

 private:
  struct Fate {
    std::atomic<uint64_t> told_attempt = Record::kUnknown;  // once it is disowned
    std::atomic<uint32_t> attempt = 0;
    std::atomic<bool> owned = true;
    std::atomic<bool> ever_sent = false;
    std::atomic<bool> in_doubt = false;  // an earlier send with the present id may be delivered
    std::atomic<bool> acknowledged = false;
    std::atomic<RunTime> acknowledged_at = kNever;
    std::atomic<uint64_t> seq = 0;
    std::array<std::atomic<uint64_t>, 2> exact_checksums{};
  };
  struct Stream {
    std::vector<std::atomic<uint64_t>> holders;  // of seq - 1: its message + 1, or 0
    std::atomic<uint64_t> acknowledged_head = 0;
    bool compromised = false;
    std::map<Seq, Digest> fingerprints;  // take the place of `holders` if it is compromised
  };

  std::optional<Wrong> check_attempt(size_t message, uint32_t attempt);
  std::optional<Wrong> tell_attempt(size_t message, uint64_t attempt);
  std::optional<Wrong> bind(size_t message, Source source, Seq seq);

  std::span<const Planned> messages_;
  size_t changes_;
  std::vector<Fate> fates_;
  std::map<Source, Stream> streams_;
  std::atomic<size_t> acknowledged_ = 0;
  std::mutex fingerprints_mutex_;
  mutable std::mutex charges_mutex_;
  Charges charges_;
};

}  // namespace toruscast::lab

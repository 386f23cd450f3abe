// Judges one node's log against what was sent. It is shown the messages, and reads no file.
#pragma once

#include <set>

#include "lab/load/gap.h"
#include "lab/load/ledger.h"
#include "lab/load/payloads.h"
#include "wire/entry.h"

namespace toruscast::lab {

// What is wrong goes to the ledger's charges.
class LogCheck {
 public:
  struct Leeway {
    bool trimmed = false;  // retention may have taken the start of each stream
    bool damaged = false;  // a fault has spoiled its disk, and it never got the chance to repair it
    // For an equivocator: the data of all that it signs besides the planned messages.
    std::map<Source, std::set<std::string, std::less<>>> rivals;
    std::vector<Gap> skipped;  // it may lack these, since it has reported them
  };

  LogCheck(NodeId node, Leeway leeway, Ledger& ledger, const Payloads& payloads);

  // In the log's order.
  void read_as_stored(Source source, Seq seq, const StoredMessage& message);
  void read(Source source, Seq seq, const MessageView& message) {
    read_as_stored(source, seq, uncompressed(message));
  }
  // The log itself says that it has skipped what comes before the source's next message. Those
  // messages are then missing, but the next one is not out of order.
  void note_logged_skip(Source source) { skipping_.insert(source); }
  // The same for a hole in the log. Call it before the first message is read.
  void note_hole(Gap hole) { holes_.push_back(hole); }
  void count(const Entry& entry);
  // After the last: all that the node has shown to a subscriber must have been there. That is all
  // after `began` and up to `shown`, except for the gaps that it has told the subscriber of.
  void compare_with_shown(const Heads& shown, const std::vector<Gap>& told = {},
                          const Heads& began = {});

  // The acknowledged messages of each source that it lacks.
  std::map<Source, uint64_t> missing() const;
  // When the newest message that retention has taken was due.
  std::optional<RunTime> newest_trimmed() const;
  const Heads& heads() const { return heads_; }
  // The last seq of each source before the first that it lacks, retention aside.
  const Heads& unbroken_heads() const { return unbroken_; }

  struct Volume {
    uint64_t entries = 0;
    uint64_t bytes = 0;
  };
  // What count() was shown of the node's own source.
  Volume own() const { return own_; }

 private:
  std::optional<Wrong> judge(Source source, Seq seq, const StoredMessage& message);
  bool is_skipped(Source source, Seq first, Seq last) const;
  bool is_in_hole(Source source, Seq seq) const;
  bool is_trimmed(size_t index) const;

  NodeId node_;
  Leeway leeway_;
  Ledger& ledger_;
  const Payloads& payloads_;
  Heads heads_;
  Heads unbroken_;
  std::map<Source, Seq> firsts_;
  std::set<Source> skipping_;
  std::vector<Gap> holes_;
  std::vector<Gap> jumps_;  // what lies between two messages that follow each other in the log
  std::vector<bool> held_;  // by message
  Bytes scratch_;
  Volume own_;
};

}  // namespace toruscast::lab

#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "wire/codec.h"
#include "wire/report_notes.h"

namespace toruscast::results {

// The gaps that an applier has passed over, and its latest interrupted order.
class Incidents {
 public:
  static constexpr size_t kMaxGaps = 32;

  struct Gap {
    Source source;
    SkippedSeqs seqs;
  };
  struct Interruption {
    Source source;
    Seq seq;
    WallTime at;  // The steady clock begins again at a reboot.
  };

  bool is_empty() const { return gaps_.empty() && !interruption; }
  // Whether one gap has all of these.
  bool covers(Source source, SkippedSeqs seqs) const;
  // Returns the oldest gap, if that had to make room.
  std::optional<Gap> add(Gap gap);
  // Forgets what concerns later messages than `last`, and returns whether there was any.
  bool drop_after(Source source, Seq last);

  void write(Writer& out) const;
  static std::optional<Incidents> read(Reader& in);

  std::optional<Interruption> interruption;

 private:
  std::vector<Gap> gaps_;  // the oldest first
};

}  // namespace toruscast::results

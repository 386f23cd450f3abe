// Two things that a program can say in the `error` of a ReportResult which is no failure. They are
// text there, and not extensions, because release 0.3.0 ignores such text and hangs up at an
// extension. A running `apply` must go on reporting when its node is rolled back to that release.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/parse_number.h"

namespace toruscast {

// With a success: no command has run, so none is counted.
constexpr std::string_view kNothingToUndo = "nothing to undo";

// With seq 0 and the outcome "expired": the program has gone on without these messages.
struct SkippedSeqs {
  Seq first;
  Seq last;

  bool contains(Seq seq) const { return first <= seq && seq <= last; }

  std::string to_note() const {
    return std::to_string(first.value) + "-" + std::to_string(last.value);
  }

  static std::optional<SkippedSeqs> from_note(std::string_view note) {
    const size_t hyphen = note.find('-');
    SkippedSeqs seqs;
    if (hyphen == std::string_view::npos ||
        !parse_number(note.substr(0, hyphen), seqs.first.value) ||
        !parse_number(note.substr(hyphen + 1), seqs.last.value) || seqs.first == Seq() ||
        seqs.last < seqs.first)
      return std::nullopt;
    return seqs;
  }
};

}  // namespace toruscast

// What a program can say in the `error` of a ReportResult which is no failure. These are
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

// The rest have seq 0 and the outcome "running". Each replaces the one before, for as long as the
// connection lasts.

// It is followed by a phrase that names an order which has waited too long, or by nothing.
constexpr std::string_view kOverdueNote = "overdue ";

// The program holds the newest value of every key that it takes, and that the source has last
// changed up to `last`.
struct PassedValues {
  static constexpr std::string_view kPrefix = "passed ";
  Seq last;

  std::string to_note() const { return std::string(kPrefix) + std::to_string(last.value); }

  static std::optional<PassedValues> from_note(std::string_view note) {
    PassedValues passed;
    if (!note.starts_with(kPrefix) || !parse_number(note.substr(kPrefix.size()), passed.last.value))
      return std::nullopt;
    return passed;
  }
};

// The program is done with the source's orders up to `last`, and has reported on those that it ran.
// Those that it has read and not finished lie after that, up to `last_in_hand`.
struct PassedOrders {
  static constexpr std::string_view kPrefix = "orders ";
  Seq last;
  Seq last_in_hand;

  std::string to_note() const {
    return std::string(kPrefix) + std::to_string(last.value) + " " +
           std::to_string(last_in_hand.value);
  }

  static std::optional<PassedOrders> from_note(std::string_view note) {
    if (!note.starts_with(kPrefix)) return std::nullopt;
    note.remove_prefix(kPrefix.size());
    const size_t space = note.find(' ');
    PassedOrders passed;
    if (space == std::string_view::npos ||
        !parse_number(note.substr(0, space), passed.last.value) ||
        !parse_number(note.substr(space + 1), passed.last_in_hand.value))
      return std::nullopt;
    return passed;
  }
};

}  // namespace toruscast

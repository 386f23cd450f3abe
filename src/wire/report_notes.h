// What a program can say in the `error` of a ReportResult which is no failure. These are
// text there, and not extensions, because release 0.3.0 ignores such text and hangs up at an
// extension. A running `apply` must go on reporting when its node is rolled back to that release.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/parse_number.h"

namespace toruscast {

// A node keeps no more of a failure's error, and of the name of the program that reports it.
constexpr size_t kMaxErrorBytes = 200;
constexpr size_t kMaxApplierNameBytes = 256;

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

// False unless the note is that prefix, and then just so many numbers with a space between two.
inline bool read_note(std::string_view note, std::string_view prefix,
                      std::initializer_list<Seq*> seqs) {
  if (!note.starts_with(prefix)) return false;
  size_t next = prefix.size();
  for (Seq* seq : seqs) {
    const size_t end = std::min(note.find(' ', next), note.size());
    if (next > end || !parse_number(note.substr(next, end - next), seq->value)) return false;
    next = end + 1;
  }
  return next > note.size();
}

// It is followed by a phrase that names an order which has waited too long, or by nothing.
constexpr std::string_view kOverdueNote = "overdue ";

// Each value or deletion of the source up to `last` has had its turn, or a newer one of its key
// has, unless the program does not take that key. The program has succeeded on them all, but for
// the keys that it lacks: those that have failed, expired or been withheld.
struct PassedValues {
  static constexpr std::string_view kPrefix = "passed ";
  Seq last;
  // No message before this seq is lacking.
  Seq lacks_since{};
  // The newest message of each key that it lacks lies between these. Both are 0 if there is none.
  Seq first_lacking{};
  Seq last_lacking{};

  void add_lacking(Seq since, Seq first, Seq until) {
    const bool is_first = last_lacking == Seq();
    lacks_since = is_first ? since : std::min(lacks_since, since);
    first_lacking = is_first ? first : std::min(first_lacking, first);
    last_lacking = std::max({last_lacking, until, Seq(1)});
  }
  bool may_lack_key_changed_at(Seq newest) const {
    return last_lacking > Seq() && first_lacking <= newest && newest <= last_lacking;
  }
  // For messages whose keys are unknown.
  bool may_lack_any(Seq first, Seq until) const {
    return first <= last_lacking && lacks_since <= until;
  }

  std::string to_note() const {
    std::string note(kPrefix);
    for (const Seq seq : {last, lacks_since, first_lacking})
      note += std::to_string(seq.value) + " ";
    return note + std::to_string(last_lacking.value);
  }

  static std::optional<PassedValues> from_note(std::string_view note) {
    PassedValues passed;
    const bool is_sound =
        read_note(note, kPrefix,
                  {&passed.last, &passed.lacks_since, &passed.first_lacking, &passed.last_lacking});
    return is_sound ? std::optional(passed) : std::nullopt;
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
    PassedOrders passed;
    const bool is_sound = read_note(note, kPrefix, {&passed.last, &passed.last_in_hand});
    return is_sound ? std::optional(passed) : std::nullopt;
  }
};

}  // namespace toruscast

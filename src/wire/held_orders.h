// Notes like those of report_notes.h, with which a program says what it still owes.
#pragma once

#include <vector>

#include "base/limits.h"
#include "wire/report_notes.h"

namespace toruscast {

// The program is about to leave because its work is done, and not because it was told to stop.
constexpr std::string_view kDoneNote = "done";

// The node's reason for an applied prerequisite that is an order. A value's success does not last.
constexpr std::string_view kSucceededForGood = "it is an order, and has succeeded";

// The program is done with the source's orders up to `last`, but for `seqs`, and has reported on
// those that it ran. It replaces PassedOrders, in which one long job hides the end of all later
// ones.
struct HeldOrdersNote {
  static constexpr std::string_view kPrefix = "holds ";
  static constexpr size_t kMaxBytes = 32 * KiB;
  Seq last;
  std::vector<Seq> seqs{};  // in rising order

  bool holds(Seq seq) const { return std::ranges::binary_search(seqs, seq); }
  bool has_passed(Seq seq) const { return seq <= last && !holds(seq); }

  // Keeps at most so many seqs, and says nothing of the orders beyond them.
  void shorten(size_t count) {
    if (seqs.size() <= count) return;
    last = std::min(last, seqs[count] - 1);
    seqs.resize(count);
    seqs.shrink_to_fit();
  }

  // After `last` comes the distance of each seq from the one before.
  std::string to_note() const {
    std::string distances;
    Seq before;
    for (const Seq seq : seqs) {
      if (distances.size() >= kMaxBytes)
        return std::string(kPrefix) + std::to_string(std::min(last, seq - 1).value) + distances;
      distances += " " + std::to_string(seq - before);
      before = seq;
    }
    return std::string(kPrefix) + std::to_string(last.value) + distances;
  }

  static std::optional<HeldOrdersNote> from_note(std::string_view note) {
    if (!note.starts_with(kPrefix)) return std::nullopt;
    size_t next = kPrefix.size();
    const auto read = [&](uint64_t& number) {
      const size_t end = std::min(note.find(' ', next), note.size());
      const std::string_view digits = note.substr(next, end - next);
      next = end + 1;
      return parse_number(digits, number);
    };
    HeldOrdersNote held;
    if (!read(held.last.value)) return std::nullopt;
    for (Seq seq; next <= note.size(); held.seqs.push_back(seq)) {
      uint64_t distance = 0;
      if (!read(distance) || distance == 0 || distance > UINT64_MAX - seq.value)
        return std::nullopt;
      seq = seq + distance;
    }
    return held;
  }
};

}  // namespace toruscast

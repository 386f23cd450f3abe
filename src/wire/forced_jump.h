// The seqs that a controller leaves out when an operator has forced its start. It has then not
// heard from all who may know better, so its next seqs may have been used. See
// journal/forced-starts.md.
#pragma once

#include <fmt/format.h>

#include "base/ids.h"

namespace toruscast {

// A jump is a multiple of this, because the roll call and the tickets of large values carry only
// the low 32 bits of a seq.
constexpr uint64_t kJumpUnitSeqs = uint64_t{1} << 32;
// At 3,000 messages a second, a lost history would need 11 years to get this far.
constexpr uint64_t kLeastJumpSeqs = uint64_t{1} << 40;
constexpr uint64_t kMostJumpSeqs = uint64_t{1} << 44;
// No jump ends past this, so that programs which read JSON's numbers as doubles get every seq
// right.
constexpr Seq kLastJumpTarget{uint64_t{1} << 52};

// Two forced starts from one backup should seldom make the same jump.
constexpr uint64_t forced_jump(uint64_t random) {
  return kLeastJumpSeqs +
         random % ((kMostJumpSeqs - kLeastJumpSeqs) / kJumpUnitSeqs) * kJumpUnitSeqs;
}

// Whether a gap of so many seqs has a jump in it. No stream sends that many.
constexpr bool has_forced_jump(uint64_t gap_seqs) { return gap_seqs >= kLeastJumpSeqs; }

// How many of so many consecutive seqs are not left out by jumps. With a jump among them, it is
// right for up to four billion.
constexpr uint64_t without_jumps(uint64_t seqs) {
  return has_forced_jump(seqs) ? seqs % kJumpUnitSeqs : seqs;
}

// What a reader is told of such a gap.
inline std::string describe_forced_jump(uint32_t source, uint64_t first, uint64_t last) {
  return fmt::format(
      "source {} goes on at seq {} after a forced start. This node lacks any messages that it has "
      "sent from seq {} on",
      source, last + 1, first);
}

}  // namespace toruscast

// What a controller says about its part in a topic that has standbys. See docs/guide/standby.md.
//
// The record is the value of a reserved key of that topic, in the controller's own table. So it
// outlives retention and comes back after a reimage as all state does. It counts only if it has the
// same claim as the controller's newest entry, which cannot take one back: wire/term_claims.h.
#pragma once

#include <optional>

#include "wire/codec.h"

namespace toruscast::standby {

// One controller's turn as a topic's owner, like a ballot in Paxos. No two controllers share one.
struct Term {
  // The manifest's version at the claim. A revocation thus outranks any number that an attacker has
  // used up.
  ManifestVersion version;
  uint32_t number = 0;
  Source source;

  auto operator<=>(const Term&) const = default;
  auto fields() { return std::tie(version, number, source); }
};

// What has come down to a term, once some takeover has left keys out.
struct Lineage {
  // Each of these sources' values after that seq has, unless its key was deleted or is listed.
  std::vector<std::pair<Source, Seq>> inherits_after{};
  std::vector<uint64_t> left_out{};  // the first eight bytes of each key's slot
  Seq copied_until;                  // the takeover's last message

  std::optional<Seq> after(Source source) const {
    const auto found = std::ranges::find(inherits_after, source, &std::pair<Source, Seq>::first);
    return found == inherits_after.end() ? std::nullopt : std::optional(found->second);
  }
  bool operator==(const Lineage&) const = default;
  auto fields() { return std::tie(inherits_after, left_out, copied_until); }
};

// One member's messages that a takeover has not seen, and that no later term can therefore have.
struct MissedWrites {
  static constexpr Seq kOpen{UINT64_MAX};

  Source source;
  Seq after;
  Seq until = kOpen;  // It is set when that member begins a term again.

  bool operator==(const MissedWrites&) const = default;
  auto fields() { return std::tie(source, after, until); }
};

struct TermRecord {
  // What the controller's other rows of the topic are.
  enum Keys : uint8_t {
    kNone,
    kCopying,  // They are worthless, and the term `held` has begun.
    kWhole,    // They are those of the term `held`, which is its own.
  };

  Term claimed;  // the highest that it has claimed
  uint8_t keys = kNone;
  Term held;
  // With kWhole: its messages on the topic up to this seq are from before it took these keys over.
  Seq copied_after;
  // A key that it lacks may yet have been published: before the topic was state, or by a controller
  // that has been revoked.
  bool may_lack_keys = false;
  // The last term that began without some keys of the one before, which were not deleted; or 0.
  Term lost_keys_in;
  Extension<1, Lineage> lineage{};
  // The operator has accepted the risk of the takeover that is under way, which a restart resumes.
  Extension<2, bool> accepts_risk{};
  // Its rows up to `copied_after` do not count. A term that release 0.4.0 began has served them.
  Extension<3, bool> voids_leftovers{};
  // Oldest first. A term that release 0.4.0 began has none, and hands none on.
  Extension<4, std::vector<MissedWrites>> missed{};

  bool has_lost_keys() const { return held.number > 0 && lost_keys_in == held; }
  bool has_missed(Source source, Seq seq) const {
    return std::ranges::any_of(missed.value, [&](const MissedWrites& each) {
      return each.source == source && each.after < seq && seq <= each.until;
    });
  }
  bool operator==(const TermRecord&) const = default;
  auto fields() {
    return std::tie(claimed, keys, held, copied_after, may_lack_keys, lost_keys_in, lineage,
                    accepts_risk, voids_leftovers, missed);
  }

  Bytes encode() const {
    Bytes bytes;
    Writer{bytes}(*this);
    return bytes;
  }
  // Any bytes at all are safe.
  static std::optional<TermRecord> decode(ByteSpan bytes) {
    TermRecord record;
    Reader in(bytes);
    in(record);
    const bool is_sound =
        in.done_but_for_extensions() && record.keys <= kWhole && record.held <= record.claimed;
    return is_sound ? std::optional(record) : std::nullopt;
  }
};

}  // namespace toruscast::standby

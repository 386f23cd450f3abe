// What the sentinels tell each other while they agree on a fence. See docs/guide/revocation.md.
#pragma once

#include "manifest/change.h"
#include "ports/stopped_acceptor.h"
#include "reconfig/frames.h"

namespace toruscast::reconfig {

// Where a revoked controller's stream has stopped, as one sentinel sees it.
struct StreamReport {
  Index logged;  // its last entry
  // The last entry that any node can have delivered, as the controller's neighbours have shown.
  StreamEnd end;

  bool operator==(const StreamReport&) const = default;
  auto fields() { return std::tie(logged, end); }
};

// A fence step, and the sentinels that have proposed it in its round.
struct FenceProposal {
  uint64_t round = 0;  // 0 if there is none
  std::vector<StreamEnd> ends;
  std::vector<Vote> signatures;  // by rising sentinel

  bool is_same_step(const FenceProposal& other) const {
    return round == other.round && ends == other.ends;
  }
  auto fields() { return std::tie(round, ends, signatures); }
};

// All that one sentinel has to say. It is on that sentinel's disk before anybody hears it, and it
// replaces those with a lower serial.
struct FenceBallot {
  using SignedFrame = SignedFenceBallot;
  static constexpr std::string_view kLabel = "toruscast fence ballot";
  // It has at most 26 signatures, and names each stream three times.
  static constexpr size_t kMaxBytes = 4 * KiB + kMaxRevocationsPerChange * 3 * 64;
  // The room that a change of so many revocations leaves for the deleted keys of each.
  static constexpr size_t most_deletions(size_t streams) {
    return (kMaxRevocationsPerChange / streams - 1) * 64 / sizeof(uint64_t);
  }

  ManifestVersion version;  // the one in which the streams are stopping
  uint64_t serial = 0;
  std::vector<StreamReport> reports;  // by rising source
  FenceProposal proposal;             // its latest, with its own signature alone
  FenceProposal lock;                 // the latest that it knows a quorum to have proposed
  std::string vote;                   // for the lock's step, or empty

  auto fields() { return std::tie(version, serial, reports, proposal, lock, vote); }
  std::vector<StreamEnd*> ends() {
    std::vector<StreamEnd*> all;
    all.reserve(reports.size() + proposal.ends.size() + lock.ends.size());
    for (StreamReport& report : reports) all.push_back(&report.end);
    for (StreamEnd& end : proposal.ends) all.push_back(&end);
    for (StreamEnd& end : lock.ends) all.push_back(&end);
    return all;
  }
};

// What a neighbour of a revoked controller says once it has stopped voting.
struct StopStatement {
  using SignedFrame = SignedStopStatement;
  static constexpr std::string_view kLabel = "toruscast stop statement";
  static constexpr size_t kMaxBytes = KiB + kMaxProposedEntries * sizeof(Digest);

  ManifestVersion version;  // the one in which the stream is stopping
  uint64_t serial = 0;
  StopPosition position{};

  auto fields() { return std::tie(version, serial, position); }
  static std::vector<StreamEnd*> ends() { return {}; }
};

Bytes encode_ballot(auto ballot) {
  Bytes bytes;
  Writer{bytes}(ballot);
  if (std::ranges::any_of(ballot.ends(), &StreamEnd::has_findings)) {
    for (const StreamEnd* end : ballot.ends()) Writer{bytes}(end->findings);
  }
  if (std::ranges::any_of(ballot.ends(), &StateFindings::has_true_fingerprint,
                          &StreamEnd::findings)) {
    for (const StreamEnd* end : ballot.ends()) {
      if (end->findings.has_false_stamp) Writer{bytes}(end->findings.true_fingerprint);
    }
  }
  return bytes;
}

// Any bytes at all are safe.
template <class Ballot>
std::optional<Ballot> decode_ballot(ByteSpan bytes) {
  Ballot ballot;
  Reader in(bytes);
  in(ballot);
  if (!in.done()) {
    for (StreamEnd* end : ballot.ends()) in(end->findings);
  }
  if (!in.done()) {
    for (StreamEnd* end : ballot.ends()) {
      if (end->findings.has_false_stamp) in(end->findings.true_fingerprint);
    }
  }
  return in.done() ? std::optional(std::move(ballot)) : std::nullopt;
}

}  // namespace toruscast::reconfig

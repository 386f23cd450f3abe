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

  ManifestVersion version;  // the one in which the streams are stopping
  uint64_t serial = 0;
  std::vector<StreamReport> reports;  // by rising source
  FenceProposal proposal;             // its latest, with its own signature alone
  FenceProposal lock;                 // the latest that it knows a quorum to have proposed
  std::string vote;                   // for the lock's step, or empty

  auto fields() { return std::tie(version, serial, reports, proposal, lock, vote); }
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
};

Bytes encode_ballot(const auto& ballot) {
  Bytes bytes;
  Writer{bytes}(ballot);
  return bytes;
}

// Any bytes at all are safe.
template <class Ballot>
std::optional<Ballot> decode_ballot(ByteSpan bytes) {
  Ballot ballot;
  Reader in(bytes);
  in(ballot);
  return in.done() ? std::optional(std::move(ballot)) : std::nullopt;
}

}  // namespace toruscast::reconfig

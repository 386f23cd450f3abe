// The frames with which neighbours hand each other certified versions. See docs/guide/manifest.md.
#pragma once

#include "wire/quorum_frames.h"

namespace toruscast::reconfig {

// One sentinel's signature of vote_text().
struct Vote {
  quorum::SentinelId sentinel = 0;
  std::string signature;
  auto fields() { return std::tie(sentinel, signature); }
};

// This is my newest version, so send me those that follow it.
struct VersionAdvert {
  static constexpr uint8_t kType = 144;
  ManifestVersion version;
  Digest digest{};
  auto fields() { return std::tie(version, digest); }
};

// A change, and the votes of a quorum for it, by rising sentinel.
struct CertifiedChange {
  static constexpr uint8_t kType = 145;
  ManifestVersion version;  // the one that it makes, so that a duplicate is cheap to recognise
  ByteSpan change;
  std::vector<Vote> votes;
  auto fields() { return std::tie(version, change, votes); }
};

// An encoded FenceBallot, and its sentinel's signature.
struct SignedFenceBallot {
  static constexpr uint8_t kType = 150;
  quorum::SentinelId author = 0;
  ByteSpan ballot;
  ByteSpan signature;
  auto fields() { return std::tie(author, ballot, signature); }
};

// An encoded StopStatement, and its author's signature. The authors are numbered by the revoked
// source, and then by its controller's port to them.
struct SignedStopStatement {
  static constexpr uint8_t kType = 151;
  uint16_t author = 0;
  ByteSpan ballot;
  ByteSpan signature;
  auto fields() { return std::tie(author, ballot, signature); }
};

using Frames = FrameSet<kManifestRange, VersionAdvert, CertifiedChange, SignedFenceBallot,
                        SignedStopStatement>;

}  // namespace toruscast::reconfig

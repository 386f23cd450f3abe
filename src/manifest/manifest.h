// The manifest: all that must be the same on every node. See docs/guide/manifest.md.
#pragma once

#include "manifest/controller.h"
#include "manifest/node_keys.h"
#include "torus/shape.h"
#include "wire/approval.h"
#include "wire/release.h"

namespace toruscast {

constexpr size_t kMaxSiteKeys = 16;
// Twice the peak of 3,000 messages of 10 KB a second.
constexpr uint64_t kDefaultSiteBytesPerS = 64'000'000;

// The trees, the sentinels and the quorums follow from these, so they change only in a full stop.
struct Topology {
  uint64_t epoch = 1;  // of the numbering
  Shape shape;
  size_t fault_budget = 0;  // at most shape.max_fault_budget()

  bool operator==(const Topology&) const = default;
};

// What holds for the whole cluster, and may change while it runs. A change replaces it whole.
struct SitePolicy {
  std::string hosts;  // a hostlist in the order of the ids, or empty
  Level level = kFirstLevel;
  std::vector<NodeKeyBytes> site_keys;  // Ed25519, in the same form as node keys
  uint32_t signatures_needed = 1;
  // What every healthy node can take, of all streams together. See docs/design/back-pressure.md.
  uint64_t site_bytes_per_s = kDefaultSiteBytesPerS;
  uint64_t max_state_keys = kDefaultStateKeys;  // of each controller
  uint64_t max_state_value_bytes = 4096 * MiB;  // of each controller's large values
  std::vector<ApprovalPolicy> approvals{};      // by topic; only from level 3 on

  bool operator==(const SitePolicy&) const = default;
};

struct Manifest;
using ManifestPtr = std::shared_ptr<const Manifest>;

// One version. A ManifestPtr comes from first_manifest() or apply_change(), and so is valid.
struct Manifest {
  std::string cluster;  // its name
  ManifestVersion version{1};
  // Names this version and all that was signed before it. It leaves out where the sentinels have
  // put the fences, so that the next change can be signed offline.
  Digest digest{};
  Topology topology;
  SitePolicy site;
  NodeKeys node_keys;
  // By rising source. Nodes still catch up on a removed one, so it stays until the epoch ends.
  std::vector<std::shared_ptr<const ControllerRecord>> controllers;

  const ControllerRecord* controller(Source source) const;  // null if there is none
  const ControllerRecord* running_on(NodeId node) const;    // likewise
  // Of the controllers that are not removed, those with the topic in `state_topics`, and those with
  // it in `standby_topics`.
  std::vector<Source> keepers_of(std::string_view topic) const;
  std::vector<Source> standbys_of(std::string_view topic) const;
  // Adds the record, or replaces that of the same source.
  void put(ControllerRecord record);
  // Whether a controller is stopping. The only possible successor is then the one that fences it.
  bool awaits_fence() const;
  bool has_revoked(std::string_view public_key) const;
};

// Says what is wrong with a manifest, in words for an operator.
Result<> check_manifest(const Manifest& manifest);

// Checks the draft, and gives it version 1 and its digest.
Result<ManifestPtr> first_manifest(Manifest draft);

}  // namespace toruscast

// The simulated cluster's first manifest, and its site key.
#pragma once

#include <map>

#include "broadcast/apply_manifest.h"

namespace toruscast::lab {

class SimSite {
 public:
  // Makes the manifest that says what these settings do, and tells them their keys' names.
  SimSite(std::string_view cluster, Settings& settings);
  SimSite(const SimSite&) = delete;

  // What root has put on every host.
  const ManifestHistory& installed() const { return installed_; }
  // The public key under which a manifest can list this simulated one.
  NodeKeyBytes enrol(std::shared_ptr<const Verifier> verifier);
  // It knows the keys that have been enrolled. Nothing verifies under any other.
  VerifierFactory verifiers() const;
  static ManifestChange sign(ManifestChange change);

 private:
  ManifestPtr found(std::string_view cluster, Settings& settings);

  std::map<std::string, std::shared_ptr<const Verifier>> verifiers_;
  ManifestHistory installed_;
};

}  // namespace toruscast::lab

// The simulated cluster's first manifest, and its site key.
#pragma once

#include <map>

#include "broadcast/apply_manifest.h"
#include "lab/sim/keys.h"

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

  // Each makes a key that its host will use once the manifest names it, and returns the public key.
  NodeKeyBytes make_node_key(NodeId node);
  std::string make_signing_key(NodeId node, std::optional<Algorithm> algorithm = {});
  std::shared_ptr<const Signer> signer_of(const std::string& signing_key) const {
    return signers_.at(signing_key);
  }
  // Gives the settings of this version their secrets, as a host does from its key files.
  void add_secrets(Settings& settings, const Manifest& manifest) const;

 private:
  ManifestPtr found(std::string_view cluster, Settings& settings);

  std::map<std::string, std::shared_ptr<const Verifier>> verifiers_;
  std::map<std::string, std::shared_ptr<const Signer>> signers_;  // by public signing key
  std::map<NodeKeyBytes, uint32_t> editions_;                     // of the node keys made later
  std::map<NodeId, Generation> signing_keys_made_;
  ManifestHistory installed_;
};

}  // namespace toruscast::lab

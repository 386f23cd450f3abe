#pragma once

#include "broadcast/settings.h"
#include "config/config.h"
#include "manifest/manifest.h"

namespace toruscast {

// A host's secret keys. Each key file may hold several, one a line, and the node uses the one that
// the manifest names. So a key is replaced by adding the next one, and then changing the manifest.
class HostKeys {
 public:
  // Fails if the host has no node key, or a key file is malformed or open to other users.
  static Result<HostKeys> load(const Config& config);

  // Gives the settings of this version their signers, MAC keys and authenticators. They must be
  // new, or follow from those of the last call, since it derives only what has changed. It reads
  // the files again if it lacks a key, and a controller's MAC keys take long, so keep it off the
  // loop.
  void add_secrets(Settings& settings, const ManifestPtr& manifest);

  // The key that the manifest names. A host that lacks it goes on with another, since its manifest
  // may be old, and its neighbours will then hand it the newer ones.
  const NodeKeyBytes& node_secret() const { return node_secret_; }
  // Which key of the manifest this host lacks, and what to do about it. Empty if it has them all.
  const std::string& problem() const { return problem_; }

 private:
  Result<> find_node_secret(const NodeKeyBytes& public_key);
  Result<> find_signing_secret(const std::string& public_key);
  void add_shared_keys(Settings& settings, const Manifest& manifest, bool has_new_node_key) const;
  void add_signer(Settings& settings, const Manifest& manifest, bool has_new_node_key);
  void add_pair_keys(Settings& settings, const ManifestPtr& manifest) const;

  std::filesystem::path node_key_file_;
  std::filesystem::path signing_key_file_;
  NodeKeyBytes node_secret_{};
  // Counts the searches for it, until a version of the manifest has named one of this host's keys.
  std::optional<size_t> vain_searches_ = 0;
  std::string signing_secret_;  // empty unless it is that of the last manifest
  ManifestPtr last_;            // of the last call, or null
  std::string problem_;
};

}  // namespace toruscast

#pragma once

#include <map>

#include "log/disk.h"
#include "manifest/history.h"
#include "reconfig/certificate.h"

namespace toruscast::reconfig {

// The versions of the manifest that one node has: those that root has installed, and after them
// those that the sentinels have certified. Each of the latter has a file in the data directory.
class ManifestStore {
 public:
  // Reads the files up to the first that is missing, damaged or of another history. The rest can be
  // fetched again, so no trouble with them keeps a node from starting.
  ManifestStore(ManifestHistory installed, Disk& disk,
                VerifierFactory make_verifier = real_verifier);

  // It may go beyond saved_version().
  const ManifestHistory& history() const { return history_; }
  ManifestVersion installed_version() const { return installed_; }
  // A node adopts only what is on its disk, so that a crash never takes it back to an old version.
  ManifestVersion saved_version() const { return saved_; }
  // Set once it has been shown a certified rise to a level that this release lacks. The node can
  // then never be up to date again.
  std::optional<Level> lacked_level() const { return lacked_level_; }
  VoteChecker checker() const { return {*history_.newest(), make_verifier_}; }
  // For the key that the node has in the newest version.
  std::shared_ptr<const Verifier> verifier_of(NodeId node) const {
    return make_verifier_(node_key_text(history_.newest()->node_keys[node]));
  }

  // Appends the next version. A change that is refused leaves the history as it is.
  Result<> add(ManifestChange change, std::vector<Vote> votes);
  Result<> add(const CertifiedChange& frame);
  // The CertifiedChange that makes this version, encoded. An installed version may have none.
  std::optional<Bytes> frame_of(ManifestVersion version) const;

  // A version's file holds its frame.
  static std::string file_name(ManifestVersion version);
  void note_saved(ManifestVersion version) { saved_ = version; }

 private:
  bool load(Disk& disk, ManifestVersion version);

  const VerifierFactory make_verifier_;
  ManifestHistory history_;
  const ManifestVersion installed_;
  ManifestVersion saved_;
  std::optional<Level> lacked_level_;
  std::map<ManifestVersion, std::vector<Vote>> certificates_;
};

}  // namespace toruscast::reconfig

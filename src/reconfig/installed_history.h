// A node never goes back on a version of the manifest that it has run, whatever manifest file it is
// given later. Certified versions have their files in the data folder. Those that were installed in
// a stop have none, so the folder also keeps a copy of the manifest file.
#pragma once

#include "log/disk.h"
#include "manifest/history.h"

namespace toruscast::reconfig {

struct InstalledHistory {
  // The versions that this node takes without a certificate.
  ManifestHistory history;
  // The first version of the manifest file of which this node has run another. Whoever made that
  // file did not know of it, and may have undone a revocation. `history` then follows the node.
  std::optional<ManifestVersion> contradicted{};
  // The node has no copy of its true first version, so `history` is only the file's after all.
  bool is_lost = false;
};

// Compares the manifest file with the data folder.
InstalledHistory read_installed_history(const ManifestHistory& file, Disk& disk);

// Durably replaces the data folder's copy. Call it before the node acts on these versions.
Result<> record_installed_history(const ManifestHistory& history, Disk& disk);

}  // namespace toruscast::reconfig

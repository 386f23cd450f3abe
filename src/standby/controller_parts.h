// What a controller's side of its state topics works with.
#pragma once

#include "node/node.h"
#include "standby/blob_copy.h"
#include "standby/owners.h"
#include "state/state_digester.h"

namespace toruscast::standby {

// All of it must outlive whatever is given it.
struct ControllerParts {
  const Settings& settings;
  Source own;
  Node& node;
  state::Keeper& keeper;
  quorum::QuorumService& quorum;
  Owners& owners;
  // No later message of its own is of an earlier version. Nothing if one may yet come.
  std::function<std::optional<Seq>(ManifestVersion)> last_seq_before;
  state::StateDigester& digester;
  BlobParts blobs;
};

}  // namespace toruscast::standby

// The manifest that an inventory asks for. This does no I/O.
#pragma once

#include "site/inventory.h"
#include "site/key_files.h"

namespace toruscast {

struct ManifestDraft {
  struct NewKey {
    NodeId node;
    bool is_signing_key = false;
    std::string secret;
  };
  Manifest manifest;
  std::vector<NewKey> new_keys;  // for the hosts and controllers that are new and brought none
};

// `records` are by node. `earlier` has every version so far, and is empty for a new cluster.
//
// A host gets the key in its record if no version has had that key, and otherwise keeps the one
// that it has. So a stale record can never bring back a key that was replaced or revoked.
//
// It refuses a renumbering that lacks its new epoch or a receipt.
Result<ManifestDraft> make_draft(const Inventory& inventory, std::span<const KeyRecord> records,
                                 std::span<const ManifestPtr> earlier);

}  // namespace toruscast

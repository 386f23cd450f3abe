#pragma once

#include "manifest/history.h"

namespace toruscast {

// The epoch and id that a host had before each renumbering, newest first. `node` is its id in
// `version`. A host is known by its key, so the list ends at a renumbering that replaced that.
std::vector<std::pair<uint64_t, NodeId>> former_ids(const ManifestHistory& history,
                                                    ManifestVersion version, NodeId node);

}  // namespace toruscast

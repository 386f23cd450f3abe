// The file that `config show --save` writes, and from which a signing tool learns the fences.
#pragma once

#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// The history as in a manifest file, and then a block with the certificate of each fence step.
std::string saved_history_text(const ManifestStore& store);

// No site key signs where a fence lies, so the node that saved the file could have moved it. Fails
// unless the sentinels have certified each fence after the version that root has installed.
Result<> check_saved_fences(std::string_view text, ManifestVersion installed);

// The installed versions before the first of which the data folder has another. That one was in
// force, so whoever installed its rival did not know of it, and may have undone a revocation.
ManifestHistory uncontradicted_part(const ManifestHistory& installed, Disk& disk);

}  // namespace toruscast::reconfig

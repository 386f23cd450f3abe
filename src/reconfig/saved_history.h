// The file that `config show --save` writes, and from which a signing tool learns the fences.
#pragma once

#include "reconfig/manifest_store.h"

namespace toruscast::reconfig {

// The history as in a manifest file, and then a block with the certificate of each fence step.
std::string saved_history_text(const ManifestStore& store);

// No site key signs where a fence lies, so the node that saved the file could have moved it. Fails
// unless the sentinels have certified each fence after the version that root has installed.
Result<> check_saved_fences(std::string_view text, ManifestVersion installed);

}  // namespace toruscast::reconfig

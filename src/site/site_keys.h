// Signing changes with the site keys. Beside each key, KEY.signed lists what it has signed.
#pragma once

#include <filesystem>

#include "manifest/change.h"

namespace toruscast {

// Signs with each of the keys that counts for this change, and fails if none does. It also fails if
// one of them has signed another change of the same parent, unless `replaces_draft` is set. If both
// were pushed, they could split the sentinels' vote.
Result<> sign_with_keys(ManifestChange& change, const Manifest& parent,
                        const std::vector<std::filesystem::path>& key_files, bool replaces_draft);

// The public half of a secret site key.
Result<NodeKeyBytes> public_site_key(const std::filesystem::path& key_file);

}  // namespace toruscast

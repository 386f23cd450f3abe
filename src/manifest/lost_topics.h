// Which topics lose their keys in a change of the manifest.
#pragma once

#include "manifest/manifest.h"

namespace toruscast {

// Those of a controller's topics whose keys every node deletes when `after` follows the last of
// `versions`, which are all from the first on. Only the lists of topics in `after` matter.
std::vector<std::string> lost_topics(Source source, std::span<const ManifestPtr> versions,
                                     const Manifest& after);

}  // namespace toruscast

#pragma once

#include "lab/cluster/folder.h"

namespace toruscast::lab {

// Writes the site's folder of a cluster that has just been provisioned on loopback, so that
// `toruscast config sign` can change it like any other. Its hosts/ is a link to nodes/.
Result<> write_site_folder(const Folder& folder, const Addresses& addresses,
                           const ClusterKeys& keys);

}  // namespace toruscast::lab

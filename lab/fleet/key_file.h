// The one file that a run's machines share, besides the scenario. It serves any number of runs.
#pragma once

#include "lab/cluster/folder.h"

namespace toruscast::lab {

Result<> save_keys(const ClusterKeys& keys, const Path& file);
// Fails unless they are the keys of this layout.
Result<ClusterKeys> load_keys(const Path& file, const Layout& layout);

}  // namespace toruscast::lab

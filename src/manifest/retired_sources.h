// A source is retired once a renumbering has found its controller removed. Its stream has no
// receipt, so the acceptors of a later epoch cannot know where it ends, and it must never go on.
#pragma once

#include "manifest/change.h"

namespace toruscast {

// `versions` are all the versions of the manifest, from the first on.
bool is_retired(std::span<const ManifestPtr> versions, Source source);

// Fails if the source is retired, and names a number that is free. The tools ask this before they
// sign or push. apply_change() does not, since histories that break the rule must still load.
Result<> check_not_retired(std::span<const ManifestPtr> versions, Source source);

}  // namespace toruscast

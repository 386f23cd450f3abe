// The rules of an entry's validity on topics that need approvals. They read only the entry, the one
// before it and the entry's own version of the manifest, so every node judges alike. See
// docs/design/approvals.md.
#pragma once

#include "broadcast/settings.h"

namespace toruscast {

// Whether each change of a key follows its approvals in this entry, each approval is newer than the
// one that it replaces, and the stamp has the root that results.
bool has_approvals(const Entry& entry, const Controller& controller, const Settings& settings);

// Whether the entry's trees begin as the entry before has left them, and its stamp keeps their
// keys.
bool continues_approvals(const Entry& entry, const Entry* previous, const Controller& controller,
                         const Settings& settings);

}  // namespace toruscast

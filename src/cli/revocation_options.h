// The options of `config sign` and `init` that revoke controllers. See docs/guide/revocation.md.
#pragma once

#include "cli/site_commands.h"
#include "site/archive.h"
#include "site/inventory.h"

namespace toruscast::cli {

struct PlannedRevocation {
  std::vector<Revocation> revoked;
  std::vector<StreamEnd> ends;  // only if the operator has given the fence
  std::vector<GoodState> good_state;
};

// `wanted` is the manifest that the inventory asks for.
Result<PlannedRevocation> plan_revocation(const RevocationOptions& options,
                                          const Inventory& inventory,
                                          const ManifestArchive& archive, const Manifest& wanted);

}  // namespace toruscast::cli

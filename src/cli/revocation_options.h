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
  // A host that the newest version has revoked and given a successor, and that is not revoked
  // again. That is right only if the whole command is a repetition, and so changes nothing.
  std::string repeated_host{};
  std::vector<StreamEnd> awaited_fences{};  // for a revocation that is in force already
};

// `wanted` is the manifest that the inventory asks for.
Result<PlannedRevocation> plan_revocation(const RevocationOptions& options,
                                          const Inventory& inventory,
                                          const ManifestArchive& archive, const Manifest& wanted);

}  // namespace toruscast::cli

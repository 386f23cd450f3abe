// What `init` and `config sign` share: the change that the inventory asks for, and its signing.
#pragma once

#include "cli/site_commands.h"
#include "site/site.h"

namespace toruscast::cli {

struct PlannedChange {
  ManifestArchive archive;  // up to the change's parent
  ManifestDraft draft;
  ManifestChange change;                  // valid but for its signatures, and perhaps empty
  std::vector<StreamEnd> fences;          // for its revocations, if the operator has given them
  std::vector<StreamEnd> awaited_fences;  // the same for a revocation that is in force already
};

// Writes nothing.
Result<PlannedChange> plan_change(const Site& site, const SigningOptions& options);

// Call it before relying on where the file of --base puts the fences. A change that is only signed
// does not, since no digest covers that.
Result<> check_fences_of_base(const Site& site, const SigningOptions& options);

Result<> sign(ManifestChange& change, const Manifest& parent, const SigningOptions& options,
              const std::vector<std::filesystem::path>& default_keys);

// A heading, and an indented line for each difference. The archive has the change's parent.
std::string describe(const ManifestChange& change, const ManifestArchive& archive);

std::string host_names(const Inventory& inventory, const std::vector<NodeId>& nodes);

}  // namespace toruscast::cli

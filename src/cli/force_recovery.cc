#include "cli/commands.h"
#include "cli/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {

Result<> force_recovery(const ForceRecoveryOptions& options) {
  if (!options.accept_risk) {
    return fail("nothing was done. {}\nTo go ahead, add --accept-risk.", kForceRecoveryRisk);
  }
  options.source ? client::force_recovery_of(options.socket, *options.source)
                 : client::force_recovery(options.socket);
  print_line(options.json ? R"({"forced":true})"
                          : "recovering with the nodes that have answered, for this start only");
  return {};
}

}  // namespace toruscast::cli

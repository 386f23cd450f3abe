#include "cli/commands.h"
#include "command/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {

Result<> force_quorum(const ForceQuorumOptions& options) {
  if (!options.accept_risk) {
    return fail("nothing was done. {}\nTo go ahead, add --accept-risk.", kForceQuorumRisk);
  }
  client::force_quorum(options.socket);
  print_line(options.json ? R"({"forced":true})"
                          : "going on with the sentinels that this node hears, until a quorum is "
                            "back or the node restarts");
  return {};
}

}  // namespace toruscast::cli

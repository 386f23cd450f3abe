#include "cli/commands.h"
#include "client/connection.h"
#include "command/output.h"

namespace toruscast::cli {

Result<> force_fence(const ForceFenceOptions& options) {
  if (!options.accept_risk) {
    return fail("nothing was done. {}\nTo go ahead, add --accept-risk.", kForceFenceRisk);
  }
  client::Connection connection(options.socket);
  client::expect<reply::Done>(connection, connection.ask(request::ForceFence{}, 5s));
  print_line(options.json ? R"({"forced":true})"
                          : "this node no longer waits for the revoked controller's neighbours");
  return {};
}

}  // namespace toruscast::cli

#include "cli/commands.h"
#include "command/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {

Result<> forget_ids(const ForgetIdsOptions& options) {
  client::forget_ids(options.socket);
  print_line(options.json ? R"({"forgetting":true})"
                          : "forgetting the publish ids; a retry of an earlier one is sent again");
  return {};
}

}  // namespace toruscast::cli

#include "cli/take_over.h"

#include "command/node_status.h"
#include "command/output.h"
#include "toruscast/standby.h"

namespace toruscast::cli {

Result<> take_over(const TakeOverOptions& options) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::chrono::duration<double>(options.timeout_s));
  const client::Takeover done =
      client::take_over(options.socket, options.topic, {timeout, options.accept_risk});
  if (done.may_lack_keys && !done.was_owner) {
    warn(
        "the topic may lack keys from before it was state, or of a revoked controller; publish "
        "those again");
  }
  print_line(options.json
                 ? Json{{"source", done.source},
                        {"changed", !done.was_owner},
                        {"may_lack_keys", done.may_lack_keys}}
                       .dump()
                 : fmt::format("source {} {} owns {}", done.source,
                               done.was_owner ? "already" : "now", printable(options.topic)));
  return {};
}

}  // namespace toruscast::cli

#include "cli/commands.h"
#include "command/output.h"
#include "toruscast/client.h"

namespace toruscast::cli {

Result<> skip_gap(const SkipGapOptions& options) {
  client::skip_gaps(options.socket);
  print_line(options.json ? R"({"skipping":true})"
                          : "skipping to what the neighbours keep; subscribers will see the gap");
  return {};
}

}  // namespace toruscast::cli

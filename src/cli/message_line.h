// One line of the input of `publish --jsonl`.
#pragma once

#include "base/result.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// {"topic", "key", "data": base64}, and optionally "id" and "expires_unix_ms". Any other member is
// an error, because an order that lost its id or its expiry to a typing mistake would run twice or
// late. Only those that `subscribe --jsonl` adds are passed over, so that its lines can be
// replayed. A transaction has "put" and "delete" in place of the key and the data.
Result<client::Message> parse_message(std::string_view line);

// `place` is "SEQ" or "SOURCE:SEQ". False if it is neither, or names a second source.
bool add_condition(client::Message& message, const std::string& key, std::string_view place);

// `name` is the member's, for the error.
Result<std::string> from_base64(std::string_view text, const char* name);

}  // namespace toruscast::cli

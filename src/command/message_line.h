// One line of the input of `publish --jsonl`.
#pragma once

#include "base/result.h"
#include "toruscast/client.h"

namespace toruscast::cli {

// Where a line that `subscribe` has printed stands in its transaction.
struct TransactionPart {
  uint64_t source = 0;
  uint64_t first_seq = 0;
  uint64_t seq = 0;
  uint64_t last_seq = 0;
  bool operator==(const TransactionPart&) const = default;
};

struct MessageLine {
  client::Message message;  // a deletion's line gives a transaction of that one deletion
  std::optional<TransactionPart> part;
};

bool is_blank(std::string_view line);

// {"topic", "key", "data": base64}, and optionally "id" and "expires_unix_ms". Any other member is
// an error, because an order that lost its id or its expiry to a typing mistake would run twice or
// late. Only those that `subscribe --jsonl` adds are taken too, so that its lines can be
// replayed. A transaction has "put" and "delete" in place of the key and the data.
Result<MessageLine> parse_message(std::string_view line);

// `place` is "SEQ" or "SOURCE:SEQ". False if it is neither, or names a second source.
bool add_condition(client::Message& message, const std::string& key, std::string_view place);

// `name` is "SOURCE:SEQ".
Result<> add_prerequisite(client::Message& message, std::string_view name);

// `name` is the member's, for the error.
Result<std::string> from_base64(std::string_view text, const char* name);

}  // namespace toruscast::cli

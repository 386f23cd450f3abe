// The subcommands for many keys of a state topic. See docs/guide/transactions.md.
#pragma once

#include "cli/commands.h"
#include "toruscast/keys.h"

namespace toruscast::cli {

Result<> list(const GetOptions& options);
// `get`, if it is not for just one key.
Result<> get_many(const GetOptions& options);

struct DeleteOptions {
  PublishOptions publish;
  std::vector<std::string> keys;
  std::optional<std::string> prefix;
};
Result<> delete_keys(const DeleteOptions& options);

struct TransactionOptions {
  PublishOptions publish;
  std::vector<std::string> puts;  // "KEY=FILE"
  std::vector<std::string> deletes;
  std::vector<std::string> conditions;  // "KEY=SEQ"
};
Result<> transact(const TransactionOptions& options);

// What `publish` does once it has its message.
Result<> publish_message(PublishOptions options, client::Message message);

}  // namespace toruscast::cli

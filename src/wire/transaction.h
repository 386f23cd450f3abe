// Puts and deletions in one state topic that take effect together. See docs/guide/transactions.md.
//
// A publisher sends them as one request. The controller makes a message of each, and puts them all
// into one entry, which every node logs whole or not at all.
#pragma once

#include "wire/codec.h"
#include "wire/entry.h"

namespace toruscast {

// An entry counts each message as at least 1 KiB, so it has no room for more.
constexpr size_t kMaxOperations = 64;

struct Transaction {
  struct Operation {
    bool is_deletion = false;
    std::string_view key;
    ByteSpan data;
    auto fields() { return std::tie(is_deletion, key, data); }
  };
  // The key's value must have this seq. With 0, the key must have no value.
  struct Condition {
    std::string_view key;
    Seq seq;
    auto fields() { return std::tie(key, seq); }
  };

  std::vector<Operation> operations;
  std::vector<Condition> conditions;
  // It has no operations, and the conditions are those of the plain message that it comes with.
  bool guards_message = false;

  Bytes encode() const {
    Bytes bytes;
    Writer{bytes}(operations, conditions, guards_message);
    return bytes;
  }
  // Any bytes at all are safe. The result points into them, and is within the limits.
  static Result<Transaction> decode(ByteSpan bytes);
  Result<> check_limits() const;

  // The messages that carry it out for `request`. The deletions come first, so that a table at its
  // limit has room for the puts. The last has the publish id, so a retry is answered with its seq.
  std::vector<MessageView> messages(const MessageView& request) const;
};

// Nothing for the publish of a plain message.
Result<std::optional<Transaction>> transaction_of(const MessageView& request);

}  // namespace toruscast

#include "wire/transaction.h"

#include <set>

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast {
namespace {

// At least what a stored message has beside its key and its data, whatever its topic.
constexpr size_t kOperationOverheadBytes = 128;
static_assert(kMaxOperations * kLeastMessageBytes == kMaxDataBytes);

}  // namespace

Result<Transaction> Transaction::decode(ByteSpan bytes) {
  Transaction transaction;
  Reader in(bytes);
  in(transaction.operations, transaction.conditions, transaction.guards_message);
  if (!in.done() || (transaction.guards_message && !transaction.operations.empty()))
    return fail("the transaction is malformed");
  TRY(transaction.check_limits());
  return transaction;
}

Result<> Transaction::check_limits() const {
  if (operations.empty() && !guards_message)
    return fail("the transaction changes no key; give it a put or a delete");
  if (operations.size() > kMaxOperations || conditions.size() > kMaxOperations) {
    return fail("a transaction may change {0} keys and test {0}, and this one has {1}; split it",
                kMaxOperations, std::max(operations.size(), conditions.size()));
  }
  std::set<std::string_view> keys;
  size_t longest_key = 0;
  size_t bytes = 0;
  for (const auto& [is_deletion, key, data] : operations) {
    if (is_deletion && !data.empty()) return fail("a deletion cannot have data");
    if (!keys.insert(key).second)
      return fail("the transaction changes the key `{}` twice; remove one", key.substr(0, 80));
    longest_key = std::max(longest_key, key.size());
    bytes += std::max(kLeastMessageBytes, key.size() + data.size() + kOperationOverheadBytes);
  }
  for (const Condition& condition : conditions) {
    longest_key = std::max(longest_key, condition.key.size());
    bytes += condition.key.size();
  }
  if (longest_key > kMaxKeyBytes)
    return fail("a key has {} bytes; shorten it to at most {}", longest_key, kMaxKeyBytes);
  if (constexpr size_t kMostBytes = kMaxDataBytes + kLeastMessageBytes / 2; bytes > kMostBytes) {
    return fail(
        "the transaction counts as {} bytes, and may have {}. A key counts with its value and {} "
        "bytes more, and as at least {}. Publish large values first, under keys of their own, and "
        "switch to them in the transaction",
        bytes, kMostBytes, kOperationOverheadBytes, kLeastMessageBytes);
  }
  return {};
}

std::vector<MessageView> Transaction::messages(const MessageView& request) const {
  if (guards_message) return {request};
  std::vector<Operation> ordered = operations;
  std::ranges::stable_partition(ordered, &Operation::is_deletion);
  std::vector<MessageView> messages;
  for (const auto& [is_deletion, key, data] : ordered) {
    const Change change{.is_deletion = is_deletion,
                        .before = static_cast<uint8_t>(messages.size()),
                        .after = static_cast<uint8_t>(ordered.size() - messages.size() - 1)};
    messages.push_back({.topic = request.topic,
                        .key = key,
                        .data = data,
                        .change = change,
                        .origin = request.origin});
  }
  messages.back().publish_id = request.publish_id;
  return messages;
}

Result<std::optional<Transaction>> transaction_of(const MessageView& request) {
  if (request.transaction.empty()) return std::nullopt;
  Result<Transaction> transaction = Transaction::decode(request.transaction);
  if (!transaction || transaction->guards_message) return transaction;
  if (!request.key.empty() || !request.data.empty() || !request.blob.empty())
    return fail("a transaction has its keys and data in its operations, and none beside them");
  // A node could reach the expiry when it has handed over half of the keys.
  if (request.expires_unix_ms != 0 || !request.targets.empty())
    return fail("a transaction is for every node, and cannot expire");
  if (!request.after.empty()) return fail("a transaction cannot wait for a message");
  return transaction;
}

}  // namespace toruscast

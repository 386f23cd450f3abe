#include "wire/content_hash.h"

#include <algorithm>

#include "wire/codec.h"
#include "wire/transaction.h"

namespace toruscast {

uint64_t hash_as_sent(const MessageView& message) {
  Bytes fields;
  const std::optional<BlobRef> blob = BlobRef::decode(message.blob);
  Writer{fields}(message.key, blob ? blob->sha256 : sha256(message.data), message.targets,
                 message.expires_unix_ms != 0);
  if (!message.transaction.empty()) Writer{fields}(sha256(message.transaction));
  if (!message.after.empty()) Writer{fields}(message.after);
  const Digest digest = sha256(fields);
  uint64_t hash = 0;
  Reader{digest}(hash);
  return std::max<uint64_t>(hash, 1);
}

uint64_t hash_content(const MessageView& message) {
  std::optional<Transaction> transaction = transaction_of(message).value_or(std::nullopt);
  if (!transaction) return hash_as_sent(message);
  std::ranges::sort(transaction->operations, {}, &Transaction::Operation::key);
  std::ranges::sort(transaction->conditions, {},
                    [](const auto& each) { return std::pair(each.key, each.seq); });
  const Bytes encoded = transaction->encode();
  MessageView sorted = message;
  sorted.transaction = encoded;
  return hash_as_sent(sorted);
}

bool has_content_hash(const MessageView& message, uint64_t stored) {
  return stored == hash_content(message) ||
         (!message.transaction.empty() && stored == hash_as_sent(message));
}

std::string describe_reused_id(Seq first_seq) {
  return fmt::format(
      "this id was used for seq {}, which differs in its key, its data, its targets, its "
      "conditions, what it waits for or in whether "
      "it expires. Nothing was sent; give this message an id of its own",
      first_seq);
}

}  // namespace toruscast

#include "publish/first_try.h"

#include "wire/content_hash.h"

namespace toruscast::publish {
namespace {

FirstTry compare(const MessageView& retry, const StoredMessage& first) {
  Bytes scratch;
  const bool is_same = hash_content(decompress(first, scratch)) == hash_content(retry);
  return is_same ? FirstTry::kSame : FirstTry::kDifferent;
}

}  // namespace

FirstTry compare_with_first_try(const MessageView& retry, Seq seq, const Parts& parts) {
  const Source own = parts.own;
  const Cursor cursor{own, seq};
  const NextEntry next = parts.log.try_read_next({&cursor, 1});
  if (next.waits_for_disk) return FirstTry::kBeingRead;
  if (next.entry && next.entry->header().first_seq <= seq &&
      seq < next.entry->header().next_seq()) {
    const auto place = static_cast<ptrdiff_t>(seq - next.entry->header().first_seq);
    return compare(retry, *std::ranges::next(next.entry->messages().begin(), place));
  }

  // The state keeps a message past retention for as long as it is its key's newest.
  state::Keeper& keeper = parts.keeper;
  const auto kept = keeper.table(own).changed_after(retry.topic, seq - 1, 1);
  if (kept.empty() || kept.front().first != seq) return FirstTry::kGone;
  if (!keeper.is_at_hand(own, kept.front().second)) return FirstTry::kBeingRead;
  const std::optional<Bytes> bytes = keeper.read(own, kept.front().second);
  const auto value = bytes ? state::decode_value(*bytes) : std::nullopt;
  return value ? compare(retry, value->message) : FirstTry::kGone;
}

}  // namespace toruscast::publish

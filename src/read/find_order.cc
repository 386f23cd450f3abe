#include "read/find_order.h"

#include "wire/stamp.h"

namespace toruscast::read {
namespace {

FoundOrder describe_order(Source source, Seq seq, const StoredMessage& message) {
  results::Order order{source, seq, std::string(message.topic), results::hash_key(message.key)};
  order.deletions = message.change.is_deletion ? 1 : 0;
  if (message.change.after == 0) order.earlier_keys.resize(message.change.before);
  return {std::move(order), {message.targets.begin(), message.targets.end()}};
}

// Does nothing unless the message `seq` comes before the order in the transaction that this ends.
void add_earlier(results::Order& order, Seq seq, std::string_view key, bool is_deletion) {
  if (seq >= order.seq || order.seq - seq > order.earlier_keys.size()) return;
  order.earlier_keys[order.earlier_keys.size() - (order.seq - seq)] = results::hash_key(key);
  if (is_deletion) order.deletions |= uint64_t{1} << (order.seq - seq);
}

// The newest value of a key outlasts the log's retention. Nothing while the disk is being read.
Result<std::optional<FoundOrder>> find_in_state(Source source, Seq seq, state::Keeper& keeper) {
  const state::Table& table = keeper.table(source);
  for (const auto& [topic, since] : table.topics()) {
    const auto next = table.changed_after(topic, seq - 1, 1);
    if (next.empty() || next[0].first != seq) continue;
    if (!keeper.is_at_hand(source, next[0].second)) return std::nullopt;
    const std::optional<Bytes> value = keeper.read(source, next[0].second);
    if (!value) break;
    const StoredMessage message = state::decode_value(*value)->message;
    FoundOrder found = describe_order(source, seq, message);
    // The other values' keys stay unknown, so a node cannot tell that one has been superseded.
    const auto& deletions = table.tombstones().by_seq();
    for (auto each = deletions.lower_bound(seq - found.order.earlier_keys.size());
         each != deletions.end() && each->first < seq; ++each)
      add_earlier(found.order, each->first, each->second.key, /*is_deletion=*/true);
    found.order.is_state = true;
    return found;
  }
  return fail("this controller's log no longer has seq {}", seq);
}

}  // namespace

Result<std::optional<FoundOrder>> find_order(Source source, Seq seq, const Parts& parts) {
  if (seq == Seq() || seq > parts.log.delivered(source)) {
    return fail("source {} has no seq {}; its last is {}", source, seq,
                parts.log.delivered(source));
  }
  const Cursor cursor{source, seq};
  const NextEntry next = parts.log.try_read_next({&cursor, 1});
  if (next.waits_for_disk) return std::nullopt;
  if (next.entry) {
    Seq each = next.entry->header().first_seq;
    for (const StoredMessage& message : next.entry->messages()) {
      if (std::exchange(each, each + 1) != seq) continue;
      FoundOrder found = describe_order(source, seq, message);
      found.order.entry = next.entry->id();
      each = next.entry->header().first_seq;
      for (const StoredMessage& other : next.entry->messages())
        add_earlier(found.order, std::exchange(each, each + 1), other.key,
                    other.change.is_deletion);
      found.order.is_state =
          state::decode_stamp(next.entry->stamp()).topics.contains(message.topic);
      return found;
    }
  }
  return find_in_state(source, seq, parts.keeper);
}

}  // namespace toruscast::read

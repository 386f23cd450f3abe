#include "state/table.h"

#include <utility>

#include "wire/codec.h"

namespace toruscast::state {
namespace {

// The fingerprint is the root of a Merkle tree, so that a controller need not hash its whole table
// for each entry. A node at depth d covers the slots that start with the same d hex digits.
constexpr uint32_t kLeafDepth = 3;
constexpr uint32_t kDigitBits = 4;

uint32_t prefix_of(const Slot& slot, uint32_t depth) {
  return static_cast<uint32_t>(slot[0] << 8 | slot[1]) >> (16 - kDigitBits * depth);
}

Slot first_slot(uint32_t depth, uint32_t prefix) {
  const uint32_t bits = prefix << (16 - kDigitBits * depth);
  return {static_cast<uint8_t>(bits >> 8), static_cast<uint8_t>(bits)};
}

}  // namespace

void Table::apply(const Entry& entry) {
  if (entry.index() > at_) {
    at_ = entry.index();
    last_seq_ = entry.header().last_seq();
    Stamp stamp = decode_stamp(entry.stamp());
    stamp_.fingerprint = stamp.fingerprint;
    keep_only(std::move(stamp.topics));
  }
  Seq seq = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    put({entry.index(), seq, message}, true);
    ++seq;
  }
}

void Table::put(const Value& value, bool logged) {
  const StoredMessage& message = value.message;
  if (!keeps(message.topic, value.index)) return;
  put(slot_of(message.topic, message.key),
      {std::string(message.topic), value.index, value.seq, sha256(encode_value(value)), logged});
}

void Table::put(const Slot& slot, Row row) {
  if (!keeps(row.topic, row.index)) return;
  const auto known = rows_.find(slot);
  if (known == rows_.end() ? rows_.size() < max_keys_ : known->second.seq < row.seq) {
    if (known != rows_.end()) {
      by_seq_[known->second.topic].erase({known->second.seq, slot});
      unlogged_ -= !known->second.logged;
    }
    by_seq_[row.topic].emplace(row.seq, slot);
    unlogged_ += !row.logged;
    rows_[slot] = std::move(row);
    for (uint32_t depth = 0; depth <= kLeafDepth; ++depth) {
      digests_.erase({depth, prefix_of(slot, depth)});
    }
  } else if (known != rows_.end() && known->second.hash == row.hash && row.logged) {
    unlogged_ -= !std::exchange(known->second.logged, true);
  }
}

void Table::note_unreadable(const Slot& slot) {
  unlogged_ += std::exchange(rows_.at(slot).logged, false);
}

void Table::keep_only(Topics topics) {
  if (topics == stamp_.topics) return;
  stamp_.topics = std::move(topics);
  std::erase_if(rows_, [&](auto& each) { return !keeps(each.second.topic, each.second.index); });
  by_seq_.clear();
  for (const auto& [slot, row] : rows_) by_seq_[row.topic].emplace(row.seq, slot);
  unlogged_ = std::ranges::count_if(rows_, [](const auto& each) { return !each.second.logged; });
  digests_.clear();
}

std::vector<std::pair<Seq, Slot>> Table::changed_after(std::string_view topic, Seq after,
                                                       size_t count) const {
  const auto keys = by_seq_.find(topic);
  if (keys == by_seq_.end()) return {};
  Slot highest;
  highest.fill(0xff);
  const auto first = keys->second.upper_bound({after, highest});
  return {first, std::ranges::next(first, static_cast<ptrdiff_t>(count), keys->second.end())};
}

bool Table::keeps(std::string_view topic, Index index) const {
  const auto kept = topics().find(topic);
  return kept != topics().end() && index >= kept->second;
}

Digest Table::subtree_digest(uint32_t depth, uint32_t prefix) const {
  if (const auto known = digests_.find({depth, prefix}); known != digests_.end()) {
    return known->second;
  }
  auto row = rows_.lower_bound(first_slot(depth, prefix));
  const auto is_covered = [&] {
    return row != rows_.end() && prefix_of(row->first, depth) == prefix;
  };
  if (!is_covered()) return {};

  Bytes bytes;
  if (depth == kLeafDepth) {
    for (; is_covered(); ++row) append_row(bytes, row->first, row->second);
  } else {
    for (uint32_t digit = 0; digit < 1 << kDigitBits; ++digit) {
      Writer{bytes}(subtree_digest(depth + 1, prefix << kDigitBits | digit));
    }
  }
  return digests_[{depth, prefix}] = sha256(bytes);
}

void append_row(Bytes& out, const Slot& slot, const Row& row) {
  Writer{out}(slot, std::string_view(row.topic), row.index, row.seq, row.hash);
}

std::optional<Rows> decode_rows(ByteSpan bytes) {
  Rows rows;
  for (Reader in(bytes); !in.done();) {
    Slot slot;
    std::string_view topic;
    Row row;
    in(slot, topic, row.index, row.seq, row.hash);
    if (!in.ok() || topic.size() > kMaxTopicBytes) return std::nullopt;
    row.topic = topic;
    rows.emplace(slot, std::move(row));
  }
  return rows;
}

}  // namespace toruscast::state

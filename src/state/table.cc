#include "state/table.h"

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast::state {

void Table::apply(const Entry& entry) {
  if (entry.index() > at_) {
    at_ = entry.index();
    Stamp stamp = decode_stamp(entry.stamp());
    stamp_.fingerprint = stamp.fingerprint;
    keep_only(std::move(stamp.topics));
  }
  Seq seq = entry.header().first_seq;
  for (const MessageView& message : entry.messages()) {
    put({entry.index(), seq, message}, true);
    ++seq;
  }
}

void Table::put(const Value& value, bool logged) {
  const MessageView& message = value.message;
  if (!keeps(message.topic, value.index)) return;
  put(slot_of(message.topic, message.key),
      {std::string(message.topic), value.index, value.seq, sha256(encode_value(value)), logged});
}

void Table::put(const Slot& slot, Row row) {
  if (!keeps(row.topic, row.index)) return;
  const auto known = rows_.find(slot);
  if (known == rows_.end() ? rows_.size() < kMaxStateKeys : known->second.seq < row.seq) {
    if (known != rows_.end()) by_seq_[known->second.topic].erase({known->second.seq, slot});
    by_seq_[row.topic].emplace(row.seq, slot);
    rows_[slot] = std::move(row);
    fingerprint_.reset();
  } else if (known != rows_.end() && known->second.hash == row.hash) {
    known->second.logged |= row.logged;
  }
}

void Table::keep_only(Topics topics) {
  if (topics == stamp_.topics) return;
  stamp_.topics = std::move(topics);
  std::erase_if(rows_, [&](auto& each) { return !keeps(each.second.topic, each.second.index); });
  by_seq_.clear();
  for (const auto& [slot, row] : rows_) by_seq_[row.topic].emplace(row.seq, slot);
  fingerprint_.reset();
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

const Digest& Table::fingerprint() const {
  if (!fingerprint_) {
    Bytes bytes;
    for (const auto& [slot, row] : rows_) append_row(bytes, slot, row);
    fingerprint_ = sha256(bytes);
  }
  return *fingerprint_;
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

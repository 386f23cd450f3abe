#include "state/keeper.h"

namespace toruscast::state {
namespace {

constexpr Duration kRound = 1s;

}  // namespace

void Keeper::apply(const Entry& entry) {
  if (entry.stamp().empty() && !tables_.contains(entry.source())) return;
  Table& table = tables_.try_emplace(entry.source(), max_keys_).first->second;
  // An entry that fills a hole is not the newest, and the newest may have no stamp.
  if (log_ && table.at() == Index()) table.apply(*log_->newest(entry.source()));
  table.apply(entry);
  // The entry pays for its own hashing, or the next look would hash the whole table in one step.
  if (log_) std::ignore = table.fingerprint();
}

Index Keeper::keep_from(Source source) {
  // The log may trim while it is being opened. If the shelf cannot be read, all values stay in it.
  if (!log_ && shelf_.saved().empty()) std::ignore = shelf_.open([](Source, const Value&) {});
  Index first(UINT64_MAX);
  for (const auto& [slot, row] : table(source).rows()) {
    if (row.logged && !shelf_.saved().contains({source, row.hash})) {
      first = std::min(first, row.index);
    }
  }
  return first;
}

Result<> Keeper::open(Store& log) {
  log_ = &log;
  for (auto& [source, table] : tables_) {
    if (const EntryPtr newest = log.newest(source)) table.apply(*newest);
    settled_[source] = table.at();
  }
  return shelf_.open([this](Source source, const Value& value) {
    const auto found = tables_.find(source);
    if (found != tables_.end() && value.index <= found->second.at()) {
      found->second.put(value, false);
    }
  });
}

Time Keeper::step(Time now) {
  if (tables_.empty() && shelf_.saved().empty()) return Time::max();
  if (now < next_round_) return next_round_;
  // Either of these is the disk's to mend, and a turn follows each of its commits and chores.
  // Filling the shelf looks at every row, so it waits until the shelf has room for a full load.
  if (log_->durable() < round_lsn_ || !shelf_.is_all_saved()) return Time::max();

  for (const auto& [source, table] : tables_) {
    if (expects_trimming_ && !shelve_settled(source, table)) return Time::max();
  }
  for (const auto& [source, table] : tables_) settled_[source] = table.at();
  clear_out();
  round_lsn_ = log_->written();
  return next_round_ = now + kRound;
}

// False if the shelf had no room for them all. One entry may hold thousands of values, so they are
// taken in the order of their seqs, and each entry is read and parsed once.
bool Keeper::shelve_settled(Source source, const Table& table) {
  const Index settled = settled_[source];
  std::vector<const Rows::value_type*> due;
  for (const auto& each : table.rows()) {
    const Row& row = each.second;
    if (row.logged && row.index <= settled && !shelf_.has({source, row.hash})) due.push_back(&each);
  }
  std::ranges::sort(due, {}, [](const auto* each) { return each->second.seq; });

  EntryPtr entry;
  std::vector<StoredMessage> messages;
  for (const auto* each : due) {
    const auto& [slot, row] = *each;
    if (!shelf_.has_room()) return false;
    if (!entry || entry->index() != row.index) {
      entry = log_->read(source, row.index);
      messages.clear();
      if (entry) std::ranges::copy(entry->messages(), std::back_inserter(messages));
    }
    if (entry) {
      const StoredMessage& message = messages[row.seq - entry->header().first_seq];
      shelf_.add({source, row.hash}, encode_value({row.index, row.seq, message}));
    } else {
      tables_.at(source).note_unreadable(slot);
    }
  }
  return true;
}

// A file goes in the second round that finds it superseded. By then its successor is on disk.
void Keeper::clear_out() {
  std::set<Shelf::Label> superseded = shelf_.saved();
  for (const auto& [source, table] : tables_) {
    if (superseded.empty()) break;
    for (const auto& [slot, row] : table.rows()) superseded.erase({source, row.hash});
  }
  for (const Shelf::Label& label : superseded) {
    if (superseded_.contains(label)) shelf_.remove(label);
  }
  superseded_ = std::move(superseded);
}

const Table& Keeper::table(Source source) const {
  const auto found = tables_.find(source);
  return found == tables_.end() ? empty_ : found->second;
}

std::optional<Bytes> Keeper::read(Source source, const Slot& slot) {
  const auto found = table(source).rows().find(slot);
  if (found == table(source).rows().end()) return std::nullopt;
  const Row& row = found->second;
  if (auto value = shelf_.read({source, row.hash})) return value;
  if (const EntryPtr entry = row.logged ? log_->read(source, row.index) : nullptr) {
    const StoredMessage message =
        *std::ranges::next(entry->messages().begin(), row.seq - entry->header().first_seq);
    return encode_value({row.index, row.seq, message});
  }
  tables_.at(source).note_unreadable(slot);
  return std::nullopt;
}

bool Keeper::is_at_hand(Source source, const Slot& slot) {
  const auto found = table(source).rows().find(slot);
  if (found == table(source).rows().end()) return true;
  const Row& row = found->second;
  if (shelf_.has({source, row.hash})) return shelf_.is_at_hand({source, row.hash});
  return !row.logged || log_->is_at_hand(source, row.index);
}

bool Keeper::lacks_value(Source source, const Row& row) const {
  return !row.logged && !shelf_.has({source, row.hash});
}

bool Keeper::offer_rows(Source source, const Rows& rows) {
  Rows news;
  for (const auto& [slot, row] : rows) {
    if (!table(source).would_take(slot, row)) continue;
    // A compromised controller could vouch for one that outranks all later messages for its key.
    if (!table(source).has_reached(row)) return false;
    news.emplace_hint(news.end(), slot, row);
  }
  if (!table(source).would_be_proven_by(news)) return false;
  for (auto& [slot, row] : news) tables_.at(source).put(slot, std::move(row));
  return true;
}

bool Keeper::offer_value(Source source, ByteSpan bytes) {
  const auto value = decode_value(bytes);
  if (!value) return false;
  const Rows& rows = table(source).rows();
  const auto row = rows.find(slot_of(value->message.topic, value->message.key));
  if (row == rows.end() || row->second.hash != sha256(bytes) || row->second.index != value->index ||
      row->second.seq != value->seq) {
    return false;
  }
  shelf_.add({source, row->second.hash}, {bytes.begin(), bytes.end()});
  return true;
}

}  // namespace toruscast::state

#include "state/table.h"

#include "broadcast/approved_topics.h"
#include "wire/codec.h"

namespace toruscast::state {
namespace {

// The fingerprint is the root of a Merkle tree, so that a controller need not hash its whole table
// for each entry.
constexpr uint32_t kDigitBits = MerkleCache::kDigitBits;

Slot first_slot(uint32_t depth, uint32_t prefix) {
  const uint32_t bits = prefix << (16 - kDigitBits * depth);
  return {static_cast<uint8_t>(bits >> 8), static_cast<uint8_t>(bits)};
}

// The rows that one node of the tree covers, in the order of their slots.
class Covered {
 public:
  Covered(const Rows& rows, uint32_t depth, uint32_t prefix)
      : row_(rows.lower_bound(first_slot(depth, prefix))),
        end_(rows.end()),
        depth_(depth),
        prefix_(prefix) {}

  bool empty() const {
    return row_ == end_ || MerkleCache::prefix_of(row_->first, depth_) != prefix_;
  }
  const Slot& slot() const { return row_->first; }
  const Row& row() const { return row_->second; }
  void pop() { ++row_; }
  uint32_t prefix() const { return prefix_; }
  // Those that share a leaf with the first.
  Covered first_leaf() const {
    Covered leaf = *this;
    leaf.depth_ = MerkleCache::kLeafDepth;
    leaf.prefix_ = MerkleCache::prefix_of(slot(), leaf.depth_);
    return leaf;
  }
  Covered none() const {
    Covered none = *this;
    none.row_ = end_;
    return none;
  }

 private:
  Rows::const_iterator row_;
  Rows::const_iterator end_;
  uint32_t depth_;
  uint32_t prefix_;
};

// Where both have a row for one slot, that of `news` counts.
Digest leaf_digest(Covered known, Covered news) {
  if (known.empty() && news.empty()) return {};
  Bytes bytes;
  bytes.reserve(512);  // enough for a leaf of a table of usual size
  while (!known.empty() || !news.empty()) {
    const bool is_known = news.empty() || (!known.empty() && known.slot() < news.slot());
    Covered& first = is_known ? known : news;
    if (!first.row().is_removal) append_row(bytes, first.slot(), first.row());
    if (!is_known && !known.empty() && known.slot() == news.slot()) known.pop();
    first.pop();
  }
  return bytes.empty() ? Digest{} : sha256(bytes);
}

Digest inner_digest(const MerkleCache::Children& children) {
  if (children == MerkleCache::Children{}) return {};
  return sha256({reinterpret_cast<const uint8_t*>(&children), sizeof children});
}

// Of a node just above the leaves, unless it has more than a few rows. Most of those nodes have one
// or two in a small table, and to remember their children would take more memory than the rows.
std::optional<Digest> sparse_digest(Covered rows) {
  constexpr int kMostRows = 4;
  MerkleCache::Children children{};
  for (int count = 0; !rows.empty(); rows.pop()) {
    if (++count > kMostRows) return std::nullopt;
    const Covered leaf = rows.first_leaf();
    Digest& digest = children[leaf.prefix() % children.size()];
    if (digest == Digest()) digest = leaf_digest(leaf, leaf.none());
  }
  return inner_digest(children);
}

std::optional<std::string> cached(std::string_view key) {
  return key.size() <= kMaxCachedKeyBytes ? std::optional<std::string>(key) : std::nullopt;
}

}  // namespace

void Table::apply(const Entry& entry, const OnChange& on_change, const OnValue& on_value) {
  bool follows_proof = follows_proof_ && entry.index() == at_ + 1;
  if (entry.index() > at_) {
    // The entries that it has not been shown may have deleted keys that it never had.
    if (entry.index() > at_ + 1) {
      tombstones_.note_missed(entry.index() - 1, entry.header().first_seq - 1);
      last_missed_ = entry.index() - 1;
    }
    at_ = entry.index();
    const Seq before = std::exchange(last_seq_, entry.header().last_seq());
    follows_proof &= take_stamp(entry, on_change);
    note_restored_topics(last_seq_ > before);
  }
  if (entry.has_topic([&](std::string_view topic) { return keeps(topic, entry.index()); })) {
    Seq seq = entry.header().first_seq;
    for (const StoredMessage& message : entry.messages()) {
      put({entry.index(), seq, message}, true, on_change, on_value);
      ++seq;
    }
  }
  follows_proof_ = follows_proof;
}

void Table::correct_stamp(Index entry, const Digest& fingerprint) {
  correction_ = {entry, fingerprint};
  if (at_ != entry) return;
  stamp_.fingerprint = fingerprint;
  follows_proof_ = false;
}

bool Table::has_stamp_like(ByteSpan stamp) const {
  return stamp.size() > sizeof(Digest) && same_bytes(stamp.subspan(sizeof(Digest)), stamp_tail_);
}

// True if it differs from the one before in no more than its fingerprint, as nearly all do.
bool Table::take_stamp(const Entry& entry, const OnChange& on_change) {
  const ByteSpan bytes = entry.stamp();
  const bool is_alike = has_stamp_like(bytes);
  if (is_alike) {
    copy_bytes(bytes.first(sizeof(Digest)), stamp_.fingerprint.data());
  } else {
    Stamp stamp = decode_stamp(bytes);
    keep_only(stamp.topics, on_change);
    stamp_ = std::move(stamp);
    stamp_tail_.assign(topics().empty() ? bytes.end() : bytes.begin() + sizeof(Digest),
                       bytes.end());
  }
  if (entry.index() == correction_.first) stamp_.fingerprint = correction_.second;
  version_at_ = entry.header().manifest;
  manifest_ = stamp_.chosen_under(version_at_);
  return is_alike;
}

// An attacker can leave a topic out of one stamp, and then keep it from the old entry again. Its
// keys have then gone without a deletion. That takes no seq, so the next one must stand for it.
void Table::note_restored_topics(bool has_new_seqs) {
  has_loss_without_seq_ |= std::erase_if(last_cut_, [this](const auto& cut) {
                             return keeps(cut.first, cut.second);
                           }) > 0;
  if (has_loss_without_seq_) tombstones_.note_missed(at_, last_seq_);
  if (has_new_seqs) has_loss_without_seq_ = false;
}

void Table::put(const Value& value, bool logged, const OnChange& on_change,
                const OnValue& on_value) {
  const StoredMessage& message = value.message;
  if (!keeps(message.topic, value.index)) return;
  const Slot slot = slot_of(message.topic, message.key);
  std::string topic(message.topic);
  if (message.change.is_deletion) {
    const auto row = rows_.find(slot);
    if (row != rows_.end() && row->second.seq > value.seq) return;
    if (row != rows_.end()) erase(row, on_change);
    tombstones_.add({slot, std::move(topic), std::string(message.key), value.index, value.seq,
                     message.change.after},
                    std::max(max_keys_, kDefaultStateKeys));
  } else if (!was_deleted_since(slot, value.index)) {
    Bytes encoded = encode_value(value);
    const bool is_taken = put(slot,
                              {.topic = std::move(topic),
                               .index = value.index,
                               .seq = value.seq,
                               .hash = sha256(encoded),
                               .logged = logged,
                               .followers = message.change.after,
                               .key = cached(message.key)},
                              on_change);
    if (is_taken && on_value) on_value(slot, value.seq, std::move(encoded));
    if (IndexedApproval approval = IndexedApproval::of(message); approval.record) {
      const auto row = rows_.find(slot);
      if (row != rows_.end() && row->second.seq == value.seq)
        note_approval(slot, std::move(approval));
    }
  }
}

// Nobody has checked what an entry from before the tree says of it.
Digest Table::approval_root(std::string_view topic, ManifestVersion since) const {
  return version_at_ < since ? Digest() : stamp_.approval_root(approval_tree_id(topic, since));
}

void Table::note_value(const Slot& slot, const StoredMessage& message) {
  rows_.at(slot).key = cached(message.key);
  note_followers(slot, message.change.after);
  note_approval(slot, IndexedApproval::of(message));
}

// Until it is proven after a gap, every row that it had may be of a key that was deleted meanwhile.
// Those must not take the room of the keys that have come since.
bool Table::would_take(const Slot& slot, const Row& row) const {
  const size_t room = last_missed_ > proven_at_ ? 2 * max_keys_ : max_keys_;
  return is_news(slot, row) && (rows_.size() < room || rows_.contains(slot));
}

bool Table::is_news(const Slot& slot, const Row& row) const {
  if (!keeps(row.topic, row.index)) return false;
  if (const auto known = rows_.find(slot); known != rows_.end())
    return row.is_removal ? known->second.seq == row.seq : known->second.seq < row.seq;
  const Tombstone* tombstone = tombstones_.find(slot);
  return !row.is_removal && (!tombstone || tombstone->seq < row.seq);
}

bool Table::put(const Slot& slot, Row row, const OnChange& on_change) {
  const Iterators* cached = find_cached(slot);
  const auto known = cached ? cached->row : rows_.find(slot);
  Row* before = known == rows_.end() ? nullptr : &known->second;
  if (row.is_removal) {
    if (!is_news(slot, row)) return false;
    erase(known, on_change);
    tombstones_.note_missed(at_, last_seq_);
  } else if (before ? keeps(row.topic, row.index) && before->seq < row.seq
                    : would_take(slot, row)) {
    if (!before) tombstones_.erase(slot);
    if (on_change) on_change(slot, before, &row);
    KeysBySeq::node_type listing = before ? unlist(slot, *before) : KeysBySeq::node_type();
    if (!before) forget_digests(slot);
    KeysBySeq& keys = by_seq_[row.topic];
    if (listing) listing.value().first = row.seq;
    const auto listed = listing ? keys.insert(keys.end(), std::move(listing))
                                : keys.emplace_hint(keys.end(), row.seq, slot);
    const auto place = before ? known : rows_.try_emplace(slot).first;
    place->second = std::move(row);
    iterators_.set(slot, {place, listed}, rows_.size());
    return true;
  } else if (before && before->is_same_message(row) && row.logged && !before->logged) {
    if (on_change) on_change(slot, before, &row);
    before->logged = true;
    before->followers = row.followers;
  }
  return false;
}

void Table::erase(Rows::iterator row, const OnChange& on_change) {
  if (on_change) on_change(row->first, &row->second, nullptr);
  unlist(row->first, row->second);
  rows_.erase(row);
}

const Table::Iterators* Table::find_cached(const Slot& slot) const {
  const Iterators* cached = iterators_.find(slot);
  return cached && cached->row->first == slot ? cached : nullptr;
}

// Before the row is replaced or erased.
Table::KeysBySeq::node_type Table::unlist(const Slot& slot, const Row& row) {
  KeysBySeq& keys = by_seq_[row.topic];
  const Iterators* cached = find_cached(slot);
  KeysBySeq::node_type listing =
      cached ? keys.extract(cached->by_seq) : keys.extract({row.seq, slot});
  iterators_.forget(slot);
  approvals_.remove(slot);
  forget_digests(slot);
  return listing;
}

void Table::forget_digests(const Slot& slot) {
  digests_.invalidate(slot);
  follows_proof_ = false;
}

void Table::note_unreadable(const Slot& slot, const OnChange& on_change) {
  Row& row = rows_.at(slot);
  if (!row.logged) return;
  const Row before = row;
  row.logged = false;
  on_change(slot, &before, &row);
}

// A controller may change its topics in every entry, so this must not visit the rows that stay.
// Seqs rise with indexes, so the rows that go are the first of each topic.
void Table::keep_only(Topics topics, const OnChange& on_change) {
  if (topics == stamp_.topics) return;
  stamp_.topics = std::move(topics);
  stamp_tail_.clear();
  for (auto& [topic, keys] : by_seq_) {
    while (!keys.empty()) {
      const auto oldest = rows_.find(keys.begin()->second);
      if (keeps(topic, oldest->second.index)) break;
      last_cut_[topic] = oldest->second.index;
      erase(oldest, on_change);
    }
  }
  std::erase_if(by_seq_, [](const auto& each) { return each.second.empty(); });
}

std::vector<std::pair<Seq, Slot>> Table::changed_after(std::string_view topic, Seq after,
                                                       size_t count) const {
  const auto keys = by_seq_.find(topic);
  if (keys == by_seq_.end()) return {};
  Slot highest;
  highest.fill(0xff);
  const auto first = keys->second.upper_bound({after, highest});
  const auto most = static_cast<ptrdiff_t>(std::min(count, keys->second.size()));
  return {first, std::ranges::next(first, most, keys->second.end())};
}

Index Table::last_change(std::string_view topic) const {
  Index last = tombstones_.forgotten_index();
  if (!tombstones_.by_seq().empty())
    last = std::max(last, tombstones_.by_seq().rbegin()->second.index);
  const auto keys = by_seq_.find(topic);
  if (keys == by_seq_.end() || keys->second.empty()) return last;
  return std::max(last, rows_.at(keys->second.rbegin()->second).index);
}

bool Table::keeps(std::string_view topic, Index index) const {
  const auto kept = topics().find(topic);
  return kept != topics().end() && index >= kept->second;
}

Digest Table::fingerprint() const {
  if (!digests_.is_fresh(0, 0)) {
    digests_.root() = subtree_digest(0, 0, {});
    digests_.set_fresh(0, 0);
  }
  return digests_.root();
}

bool Table::is_proven() const {
  const bool has_fingerprint = fingerprint() == stamp_.fingerprint;
  return follows_proof_ = topics().empty() || (rows_.size() <= max_keys_ && has_fingerprint);
}

bool Table::would_be_proven_by(const Rows& news) const {
  const size_t added =
      std::ranges::count_if(news, [this](const auto& row) { return !rows_.contains(row.first); });
  const size_t removed =
      std::ranges::count_if(news, [](const auto& row) { return row.second.is_removal; });
  return rows_.size() + added <= max_keys_ + removed &&
         (topics().empty() || subtree_digest(0, 0, news) == stamp_.fingerprint);
}

// As it would be with `news` in the table. Only digests that do not depend on `news` are kept.
Digest Table::subtree_digest(uint32_t depth, uint32_t prefix, const Rows& news) const {
  const Covered offered(news, depth, prefix);
  if (depth == MerkleCache::kLeafDepth) return leaf_digest({rows_, depth, prefix}, offered);
  if (!digests_.has(depth, prefix) && offered.empty()) {
    const Covered known(rows_, depth, prefix);
    if (known.empty()) return {};
    const auto digest = depth + 1 == MerkleCache::kLeafDepth ? sparse_digest(known) : std::nullopt;
    if (digest) return *digest;
  }

  MerkleCache::Children& cached = digests_.children(depth, prefix);
  MerkleCache::Children children = cached;
  for (uint32_t digit = 0; digit < children.size(); ++digit) {
    const uint32_t child = prefix << kDigitBits | digit;
    const bool has_news = !offered.empty() && !Covered(news, depth + 1, child).empty();
    if (!has_news && digests_.is_fresh(depth + 1, child)) continue;
    children[digit] = subtree_digest(depth + 1, child, news);
    if (has_news) continue;
    cached[digit] = children[digit];
    digests_.set_fresh(depth + 1, child);
  }
  return inner_digest(children);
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

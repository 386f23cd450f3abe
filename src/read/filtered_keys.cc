#include "read/filtered_keys.h"

#include "state/revocation.h"

namespace toruscast::read {
namespace {

// Only a long key has to be read from its value's file. So many take about a millisecond.
constexpr size_t kValuesInListing = 64;

// Its cost depends on the keys that are named, and not on the table.
std::vector<std::pair<Seq, Digest>> list_named(const request::ListKeys& request,
                                               const Parts& parts) {
  const state::Table& table = parts.keeper.table(request.source);
  const Controller& controller = *parts.settings.controller(request.source);
  std::set<std::pair<Seq, Digest>> found;
  for (const std::string& key : request.only.value.keys) {
    for (const std::string& name : {key, record_key(key)}) {
      const state::Slot slot = state::slot_of(request.topic, name);
      const auto row = table.rows().find(slot);
      if (row != table.rows().end() && !state::is_withheld(controller, row->second))
        found.emplace(row->second.seq, slot);
      if (const state::Tombstone* gone = table.tombstones().find(slot))
        found.emplace(gone->seq, slot);
    }
  }
  return {found.lower_bound({request.after + 1, Digest()}), found.end()};
}

}  // namespace

std::optional<reply::Keys> filter_keys(const request::ListKeys& request, reply::Keys page,
                                       const Parts& parts) {
  state::Keeper& keeper = parts.keeper;
  const state::Table& table = keeper.table(request.source);
  const KeyFilter& filter = request.only.value;
  const auto all = std::exchange(page.keys, {});
  auto& [has_more, scanned] = page.scanned.value;
  if (filter.prefixes.empty()) {
    if (!all.empty()) page.keys = list_named(request, parts);
    scanned = table.last_seq();
    return page;
  }

  has_more = all.size() == kKeysInReply;
  scanned = has_more ? all.back().first : table.last_seq();
  size_t values = 0;
  for (const auto& [seq, slot] : all) {
    const state::Tombstone* gone = table.tombstones().find(slot);
    std::optional<std::string> key = gone ? gone->key : table.rows().at(slot).key;
    if (!key) {
      if (++values > kValuesInListing) break;
      // It goes on asking, so that the disk reads them all at once.
      if (!keeper.is_at_hand(request.source, slot) && seq <= scanned)
        page.scanned.value = {true, seq - 1};
      if (seq > scanned) continue;
      const std::optional<Bytes> bytes = keeper.read(request.source, slot);
      if (const auto value = bytes ? state::decode_value(*bytes) : std::nullopt)
        key = value->message.key;
      if (values == kValuesInListing) page.scanned.value = {true, seq};
    }
    // A key that this node has yet to fetch is listed, and the client judges it when it has come.
    if (seq <= scanned && (!key || filter.takes(*key))) page.keys.emplace_back(seq, slot);
  }
  if (has_more && scanned < all.front().first) return std::nullopt;
  return page;
}

}  // namespace toruscast::read

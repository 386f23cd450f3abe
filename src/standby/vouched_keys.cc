#include "standby/vouched_keys.h"

#include "standby/lineage.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::standby {
namespace {

// A review only has to come before the log is trimmed.
constexpr Duration kReviewVouchedEvery = 250ms;
constexpr size_t kMostVouchedKeys = (kMaxDataBytes - KiB) / sizeof(uint64_t);

VouchedKeys::Scope scope_of(const Controller& controller, const std::optional<LoggedRecord>& term) {
  return {controller.source, controller.fence(), term ? term->copied_after : Seq(),
          term ? term->lost_keys_in : Term()};
}

// The users' keys that have a value after the one seq, or a deletion after the other and the fence.
std::set<uint64_t> changed_keys(const state::Table& table, std::string_view topic, Seq put_after,
                                Seq deleted_after, Index fence) {
  std::set<uint64_t> keys;
  for (const auto& [seq, slot] : table.changed_after(topic, put_after, SIZE_MAX)) {
    if (!is_reserved_key(table.rows().at(slot).key.value_or("")))
      keys.insert(state::short_slot(slot));
  }
  for (const auto& [seq, gone] : table.tombstones().by_seq() | std::views::reverse) {
    if (seq <= deleted_after || gone.index <= fence) break;
    if (gone.topic == topic && !is_reserved_key(gone.key))
      keys.insert(state::short_slot(gone.slot));
  }
  return keys;
}

}  // namespace

bool VouchedKeys::contains(const state::Slot& slot) const {
  return std::ranges::binary_search(slots, state::short_slot(slot));
}

Result<VouchedKeys> read_vouched_keys(const Controller& controller, std::string_view topic,
                                      const std::optional<LoggedRecord>& term,
                                      state::Keeper& keeper) {
  const VouchedKeys none{scope_of(controller, term)};
  const state::Slot slot = state::slot_of(topic, kVouchedKeysKey);
  const state::Rows& rows = keeper.table(controller.source).rows();
  const auto row = rows.find(slot);
  if (row == rows.end() || row->second.index <= controller.fence()) return none;
  const Result<Bytes> value = state::read_value(controller.source, topic, slot, keeper);
  TRY(value);
  Bytes scratch;
  VouchedKeys listed;
  Reader in(decompress(state::decode_value(*value)->message.data, scratch));
  in(listed);
  return in.done_but_for_extensions() && listed.scope == none.scope ? listed : none;
}

Time VouchedKeysWriter::step(Time now) {
  const Controller& own = *parts_.settings.controller(parts_.own);
  if (own.fence() == Index() && parts_.settings.standby_groups.empty()) return Time::max();
  const state::Table& table = parts_.keeper.table(parts_.own);
  if (now < review_at_ || table.last_seq() < written_ || parts_.node.is_recovering())
    return Time::max();
  review_at_ = now + kReviewVouchedEvery;
  const Seq before = written_;
  for (const std::string& topic : own.state_topics) {
    if (!state::keeps_topic(own, table, topic) || state::has_unchecked_stamp(own, table)) continue;
    if (!parts_.owners.has_group(topic)) {
      review(topic, std::nullopt);
    } else if (const Result<Ownership> ownership = parts_.owners.ownership(topic)) {
      const LoggedRecord* owner = ownership->owner();
      if (owner && owner->source() == parts_.own && !owner->is_presumed) review(topic, *owner);
    }
  }
  return written_ > before ? now : Time::max();
}

// If the fence does not say which keys the attacker has deleted, all are in doubt.
void VouchedKeysWriter::review(const std::string& topic, const std::optional<LoggedRecord>& term) {
  const Controller& own = *parts_.settings.controller(parts_.own);
  const state::Table& table = parts_.keeper.table(parts_.own);
  const Reviewed now{parts_.settings.manifest, scope_of(own, term), table.last_seq()};
  Reviewed& last = reviewed_[topic];
  const bool is_first = last.version != now.version || last.scope != now.scope;
  const Index kept_from = table.topics().find(topic)->second;
  const auto attackers = kept_from <= own.fence() && state::good_state_until(own) > Seq()
                             ? state::attackers_deletions(own, kept_from)
                             : std::optional(std::set<uint64_t>());
  const Lineage lineage =
      term ? lineage_of(*term, topic, parts_.settings, parts_.owners) : Lineage();
  const auto is_beyond_doubt = [&](uint64_t key) {
    return !(attackers && attackers->contains(key)) &&
           !std::ranges::binary_search(lineage.left_out, key);
  };
  const bool takes_all = is_first && !attackers;
  if (!takes_all && (!attackers || attackers->empty()) && lineage.left_out.empty()) return;
  if (table.may_lack_rows()) return;

  const Seq after = std::max(lineage.copied_until, is_first ? Seq() : last.until);
  std::set<uint64_t> keys =
      changed_keys(table, topic, takes_all ? Seq() : after, after, own.fence());
  if (!takes_all) std::erase_if(keys, is_beyond_doubt);
  if (keys.empty() || add(topic, term, std::move(keys), takes_all)) last = now;
}

bool VouchedKeysWriter::add(const std::string& topic, const std::optional<LoggedRecord>& term,
                            std::set<uint64_t> keys, bool are_all) {
  Result<VouchedKeys> list =
      read_vouched_keys(*parts_.settings.controller(parts_.own), topic, term, parts_.keeper);
  if (!list) return false;
  if (are_all && list->has_all_keys) return true;
  keys.insert(list->slots.begin(), list->slots.end());
  if (keys.size() == list->slots.size() || list->slots.size() == kMostVouchedKeys) return true;
  // The last key of `max_state_keys` is left to the clients.
  const state::Rows& rows = parts_.keeper.table(parts_.own).rows();
  if (!rows.contains(state::slot_of(topic, kVouchedKeysKey)) &&
      rows.size() + 1 >= parts_.settings.max_state_keys)
    return false;
  list->has_all_keys |= are_all;
  list->slots.assign(keys.begin(), keys.end());
  list->slots.resize(std::min(keys.size(), kMostVouchedKeys));
  Bytes data;
  Writer{data}(*list);
  const auto seq =
      parts_.node.publish_for_takeover({.topic = topic, .key = kVouchedKeysKey, .data = data});
  written_ = seq.value_or(written_);
  return seq.has_value();
}

}  // namespace toruscast::standby

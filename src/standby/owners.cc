#include "standby/owners.h"

#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::standby {
namespace {

// Whether the controller may have sent messages on the topic that its table has never kept.
bool has_unkept_past(const Controller& controller, const state::Table& table,
                     std::string_view topic) {
  if (state::keeps_topic(controller, table, topic)) {
    const Index since = table.topics().find(topic)->second;
    return since > Index(1) || since <= controller.fence();
  }
  const auto changes = controller.topic_changes.find(topic);
  return changes != controller.topic_changes.end() &&
         std::ranges::count(changes->second, TopicRight::kOrdered, &TopicChange::before) > 0;
}

Index first_fence_after(ManifestVersion version, const Controller& controller) {
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after && key.first_version > version) return key.starts_after->index;
  }
  return {};
}

}  // namespace

std::string Ownership::explain() const {
  if (revoked == newest) {
    return fmt::format(
        "source {} was revoked or removed, and may have owned this topic. Run `toruscast "
        "take-over` on the "
        "controller that is to own it",
        newest.source);
  }
  if (newest.number == 0)
    return "this topic has only standbys; run `toruscast take-over` on one of them";
  return fmt::format(
      "source {} is taking this topic over. If it has stopped, run `toruscast take-over` on "
      "another controller",
      newest.source);
}

Owners::Cache& Owners::cache_of(std::string_view topic) {
  if (const auto found = caches_.find(topic); found != caches_.end()) return found->second;
  return caches_[std::string(topic)] = {state::slot_of(topic, kTermKey)};
}

Result<std::optional<LoggedRecord>> Owners::record_of(std::string_view topic, Source member) {
  const StandbyGroup& group = group_of(topic);
  if (!settings_.controller(member)) return std::nullopt;  // A renumbering has dropped it.
  const Controller& controller = *settings_.controller(member);
  const state::Table& table = keeper_.table(member);
  const bool is_kept = state::keeps_topic(controller, table, topic);
  const bool is_fenced = group.members.at(member).fenced_for > ManifestVersion();
  const bool has_receipt = state::good_state_until(controller) > Seq();
  // The attacker's last stamp may be false, so it is no use to wait for that table.
  if (is_fenced && !has_receipt && table.at() <= controller.fence()) return std::nullopt;

  // After a skip the table is proven only for an entry from before the gap.
  const EntryPtr newest = store_.newest(member);
  const auto lacks_state = [member] {
    return fail("this node lacks part of source {}'s state, and is asking its neighbours", member);
  };
  if (store_.next(member) != (newest ? newest->index() : Index()) + 1) return lacks_state();
  // planted: an-unproven-table-has-no-claim
  if (!table.is_proven()) return lacks_state();
  if (newest && controller.is_void(*newest))
    return fail("this node has delivered past the fence of source {}; see its status", member);

  Cache& cache = cache_of(topic);
  const auto row = is_kept ? table.rows().find(cache.slot) : table.rows().end();
  LoggedRecord blank;
  if (member == group.first_owner) {
    blank.claimed.source = blank.held.source = member;
    blank.keys = TermRecord::kWhole;
    blank.may_lack_keys = has_unkept_past(controller, table, topic);
  }
  if (row == table.rows().end()) {
    // Only a table that has outlasted every fence, with a receipt, shows that there never was one.
    const bool is_certain = !is_fenced || (has_receipt && is_kept &&
                                           table.topics().find(topic)->second <=
                                               first_fence_after(group.formed_at, controller));
    // planted: a-successor-forgets-its-term
    return is_certain ? std::optional(blank) : std::nullopt;
  }
  if (state::is_withheld(controller, row->second)) return std::nullopt;

  auto& [hash, record] = cache.records[member];
  if (hash == row->second.hash) return record;
  const Result<Bytes> value = state::read_value(member, topic, cache.slot, keeper_);
  if (!value) return lacks_state();
  Bytes scratch;
  const std::optional<TermRecord> decoded =
      TermRecord::decode(decompress(state::decode_value(*value)->message.data, scratch));
  // Before the topic had a standby, any of its publishers could use that key.
  const bool is_sound =
      decoded && decoded->claimed.source == member && decoded->claimed.version >= group.formed_at;
  hash = row->second.hash;
  return record = is_sound ? LoggedRecord{*decoded, row->second.index, row->second.seq} : blank;
}

Result<Ownership> Owners::ownership(std::string_view topic) {
  Ownership sum;
  for (const auto& [source, member] : group_of(topic).members) {
    const Result<std::optional<LoggedRecord>> found = record_of(topic, source);
    TRY(found);
    const std::optional<LoggedRecord>& record = *found;
    const Term claimed = record ? record->claimed : Term{member.fenced_for, 0, source};
    sum.newest = std::max(sum.newest, claimed);
    if (!record) {
      sum.revoked = std::max(sum.revoked, std::optional(claimed));
    } else if (record->keys == TermRecord::kCopying) {
      std::optional<Term>& begun = record->held.is_revocation() ? sum.revoked : sum.being_copied;
      begun = std::max(begun, std::optional(record->held));
    } else if (record->keys == TermRecord::kWhole &&
               (!sum.holder || record->held > sum.holder->held)) {
      sum.holder = record;
    }
  }
  return sum;
}

Result<LoggedRecord> Owners::owner(std::string_view topic) {
  const Result<Ownership> sum = ownership(topic);
  TRY(sum);
  if (!sum->owner()) return tl::unexpected(sum->explain());
  return *sum->owner();
}

quorum::StreamTracker::Mark Owners::uncontested(std::string_view topic, Source member, Time now) {
  std::vector<Source> rivals;
  for (const auto& [source, each] : group_of(topic).members) {
    if (source != member && settings_.controller(source)) rivals.push_back(source);
  }
  quorum::Uncontested& progress = cache_of(topic).uncontested[member];
  if (progress.source != member || progress.rivals != rivals)
    progress = {member, std::move(rivals)};
  quorum_.advance(progress, now);
  return progress.last;
}

bool Owners::is_final(std::string_view topic, const LoggedRecord& owner, Index index, Time now) {
  return std::max(index, owner.index) <= uncontested(topic, owner.source(), now).index;
}

Duration Owners::age(std::string_view topic, Time now) const {
  Duration age{};
  for (const auto& [source, member] : group_of(topic).members) {
    if (!settings_.controller(source)) continue;
    const std::optional<Time> as_of = quorum_.fresh_as_of(source);
    age = std::max(age, as_of ? now - *as_of : kUnknownAge);
  }
  return age;
}

Result<> address_to(const LoggedRecord& owner, state::Question& question) {
  if (question.source.value_or(owner.source()) != owner.source()) {
    return fail("source {} owns this topic, and source {} has no say in it until it takes it over",
                owner.source(), *question.source);
  }
  question.source = owner.source();
  if (owner.index > Index()) question.copy_may_lack_keys = owner.may_lack_keys;
  return {};
}

}  // namespace toruscast::standby

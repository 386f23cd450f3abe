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

std::optional<Index> first_fence_after(ManifestVersion version, const Controller& controller) {
  for (const ControllerKey& key : controller.keys) {
    if (key.starts_after && key.first_version > version) return key.starts_after->index;
  }
  return std::nullopt;
}

// A claim counts for no more than the fence after it, so a revocation ends any. And it counts for
// no less than the fence before it, so a successor cannot hide its predecessor's behind a low one.
Term within_fences(const TermClaim& claim, const Controller& controller) {
  Term term{claim.version, claim.number, controller.source};
  Generation ended;
  for (const ControllerKey& key : controller.keys) {
    if (!key.starts_after) continue;
    const Term fence{key.first_version, 0, controller.source};
    // planted: a-claim-outranks-its-fence
    if (ended == claim.generation) return std::min(term, fence);
    // planted: a-successor-forgets-its-term
    term = std::max(term, fence);
    ++ended;
  }
  return term;
}

}  // namespace

ManifestVersion left_at(const Controller& member, std::string_view topic) {
  const auto changes = member.topic_changes.find(topic);
  return member.right(topic) == TopicRight::kFrozen && changes != member.topic_changes.end()
             ? changes->second.back().version
             : ManifestVersion();
}

bool has_keys_in_force(const Controller& controller, const state::Table& table,
                       std::string_view topic, Seq after) {
  if (!state::keeps_topic(controller, table, topic)) return false;
  auto row = state::first_in_force(controller, table, topic, after);
  if (row && row->second == state::slot_of(topic, kTermKey))
    row = state::first_in_force(controller, table, topic, row->first);
  return row.has_value();
}

std::string Ownership::explain() const {
  if (revoked == newest) {
    return fmt::format(
        "source {} was revoked or removed, or has erased its term, and may have owned this topic. "
        "Run `toruscast take-over` on the controller that is to own it",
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

Term Owners::highest_claim(std::string_view topic, Source member) const {
  const StandbyGroup& group = group_of(topic);
  const auto& [joined_at, dropped_for, slot, has_slot_since] = group.members.at(member);
  const bool has_term = member == group.first_owner || dropped_for > ManifestVersion();
  const Term given = has_term ? Term{dropped_for, 0, member} : Term();

  const Controller* controller = settings_.controller(member);
  const EntryPtr newest = controller ? store_.newest(member) : nullptr;
  const TermClaims claims = newest ? newest->term_claims() : TermClaims();
  if (slot >= claims.size() || claims[slot] == TermClaim()) return given;
  const Term claimed = within_fences(claims[slot], *controller);
  return claimed.version < has_slot_since ? given : std::max(given, claimed);
}

// An owner writes its record anew whenever a member leaves. So that record may lie past a good seq
// which covers all its keys.
Result<std::optional<LoggedRecord>> Owners::record_of(std::string_view topic, Source member) {
  Result<std::optional<LoggedRecord>> written = written_record(topic, member);
  if (!written || *written) return written;
  const std::optional<LoggedRecord> presumed = presumed_record(topic, member);
  if (!presumed) return std::nullopt;
  // A clean controller publishes only as the owner, so a later key in force vouches for the record.
  if (presumed->seq > Seq() &&
      has_keys_in_force(*settings_.controller(member), keeper_.table(member), topic, presumed->seq))
    return presumed;
  const Result<bool> is_last = is_last_to_have_begun(topic, member);
  TRY(is_last);
  return *is_last ? presumed : std::nullopt;
}

std::optional<LoggedRecord> Owners::presumed_record(std::string_view topic, Source member) {
  const Controller* controller = settings_.controller(member);
  const state::Table& table = keeper_.table(member);
  if (!controller || controller->fence() == Index() ||
      state::has_unchecked_stamp(*controller, table) ||
      !has_keys_in_force(*controller, table, topic)) {
    return std::nullopt;
  }
  const auto row = table.rows().find(cache_of(topic).slot);
  std::optional<LoggedRecord> record;
  if (row != table.rows().end()) {
    if (!state::is_withheld(*controller, row->second)) return std::nullopt;
    record = read_record(topic, member, row->second);
  }
  if (!record || record->keys != TermRecord::kWhole) {
    // Only the first owner has had keys that were not copied.
    if (member != group_of(topic).first_owner) return std::nullopt;
    record = LoggedRecord{{.keys = TermRecord::kWhole, .may_lack_keys = true}};
  }
  record->is_presumed = true;
  // An attacker may have written any of these.
  record->claimed = record->held = highest_claim(topic, member);
  record->copied_after = std::min(record->copied_after, record->seq);
  record->lost_keys_in = std::min(record->lost_keys_in, record->held);
  return record->held.version > ManifestVersion() ? record : std::nullopt;
}

Result<bool> Owners::is_last_to_have_begun(std::string_view topic, Source member) {
  const StandbyGroup& group = group_of(topic);
  for (const auto& [other, each] : group.members) {
    if (other == member || highest_claim(topic, other).version < group.members.at(member).joined_at)
      continue;
    const Result<std::optional<LoggedRecord>> found = written_record(topic, other);
    TRY(found);
    const std::optional<LoggedRecord>& record = *found;
    if (!record || record->keys == TermRecord::kWhole) return false;
    if (record->keys == TermRecord::kCopying && record->held.source != member) return false;
  }
  return true;
}

// Whether a member has left since the last term that is known to have begun, and before this
// one's claim. It may have come back since.
bool Owners::may_have_renewed(std::string_view topic, Source member, const Ownership& sum) const {
  const ManifestVersion known = sum.holder ? sum.holder->held.version : ManifestVersion();
  const auto is_between = [&](ManifestVersion left) {
    return known < left && left <= highest_claim(topic, member).version;
  };
  return std::ranges::any_of(group_of(topic).members, [&](const auto& each) {
    const Controller* controller = settings_.controller(each.first);
    if (!controller) return is_between(each.second.dropped_for);
    const auto changes = controller->topic_changes.find(topic);
    return changes != controller->topic_changes.end() &&
           std::ranges::any_of(changes->second, [&](const TopicChange& change) {
             return change.after == TopicRight::kFrozen && is_between(change.version);
           });
  });
}

bool Owners::is_superseded(std::string_view topic, const Controller& member,
                           const LoggedRecord& holder) const {
  const StandbyGroup& group = group_of(topic);
  const Term claimed = highest_claim(topic, member.source);
  if (member.source != group.first_owner) {
    // It has then kept the topic beside the first owner, and no take-over has copied those keys.
    if (member.first_version < group.formed_at &&
        member.right_under(group.formed_at - 1, topic) == TopicRight::kState)
      return false;
    if (claimed.version == ManifestVersion()) return true;
  }
  Term fenced;
  for (const ControllerKey& key : member.keys) {
    if (key.starts_after) fenced = std::min(claimed, Term{key.first_version, 0, member.source});
  }
  // A key that the lineage lists as left out has no value in the term until it is published again.
  return fenced < holder.held &&
         (holder.lost_keys_in == Term() ||
          (!holder.is_presumed && holder.lineage.value.after(member.source) == Seq()));
}

// Its record is withheld, so it cannot show that its keys are the newest. It can still disown them.
bool Owners::admits_older_keys(std::string_view topic, Source member, const Term& held) {
  const state::Rows& rows = keeper_.table(member).rows();
  const auto row = rows.find(cache_of(topic).slot);
  const auto record = row == rows.end() ? std::nullopt : read_record(topic, member, row->second);
  return record && record->keys != TermRecord::kNone && record->held <= held;
}

Result<std::optional<LoggedRecord>> Owners::written_record(std::string_view topic, Source member) {
  const StandbyGroup& group = group_of(topic);
  if (!settings_.controller(member)) return std::nullopt;  // A renumbering has dropped it.
  const Controller& controller = *settings_.controller(member);
  const auto lacks_state = [member] {
    return fail("this node lacks part of source {}'s state, and is asking its neighbours", member);
  };
  // After a skip the claims and the table are those of an entry from before the gap.
  const EntryPtr newest = store_.newest(member);
  if (store_.next(member) != (newest ? newest->index() : Index()) + 1) return lacks_state();

  const Term claimed = highest_claim(topic, member);
  const bool has_claimed = claimed.version > ManifestVersion();
  if (!has_claimed && member != group.first_owner) return LoggedRecord();

  const state::Table& table = keeper_.table(member);
  const std::optional<Index> fence = first_fence_after(group.formed_at, controller);
  // The attacker's last stamp may be false, so it is no use to wait for that table.
  if (fence && state::has_unchecked_stamp(controller, table)) return std::nullopt;
  // planted: an-unproven-table-has-no-claim
  if (!table.is_proven()) return lacks_state();
  if (newest && controller.is_void(*newest))
    return fail("this node has delivered past the fence of source {}; see its status", member);

  const bool is_kept = state::keeps_topic(controller, table, topic);
  if (!has_claimed) {
    // The first owner keeps its term only with a table that has outlasted every fence.
    if (fence && !(is_kept && table.topics().find(topic)->second <= *fence)) return std::nullopt;
    LoggedRecord first{{claimed, TermRecord::kWhole, claimed}};
    first.may_lack_keys = has_unkept_past(controller, table, topic);
    first.is_presumed = fence && state::good_state_until(controller) == Seq();
    return first;
  }
  const auto row = is_kept ? table.rows().find(cache_of(topic).slot) : table.rows().end();
  if (row == table.rows().end()) return std::nullopt;
  const std::optional<LoggedRecord> record = read_record(topic, member, row->second);
  if (!record) return lacks_state();
  if (state::is_withheld(controller, row->second)) return std::nullopt;
  // planted: a-record-may-belie-its-claim
  return record->claimed == claimed ? record : std::nullopt;
}

// Nothing if the node lacks the value. One that is malformed claims no term.
std::optional<LoggedRecord> Owners::read_record(std::string_view topic, Source member,
                                                const state::Row& row) {
  Cache& cache = cache_of(topic);
  auto& [hash, record] = cache.records[member];
  if (hash == row.hash) return record;
  const Result<Bytes> value = state::read_value(member, topic, cache.slot, keeper_);
  if (!value) return std::nullopt;
  Bytes scratch;
  const std::optional<TermRecord> decoded =
      TermRecord::decode(decompress(state::decode_value(*value)->message.data, scratch));
  hash = row.hash;
  return record = {decoded.value_or(TermRecord()), row.index, row.seq};
}

Result<Ownership> Owners::ownership(std::string_view topic) {
  Ownership sum;
  Term runner_up;  // the second highest claim
  for (const auto& [source, member] : group_of(topic).members) {
    const Result<std::optional<LoggedRecord>> found = record_of(topic, source);
    TRY(found);
    const std::optional<LoggedRecord>& record = *found;
    const Term claimed = record ? record->claimed : highest_claim(topic, source);
    runner_up = std::max(runner_up, std::min(sum.newest, claimed));
    sum.newest = std::max(sum.newest, claimed);
    if (!record) {
      sum.revoked = std::max(sum.revoked, std::optional(claimed));
    } else if (record->keys == TermRecord::kCopying) {
      // No controller copies from itself, so such a term is that of its revoked predecessor.
      std::optional<Term>& begun = record->held.source == source ? sum.revoked : sum.being_copied;
      begun = std::max(begun, std::optional(record->held));
    } else if (record->keys == TermRecord::kWhole &&
               (!sum.holder || record->held > sum.holder->held)) {
      sum.holder = record;
    }
  }
  for (const Source source : group_of(topic).members | std::views::keys) {
    const Controller* member = sum.holder ? settings_.controller(source) : nullptr;
    if (member && member->generation() > Generation() && is_superseded(topic, *member, *sum.holder))
      sum.holder->superseded.push_back(source);
  }
  const std::optional<Term> held = sum.holder ? std::optional(sum.holder->held) : std::nullopt;
  sum.is_holder_unrivalled = held && sum.holder->claimed == sum.newest && runner_up <= held;
  // An owner also claims a new term, with the keys that it has, after another's unfinished
  // takeover.
  if (sum.revoked > held &&
      (runner_up > held.value_or(Term()) || may_have_renewed(topic, sum.revoked->source, sum)) &&
      !(held && admits_older_keys(topic, sum.revoked->source, *held)))
    sum.likely_holder = presumed_record(topic, sum.revoked->source);
  return sum;
}

Result<LoggedRecord> Owners::owner(std::string_view topic) {
  const Result<Ownership> sum = ownership(topic);
  TRY(sum);
  if (!sum->owner() && !sum->is_holder_unrivalled) return tl::unexpected(sum->explain());
  return *sum->holder;
}

const quorum::Uncontested& Owners::uncontested(std::string_view topic, Source member, Time now) {
  std::vector<Source> rivals;
  for (const auto& [source, each] : group_of(topic).members) {
    if (source != member && settings_.controller(source)) rivals.push_back(source);
  }
  quorum::Uncontested& progress = cache_of(topic).uncontested[member];
  if (progress.source != member || progress.rivals != rivals)
    progress = {member, std::move(rivals)};
  quorum_.advance(progress, now);
  return progress;
}

bool Owners::is_final(std::string_view topic, const LoggedRecord& owner, Index index, Time now) {
  return std::max(index, owner.index) <= uncontested(topic, owner.source(), now).last.index;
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
  question.is_source_implied = !question.source;
  question.source = owner.source();
  question.tenure = owner.tenure();
  if (owner.index > Index()) question.copy_may_lack_keys = owner.may_lack_keys;
  return {};
}

}  // namespace toruscast::standby

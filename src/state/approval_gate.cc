#include "state/approval_gate.h"

#include "wire/reserved_keys.h"

namespace toruscast::state {
namespace {

ApprovalVerdict lacks_approvals() {
  return {ApprovalVerdict::kWithhold,
          "the topic needs approvals, and this node withholds a value that was published without "
          "them. Publish it again with --approval"};
}

std::string describe_fetch(Source source) {
  return fmt::format("this node lacks part of source {}'s approvals, and is asking its neighbours",
                     source);
}

auto outranked_by_dropped(Source source) {
  return fail(
      "source {} may have had a newer approval for that key before it lost the topic. Have the "
      "value approved again, and publish it",
      source);
}

ApprovalVerdict verdict_of(const Result<>& checked, ApprovalVerdict::Kind otherwise) {
  return checked ? ApprovalVerdict() : ApprovalVerdict{otherwise, checked.error()};
}

bool is_value(const ApprovalRecordPtr& record) {
  return record && !record->is_unsigned() && record->content != kDeletedContent;
}

// The rules of validity have checked the last such approval before that seq.
std::optional<ApprovalRecord> record_before(const Entry& entry, Seq seq, std::string_view topic,
                                            const Slot& slot) {
  const std::string key = approval_key(as_text(slot));
  std::optional<ApprovalRecord> found;
  Seq next = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    if (std::exchange(next, next + 1) == seq) break;
    if (message.topic != topic || message.key != key) continue;
    if (auto decoded = ApprovalMessage::decode(message)) found = std::move(decoded->record);
  }
  return found;
}

// The entry's own tree may have been dropped since.
ApprovalTree records_in(const Entry& entry, std::string_view topic) {
  ApprovalTree records;
  for (const StoredMessage& message : entry.messages()) {
    if (message.topic != topic || !is_approval_key(message.key)) continue;
    if (const ApprovalRecordPtr record = IndexedApproval::of(message).record)
      records.set(record->subject, record);
  }
  return records;
}

}  // namespace

ApprovalGate::ApprovalGate(std::string_view topic, const Settings& settings, const Keeper& keeper,
                           std::optional<Tenure> tenure)
    : settings_(settings),
      keeper_(keeper),
      term_(settings.approved_topics.find(topic, settings.manifest)),
      tenure_(std::move(tenure)),
      trees_(term_ ? find_trees(*term_, settings, keeper) : ApprovalTrees()) {}

Result<> ApprovalGate::check_is_sure(std::optional<Source> but_for) const {
  for (const MissingTree& tree : trees_.missing) {
    if (tree.source != but_for && tree.ended_in == ManifestVersion())
      return tl::unexpected(describe_fetch(tree.source));
  }
  return {};
}

Result<> ApprovalGate::check_has_fetched(Source but_for) const {
  for (const MissingTree& tree : trees_.missing) {
    if (tree.source != but_for && tree.is_coming)
      return tl::unexpected(describe_fetch(tree.source));
  }
  return check_is_sure(but_for);
}

bool ApprovalGate::is_superseded(const MissingTree& tree) const {
  return tree.ended_in > ManifestVersion() && tenure_ &&
         std::ranges::count(tenure_->superseded, tree.source) > 0;
}

ApprovalVerdict ApprovalGate::check_missing_ranks(Source source, Seq seq, uint64_t rank) const {
  ApprovalVerdict verdict;
  for (const MissingTree& tree : trees_.missing) {
    const bool has_ended = tree.ended_in > ManifestVersion();
    if (tree.highest_rank != kUnknownRank && rank >= tree.highest_rank) continue;
    // Only a take-over can bring a controller values that are older than its own earlier ones.
    if ((tree.source == source && !(has_ended && tenure_)) || is_superseded(tree)) continue;
    if (has_ended && is_published_since(tree.ended_in, source, seq, *term_, settings_, keeper_))
      continue;
    if (tree.is_coming) {
      verdict = {ApprovalVerdict::kNotYet, describe_fetch(tree.source)};
    } else if (!has_ended) {
      return {ApprovalVerdict::kWithhold, describe_fetch(tree.source)};
    } else if (!keeper_.table(source).is_proven() && is_being_fetched(source, keeper_)) {
      verdict = {ApprovalVerdict::kNotYet,
                 describe_fetch(source)};  // Its barrier may be among the rows to come.
    } else {
      return {ApprovalVerdict::kWithhold,
              fmt::format("source {} may have had a newer approval for that key, and its record of "
                          "approvals has gone with version {} of the manifest. Publish the key "
                          "again",
                          tree.source, tree.ended_in)};
    }
  }
  return verdict;
}

ApprovalVerdict ApprovalGate::check_is_in_term(Source source, Seq seq) const {
  if (!tenure_ || source != tenure_->owner || seq > tenure_->copied_after) return {};
  return {ApprovalVerdict::kWithhold,
          fmt::format("source {} has that value only from before it took the topic over, so it "
                      "may never have taken effect. Publish the key again",
                      source)};
}

ApprovalVerdict ApprovalGate::lacks_origin() const {
  const auto coming = std::ranges::find(trees_.missing, true, &MissingTree::is_coming);
  if (coming == trees_.missing.end()) return lacks_approvals();
  return {ApprovalVerdict::kNotYet, describe_fetch(coming->source)};
}

Seq ApprovalGate::seq_of_record(Source source, const Slot& slot) const {
  const Rows& rows = keeper_.table(source).rows();
  const auto row = rows.find(slot_of(term_->policy.topic, approval_key(as_text(slot))));
  return row == rows.end() ? Seq() : row->second.seq;
}

ApprovalRecordPtr ApprovalGate::record_of(Source source, const Slot& slot) const {
  const auto held = std::ranges::find(trees_.held, source, &HeldTree::source);
  ApprovalRecordPtr record = held == trees_.held.end() ? nullptr : held->tree->find(slot);
  if (!record || !record->is_inherited) return record;
  if (record->is_unsigned()) return nullptr;
  // Otherwise the keys of former approvers would be enough for a thief.
  const auto is_origin = [&](const HeldTree& other) {
    const ApprovalRecordPtr its = other.tree->find(slot);
    return its && !its->is_inherited && its->content == record->content &&
           its->rank() >= record->rank();
  };
  return std::ranges::any_of(trees_.held, is_origin) ? record : nullptr;
}

ApprovalRecordPtr ApprovalGate::record_of_copy(Source source, const Slot& slot) const {
  return keeper_.table(source).approvals().record_in(
      slot_of(term_->policy.topic, copy_approval_key(as_text(slot))));
}

std::pair<ApprovalRecordPtr, Source> ApprovalGate::newest(const Slot& slot,
                                                          std::optional<Source> but_for) const {
  std::pair<ApprovalRecordPtr, Source> best;
  for (const auto& [source, tree, is_dropped] : trees_.held) {
    const ApprovalRecordPtr record = tree->find(slot);
    if (source == but_for || !record || record->is_inherited) continue;
    if (!best.first || record->rank() > best.first->rank()) best = {record, source};
  }
  return best;
}

Result<> ApprovalGate::check_dropped_ranks(Source source, uint64_t rank) const {
  for (const DroppedTree& tree : trees_.dropped) {
    if (rank >= tree.highest_rank ||
        tree.dropped_in <= keys_began_in(source, term_->policy.topic, settings_))
      continue;
    return outranked_by_dropped(tree.source);
  }
  return {};
}

ApprovalVerdict ApprovalGate::check_is_whole(const ApprovalRecord& record,
                                             const ApprovalTree* also) const {
  const auto has_come = [&](const SubjectPrefix& other) {
    return (also && also->completes(record, other)) ||
           std::ranges::any_of(trees_.held, [&](const HeldTree& each) {
             return each.tree->completes(record, other);
           });
  };
  if (std::ranges::all_of(record.others.value, has_come)) return {};
  if (auto verdict = lacks_origin(); verdict.kind == ApprovalVerdict::kNotYet) return verdict;
  return {ApprovalVerdict::kWithhold,
          "that change was approved as part of a transaction, and the rest has not been published. "
          "Publish all of it, or have the key approved again"};
}

ApprovalVerdict ApprovalGate::check_lost_ranks(Source source, uint64_t rank) const {
  ApprovalVerdict verdict;
  for (const MissingTree& tree : trees_.lost_ranks) {
    if (rank >= tree.highest_rank || is_superseded(tree) ||
        tree.ended_in <= keys_began_in(source, term_->policy.topic, settings_))
      continue;
    if (!tree.is_coming)
      return verdict_of(outranked_by_dropped(tree.source), ApprovalVerdict::kWithhold);
    verdict = {ApprovalVerdict::kNotYet, describe_fetch(tree.source)};
  }
  return verdict;
}

ApprovalVerdict ApprovalGate::check_standing(Source source, const Slot& slot,
                                             const ApprovalRecord& record,
                                             const ApprovalTree* also) const {
  if (auto verdict = check_is_whole(record, also); !verdict || trees_.lost_ranks.empty())
    return verdict;
  const ApprovalRecordPtr best = newest(slot).first;
  const bool is_same = best && best->content == record.content;
  return check_lost_ranks(source, std::max(record.rank(), is_same ? best->rank() : 0));
}

Result<> ApprovalGate::check_is_no_replay(Source source, uint64_t rank,
                                          uint64_t now_unix_us) const {
  if (const ApprovalVerdict verdict = check_lost_ranks(source, rank); !verdict)
    return tl::unexpected(verdict.reason);
  for (const MissingTree& tree : trees_.missing) {
    if (rank < tree.highest_rank && tree.highest_rank <= now_unix_us &&
        tree.ended_in > keys_began_in(source, term_->policy.topic, settings_))
      return outranked_by_dropped(tree.source);
  }
  return {};
}

Result<> ApprovalGate::check_is_newest(Source source, const Slot& slot,
                                       const ApprovalRecord& record) const {
  const auto [rival, its_source] = newest(slot, source);
  if (!rival || rival->rank() <= record.rank()) return check_dropped_ranks(source, record.rank());
  if (rival->content == record.content) return check_dropped_ranks(source, rival->rank());
  return fail(
      "source {} has had a newer approval for that key. Publish that change here too, or have "
      "this one approved again",
      its_source);
}

ApprovalVerdict ApprovalGate::check_row(Source source, const Slot& slot) const {
  const Rows& rows = keeper_.table(source).rows();
  const auto row = rows.find(slot);
  if (row == rows.end()) return lacks_approvals();
  if (!term_) return check_is_in_term(source, row->second.seq);
  if (auto verdict = verdict_of(check_is_sure(), ApprovalVerdict::kNotYet); !verdict)
    return verdict;
  const ApprovalRecordPtr record = record_of(source, slot);
  if (!record) return lacks_origin();
  if (record->content == kDeletedContent) return lacks_approvals();
  if (auto verdict = verdict_of(check_is_newest(source, slot, *record), ApprovalVerdict::kWithhold);
      !verdict)
    return verdict;
  if (auto verdict = check_is_in_term(source, row->second.seq); !verdict) return verdict;
  if (auto verdict = check_standing(source, slot, *record); !verdict) return verdict;
  return check_missing_ranks(source, row->second.seq, record->rank());
}

ApprovalVerdict ApprovalGate::check_value(Source source, const Value& value,
                                          bool as_history) const {
  const StoredMessage& message = value.message;
  if (!term_ || is_record_key(message.key)) return check_is_in_term(source, value.seq);
  if (!is_for_all_and_for_good(message)) return lacks_approvals();
  if (is_reserved_key(message.key)) {
    if (auto verdict = check_copy(source, message, as_history); !verdict || as_history)
      return verdict;
    return check_missing_ranks(source, value.seq);
  }
  const Slot slot = slot_of(message.topic, message.key);
  if (auto verdict = check_row(source, slot); !verdict) return verdict;
  if (record_of(source, slot)->content != content_of(message)) return lacks_approvals();
  return {};
}

// Otherwise a thief could put an older table on trial, on every node and for as long as it likes.
ApprovalVerdict ApprovalGate::check_copy(Source source, const StoredMessage& message,
                                         bool as_history) const {
  const Slot slot = slot_of(message.topic, users_key(message.key));
  const Digest content = content_of(message);
  const ApprovalRecordPtr current = newest(slot).first;
  if (current && current->content == content &&
      (as_history ||
       (check_dropped_ranks(source, current->rank()) && check_standing(source, slot, *current))))
    return {};
  const ApprovalRecordPtr record = record_of_copy(source, slot_of(message.topic, message.key));
  if (!record || record->content != content) return lacks_approvals();
  const bool counts = as_history ? settings_.approved_topics.ever_met(*term_, record->signatures)
                                 : meets(term_->policy, record->signatures) &&
                                       (!current || record->rank() > current->rank()) &&
                                       check_dropped_ranks(source, record->rank()) &&
                                       check_standing(source, slot, *record);
  return counts && record->has_good_signatures(settings_.cluster, slot) ? ApprovalVerdict()
                                                                        : lacks_approvals();
}

ApprovalVerdict ApprovalGate::check_logged(const Entry& entry, Seq seq,
                                           const StoredMessage& message, bool is_behind) const {
  if (!term_) return {};
  if (entry.header().manifest < term_->required_since) return lacks_approvals();
  const Source source = entry.source();
  const Slot slot = slot_of(message.topic, message.key);
  const std::optional<ApprovalRecord> record = record_before(entry, seq, message.topic, slot);
  if (!record || record->is_unsigned()) return lacks_approvals();
  if (auto verdict = verdict_of(check_is_newest(source, slot, *record), ApprovalVerdict::kWithhold);
      !verdict)
    return verdict;
  const ApprovalRecordPtr origin = record->is_inherited ? newest(slot, source).first : nullptr;
  const bool has_origin = !record->is_inherited || (origin && origin->content == record->content);
  ApprovalVerdict verdict =
      has_origin ? check_missing_ranks(source, seq, record->rank()) : lacks_origin();
  if (verdict && !(verdict = check_standing(source, slot, *record)) && record->others.is_set()) {
    const ApprovalTree beside = records_in(entry, message.topic);
    verdict = check_standing(source, slot, *record, &beside);
  }
  if (!verdict && is_behind) verdict.kind = ApprovalVerdict::kNotYet;
  return verdict;
}

ApprovalVerdict ApprovalGate::check_knows_all_keys() const {
  for (const MissingTree& tree : trees_.missing) {
    if (tree.ended_in == ManifestVersion() || (tree.is_coming && !is_superseded(tree)))
      return {ApprovalVerdict::kNotYet, describe_fetch(tree.source)};
  }
  return {};
}

// A former owner's deletion may have come too late to take effect, so the owner must have it too.
// The rank of an inherited value may be forged, and must not keep its key from being deleted.
ApprovalVerdict ApprovalGate::check_absence(const Slot& slot) const {
  if (auto verdict = check_knows_all_keys(); !verdict) return verdict;
  if (const ApprovalRecordPtr last = newest(slot).first; last && !is_value(last)) {
    if (auto verdict = check_is_whole(*last); !verdict) return verdict;
  }
  const auto is_deleted_since = [&](const ApprovalRecord& value) {
    return std::ranges::any_of(trees_.held, [&](const HeldTree& each) {
      const ApprovalRecordPtr record = record_of(each.source, slot);
      if (!record || record->content != kDeletedContent) return false;
      if (!value.is_inherited && record->rank() <= value.rank()) return false;
      return !tenure_ || (each.source == tenure_->owner &&
                          seq_of_record(each.source, slot) > tenure_->copied_after);
    });
  };
  for (const auto& [source, tree, is_dropped] : trees_.held) {
    const ApprovalRecordPtr record = tree->find(slot);
    if (is_dropped || !is_value(record) || is_deleted_since(*record)) continue;
    return {ApprovalVerdict::kWithhold,
            fmt::format("source {} has had an approved value for that key, and no "
                        "deletion has been approved since. Publish it here too",
                        source)};
  }
  return {};
}

ApprovalVerdict ApprovalGate::check_deletion(Source source, const Slot& slot) const {
  if (!term_) return {};
  if (auto verdict = check_absence(slot); !verdict) return verdict;
  const auto [record, its_source] = newest(slot);
  if (!record || record->content != kDeletedContent) return lacks_origin();
  if (auto verdict =
          verdict_of(check_dropped_ranks(source, record->rank()), ApprovalVerdict::kWithhold);
      !verdict)
    return verdict;
  if (auto verdict = check_lost_ranks(source, record->rank()); !verdict) return verdict;
  const ApprovalRecordPtr own = record_of(source, slot);
  const Source deleter = own && own->content == kDeletedContent ? source : its_source;
  return check_missing_ranks(deleter, seq_of_record(deleter, slot), record->rank());
}

std::vector<std::pair<Source, Slot>> ApprovalGate::missing_from(std::span<const Source> sources,
                                                                std::span<const Slot> named) const {
  std::vector<std::pair<Source, Slot>> missing;
  for (const HeldTree& held : trees_.held) {
    const auto look_at = [&](const Slot& slot) {
      const auto has_it = [&](Source each) { return bool(check_row(each, slot)); };
      const ApprovalRecordPtr record = held.tree->find(slot);
      if (record && (is_value(record) || record->others.is_set()) &&
          std::ranges::none_of(sources, has_it) && !check_absence(slot))
        missing.emplace_back(held.source, slot);
    };
    if (named.empty()) std::ranges::for_each(held.tree->records() | std::views::keys, look_at);
    std::ranges::for_each(named, look_at);
  }
  return missing;
}

}  // namespace toruscast::state

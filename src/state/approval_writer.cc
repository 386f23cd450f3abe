#include "state/approval_writer.h"

#include <fmt/chrono.h>

#include "wire/counted_size.h"
#include "wire/reserved_keys.h"

namespace toruscast::state {
namespace {

std::string describe_content(const Digest& content) {
  return content == kDeletedContent ? "a deletion"
                                    : "a value with the SHA-256 " + to_hex(content).substr(0, 16);
}

std::string describe_time(uint64_t unix_us) {
  constexpr uint64_t kEndOf9999 = 253'402'300'799;
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time_t(std::min(unix_us / 1'000'000, kEndOf9999))));
}

Result<> check_approval(const Approval& approval, const OtherChanges& others, std::string_view key,
                        const Digest& content, const ApprovedTopics::Term& term,
                        const ClusterId& cluster) {
  const ApprovalPolicy& policy = term.policy;
  const ApproverSignature& signature = approval.signature;
  if (cluster_id(approval.cluster) != cluster)
    return fail("is for another cluster, {:?}", approval.cluster.substr(0, 80));
  if (approval.topic != policy.topic)
    return fail("is for the topic {:?}", approval.topic.substr(0, 80));
  if (approval.key != key) return fail("is for the key {:?}", approval.key.substr(0, 80));
  if (approval.content != content) {
    return fail("is for {}, and this is {}", describe_content(approval.content),
                describe_content(content));
  }
  if (std::ranges::count(policy.approvers, signature.approver) == 0)
    return fail("is by {}, which is not one of its approvers", node_key_text(signature.approver));
  if (signature.signed_unix_us == 0) return fail("has no date; set its approver's clock");
  if (approval.others.is_set() && !term.is_at_fourth_level()) {
    return fail(
        "is for a transaction, which needs level 4. Raise the level, or run `toruscast approve` "
        "for "
        "one key at a time");
  }
  if (others.size() != approval.others.value || others.size() >= kMaxApprovedChanges) {
    return fail("is for a transaction of {} keys, and comes with the approvals of {}",
                approval.others.value + 1, others.size() + 1);
  }
  if (!signature.is_good_for(cluster, approval_subject(policy.topic, key), content, others))
    return fail("has a wrong signature, so it is damaged or forged");
  return {};
}

// Good signatures, each with the other changes that it names.
using Candidates = std::vector<std::pair<ApproverSignature, OtherChanges>>;

// The newest of each approver that can stand in a record with those others, newest first.
std::vector<ApproverSignature> newest_signatures(const Candidates& candidates,
                                                 const OtherChanges& others) {
  std::vector<ApproverSignature> newest;
  for (const auto& [signature, named] : candidates) {
    if (!named.empty() && named != others) continue;
    const auto same = std::ranges::find(newest, signature.approver, &ApproverSignature::approver);
    if (same == newest.end()) {
      newest.push_back(signature);
    } else if (same->signed_unix_us < signature.signed_unix_us) {
      *same = signature;
    }
  }
  std::ranges::sort(newest, std::greater(), &ApproverSignature::signed_unix_us);
  return newest;
}

}  // namespace

Result<> ApprovalWriter::choose_signatures(std::string_view key, ApprovalRecord& record) const {
  // A transaction's other approvals are no mistake, unless they are all that there is.
  const bool has_key = std::ranges::count(approvals_, key, &Approval::key) > 0;
  Candidates candidates;
  std::set<OtherChanges> transactions{OtherChanges()};
  std::string mistake;
  for (const Approval& approval : approvals_) {
    if (has_key && approval.key != key) continue;
    const OtherChanges others = others_of(approval, approvals_);
    if (const Result<> checked =
            check_approval(approval, others, key, record.content, term_, settings_.cluster);
        !checked) {
      mistake = "One that was given " + checked.error();
      continue;
    }
    candidates.emplace_back(approval.signature, others);
    transactions.insert(others);
  }
  // The empty one comes first, so a record names a transaction only if one of its signatures does.
  const ApprovalPolicy& policy = term_.policy;
  size_t most = 0;
  for (const OtherChanges& others : transactions) {
    std::vector<ApproverSignature> good = newest_signatures(candidates, others);
    most = std::max(most, good.size());
    if (good.size() < policy.needed) continue;
    good.resize(policy.needed);
    if (good.back().signed_unix_us <= record.rank()) continue;
    record.signatures = std::move(good);
    record.others = {others};
  }
  if (!record.is_unsigned()) return {};
  if (mistake.empty() && most < candidates.size()) {
    mistake = transactions.size() > 2 ? "Those that were given are for different transactions"
                                      : "Two that were given are by the same approver";
  }
  return fail(
      "a change of {} needs {} of its {} approvers, and {} approved that of {:?}. {}", policy.topic,
      policy.needed, policy.approvers.size(), most, key.substr(0, 80),
      mistake.empty() ? "Give what `toruscast approve` has written with --approval" : mistake);
}

ApprovalWriter::ApprovalWriter(const ApprovedTopics::Term& term, Source own, Table& draft,
                               const Settings& settings, const Keeper& keeper, bool is_takeover)
    : term_(term),
      own_(own),
      rows_(draft.rows()),
      settings_(settings),
      gate_(term.policy.topic, settings, keeper),
      is_takeover_(is_takeover),
      since_(tree_since(term, *settings.controller(own), settings.manifest)),
      tree_(draft.approvals().tree_to_change(term.policy.topic, since_)) {}

tl::expected<std::vector<WrittenApproval>, Refusal> ApprovalWriter::write(
    std::span<const MessageView> changes, ByteSpan approvals_text) {
  const auto refuse = [](std::string reason) {
    return tl::unexpected(Refusal{Refusal::kInvalid, std::move(reason)});
  };
  const auto unapproved = [](std::string reason) {
    return tl::unexpected(
        Refusal{.kind = Refusal::kInvalid, .reason = std::move(reason), .is_unapproved = true});
  };
  if (!approvals_text.empty()) {
    Result<std::vector<Approval>> parsed = approvals_from_text(as_text(approvals_text));
    if (!parsed) return refuse("an approval cannot be read: " + parsed.error());
    approvals_ = *std::move(parsed);
  }
  std::vector<WrittenApproval> written;
  std::vector<ApprovalRecordPtr> records;
  std::vector<ApprovalRecord> to_complete;
  for (const MessageView& change : changes) {
    const bool is_copy = is_copy_key(change.key) && !change.change.is_deletion;
    if (is_reserved_key(change.key) && !is_copy) continue;
    if (!is_takeover_ && !is_for_all_and_for_good(change))
      return unapproved(
          "the topic needs approvals, so its values can have no expiry, targets or --after");
    if (const Result<> sure = gate_.check_has_fetched(/*but_for=*/own_); !sure)
      return tl::unexpected(Refusal{Refusal::kNotReady, sure.error()});
    Result<ApprovalRecord> record = is_copy ? record_for_copy(change) : record_for(change);
    // A rollout's copy is judged only when it is read, so a takeover may bring one without a
    // record.
    if (!record && is_copy && is_takeover_) continue;
    if (!record) return unapproved(record.error());
    if (!is_takeover_ && !is_copy) {
      const Result<> is_new =
          gate_.check_is_no_replay(own_, record->rank(), change.origin.unix_ms * 1000);
      if (!is_new) return unapproved(is_new.error());
    }
    if (!is_takeover_ && record->others.is_set()) to_complete.push_back(*record);
    if (is_copy) {
      written.push_back(
          {copy_approval_key(as_text(record->subject)), ApprovalMessage{*record}.encode()});
    } else {
      records.push_back(std::make_shared<const ApprovalRecord>(*std::move(record)));
    }
  }
  // Each proof is from the tree as the one before leaves it.
  std::vector<ApprovalRecordPtr> replaced;
  for (const ApprovalRecordPtr& record : records) {
    written.push_back({approval_key(as_text(record->subject)),
                       ApprovalMessage{*record, tree_.prove(record->subject)}.encode()});
    replaced.push_back(tree_.find(record->subject));
    tree_.set(record->subject, record);
  }
  const bool is_whole = std::ranges::all_of(to_complete, [this](const ApprovalRecord& record) {
    return bool(gate_.check_is_whole(record, &tree_));
  });
  for (size_t i = 0; i < records.size(); ++i) tree_.set(records[i]->subject, replaced[i]);
  if (!is_whole) {
    return unapproved(
        "the approvals are for a transaction, and this is only a part of it. Send all its changes "
        "with `toruscast txn`, or have this one approved by itself");
  }
  // A value from before approvals may have filled its entry, and the takeover must go on without
  // it.
  if (records.size() == 1 && records[0]->is_unsigned()) {
    const MessageView& change = changes.front();
    const auto& [key, data] = written.back();
    const MessageView approval{
        .topic = change.topic, .key = key, .data = data, .origin = change.origin};
    if (counted_size(change) + counted_size(approval) > Entry::kMaxBodyBytes)
      return unapproved("it has no approvals, and no room for a record that says so");
  }
  // A take-over copies the barriers among the values, so that each value keeps its side of them.
  // A full table goes without one for as long as the change will be in force all the same.
  const bool has_room = rows_.size() + written.size() + changes.size() < settings_.max_state_keys;
  if (written.empty() || is_takeover_ ||
      (!has_room && gate_.check_missing_ranks(own_, Seq(UINT64_MAX))))
    return written;
  const std::optional<std::string> barrier = due_barrier(term_, own_, settings_);
  if (barrier && !rows_.contains(slot_of(term_.policy.topic, *barrier)))
    written.insert(written.begin(), {*barrier, {}});
  return written;
}

Result<> ApprovalWriter::inherit(const MessageView& change, ApprovalRecord& record) const {
  const Slot slot = slot_of(change.topic, change.key);
  const Digest content = content_of(change);
  ApprovalRecordPtr best;
  for (const Controller& each : settings_.controllers) {
    const ApprovalRecordPtr its = is_reserved_key(change.key)
                                      ? gate_.record_of_copy(each.source, slot)
                                      : gate_.record_of(each.source, slot);
    if (its && its->content == content && (!best || its->rank() > best->rank())) best = its;
  }
  if (!best || !is_for_all_and_for_good(change)) return fail("no controller has approvals for it");
  record.signatures = best->signatures;
  record.others = best->others;
  return {};
}

Result<ApprovalRecord> ApprovalWriter::record_for(const MessageView& change) const {
  ApprovalRecord record{since_, slot_of(change.topic, change.key), content_of(change)};
  if (change.change.is_deletion) record.deleted_key = change.key;
  const Result<> is_signed =
      is_takeover_ ? inherit(change, record) : choose_signatures(change.key, record);
  const ApprovalRecordPtr current = tree_.find(record.subject);
  if (!is_signed && is_takeover_ && (!current || current->is_unsigned())) {
    record.is_inherited = true;
    // A value that an approved change has replaced must not come back when approvals end.
    if (!change.change.is_deletion) TRY(gate_.check_is_newest(own_, record.subject, record));
    return record;
  }
  TRY(is_signed);
  record.is_inherited = !meets(term_.policy, record.signatures);
  return check_is_newer(std::move(record), change.key);
}

// A copy holds the value on trial, or saves the one that the key has.
Result<ApprovalRecord> ApprovalWriter::record_for_copy(const MessageView& copy) const {
  MessageView value = copy;
  value.key = users_key(copy.key);
  const ApprovalRecordPtr current = tree_.find(slot_of(value.topic, value.key));
  Result<ApprovalRecord> record = ApprovalRecord{since_, {}, content_of(copy)};
  if (is_takeover_) {
    TRY(inherit(copy, *record));
  } else {
    record = current && current->content == record->content ? *current : record_for(value);
    TRY(record);
  }
  record->subject = slot_of(copy.topic, copy.key);
  return record;
}

Result<ApprovalRecord> ApprovalWriter::check_is_newer(ApprovalRecord record,
                                                      std::string_view key) const {
  const ApprovalRecordPtr current = tree_.find(record.subject);
  if (current && record.rank() <= current->rank()) {
    if (current->content != record.content) {
      return fail(
          "an approval of {:?} dates from {}, and the key has since had a change that was "
          "approved on {}. Have this one approved again",
          key.substr(0, 80), describe_time(record.rank()), describe_time(current->rank()));
    }
    record = *current;
  }
  TRY(gate_.check_is_newest(own_, record.subject, record));
  return record;
}

}  // namespace toruscast::state

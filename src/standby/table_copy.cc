#include "standby/table_copy.h"

#include "standby/write_intent.h"
#include "state/lookup.h"
#include "state/revocation.h"
#include "wire/approval_tree.h"
#include "wire/reserved_keys.h"
#include "wire/transaction.h"

namespace toruscast::standby {
namespace {

// So many values are read from the disk at once.
constexpr size_t kReadAhead = 32;
constexpr size_t kBytesInStep = 256 * KiB;

}  // namespace

TableCopy::TableCopy(std::string topic, Source own, Donor donor, state::Keeper& keeper,
                     Publish publish, BlobParts blobs, Origin asker)
    : topic_(std::move(topic)),
      term_slot_(state::slot_of(topic_, kTermKey)),
      own_(own),
      donor_(donor.controller),
      term_after_(donor.copied_after),
      check_absence_(std::move(donor.check_absence)),
      keeper_(keeper),
      publish_(std::move(publish)),
      blobs_(blobs),
      asker_(asker),
      read_until_(term_after_) {
  for (const auto& [seq, slot] : keeper.table(own).changed_after(topic_, Seq(), SIZE_MAX)) {
    // planted: a-takeover-keeps-its-old-keys
    if (slot != term_slot_) stale_.insert(slot);
  }
  if (!blobs_.store) return;
  const auto is_stale = [this](const blobs::Blob::Key& key) { return stale_.contains(key.slot); };
  for (const auto& [id, blob] : blobs_.store->blobs()) {
    if (id.source == own_ && std::ranges::any_of(blob.keys, is_stale))
      stale_blob_bytes_ += id.ref.size;
  }
}

size_t TableCopy::count_rows(std::string_view topic, Source own, const Donor& donor,
                             const state::Keeper& keeper, bool needs_approvals) {
  const auto approval_of = [&](const state::Slot& slot) {
    return state::slot_of(topic, approval_key(as_text(slot)));
  };
  // A row's key is unknown only if it is long, or the node has yet to read its value.
  const auto is_users = [](const state::Table& table, const state::Slot& slot) {
    return !is_reserved_key(table.rows().at(slot).key.value_or("")) &&
           !table.approvals().record_in(slot);
  };
  std::set<state::Slot> rows{state::slot_of(topic, kTermKey)};
  const state::Slot term_slot = *rows.begin();
  std::map<state::Slot, ApprovalRecordPtr> donors_records;
  if (donor.controller) {
    const state::Table& table = keeper.table(donor.controller->source);
    for (const auto& [seq, slot] :
         state::changed_in_force(*donor.controller, table, topic, donor.copied_after, SIZE_MAX)) {
      rows.insert(slot);
      donors_records[slot] = table.approvals().record_in(slot);
      if (needs_approvals && slot != term_slot && is_users(table, slot))
        rows.insert(approval_of(slot));
    }
  }
  // Its own approvals are never deleted. To clear an older value takes a new one, which is written
  // before that value goes. And an approved value goes only if the donor has a newer change.
  const state::Table& table = keeper.table(own);
  bool clears_a_value = false;
  const auto own_rows = table.changed_after(topic, Seq(), SIZE_MAX);
  for (const auto& [seq, slot] : own_rows) {
    const ApprovalRecordPtr record = table.approvals().record_in(slot);
    if (record && slot == approval_of(record->subject)) rows.insert(slot);
    if (!needs_approvals || slot == term_slot || !is_users(table, slot) || rows.contains(slot))
      continue;
    const ApprovalRecordPtr its = table.approvals().record_in(approval_of(slot));
    const ApprovalRecordPtr donors = donors_records[approval_of(slot)];
    if (its && !its->is_unsigned() && (!donors || donors->rank() <= its->rank())) rows.insert(slot);
    clears_a_value |= !its;
    rows.insert(approval_of(slot));
  }
  const size_t while_clearing = own_rows.size() + !table.rows().contains(term_slot) + 1;
  return std::max(rows.size(), clears_a_value ? while_clearing : 0);
}

const state::Row* TableCopy::donors_row(const state::Slot& slot) const {
  if (!donor_ || slot == term_slot_) return nullptr;
  const state::Rows& rows = keeper_.table(donor_->source).rows();
  const auto row = rows.find(slot);
  if (row == rows.end() || row->second.seq <= term_after_) return nullptr;
  return state::is_withheld(*donor_, row->second) ? nullptr : &row->second;
}

Result<TableCopy::Progress> TableCopy::step(Seq settled, Time now) {
  TRY(confirm_blobs(settled, now));
  for (bytes_in_step_ = 0; bytes_in_step_ < kBytesInStep; bytes_in_step_ += kLeastMessageBytes) {
    // Deletions go first, so that a table at its limit has room for the rest.
    if (!has_all_values_) find_deleted_keys();
    Result<bool> has_moved = true;
    if (!to_delete_.empty()) {
      has_moved = delete_next();
    } else if (!has_all_values_) {
      const Result<bool> has_read_all = read_ahead(now);
      const bool awaits_only_quorum =
          queue_.empty() && !unconfirmed_.empty() && has_read_all.value_or(false);
      if (awaits_only_quorum) return Progress::kWaiting;
      has_moved = queue_.empty() ? has_read_all : publish_next(now);
      has_all_values_ = queue_.empty() && unconfirmed_.empty() && has_read_all.value_or(false);
      if (has_all_values_ && donor_) donors_last_seq_ = keeper_.table(donor_->source).last_seq();
      if (has_all_values_ && !donors_row(state::slot_of(topic_, kIntentKey))) intent_.clear();
    } else if (!intent_.empty()) {
      has_moved = finish_intent();
    } else if (!records_.empty()) {
      has_moved = publish_next_record();
    } else {
      return Progress::kDone;
    }
    TRY(has_moved);
    if (!*has_moved) return Progress::kWaiting;
  }
  return Progress::kMoving;
}

// A value that no quorum confirms is copied again, while the donor's table still keeps it.
Result<> TableCopy::confirm_blobs(Seq settled, Time now) {
  while (!unconfirmed_.empty()) {
    Queued& oldest = unconfirmed_.front();
    const Result<bool> is_whole = oldest.blob->is_on_a_quorum(now);
    if (is_whole && (!*is_whole || settled < oldest.sent_as)) break;
    if (!is_whole)
      queue_.push_back({oldest.slot, oldest.seq, std::move(oldest.value), oldest.blob->anew()});
    unconfirmed_.pop_front();
    TRY(is_whole);
  }
  return {};
}

void TableCopy::find_deleted_keys() {
  static const state::Table kEmpty;
  const state::Table& table = donor_ ? keeper_.table(donor_->source) : kEmpty;
  const std::optional<Index> before = std::exchange(checked_at_, table.at());
  // planted: a-copy-misses-late-deletions
  if (before == table.at()) return;
  const auto check = [this](const state::Slot& slot) {
    if (donors_row(slot)) return;
    if (stale_.contains(slot) || copied_.contains(slot)) to_delete_.push_back(slot);
  };
  if (before >= table.tombstones().forgotten_index()) {
    for (const auto& [seq, gone] : table.tombstones().by_seq() | std::views::reverse) {
      if (gone.index <= before) break;
      check(gone.slot);
      records_.erase(gone.slot);
    }
    return;
  }
  to_delete_.clear();
  std::ranges::for_each(stale_, check);
  std::ranges::for_each(copied_ | std::views::keys, check);
  std::erase_if(records_, [this](const auto& each) { return !donors_row(each.first); });
}

// Their keys may get new values only later in the copy, and until then they take room.
bool TableCopy::delete_stale_blobs() {
  for (const auto& [id, blob] : blobs_.store->blobs()) {
    for (const blobs::Blob::Key& key : blob.keys) {
      if (id.source == own_ && stale_.contains(key.slot)) to_delete_.push_back(key.slot);
    }
  }
  return !to_delete_.empty();
}

Result<std::optional<Seq>> TableCopy::try_publish(const MessageView& message) {
  const auto seq = publish_(message);
  if (!seq && seq.error().is_unapproved) return Seq();
  if (!seq && seq.error().kind != Refusal::kBusy) return tl::unexpected(seq.error().reason);
  bytes_in_step_ += message.data.size();
  last_seq_ = seq.value_or(last_seq_);
  return seq ? std::optional(*seq) : std::nullopt;
}

Result<bool> TableCopy::delete_next() {
  const state::Slot slot = to_delete_.back();
  std::optional<std::string> key;
  if (const auto copied = copied_.find(slot); copied != copied_.end()) {
    key = copied->second.key;
  } else if (stale_.contains(slot) && !(key = keeper_.table(own_).rows().at(slot).key)) {
    if (!keeper_.is_at_hand(own_, slot)) return false;
    const Result<Bytes> value = state::read_value(own_, topic_, slot, keeper_);
    TRY(value);
    key = state::decode_value(*value)->message.key;
  }
  if (key && !is_approval_key(*key)) {
    const auto absence = check_absence_ ? check_absence_(slot) : state::ApprovalVerdict();
    if (absence.kind == state::ApprovalVerdict::kNotYet) return tl::unexpected(absence.reason);
    const Bytes deletion = Transaction{{{.is_deletion = true, .key = *key}}}.encode();
    const auto seq =
        absence ? try_publish({.topic = topic_, .transaction = deletion, .origin = asker_}) : Seq();
    TRY(seq);
    if (!*seq) return false;
    if (**seq == Seq()) uncounted_bytes_ = stale_blob_bytes_;
  }
  stale_.erase(slot);
  copied_.erase(slot);
  to_delete_.pop_back();
  return true;
}

// True if the donor has no row left to read.
Result<bool> TableCopy::read_ahead(Time now) {
  if (!donor_) return true;
  // The blobs spread side by side, and their errors are told when they reach the front.
  size_t blobs = 0;
  for (Queued& each : queue_) {
    if (each.blob && ++blobs <= kMaxOffers) std::ignore = each.blob->advance(uncounted_bytes_, now);
  }
  if (queue_.size() > kReadAhead / 2) return false;

  const Source source = donor_->source;
  const auto page =
      state::changed_in_force(*donor_, keeper_.table(source), topic_, read_until_, kReadAhead);
  bool waits_for_disk = false;
  for (const auto& [seq, slot] : page) {
    waits_for_disk |= !keeper_.is_at_hand(source, slot);
    if (waits_for_disk) continue;
    Result<Bytes> value = state::read_value(source, topic_, slot, keeper_);
    TRY(value);
    const auto ref = BlobRef::decode(state::decode_value(*value)->message.blob);
    Queued& queued = queue_.emplace_back(Queued{slot, seq, std::move(*value)});
    if (ref) queued.blob.emplace(blobs_, blobs::BlobId{source, *ref}, slot);
    read_until_ = seq;
  }
  return !waits_for_disk && page.size() < kReadAhead;
}

// The controller puts each value's approvals ahead of it. Those of a deletion have no value.
Result<bool> TableCopy::copy_approved_deletion(const StoredMessage& message) {
  const std::optional<ApprovalMessage> approval = ApprovalMessage::decode(message);
  if (!approval || approval->record.content != kDeletedContent) return true;
  // A thief can write any row, so this one may name the term record, or a key that has a value.
  const std::string& key = approval->record.deleted_key;
  if (is_reserved_key(key) || donors_row(state::slot_of(topic_, key))) return true;
  const Bytes deletion = Transaction{{{.is_deletion = true, .key = key}}}.encode();
  const auto seq =
      try_publish({.topic = topic_, .transaction = deletion, .origin = message.origin});
  TRY(seq);
  return seq->has_value();
}

Result<bool> TableCopy::publish_next(Time now) {
  Queued& next = queue_.front();
  if (const state::Row* row = donors_row(next.slot); !row || row->seq != next.seq) {
    queue_.pop_front();
    return true;
  }
  if (next.blob) {
    const Result<bool> is_safe = next.blob->advance(uncounted_bytes_, now);
    if (next.blob->is_over_limit() && delete_stale_blobs()) return true;
    if (!is_safe.value_or(false)) return is_safe;
  }
  Bytes scratch;
  const MessageView old = decompress(state::decode_value(next.value)->message, scratch);
  if (auto record =
          is_record_key(old.key) ? rollout::Record::decode(as_text(old.data)) : std::nullopt) {
    records_[next.slot] = {std::string(users_key(old.key)), std::move(*record)};
  } else if (old.key == kIntentKey) {
    intent_ = std::move(next.value);
  } else if (is_approval_key(old.key)) {
    const Result<bool> is_copied = copy_approved_deletion(state::decode_value(next.value)->message);
    if (!is_copied.value_or(false)) return is_copied;
  } else if (!is_copy_approval_key(old.key) && old.key != kVouchedKeysKey) {
    const auto seq = try_publish({.topic = topic_,
                                  .key = old.key,
                                  .expires_unix_ms = old.expires_unix_ms,
                                  .data = old.data,
                                  .blob = old.blob,
                                  .origin = old.origin});
    TRY(seq);
    if (!*seq) return false;
    if (old.key == kIntentValueKey) intent_value_ = next.value;
    const bool was_kept = old.publish_id.starts_with(rollout::Trial::kKeepIdPrefix);
    copied_[next.slot] = {std::string(old.key), {next.seq, **seq, was_kept}};
    if (**seq == Seq() && !is_reserved_key(old.key)) left_out_.insert(next.slot);
    if (**seq > Seq()) left_out_.erase(next.slot);
    // An older value must not stand in for one that is left out, or it would be served once the
    // topic needs no approvals.
    if (stale_.erase(next.slot) > 0 && **seq == Seq()) to_delete_.push_back(next.slot);
    if (next.blob && **seq > Seq()) {
      next.sent_as = **seq;
      next.blob->note_sent(next.sent_as, now);
      unconfirmed_.push_back(std::move(next));
    }
  }
  queue_.pop_front();
  return true;
}

// A large value has been copied with the row that announces it.
Result<bool> TableCopy::finish_intent() {
  const auto seq = finish_announced_change(intent_, intent_value_, publish_);
  if (!seq && seq.error().kind == Refusal::kBusy) return false;
  if (!seq) return tl::unexpected(seq.error().reason);
  last_seq_ = std::max(last_seq_, *seq);
  intent_.clear();
  return true;
}

Result<bool> TableCopy::publish_next_record() {
  const auto& [key, record] = records_.begin()->second;
  const auto find = [this](std::string_view any_key) {
    const auto found = copied_.find(state::slot_of(topic_, any_key));
    return found == copied_.end() ? CopiedKey() : found->second.seqs;
  };
  const std::string data = carry_over(record, key, find).encode();
  const auto seq = try_publish(
      {.topic = topic_, .key = record_key(key), .data = as_bytes(data), .origin = asker_});
  TRY(seq);
  if (*seq) records_.erase(records_.begin());
  return seq->has_value();
}

}  // namespace toruscast::standby

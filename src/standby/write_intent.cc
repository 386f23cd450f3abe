#include "standby/write_intent.h"

#include "state/revocation.h"
#include "wire/counted_size.h"
#include "wire/transaction.h"

namespace toruscast::standby {
namespace {

// A publisher that still waits asks again in every turn.
constexpr Duration kAbandonedAfter = 2s;
constexpr Duration kLookAtIntentAfter = 50ms;

// Approvals cover one content, so the same ones stand for the same change.
Digest intent_id(std::string_view key, ByteSpan approvals) {
  Bytes bytes;
  Writer{bytes}(key, approvals);
  return sha256(bytes);
}

// An announcement has this publish id, so the controller knows of it for as long as of any message.
// It is empty if the change has none.
std::string id_of_announcement(const MessageView& change) {
  if (change.publish_id.empty()) return {};
  return std::string(kIntentKey) + to_hex(sha256(as_bytes(change.publish_id))).substr(0, 32);
}

auto waits_for_announcement() {
  return tl::unexpected(Refusal{Refusal::kNotReady,
                                "too few sentinels have confirmed the announcement of an approved "
                                "change; see `toruscast torus`"});
}

// The value of kIntentKey. That of kIntentValueKey is the change's data, large value or
// transaction.
struct IntentRecord {
  Term term;
  bool is_transaction = false;
  std::string key;
  std::string approvals;

  auto fields() { return std::tie(term, is_transaction, key, approvals); }
};

// Any bytes at all are safe.
std::optional<IntentRecord> decode_intent(ByteSpan row) {
  const std::optional<state::Value> value = state::decode_value(row);
  if (!value) return std::nullopt;
  Bytes scratch;
  IntentRecord record;
  Reader in(decompress(value->message.data, scratch));
  in(record);
  return in.done_but_for_extensions() ? std::optional(record) : std::nullopt;
}

}  // namespace

tl::expected<Seq, Refusal> finish_announced_change(ByteSpan record_row, ByteSpan value_row,
                                                   const Publish& publish) {
  const std::optional<IntentRecord> record = decode_intent(record_row);
  const std::optional<state::Value> value = state::decode_value(value_row);
  if (!record || !value || record->approvals.empty() || is_reserved_key(record->key)) return Seq();
  Bytes scratch;
  const MessageView announced = decompress(value->message, scratch);
  MessageView change{.topic = announced.topic,
                     .approvals = as_bytes(record->approvals),
                     .origin = announced.origin};
  Bytes operations;
  if (record->is_transaction) {
    Result<Transaction> transaction = Transaction::decode(announced.data);
    if (!transaction) return Seq();
    std::erase_if(transaction->operations,
                  [](const auto& each) { return is_reserved_key(each.key); });
    change.transaction = operations = Transaction{transaction->operations}.encode();
  } else {
    change.key = record->key;
    change.data = announced.data;
    change.blob = announced.blob;
  }
  const auto seq = publish(change);
  return !seq && seq.error().kind == Refusal::kInvalid ? Seq() : seq;
}

tl::expected<Seq, Refusal> WriteIntent::publish(const MessageView& message, Time now) {
  if (!announced_ && !must_announce(message)) return parts_.node.publish(message);
  if (!announced_) {
    announced_ = {intent_id(message.key, message.approvals)};
    last_announced_at_ = now;
  }
  if (!is_announcing(message) || announced_->is_over) return waits_for_announcement();
  announced_->asked_at = now;
  if (announced_->seq == Seq()) {
    const auto seq = announce(message);
    if (!seq && seq.error().kind != Refusal::kInvalid) return seq;
    // Rows that are refused have announced nothing, and the change goes ahead without them.
    if (seq) announced_->seq = *seq;
  }
  if (!is_final(announced_->seq, now)) return waits_for_announcement();
  const auto seq = parts_.node.publish(message);
  if (!seq && seq.error().kind != Refusal::kInvalid) return seq;
  announced_->is_over = true;
  if (seq && delete_rows()) announced_.reset();
  return seq;
}

bool WriteIntent::has_announced(const MessageView& message) const {
  if (is_announcing(message)) return true;
  // An id that has a message is judged by that message.
  return !message.approvals.empty() && has_used_id(id_of_announcement(message)) &&
         !has_used_id(message.publish_id);
}

bool WriteIntent::has_used_id(std::string_view id) const {
  return parts_.node.may_be_retry({.topic = topic_, .publish_id = id});
}

bool WriteIntent::is_announcing(const MessageView& message) const {
  return announced_ && announced_->id == intent_id(message.key, message.approvals);
}

bool WriteIntent::must_announce(const MessageView& message) const {
  if (message.approvals.empty() || parts_.settings.level < kFourthLevel ||
      parts_.node.is_recovering() || !check_limits(message))
    return false;
  const auto transaction = transaction_of(message);
  if (!transaction || parts_.node.may_be_retry(message)) return false;
  const std::vector<MessageView> changes =
      *transaction ? (*transaction)->messages(message) : std::vector{message};
  if (std::ranges::all_of(changes, is_reserved_key, &MessageView::key)) return false;
  const auto approvals = parts_.digester.prepare(message, changes, PublishedBy::kClient);
  if (!approvals || (*transaction && parts_.digester.check(topic_, **transaction))) return false;
  size_t bytes = 0;
  for (const MessageView& each : std::array{*approvals, changes} | std::views::join)
    bytes += counted_size(each);
  const size_t rows = parts_.keeper.table(parts_.own).rows().size();
  return bytes <= Entry::kMaxBodyBytes &&
         rows + approvals->size() + changes.size() + 2 <= parts_.settings.max_state_keys;
}

tl::expected<Seq, Refusal> WriteIntent::announce(const MessageView& message) {
  const std::optional<Transaction> transaction = *transaction_of(message);
  const bool is_transaction = transaction && !transaction->guards_message;
  const Bytes operations = is_transaction ? Transaction{transaction->operations}.encode() : Bytes();
  if (!announced_->has_value) {
    const auto seq = write({.topic = topic_,
                            .key = kIntentValueKey,
                            .data = is_transaction ? ByteSpan(operations) : message.data,
                            .blob = message.blob,
                            .origin = message.origin});
    if (!seq) return seq;
    announced_->has_value = true;
  }
  Bytes record;
  Writer{record}(IntentRecord{parts_.owners.highest_claim(topic_, parts_.own), is_transaction,
                              std::string(message.key), std::string(as_text(message.approvals))});
  std::string id = id_of_announcement(message);
  if (has_used_id(id)) id.clear();  // An earlier try has been announced.
  return write({.topic = topic_,
                .key = kIntentKey,
                .publish_id = id,
                .data = record,
                .origin = message.origin});
}

tl::expected<Seq, Refusal> WriteIntent::write(const MessageView& message) {
  const auto seq = parts_.node.publish_for_takeover(message);
  if (!seq) return seq;
  parts_.node.mark_awaited();
  needs_step_ = true;
  return written_ = *seq;
}

tl::expected<Seq, Refusal> WriteIntent::delete_rows() {
  const Bytes deletions = Transaction{{{.is_deletion = true, .key = kIntentKey},
                                       {.is_deletion = true, .key = kIntentValueKey}}}
                              .encode();
  return write({.topic = topic_, .transaction = deletions});
}

// Another member may have finished the change in a takeover that it then did not end.
bool WriteIntent::finish_if_contested() {
  const Bytes record_row = read_row(record_slot_);
  const std::optional<IntentRecord> record = decode_intent(record_row);
  const auto has_claimed_since = [&](Source member) {
    return member != parts_.own && parts_.owners.highest_claim(topic_, member) > record->term;
  };
  const auto& members = parts_.settings.standby_groups.at(topic_).members;
  return !record || std::ranges::none_of(members | std::views::keys, has_claimed_since) ||
         finish_announced_change(record_row, read_row(value_slot_),
                                 std::bind_front(&WriteIntent::write, this));
}

Bytes WriteIntent::read_row(const state::Slot& slot) const {
  const state::Rows& rows = parts_.keeper.table(parts_.own).rows();
  const auto row = rows.find(slot);
  if (row == rows.end() || state::is_withheld(*parts_.settings.controller(parts_.own), row->second))
    return {};
  return state::read_value(parts_.own, topic_, slot, parts_.keeper).value_or(Bytes());
}

bool WriteIntent::is_final(Seq seq, Time now) const {
  return seq <= parts_.owners.uncontested(topic_, parts_.own, now).last.seq;
}

std::optional<WriteIntent::Announcement> WriteIntent::find_in_table() const {
  const state::Rows& rows = parts_.keeper.table(parts_.own).rows();
  if (!rows.contains(record_slot_) && !rows.contains(value_slot_)) return std::nullopt;
  Announcement found{.is_over = true};
  if (const auto record = decode_intent(read_row(record_slot_)))
    found.id = intent_id(record->key, as_bytes(record->approvals));
  return found;
}

// A deposed owner leaves its rows as they are, since the takeover may have seen them.
Time WriteIntent::step(Time now) {
  needs_step_ = false;
  if (parts_.keeper.table(parts_.own).last_seq() < written_) return Time::max();
  if (!announced_) announced_ = find_in_table();
  if (!announced_) return Time::max();
  const Result<Ownership> ownership = parts_.owners.ownership(topic_);
  const bool is_deposed = ownership && ownership->newest.source != parts_.own;
  announced_->is_over |= is_deposed || now >= announced_->asked_at + kAbandonedAfter;
  if (!announced_->is_over) return now + kLookAtIntentAfter;
  if (!ownership || !ownership->owner() || is_deposed) return Time::max();
  if (announced_->withdrawn_at == Seq()) {
    if (!finish_if_contested()) return now + kLookAtIntentAfter;
    const auto seq = delete_rows();
    announced_->withdrawn_at = seq.value_or(Seq());
    return seq ? now : now + kLookAtIntentAfter;
  }
  if (!is_final(announced_->withdrawn_at, now)) return now + kLookAtIntentAfter;
  announced_.reset();
  return now;
}

}  // namespace toruscast::standby

#include "read/snapshot_request.h"

#include "read/get_request.h"
#include "read/topic_owner.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::read {
namespace {

// For each source. Either takes about a millisecond, since a value is read from its file.
constexpr size_t kKeysInTurn = 2048;
constexpr size_t kValuesInTurn = 64;

const Controller& controller_of(Source source, const Parts& parts) {
  return *std::ranges::find(parts.settings.controllers, source, &Controller::source);
}

bool is_wanted(const request::ReadKeys& request, std::string_view key) {
  return key.starts_with(request.prefix) && !is_reserved_key(key);
}

bool needs_value(const request::ReadKeys& request, const state::Table& table,
                 const state::Slot& slot) {
  const auto row = table.rows().find(slot);
  if (row == table.rows().end()) return false;
  return !row->second.key || (request.with_data && is_wanted(request, *row->second.key));
}

// Its cost depends on the keys that are named, and not on the table.
state::Changes changes_of_named(const request::ReadKeys& request, const state::Table& table,
                                Seq rows_after, Seq deletions_after) {
  static_assert(kMaxNamedKeys < kKeysInTurn);
  std::set<std::pair<Seq, state::Slot>> changes;
  for (const std::string_view key : request.keys) {
    const state::Slot slot = state::slot_of(request.topic, key);
    const auto row = table.rows().find(slot);
    const state::Tombstone* gone = table.tombstones().find(slot);
    if (row != table.rows().end() && row->second.seq > rows_after)
      changes.emplace(row->second.seq, slot);
    if (gone && gone->seq > deletions_after) changes.emplace(gone->seq, slot);
  }
  return {changes.begin(), changes.end()};
}

}  // namespace

bool SnapshotRequest::answer(const request::ReadKeys& request, const Parts& parts,
                             ReplySink& replies, Time now) {
  needs_step_ = waits_for_disk_ = false;
  if (!moved_at_) moved_at_ = now;
  Result<bool> done = true;
  if (request.keys.size() > kMaxNamedKeys) {
    done = fail("name at most {} keys, or ask for a prefix", kMaxNamedKeys);
  } else if (phase_ == Phase::kConfirming) {
    const auto source = request.names_source ? std::optional(request.source) : std::nullopt;
    done = confirm({.topic = request.topic, .source = source}, parts, now);
  } else if (!has_same_owner(request.topic, parts)) {
    done = fail("a takeover of the topic has begun while its keys were being read; ask again");
  }
  if (done && phase_ == Phase::kSending) done = send(request, parts, replies, now);
  if (done && phase_ == Phase::kSettling) {
    done = is_settled(request.topic, parts, now);
    for (const Scan& scan : scans_) {
      if (!*done) needs_step_ |= parts.quorum.await(scan.source, scan.ended_at, now);
    }
  }
  if (done && !*done && now >= moved_at_.value_or(now) + kGetPatience) {
    done = fail("{}; see its status", phase_ == Phase::kSending
                                          ? "this node's disk has not read a value in time"
                                          : "too few sentinels have confirmed in time that this "
                                            "node's state is the newest and is settled");
  }
  if (done && !*done) return false;
  replies.queue(done ? Reply(reply::KeysRead{warning_}) : reply::Refused{done.error()});
  return true;
}

// The answer denies every key that it lacks, so it takes statements from after the question.
Result<bool> SnapshotRequest::confirm(state::Question question, const Parts& parts, Time now) {
  standby::Owners& owners = parts.owners;
  owner_.reset();
  if (owners.has_group(question.topic)) {
    const Result<standby::LoggedRecord> owner = owners.owner(question.topic);
    if (!owner && now < asked_at_ + kGetPatience) return false;
    TRY(owner);
    TRY(address_to(owner_.emplace(*owner), question));
  }
  const Duration owners_age = owner_ ? owners.age(question.topic, now) : Duration();
  const Status status = parts.node.status(now);
  auto found = state::find_whole_topic(question, status, parts.settings, parts.keeper);
  if (!found && (now >= asked_at_ + kGetPatience || !has_just_grown_stale(status))) TRY(found);
  if (!found || std::max(state::age_of_answer(question, status, parts.settings), owners_age) >
                    now - asked_at_) {
    needs_step_ = !std::exchange(has_challenged_, true);
    if (needs_step_) parts.quorum.challenge();
    return false;
  }
  for (const Source source : found->sources) {
    const state::Table& table = parts.keeper.table(source);
    scans_.push_back({source, table.topics().find(question.topic)->second, table.last_seq()});
  }
  warning_ = std::move(found->warning);
  phase_ = Phase::kSending;
  moved_at_ = now;
  return true;
}

Result<bool> SnapshotRequest::send(const request::ReadKeys& request, const Parts& parts,
                                   ReplySink& replies, Time now) {
  for (Scan& scan : scans_) {
    const state::Table& table = parts.keeper.table(scan.source);
    const auto kept = table.topics().find(request.topic);
    if (kept == table.topics().end() || kept->second != scan.kept_from || !table.is_proven() ||
        table.tombstones().forgotten_seq() > std::max(scan.sent, scan.began_at)) {
      return fail(
          "this node has lost track of the changes to source {}'s keys while they were "
          "being read; ask again",
          scan.source);
    }
    const Result<bool> is_at_end = send_page(request, scan, parts, replies, now);
    needs_step_ = is_at_end && !*is_at_end;
    if (!is_at_end || !*is_at_end) return is_at_end;
    scan.sent = table.last_seq();
    scan.ended_at = table.last_change(request.topic);
  }
  TRY(check_none_is_missing(request, parts));
  phase_ = Phase::kSettling;
  moved_at_ = now;
  return true;
}

// A thief on a standby can take a topic over and leave approved keys out.
Result<> SnapshotRequest::check_none_is_missing(const request::ReadKeys& request,
                                                const Parts& parts) {
  const state::ApprovalGate gate = gate_for(request.topic, parts);
  if (!gate.is_closed() || (request.names_source && !owner_)) return {};
  TRY(gate.check_knows_all_keys());
  std::vector<Source> sources;
  for (const Scan& scan : scans_) sources.push_back(scan.source);
  std::vector<state::Slot> named;
  for (const std::string_view key : request.keys)
    named.push_back(state::slot_of(request.topic, key));
  for (const auto& [source, slot] : gate.missing_from(sources, named)) {
    const state::Rows& rows = parts.keeper.table(source).rows();
    const auto row = rows.find(slot);
    const std::optional<std::string> key = row == rows.end() ? std::nullopt : row->second.key;
    if (named.empty() && key && !is_wanted(request, *key)) continue;
    warning_ = fmt::format("the key `{}` is left out: {}", key.value_or("..."),
                           gate.check_absence(slot).error());
    return request.with_data ? Result<>(fail("{}", warning_)) : Result<>();
  }
  return {};
}

// True if that was the table's last page.
Result<bool> SnapshotRequest::send_page(const request::ReadKeys& request, Scan& scan,
                                        const Parts& parts, ReplySink& replies, Time now) {
  state::Keeper& keeper = parts.keeper;
  const state::Table& table = keeper.table(scan.source);
  const Seq deletions_after = std::max(scan.sent, scan.began_at);
  const state::Changes page =
      request.keys.empty()
          ? with_deletions(table.changed_after(request.topic, scan.sent, kKeysInTurn), table,
                           request.topic, deletions_after, kKeysInTurn)
          : changes_of_named(request, table, scan.sent, deletions_after);
  size_t values = 0;
  for (const auto& [seq, slot] : page) {
    if (!replies.make_room()) {
      moved_at_.reset();
      return false;
    }
    if (needs_value(request, table, slot)) {
      if (++values > kValuesInTurn) return false;
      // It goes on asking, so that the disk reads them all at once.
      waits_for_disk_ |= !keeper.is_at_hand(scan.source, slot);
    }
    if (waits_for_disk_) continue;
    if (const state::Tombstone* gone = table.tombstones().find(slot)) {
      replies.queue(to_delivery(scan.source, *gone));
    } else {
      TRY(send_row(request, scan.source, slot, parts, replies));
    }
    scan.sent = seq;
    moved_at_ = now;
  }
  return !waits_for_disk_ && page.size() < kKeysInTurn;
}

Result<> SnapshotRequest::send_row(const request::ReadKeys& request, Source source,
                                   const state::Slot& slot, const Parts& parts,
                                   ReplySink& replies) {
  const state::Table& table = parts.keeper.table(source);
  const state::Row& row = table.rows().at(slot);
  Result<Bytes> bytes;
  StoredMessage message{.topic = request.topic};
  if (needs_value(request, table, slot)) {
    bytes = state::read_value(source, request.topic, slot, parts.keeper);
    TRY(bytes);
    message = state::decode_value(*bytes)->message;
  } else {
    message.key = *row.key;
  }
  if (!is_wanted(request, message.key)) return {};
  if (request.names_withheld.value && !request.with_data) {
    replies.queue(reply::Delivery{.source = source,
                                  .seq = row.seq,
                                  .message = {.topic = message.topic, .key = message.key},
                                  .flags = {reply::Delivery::kState}});
    return {};
  }
  if (const Controller& controller = controller_of(source, parts); is_withheld(controller, row)) {
    if (is_in_force_anywhere(slot, parts)) return {};
    warning_ = state::explain_withholding(controller, fmt::format("the key `{}`", message.key));
    // Without it, the other values might be half of a transaction.
    return request.with_data ? Result<>(fail("{}", warning_)) : Result<>();
  }
  const state::ApprovalGate gate = gate_for(request.topic, parts);
  const state::ApprovalVerdict approved =
      request.with_data ? gate.check_value(source, {row.index, row.seq, message})
                        : gate.check_row(source, slot);
  if (approved.kind == state::ApprovalVerdict::kNotYet) return tl::unexpected(approved.reason);
  if (!approved) {
    const auto has_it = [&](const Scan& scan) {
      return scan.source != source && gate.check_row(scan.source, slot);
    };
    if (std::ranges::any_of(scans_, has_it)) return {};
    warning_ = fmt::format("the key `{}` is left out: {}", message.key, approved.error());
    return request.with_data ? Result<>(fail("{}", warning_)) : Result<>();
  }
  if (!request.with_data)
    message = {.topic = message.topic, .key = message.key, .origin = message.origin};
  Bytes scratch;
  replies.queue(reply::Delivery{.source = source,
                                .seq = row.seq,
                                .message = decompress(message, scratch),
                                .flags = {reply::Delivery::kState},
                                .blob = {BlobRef::decode(message.blob).value_or(BlobRef())},
                                .origin = {message.origin}});
  return {};
}

bool SnapshotRequest::is_in_force_anywhere(const state::Slot& slot, const Parts& parts) const {
  return std::ranges::any_of(scans_, [&](const Scan& scan) {
    const state::Rows& rows = parts.keeper.table(scan.source).rows();
    return rows.contains(slot) && !is_withheld(controller_of(scan.source, parts), rows.at(slot));
  });
}

bool SnapshotRequest::has_same_owner(std::string_view topic, const Parts& parts) const {
  standby::Owners& owners = parts.owners;
  if (!owners.has_group(topic)) return !owner_;
  const Result<standby::LoggedRecord> owner = owners.owner(topic);
  return owner && *owner == owner_;
}

bool SnapshotRequest::is_settled(std::string_view topic, const Parts& parts, Time now) const {
  if (owner_ && !parts.owners.is_final(topic, *owner_, scans_.front().ended_at, now)) return false;
  return std::ranges::all_of(
      scans_, [&](const Scan& scan) { return is_settled_here(scan.source, scan.ended_at, parts); });
}

}  // namespace toruscast::read

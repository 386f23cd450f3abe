#include "read/wait_status.h"

#include "read/describe_topics.h"
#include "read/disguised_state.h"
#include "read/topic_owner.h"
#include "state/approval_gate.h"
#include "state/lookup.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"
#include "wire/targets.h"

namespace toruscast::read {
namespace {

using results::WaitStatus;

// What this node still knows of a message.
struct KnownMessage {
  enum Kind {
    kOrder,
    kOrderForOthers,
    kOrderOfEarlierEpoch,
    kValue,
    kReserved,
    kLost,
    kBeingRead,
    kBeingFetched,
    kInHand
  };
  Kind kind = kLost;
  std::string topic{};
  results::KeyHash key{};
  // Only its result may be left, and these three are then unknown.
  std::optional<std::string> key_text{};
  std::optional<state::Slot> slot{};
  Index index{};
  std::optional<Change> change{};     // unless only a tombstone or a result is left
  std::optional<Seq> unknown_from{};  // as in AwaitedValue
  Origin origin{};                    // unless the message itself has not been read
  Seq replaced_at{};                  // the same
};

KnownMessage known_value(std::string_view topic, std::string_view key, Index index,
                         std::optional<Change> change = {}, Origin origin = {}) {
  return {is_reserved_key(key) ? KnownMessage::kReserved : KnownMessage::kValue,
          std::string(topic),
          results::hash_key(key),
          std::string(key),
          state::slot_of(topic, key),
          index,
          change,
          std::nullopt,
          origin};
}

KnownMessage known_from_entry(const Entry& entry, Seq seq, const Parts& parts) {
  const auto place = static_cast<ptrdiff_t>(seq - entry.header().first_seq);
  const StoredMessage message = *std::ranges::next(entry.messages().begin(), place);
  if (message.change.is_deletion ||
      state::decode_stamp(entry.stamp()).topics.contains(message.topic) ||
      is_disguised_state(entry, seq, message.topic, parts))
    return known_value(message.topic, message.key, entry.index(), message.change, message.origin);
  KnownMessage order{KnownMessage::kOrder, std::string(message.topic),
                     results::hash_key(message.key), std::string(message.key)};
  const Addressee whom = addressee(message.targets, parts.settings.epoch, parts.settings.self);
  if (whom == Addressee::kOtherNodes) order.kind = KnownMessage::kOrderForOthers;
  // No order of an earlier epoch is handed over again, so only a result shows that it was for here.
  if (whom == Addressee::kUnknown && !parts.results.find_message(entry.source(), seq) &&
      !parts.results.may_be_in_hand(entry.source(), seq))
    order.kind = KnownMessage::kOrderOfEarlierEpoch;
  return order;
}

// The state keeps a message past retention for as long as it is its key's newest.
KnownMessage known_from_state(MessageName name, bool needs_transaction, state::Keeper& keeper) {
  const auto [source, seq] = name;
  const state::Table& table = keeper.table(source);
  for (const auto& [topic, since] : table.topics()) {
    const auto next = table.changed_after(topic, seq - 1, 1);
    if (next.empty() || next[0].first != seq) continue;
    const state::Row& row = table.rows().at(next[0].second);
    if (row.key && !needs_transaction) return known_value(topic, *row.key, row.index);
    if (!keeper.is_at_hand(source, next[0].second)) return {KnownMessage::kBeingRead};
    const std::optional<Bytes> bytes = keeper.read(source, next[0].second);
    const auto value = bytes ? state::decode_value(*bytes) : std::nullopt;
    if (!value) return {KnownMessage::kBeingFetched};
    return known_value(topic, value->message.key, value->index, value->message.change,
                       value->message.origin);
  }
  const auto deletion = table.tombstones().by_seq().find(seq);
  if (deletion == table.tombstones().by_seq().end()) return {};
  return known_value(deletion->second.topic, deletion->second.key, deletion->second.index);
}

// A result does not say whether it is an order's, which counts for good, or a value's.
bool may_have_been_state(MessageName name, const std::string& topic, const Parts& parts) {
  const auto [source, seq] = name;
  if (parts.keeper.table(source).topics().contains(topic)) return true;
  const Controller* controller = parts.settings.controller(source);
  if (!controller) return false;
  const ManifestVersion dropped_in = controller->state_dropped_in(topic);
  return controller->right(topic) >= TopicRight::kState ||
         (dropped_in > ManifestVersion() &&
          seq <= parts.version_marks.last_seq_before(source, dropped_in).value_or(seq));
}

KnownMessage find_known(MessageName name, bool needs_transaction, const Parts& parts) {
  const auto [source, seq] = name;
  const Cursor cursor{source, seq};
  const NextEntry next = parts.log.try_read_next({&cursor, 1});
  if (next.waits_for_disk) return {KnownMessage::kBeingRead};
  if (next.entry && next.entry->header().first_seq <= seq)
    return known_from_entry(*next.entry, seq, parts);
  KnownMessage known = known_from_state(name, needs_transaction, parts.keeper);
  if (known.kind != KnownMessage::kLost) return known;

  const results::ResultStore& store = parts.results;
  if (const auto result = store.find_message(source, seq)) {
    if (!may_have_been_state(name, result->topic, parts))
      return {KnownMessage::kOrder, result->topic, result->key};
    // A prefix can be held only against the key itself, which the value that replaced it has too.
    const Seq last = store.last_with_key_of(*result);
    known = known_from_state({source, last}, false, parts.keeper);
    if (known.kind == KnownMessage::kBeingRead) return known;
    if (known.key != result->key) return {KnownMessage::kValue, result->topic, result->key};
    return {.kind = KnownMessage::kValue,
            .topic = result->topic,
            .key = result->key,
            .key_text = known.key_text,
            .replaced_at = last};
  }
  if (const auto topic = store.find_old_success(source, seq);
      topic && !may_have_been_state(name, *topic, parts))
    return {KnownMessage::kOrder, *topic};
  if (store.may_be_in_hand(source, seq)) return {KnownMessage::kInHand};
  // The log waits at a hole that it is filling, and so does the table after a gap.
  const bool may_come = (!next.entry && !parts.log.lacks_all_from(cursor)) ||
                        parts.keeper.is_filling_gap(source) ||
                        parts.keeper.is_unproven_since_start(source);
  return {may_come ? KnownMessage::kBeingFetched : KnownMessage::kLost};
}

// The messages just before one, which it stands for if it ends a transaction.
struct Earlier {
  size_t count = 0;
  // Otherwise they only may belong to it. Each has been replaced or deleted, or is of another
  // topic.
  bool is_certain = true;
};

// Nothing while a value is being read or fetched.
std::optional<Earlier> find_earlier(MessageName name, const KnownMessage& last,
                                    const Parts& parts) {
  if (last.change) return Earlier{last.change->after == 0 ? last.change->before : size_t{0}};
  if (last.kind != KnownMessage::kValue) return Earlier{};
  // The nearest value before it that is still its key's newest tells where its transaction ends.
  const auto [source, seq] = name;
  constexpr size_t kReach = std::numeric_limits<decltype(Change::after)>::max();
  const Seq out_of_reach = seq - std::min<uint64_t>(seq.value, kReach + 1);
  Seq nearest = out_of_reach;
  for (const auto& [each, slot] :
       parts.keeper.table(source).changed_after(last.topic, out_of_reach, kReach)) {
    if (each < seq) nearest = each;
  }
  if (nearest == out_of_reach) return Earlier{seq - nearest - 1, /*is_certain=*/false};
  const KnownMessage member = known_from_state({source, nearest}, true, parts.keeper);
  if (!member.change) return std::nullopt;
  const auto [before, after] =
      std::pair<size_t, size_t>(member.change->before, member.change->after);
  if (nearest + after < seq) return Earlier{seq - nearest - after - 1, /*is_certain=*/false};
  return Earlier{nearest + after == seq ? before + after : 0};
}

// Fills in what the table says of the key's newest message, which is what `apply` hands over.
void describe_newest(const KnownMessage& message, const TopicOwner& term,
                     results::AwaitedValue& value, const Parts& parts) {
  const Controller* keeper = parts.settings.controller(value.keeper);
  const state::Table& table = parts.keeper.table(value.keeper);
  if (!keeper || !table.is_proven() || keeper->is_being_revoked()) return;
  const state::ApprovalGate gate = gate_for(value.topic, parts);
  const state::Slot slot = message.slot.value_or(state::Slot());
  const state::ApprovalVerdict approved =
      table.rows().contains(slot) ? gate.check_row(value.keeper, slot) : gate.check_absence(slot);
  if (approved.kind == state::ApprovalVerdict::kNotYet) return;
  value.newest = Seq();
  value.term_first = term.copied_after + 1;
  if (!message.slot) {
    if (value.keeper != value.source || value.seq <= term.copied_after)
      value.withheld = "its topic has changed hands, and this node has forgotten its keys";
    return;
  }
  if (const auto row = table.rows().find(*message.slot); row != table.rows().end()) {
    value.newest = row->second.seq;
    if (state::is_withheld(*keeper, row->second)) {
      value.withheld = "a value that a revocation withholds has replaced it";
    } else if (!approved) {
      value.withheld = "its key's value is withheld, since it lacks the newest approval";
    }
    return;
  }
  const state::Tombstone* deletion = table.tombstones().find(*message.slot);
  value.newest = deletion ? deletion->seq : table.tombstones().forgotten_seq();
  value.is_gone = true;
  if (!approved) value.withheld = "its key has gone, and no deletion has been approved";
  standby::Owners& owners = parts.owners;
  if (!owners.has_group(value.topic)) return;
  const Result<standby::LoggedRecord> owner = owners.owner(value.topic);
  // A former owner's value is older than all that the present one has written.
  const Seq held = value.keeper == value.source ? value.seq : Seq(1);
  if (owner &&
      standby::is_left_out(*owner, standby::lineage_of(*owner, value.topic, parts.settings, owners),
                           *message.slot, deletion ? deletion->seq : Seq(), held))
    value.withheld = "a take-over has left its key out";
}

// Whether it is from before a fence, and after that fence's good seq.
bool is_revoked(MessageName name, const KnownMessage& message, const Controller& controller,
                const Parts& parts) {
  if (message.index > Index()) return state::is_distrusted(controller, message.index, name.second);
  // A transaction lies in one entry, and its last message is judged by itself.
  if (message.unknown_from) return false;
  // Without its index, only the manifest's version shows that it is a successor's.
  return std::ranges::any_of(controller.keys, [&](const ControllerKey& key) {
    const auto last = parts.version_marks.last_seq_before(name.first, key.first_version);
    return key.starts_after && name.second > key.good_state_until &&
           name.second <= last.value_or(name.second);
  });
}

// Why the source's own value no longer counts, if that is so.
std::optional<std::string> why_void(MessageName name, const KnownMessage& message,
                                    const Parts& parts) {
  const Controller* controller = parts.settings.controller(name.first);
  const Index index = std::max(message.index, Index(1));
  if (controller && is_revoked(name, message, *controller, parts))
    return "it is void, since its controller has been revoked";
  const state::Table& table = parts.keeper.table(name.first);
  if (!controller || !state::keeps_topic(*controller, table, message.topic) ||
      (message.slot && index < table.topics().find(message.topic)->second))
    return "it is void, since it has been dropped with its topic";
  return std::nullopt;
}

bool is_dropped(MessageName name, const std::string& topic, const Parts& parts) {
  std::vector<DroppedValues> dropped;
  describe_dropped_values(topic, parts, dropped);
  return std::ranges::any_of(dropped, [&](const DroppedValues& each) {
    return each.source == name.first && name.second <= each.last_seq;
  });
}

// Whether the owner's keys descend from those that this message has changed.
bool is_inherited(MessageName name, const TopicOwner& owner, const Parts& parts) {
  const auto covers_it = [&](const MessageName& after) {
    return after.first == name.first && after.second < name.second;
  };
  const Result<standby::LoggedRecord> record = parts.owners.owner(owner.topic);
  return std::ranges::any_of(owner.inherits_after, covers_it) &&
         !(record && record->has_missed(name.first, name.second)) &&
         !is_dropped(name, owner.topic, parts);
}

// For a message of an earlier term that the lineage does not vouch for, as after --accept-risk: the
// seq of the owner's value of that key, if that is known to be no older. It is 0 if it may be
// older, and empty while a value is being read.
std::optional<Seq> find_successor(MessageName name, const state::Slot& slot,
                                  const TopicOwner& owner, const Parts& parts) {
  const Result<standby::LoggedRecord> record = parts.owners.owner(owner.topic);
  const state::Rows& owners_rows = parts.keeper.table(owner.source).rows();
  const auto present = owners_rows.find(slot);
  if (!record || record->is_presumed || present == owners_rows.end() ||
      is_dropped(name, owner.topic, parts))
    return Seq();
  const Seq seq = present->second.seq;
  if (seq > record->seq) return seq;  // It was written in the present term.

  // Otherwise it is a copy, perhaps of the named value or of a later one of the same source.
  const state::Rows& rows = parts.keeper.table(name.first).rows();
  const auto original = rows.find(slot);
  if (name.first == owner.source || original == rows.end() || original->second.seq < name.second ||
      state::is_withheld(*parts.settings.controller(name.first), original->second))
    return Seq();
  std::array<Digest, 2> contents{};
  for (size_t i = 0; i < contents.size(); ++i) {
    const Source source = i == 0 ? name.first : owner.source;
    const auto bytes =
        parts.keeper.is_at_hand(source, slot) ? parts.keeper.read(source, slot) : std::nullopt;
    const auto value = bytes ? state::decode_value(*bytes) : std::nullopt;
    if (!value) return std::nullopt;
    Bytes scratch;
    const MessageView message = decompress(value->message, scratch);
    contents.at(i) = sha256(FixedBuffer<64>(sha256(message.data), sha256(message.blob)).bytes());
  }
  return contents[0] == contents[1] ? seq : Seq();
}

// A takeover by release 0.4.0 has not recorded which writes it has missed. But a copy keeps the
// time at which its original was published, so an earlier time shows that it is of a value before
// the named one. It is empty while the copy is being read.
std::optional<bool> is_copy_older(const KnownMessage& message, const TopicOwner& owner,
                                  const Parts& parts) {
  const Result<standby::LoggedRecord> record = parts.owners.owner(owner.topic);
  if (!record || !message.slot || message.origin.unix_ms == 0) return false;
  const state::Rows& rows = parts.keeper.table(owner.source).rows();
  const auto row = rows.find(*message.slot);
  if (row == rows.end() || row->second.seq > record->seq) return false;
  if (!parts.keeper.is_at_hand(owner.source, *message.slot)) return std::nullopt;
  const std::optional<Bytes> bytes = parts.keeper.read(owner.source, *message.slot);
  const auto value = bytes ? state::decode_value(*bytes) : std::nullopt;
  if (!value) return std::nullopt;
  const uint64_t published_ms = value->message.origin.unix_ms;
  return published_ms != 0 && published_ms < message.origin.unix_ms;
}

WaitStatus wait_status_of_value(MessageName name, const KnownMessage& message, const Parts& parts) {
  const auto [source, seq] = name;
  const Controller* controller = parts.settings.controller(source);
  if (controller && controller->is_being_revoked())
    return {WaitStatus::kWaiting, "its controller is being revoked"};

  results::AwaitedValue value{message.topic, message.key, source, seq, source, seq};
  value.key_text = message.key_text;
  value.unknown_from = message.unknown_from;
  value.replaced_at = message.replaced_at;
  const TopicOwner owner = parts.owners.has_group(message.topic)
                               ? describe_owner(message.topic, parts)
                               : TopicOwner{.source = source};
  if (owner.obstacle.empty() && owner.source != source) {
    value.keeper = owner.source;
    value.keepers_first = owner.copied_after + 1;
  }
  if (owner.obstacle.empty()) describe_newest(message, owner, value, parts);
  const bool is_of_earlier_term =
      value.keeper != source || (seq <= owner.copied_after && value.newest != seq);
  const bool has_come_down = is_of_earlier_term && is_inherited(name, owner, parts);
  // A new owner vouches for what it has copied, whatever has become of the old one since.
  const bool is_copied = has_come_down && value.keeper != source && message.slot && !value.is_gone;
  if (const auto reason = why_void(name, message, parts); reason && !is_copied)
    return {WaitStatus::kFailed, *reason};
  if (has_come_down) {
    const std::optional<bool> is_older = is_copy_older(message, owner, parts);
    if (!is_older) return {WaitStatus::kWaiting, "this node is fetching it"};
    if (*is_older) return {WaitStatus::kFailed, "it came too late for a take-over to copy it"};
  }
  // The owner's value of that key may then be the older of the two.
  if (is_of_earlier_term && !has_come_down) {
    const std::optional<Seq> successor =
        message.slot ? find_successor(name, *message.slot, owner, parts) : Seq();
    if (!successor) return {WaitStatus::kWaiting, "this node is fetching it"};
    if (*successor == Seq()) return {WaitStatus::kFailed, "a take-over may have left it out"};
    // The program may hold an older copy in between, so no earlier success counts.
    value.source = value.keeper;
    value.seq = value.keepers_first = *successor;
    value.replaced_at = Seq();
  }
  return parts.results.wait_status_of(value);
}

WaitStatus wait_status_of(MessageName name, const KnownMessage& message, const Parts& parts) {
  switch (message.kind) {
    case KnownMessage::kValue:
      return wait_status_of_value(name, message, parts);
    case KnownMessage::kOrder: {
      results::Order order{name.first, name.second, message.topic, message.key};
      if (message.key_text) order.keys = {*message.key_text};
      return parts.results.wait_status_of(order);
    }
    case KnownMessage::kOrderForOthers:
      return {WaitStatus::kFailed, "it is an order for other nodes"};
    case KnownMessage::kOrderOfEarlierEpoch:
      return {WaitStatus::kFailed,
              "it names nodes from before a renumbering, and this node has no result for it"};
    case KnownMessage::kReserved:
      return {WaitStatus::kFailed, "it is the record of a rollout or a take-over, and no value"};
    case KnownMessage::kLost:
      return {WaitStatus::kFailed, "it is void, or lies in a gap of this node's log"};
    case KnownMessage::kInHand:
      return {WaitStatus::kWaiting, "the log lacks it, but an `apply` may still hold it"};
    default:
      return {WaitStatus::kWaiting, "this node is fetching it"};
  }
}

}  // namespace

std::optional<WaitStatus> find_wait_status(MessageName name, const Parts& parts) {
  const auto [source, seq] = name;
  if (seq == Seq()) return WaitStatus{WaitStatus::kFailed, "no message has the seq 0"};
  if (parts.log.delivered(source) < seq)
    return WaitStatus{WaitStatus::kWaiting, "it has not reached this node"};
  if (parts.results.may_lack_appliers())
    return WaitStatus{WaitStatus::kWaiting, "this node has yet to hear from every `apply`"};
  const KnownMessage last = find_known(name, /*needs_transaction=*/true, parts);
  const std::optional<Earlier> earlier = find_earlier(name, last, parts);
  if (!earlier) return WaitStatus{WaitStatus::kWaiting, "this node is fetching it"};
  std::optional<WaitStatus> worst;
  const size_t members = earlier->is_certain ? earlier->count : 0;
  for (size_t back = 0; back <= members; ++back) {
    const MessageName each{source, seq - back};
    const KnownMessage message = back == 0 ? last : find_known(each, false, parts);
    if (message.kind == KnownMessage::kBeingRead) return std::nullopt;
    if (message.kind == KnownMessage::kReserved && members > 0) continue;
    WaitStatus status = wait_status_of(each, message, parts);
    if (!worst || status.verdict > worst->verdict) worst = std::move(status);
  }
  if (members < earlier->count) {
    const KnownMessage unknown{
        .kind = KnownMessage::kValue, .topic = last.topic, .unknown_from = seq - earlier->count};
    WaitStatus status = wait_status_of({source, seq - 1}, unknown, parts);
    if (status.verdict > worst->verdict) worst = std::move(status);
  }
  return worst ? worst : wait_status_of(name, last, parts);
}

}  // namespace toruscast::read

#include "read/get_request.h"

#include "read/filtered_keys.h"
#include "standby/lineage.h"
#include "standby/vouched_keys.h"
#include "wire/reserved_keys.h"

namespace toruscast::read {
namespace {

// No value is given that may have been replaced longer ago than this. A healthy node's age stays
// below it between two heartbeats, so a value seldom costs a challenge.
constexpr Duration kMaxValueAge = kHeartbeatInterval + 250ms;

state::Question to_question(const Request& request) {
  if (const auto* list = std::get_if<request::ListKeys>(&request)) {
    return {.topic = list->topic, .source = list->source};
  }
  if (const auto* get = std::get_if<request::GetSlot>(&request)) {
    return {get->topic, get->slot, get->source};
  }
  const auto& get = std::get<request::Get>(request);
  return {.topic = get.topic,
          .slot = state::slot_of(get.topic, get.key),
          .source = get.names_source ? std::optional(get.source) : std::nullopt,
          .wants_certain_absence = !get.wants_row.value,
          .is_for_history = get.is_for_history.value};
}

std::string_view topic_of(const Request& request) {
  const auto* get = std::get_if<request::Get>(&request);
  return get ? get->topic : to_question(request).topic;
}

// A client that goes by slots cannot know which of them are reserved.
bool is_hidden(std::string_view key, const Request& request) {
  const auto* get = std::get_if<request::GetSlot>(&request);
  return get && is_reserved_key(key) && !(get->wants_records.value && is_record_key(key));
}

bool is_reserved_slot(const state::Table& table, const state::Slot& slot) {
  if (const state::Tombstone* gone = table.tombstones().find(slot))
    return is_reserved_key(gone->key);
  const auto row = table.rows().find(slot);
  return row != table.rows().end() && row->second.key && is_reserved_key(*row->second.key);
}

bool takes_large_value(const Request& request) {
  const auto* get = std::get_if<request::GetSlot>(&request);
  return get ? get->takes_large_value.value
             : std::get<request::Get>(request).takes_large_value.value;
}

Result<state::Changes> list_rows(const request::ListKeys& request, const Status& status,
                                 const Parts& parts) {
  TRY(state::find_whole_topic(to_question(request), status, parts.settings, parts.keeper));
  return parts.keeper.table(request.source)
      .changed_after(request.topic, request.after, kKeysInReply);
}

// An owner that has taken its keys over since its revocation has lost none to that attacker.
bool has_copied_since_fence(const Controller& controller, const standby::LoggedRecord& owner,
                            const Parts& parts) {
  const auto& marks = parts.version_marks;
  return std::ranges::all_of(controller.keys, [&](const ControllerKey& key) {
    return !key.starts_after ||
           marks.last_seq_before(controller.source, key.first_version).value_or(Seq(UINT64_MAX)) <=
               owner.copied_after;
  });
}

// `apply` asks about each source in turn, so most questions rest on one stream alone.
Status status_for(const state::Question& question, const Parts& parts, Time now) {
  const std::optional<Source> only = state::only_source_of(question, parts.settings);
  return only ? parts.node.status_of(*only, now) : parts.node.status(now);
}

// A listing of a source that is ready, but not fresh enough for an answer, would wait for news.
bool has_no_rival(const request::GetSlot& request, const Parts& parts, Time now) {
  return std::ranges::none_of(parts.settings.controllers, [&](const Controller& other) {
    const state::Table& table = parts.keeper.table(other.source);
    if (other.source == request.source || !table.topics().contains(request.topic)) return false;
    const Duration age = now - parts.quorum.fresh_as_of(other.source).value_or(now);
    return table.rows().contains(request.slot) || table.tombstones().find(request.slot) ||
           (age > kMaxValueAge && age <= kMaxReadyAge);
  });
}

bool finish(ReplySink& replies, const Reply& reply) {
  replies.queue(reply);
  return true;
}

}  // namespace

bool has_just_grown_stale(const Status& status) {
  return std::ranges::any_of(status.sources, [](const SourceStatus& source) {
    return source.age > kMaxValueAge && source.age <= kMaxReadyAge + kGetPatience;
  });
}

bool is_settled_here(Source source, Index index, const Parts& parts) {
  return index == Index() ||
         (index < parts.log.durable_next(source) && index <= parts.quorum.settled(source));
}

reply::Delivery to_delivery(Source source, const state::Tombstone& deletion) {
  return {.source = source,
          .seq = deletion.seq,
          .message = {.topic = deletion.topic, .key = deletion.key},
          .flags = {reply::Delivery::kState | reply::Delivery::kDeletion}};
}

bool GetRequests::answer(const Request& request, size_t room_bytes, const Parts& parts,
                         ReplySink& replies, Time now) {
  if (!wait_) wait_ = std::make_unique<Wait>(Wait{.asked_at = now});
  wait_->needs_step = false;
  const auto* list = std::get_if<request::ListKeys>(&request);
  const Result<bool> has_owner = find_owner(request, parts, now);
  if (has_owner && !*has_owner) return false;
  const bool is_answered = !has_owner ? finish(replies, reply::Refused{has_owner.error()})
                           : list     ? list_keys(*list, parts, replies, now)
                                      : get(request, room_bytes, parts, replies, now);
  if (is_answered) wait_.reset();
  return is_answered;
}

Result<bool> GetRequests::find_owner(const Request& request, const Parts& parts, Time now) {
  standby::Owners& owners = parts.owners;
  const std::string_view topic = topic_of(request);
  std::optional<standby::LoggedRecord> owner;
  if (owners.has_group(topic)) {
    const Result<standby::LoggedRecord> found = owners.owner(topic);
    // `apply` has other work meanwhile, and asks again by itself.
    const bool may_wait = std::holds_alternative<request::Get>(request);
    if (!found && may_wait && now < wait_->asked_at + kGetPatience) return false;
    TRY(found);
    state::Question question = to_question(request);
    TRY(address_to(*found, question));
    owner = *found;
  }
  // An answer that was waiting may be one that the new owner has not taken over.
  if (owner != wait_->owner)
    *wait_ = {.asked_at = wait_->asked_at, .owner = owner, .topic = std::string(topic)};
  return true;
}

state::Question GetRequests::question_of(const Request& request) const {
  state::Question question = to_question(request);
  if (wait_->owner) std::ignore = address_to(*wait_->owner, question);
  return question;
}

Duration GetRequests::age_of_owner(const Parts& parts, Time now) const {
  return wait_->owner ? parts.owners.age(wait_->topic, now) : Duration();
}

// For an answer that is too old. Returns true if it has refused the request instead.
// A node that lacks entries gains nothing by newer statements, so it asks only for the old ones.
bool GetRequests::renew(Duration max_age, const Parts& parts, ReplySink& replies, Time now) {
  if (now >= wait_->asked_at + kGetPatience) {
    return finish(replies, reply::Refused{"too few sentinels have confirmed in time that this node "
                                          "has the newest messages; see its status"});
  }
  if (max_age >= wait_->challenged_for.value_or(Duration::max())) return false;
  wait_->challenged_for = max_age;
  wait_->needs_step = true;
  parts.quorum.challenge_older_than(now - max_age);
  return false;
}

// Returns false if it tries a challenge first.
bool GetRequests::refuse(std::string_view reason, const Parts& parts, ReplySink& replies,
                         Time now) {
  if (now < wait_->asked_at + kGetPatience && has_just_grown_stale(parts.node.status(now)))
    return renew(kMaxValueAge, parts, replies, now);
  return finish(replies, reply::Refused{reason});
}

bool GetRequests::list_keys(const request::ListKeys& request, const Parts& parts,
                            ReplySink& replies, Time now) {
  const Status status = status_for(to_question(request), parts, now);
  auto keys = request.wants_all_rows.value
                  ? list_rows(request, status, parts)
                  : state::list_keys({request.topic, request.source, request.after, kKeysInReply},
                                     status, parts.settings, parts.keeper);
  if (!keys) return refuse(keys.error(), parts, replies, now);
  if (std::max(status.of(request.source).age, age_of_owner(parts, now)) > kMaxValueAge)
    return renew(kMaxValueAge, parts, replies, now);
  if (!request.wants_deletions.value) return finish(replies, reply::Keys{std::move(*keys)});
  const state::Table& table = parts.keeper.table(request.source);
  std::optional<reply::Keys> page = reply::Keys{
      with_deletions(std::move(*keys), table, request.topic, request.after, kKeysInReply),
      {table.tombstones().forgotten_seq()}};
  if (request.only.value.bytes() > KeyFilter::kMostBytes)
    return finish(replies, reply::Refused{KeyFilter::kTooLarge});
  if (request.only.is_set()) page = filter_keys(request, std::move(*page), parts);
  wait_->needs_step = !page;
  return page && finish(replies, *page);
}

bool GetRequests::is_awaited(const Parts& parts, Time now) {
  Wait& wait = *wait_;
  const bool lacks_statements =
      wait.index > parts.quorum.settled(wait.source) ||
      (wait.owner && !parts.owners.is_final(wait.topic, *wait.owner, wait.index, now));
  if (lacks_statements) wait.needs_step |= parts.quorum.await(wait.source, wait.index, now);
  return lacks_statements || !is_settled_here(wait.source, wait.index, parts);
}

// A deletion is no more to be seen before it has settled than a value is.
bool GetRequests::deny(const Request& request, const Parts& parts, ReplySink& replies, Time now) {
  const state::Question question = question_of(request);
  for (const auto& [source, table] : parts.keeper.tables()) {
    if (question.source.value_or(source) != source || !table.topics().contains(question.topic) ||
        std::ranges::count(parts.settings.controllers, source, &Controller::source) == 0)
      continue;
    wait_->source = source;
    wait_->index = state::absent_since(table, question.slot);
    wait_->index = std::max(wait_->index, wait_->owner ? wait_->owner->index : Index());
    if (is_awaited(parts, now)) return false;
  }
  const auto* get = std::get_if<request::GetSlot>(&request);
  if (get && parts.settings.controller(get->source) &&
      is_reserved_slot(parts.keeper.table(get->source), get->slot))
    return finish(replies, reply::Done{.is_reserved = {true}});
  if (!get || !get->wants_deletion.is_set()) return finish(replies, reply::Done{});
  const state::ApprovalVerdict approved =
      state::ApprovalGate(get->topic, parts.settings, parts.keeper, question.tenure)
          .check_deletion(get->source, get->slot);
  if (approved.kind == state::ApprovalVerdict::kNotYet)
    return finish(replies, reply::Refused{approved.reason});
  const Controller& controller = *parts.settings.controller(get->source);
  const HeldValue held = get->wants_deletion.value.second;
  const auto find_deletion = [&](Index outlasted) {
    return state::find_deletion(controller, parts.keeper.table(get->source), get->topic, get->slot,
                                held, outlasted, get->outlasted_fence.value.first);
  };
  const auto [takes_doubt, outlasted] = get->outlasted_fence.value;
  const bool was_copied =
      wait_->owner && held.seq == Seq() && has_copied_since_fence(controller, *wait_->owner, parts);
  const auto vouched =
      standby::read_vouched_keys(controller, get->topic, wait_->owner, parts.keeper);
  if (!vouched) return finish(replies, reply::Refused{vouched.error()});
  const bool is_vouched_for = vouched->contains(get->slot);
  const auto deletion =
      find_deletion(was_copied || is_vouched_for ? controller.fence() : outlasted);
  const auto doubt = [&](const state::Tombstone& gone) {
    reply::Delivery withheld = to_delivery(get->source, gone);
    withheld.flags.value |= reply::Delivery::kWithheld;
    return finish(replies, withheld);
  };
  // Whoever holds no value of the key has no use for a deletion that lacks approvals.
  const bool is_in_doubt = approved ? !deletion : held.kept_from > Index();
  if (const auto doubted = find_deletion(controller.fence()); doubted && is_in_doubt && takes_doubt)
    return doubt(*doubted);
  if (!deletion || !approved) return finish(replies, reply::Done{});
  if (wait_->owner && !is_vouched_for) {
    const standby::Lineage lineage =
        standby::lineage_of(*wait_->owner, get->topic, parts.settings, parts.owners);
    // A takeover also deletes the keys that it could not copy, and no program must undo those. But
    // the owner may since have deleted one at a seq that this node has forgotten.
    if (standby::is_left_out(*wait_->owner, lineage, get->slot, deletion->seq, held.seq)) {
      const Seq forgotten = parts.keeper.table(get->source).tombstones().forgotten_seq();
      return takes_doubt && forgotten > lineage.copied_until ? doubt(*deletion)
                                                             : finish(replies, reply::Done{});
    }
  }
  reply::Delivery delivery = to_delivery(get->source, *deletion);
  delivery.has_no_rival.value = has_no_rival(*get, parts, now);
  return finish(replies, delivery);
}

bool GetRequests::get(const Request& request, size_t room_bytes, const Parts& parts,
                      ReplySink& replies, Time now) {
  Wait& wait = *wait_;
  if (wait.index > Index() && is_awaited(parts, now)) {
    if (!parts.node.disk_lags(now) && now < wait.asked_at + kGetPatience) return false;
    return finish(replies,
                  reply::Refused{"that key's newest message is not yet on the disks of this "
                                 "node and of a quorum of the sentinels; see its status"});
  }
  if (wait.value.empty()) {
    const state::Question question = question_of(request);
    const Status status = status_for(question, parts, now);
    auto found = look_up(question, status, parts.settings, parts.keeper);
    if (!found) return refuse(found.error(), parts, replies, now);
    // A key is denied only on statements that were made after the question. So no denial follows
    // an acknowledgement, however closely.
    const bool is_denial = !*found && question.wants_certain_absence;
    const Duration age =
        std::max(state::age_of_answer(question, status, parts.settings), age_of_owner(parts, now));
    // planted: a-key-is-denied-on-old-statements
    if (age > (is_denial ? now - wait.asked_at : kMaxValueAge))
      return renew(is_denial ? 0s : kMaxValueAge, parts, replies, now);
    if (!*found) return deny(request, parts, replies, now);
    wait.source = (*found)->source;
    wait.fresh_as_of = now - age;
    wait.value = std::move((*found)->value);
  }
  const state::Value value = *state::decode_value(wait.value);
  if (is_hidden(value.message.key, request))
    return finish(replies, reply::Done{.is_reserved = {true}});
  wait.index = value.index;
  if (is_awaited(parts, now)) {
    if (memory_bytes() > room_bytes) wait.value = Bytes();
    return false;
  }
  Bytes scratch;
  reply::Delivery delivery{
      .source = wait.source, .seq = value.seq, .message = decompress(value.message, scratch)};
  delivery.origin.value = value.message.origin;
  delivery.blob.value = BlobRef::decode(value.message.blob).value_or(BlobRef());
  if (delivery.blob.is_set() && !takes_large_value(request))
    return finish(replies, reply::Refused{kNeedsNewerClient});
  // The node may have given the blob up while no neighbour had it.
  parts.values->note_value(delivery.source, value);
  if (const auto* get = std::get_if<request::Get>(&request); get && get->wants_age.value != 0) {
    const auto age = std::chrono::ceil<std::chrono::milliseconds>(now - wait.fresh_as_of);
    delivery.age_ms.value = static_cast<uint32_t>(std::min<int64_t>(age.count(), UINT32_MAX));
  }
  if (const auto* get = std::get_if<request::GetSlot>(&request))
    delivery.has_no_rival.value = has_no_rival(*get, parts, now);
  return finish(replies, delivery);
}

}  // namespace toruscast::read

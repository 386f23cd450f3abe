#include "client/versioned_key.h"

#include <future>

#include "base/limits.h"
#include "client/connection.h"
#include "client/env.h"
#include "client/open_value.h"
#include "client/state_keys.h"
#include "rollout/tuning.h"
#include "toruscast/approvals.h"
#include "toruscast/keys.h"
#include "wire/reserved_keys.h"

namespace toruscast::client {

using rollout::Copy;
using rollout::Record;

VersionedKey::GivesUp at(Time deadline) {
  return [deadline] { return env().now() >= deadline; };
}

void retry(const VersionedKey::GivesUp& gives_up, const std::function<void()>& attempt) {
  while (true) {
    try {
      return attempt();
    } catch (const Error&) {
      if (gives_up()) throw;
    }
    env().sleep(rollout::kAskAgainAfter);
  }
}

std::optional<VersionedKey::Unopened> VersionedKey::look_up(const std::string& any_key) const {
  request::Get request{topic, any_key, /*names_source=*/true, source};
  request.wants_row = {true};
  request.takes_large_value = {true};
  request.is_for_history = {reads_history && is_copy_key(any_key) &&
                            needs_approvals(socket, topic)};
  Connection connection(socket);
  const Reply reply = connection.ask(request, kPatience);
  if (std::holds_alternative<reply::Done>(reply)) return std::nullopt;
  const auto frame = expect<reply::Delivery>(connection, reply);
  Unopened found{to_delivery(frame), frame.blob.value};
  found.value.kind = Delivery::kState;
  return found;
}

Delivery VersionedKey::open(Unopened found, std::chrono::milliseconds patience) const {
  if (found.blob.size > 0)
    found.value.message.file = open_value(socket, source, found.blob, patience).file_or_throw();
  return std::move(found.value);
}

VersionedKey::Stat VersionedKey::stat(const std::string& any_key) const {
  const std::optional<Unopened> found = look_up(any_key);
  return found ? Stat{Seq(found->value.seq), found->value.message.id} : Stat{};
}

VersionedKey::StoredRecord VersionedKey::read_record() const {
  const std::optional<Unopened> found = look_up(record_key(key));
  if (!found) return {};
  std::optional<Record> record = Record::decode(found->value.message.data);
  if (!record) throw Error("that key's rollouts were made by another release; use its command");
  return {Seq(found->value.seq), std::move(*record)};
}

std::optional<VersionedKey::Unopened> VersionedKey::look_up_copy(Copy copy) const {
  // A higher number would name a reserved key of another kind, which needs no approvals.
  if (!copy || copy.number >= kCopyNumbers) return std::nullopt;
  std::optional<Unopened> found = look_up(copy_key(key, copy.number));
  return found && Seq(found->value.seq) == copy.seq ? found : std::nullopt;
}

std::optional<Delivery> VersionedKey::read_copy(Copy copy,
                                                std::chrono::milliseconds patience) const {
  std::optional<Unopened> found = look_up_copy(copy);
  if (!found) return std::nullopt;
  found->value.message.key = key;
  return open(std::move(*found), patience);
}

Seq VersionedKey::publish(Message message, const GivesUp& gives_up) const {
  message.topic = topic;
  message.if_source = source.value;
  if (!message.file && message.size() > kMaxDataBytes)
    message.file = ValueFile::from_bytes(message.data);
  Publisher publisher(socket);
  auto pending = std::async(std::launch::async, [&] { return publisher.publish(message); });
  bool has_given_up = false;
  while (pending.wait_for(rollout::kAskAgainAfter) != std::future_status::ready) {
    has_given_up = has_given_up || gives_up();
    if (has_given_up) publisher.shutdown();
  }
  const Answer answer = pending.get();
  if (answer.outcome == Answer::kAcknowledged) return Seq(answer.seq);
  throw Error(has_given_up ? "the controller has not acknowledged it; see its status"
                           : answer.error);
}

Seq VersionedKey::write_record(const StoredRecord& changed, const GivesUp& gives_up) const {
  return publish({.key = record_key(key),
                  .data = changed.record.encode(),
                  .only_if = {{record_key(key), changed.seq.value}}},
                 gives_up);
}

Copy VersionedKey::write_copy(uint8_t number, Message value, const GivesUp& gives_up) const {
  value.key = copy_key(key, number);
  value.id.clear();
  return {number, publish(std::move(value), gives_up)};
}

void VersionedKey::erase_copy(Copy copy, const GivesUp& gives_up) const {
  const std::string its_key = copy_key(key, copy.number);
  if (!copy || stat(its_key).seq != copy.seq) return;
  Message deletion = transaction(topic, {Operation::remove(its_key)});
  deletion.only_if = {{its_key, copy.seq.value}};
  publish(std::move(deletion), gives_up);
}

Seq VersionedKey::keep(const rollout::Trial& trial, Message value, const GivesUp& gives_up) const {
  value.key = key;
  value.id = trial.keep_id();
  value.stored_id.clear();
  value.only_if = {{key, trial.base.value},
                   {copy_key(key, trial.value.number), trial.value.seq.value}};
  return publish(std::move(value), gives_up);
}

VersionedKey::StoredRecord VersionedKey::close(uint64_t trial_id, std::string_view reason,
                                               Time deadline) const {
  StoredRecord stored;
  retry(at(deadline), [&] { stored = try_to_close(trial_id, reason, deadline); });
  return stored;
}

VersionedKey::StoredRecord VersionedKey::try_to_close(uint64_t trial_id, std::string_view reason,
                                                      Time deadline) const {
  StoredRecord stored = read_record();
  rollout::Trial& trial = stored.record.trial;
  if (trial.id != trial_id || !trial.is_open()) return stored;
  Stat value = stat();
  if (value.publish_id != trial.keep_id()) {
    // keep() rests on the copy, so one that is still on its way is refused from here on.
    erase_copy(std::exchange(trial.value, {}), at(deadline));
    value = stat();
  }
  const std::vector<Copy> dropped =
      stored.record.close(value.publish_id == trial.keep_id() ? value.seq : Seq(), reason);
  stored.seq = write_record(stored, at(deadline));
  for (const Copy copy : dropped) erase_copy(copy, at(deadline));
  return stored;
}

}  // namespace toruscast::client

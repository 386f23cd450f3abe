// A key's earlier values: those that rollouts have saved, and those that the log still has.
#include "client/connection.h"
#include "client/state_keys.h"
#include "client/versioned_key.h"
#include "wire/reserved_keys.h"

namespace toruscast::client {
namespace {

using rollout::Record;
using rollout::Revision;
using Unopened = VersionedKey::Unopened;

constexpr auto kReadTimeout = 30s;
constexpr uint64_t kFirstWindowSeqs = 4096;
constexpr Seq kEnd{UINT64_MAX};

// Whether the log has an unbroken chain of entries around that seq, and none has it. The successor
// of a revoked controller has then left it out, with all up to the next message.
bool was_left_out(const VersionedKey& key, Seq seq) {
  const auto next = find_entry(key.socket, {key.source, Index(), seq});
  if (!next || next->first_seq <= seq) return false;
  for (Index index = next->index - 1; index > Index(); index = index - 1) {
    const auto found = find_entry(key.socket, {key.source, index});
    if (!found || found->index != index) return false;
    if (found->first_seq <= seq) return true;
  }
  return false;
}

// Calls `visit` for each value of the key that the log has after seq `after`, and up to `last`.
// Returns the last seq there at which the key may have had a value that is not shown, or 0.
// With `wants_next_record` it visits only the first record of the key's rollouts instead.
Seq read_log(const VersionedKey& key, Seq after, Seq last,
             const std::function<void(Unopened)>& visit, bool wants_next_record = false) {
  using enum request::Subscribe::Option;
  request::Subscribe request{.topics = {key.topic},
                             .options = {kAttributes | kProgress | kLargeValues}};
  if (wants_next_record) request.options.value |= kRolloutRecords;
  const std::string wanted = wants_next_record ? record_key(key.key) : key.key;
  const reply::Streams description = describe_topics(key.socket, {key.topic});
  // A gap would not tell whose key was withheld. A daemon that names fences knows this extension.
  request.wants_withheld = {description.fences.is_set()};
  for (const StreamDescription& stream : description.streams) {
    request.after.emplace_back(stream.source, stream.source == key.source ? after : kEnd);
    if (stream.source == key.source) last = std::min(last, stream.delivered);
  }
  Connection connection(key.socket);
  expect<reply::Following>(connection, connection.ask(request::Follow{request}, kReadTimeout));
  Seq unseen;
  while (after < last) {
    const std::optional<Reply> reply = connection.read(deadline_after(kReadTimeout));
    if (!reply) connection.give_up("the node does not read its log; see its status");
    if (const auto* progress = std::get_if<reply::Progress>(&*reply)) {
      if (progress->source == key.source) after = progress->seq;
    } else if (const auto* gap = std::get_if<reply::Gap>(&*reply)) {
      if (gap->source != key.source) continue;
      after = gap->last;
      const Seq end = std::min(gap->last, last);
      if (gap->first <= last && !was_left_out(key, gap->first)) unseen = end;
    } else {
      const auto frame = expect<reply::Delivery>(connection, *reply);
      after = frame.seq;
      if (frame.seq > last || frame.message.key != wanted) continue;
      if ((frame.flags.value & reply::Delivery::kOutOfForce) != 0) {
        unseen = frame.seq;
      } else if ((frame.flags.value & reply::Delivery::kState) != 0) {
        visit({to_delivery(frame), frame.blob.value});
        if (wants_next_record) break;
      }
    }
  }
  return unseen;
}

// The same backwards, in growing windows until `is_enough`, since the log may have gigabytes.
Seq search_log(const VersionedKey& key, Seq after, Seq last,
               const std::function<void(Unopened)>& visit, const std::function<bool()>& is_enough) {
  const reply::Streams description = describe_topics(key.socket, {key.topic});
  for (const StreamDescription& stream : description.streams) {
    if (stream.source == key.source) last = std::min(last, stream.delivered);
  }
  // Other owners have come between the values of its earlier terms and the present ones.
  if (const TopicOwner* owner = description.owner_of(key.topic))
    after = std::max(after, owner->copied_after);
  Seq unseen;
  for (uint64_t window = kFirstWindowSeqs; after < last && !is_enough(); window *= 8) {
    const Seq first(last.value - std::min(window, last.value - after.value));
    unseen = std::max(unseen, read_log(key, first, last, visit));
    last = first;
  }
  return unseen;
}

VersionedKey open_key(const std::string& socket, const std::string& topic, const std::string& key,
                      std::optional<uint32_t> source) {
  if (source) return {socket, topic, key, Source(*source)};
  const reply::Streams description = describe_topics(socket, {topic});
  if (const TopicOwner* owner = description.owner_of(topic)) {
    if (!owner->obstacle.empty()) throw Error(owner->obstacle);
    return {socket, topic, key, owner->source};
  }
  std::vector<Source> keepers, found;
  for (const StreamDescription& stream : description.streams) {
    if (stream.roles.at(0).kind != TopicRole::kState) continue;
    keepers.push_back(stream.source);
    const VersionedKey its(socket, topic, key, stream.source);
    if (its.stat().seq > Seq() || its.read_record().seq > Seq()) found.push_back(stream.source);
  }
  if (keepers.size() == 1) found = keepers;  // its log may have a key that has been deleted
  if (keepers.empty())
    throw Error("this node knows of no controller that keeps that topic as state");
  if (found.empty()) {
    get_in_file(socket, topic, key);  // This throws the reason if the key may yet have a value.
    throw Error(
        "this node has no value of that key, and no rollout of it; if it was deleted, name its "
        "source");
  }
  if (found.size() > 1) throw Error("several controllers have published that key; name a source");
  return {socket, topic, key, found.front()};
}

Version to_version(const Revision& revision) {
  return {.seq = revision.seq.value,
          .status = static_cast<Version::Status>(revision.status),
          .unix_ms = revision.unix_ms,
          .bytes = revision.bytes,
          .is_available = bool(revision.copy),
          .note = revision.note};
}

void note_origin(Version& version, const Delivery& message) {
  version.uid = message.uid;
  version.published_unix_ms = message.published_unix_ms;
  if (message.published_unix_ms != 0) version.unix_ms = message.published_unix_ms;
}

// A record is only its publisher's word, so who has rolled a value out is told by the copy's own
// origin. The copy of a value that no rollout has sent was saved by somebody else.
void note_origin_of_copy(Version& version, const VersionedKey& key, rollout::Copy copy) try {
  if (version.published_unix_ms != 0 || version.status == Version::kPublished) return;
  if (const std::optional<Unopened> saved = key.look_up_copy(copy))
    note_origin(version, saved->value);
} catch (const Error&) {
  // The node withholds that copy, and the rest of the history still holds.
  version.uid.reset();
}

// A withdrawn value has no copy any more. But its rollout went on to write a record that names it.
void note_origin_of_trial(Version& version, const VersionedKey& key) {
  const Seq copy(version.seq);
  const auto note = [&](const Unopened& next) {
    const std::optional<Record> record = Record::decode(next.value.message.data);
    if (record && record->candidate.seq == copy) note_origin(version, next.value);
  };
  if (copy < kEnd - kFirstWindowSeqs)
    read_log(key, copy, copy + kFirstWindowSeqs, note, /*wants_next_record=*/true);
}

}  // namespace

std::optional<Delivery> find_previous_version(const VersionedKey& key) {
  const Seq current = key.stat().seq;
  const Record record = key.read_record().record;
  // Only the record or an unbroken log can show that no other value has come in between.
  if (const auto [before, after] = record.last_replacement(); after == current && before > Seq()) {
    if (std::optional<Delivery> replaced = find_version(key, before)) return replaced;
  }
  Revision saved;
  for (const Revision& each : record.revisions) {
    if (each.copy && each.seq != current) saved = each;
  }
  std::optional<Unopened> logged;
  const auto take_newer = [&](Unopened each) {
    if (!logged || logged->value.seq < each.value.seq) logged = std::move(each);
  };
  const Seq unseen = search_log(key, saved.seq, current > Seq() ? current - 1 : kEnd, take_newer,
                                [&] { return logged.has_value(); });
  const Seq found = logged ? Seq(logged->value.seq) : saved.seq;
  if (found == Seq()) return std::nullopt;

  // A takeover lists an earlier owner's saved values under the seqs of their copies.
  const bool is_of_earlier_owner = !logged && saved.seq == saved.copy.seq;
  if (unseen > found || is_of_earlier_owner) {
    throw Error("the newest earlier value that is left is seq " + std::to_string(found.value) +
                ", but the key may have had others since; name that seq to restore it");
  }
  if (logged) return key.open(std::move(*logged));
  std::optional<Delivery> copy = key.read_copy(saved.copy);
  if (copy) copy->seq = saved.seq.value;
  return copy;
}

std::vector<Version> history(const std::string& socket, const std::string& topic,
                             const std::string& key, std::optional<uint32_t> source) {
  VersionedKey stored = open_key(socket, topic, key, source);
  stored.reads_history = true;
  Record record = stored.read_record().record;
  const std::optional<Unopened> current = stored.look_up();
  if (record.trial.is_open() && current && current->value.message.id == record.trial.keep_id())
    record.close(Seq(current->value.seq), "");

  std::map<uint64_t, Version, std::greater<>> versions;
  for (const Revision& each : record.revisions) versions[each.seq.value] = to_version(each);
  if (record.trial.is_open() && record.trial.value)
    (versions[record.candidate.seq.value] = to_version(record.candidate)).status =
        Version::kOnTrial;
  size_t logged = 0;
  const auto add = [&](const Unopened& found) {
    const Delivery& value = found.value;
    Version& version = versions[value.seq];
    version.seq = value.seq;
    version.bytes = found.size();
    if (value.message.id.starts_with(rollout::Trial::kKeepIdPrefix))
      version.status = Version::kKept;
    version.is_available = true;
    note_origin(version, value);
    if (version.unix_ms == 0) version.unix_ms = value.durable_unix_ns / 1'000'000;
    if (!record.find(Seq(value.seq)) && ++logged > Record::kMaxRevisions) {
      const auto oldest = std::find_if(versions.rbegin(), versions.rend(),
                                       [&](auto& each) { return !record.find(Seq(each.first)); });
      versions.erase(oldest->first);
    }
  };
  search_log(stored, Seq(), current ? Seq(current->value.seq) : kEnd, add,
             [&] { return logged >= Record::kMaxRevisions; });
  if (current) {
    if (!versions[current->value.seq].is_available) add(*current);
    note_origin(versions[current->value.seq], current->value);
    versions[current->value.seq].is_current = true;
  }
  for (const Revision& each : record.revisions) {
    Version& version = versions[each.seq.value];
    note_origin_of_copy(version, stored, each.copy);
    if (version.status == Version::kWithdrawn) note_origin_of_trial(version, stored);
  }
  if (record.trial.is_open() && record.trial.value)
    note_origin_of_copy(versions[record.candidate.seq.value], stored, record.trial.value);
  std::vector<Version> list;
  for (auto& [seq, version] : versions) list.push_back(std::move(version));
  return list;
}

bool may_have_been_published(const VersionedKey& key, Seq after, const rollout::Trial& trial) {
  bool is_found = false;
  const Seq unseen = read_log(key, after, kEnd, [&](const Unopened& each) {
    is_found |= each.value.message.id != trial.keep_id();
  });
  return is_found || unseen > Seq();
}

std::optional<Delivery> find_version(const VersionedKey& key, Seq seq,
                                     std::chrono::milliseconds patience) {
  const Record record = key.read_record().record;
  if (const Revision* saved = record.find(seq)) {
    if (std::optional<Delivery> copy = key.read_copy(saved->copy, patience)) {
      copy->seq = seq.value;
      return copy;
    }
  }
  std::optional<Unopened> found = key.look_up();
  if (seq > Seq() && (!found || found->value.seq != seq.value)) {
    search_log(
        key, seq - 1, seq, [&](Unopened each) { found = std::move(each); }, [] { return false; });
  }
  if (!found || found->value.seq != seq.value) return std::nullopt;
  return key.open(std::move(*found), patience);
}

Message get_version(const std::string& socket, const std::string& topic, const std::string& key,
                    uint64_t seq, std::optional<uint32_t> source) {
  VersionedKey stored = open_key(socket, topic, key, source);
  stored.reads_history = true;
  if (auto found = find_version(stored, Seq(seq))) return std::move(found->message);
  throw Error("seq " + std::to_string(seq) +
              " is no value of that key that can still be had; see `toruscast history`");
}

}  // namespace toruscast::client

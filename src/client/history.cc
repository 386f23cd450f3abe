// A key's earlier values: those that rollouts have saved, and those that the log still has.
#include "client/connection.h"
#include "client/state_keys.h"
#include "client/versioned_key.h"

namespace toruscast::client {
namespace {

using rollout::Record;
using rollout::Revision;

constexpr auto kReadTimeout = 30s;
constexpr uint64_t kFirstWindowSeqs = 4096;
constexpr Seq kEnd{UINT64_MAX};

// Calls `visit` for each value of the key that the log has after seq `after`, and up to `last`.
void read_log(const VersionedKey& key, Seq after, Seq last,
              const std::function<void(Delivery)>& visit) {
  using enum request::Subscribe::Option;
  request::Subscribe request{.topics = {key.topic}, .options = {kAttributes | kProgress}};
  for (const StreamDescription& stream : describe_topics(key.socket, {key.topic}).streams) {
    request.after.emplace_back(stream.source, stream.source == key.source ? after : kEnd);
    if (stream.source == key.source) last = std::min(last, stream.delivered);
  }
  Connection connection(key.socket);
  expect<reply::Following>(connection, connection.ask(request::Follow{request}, kReadTimeout));
  while (after < last) {
    const std::optional<Reply> reply = connection.read(deadline_after(kReadTimeout));
    if (!reply) connection.give_up("the node does not read its log; see its status");
    if (const auto* progress = std::get_if<reply::Progress>(&*reply)) {
      if (progress->source == key.source) after = progress->seq;
    } else if (const auto* gap = std::get_if<reply::Gap>(&*reply)) {
      if (gap->source == key.source) after = gap->last;
    } else {
      const auto frame = expect<reply::Delivery>(connection, *reply);
      after = frame.seq;
      if (frame.seq <= last && frame.message.key == key.key &&
          (frame.flags.value & reply::Delivery::kState) != 0)
        visit(to_delivery(frame));
    }
  }
}

// The same backwards, in growing windows until `is_enough`, since the log may have gigabytes.
void search_log(const VersionedKey& key, Seq after, Seq last,
                const std::function<void(Delivery)>& visit,
                const std::function<bool()>& is_enough) {
  for (uint64_t window = kFirstWindowSeqs; after < last && !is_enough(); window *= 8) {
    const Seq first(last.value - std::min(window, last.value - after.value));
    read_log(key, first, last, visit);
    last = first;
  }
}

VersionedKey open_key(const std::string& socket, const std::string& topic, const std::string& key,
                      std::optional<uint32_t> source) {
  if (source) return {socket, topic, key, Source(*source)};
  std::vector<Source> found;
  bool is_state = false;
  for (const StreamDescription& stream : describe_topics(socket, {topic}).streams) {
    if (stream.roles.at(0).kind != TopicRole::kState) continue;
    is_state = true;
    const VersionedKey its(socket, topic, key, stream.source);
    if (its.stat().seq > Seq() || its.read_record().seq > Seq()) found.push_back(stream.source);
  }
  if (!is_state) throw Error("this node knows of no controller that keeps that topic as state");
  if (found.empty()) throw Error("this node has no value of that key, and no rollout of it");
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

}  // namespace

std::optional<Delivery> find_previous_version(const VersionedKey& key) {
  const Seq current = key.stat().seq;
  Revision saved;
  for (const Revision& each : key.read_record().record.revisions) {
    if (each.copy && each.seq != current) saved = each;
  }
  std::optional<Delivery> found;
  const auto take_newer = [&](Delivery value) {
    if (!found || found->seq < value.seq) found = std::move(value);
  };
  if (current > Seq())
    search_log(key, saved.seq, current - 1, take_newer, [&] { return found.has_value(); });
  if (!found && (found = key.read_copy(saved.copy))) found->seq = saved.seq.value;
  return found;
}

std::vector<Version> history(const std::string& socket, const std::string& topic,
                             const std::string& key, std::optional<uint32_t> source) {
  const VersionedKey stored = open_key(socket, topic, key, source);
  Record record = stored.read_record().record;
  const std::optional<Delivery> current = stored.read_value();
  if (record.trial.is_open() && current && current->message.id == record.trial.keep_id())
    record.close(Seq(current->seq), "");

  std::map<uint64_t, Version, std::greater<>> versions;
  for (const Revision& each : record.revisions) versions[each.seq.value] = to_version(each);
  if (record.trial.is_open() && record.trial.value)
    (versions[record.candidate.seq.value] = to_version(record.candidate)).status =
        Version::kOnTrial;
  size_t logged = 0;
  const auto add = [&](const Delivery& value) {
    Version& version = versions[value.seq];
    version.seq = value.seq;
    version.bytes = size_of(value.message);
    version.is_available = true;
    if (version.unix_ms == 0) version.unix_ms = value.durable_unix_ns / 1'000'000;
    if (!record.find(Seq(value.seq)) && ++logged > Record::kMaxRevisions) {
      const auto oldest = std::find_if(versions.rbegin(), versions.rend(),
                                       [&](auto& each) { return !record.find(Seq(each.first)); });
      versions.erase(oldest->first);
    }
  };
  if (current) {
    search_log(stored, Seq(), Seq(current->seq), add,
               [&] { return logged >= Record::kMaxRevisions; });
    if (!versions.contains(current->seq) || !versions[current->seq].is_available) add(*current);
    versions[current->seq].is_current = true;
  }
  std::vector<Version> list;
  for (auto& [seq, version] : versions) list.push_back(std::move(version));
  return list;
}

Message get_version(const std::string& socket, const std::string& topic, const std::string& key,
                    uint64_t seq, std::optional<uint32_t> source) {
  const VersionedKey stored = open_key(socket, topic, key, source);
  const Record record = stored.read_record().record;
  std::optional<Delivery> found;
  if (const Revision* saved = record.find(Seq(seq))) found = stored.read_copy(saved->copy);
  if (found) return std::move(found->message);
  if (stored.stat().seq == Seq(seq)) found = stored.read_value();
  if (seq > 0 && (!found || found->seq != seq))
    read_log(stored, Seq(seq - 1), Seq(seq), [&](Delivery value) { found = std::move(value); });
  if (found && found->seq == seq) return std::move(found->message);
  throw Error("seq " + std::to_string(seq) +
              " is no value of that key that can still be had; see `toruscast history`");
}

}  // namespace toruscast::client

// The requests that are only for `toruscast apply` and rollouts. See
// docs/reference/client-protocol.md.
#pragma once

#include "client/connection.h"
#include "toruscast/client.h"
#include "wire/client_frames.h"

namespace toruscast::client {

Delivery to_delivery(const reply::Delivery& frame);
// "[0-3,7]"
std::string to_hostlist(const std::vector<NodeId>& nodes);

// These throw Error if the node cannot be reached, or cannot be sure of the answer.

reply::Streams describe_topics(const std::string& socket, const std::vector<std::string>& topics);
reply::CursorRegistered register_cursor(const std::string& socket,
                                        const request::RegisterCursor& request);

struct KeyChanges {
  // By rising seq. A key that changes during the call may be listed twice.
  std::vector<std::pair<Seq, Digest>> keys;
  Seq forgotten;  // Up to this seq, keys may have gone whose deletions are not listed.
  Seq last;       // The next listing begins after this seq.
};

// The seq and slot of every key whose newest message, a value or a deletion, is after `after`.
KeyChanges list_keys(const std::string& socket, const std::string& topic, Source source, Seq after,
                     const KeyFilter& only = {});
// The same for several sources, each after its own seq. A busy daemon answers only once in a turn,
// so they are all asked at once. A source has an error if it was refused, and nothing if it must be
// asked by itself. This throws nothing.
std::vector<std::optional<Result<KeyChanges>>> try_list_keys(
    const std::string& socket, const std::string& topic,
    std::span<const std::pair<Source, Seq>> sources, const KeyFilter& only);
// The slot of every key that the source's table has, even if its value is withheld.
std::vector<Digest> list_rows(const std::string& socket, const std::string& topic, Source source);
struct SlotAnswer {
  std::optional<Delivery> value{};
  bool is_reserved = false;   // Otherwise a listed key that has no value is being withheld.
  bool has_no_rival = false;  // Otherwise another source may have the key too.
};
// Asks for a key's value or its deletion. A deletion that the node can only infer from `held` has
// neither a seq nor a key. If an attacker may have made it, it is marked as withheld, unless the
// key has `outlasted` that fence.
struct SlotQuestion {
  std::string topic;
  Source source;
  Digest slot;
  HeldValue held{};
  std::optional<Index> outlasted{};  // Without it, such a deletion is not given.

  bool operator==(const SlotQuestion&) const = default;
};
// The node works on the questions of several connections side by side.
Connection send_question(const std::string& socket, const SlotQuestion& question);
// See Connection::await_reply() for `meanwhile`.
SlotAnswer await_slot(const std::string& socket, Connection connection,
                      const std::function<void()>& meanwhile = {});
inline SlotAnswer get_slot(const std::string& socket, const SlotQuestion& question) {
  return await_slot(socket, send_question(socket, question));
}
// Nothing while the node has yet to fetch that entry.
std::optional<reply::FoundEntry> find_entry(const std::string& socket,
                                            const request::FindEntry& request);

}  // namespace toruscast::client

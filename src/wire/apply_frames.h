// The requests and replies that `toruscast apply` has to itself. See
// docs/reference/client-protocol.md.
#pragma once

#include <tuple>
#include <vector>

#include "wire/entry.h"
#include "wire/standby_requests.h"

namespace toruscast {

// What a source's new messages on one topic are, as of the newest entry that a node has.
struct TopicRole {
  enum Kind : uint8_t {
    kNone,     // the source has never had the right to publish it
    kOrdered,  // orders
    kState,    // values of keys
    kRetired,  // it has given the topic up, but its stream may hold older orders
  };
  uint8_t kind = kNone;
  // For kState, the first entry that counts. Earlier entries may hold orders.
  Index kept_from;
  // For kRetired, no message after this seq has the topic.
  Seq last_seq;
  ManifestVersion retired_in;  // tells one retirement from the next. It is 0 if no version did it.
  // If the source has dropped the topic's state, the last seq that may have been state.
  Seq state_until;
  // If the node withholds some of the source's keys after a revocation, the reason.
  std::string withheld;

  auto fields() { return std::tie(kind, kept_from, last_seq, retired_in, state_until, withheld); }
};

struct StreamDescription {
  Source source;
  bool is_configured = false;  // otherwise only the log knows it, and it gets no new messages
  bool is_ready = false;
  Seq delivered;
  EntryId newest;
  Seq newest_seq;         // the last that `newest` has. It is below `delivered` right after a skip.
  Seq earlier_epoch_end;  // the last seq before the latest renumbering
  std::vector<TopicRole> roles;  // in the order of the request's topics

  auto fields() {
    return std::tie(source, is_configured, is_ready, delivered, newest.index, newest.digest,
                    newest_seq, earlier_epoch_end, roles);
  }
};

// A source's values up to `last_seq` went with their topic or in a revocation, before the source
// joined the topic's standbys. Nobody has deleted them, and no owner has inherited them.
struct DroppedValues {
  std::string topic;
  Source source;
  Seq last_seq;  // an upper bound

  bool operator==(const DroppedValues&) const = default;
  auto fields() { return std::tie(topic, source, last_seq); }
};

// The values that a revocation withholds, or is bound to once it has its fence.
struct WithheldValues {
  Source source;
  Seq after;
  Seq last_seq;
  // Otherwise `last_seq` is only an upper bound, and the range may take in a successor's values.
  bool is_exact = false;

  bool operator==(const WithheldValues&) const = default;
  auto fields() { return std::tie(source, after, last_seq, is_exact); }
};

namespace request {

// Answered by Streams.
struct DescribeTopics {
  static constexpr uint8_t kType = 15;
  std::vector<std::string_view> topics;
  Extension<1, bool> wants_owners{};
  auto fields() { return std::tie(topics, wants_owners); }
};
// Tells the node that a cursor with this name is in use. Answered by CursorRegistered.
struct RegisterCursor {
  static constexpr uint8_t kType = 16;
  Digest name{};
  Digest secret{};            // zeros if it has none yet
  uint64_t version = 0;       // as it is on disk
  uint64_t generation = 0;    // likewise. Each new cursor of a name has a higher one.
  bool is_witnessed = false;  // as an earlier reply has said, in this epoch
  bool is_trusted = false;    // the witnesses are to store the version, and are not only asked
  bool is_last = false;       // the client is about to exit, and the host may be shutting down
  // What earlier replies have called this cursor, before it changed its name or its user. Each has
  // the version that is to be stored under it. A question is also answered for the last of them.
  static constexpr size_t kMaxKnownAs = 5;
  Extension<1, std::vector<std::pair<Digest, uint64_t>>> known_as{};
  auto fields() {
    return std::tie(name, secret, version, generation, is_witnessed, is_trusted, is_last, known_as);
  }
};

}  // namespace request

namespace reply {

struct Streams {
  static constexpr uint8_t kType = 15;
  std::vector<StreamDescription> streams;
  std::vector<std::string> configured_topics;  // of all controllers, to suggest in place of a typo
  Extension<1, std::vector<TopicOwner>> owners{};      // of the request's topics that have standbys
  Extension<2, std::vector<DroppedValues>> dropped{};  // of the same topics
  Extension<3, std::vector<std::pair<Source, Index>>>
      fences{};  // the latest of each revoked source
  Extension<4, std::vector<WithheldValues>> withheld{};
  using TopicsOfSources = std::vector<std::pair<std::string, Source>>;
  // The standbys that have never owned their topic, and so have published none of its values.
  Extension<5, TopicsOfSources> never_owners{};
  // The topics that were state, and not ordered, when their source gave them up.
  Extension<6, TopicsOfSources> retired_as_state{};
  // As `withheld`, but after the good seq that the operator has named. The sentinels confirm only
  // the state at that seq, which orders do not need and a controller may not have.
  Extension<7, std::vector<WithheldValues>> withheld_orders{};
  // The streams that are not ready, although the node has all that is settled of them. So it is on
  // a controller that cannot publish.
  Extension<8, std::vector<Source>> complete{};

  // Null unless the topic has standbys.
  const TopicOwner* owner_of(std::string_view topic) const {
    const auto found = std::ranges::find(owners.value, topic, &TopicOwner::topic);
    return found == owners.value.end() ? nullptr : &*found;
  }
  auto fields() {
    return std::tie(streams, configured_topics, owners, dropped, fences, withheld, never_owners,
                    retired_as_state, withheld_orders, complete);
  }
};
struct CursorRegistered {
  static constexpr uint8_t kType = 16;
  // The node is sure that no cursor of that name has ever been in use on it.
  bool is_first_use = false;
  // The highest that this user's cursor of that name is known to have had.
  uint64_t version = 0;
  uint64_t generation = 0;  // of the newest of this user's cursors with that name
  enum Evidence : uint8_t {
    kAwaited,  // witnesses that have yet to speak may raise the version
    kComplete,
    kLost,  // too few sentinels still have the cursor's record
  };
  uint8_t evidence = kAwaited;
  bool is_witnessed = false;        // a quorum of the sentinels have its record on disk
  Extension<1, Digest> known_as{};  // to the witnesses, who go by its name and its user
  auto fields() {
    return std::tie(is_first_use, version, generation, evidence, is_witnessed, known_as);
  }
};
// A subscription has sent all that it is going to send of `source` up to `seq`. The entry is the
// node's newest, so its digest covers those messages and the one that may follow this reply.
struct Progress {
  static constexpr uint8_t kType = 17;
  Source source;
  Seq seq;
  EntryId newest;
  auto fields() { return std::tie(source, seq, newest.index, newest.digest); }
};

}  // namespace reply
}  // namespace toruscast

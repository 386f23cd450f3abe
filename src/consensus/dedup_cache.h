// Tells a controller whether a publish is a retry.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/limits.h"
#include "consensus/refusal.h"
#include "ports/id_history.h"

namespace toruscast {

struct KnownId {
  ShortDigest key;
  Seq seq;
  uint64_t content_hash;
};

// What the controller knows of one id. It stays up to date however many other ids follow.
struct PinnedId {
  ShortDigest key;
  std::optional<KnownId> first_try;
  Seq complete_after;  // without a first try, no message after this seq has the id
};

// Fails if a first try after `tried_after` may be among the ids that have been forgotten.
tl::expected<void, Refusal> check_ids_reach_back(Seq tried_after, Seq complete_after);

// An index of the latest publish ids: those of the IdHistory, and those that are admitted and not
// yet logged. It answers nothing until the history is complete, so an id that it does not find is
// not among the latest kRememberedPublishIds. Older ids are recognised by their fingerprints.
class DedupCache {
 public:
  static const size_t kMaxBytes;

  // `secret` is a random number that publishers do not know.
  DedupCache(const IdHistory& history, uint64_t secret, Seq earlier_epoch_end = {})
      : history_(history), secret_(secret), earlier_epoch_end_(earlier_epoch_end) {}

  // While this says so, the log lacks entries whose ids this disk has never had.
  std::function<bool()> is_fetching_history = [] { return false; };

  // Says why no publish with an id can be judged, if that is so.
  std::optional<std::string> obstacle() const;
  // The seq of the first try, or nothing if the id is new. An id that was used for other content
  // is refused. All entries of the controller's earlier runs must be in its log by now, and
  // `next_seq` is the seq that a new message would get.
  tl::expected<std::optional<Seq>, Refusal> find(const MessageView& message, Seq next_seq);
  // Adds the chain's next record, whose id find() has just called new.
  void remember(const IdRecord& record);
  // While the result lives, find() forgets nothing of this message's id. It is for a publish that
  // takes long to be admitted. Null if the message has no id, or if there is an obstacle().
  std::shared_ptr<const PinnedId> pin(const MessageView& message);

 private:
  // A record's number, modulo the size of the ring. Its arithmetic wraps just as the ring does.
  using Place = uint16_t;
  static_assert(kRememberedPublishIds == size_t{1} << 16);

  void load();
  KnownId known(uint64_t number) const;
  tl::expected<void, Refusal> check_older_ids(const ShortDigest& key, bool is_dated) const;
  uint16_t hash_of(const ShortDigest& key) const;
  std::optional<KnownId> look_up(const ShortDigest& key) const;
  std::shared_ptr<PinnedId> find_pinned(const ShortDigest& key) const;
  void link(uint64_t number, const ShortDigest& key);
  tl::expected<std::optional<Seq>, Refusal> judge_retry(const MessageView& message,
                                                        const KnownId& first) const;

  const IdHistory& history_;
  const uint64_t secret_;
  const Seq earlier_epoch_end_;
  bool loaded_ = false;
  uint64_t count_ = 0;            // the number of the newest record
  std::deque<KnownId> unlogged_;  // the newest records, and at least those that the history lacks
  std::set<ShortDigest> pushed_out_;  // the keys in unlogged_ that have left the index
  // Hash chains over a ring, as in zlib's match finder. Each chain runs from newer ids to older.
  // Nothing is unlinked: a link to a place that has been overwritten leads to a newer id, and so
  // ends the chain.
  std::vector<Place> older_;                     // by place: the next in its chain
  std::vector<Place> heads_;                     // by hash
  Seq complete_after_;                           // the id of every later message is here
  std::vector<std::weak_ptr<PinnedId>> pinned_;  // at most one lives for each client
};

}  // namespace toruscast

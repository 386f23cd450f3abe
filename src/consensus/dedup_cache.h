// Tells a controller whether a publish is a retry.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/limits.h"
#include "consensus/refusal.h"
#include "ports/id_history.h"

namespace toruscast {

// An index of the latest publish ids: those of the IdHistory, and those that are admitted and not
// yet logged. It answers nothing until the history is complete, so an id that it does not find is
// not among the latest kRememberedPublishIds.
class DedupCache {
 public:
  static const size_t kMaxBytes;

  // `secret` is a random number that publishers do not know.
  DedupCache(const IdHistory& history, uint64_t secret, Seq earlier_epoch_end = {})
      : history_(history), secret_(secret), earlier_epoch_end_(earlier_epoch_end) {}

  // Says why no publish with an id can be judged, if that is so.
  std::optional<std::string> obstacle() const;
  // The seq of the first try, or nothing if the id is new. An id that was used for other content
  // is refused. All entries of the controller's earlier runs must be in its log by now, and
  // `next_seq` is the seq that a new message would get.
  tl::expected<std::optional<Seq>, Refusal> find(const MessageView& message, Seq next_seq);
  // Adds the chain's next record, whose id find() has just called new.
  void remember(const IdRecord& record);

 private:
  // A record's number, modulo the size of the ring. Its arithmetic wraps just as the ring does.
  using Place = uint16_t;
  static_assert(kRememberedPublishIds == size_t{1} << 16);
  struct Known {
    ShortDigest key;
    Seq seq;
    uint64_t content_hash;
  };

  void load();
  Known known(uint64_t number) const;
  uint16_t hash_of(const ShortDigest& key) const;
  std::optional<Known> look_up(const ShortDigest& key) const;
  void link(uint64_t number, const ShortDigest& key);
  tl::expected<std::optional<Seq>, Refusal> judge_retry(const MessageView& message,
                                                        const Known& first) const;

  const IdHistory& history_;
  const uint64_t secret_;
  const Seq earlier_epoch_end_;
  bool loaded_ = false;
  uint64_t count_ = 0;          // the number of the newest record
  std::deque<Known> unlogged_;  // the newest records, and at least those that the history lacks
  // Hash chains over a ring, as in zlib's match finder. Each chain runs from newer ids to older.
  // Nothing is unlinked: a link to a place that has been overwritten leads to a newer id, and so
  // ends the chain.
  std::vector<Place> older_;  // by place: the next in its chain
  std::vector<Place> heads_;  // by hash
  Seq complete_after_;        // the id of every later message is here
};

}  // namespace toruscast

// Tells a controller whether a publish is a retry.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/limits.h"
#include "consensus/id_history.h"
#include "consensus/refusal.h"

namespace toruscast {

// Maps the latest publish ids to their seqs. It starts from the IdHistory and answers nothing until
// that is complete, so an id that it does not find is not among the latest kRememberedPublishIds.
class DedupCache {
 public:
  static const size_t kMaxBytes;

  // `secret` is a random number that publishers do not know.
  DedupCache(const IdHistory& history, uint64_t secret) : history_(history), secret_(secret) {}

  // Says why no publish with an id can be judged, if that is so.
  std::optional<std::string> obstacle() const;
  // The seq of the first try, or nothing if there was none. All entries of the controller's earlier
  // runs must be in its log by now, and `next_seq` is the seq that a new message would get.
  tl::expected<std::optional<Seq>, Refusal> find(const MessageView& message, Seq next_seq);
  void remember(const MessageView& message, Seq seq);

 private:
  // A place in the ring. Its arithmetic wraps just as the ring does.
  using Place = uint16_t;
  static_assert(kRememberedPublishIds == size_t{1} << 16);
  struct Known {
    ShortDigest key;
    Seq seq;
  };

  void load();
  uint16_t hash_of(const ShortDigest& key) const;
  std::optional<Seq> look_up(const ShortDigest& key) const;
  void insert(const ShortDigest& key, Seq seq);

  const IdHistory& history_;
  const uint64_t secret_;
  bool loaded_ = false;
  // Hash chains over a ring, as in zlib's match finder. Each chain runs from newer ids to older.
  // Nothing is unlinked: a link to a place that has been overwritten leads to a newer id, and so
  // ends the chain.
  std::vector<Known> ring_;
  std::vector<Place> older_;  // by place: the next in its chain
  std::vector<Place> heads_;  // by hash
  Place newest_ = UINT16_MAX;
  Seq complete_after_;  // the id of every later message is here
};

}  // namespace toruscast

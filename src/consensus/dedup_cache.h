// Tells a controller whether a publish is a retry.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <unordered_map>

#include "consensus/id_history.h"
#include "consensus/refusal.h"

namespace toruscast {

// Maps the latest publish ids to their seqs. It starts from the IdHistory and answers nothing until
// that is complete, so an id that it does not find is not among the latest kRememberedPublishIds.
class DedupCache {
 public:
  explicit DedupCache(const IdHistory& history) : history_(history) {}

  // Says why no publish with an id can be judged, if that is so.
  std::optional<std::string> obstacle() const;
  // The seq of the first try, or nothing if there was none. All entries of the controller's earlier
  // runs must be in its log by now, and `next_seq` is the seq that a new message would get.
  tl::expected<std::optional<Seq>, Refusal> find(const MessageView& message, Seq next_seq);
  void remember(const MessageView& message, Seq seq);

 private:
  struct KeyHash {
    size_t operator()(const ShortDigest& key) const noexcept;
  };

  void load();
  void insert(const ShortDigest& key, Seq seq);

  const IdHistory& history_;
  bool loaded_ = false;
  std::unordered_map<ShortDigest, Seq, KeyHash> seqs_;
  std::deque<ShortDigest> oldest_first_;
  Seq complete_after_;  // the id of every later message is here
};

}  // namespace toruscast

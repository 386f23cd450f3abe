#include "consensus/dedup_cache.h"

#include "base/limits.h"
#include "wire/codec.h"

namespace toruscast {

DedupCache::Key DedupCache::key_of(std::string_view id) {
  const Digest digest = sha256(as_bytes(id));
  Key key;
  Reader{digest}(key.first, key.second);
  return key;
}

std::optional<Seq> DedupCache::find(std::string_view id) const {
  if (id.empty()) return std::nullopt;
  const auto found = seqs_.find(key_of(id));
  return found == seqs_.end() ? std::nullopt : std::optional(found->second);
}

void DedupCache::remember(std::string_view id, Seq seq) {
  if (id.empty()) return;
  const Key key = key_of(id);
  if (!seqs_.emplace(key, seq).second) return;
  oldest_first_.push_back(key);
  if (oldest_first_.size() > kRememberedPublishIds) {
    seqs_.erase(oldest_first_.front());
    oldest_first_.pop_front();
  }
}

void DedupCache::remember(const Entry& entry) {
  Seq seq = entry.header().first_seq;
  for (const MessageView& message : entry.messages()) {
    remember(message.publish_id, seq);
    ++seq;
  }
}

}  // namespace toruscast

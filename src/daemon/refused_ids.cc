#include "daemon/refused_ids.h"

#include "wire/content_hash.h"

namespace toruscast {

void RefusedIds::note(Client client, const MessageView& message) {
  if (message.publish_id.empty()) return;
  refusals_.push_back(
      {hash_publish_id(message.topic, message.publish_id), hash_content(message), client});
  ++count_;
  if (refusals_.size() > kMaxRefusals) refusals_.pop_front();
}

bool RefusedIds::binds(Client client, const MessageView& message) const {
  if (refusals_.empty() || message.publish_id.empty()) return false;
  const auto bound = bound_.find(client);
  const uint64_t binding = count_ - (bound == bound_.end() ? reviewed_ : bound->second);
  const ShortDigest id = hash_publish_id(message.topic, message.publish_id);
  return std::ranges::any_of(
      refusals_ | std::views::reverse | std::views::take(binding), [&](const Refused& each) {
        return each.id == id && each.client != client && each.content_hash == hash_content(message);
      });
}

void RefusedIds::review(const std::vector<Client>& with_input, bool has_callers) {
  std::map<Client, uint64_t> bound;
  uint64_t oldest = has_callers ? reviewed_ : count_;
  for (const Client client : with_input) {
    const auto earlier = bound_.find(client);
    const uint64_t after = earlier == bound_.end() ? reviewed_ : earlier->second;
    if (after < count_) bound[client] = after;
    oldest = std::min(oldest, after);
  }
  bound_ = std::move(bound);
  if (!has_callers) reviewed_ = count_;
  while (refusals_.size() > count_ - oldest) refusals_.pop_front();
}

}  // namespace toruscast

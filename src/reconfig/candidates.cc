#include "reconfig/candidates.h"

#include "base/parse_number.h"
#include "manifest/encoding.h"
#include "reconfig/tuning.h"

namespace toruscast::reconfig {

Candidates::Account& Candidates::account_of(Source source) {
  const Account fresh{.refusals = RateLimit::per_second(kRefusalsPerS, kRefusalBurst)};
  return accounts_.try_emplace(source, fresh).first->second;
}

Time Candidates::published_since(const Digest& id) const {
  const auto found = published_since_.find(id);
  return found == published_since_.end() ? Time::min() : found->second;
}

Time Candidates::confirmed_since(const Digest& id) const {
  const auto found = confirmed_since_.find(id);
  return found == confirmed_since_.end() ? Time::min() : found->second;
}

void Candidates::note_logged(const Entry& entry) {
  if (!entry.has_topic([](std::string_view topic) { return topic == kManifestTopic; })) return;
  for (const StoredMessage& message : entry.messages()) {
    if (message.topic != kManifestTopic) continue;
    std::string_view key = message.key;
    const bool confirms = key.ends_with(kConfirmed);
    if (confirms) key.remove_suffix(kConfirmed.size());
    ManifestVersion parent;
    if (!parse_number(key, parent.value) || parent < parent_) continue;
    Message& place = unchecked_[entry.source()];
    if (parent == place.parent) continue;
    Bytes scratch;
    const ByteSpan data = decompress(message.data, scratch);
    place = {parent, Bytes(data.begin(), data.end()), account_of(entry.source()).fresh_as_of,
             confirms};
  }
}

void Candidates::add(ManifestChange change) {
  const Digest id = change.id();
  valid_.try_emplace(id, std::move(change));
}

void Candidates::begin_at(ManifestVersion parent) {
  std::erase_if(unchecked_, [&](const auto& each) { return each.second.parent < parent; });
  accounts_.clear();
  valid_.clear();
  parent_ = parent;
}

Time Candidates::review(const Manifest& parent, Time now) {
  std::erase_if(valid_, [&](const auto& each) {
    return each.second.version != parent.version + 1 || each.second.parent != parent.digest;
  });
  if (std::exchange(parent_, parent.version) != parent.version) {
    for (auto& [source, account] : accounts_) account.drafts = 0;
    published_since_.clear();
    confirmed_since_.clear();
  }
  Time wake = Time::max();
  std::erase_if(unchecked_, [&](const auto& each) {
    const auto& [source, message] = each;
    if (message.parent != parent.version) return message.parent < parent.version;
    Account& account = account_of(source);
    if (now < account.refusals.available_at()) {
      wake = std::min(wake, account.refusals.available_at());
      return false;
    }
    Result<ManifestChange> change = decode_change(message.data);
    const bool is_new =
        account.drafts < kDraftsPerController && change && !valid_.contains(change->id());
    // planted: a-sentinel-chooses-an-unsigned-change
    if (is_new && check_pushable(*change) && apply_change(parent, *change)) {
      ++account.drafts;
      add(*change);
    } else {
      account.refusals.spend(1, now);
    }
    if (change && valid_.contains(change->id())) {
      published_since_[change->id()] = message.published_since;
      if (message.confirms) confirmed_since_[change->id()] = message.published_since;
    }
    return true;
  });
  return wake;
}

}  // namespace toruscast::reconfig

#include "consensus/dedup_cache.h"

#include "base/limits.h"
#include "base/parse_number.h"
#include "wire/content_hash.h"

namespace toruscast {
namespace {

// An id of the form "after:SEQ:anything" states that the stream had reached SEQ before the first
// try. That is the only way to tell a fresh id from one that has been forgotten.
std::optional<Seq> lower_bound_of(std::string_view id) {
  constexpr std::string_view kPrefix = "after:";
  const size_t end = id.find(':', kPrefix.size());
  if (!id.starts_with(kPrefix) || end == std::string_view::npos) return std::nullopt;
  Seq seq;
  if (!parse_number(id.substr(kPrefix.size(), end - kPrefix.size()), seq.value))
    return std::nullopt;
  return seq;
}

}  // namespace

tl::expected<void, Refusal> check_ids_reach_back(Seq tried_after, Seq complete_after) {
  if (tried_after >= complete_after) return {};
  return tl::unexpected(
      Refusal{Refusal::kForgotten,
              fmt::format("the id dates from seq {}, and this controller remembers ids only after "
                          "seq {}, so it cannot tell whether this is a retry",
                          tried_after, complete_after)});
}

// A controller has at most a window of entries that are not in its log.
const size_t DedupCache::kMaxBytes =
    kRememberedPublishIds * 2 * sizeof(Place) +
    kWindowEntries * (kMaxEntryBytes / kLeastMessageBytes) * sizeof(KnownId);

std::optional<std::string> DedupCache::obstacle() const {
  if (loaded_ || !history_.missing()) return std::nullopt;
  return "this controller is fetching its latest publish ids from its neighbours, and takes no "
         "message with an id until it has them. If all its neighbours are ready and this lasts, "
         "the ids are lost, unless its neighbours from before a renumbering have them: see "
         "`toruscast forget-ids --help`";
}

tl::expected<std::optional<Seq>, Refusal> DedupCache::find(const MessageView& message,
                                                           Seq next_seq) {
  const auto refuse = [](Refusal::Kind kind, std::string reason) {
    return tl::unexpected(Refusal{kind, std::move(reason)});
  };
  const std::string_view id = message.publish_id;
  if (id.empty()) return std::nullopt;
  if (auto reason = obstacle()) return refuse(Refusal::kNotReady, std::move(*reason));
  if (!std::exchange(loaded_, true)) load();
  const ShortDigest key = hash_publish_id(message.topic, id);
  const auto pinned = find_pinned(key);
  if (const auto first = pinned ? pinned->first_try : look_up(key))
    return judge_retry(message, *first);

  const std::optional<Seq> bound = lower_bound_of(id);
  // This may be an old copy of the controller, whose replacement has sent the first try.
  if (bound && *bound >= next_seq) {
    return refuse(Refusal::kForgotten,
                  fmt::format("the id names seq {}, which this controller has not sent", *bound));
  }
  if (bound) TRY(check_ids_reach_back(*bound, pinned ? pinned->complete_after : complete_after_));
  TRY(check_older_ids(key, /*is_dated=*/bound.has_value()));
  return std::nullopt;
}

std::shared_ptr<const PinnedId> DedupCache::pin(const MessageView& message) {
  if (message.publish_id.empty() || obstacle()) return nullptr;
  if (!std::exchange(loaded_, true)) load();
  std::erase_if(pinned_, [](const auto& each) { return each.expired(); });
  const ShortDigest key = hash_publish_id(message.topic, message.publish_id);
  if (auto pinned = find_pinned(key)) return pinned;
  auto pinned = std::make_shared<PinnedId>(PinnedId{key, look_up(key), complete_after_});
  pinned_.push_back(pinned);
  return pinned;
}

std::shared_ptr<PinnedId> DedupCache::find_pinned(const ShortDigest& key) const {
  for (const auto& each : pinned_) {
    if (auto pinned = each.lock(); pinned && pinned->key == key) return pinned;
  }
  return nullptr;
}

tl::expected<std::optional<Seq>, Refusal> DedupCache::judge_retry(const MessageView& message,
                                                                  const KnownId& first) const {
  const auto refuse = [&](Refusal::Kind kind, std::string reason) {
    return tl::unexpected(Refusal{kind, std::move(reason), first.seq});
  };
  if (first.content_hash == 0) {
    return refuse(
        Refusal::kUnchecked,
        fmt::format("this id was used for seq {}, before ids were kept with their content, "
                    "and that message is gone. Nothing was sent. Unless this is a retry "
                    "of that very message, publish it with an id of its own",
                    first.seq));
  }
  if (has_content_hash(message, first.content_hash)) return first.seq;
  // Targets are node ids, so the same hosts are other bytes after a renumbering.
  if (!message.targets.empty() && first.seq <= earlier_epoch_end_) {
    return refuse(Refusal::kForgotten,
                  fmt::format("this id was used for seq {}, before the renumbering, so its targets "
                              "cannot be compared with these. Nothing was sent",
                              first.seq));
  }
  return refuse(Refusal::kInvalid, describe_reused_id(first.seq));
}

void DedupCache::remember(const IdRecord& record) {
  if (count_ >= kRememberedPublishIds)
    complete_after_ = known(count_ + 1 - kRememberedPublishIds).seq;
  const uint64_t unlogged = count_ - std::min(count_, history_.chain().count);
  for (; unlogged_.size() > unlogged; unlogged_.pop_front())
    pushed_out_.erase(unlogged_.front().key);
  unlogged_.push_back({record.id, record.seq, record.content_hash});
  if (unlogged_.size() > kRememberedPublishIds)
    pushed_out_.insert(unlogged_[unlogged_.size() - 1 - kRememberedPublishIds].key);
  if (const auto pinned = find_pinned(record.id)) pinned->first_try = unlogged_.back();
  link(++count_, record.id);
}

void DedupCache::load() {
  const uint64_t first = history_.first();
  complete_after_ = first > 1 ? history_.record(first).seq - 1 : history_.chain().begins_after;
  count_ = history_.chain().count;
  older_.resize(kRememberedPublishIds);
  heads_.resize(kRememberedPublishIds);
  for (uint64_t number = first; number <= count_; ++number) {
    // planted: restart-forgets-publish-ids
    link(number, history_.record(number).id);
  }
}

KnownId DedupCache::known(uint64_t number) const {
  if (const uint64_t age = count_ - number; age < unlogged_.size())
    return unlogged_[unlogged_.size() - 1 - age];
  const IdRecord record = history_.record(number);
  return {record.id, record.seq, record.content_hash};
}

// The history has fingerprints only of logged ids, and a window of tiny messages can push an id out
// of the index before that.
tl::expected<void, Refusal> DedupCache::check_older_ids(const ShortDigest& key,
                                                        bool is_dated) const {
  const auto refuse = [](Refusal::Kind kind, std::string reason, bool waits_for_disk = false) {
    return tl::unexpected(
        Refusal{.kind = kind, .reason = std::move(reason), .waits_for_disk = waits_for_disk});
  };
  IdLookup found = IdLookup::kUsed;
  if (!pushed_out_.contains(key) && !history_.fingerprints().contains(key)) {
    // A dated id has passed check_ids_reach_back(), so it is not among the old ones.
    if (is_dated) return {};
    found = history_.find_archived(key);
  }
  switch (found) {
    case IdLookup::kUsed:
      return refuse(Refusal::kForgotten,
                    "this id has been used, but so long ago that this controller no longer knows "
                    "for which message. Nothing was sent");
    case IdLookup::kDamaged:
      return refuse(Refusal::kForgotten,
                    "a file of this controller's old ids is damaged, so it cannot tell whether "
                    "this is a retry. Nothing was sent. Restart its daemon, which mends the file");
    case IdLookup::kBeingRead:
      return refuse(Refusal::kNotReady, "this controller waits for its disk to read its old ids",
                    /*waits_for_disk=*/true);
    case IdLookup::kUnused:
      break;
  }
  if (is_fetching_history() && history_.first() > 1) {
    return refuse(Refusal::kNotReady,
                  "this controller is fetching its older messages from its neighbours, and cannot "
                  "tell until then whether a plain id is a retry; see its status");
  }
  return {};
}

// Multiply-shift hashing. Without the secret, a publisher could choose ids that all share a chain.
uint16_t DedupCache::hash_of(const ShortDigest& key) const {
  return IdFingerprints::fingerprint_of(key) * (secret_ | 1) >> 48;
}

// A head that is out of date leads into some other chain, where the key is not found.
std::optional<KnownId> DedupCache::look_up(const ShortDigest& key) const {
  const auto age = [this](Place place) { return static_cast<Place>(count_ - place); };
  for (Place place = heads_[hash_of(key)]; age(place) < count_; place = older_[place]) {
    if (const KnownId candidate = known(count_ - age(place)); candidate.key == key)
      return candidate;
    if (age(older_[place]) <= age(place)) break;
  }
  return std::nullopt;
}

void DedupCache::link(uint64_t number, const ShortDigest& key) {
  const auto place = static_cast<Place>(number);
  older_[place] = std::exchange(heads_[hash_of(key)], place);
}

}  // namespace toruscast

#include "consensus/dedup_cache.h"

#include "base/limits.h"
#include "base/parse_number.h"
#include "wire/codec.h"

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

const size_t DedupCache::kMaxBytes = kRememberedPublishIds * (sizeof(Known) + 2 * sizeof(Place));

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
  if (const auto seq = look_up(hash_publish_id(message.topic, id))) return seq;

  const std::optional<Seq> bound = lower_bound_of(id);
  // This may be an old copy of the controller, whose replacement has sent the first try.
  if (bound && *bound >= next_seq) {
    return refuse(Refusal::kForgotten,
                  fmt::format("the id names seq {}, which this controller has not sent", *bound));
  }
  if (bound && *bound < complete_after_) {
    return refuse(Refusal::kForgotten,
                  fmt::format("the id dates from seq {}, and this controller remembers ids only "
                              "after seq {}, so it cannot tell whether this is a retry",
                              *bound, complete_after_));
  }
  return std::nullopt;
}

void DedupCache::remember(const MessageView& message, Seq seq) {
  if (!message.publish_id.empty()) insert(hash_publish_id(message.topic, message.publish_id), seq);
}

void DedupCache::load() {
  const uint64_t first = history_.first();
  complete_after_ = first > 1 ? history_.record(first).seq - 1 : history_.chain().begins_after;
  for (uint64_t number = first; number <= history_.chain().count; ++number) {
    const IdRecord record = history_.record(number);
    // planted: restart-forgets-publish-ids
    insert(record.id, record.seq);
  }
}

// Multiply-shift hashing. Without the secret, a publisher could choose ids that all share a chain.
uint16_t DedupCache::hash_of(const ShortDigest& key) const {
  uint64_t word;
  Reader{key}(word);
  return word * (secret_ | 1) >> 48;
}

// A head that is out of date leads into some other chain, where the key is not found.
std::optional<Seq> DedupCache::look_up(const ShortDigest& key) const {
  if (ring_.empty()) return std::nullopt;
  const auto age = [this](Place place) { return static_cast<Place>(newest_ - place); };
  for (Place place = heads_[hash_of(key)];; place = older_[place]) {
    if (ring_[place].key == key) return ring_[place].seq;
    if (age(older_[place]) <= age(place)) return std::nullopt;
  }
}

void DedupCache::insert(const ShortDigest& key, Seq seq) {
  if (look_up(key)) return;
  if (ring_.empty()) {
    ring_.reserve(kRememberedPublishIds);
    older_.reserve(kRememberedPublishIds);
    heads_.resize(kRememberedPublishIds);
  }
  if (++newest_ == ring_.size()) {
    ring_.emplace_back();
    older_.emplace_back();
  } else {
    complete_after_ = ring_[newest_].seq;
  }
  ring_[newest_] = {key, seq};
  older_[newest_] = std::exchange(heads_[hash_of(key)], newest_);
}

}  // namespace toruscast

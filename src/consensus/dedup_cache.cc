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

size_t DedupCache::KeyHash::operator()(const ShortDigest& key) const noexcept {
  size_t hash;
  Reader{key}(hash);
  return hash;
}

std::optional<std::string> DedupCache::obstacle() const {
  if (loaded_ || !history_.missing()) return std::nullopt;
  return "this controller is fetching its latest publish ids from its neighbours, and takes no "
         "message with an id until it has them. If all its neighbours are ready and this lasts, "
         "the ids are lost: see `toruscast forget-ids --help`";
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
  if (const auto found = seqs_.find(hash_publish_id(message.topic, id)); found != seqs_.end()) {
    return found->second;
  }

  const std::optional<Seq> bound = lower_bound_of(id);
  if (bound && *bound >= next_seq) {
    return refuse(Refusal::kInvalid,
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
    insert(record.id, record.seq);
  }
}

void DedupCache::insert(const ShortDigest& key, Seq seq) {
  if (!seqs_.emplace(key, seq).second) return;
  oldest_first_.push_back(key);
  if (oldest_first_.size() > kRememberedPublishIds) {
    complete_after_ = seqs_.extract(oldest_first_.front()).mapped();
    oldest_first_.pop_front();
  }
}

}  // namespace toruscast

#include "state/notary.h"

namespace toruscast::state {

bool Notary::resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) {
  if (draft_) return false;
  const EntryPtr& last = proposed.empty() ? decided : proposed.back();
  if (last) last_stamp_.assign(last->stamp().begin(), last->stamp().end());
  // Until the first entry after a gap is logged, the table is proven only for an older entry.
  const bool after_gap = !decided && last && proposed.front()->index() > Index(1);
  if (last && generation_of(last->header().incarnation) < generation_) {
    draft_.emplace(keeper_.max_keys());
  } else if (!after_gap && keeper_.table(source_).is_proven()) {
    draft_ = keeper_.table(source_);
    for (const EntryPtr& entry : proposed) draft_->apply(*entry);
  } else {
    return false;
  }

  Topics topics;
  for (const std::string& topic : topics_) {
    const auto kept = draft_->topics().find(topic);
    topics[topic] = kept != draft_->topics().end() ? kept->second
                    : last                         ? last->index() + 1
                                                   : Index(1);
  }
  const bool changed = topics != draft_->topics();
  draft_->keep_only(std::move(topics));
  return changed;
}

std::optional<Refusal> Notary::admit(const StoredMessage& message, Index index, Seq seq) {
  if (!draft_) {
    if (std::ranges::count(topics_, message.topic) == 0 &&
        !decode_stamp(last_stamp_).topics.contains(message.topic)) {
      return std::nullopt;
    }
    return Refusal{Refusal::kNotReady,
                   "this controller lacks part of its state, and is asking its neighbours"};
  }
  if (!draft_->topics().contains(message.topic)) return std::nullopt;
  if (draft_->rows().size() >= keeper_.max_keys() &&
      !draft_->rows().contains(slot_of(message.topic, message.key))) {
    return Refusal{
        Refusal::kInvalid,
        fmt::format("this controller already keeps {} keys, which is max_state_keys; publish "
                    "under one of them, or on another controller",
                    keeper_.max_keys())};
  }
  draft_->put({index, seq, message}, false);
  return std::nullopt;
}

Bytes Notary::stamp() const {
  return draft_ ? encode_stamp({draft_->topics(), draft_->fingerprint()}) : last_stamp_;
}

}  // namespace toruscast::state

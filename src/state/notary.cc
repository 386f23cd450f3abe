#include "state/notary.h"

#include "state/revocation.h"

namespace toruscast::state {
namespace {

Refusal lacks_state() {
  return {
      Refusal::kNotReady,
      "this controller lacks part of its state, and is asking its neighbours. If no node has it, "
      "see the runbook on ToruscastStateMissing"};
}

}  // namespace

bool Notary::resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) {
  if (draft_) return name_what_others_keep();
  const EntryPtr& last = proposed.empty() ? decided : proposed.back();
  if (last) last_stamp_.assign(last->stamp().begin(), last->stamp().end());
  // Until the first entry after a gap is logged, the table is proven only for an older entry.
  const bool after_gap = !decided && last && proposed.front()->index() > Index(1);
  const bool is_successor =
      last && generation_of(last->header().incarnation) < controller_.generation();
  const Seq last_seq = last ? last->header().last_seq() : Seq();
  const Stamp earlier = is_successor ? as_successor(decode_stamp(last_stamp_), last->header())
                                     : decode_stamp(last_stamp_);
  const bool begins_empty = is_successor && earlier.topics.empty();
  // Until it has fetched the table it repeats this stamp, and not the attacker's own.
  if (is_successor && !begins_empty) last_stamp_ = encode_stamp(earlier);
  Topics topics = earlier.topics;
  std::erase_if(topics, [this](const auto& each) {
    return (is_retired(each.first) || std::ranges::count(to_drop_, each.first) > 0) &&
           each.second <= std::max(drop_at_, Index(1));
  });

  const Table& table = keeper_.table(controller_.source);
  if (begins_empty || (topics.empty() && to_keep_.empty())) {
    draft_.emplace(keeper_.max_keys());
  } else if (!after_gap && table.is_proven()) {
    draft_ = table;
    for (const EntryPtr& entry : proposed) draft_->apply(*entry);
    // The tail may have more keys than a `max_state_keys` that has been lowered since.
    if (!draft_->is_proven()) {
      draft_.reset();
      return false;
    }
  } else {
    return false;
  }
  std::erase_if(topics, [this](const auto& each) {
    return std::ranges::count(to_keep_, each.first) == 0 &&
           draft_
               ->changed_after(each.first, controller_.retired_after(each.first).value_or(Seq()), 1)
               .empty();
  });
  // A topic is kept from entry 1 if no message came before, so that an absent key is certain. That
  // is not done if it has been dropped before, since the config of that time could drop it again.
  for (const std::string& topic : to_keep_) {
    const bool is_late = last_seq > Seq() || earlier.dropped.contains(topic);
    const Index since = is_late ? last->index() + 1 : Index(1);
    if (topics.size() < kMaxStateTopics) topics.emplace(topic, since);
  }
  dropped_ = dropped_after(earlier, topics, last_seq);
  unkept_ = kept_elsewhere_;
  unkept_.insert(earlier.unkept.begin(), earlier.unkept.end());
  std::erase_if(unkept_, [&](const std::string& topic) {
    return topics.contains(topic) || !controller_.may_publish(topic);
  });
  const bool changed = topics != earlier.topics || dropped_ != earlier.dropped;
  draft_->keep_only(std::move(topics));
  name_what_others_keep();
  return changed || unkept_ != earlier.unkept;
}

// Its config need not list the others' state topics, so their stamps count too. No name is taken
// back, so a false stamp costs at most one entry for each topic. True if a name is new.
bool Notary::name_what_others_keep() {
  const size_t before = unkept_.size();
  for (const auto& [source, table] : keeper_.tables()) {
    if (source == controller_.source) continue;
    for (const auto& [topic, since] : table.topics()) {
      if (controller_.may_publish(topic) && !draft_->topics().contains(topic))
        unkept_.insert(topic);
    }
  }
  return unkept_.size() > before;
}

// It must name the state that it does not keep, or `apply` would take the old values for orders. A
// false stamp can thus hide only messages from before the fence.
Stamp Notary::as_successor(Stamp revoked, const Header& last) const {
  const bool takes_over =
      good_state_until(controller_) > Seq() && !revoked.topics.empty() &&
      std::ranges::all_of(revoked.topics, [&](const auto& each) {
        return std::ranges::count(to_keep_, each.first) > 0 && each.second <= last.index;
      });
  for (const auto& [topic, since] : revoked.topics) revoked.dropped[topic] = last.last_seq();
  std::erase_if(revoked.dropped, [this](const auto& each) {
    return !controller_.may_publish(each.first) && !is_retired(each.first);
  });
  if (!takes_over)
    return {.dropped = std::move(revoked.dropped), .unkept = std::move(revoked.unkept)};
  revoked.dropped = dropped_after(revoked, revoked.topics, last.last_seq());
  return revoked;
}

bool Notary::is_retired(std::string_view topic) const {
  return std::ranges::count(controller_.retired_topics, topic, &RetiredTopic::topic) > 0;
}

// If the stamp has no room for them all, those that were dropped first are forgotten.
DroppedTopics Notary::dropped_after(const Stamp& earlier, const Topics& kept, Seq last_seq) const {
  DroppedTopics dropped = earlier.dropped;
  // Only until the first message does it name topics of which no message was state.
  std::erase_if(dropped,
                [&](const auto& each) { return last_seq > Seq() && each.second == Seq(); });
  for (const auto& [topic, since] : earlier.topics) dropped[topic] = last_seq;
  // Before the first message there is nothing to replay, but resume() must know of every drop.
  if (last_seq == Seq()) {
    for (const std::string& topic : to_drop_) dropped.try_emplace(topic);
    for (const RetiredTopic& retired : controller_.retired_topics)
      dropped.try_emplace(retired.topic);
  }
  for (const auto& [topic, since] : kept) dropped.erase(topic);
  for (auto& [topic, last] : dropped) {
    if (is_retired(topic)) last = kRetired;
    if (controller_.may_publish(topic)) last = std::min(last, last_seq);
  }
  if (last_seq > Seq())
    std::erase_if(dropped, [](const auto& each) { return each.second == Seq(); });
  while (dropped.size() + kept.size() > kMaxStateTopics) {
    dropped.erase(std::ranges::min_element(dropped, {}, &DroppedTopics::value_type::second));
  }
  return dropped;
}

std::optional<Refusal> Notary::admit(const StoredMessage& message, Index index, Seq seq) {
  if (!draft_) {
    // The stamp that it repeats would hide a message of a topic that has come out of retirement.
    const Stamp repeated = decode_stamp(last_stamp_);
    const auto dropped = repeated.dropped.find(message.topic);
    const bool was_retired = dropped != repeated.dropped.end() && dropped->second == kRetired;
    const bool is_unnamed =
        kept_elsewhere_.contains(message.topic) && !repeated.unkept.contains(message.topic);
    if (std::ranges::count(to_keep_, message.topic) == 0 &&
        !repeated.topics.contains(message.topic) && !was_retired && !is_unnamed) {
      return std::nullopt;
    }
    return lacks_state();
  }
  if (!draft_->topics().contains(message.topic)) {
    if (std::ranges::count(to_keep_, message.topic) == 0) return std::nullopt;
    return Refusal{
        Refusal::kInvalid,
        fmt::format("this controller already keeps {} other topics, which is the most; name one "
                    "of them in drop_state_topics",
                    kMaxStateTopics)};
  }
  if (!message.targets.empty()) {
    return Refusal{Refusal::kInvalid,
                   "every node keeps this topic as state, so its messages cannot have targets; "
                   "leave them out, or use an ordered topic"};
  }
  if (!message.change.is_deletion && draft_->rows().size() >= keeper_.max_keys() &&
      !draft_->rows().contains(slot_of(message.topic, message.key))) {
    return Refusal{Refusal::kInvalid, fmt::format("this controller already keeps {} keys, which is "
                                                  "max_state_keys; delete one, or publish "
                                                  "under one of them, or on another controller",
                                                  keeper_.max_keys())};
  }
  draft_->put({index, seq, message}, false);
  return std::nullopt;
}

std::optional<Refusal> Notary::check(std::string_view topic, const Transaction& transaction) const {
  const auto refuse = [](std::string reason) {
    return Refusal{Refusal::kInvalid, std::move(reason)};
  };
  if (!draft_) return lacks_state();
  if (!draft_->topics().contains(topic)) {
    return refuse(
        "this controller does not keep that topic as state, so it has no keys to change "
        "together or to delete; see its state_topics");
  }
  const Rows& rows = draft_->rows();
  for (const auto& [key, seq] : transaction.conditions) {
    const auto row = rows.find(slot_of(topic, key));
    const Seq found =
        row == rows.end() || is_withheld(controller_, row->second) ? Seq() : row->second.seq;
    if (found == seq) continue;
    return refuse(fmt::format("a condition does not hold: the key `{}` is at seq {}, and not {}",
                              key, found, seq));
  }
  size_t keys = rows.size();
  for (const Transaction::Operation& operation : transaction.operations) {
    if (rows.contains(slot_of(topic, operation.key))) --keys;
    if (!operation.is_deletion) ++keys;
  }
  if (keys <= keeper_.max_keys()) return std::nullopt;
  return refuse(
      fmt::format("this controller would keep {} keys, and its max_state_keys is {}; delete some",
                  keys, keeper_.max_keys()));
}

Bytes Notary::stamp() const {
  if (!draft_) return last_stamp_;
  if (draft_->topics().empty() && dropped_.empty() && unkept_.empty()) return {};
  return encode_stamp({draft_->topics(), draft_->fingerprint(), dropped_, unkept_});
}

}  // namespace toruscast::state

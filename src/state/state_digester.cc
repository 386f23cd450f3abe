#include "state/state_digester.h"

#include "base/fits.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"

namespace toruscast::state {
namespace {

Refusal lacks_state() {
  return {
      Refusal::kNotReady,
      "this controller lacks part of its state, and is asking its neighbours. If no node has it, "
      "see the runbook on ToruscastStateMissing"};
}

}  // namespace

bool StateDigester::resume(const EntryPtr& decided, const std::deque<EntryPtr>& proposed) {
  if (draft_) return false;
  awaits_trees_ = false;
  const EntryPtr& last = proposed.empty() ? decided : proposed.back();
  if (last) {
    const Header& header = last->header();
    repeated_ = decode_stamp(last->stamp());
    repeated_.approval_roots = roots_under(header.manifest, repeated_);
    // planted: a-restart-forgets-its-claims
    claims_ = last->term_claims();
    chosen_under_ = repeated_.chosen_under(header.manifest);
    // Until it has fetched the table it repeats this stamp, and not the attacker's own.
    if (generation_of(header.incarnation) < controller_.generation() ||
        is_revoked_stamp(controller_, chosen_under_)) {
      repeated_ = as_successor(std::move(repeated_), header);
    }
    if (header.index >= position_.next)
      position_ = {header.index + 1, header.last_seq(), header.manifest};
  }

  // Until the first entry after a gap is logged, the table is proven only for an older entry.
  const bool after_gap = !decided && last && proposed.front()->index() > Index(1);
  const Table& table = keeper_.table(controller_.source);
  if (still_kept(repeated_).empty()) {
    draft_.emplace(keeper_.max_keys());
  } else if (!after_gap && table.is_proven() && (!awaits_trees_ || has_repeated_trees())) {
    draft_ = table;
    for (const EntryPtr& entry : proposed) draft_->apply(*entry);
    if (!draft_->is_proven()) draft_.reset();
  }
  if (!draft_) return false;
  const bool has_changed = choose_topics(std::exchange(repeated_, {}));
  return std::exchange(awaits_trees_, false) || has_changed;
}

void StateDigester::adopt(const Header& next, ManifestVersion before) {
  position_ = {next.index, next.first_seq - 1, before};
  if (!draft_) return;
  draft_->set_max_keys(keeper_.max_keys());
  choose_topics({.topics = draft_->topics(), .dropped = dropped_, .approval_roots = roots_});
}

Topics StateDigester::still_kept(const Stamp& stamp) const {
  Topics topics = stamp.topics;
  std::erase_if(topics, [this](const auto& each) {
    return controller_.has_dropped_state(each.first, chosen_under_);
  });
  return topics;
}

// True if they differ from the earlier ones.
bool StateDigester::choose_topics(const Stamp& earlier) {
  const auto& [next, last_seq, last_version] = position_;
  Topics topics = still_kept(earlier);
  std::erase_if(topics, [&](const auto& each) {
    if (awaits_trees_) return !tree_in(earlier, each.first);
    return !should_keep(each.first) && !has_keys_to_keep(each.first);
  });
  // A topic is kept from entry 1 if no earlier message can have had it, so that an absent key is
  // certain.
  for (const std::string& topic : controller_.state_topics) {
    const bool is_late = last_seq > Seq() && (controller_.ever_had(topic, last_version) ||
                                              controller_.generation() > Generation());
    if (topics.size() < kMaxStateTopics) topics.emplace(topic, is_late ? next : Index(1));
  }
  chosen_under_ = controller_.terms_since;
  roots_ = roots_under(chosen_under_, {.topics = topics, .approval_roots = earlier.approval_roots});
  dropped_ = dropped_after(earlier, topics, last_seq);
  const bool has_changed = topics != earlier.topics || dropped_ != earlier.dropped;
  draft_->keep_only(std::move(topics));
  return has_changed;
}

// It must name the state that it does not keep, or `apply` would take the old values for orders. A
// false stamp can thus hide only messages from before the fence.
Stamp StateDigester::as_successor(Stamp revoked, const Header& last) {
  for (const auto& [topic, since] : revoked.topics) revoked.dropped[topic] = last.last_seq();
  std::erase_if(revoked.dropped,
                [&](const auto& each) { return !controller_.ever_had(each.first, last.manifest); });
  const bool has_seq = named_good_seq(controller_) > Seq();
  const auto has_tree = [&](const auto& each) { return tree_in(revoked, each.first).has_value(); };
  const bool wants_trees = !has_given_up_trees_ && std::ranges::any_of(revoked.topics, has_tree);
  if (!(has_seq || wants_trees) || has_false_stamp(controller_))
    return {.dropped = std::move(revoked.dropped)};
  awaits_trees_ = !has_seq;
  // A topic that is kept from a later entry has no rows, so the fingerprint is the same without it.
  std::erase_if(revoked.topics, [&](const auto& each) { return each.second > last.index; });
  revoked.dropped = dropped_after(revoked, revoked.topics, last.last_seq());
  return revoked;
}

bool StateDigester::keeps(std::string_view topic) const {
  return should_keep(topic) ||
         (draft_ ? *draft_ : keeper_.table(controller_.source)).topics().contains(topic);
}

bool StateDigester::should_keep(std::string_view topic) const {
  return std::ranges::count(controller_.state_topics, topic) > 0;
}

// An attacker may have stamped an ordered topic as state. All its rows then lie between the good
// seq and the fence, and do not make it stay so.
bool StateDigester::has_keys_to_keep(std::string_view unlisted_topic) const {
  const Seq after = controller_.retired_after(unlisted_topic).value_or(Seq());
  const auto oldest = draft_->changed_after(unlisted_topic, after, 1);
  if (controller_.right(unlisted_topic) == TopicRight::kFrozen) {
    // The first owner has no term record, and goes on answering that it has no keys.
    const auto group = settings_.standby_groups.find(unlisted_topic);
    return !oldest.empty() || (group != settings_.standby_groups.end() &&
                               group->second.first_owner == controller_.source);
  }
  if (oldest.empty()) return false;
  return oldest.front().first <= named_good_seq(controller_) ||
         first_in_force(controller_, *draft_, unlisted_topic, after);
}

// If the stamp has no room for them all, those that were dropped first are forgotten.
DroppedTopics StateDigester::dropped_after(const Stamp& earlier, const Topics& kept,
                                           Seq last_seq) const {
  DroppedTopics dropped = earlier.dropped;
  for (const auto& [topic, since] : earlier.topics) dropped[topic] = last_seq;
  for (const auto& [topic, since] : kept) dropped.erase(topic);
  for (auto& [topic, last] : dropped) {
    last = controller_.may_publish(topic) ? std::min(last, last_seq) : kRetired;
  }
  std::erase_if(dropped, [](const auto& each) { return each.second == Seq(); });
  const size_t approved = std::ranges::count_if(kept, [this](const auto& each) {
    return settings_.approved_topics.find(each.first, settings_.manifest) != nullptr;
  });
  while (!dropped.empty() && dropped.size() + kept.size() + approved > kMaxStateTopics) {
    dropped.erase(std::ranges::min_element(dropped, {}, &DroppedTopics::value_type::second));
  }
  return dropped;
}

std::optional<Refusal> StateDigester::admit(const StoredMessage& message, Index index, Seq seq) {
  if (!draft_) {
    // The stamp that it repeats would hide a message of a topic that has come out of retirement.
    const auto dropped = repeated_.dropped.find(message.topic);
    const bool was_retired = dropped != repeated_.dropped.end() && dropped->second == kRetired;
    if (!should_keep(message.topic) && !repeated_.topics.contains(message.topic) && !was_retired) {
      return std::nullopt;
    }
    return lacks_state();
  }
  if (!draft_->topics().contains(message.topic)) {
    if (!should_keep(message.topic)) return std::nullopt;
    return Refusal{Refusal::kInvalid,
                   fmt::format("this controller already keeps {} other topics, which is the most; "
                               "take one of them out of its `topics`",
                               kMaxStateTopics)};
  }
  if (!message.targets.empty()) {
    return Refusal{Refusal::kInvalid,
                   "every node keeps this topic as state, so its messages cannot have targets; "
                   "leave them out, or use an ordered topic"};
  }
  if (!message.after.empty()) {
    return Refusal{
        Refusal::kInvalid,
        "every node keeps this topic as state, and only an order can wait for a message"};
  }
  // check() has judged a transaction as a whole, so none is stopped after its first message.
  if (message.change.before == 0 && !message.change.is_deletion &&
      draft_->rows().size() >= key_limit_for(message) &&
      !draft_->rows().contains(slot_of(message.topic, message.key))) {
    return Refusal{Refusal::kInvalid, fmt::format("this controller already keeps {} keys, which is "
                                                  "max_state_keys; delete one, or publish "
                                                  "under one of them, or on another controller",
                                                  settings_.max_state_keys)};
  }
  draft_->put({index, seq, message}, false);
  if (message.key == kTermKey) note_claim(message);
  if (is_approval_key(message.key) && !message.change.is_deletion) {
    const ManifestVersion since = ApprovalMessage::decode(message)->record.tree;
    roots_[approval_tree_id(message.topic, since)] =
        draft_->approvals().tree(message.topic, since).root();
  }
  return std::nullopt;
}

// A takeover has been judged as a whole before its claim, and must not stop halfway at a limit that
// has been lowered.
size_t StateDigester::key_limit_for(const StoredMessage& message) const {
  const bool is_of_takeover =
      settings_.standby_groups.contains(message.topic) &&
      (message.key == kTermKey || being_taken_over_.contains(message.topic));
  return is_of_takeover ? keeper_.max_keys() : settings_.max_state_keys;
}

// See standby/term_record.h for the record's fields.
void StateDigester::note_claim(const StoredMessage& term_record) {
  // Before the topic has a standby, any of its publishers can use that key.
  const auto group = settings_.standby_groups.find(term_record.topic);
  if (group == settings_.standby_groups.end()) return;
  const auto member = group->second.members.find(controller_.source);
  if (member == group->second.members.end()) return;
  const size_t slot = member->second.claim_slot;

  TermClaim claim{controller_.generation()};
  Bytes scratch;
  Reader in(decompress(term_record.data, scratch));
  in(claim.version, claim.number);
  if (!in.ok() || slot >= kMaxTermClaims) return;
  claims_.resize(std::max(claims_.size(), slot + 1));
  claims_[slot] = std::max(claims_[slot], claim);

  Source source;
  uint8_t keys = 0;
  TermClaim held{claim.generation};
  in(source, keys, held.version, held.number);
  being_taken_over_.erase(group->first);
  if (held != claim) being_taken_over_.insert(group->first);
}

std::optional<Refusal> StateDigester::check(std::string_view topic,
                                            const Transaction& transaction) const {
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
    const bool has_none = row == rows.end() || is_withheld(controller_, row->second) ||
                          (!is_reserved_key(key) && lacks_approvals(topic, row->first));
    const Seq found = has_none ? Seq() : row->second.seq;
    if (found == seq) continue;
    return refuse(fmt::format("a condition does not hold: the key `{}` is at seq {}, and not {}",
                              key, found, seq));
  }
  size_t keys = rows.size();
  for (const Transaction::Operation& operation : transaction.operations) {
    if (rows.contains(slot_of(topic, operation.key))) --keys;
    if (!operation.is_deletion) ++keys;
  }
  if (fits(rows.size(), keys, settings_.max_state_keys)) return std::nullopt;
  return refuse(
      fmt::format("this controller would keep {} keys, and its max_state_keys is {}; delete some",
                  keys, settings_.max_state_keys));
}

Bytes StateDigester::stamp() const {
  if (!draft_) {
    Stamp stamp = repeated_;
    if (chosen_under_ < controller_.terms_since) stamp.repeated_from = chosen_under_;
    return encode_stamp(stamp, claims_);
  }
  if (draft_->topics().empty() && dropped_.empty() && claims_.empty()) return {};
  return encode_stamp({draft_->topics(), draft_->fingerprint(), dropped_, {}, roots_}, claims_);
}

}  // namespace toruscast::state

#include "state/state_digester.h"

#include "base/fits.h"
#include "broadcast/rank_marks.h"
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

// It leaves room for `repeated_from`, since any stamp may have to be repeated after a restart.
bool fits_in_entry(Stamp stamp, const TermClaims& claims) {
  stamp.repeated_from = kFirstManifest;
  return encode_stamp(stamp, claims).size() <= kMaxStampBytes;
}

void forget_first(DroppedTopics& dropped) {
  dropped.erase(std::ranges::min_element(dropped, {}, &DroppedTopics::value_type::second));
}

Refusal keeps_too_many_topics() {
  return {
      Refusal::kInvalid,
      fmt::format("this controller has no room for another topic. It keeps up to {}, also those "
                  "that it has handed to a standby, and one that needs approvals may count "
                  "twice. Drop one, or give this topic to another controller",
                  kMaxStateTopics)};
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
  chosen_under_ = controller_.terms_since;
  roots_ = roots_under(chosen_under_, {.topics = topics, .approval_roots = earlier.approval_roots});
  // A topic is kept from entry 1 if no earlier message can have had it, so that an absent key is
  // certain.
  for (const std::string& topic : controller_.state_topics) {
    const bool is_late = last_seq > Seq() && (controller_.ever_had(topic, last_version) ||
                                              controller_.generation() > Generation());
    Stamp wider{.topics = topics, .approval_roots = earlier.approval_roots};
    wider.topics.emplace(topic, is_late ? next : Index(1));
    wider.approval_roots = roots_under(chosen_under_, wider);
    if (wider.topics.size() > kMaxStateTopics || !fits_in_entry(wider, claims_)) continue;
    topics = std::move(wider.topics);
    roots_ = std::move(wider.approval_roots);
  }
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
  const std::optional<Digest> corrected = true_fingerprint(controller_);
  if (corrected && last.index == controller_.fence()) revoked.fingerprint = *corrected;
  const bool has_seq = named_good_seq(controller_) > Seq() && !has_false_stamp(controller_);
  const auto has_tree = [&](const auto& each) { return tree_in(revoked, each.first).has_value(); };
  const bool wants_trees = !has_given_up_trees_ && (corrected || !has_false_stamp(controller_)) &&
                           std::ranges::any_of(revoked.topics, has_tree);
  // An attacker may have filled its stamp, which then has no room to say that it is repeated.
  const bool can_repeat =
      fits_in_entry({.topics = revoked.topics, .approval_roots = revoked.approval_roots}, claims_);
  const bool keeps_table = (has_seq || wants_trees) && can_repeat;
  revoked.approval_roots = roots_of_successor(revoked, last.manifest, keeps_table);
  if (!keeps_table)
    return {.dropped = std::move(revoked.dropped), .approval_roots = revoked.approval_roots};
  awaits_trees_ = !has_seq;
  // A topic that is kept from a later entry has no rows, so the fingerprint is the same without it.
  std::erase_if(revoked.topics, [&](const auto& each) { return each.second > last.index; });
  revoked.dropped = dropped_after(revoked, revoked.topics, last.last_seq());
  if (!fits_in_entry(revoked, claims_)) revoked.dropped.clear();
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
  const size_t ranks =
      std::ranges::count_if(settings_.approved_topics.terms(), [this](const auto& term) {
        return term.covers(chosen_under_) && dropped_rank_in(roots_, term.policy.topic);
      });
  while (!dropped.empty() && dropped.size() + kept.size() + approved + ranks > kMaxStateTopics)
    forget_first(dropped);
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
    return keeps_too_many_topics();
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
  draft_->put({index, seq, message}, false);
  if (message.key == kTermKey) note_claim(message);
  if (is_approval_key(message.key) && !message.change.is_deletion) note_approval(message);
  return std::nullopt;
}

tl::expected<std::vector<MessageView>, Refusal> StateDigester::prepare(
    const MessageView& request, std::span<const MessageView> changes, PublishedBy by) {
  for (const MessageView& change : changes) {
    if (auto refusal = by == PublishedBy::kClient ? check_client_may_write(change) : std::nullopt)
      return tl::unexpected(std::move(*refusal));
  }
  auto approvals = approvals_for(request, changes, by);
  if (!approvals || !draft_ || !draft_->topics().contains(request.topic)) return approvals;
  std::optional<Refusal> refusal = check_room_in_table(*approvals, changes, by);
  if (!refusal && (!approvals->empty() || request.key == kTermKey))
    refusal = check_room_in_stamp(request.topic);
  if (refusal) return tl::unexpected(std::move(*refusal));
  return approvals;
}

// A client may also delete what is left of approvals or terms once the topic has neither.
std::optional<Refusal> StateDigester::check_client_may_write(const MessageView& change) const {
  const std::string_view key = change.key;
  if (!is_reserved_key(key) || is_record_key(key) || is_copy_key(key)) return std::nullopt;
  const bool is_in_use =
      key == kTermKey ? settings_.standby_groups.contains(change.topic)
                      : settings_.approved_topics.find(change.topic, settings_.manifest) != nullptr;
  if (change.change.is_deletion && !is_in_use) return std::nullopt;
  return Refusal{Refusal::kInvalid, "that key is reserved"};
}

// The table must have room after each message, and the approvals go ahead of any deletion. A
// takeover has been judged as a whole before its claim, and must not stop halfway at a limit that
// has been lowered.
std::optional<Refusal> StateDigester::check_room_in_table(std::span<const MessageView> approvals,
                                                          std::span<const MessageView> changes,
                                                          PublishedBy by) const {
  const size_t limit = by == PublishedBy::kTakeover ? keeper_.max_keys() : settings_.max_state_keys;
  const Rows& rows = draft_->rows();
  if (rows.size() + approvals.size() + changes.size() <= limit) return std::nullopt;
  size_t keys = rows.size();
  size_t most = keys;
  for (const MessageView& message : std::array{approvals, changes} | std::views::join) {
    if (rows.contains(slot_of(message.topic, message.key))) --keys;
    if (!message.change.is_deletion) ++keys;
    most = std::max(most, keys);
  }
  if (fits(rows.size(), most, limit)) return std::nullopt;
  return Refusal{
      Refusal::kInvalid,
      fmt::format("this controller would keep {} keys{}, and max_state_keys allows {} keys; "
                  "delete some, or raise that limit",
                  most, approvals.empty() ? "" : ", with one for each key's approvals",
                  settings_.max_state_keys)};
}

// The manifest's rule leaves out the topics that this controller has handed on, which stay in its
// stamp. The topic's root and claim are counted together, so that no takeover stops halfway.
std::optional<Refusal> StateDigester::check_room_in_stamp(std::string_view topic) const {
  Stamp stamp{.topics = draft_->topics(), .approval_roots = roots_};
  if (const auto* term = settings_.approved_topics.find(topic, settings_.manifest)) {
    stamp.approval_roots.try_emplace(
        approval_tree_id(topic, tree_since(*term, controller_, settings_.manifest)));
    if (term->is_at_fourth_level()) set_rank_marks(stamp.approval_roots, *term, {.of_tree = 1});
  }
  TermClaims claims = claims_;
  if (const auto slot = claim_slot(topic)) claims.resize(std::max(claims.size(), *slot + 1));
  const bool grows = stamp.approval_roots.size() > roots_.size() || claims.size() > claims_.size();
  if (!grows || fits_in_entry(std::move(stamp), claims)) return std::nullopt;
  return keeps_too_many_topics();
}

std::optional<size_t> StateDigester::claim_slot(std::string_view topic) const {
  const auto group = settings_.standby_groups.find(topic);
  if (group == settings_.standby_groups.end()) return std::nullopt;
  const auto member = group->second.members.find(controller_.source);
  if (member == group->second.members.end() || member->second.claim_slot >= kMaxTermClaims)
    return std::nullopt;
  return member->second.claim_slot;
}

// A term record begins with the term that it claims.
void StateDigester::note_claim(const StoredMessage& term_record) {
  const std::optional<size_t> slot = claim_slot(term_record.topic);
  TermClaim claim{controller_.generation()};
  Bytes scratch;
  Reader in(decompress(term_record.data, scratch));
  in(claim.version, claim.number);
  if (!in.ok() || !slot) return;
  claims_.resize(std::max(claims_.size(), *slot + 1));
  claims_[*slot] = std::max(claims_[*slot], claim);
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
  return std::nullopt;
}

Bytes StateDigester::stamp() const {
  if (!draft_) {
    Stamp stamp = repeated_;
    if (chosen_under_ < controller_.terms_since) stamp.repeated_from = chosen_under_;
    return encode_stamp(stamp, claims_);
  }
  if (draft_->topics().empty() && dropped_.empty() && claims_.empty() && roots_.empty()) return {};
  Stamp stamp{draft_->topics(), draft_->fingerprint(), dropped_, {}, roots_};
  // dropped_after() has left room for the roots, but beside very long names not for the rank marks.
  while (!roots_.empty() && !stamp.dropped.empty() && !fits_in_entry(stamp, claims_))
    forget_first(stamp.dropped);
  return encode_stamp(stamp, claims_);
}

}  // namespace toruscast::state

#include "standby/takeover.h"

#include "base/fits.h"
#include "standby/lineage.h"
#include "standby/vouched_keys.h"
#include "state/revocation.h"
#include "wire/reserved_keys.h"
#include "wire/transaction.h"

namespace toruscast::standby {
namespace {

// No event says when the disk has read a value, or when the controller's rate has room again.
constexpr Duration kLookAgainAfter = 2ms;
// Most other obstacles end with an event, which brings a step anyway.
constexpr Duration kRetryAfter = 50ms;
constexpr size_t kMostMissedRanges = 256;

auto refuse(Refusal::Kind kind, std::string reason) {
  return tl::unexpected(Refusal{kind, std::move(reason)});
}

size_t count_keys(const state::Table& table, std::string_view topic) {
  return table.changed_after(topic, Seq(), SIZE_MAX).size() -
         table.rows().count(state::slot_of(topic, kTermKey));
}

const std::optional<LoggedRecord>& donor_of(const Ownership& ownership, bool accepts_risk) {
  return accepts_risk && ownership.likely_holder ? ownership.likely_holder : ownership.holder;
}

}  // namespace

tl::expected<Seq, Refusal> Takeover::write(TermRecord record, bool accepts_risk) {
  record.accepts_risk = {accepts_risk};
  const Bytes data = record.encode();
  auto seq = parts_.node.publish_for_takeover(
      {.topic = topic_, .key = kTermKey, .data = data, .origin = asker_});
  if (!seq) return seq;
  parts_.node.mark_awaited();
  return written_ = *seq;
}

Result<Ownership> Takeover::current_ownership() {
  if (parts_.node.is_recovering()) return fail("this controller cannot publish; see its status");
  if (parts_.keeper.table(parts_.own).last_seq() < written_)
    return fail("this controller waits for its neighbours to take its entries; see its status");
  Result<Ownership> ownership = parts_.owners.ownership(topic_);
  if (ownership && !ownership->owner() && ownership->is_claimed_by(parts_.own))
    accepts_risk_ |= (*parts_.owners.record_of(topic_, parts_.own))->accepts_risk.value;
  return ownership;
}

tl::expected<Term, Refusal> Takeover::claim(bool accepts_risk, Origin asker) {
  const Result<Ownership> ownership = current_ownership();
  if (!ownership) return refuse(Refusal::kNotReady, ownership.error());
  const Term newest = ownership->newest;
  if (ownership->owner() && newest.source == parts_.own) return newest;

  const bool has_claimed = ownership->is_claimed_by(parts_.own);
  accepts_risk |= has_claimed && accepts_risk_;
  if (parts_.quorum.is_forced() && !accepts_risk) {
    return refuse(Refusal::kInvalid,
                  "the quorum is forced, so the owner may be acknowledging values that this "
                  "takeover would erase. Wait for a true quorum, or add --accept-risk");
  }
  // A claim stops the topic, so it is not made for a takeover that cannot end.
  if (const Result<> fences = check_fences(); !fences)
    return refuse(Refusal::kNotReady, fences.error());
  const Result<> is_possible = check_donor(*ownership, accepts_risk).and_then([&] {
    return check_room(donor_of(*ownership, accepts_risk));
  });
  if (!is_possible) return refuse(Refusal::kInvalid, is_possible.error());
  asker_ = asker;
  if (!has_claimed) return claim_above(*ownership, accepts_risk);
  accepts_risk_ = accepts_risk;
  return newest;
}

tl::expected<Term, Refusal> Takeover::claim_above(const Ownership& ownership, bool accepts_risk) {
  const StandbyGroup& group = parts_.settings.standby_groups.at(topic_);
  if (group.members.at(parts_.own).claim_slot >= kMaxTermClaims) {
    return refuse(Refusal::kInvalid,
                  fmt::format("this controller had {} other topics with standbys when it was given "
                              "this one, counting those that it has lost, and that is the most. "
                              "This one gets the place of any that is dropped",
                              kMaxTermClaims));
  }
  const Term& newest = ownership.newest;
  const ManifestVersion version = parts_.settings.manifest;
  // An owner's renewal may be held up, and must not then outrank a takeover that never saw it.
  const uint32_t step = ownership.owner() && newest.source == parts_.own ? 1 : 2;
  const Term term{version, (newest.version < version ? 0 : newest.number) + step, parts_.own};
  if (term < newest) {
    return refuse(Refusal::kNotReady,
                  fmt::format("source {} has claimed a term that this node's version of the "
                              "manifest cannot outrank; if that lasts, revoke it",
                              newest.source));
  }
  // The claim of a revoked controller's successor must not hide that its record was lost.
  const Term revoked = parts_.owners.highest_claim(topic_, parts_.own);
  TermRecord record = parts_.owners.record_of(topic_, parts_.own)
                          ->value_or(LoggedRecord{{term, TermRecord::kCopying, revoked}});
  if (const auto& donor = donor_of(ownership, accepts_risk); donor && donor->source() == parts_.own)
    record = static_cast<const TermRecord&>(*donor);
  record.claimed = term;
  return write(record, accepts_risk).map([&](Seq) {
    accepts_risk_ = accepts_risk;
    donor_.reset();
    return term;
  });
}

Result<> Takeover::check_donor(const Ownership& ownership, bool accepts_risk) const {
  if (accepts_risk) return {};
  const std::optional<LoggedRecord>& holder = ownership.holder;
  const std::optional<Term> held = holder ? std::optional(holder->held) : std::nullopt;
  std::string doubt;
  if (holder && ownership.revoked > held) {
    doubt = fmt::format("source {} was revoked or removed, and may have owned the topic",
                        ownership.revoked->source);
  } else if (ownership.being_copied > held) {
    doubt = fmt::format("source {} has owned the topic, and this node lacks the keys of that time",
                        ownership.being_copied->source);
  } else if (const auto member = find_member_with_keys(holder)) {
    doubt = fmt::format(
        "source {} has keys of the topic, and nothing shows that they are the newest good ones",
        *member);
  } else {
    return {};
  }
  const std::optional<LoggedRecord>& donor = donor_of(ownership, /*accepts_risk=*/true);
  return fail("{}. Add --accept-risk to go on {}", doubt,
              donor ? fmt::format("with those of source {}, which may be older", donor->source())
                    : "without any keys");
}

std::optional<Source> Takeover::find_member_with_keys(
    const std::optional<LoggedRecord>& holder) const {
  // The holder itself copies and deletes nothing, so even its withheld keys stay.
  if (holder && holder->source() == parts_.own) return std::nullopt;
  for (const auto& [source, member] : parts_.settings.standby_groups.at(topic_).members) {
    const Controller* controller = parts_.settings.controller(source);
    if (!controller) continue;
    const state::Table& table = parts_.keeper.table(source);
    const bool may_yet_hold =
        state::named_good_seq(*controller) > state::good_state_until(*controller);
    // A successor that has published nothing holds only the keys that wait for a good seq.
    if (holder && (holder->source() != source || has_keys_in_force(*controller, table, topic_)))
      continue;
    if (may_yet_hold ? count_keys(table, topic_) > 0
                     : has_keys_in_force(*controller, table, topic_))
      return source;
  }
  return std::nullopt;
}

// Until its fence, a revoked member's record still counts, and may deny that its term has begun.
Result<> Takeover::check_fences() const {
  for (const auto& [source, member] : parts_.settings.standby_groups.at(topic_).members) {
    const Controller* controller = parts_.settings.controller(source);
    // planted: a-takeover-does-not-wait-for-the-fence
    if (controller && controller->is_being_revoked())
      return fail("source {} is being revoked, and has no fence yet", source);
  }
  return {};
}

// No withheld key is copied, but a controller that goes on with its own table keeps them.
bool Takeover::takes_row(Source donor, const state::Row& row) const {
  return donor == parts_.own || !state::is_withheld(*parts_.settings.controller(donor), row);
}

TableCopy::Donor Takeover::source_of_copy(const std::optional<LoggedRecord>& donor) const {
  // Without a donor, no deletion is of the term.
  const state::Tenure tenure = donor ? donor->tenure() : state::Tenure{parts_.own, Seq(UINT64_MAX)};
  return {donor ? parts_.settings.controller(donor->source()) : nullptr, tenure.copied_after,
          [this, tenure](const state::Slot& slot) {
            return state::ApprovalGate(topic_, parts_.settings, parts_.keeper, tenure)
                .check_absence(slot);
          }};
}

Result<> Takeover::check_room(const std::optional<LoggedRecord>& donor) const {
  const state::Table& own = parts_.keeper.table(parts_.own);
  const size_t of_other_topics =
      own.rows().size() - own.changed_after(topic_, Seq(), SIZE_MAX).size();
  const Settings& settings = parts_.settings;
  const size_t keys =
      of_other_topics +
      (donor && donor->source() == parts_.own
           ? 1 + count_keys(own, topic_)
           : TableCopy::count_rows(topic_, parts_.own, source_of_copy(donor), parts_.keeper,
                                   settings.approved_topics.find(topic_, settings.manifest)));
  // What the donor keeps past a lowered limit may change hands, with a term record.
  const size_t donors = donor ? parts_.keeper.table(donor->source()).rows().size() : 0;
  const size_t limit = settings.max_state_keys;
  if (fits(donors > limit ? donors + 1 : 0, keys, limit) && keys <= parts_.keeper.max_keys())
    return donor ? check_room_for_blobs(donor->source()) : Result<>();
  return fail(
      "this controller would keep {} keys, with one for its term, and `max_state_keys` is {}; "
      "raise that limit in the manifest",
      keys, limit);
}

Result<> Takeover::check_room_for_blobs(Source donor) const {
  if (!parts_.blobs.store) return {};
  uint64_t bytes = 0;
  uint64_t donors_bytes = 0;
  for (const auto& [id, blob] : parts_.blobs.store->blobs()) {
    const auto stays = [&, source = id.source](const blobs::Blob::Key& key) {
      const state::Rows& rows = parts_.keeper.table(source).rows();
      const auto row = rows.find(key.slot);
      return row != rows.end() && row->second.seq == key.seq &&
             source == (row->second.topic == topic_ ? donor : parts_.own) &&
             takes_row(source, row->second);
    };
    if (std::ranges::any_of(blob.keys, stays)) bytes += id.ref.size;
    if (id.source == donor && !blob.keys.empty()) donors_bytes += id.ref.size;
  }
  if (fits(donors_bytes, bytes, parts_.settings.max_state_value_bytes) &&
      bytes <= parts_.blobs.store->limits().max_state_bytes) {
    return {};
  }
  return fail(
      "this controller's large values would come to {} bytes, and `max_state_value_bytes` is {}; "
      "raise that limit in the manifest",
      bytes, parts_.settings.max_state_value_bytes);
}

// Once a member has left and is dropped by a renumbering, no entry shows that it had not taken the
// topic over. So the owner claims a later term while that member's stream is still there.
bool Takeover::must_renew(const Ownership& ownership, Time now) const {
  const auto is_out_since = [&](const auto& member) {
    const Controller* controller = parts_.settings.controller(member.first);
    return controller && left_at(*controller, topic_) > ownership.newest.version;
  };
  return ownership.owner() && ownership.newest.source == parts_.own &&
         (ownership.owner()->is_presumed ||
          std::ranges::any_of(parts_.settings.standby_groups.at(topic_).members, is_out_since)) &&
         !parts_.quorum.is_forced() && check_fences() &&
         parts_.owners.age(topic_, now) <= kFreshFor;
}

// StandbyService admits no client's write once this node has the higher claim.
bool Takeover::mark_end_of_writes(const Ownership& ownership) {
  const std::optional<Term> claim = hand_over_.unfinished_claim(ownership, parts_.own);
  if (!claim || claim == ended_) return true;
  const std::string key = hand_over_key(*claim);
  const Bytes deletion = Transaction{{{.is_deletion = true, .key = key}}}.encode();
  const auto seq = parts_.node.publish_for_takeover({.topic = topic_, .transaction = deletion});
  if (!seq && seq.error().kind != Refusal::kInvalid) return false;
  ended_ = claim;
  return true;
}

Time Takeover::step(Time now) {
  const Result<Ownership> ownership = current_ownership();
  if (!ownership) {
    obstacle_ = ownership.error();
    return Time::max();
  }
  if (must_renew(*ownership, now)) {
    asker_ = {};
    return claim_above(*ownership, /*accepts_risk=*/false) ? now : now + kRetryAfter;
  }
  if (ownership->owner() || !ownership->is_claimed_by(parts_.own)) {
    donor_.reset();
    copy_.reset();
    obstacle_.clear();
    return ownership->owner() || mark_end_of_writes(*ownership) ? Time::max()
                                                                : now + kLookAgainAfter;
  }
  const Result<bool> has_more = advance(*ownership, now);
  obstacle_ = has_more ? "the keys are being copied" : has_more.error();
  if (!has_more) return now + kRetryAfter;
  return *has_more ? now : now + kLookAgainAfter;
}

Result<bool> Takeover::advance(const Ownership& ownership, Time now) {
  const LoggedRecord own = **parts_.owners.record_of(topic_, parts_.own);
  const Result<> is_handed_over = hand_over_.await_others(ownership, now);
  const quorum::Uncontested& confirmed = parts_.owners.uncontested(topic_, parts_.own, now);
  // planted: a-copy-does-not-wait-for-its-claim
  if (!donor_ && (accepts_risk_ ? confirmed.last : confirmed.unforced).index < own.index)
    return fail("too few sentinels have confirmed the claim; see `toruscast torus`");
  TRY(check_fences());
  TRY(check_donor(ownership, accepts_risk_));
  if (!copy_) TRY(is_handed_over);
  if (const auto& donor = donor_of(ownership, accepts_risk_);
      !donor || donor->source() != parts_.own)
    return copy_keys(ownership, now);
  TermRecord begun = own;
  begun.held = own.claimed;
  begun.missed = {missed_writes(own, nullptr)};
  const bool loses_keys = !check_donor(ownership, /*accepts_risk=*/false);
  begun.may_lack_keys |= loses_keys;
  if (loses_keys || own.has_lost_keys()) begun.lost_keys_in = begun.held;
  if (begun.lost_keys_in != Term()) {
    begun.lineage = {lineage_of(own, topic_, parts_.settings, parts_.owners)};
    if (loses_keys) inherit_only(begun.lineage.value, parts_.own, own.copied_after);
  }
  const auto seq = write(begun, /*accepts_risk=*/false);
  if (!seq) return tl::unexpected(seq.error().reason);
  return true;
}

Result<bool> Takeover::copy_keys(const Ownership& ownership, Time now) {
  const std::optional<LoggedRecord>& holder = donor_of(ownership, accepts_risk_);
  const Term& term = ownership.newest;
  const Controller* controller = holder ? parts_.settings.controller(holder->source()) : nullptr;
  const Donor donor =
      holder ? Donor{holder->held, controller->generation(), state::good_state_until(*controller)}
             : Donor();
  // Its table may still hold rows that the manifest has dropped.
  if (controller &&
      !state::keeps_topic(*controller, parts_.keeper.table(controller->source), topic_)) {
    controller = nullptr;
  }

  if (donor != donor_) {
    TermRecord copying = **parts_.owners.record_of(topic_, parts_.own);
    // planted: half-a-copy-passes-for-whole
    if (holder) copying = {term, TermRecord::kCopying, std::max(copying.held, holder->held)};
    if (const auto seq = write(copying, accepts_risk_); !seq)
      return tl::unexpected(seq.error().reason);
    donor_ = donor;
    copy_.reset();
    return true;
  }
  // Only now does its own table have all that an earlier try has published.
  if (!copy_) {
    TableCopy::Donor source = source_of_copy(holder);
    source.controller = controller;
    copy_.emplace(topic_, parts_.own, std::move(source), parts_.keeper,
                  std::bind_front(&Node::publish_for_takeover, &parts_.node), parts_.blobs, asker_);
  }
  const Result<TableCopy::Progress> progress =
      copy_->step(parts_.quorum.settled_seq(parts_.own), now);
  TRY(progress);
  if (*progress != TableCopy::Progress::kDone) return *progress == TableCopy::Progress::kMoving;
  // The next record makes this table the one that later owners copy, so it must outlast this node.
  const quorum::QuorumHolds holds =
      accepts_risk_ ? parts_.quorum.holds(parts_.own) : parts_.quorum.unforced_holds(parts_.own);
  // planted: a-term-begins-before-a-quorum-has-its-keys
  if (holds.state < copy_->last_seq()) {
    parts_.node.mark_awaited();
    return fail("too few sentinels have the copied keys yet; see `toruscast torus`");
  }

  const bool is_fenced =
      controller &&
      parts_.keeper.table(controller->source).topics().find(topic_)->second <= controller->fence();
  const bool loses_keys =
      holder ? !check_donor(ownership, /*accepts_risk=*/false) || !copy_->left_out().empty() ||
                   (controller && state::has_distrusted_changes(
                                      *controller, parts_.keeper.table(controller->source), topic_))
             : ownership.revoked || ownership.being_copied;
  const TermRecord before = holder.value_or(LoggedRecord());
  TermRecord begun{term,
                   TermRecord::kWhole,
                   term,
                   written_,
                   before.may_lack_keys || is_fenced || loses_keys,
                   loses_keys ? term : before.lost_keys_in};
  begun.missed = {missed_writes(before, &*copy_)};
  begun.voids_leftovers = {parts_.settings.approved_topics.find(topic_, parts_.settings.manifest) !=
                           nullptr};
  if (begun.lost_keys_in != Term()) begun.lineage = {lineage_of_copy(ownership, controller)};
  const auto seq = write(begun, /*accepts_risk=*/false);
  if (!seq) return tl::unexpected(seq.error().reason);
  return true;
}

std::vector<MissedWrites> Takeover::missed_writes(const TermRecord& before,
                                                  const TableCopy* copy) const {
  std::vector<MissedWrites> missed = before.missed.value;
  for (MissedWrites& each : missed) {
    if (each.source == parts_.own) each.until = std::min(each.until, written_);
  }
  // A rival's term may have begun unseen, so this is not only for the donor.
  for (const Source member : parts_.settings.standby_groups.at(topic_).members | std::views::keys) {
    if (member == parts_.own || !parts_.settings.controller(member)) continue;
    const bool is_donor = copy && copy->is_from(member);
    const Seq last = is_donor ? copy->donors_last_seq() : parts_.keeper.table(member).last_seq();
    if (!before.has_missed(member, MissedWrites::kOpen)) missed.push_back({member, last});
  }
  // The record must stay small. To join two ranges can only fail a job that names a very old seq.
  while (missed.size() > kMostMissedRanges) {
    const auto next = std::ranges::find(missed.begin() + 1, missed.end(), missed.front().source,
                                        &MissedWrites::source);
    if (next != missed.end()) next->after = std::min(next->after, missed.front().after);
    missed.erase(missed.begin());
  }
  return missed;
}

Lineage Takeover::lineage_of_copy(const Ownership& ownership, const Controller* donor) const {
  Lineage lineage;
  if (donor) {
    const LoggedRecord& record = *donor_of(ownership, accepts_risk_);
    lineage = lineage_of(record, topic_, parts_.settings, parts_.owners);
    if (const auto vouched = read_vouched_keys(*donor, topic_, record, parts_.keeper)) {
      std::erase_if(lineage.left_out,
                    [&](uint64_t key) { return std::ranges::binary_search(vouched->slots, key); });
    }
    note_copy(lineage, *donor, parts_.keeper.table(donor->source), topic_,
              record.is_presumed ? Seq() : record.copied_after, copy_->left_out());
    if (!check_donor(ownership, /*accepts_risk=*/false)) lineage = {};
  }
  if (!lineage.after(parts_.own)) lineage.inherits_after.emplace_back(parts_.own, written_);
  lineage.copied_until = std::max(written_, copy_->last_seq());
  return lineage;
}

}  // namespace toruscast::standby

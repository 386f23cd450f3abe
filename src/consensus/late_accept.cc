#include "consensus/late_accept.h"

#include "consensus/restart_check.h"

namespace toruscast {
namespace {

// A chain that has not moved for this long is dropped. The peers' next round begins it again.
constexpr Duration kPatience = 1s;

}  // namespace

void LateAccept::begin(const EntryId& entry) {
  if (is_busy() || log_.abstains() || entry.index < stream_.next() ||
      entry.index - stream_.next() >= kMaxProposedEntries) {
    return;
  }
  chain_ = ChainWalk(entry);
  moved_at_ = context_.now;
}

bool LateAccept::receive(const Fetched& fetched) {
  EntryPtr entry = chain_.has_reached(stream_.next()) ? nullptr : chain_.verify(fetched.entry);
  return entry && add(std::move(entry));
}

// It makes the checks that a proposal gets, and gives the chain up if one fails.
bool LateAccept::add(EntryPtr entry) {
  const size_t bytes = chain_.bytes() + entry->bytes().size();
  if (bytes > kMaxProposedBytes || (chain_.empty() && !may_vouch_for(*entry)) ||
      (chain_.empty() ? validator_.check_tip(*entry) : validator_.check(*entry)) !=
          Validity::kValid) {
    give_up();
    return false;
  }
  moved_at_ = context_.now;
  chain_.add(std::move(entry));
  return true;
}

// As for a Lead of the incarnation that sealed it.
bool LateAccept::may_vouch_for(const Entry& last) const {
  const Incarnation incarnation = last.header().incarnation;
  return incarnation >= log_.promised() && !stream_.controller().is_revocation_queued &&
         generation_of(incarnation) == stream_.controller().generation();
}

std::optional<Index> LateAccept::step() {
  if (context_.now >= moved_at_ + kPatience) give_up();
  while (!chain_.has_reached(stream_.next())) {
    if (!log_.is_staged(chain_.wanted())) return chain_.wanted().index;
    add(log_.find_staged(chain_.wanted().index)->entry);
  }
  if (is_busy()) stage();
  return std::nullopt;
}

// It may have promised a new run of the controller since it took the last entry.
void LateAccept::stage() {
  if (chain_.empty() || !may_vouch_for(*chain_.top())) return give_up();
  // On a disk from a backup, this may be an entry that has lost to a settled one.
  // planted: late-accept-without-the-sentinels
  if (!is_fresh_on(context_, stream_, chain_)) return;
  const Incarnation incarnation = chain_.top()->header().incarnation;
  if (incarnation > context_.store.acceptor_state(stream_.source()).promised) {
    log_.record_promise(incarnation, /*nonce=*/0);
  }
  for (; const EntryPtr entry = chain_.lowest(); chain_.drop_lowest()) {
    const bool vouched = entry->header().incarnation == incarnation;
    const bool is_held = log_.is_staged(entry->id());
    if (entry->index() < stream_.next() ||
        (is_held && (!vouched || log_.find_staged(entry->index())->vouched))) {
      continue;
    }
    if (!log_.connects(*entry) || (!is_held && !log_.locks_from(entry->index()).empty())) break;
    if (context_.store.congested(stream_.source()) || !(is_held || stream_.within_rate())) return;
    if (!is_held) stream_.charge(*entry);
    log_.stage({entry, vouched});
    moved_at_ = context_.now;
  }
  give_up();
}

}  // namespace toruscast

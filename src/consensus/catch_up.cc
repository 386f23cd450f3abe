#include "consensus/catch_up.h"

#include "base/force_advice.h"
#include "broadcast/claims.h"
#include "consensus/detour.h"

namespace toruscast {
namespace {

using Answer = PeerPoll::Answer;
using Answers = PeerPoll::Answers;
using Link = ChainWalk::Link;

// The trees get this long to bring an entry by themselves, and a peer this long to answer a Fetch.
constexpr Duration kFetchInterval = 200ms;
// A peer that names a lock and withholds the entries wastes this long.
constexpr Duration kTransferPatience = 1s;
// One that sends them slowly loses its turn after this long, if another has a lock to offer.
constexpr Duration kSupplierTurn = 2s;
// It waits this long for another answer before it takes over a lock that may have lost.
constexpr Duration kLoneLockPatience = 1s;
// It waits this long for a link to the controller before it takes a promise on the word of a few.
constexpr Duration kControllerPatience = 1s;
// It waits this long for another answer before it takes a promise on the word of one.
constexpr Duration kLonePromisePatience = 3s;
// It waits this long for a controller's Prepare before it takes that promise from its peers.
constexpr Duration kPreparePatience = 1s;
// Once it is forced, it has this long to take over what it can.
constexpr Duration kForcedPatience = 3s;

// A peer that has lost its disk denies everything, so its denial proves nothing.
bool remembers(const Answer& answer) { return !has_forgotten(answer.report.standing); }

size_t count_where(const Answers& answers, auto test) {
  return std::ranges::count_if(answers,
                               [&](const auto& answer) { return answer && test(*answer); });
}

// The faults are limited at each moment, and not over time. So peers count together only if their
// runs overlapped: each may else have answered while it alone was on an old disk.
bool at_some_moment(const Answers& answers, auto test) {
  return count_where(answers, [&](const Answer& answer) { return test(answer.until); }) > 0;
}

}  // namespace

CatchUp::CatchUp(Context& context, Stream& stream, AcceptorLog& log, const PeerPoll& poll)
    : context_(context),
      stream_(stream),
      log_(log),
      poll_(poll),
      moved_at_(context.now),
      controller_seen_at_(context.now),
      fetcher_(context.ports.size(), kFetchInterval) {}

size_t CatchUp::needed() const {
  return forced_at_ ? context_.settings.shape.majority() - 1 : context_.settings.poll_quorum();
}

// A peer names only its last lock, and may have others below it. So this node must be locked on the
// whole chain, but for what its mark vouches for, and what a revocation has made void.
bool CatchUp::covers(const AcceptorReport& report) const {
  const Incarnation from =
      std::max(first_incarnation_of(stream_.controller().generation()),
               forced_at_ ? log_.promised()
                          : context_.store.acceptor_state(stream_.source()).complete_below);
  if (report.promised > log_.promised()) return false;
  if (report.index < stream_.next() || report.incarnation < from) return true;
  return log_.is_staged({report.index, report.digest}) &&
         std::ranges::all_of(context_.store.staged(stream_.source()), [&](const StagedEntry& each) {
           return each.is_locked() || each.entry->header().incarnation < from ||
                  each.entry->index() < stream_.next() || each.entry->index() > report.index;
         });
}

// A run counts from its first covered answer to its last. A peer that had to lie for the first was
// a fault from then on, and one that needed an old disk for the last was a fault until then.
void CatchUp::note_covered() {
  for (Port peer : context_.ports) {
    const std::optional<Answer>& latest = poll_.answers()[peer.value];
    std::optional<Answer>& pending = pending_[peer.value];
    const auto note = [&covered = covered_[peer.value]](Answer answer) {
      if (covered && covered->nonce == answer.nonce) answer.heard_since = covered->heard_since;
      covered = answer;
    };
    if (pending && covers(pending->report)) note(*std::exchange(pending, {}));
    if (latest && covers(latest->report)) {
      note(*latest);
      pending.reset();
    } else if (!pending) {
      pending = latest;
    }
  }
}

// Whether the answers that pass `test` are enough. If all the peers answer, those that have lost
// their disks only have to stay within the fault budget.
bool CatchUp::is_quorum(const Answers& answers, auto test) const {
  const size_t peers = context_.ports.size() - 1;
  const size_t remembering =
      count_where(answers, [&](const Answer& a) { return remembers(a) && test(a); });
  return remembering >= needed() ||
         (count_where(answers, test) == peers &&
          peers - remembering + has_forgotten(log_.standing()) <= context_.settings.fault_budget);
}

bool CatchUp::covers_a_quorum() const {
  return needed() == 0 || at_some_moment(covered_, [&](uint64_t moment) {
           return is_quorum(covered_, [=](const Answer& a) { return a.was_running_at(moment); });
         });
}

// When a rack is reimaged around a running controller, too few peers remember anything. The
// controller does, and if it lies, all the peers together still include whoever kept a lock.
bool CatchUp::is_vouched_for_by(const Lead* lead) const {
  return lead && at_some_moment(covered_, [&](uint64_t moment) {
           const auto was_running = [=](const Answer& a) { return a.was_running_at(moment); };
           return count_where(covered_, was_running) + 1 == context_.ports.size();
         });
}

bool CatchUp::lacks_a_promise() const {
  return count_where(poll_.answers(),
                     [&](const Answer& a) { return a.report.promised > log_.promised(); }) > 0;
}

Time CatchUp::step(const Lead* lead) {
  Store& store = context_.store;
  if (log_.standing() == kSound) {
    mark_complete();
    return Time::max();
  }
  if (std::exchange(next_, stream_.next()) != stream_.next()) moved_at_ = context_.now;
  const bool gives_up = forced_at_ && context_.has_come(*forced_at_ + kForcedPatience);
  if (!covered_at_) inherit_promise(lead);
  note_covered();
  if (!covered_at_ && (covers_a_quorum() || gives_up || is_vouched_for_by(lead)))
    covered_at_ = store.written();
  // A leader proposes all that can still be committed, and the peers' other locks it will release.
  if (covered_at_ || lead) {
    transfer_.reset();
    paused_.clear();
    had_turn_.reset();
  }
  if (!covered_at_) return lead ? Time::max() : continue_transfer();

  if (store.durable() < *covered_at_) return Time::max();
  log_.stop_abstaining();
  AcceptorState state = store.acceptor_state(stream_.source());
  if (state.forgot && (covers_a_quorum() || gives_up || (lead && stream_.next() > lead->head))) {
    state.forgot = false;
    store.set_acceptor_state(stream_.source(), state);
  }
  return Time::max();
}

// Once a majority has a promise at one moment, every later run of this node inherits it, on
// whatever disk. So none of them can vouch for an earlier incarnation, and this disk will never
// lack such a lock. Without that mark, a lock on an entry that has lost would spread at each
// restart, past any Release.
void CatchUp::mark_complete() {
  AcceptorState state = context_.store.acceptor_state(stream_.source());
  if (state.complete_below == state.promised) return;
  const size_t peers = context_.settings.shape.majority() - 1;
  const auto is_common_at = [&](uint64_t moment) {
    return count_where(poll_.answers(), [&](const Answer& a) {
             return a.report.promised >= state.promised && a.had_promised_at(moment);
           }) >= peers;
  };
  if (peers > 0 && !at_some_moment(poll_.answers(), is_common_at)) return;
  state.complete_below = state.promised;
  context_.store.set_acceptor_state(stream_.source(), state);
  marked_at_ = context_.store.written();
}

// Whatever has counted on a promise, be it a recovery, a Release or a mark, has counted on that of
// an honest peer too. So it takes all the peers, at one moment, and each must have caught up. A few
// must agree on the lower promise, or a liar could have it written again and again.
std::optional<Incarnation> CatchUp::promise_to_fall_back_on(uint64_t since) const {
  const AcceptorState state = context_.store.acceptor_state(stream_.source());
  if (state.promised <= state.bid || state.nonce != 0 || log_.standing() != kSound) return {};
  const auto all_deny_it_at = [&](uint64_t moment) {
    const auto denies = [&](const Answer& a) {
      return a.report.standing == kSound && a.had_promised_at(moment) &&
             std::max(a.report.promised, a.report.bid) < state.promised;
    };
    return moment > since && count_where(poll_.answers(), denies) + 1 == context_.ports.size();
  };
  if (!at_some_moment(poll_.answers(), all_deny_it_at)) return {};
  Claims<Incarnation> promises;
  for (const std::optional<Answer>& answer : poll_.answers()) {
    if (answer) promises.add(answer->report.promised);
  }
  const Incarnation theirs = promises.reached_by(1);
  const bool is_shared = theirs == promises.reached_by(context_.settings.fault_budget + 1);
  return is_shared && theirs >= state.complete_below ? std::optional(theirs) : std::nullopt;
}

bool CatchUp::wants_answers() const {
  const AcceptorState state = context_.store.acceptor_state(stream_.source());
  return log_.standing() != kSound || state.complete_below < state.promised;
}

// Whether the peers without this promise have long been too few, since others are silent or have
// lost their disks.
bool CatchUp::has_long_needed(Incarnation promise) {
  const Answers& answers = poll_.answers();
  if (!is_quorum(answers, [](const Answer&) { return true; }) ||
      is_quorum(answers, [=](const Answer& a) { return a.report.promised < promise; })) {
    needs_promise_since_.reset();
    return false;
  }
  needs_promise_since_ = needs_promise_since_.value_or(context_.now);
  return context_.now >= *needs_promise_since_ + kLonePromisePatience;
}

// A promise bears no signature, and a false one could refuse every leader for good. So it takes the
// word of more peers than may lie. What fewer have promised, the controller outbids. If it is gone,
// and they cannot be left out, an honest node's note of the bid shows that the number is real.
void CatchUp::inherit_promise(const Lead* lead) {
  Claims<Incarnation> promises;
  Claims<Incarnation> bids;
  for (const std::optional<Answer>& answer : poll_.answers()) {
    if (!answer) continue;
    promises.add(answer->report.promised);
    bids.add(answer->report.bid);
  }
  const Incarnation bid = std::max(context_.store.acceptor_state(stream_.source()).bid,
                                   bids.reached_by(context_.settings.fault_budget + 1));
  Incarnation promised = promises.reached_by(context_.settings.fault_budget + 1);
  const bool has_controller = context_.port_status[stream_.source_port()->value].up;
  if (has_controller) controller_seen_at_ = context_.now;
  Incarnation in_the_way =
      promises.reached_by(context_.ports.size() - context_.settings.poll_quorum());
  if (const Incarnation highest = promises.reached_by(1);
      has_long_needed(highest) && highest <= bid)
    in_the_way = highest;
  if (context_.now >= controller_seen_at_ + kControllerPatience && in_the_way <= bid) {
    promised = std::max(promised, in_the_way);
  }
  if (promised <= log_.promised() || generation_of(promised) != stream_.controller().generation())
    return outbid_since_.reset();
  // An inherited promise may have been made to another run, so a Prepare for it is refused. If the
  // peers' Polls overtook the Prepare in every round, the controller would never get this answer.
  outbid_since_ = outbid_since_.value_or(context_.now);
  const bool expects_prepare = has_controller && !lead && may_grant();
  if (expects_prepare && !context_.has_come(*outbid_since_ + kPreparePatience)) return;
  log_.record_promise(promised, /*nonce=*/0);
  outbid_since_.reset();
}

// An honest controller's entries of one incarnation are one chain.
bool CatchUp::is_seconded(const AcceptorReport& report) const {
  return count_where(poll_.answers(), [&](const Answer& a) {
           return a.report.incarnation == report.incarnation && a.report.index >= report.index;
         }) > 1;
}

// A later start has promises, and may have chosen a rival that some peer holds. If this lock then
// spread, too few would be left to release it. An incarnation's entries come after all that it
// adopted, so a lock is a rival of any later incarnation's that is no further on.
bool CatchUp::may_have_lost(const AcceptorReport& report) const {
  const auto is_rival = [&](const Answer& a) {
    const auto& [early, late] = std::minmax(report, a.report, [](const auto& x, const auto& y) {
      return x.incarnation < y.incarnation;
    });
    return early.incarnation < late.incarnation && early.index >= late.index &&
           late.index >= stream_.next();
  };
  const auto agrees = [&](const Answer& a) { return a.report.incarnation == report.incarnation; };
  return report.incarnation < log_.promised() && count_where(poll_.answers(), is_rival) > 0 &&
         count_where(poll_.answers(), agrees) < context_.settings.shape.majority();
}

bool CatchUp::may_inherit(const AcceptorReport& report) const {
  return std::max(report.promised, report.incarnation) <= log_.promised() &&
         report.index - stream_.next() < kMaxProposedEntries;
}

// It tries the latest incarnation first, as a restarting controller would. A lock that one peer
// alone has may be on an entry that a later incarnation has passed over. If that spread, too few
// would be left to release it. So it first waits for another answer to make that lock needless.
void CatchUp::begin_transfer() {
  const Answers& answers = poll_.answers();
  const auto can_count = [&](const Answer& a) { return covers(a.report) || may_inherit(a.report); };
  if (!is_quorum(answers, can_count)) return has_enough_since_.reset();
  has_enough_since_ = has_enough_since_.value_or(context_.now);
  const auto is_harmless = [&](const Answer& a) {
    return covers(a.report) || (may_inherit(a.report) && !may_have_lost(a.report) &&
                                (a.report.incarnation == log_.promised() || is_seconded(a.report)));
  };
  // Answers that it covers already may yet be confirmed, unless a peer has died or lies.
  if ((is_quorum(answers, [&](const Answer& a) { return covers(a.report); }) ||
       !is_quorum(answers, is_harmless)) &&
      context_.now < *has_enough_since_ + kLoneLockPatience) {
    return;
  }
  std::vector<Port> peers = context_.ports;
  std::erase_if(peers, [&](Port peer) {
    const std::optional<Answer>& answer = answers[peer.value];
    return !answer || covers(answer->report) || !may_inherit(answer->report);
  });
  if (peers.empty()) return;
  std::ranges::sort(peers, std::greater(), [&](Port peer) {
    const AcceptorReport& report = answers[peer.value]->report;
    return std::tuple(report.incarnation, is_seconded(report), report.index, peer);
  });
  // Turns go by who has had one, since a liar chooses its own rank, and how its turns end.
  const auto has_had_turn = [this](Port peer) { return bool(had_turn_[peer.value]); };
  if (std::ranges::all_of(peers, has_had_turn)) had_turn_.reset();
  const Port peer = *std::ranges::find_if_not(peers, has_had_turn);
  had_turn_.set(peer.value);
  const EntryId lock{answers[peer.value]->report.index, answers[peer.value]->report.digest};
  auto paused = paused_.extract(peer);
  const bool resumes = paused && paused.mapped().chain.links().back().id == lock;
  transfer_ = resumes ? std::move(paused.mapped()) : Transfer{peer, ChainWalk(lock)};
  transfer_->began_at = transfer_->moved_at = context_.now;
  fetcher_.reset();
}

// Every peer is asked for each entry, so the transfer serves those whose locks it has passed.
bool CatchUp::is_turn_over() const {
  const auto is_waiting = [this](const Answer& a) {
    const auto is_its_lock = [&](const Link& link) { return link.id.digest == a.report.digest; };
    return !covers(a.report) && may_inherit(a.report) &&
           std::ranges::none_of(transfer_->chain.links(), is_its_lock);
  };
  return context_.now >= transfer_->moved_at + kTransferPatience ||
         (context_.now >= transfer_->began_at + kSupplierTurn &&
          count_where(poll_.answers(), is_waiting) > 0);
}

// There is room for the entries of only one chain. But with their digests, the peer's next turn
// goes on where this one ends, so nothing that others do in their turns can set it back.
void CatchUp::end_turn() {
  for (Link& link : transfer_->chain.links()) link.entry = {};
  if (!transfer_->chain.empty()) paused_[transfer_->peer] = *transfer_;
  transfer_.reset();
}

// It follows the chain down, and then fetches again, on the way up, the entries that it has let go.
Time CatchUp::continue_transfer() {
  if (transfer_ && is_turn_over()) end_turn();
  if (!transfer_ && context_.now >= moved_at_ + kFetchInterval) begin_transfer();
  if (!transfer_) return context_.now + kFetchInterval;

  ChainWalk& chain = transfer_->chain;
  while (!chain.has_reached(stream_.next()) && log_.is_staged(chain.wanted())) {
    add_to_transfer(log_.find_staged(chain.wanted().index)->entry);
  }
  if (chain.has_reached(stream_.next())) {
    stage_transfer();
    if (!transfer_) return context_.now;
    if (chain.lowest()) return context_.now + kFetchInterval;
  }
  const Index index = chain.missing(stream_.next()).index;
  const Fetch fetch{index, index};
  const Port self = log_.attestor().self();
  if (context_.now >= fetcher_.retry_at(transfer_->peer))
    send_detour(context_, stream_, *stream_.source_port(), transfer_->peer, fetch);
  return fetcher_.ask_all(index, context_.now, [&](Port peer) {
    if (has_detour(context_.settings.shape, self, peer)) {
      send_detour(context_, stream_, peer, peer, fetch);
      if (!has_detour(context_.settings.shape, self, transfer_->peer))
        send_across(context_, stream_, peer, fetch);
    } else if (peer != self && peer != transfer_->peer) {
      send_detour(context_, stream_, *stream_.source_port(), peer, fetch);
    }
  });
}

// It takes only what it would stage if the controller proposed it, and nothing that a thief of the
// signing key could have made. A flaw in the entry that was
// asked for is the peer's, so the transfer then waits to be given up.
void CatchUp::receive(const Fetched& fetched) {
  EntryPtr entry = transfer_ ? transfer_->chain.verify(fetched.entry, stream_.next()) : nullptr;
  if (!entry) return;
  const bool is_new = entry->id() == transfer_->chain.wanted();
  if (!is_new && transfer_->chain.lowest()) return;
  const Validity validity =
      transfer_->chain.empty() ? validator_.check_tip(*entry) : validator_.check(*entry);
  if (validity == Validity::kUnknownVersion) return;
  if (validity == Validity::kValid && entry->header().incarnation <= log_.promised() &&
      (!is_new || transfer_->chain.bytes() + entry->bytes().size() <= kMaxProposedBytes)) {
    add_to_transfer(std::move(entry));
  } else {
    has_refused_entry_ = true;
    transfer_->chain = ChainWalk(EntryId{entry->index(), {}});
  }
}

void CatchUp::add_to_transfer(EntryPtr entry) {
  if (entry->id() == transfer_->chain.wanted()) transfer_->chain.add(entry);
  transfer_->chain.links().front().entry = std::move(entry);
  transfer_->moved_at = context_.now;
  fetcher_.reset();
}

// An honest controller seals one entry for each index in an incarnation, but a compromised one
// can seal several. A node that took such a twin could never cover the peers that name
// the true entry, so it leaves a chain alone if too few peers would remain.
bool CatchUp::is_transfer_outvoted() const {
  const auto names_a_twin = [this](const Answer& a) {
    return !covers(a.report) &&
           std::ranges::any_of(transfer_->chain.links(), [&](const Link& link) {
             return link.id.index == a.report.index && link.incarnation == a.report.incarnation &&
                    link.id.digest != a.report.digest;
           });
  };
  return count_where(poll_.answers(), names_a_twin) + needed() >= context_.ports.size();
}

// A chain that conflicts with this node's own locks, or with what it has decided, is left to be
// given up. The node then abstains until the peers have settled that conflict.
void CatchUp::stage_transfer() {
  if (is_transfer_outvoted()) return;
  for (ChainWalk& chain = transfer_->chain; !chain.empty(); chain.drop_lowest()) {
    auto& [id, incarnation, entry] = chain.links().front();
    const StagedEntry* held = log_.find_staged(id.index);
    const bool is_held = held && held->entry->id() == id;
    if (id.index < stream_.next() || (is_held && held->is_locked())) continue;
    if (is_held && !entry) entry = held->entry;
    if (!entry) return;
    const bool is_locked = !is_held && !log_.locks_from(entry->index()).empty();
    is_in_conflict_ |= is_locked;
    if (is_locked || !log_.connects(*entry)) return;
    transfer_->moved_at = context_.now;
    if (context_.store.congested(stream_.source())) return;
    log_.stage({.entry = entry, .inherited = true});
  }
  transfer_.reset();
}

bool CatchUp::force() {
  const size_t bare = context_.settings.shape.majority() - 1;
  if (log_.standing() == kSound || forced_at_ || count_where(poll_.answers(), remembers) < bare)
    return false;
  forced_at_ = context_.now;
  return true;
}

std::string CatchUp::obstacle() const {
  const bool has_served = log_.promised() > first_incarnation_of(stream_.controller().generation());
  const char* cause = has_served ? "restarted" : "a new controller beside it";
  const std::string subject = fmt::format(
      "this node has {}, and must catch up with {} of the {} other neighbours of controller {}",
      has_forgotten(log_.standing()) ? "lost its disk" : cause, needed(), context_.ports.size() - 1,
      stream_.controller().node);
  const size_t answers = count_where(poll_.answers(), [](const Answer&) { return true; });
  const size_t remembering = count_where(poll_.answers(), remembers);
  const bool could_be_forced = remembering + 1 >= context_.settings.shape.majority();
  const std::string or_force = could_be_forced ? ", or see " + force_advice(stream_.source()) : "";
  if (has_refused_entry_) {
    return fmt::format(
        "{}. They hold an entry that is not valid under the version of the manifest that it "
        "names{}",
        subject, or_force);
  }
  if (is_quorum(poll_.answers(), [](const Answer&) { return true; })) {
    return fmt::format(
        "{}. They hold entries or promises that it lacks. If that lasts, bring up the controller "
        "and all its neighbours{}",
        subject, or_force);
  }
  return fmt::format("{}; {} have answered, of which {} lost their disks. Bring up the others{}",
                     subject, answers, answers - remembering, or_force);
}

}  // namespace toruscast

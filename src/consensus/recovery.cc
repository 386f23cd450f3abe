#include "consensus/recovery.h"

#include <fmt/ranges.h>

#include "base/force_advice.h"
#include "broadcast/claims.h"
#include "wire/end_of_epoch.h"

namespace toruscast {
namespace {

// Doubles with each round, so that a liar's quick refusal cannot keep slow promises from counting.
constexpr Duration kFirstRound = 100ms;
constexpr unsigned kMostDoublings = 5;
// The majority gets this long to decide a tail, before it is taken on the signature alone.
constexpr Duration kMajorityFirst = 100ms;
constexpr Duration kFetchAgain = 5s;
// Long enough to ask twice, since a neighbour may need an entry that only another can send.
constexpr Duration kTurn = 2 * kFetchAgain + 1s;
// Slack: with a quorum in hand, it still waits a little for the rest.
constexpr Duration kWaitForAll = 300ms;

constexpr uint64_t kIncarnationsPerGeneration = first_incarnation_of(Generation(1)).value;
// One neighbour's word raises the bid by at most this in a round, or a liar could use up the
// numbers.
constexpr uint64_t kMaxRaise = 1 << 24;
// Well below that, so that one round makes up for the steps of many starts.
constexpr uint64_t kMaxBidStep = kMaxRaise / 256;

std::pair<Incarnation, Index> rank(const EntryPtr& tip) {
  return tip ? std::pair(tip->header().incarnation, tip->index()) : std::pair<Incarnation, Index>();
}

size_t quorum_size(const Settings& settings) {
  return settings.shape.restart_quorum(settings.fault_budget);
}

}  // namespace

Recovery::Recovery(Context& context, const Stream& stream, RestartCheck& check, Time now)
    : context_(context),
      stream_(stream),
      check_(check),
      fetcher_(context.ports.size(), kFetchAgain),
      nonce_(context.settings.nonce),
      progress_at_(now) {
  const Incarnation last = std::max(context.store.acceptor_state(stream.source()).promised,
                                    rank(context.store.newest(stream.source())).first);
  begin_round(std::max(first_incarnation_of(stream.controller().generation()), last) + bid_step(),
              now);
}

// Two starts from one backup should seldom make the same bid. The clock itself would see to that,
// but a wrong one could leave two neighbours with a number that no later start can reach.
uint64_t Recovery::bid_step() const {
  return std::max<uint64_t>(1, context_.settings.first_incarnation.value % kMaxBidStep);
}

// A bid of the next generation would be refused, and would stay on this node's disk.
bool Recovery::is_out_of_numbers() const {
  return generation_of(incarnation_) != stream_.controller().generation();
}

void Recovery::begin_round(Incarnation incarnation, Time now) {
  incarnation_ = incarnation;
  ++nonce_;
  ++rounds_;
  round_began_ = now;
  quorum_since_.reset();
  last_recheck_.reset();
  neighbours_.assign(context_.ports.size(), {});
  fetcher_.reset();
  phase_ = is_out_of_numbers() ? Phase::kOutOfNumbers : Phase::kBidding;
  if (is_out_of_numbers()) return;
  // Not needed for safety. It saves a later start the round trip of a bid that is too low.
  context_.store.set_acceptor_state(stream_.source(), {.promised = incarnation, .nonce = nonce_});
  recorded_ = context_.store.written();
}

void Recovery::link_down(Port port) {
  neighbours_[port.value] = {};
  fetcher_.reset(port);
}

void Recovery::receive(Port port, const Noted& noted) {
  neighbours_[port.value].noted |= noted.bid >= incarnation_;
  neighbours_[port.value].standing = noted.standing;
}

void Recovery::receive(Port port, const Promise& promise) {
  Neighbour& neighbour = neighbours_[port.value];
  if (neighbour.forgot && !promise.forgot && promise.nonce == nonce_) {
    neighbour = {.was_bid = true, .noted = neighbour.noted, .asked = true};  // it has caught up
    fetcher_.reset(port);
  }
  if (!neighbour.asked || neighbour.answered || promise.nonce != nonce_) return;
  neighbour.answered = true;  // even if falsely, or a liar could have signatures checked for ever
  if (!promise.tip.empty()) {
    EntryPtr tip = Entry::decode_copy(promise.tip);
    // The neighbour is asked again in the next round.
    if (tip && validator_.check_ancestor(*tip) == Validity::kUnknownVersion) return;
    if (!tip || !tip->body_matches() || !validator_.is_signed(*tip)) {
      ++context_.port_status[port.value].bad_frames;
      return;
    }
    // Before the fence it may be the attacker's rival. A chain through the fence brings the true
    // one. The fence itself is named in the manifest, by its digest.
    const Controller& own = stream_.controller();
    if (tip->index() >= own.fence()) {
      const Validity validity =
          tip->index() > own.fence() ? validator_.check_tip(*tip) : validator_.check(*tip);
      neighbour.is_unproven = validity != Validity::kValid;
      // planted: a-tip-inside-a-gap-is-ignored
      neighbour.tip_rank = rank(tip);
      neighbour.chain = ChainWalk(std::move(tip));
    }
  }
  neighbour.granted = promise.granted;
  neighbour.forgot = promise.forgot;
  neighbour.promised = promise.promised;
  neighbour.stands_since = ++promises_;
}

void Recovery::receive(Port port, const Rechecked& rechecked) {
  Neighbour& neighbour = neighbours_[port.value];
  if (rechecked.promises < neighbour.stands_since || rechecked.promises > promises_ ||
      rechecked.promises <= neighbour.stands_until) {
    return;
  }
  neighbour.stands_until = rechecked.promises;
  neighbour.rechecked_at.reset();
}

// The entry is offered to every chain, since there may be no room for the sender's own.
void Recovery::receive(Port port, const Fetched& fetched) {
  if (!fetcher_.has_asked(port)) return;
  const EntryPtr entry = Entry::decode_copy(fetched.entry);
  if (!entry || !entry->body_matches()) return;
  for (Port each : context_.ports) extend(each, entry);
}

// The tip is signed, and each entry names the one before it, so these need no signature check.
bool Recovery::extend(Port port, EntryPtr entry) {
  Neighbour& neighbour = neighbours_[port.value];
  ChainWalk& chain = neighbour.chain;
  if (!entry || !fetcher_.has_asked(port) || chain.empty() || chain.has_reached(stream_.next()) ||
      !chain.fits(*entry))
    return false;
  const auto holder = std::ranges::find_if(neighbours_, [&](const Neighbour& other) {
    const EntryPtr held = other.chain.find(entry->index());
    return held && held->digest() == entry->digest();
  });
  if (holder != neighbours_.end()) {
    entry = holder->chain.find(entry->index());
  } else if (make_room(neighbour, entry->bytes().size())) {
    fetched_bytes_ += entry->bytes().size();
  } else {
    return false;
  }
  neighbour.is_unproven |= validator_.check_ancestor(*entry) != Validity::kValid;
  chain.add(std::move(entry));
  return true;
}

// A neighbour may lack an entry below its own tip, after damage or a skip. The hash identifies the
// entry, so it may come from any other neighbour's chain. False if none has it.
bool Recovery::borrow_entry(Port port) {
  const Index wanted = neighbours_[port.value].chain.wanted().index;
  return std::ranges::any_of(
      neighbours_, [&](const Neighbour& other) { return extend(port, other.chain.find(wanted)); });
}

// Cutting a chain back is safe: it is then as if those entries had not come yet. But the chains of
// a quorum stay, or a liar could undo them during the wait for the rest.
bool Recovery::make_room(Neighbour& neighbour, size_t bytes) {
  if (fetched_bytes_ + bytes > kMaxTailBytes && &neighbour == &neighbours_[turn_] &&
      !is_quorum([&](const Neighbour& n) { return answer_counts(n); })) {
    for (Neighbour& other : neighbours_) {
      if (&other == &neighbour || other.chain.links().size() <= 1) continue;
      other.chain = ChainWalk(other.chain.top());
      other.crowded_out = true;
      fetched_bytes_ = count_fetched_bytes();
    }
  }
  const bool has_room = fetched_bytes_ + bytes <= kMaxTailBytes;
  neighbour.crowded_out |= !has_room;
  return has_room;
}

size_t Recovery::count_fetched_bytes() const {
  size_t bytes = 0;
  for (auto neighbour = neighbours_.begin(); neighbour != neighbours_.end(); ++neighbour) {
    for (size_t place = 0; place + 1 < neighbour->chain.links().size(); ++place) {
      const EntryPtr& entry = neighbour->chain.links()[place].entry;
      const auto has_it = [&](const Neighbour& other) {
        return other.chain.find(entry->index()) == entry;
      };
      if (std::none_of(neighbours_.begin(), neighbour, has_it)) bytes += entry->bytes().size();
    }
  }
  return bytes;
}

// Turns go round by port, so a liar that withholds part of its chain costs one turn in each round.
void Recovery::pass_turn(Time now) {
  const auto lacks = [this](const Neighbour& n) { return n.granted && !is_accounted_for(n); };
  if (std::ranges::none_of(neighbours_, lacks)) return;
  if (lacks(neighbours_[turn_]) && !waited(turn_began_, kTurn, now)) return;
  do {
    turn_ = (turn_ + 1) % neighbours_.size();
  } while (!lacks(neighbours_[turn_]));
  turn_began_ = now;
  wake_at_ = std::min(wake_at_, now + kTurn);
  // It is then asked again at once.
  if (std::exchange(neighbours_[turn_].crowded_out, false)) fetcher_.reset(Port(turn_));
}

std::optional<Recovery::Outcome> Recovery::step(Time now) {
  wake_at_ = Time::max();
  if (std::exchange(next_seen_, stream_.next()) != stream_.next()) progress_at_ = now;
  if (is_outbid(now)) begin_round(higher_bid(), now);
  for (Port port : context_.ports) {
    while (borrow_entry(port)) continue;
    prune(neighbours_[port.value]);
  }
  fetched_bytes_ = count_fetched_bytes();
  pass_turn(now);
  for (Port port : context_.ports) ask(port, now);

  phase_ = advance(now);
  if (phase_ != Phase::kAskingSentinels) return std::nullopt;
  Outcome outcome{incarnation_, best() ? best()->chain : ChainWalk()};
  phase_ = judge(outcome.tail);
  if (phase_ != Phase::kDone) return std::nullopt;
  const Incarnation last = rank(best() ? outcome.tail.top() : stream_.previous()).first;
  if (last < incarnation_) return outcome;
  begin_round(last + 1, now);
  return std::nullopt;
}

// Goes through the phases that depend on the neighbours.
Recovery::Phase Recovery::advance(Time now) {
  if (is_out_of_numbers()) return Phase::kOutOfNumbers;
  if (!is_quorum([](const Neighbour& n) { return n.granted; }))
    return bid_is_known() ? Phase::kPreparing : Phase::kBidding;
  if (lacks_earlier_epoch()) return Phase::kFetchingEarlierEpoch;
  if (lacks_fence()) return Phase::kFetchingFence;
  const auto counts = [&](const Neighbour& n) { return answer_counts(n); };
  if (stream_.is_past_fence() || !is_quorum(counts)) return Phase::kFetchingTails;
  if (!quorum_since_) quorum_since_ = now;
  if (!std::ranges::all_of(neighbours_, counts) &&
      !(waited(*quorum_since_, kWaitForAll, now) && are_marks_durable(now))) {
    return Phase::kConfirming;
  }
  // planted: promises-of-different-times-add-up
  if (!is_quorum_at_one_moment()) return Phase::kConfirming;
  return Phase::kAskingSentinels;
}

// Once an epoch's end is decided, the next epoch may go on from it, among other neighbours. But a
// revoked controller's word does not bind its successor, which may thus have gone on in either.
Recovery::Phase Recovery::judge(const ChainWalk& tail) {
  if (const EntryPtr tip = tail.empty() ? stream_.previous() : tail.top()) {
    const Controller& own = stream_.controller();
    if (own.has_ended(context_.settings.epoch, tip.get()))
      return tail.empty() ? Phase::kEpochEnded : Phase::kEpochEnding;
    const bool is_revoked = ended_epoch(*tip) && tip->header().first_seq == own.earlier_epoch_end &&
                            generation_of(tip->header().incarnation) < own.generation();
    if (is_revoked && !trusts_revoked_end_) return Phase::kRevokedReceipt;
  }
  return check_.may_adopt(tail) ? Phase::kDone : Phase::kAskingSentinels;
}

std::optional<Seq> Recovery::end_of_epoch() const {
  return phase_ == Phase::kEpochEnded ? std::optional(last_decided_seq()) : std::nullopt;
}

// In the first rounds any refusal is worth another try, to have all neighbours on board.
bool Recovery::is_outbid(Time now) {
  const auto refused = [](const Neighbour& n) { return n.answered && !n.granted; };
  if (std::ranges::none_of(neighbours_, refused)) return false;
  // A promise may turn out to be of no use. But a new round drops the chains, so they get a turn.
  // That doubles each time, or a liar's refusals could keep a slow chain from ever coming whole.
  const auto stands = [&](const Neighbour& n) { return n.granted && !has_fallen_silent(n); };
  const auto counts = [&](const Neighbour& n) { return stands(n) && answer_counts(n); };
  if (rounds_ > 2 && is_quorum(stands)) {
    if (is_quorum(counts) || now < progress_at_ + kFetchAgain ||
        now < round_began_ + kTurn * (1 << std::min(wasted_turns_, kMostDoublings))) {
      return false;
    }
    ++wasted_turns_;
    return true;
  }
  return waited(round_began_, kFirstRound * (1 << std::min(rounds_ - 1, kMostDoublings)), now);
}

Incarnation Recovery::higher_bid() const {
  Claims<Incarnation> promised;
  for (const Neighbour& neighbour : neighbours_) promised.add(neighbour.promised);
  const Incarnation last =
      first_incarnation_of(generation_of(incarnation_)) + (kIncarnationsPerGeneration - 1);
  Incarnation trusted = promised.reached_by(context_.settings.fault_budget + 1);
  if (trusted >= last) trusted = {};  // only liars say so, and there are too many of them for now
  const Incarnation claimed = std::min(promised.reached_by(1), incarnation_ + kMaxRaise);
  return std::max({incarnation_, trusted, claimed}) + 1;
}

// Every later quorum then includes an honest neighbour that refuses anything lower. Without this, a
// start that died could leave one neighbour with a promise above the next start's incarnation, and
// that neighbour could stage nothing.
bool Recovery::bid_is_known() const {
  return size_t(std::ranges::count_if(neighbours_, &Neighbour::noted)) >=
         context_.settings.shape.majority();
}

void Recovery::ask(Port port, Time now) {
  Neighbour& neighbour = neighbours_[port.value];
  if (!stream_.is_shared_with(port)) return;
  if (is_out_of_numbers() || context_.store.durable() < recorded_ || !context_.can_send(port))
    return;
  if (!std::exchange(neighbour.was_bid, true)) context_.links.send(port, Bid{incarnation_});
  if (bid_is_known() && !std::exchange(neighbour.asked, true)) {
    context_.links.send(port, Prepare{incarnation_, nonce_});
  }
  if (neighbour.granted && neighbour.stands_until < promises_ && !neighbour.rechecked_at) {
    context_.links.send(port, Recheck{promises_});
    neighbour.rechecked_at = now;
  }
  if (neighbour.granted && !neighbour.is_unproven && !is_accounted_for(neighbour) &&
      neighbour.chain.top()->index() - stream_.next() < kMaxTailEntries &&
      waited(progress_at_, kMajorityFirst, now)) {
    const Index wanted = neighbour.chain.wanted().index;
    if (fetcher_.ask(port, wanted, now)) context_.links.send(port, Fetch{stream_.next(), wanted});
    wake_at_ = std::min(wake_at_, fetcher_.retry_at(port));
  }
}

// Drops what has been decided, and a whole chain that turns out to fork from the decided one:
// whatever a majority staged of such a chain lies before the fork.
void Recovery::prune(Neighbour& neighbour) const {
  ChainWalk& chain = neighbour.chain;
  chain.drop_below(stream_.next());
  if (is_anchored() && chain.find(stream_.next()) && !is_complete(neighbour)) chain = {};
}

bool Recovery::is_anchored() const { return stream_.previous() || stream_.next() == Index{1}; }

// After a gap, the best chain shows how many seqs were decided before it.
Seq Recovery::last_decided_seq() const {
  if (!is_anchored() && best()) return best()->chain.lowest()->header().first_seq - 1;
  const EntryPtr& last = stream_.previous();
  return last ? last->header().next_seq() - 1 : Seq();
}

// New neighbours staged nothing before the renumbering, and may all have been behind at the time.
bool Recovery::lacks_earlier_epoch() const {
  return last_decided_seq() < stream_.controller().resume_after;
}

bool Recovery::lacks_fence() const {
  // planted: recovery-stops-short-of-the-fence
  return stream_.next() <= stream_.controller().fence() && !best();
}

// After a gap there is no decided entry for a chain to follow, and it need only reach down to the
// gap. To wait for the trees to decide one could be to wait for ever, since a neighbour that has
// only staged that entry may be unable to vote for it without this controller.
bool Recovery::is_complete(const Neighbour& neighbour) const {
  if (neighbour.chain.empty()) return false;
  const Entry& first = *neighbour.chain.lowest();
  return is_anchored() ? first.follows(stream_.previous().get()) : first.index() == stream_.next();
}

const Recovery::Neighbour* Recovery::best() const {
  const Neighbour* best = nullptr;
  for (const Neighbour& neighbour : neighbours_) {
    // planted: a-thiefs-tip-is-adopted
    // planted: longest-chain-wins
    if (is_complete(neighbour) && !neighbour.is_unproven &&
        (!best || rank(neighbour.chain.top()) > rank(best->chain.top()))) {
      best = &neighbour;
    }
  }
  return best;
}

// An answer counts once this node holds a chain at least as good. So a liar that names a tip and
// withholds the rest has merely not answered.
bool Recovery::is_accounted_for(const Neighbour& neighbour) const {
  return neighbour.chain.empty() ||
         rank(neighbour.chain.top()) <= rank(best() ? best()->chain.top() : stream_.previous());
}

// After a gap, the log cannot show that a chain has left the decided one. Only its rank can, so the
// best chain must then also outrank the tips that lie inside the gap or before it.
bool Recovery::answer_counts(const Neighbour& neighbour) const {
  return neighbour.granted && is_accounted_for(neighbour) &&
         (is_anchored() || (best() && neighbour.tip_rank <= rank(best()->chain.top())));
}

// A neighbour that forgot is one of the budget's faults. One that has not answered need not be, but
// is counted as one for slack: it may have lost its disk too.
bool Recovery::is_quorum(auto counts) const {
  const size_t all = std::ranges::count_if(neighbours_, counts);
  const size_t remembering = std::ranges::count_if(
      neighbours_, [&](const Neighbour& n) { return counts(n) && !n.forgot; });
  if (forced_) return remembering >= context_.settings.shape.majority();
  // planted: recovery-quorum-of-three
  // planted: recovery-quorum-of-four
  const size_t quorum = quorum_size(context_.settings);
  return remembering >= quorum ||
         (all >= quorum && neighbours_.size() - remembering <= context_.settings.fault_budget);
}

// The faults are limited at each moment, and not over time. A neighbour may promise, lose its disk
// unseen, and catch up with peers that have not promised yet. But once a quorum has had the promise
// at one moment, every later run of a neighbour inherits it.
bool Recovery::is_quorum_at_one_moment() const {
  return std::ranges::any_of(neighbours_, [&](const Neighbour& last) {
    return is_quorum([&](const Neighbour& n) {
      return answer_counts(n) && n.stands_since <= last.stands_since &&
             last.stands_since <= n.stands_until;
    });
  });
}

// A neighbour that has not answered may be locked on a rival of the closing entry. The others have
// had time to mark their disks as complete, which keeps that lock from spreading if they restart.
// They answer one more Recheck only once that mark is synced. Safety does not rest on this.
bool Recovery::are_marks_durable(Time now) {
  if (!last_recheck_) {
    last_recheck_ = ++promises_;
    wake_at_ = now;
  }
  return is_quorum(
      [&](const Neighbour& n) { return answer_counts(n) && n.stands_until >= *last_recheck_; });
}

bool Recovery::is_withholding(const Neighbour& neighbour) const {
  return neighbour.granted && !is_accounted_for(neighbour) &&
         context_.now >= progress_at_ + kFetchAgain;
}

bool Recovery::has_fallen_silent(const Neighbour& neighbour) const {
  return neighbour.rechecked_at && context_.now >= *neighbour.rechecked_at + kFetchAgain;
}

// Whether the neighbour has promised, but its answer has been of no use for long. To the operator
// it is then as good as dead.
bool Recovery::is_overdue(const Neighbour& neighbour) const {
  return is_withholding(neighbour) || has_fallen_silent(neighbour);
}

bool Recovery::could_be_forced() const {
  const auto is_heard = [this](const Neighbour& n) { return n.granted && !is_overdue(n); };
  const size_t remembering = std::ranges::count_if(
      neighbours_, [&](const Neighbour& n) { return is_heard(n) && !n.forgot; });
  return remembering >= context_.settings.shape.majority() && !is_quorum(is_heard);
}

bool Recovery::force() {
  if (phase_ == Phase::kRevokedReceipt) return trusts_revoked_end_ = true;
  if (phase_ == Phase::kAskingSentinels) return check_.force();
  if (!could_be_forced()) return false;
  return forced_ = true;
}

bool Recovery::waited(Time since, Duration wait, Time now) {
  if (now < since + wait) wake_at_ = std::min(wake_at_, since + wait);
  return now >= since + wait;
}

// For when enough neighbours have promised.
std::string Recovery::obstacle_to_adopting() const {
  std::vector<NodeId> withheld;
  std::vector<NodeId> unproven;
  std::vector<NodeId> silent;
  for (Port port : context_.ports) {
    const Neighbour& neighbour = neighbours_[port.value];
    if (!is_overdue(neighbour)) continue;
    (!is_withholding(neighbour) ? silent
     : neighbour.is_unproven    ? unproven
                                : withheld)
        .push_back(context_.settings.shape.neighbour(context_.settings.self, port));
  }
  std::string text = "this controller is fetching its own stream from its neighbours";
  if (!withheld.empty()) {
    text +=
        fmt::format(". Nodes {} name entries that they have not sent", fmt::join(withheld, ", "));
  }
  if (!silent.empty()) {
    text +=
        fmt::format(". Nodes {} have promised, and then fallen silent", fmt::join(silent, ", "));
  }
  if (!unproven.empty()) {
    text += fmt::format(
        ". Nodes {} name entries that this controller's node key has not countersigned, or whose "
        "topics the manifest forbids. So the signing key is stolen, and they lie",
        fmt::join(unproven, ", "));
  }
  return could_be_forced()
             ? text + ". Bring up any that are down, or see " + force_advice(stream_.source())
             : text;
}

std::string Recovery::obstacle() const {
  switch (phase_) {
    case Phase::kBidding:
    case Phase::kPreparing:
      return obstacle_to_promises();
    case Phase::kOutOfNumbers:
      return "this controller has been given an incarnation past the last of its key's generation. "
             "Give it the newest config; if it has that, it has been compromised: revoke it";
    case Phase::kFetchingEarlierEpoch:
      return fmt::format(
          "this controller waits to get its stream back as far as seq {}, which its `receipt` or "
          "`resume_after` names",
          stream_.controller().resume_after);
    case Phase::kEpochEnding:
      return fmt::format(
          "this controller was ending the epoch, and waits for seq {} to be delivered. Bring up "
          "the other nodes. If it still waits, see \"If a controller waits\" in renumbering.md",
          best() ? best()->chain.top()->header().first_seq : Seq());
    case Phase::kRevokedReceipt:
      return "this controller's `receipt` is from before its revocation. If the clean controller "
             "has never been started in the earlier epoch, run `toruscast force-recovery`";
    case Phase::kFetchingFence:
      return fmt::format(
          "this controller waits to get its stream back as far as entry {}, where its old key was "
          "revoked",
          stream_.controller().fence());
    case Phase::kAskingSentinels:
      return check_.obstacle();
    default:
      return obstacle_to_adopting();
  }
}

std::string Recovery::obstacle_to_promises() const {
  size_t promised = 0;
  size_t forgot = 0;
  bool is_any_restarted = false;
  for (const Neighbour& neighbour : neighbours_) {
    // A provisional promise may overtake the Noted that says whether the disk was lost.
    const bool is_granted = neighbour.granted && (neighbour.standing || !neighbour.forgot);
    promised += neighbour.asked
                    ? is_granted || (neighbour.standing == kRestarted && !neighbour.answered)
                    : neighbour.standing.has_value();
    forgot += neighbour.standing && has_forgotten(*neighbour.standing);
    is_any_restarted |=
        neighbour.standing == kRestarted && (!neighbour.granted || neighbour.forgot);
  }
  const size_t budget = context_.settings.fault_budget;
  return fmt::format(
      "this controller needs to hear from {} of its {} neighbours, and those that are silent or "
      "lost their disks may be {} in all; {} have answered, of which {} lost theirs. {}",
      quorum_size(context_.settings), neighbours_.size(), budget, promised, forgot,
      forgot > budget ? fmt::format("Seed {} of those, and no more, with a copy of an up-to-date "
                                    "node's data folder",
                                    forgot - budget)
      : could_be_forced() ? "Bring up the others, or see " + force_advice(stream_.source())
      : is_any_restarted  ? "Bring up the others. Some have restarted, and must catch up with each "
                            "other first: see their status"
                          : "Bring up the others");
}

}  // namespace toruscast

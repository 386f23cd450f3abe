#include "broadcast/bulk_receiver.h"

#include <bit>

#include "broadcast/claims.h"

namespace toruscast {
namespace {

// A node that lacks this many entries is behind, and counts as such for kBulkHold afterwards.
constexpr uint64_t kBulkLagEntries = kWindowEntries / 4;
constexpr Duration kBulkHold = 1s;
// A node that has found the trees without shards tries them again after this time.
constexpr Duration kShardlessHold = 5s;
// Each change of the path stalls a stream, so links count as full for this long afterwards.
constexpr Duration kFullLinksLinger = 5s;
// A run takes the place of the shards, which fill four lanes. A longer one would gain nothing.
constexpr size_t kMostRunBytes = 2 * MiB;
constexpr size_t kLargestEntryCost = bulk_cost(kMaxEntryBytes);
constexpr uint64_t kWidestStride = 16;
// The stride suits the usual entries. Where larger ones follow each other, a run must exceed its
// budget to reach the next vote. So many runs may do that at once, each by so much.
constexpr size_t kMostOverdrawnRuns = 4;
constexpr size_t kMostOverdraftBytes = 256 * KiB;
constexpr int64_t kCostSmoothing = 16;
// A supplier may trail another neighbour by this many round trips, and at least by this time.
constexpr int kTrialRoundTrips = 2;
constexpr Duration kShortestTrial = 20ms;
constexpr int kTrialStepGaps = 4;
// Nodes that share a machine fall behind together. If each then turned to a neighbour outside, the
// machine would take every byte many times. So a distant neighbour must lead by this much more.
constexpr int kTrialsForDistance = 4;
// A supplier is passed over for this long, doubled at each further failure up to four times.
constexpr Duration kShunOfSlow = 500ms;
constexpr Duration kShunOfFalse = 10s;
constexpr uint8_t kMostDoublings = 4;
// After a false run, the node takes only decided entries for this long.
constexpr Duration kDecidedOnlyFor = 2s;
// Each change of what the neighbours are asked to tell costs a frame on every link.
constexpr Duration kPositionsLinger = 200ms;
// If no entry comes for this long, the node leaves the bulk path for kBulkAbsence.
constexpr Duration kLongestStall = 1s;
constexpr Duration kBulkAbsence = 3s;

uint32_t hops_between(const Shape& shape, NodeId one, NodeId other) {
  uint32_t hops = 0;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    const auto [low, high] =
        std::minmax({shape.coordinates(one)[axis], shape.coordinates(other)[axis]});
    hops += std::min(high - low, shape.side(axis) - (high - low));
  }
  return hops;
}

}  // namespace

BulkReceiver::BulkReceiver(Context& context, const Controller& controller, const TreeFamily& own,
                           const SpareTrees& spares, const HeadTracker& heads,
                           const BulkSender& sender, EntryRun& run)
    : context_(context),
      controller_(controller),
      own_(own),
      spares_(spares),
      heads_(heads),
      sender_(sender),
      run_(run),
      usual_cost_(kLargestEntryCost / 2) {
  const Shape& shape = context.settings.shape;
  const NodeId self = context.settings.self;
  for (Port port : context.ports) {
    // The controller has enough to send, so it supplies only where nobody else does.
    neighbours_[port.value].is_upstream =
        port != own.root_port() &&
        hops_between(shape, controller.node, shape.neighbour(self, port)) <
            hops_between(shape, controller.node, self);
  }
}

BulkReceiver::~BulkReceiver() { context_.overdrawn_runs -= is_overdrawn_; }

size_t BulkReceiver::budget_bytes() const {
  const size_t lanes = context_.settings.shape.majority() * own_.tally().lane_bytes();
  return std::clamp(lanes, 2 * kLargestEntryCost, kMostRunBytes);
}

// Liars cannot lengthen it, since it leaves out as many of the slowest links as may lie. Once more
// suppliers than that have failed in a row, it must have been too short.
Duration BulkReceiver::patience() const {
  Claims<Duration> round_trips;
  for (Port port : context_.ports) round_trips.add(context_.links.credit(port).last_round_trip());
  const size_t rank = context_.settings.fault_budget + 1;
  const Duration round_trip =
      std::max(round_trips.reached_by(rank), context_.round_trips.round_trip());
  return std::max(kShortestTrial, kTrialRoundTrips * round_trip) * (1 + slow_suppliers_ / rank);
}

bool BulkReceiver::receive(Port port, const BulkPiece& piece) {
  if (port != supplier_ || piece.session != session_) return false;
  if (piece.offset == 0) received_ += bulk_cost(piece.entry_bytes);
  const Index end = run_.end();
  // planted: a-run-has-no-end
  if (received_ > credit_) {
    ++context_.port_status[port.value].bad_frames;
    shun_supplier(kShunOfFalse);
    return true;
  }
  if (!run_.add(piece)) {
    reject_run();
    return true;
  }
  if (run_.end() == end) return piece.index < next();  // It may be owed credit.
  context_.bulk_bytes[port.value] += bulk_cost(piece.entry_bytes);
  return true;
}

void BulkReceiver::note_position(Port port) {
  if (!supplier_ || port == supplier_) return;
  // Bytes seldom flow towards the source for more than one hop, so a neighbour that is nearer to it
  // need only be level. If they do, the circle is broken like any other stall.
  const bool is_level = neighbours_[port.value].is_upstream && position(port) >= next();
  if (!(is_level || position(port) > run_.end()) || sender_.supplies(port) || !can_supply(port))
    return;
  auto its = rank(port);
  auto best = rank(better_supplier_.value_or(*supplier_));
  std::get<3>(its) = std::get<3>(best) = 0;  // The tie-break is not worth a change.
  if (its < best) better_supplier_ = port;
}

void BulkReceiver::link_down(Port port) {
  if (port == supplier_) set_supplier(std::nullopt);
  to_cancel_.reset(port.value);
}

EntryPtr BulkReceiver::proven_entry() {
  const auto try_family = [this](const TreeFamily& family) {
    if (run_.first_proven()) return;
    proven_by_ = family.id();
    if (!run_.prove(family.tally())) reject_run();
  };
  try_family(own_);
  // A spare votes for every entry, so it would always win, and stay open although it is not needed.
  if (stride_ > 1 && own_.tally().majority_for(first_voted_from(run_.end())))
    return run_.first_proven();
  for (const SpareFamily* spare : spares_.active()) try_family(spare->trees());
  return run_.first_proven();
}

void BulkReceiver::advance() {
  if (const EntryPtr entry = run_.first_proven()) {
    const auto cost = static_cast<int64_t>(bulk_cost(entry->bytes().size()));
    usual_cost_ += (cost - usual_cost_) / kCostSmoothing;
  }
  run_.advance(next());
  stalled_since_.reset();
}

void BulkReceiver::give_up() {
  given_up_until_ = context_.now + kBulkAbsence;
  run_.clear();
  set_supplier(std::nullopt);
}

void BulkReceiver::restart_timers() {
  trials_ = {};
  stalled_since_.reset();
}

// Where the links are what is full, the Puller does better, since it uses all of them at once.
bool BulkReceiver::is_wanted() {
  const Time now = context_.now;
  if (now < given_up_until_) return false;
  const Index far_ahead = next() + kBulkLagEntries;
  const auto is_far_ahead = [&](Port port) { return own_.relay().child(port).next() >= far_ahead; };
  // Inside a block that is behind, the neighbours are no further, and pass on only votes.
  if ((heads_.head() >= far_ahead && (is_active_ || own_.tally().is_starved())) ||
      size_t(std::ranges::count_if(context_.ports, is_far_ahead)) >
          context_.settings.fault_budget) {
    behind_until_ = now + kBulkHold;
  }
  // Neighbours hear of the head at different times. One that stayed behind on the trees would hold
  // up the votes of those that have left them, until its next report.
  const auto is_on_this_path = [this](Port port) {
    return own_.relay().child(port).vote_stride() > 0;
  };
  if (!is_active_ && heads_.head() >= next() + kBulkLagEntries / 8 &&
      size_t(std::ranges::count_if(context_.ports, is_on_this_path)) >
          context_.settings.fault_budget) {
    behind_until_ = now + kBulkHold;
  }
  // Trees that lead through nodes on this path bring no shards, and a pull for each entry is dear.
  if (!is_active_ && own_.tally().is_starved() && has_neighbour_on_long_turns()) {
    const auto majority = own_.tally().majority_for(next());
    if (majority && majority->votes - majority->shards > context_.coder.parity_trees())
      context_.lacks_shards_until = now + kShardlessHold;
  }
  const bool saves_work = context_.has_long_turns || now < context_.lacks_shards_until;
  return (saves_work && !lacks_only_bandwidth()) ||
         (now < behind_until_ && !context_.is_congested());
}

// The links of a starved node can seem full. And one that shares a machine stays on this path, or
// the machine would take each byte many times. See journal/bugs/slow-links-half-used.md.
bool BulkReceiver::lacks_only_bandwidth() const {
  return context_.has_cores && context_.distant_links.none() &&
         context_.links.was_congested_since(context_.now - kFullLinksLinger);
}

bool BulkReceiver::has_neighbour_on_long_turns() const {
  return std::ranges::any_of(context_.ports, [this](Port port) {
    return context_.links.neighbours_interval(port) >= kLongTurn;
  });
}

// A wider stride costs nothing, and a narrower one has the parents send their votes again. So it
// widens only with room to spare, and narrows only when it must.
void BulkReceiver::choose_stride() {
  const size_t budget = budget_bytes();
  const auto fits = [&](uint64_t stride, size_t entry_cost) {
    return (stride - 1) * entry_cost + kLargestEntryCost <= budget &&
           stride * kLargestEntryCost <= budget + kMostOverdraftBytes;
  };
  const uint64_t lacking = std::max(heads_.head() + 1, next()) - next();
  if (stride_ == 0 || first_voted_from(next()) > heads_.head()) stride_ = 1;
  while (stride_ > 1 && !fits(stride_, usual_cost_ * 3 / 4)) stride_ /= 2;
  if (lacking < kBulkLagEntries && !context_.lag.is_behind()) return;
  for (uint64_t wider = 2 * stride_;
       wider <= std::min(kWidestStride, lacking / 2) && fits(wider, usual_cost_ * 5 / 4);
       wider *= 2)
    stride_ = static_cast<uint8_t>(wider);
}

Index BulkReceiver::first_voted_from(Index index) const {
  return Index((index.value + stride_ - 1) / stride_ * stride_);
}

bool BulkReceiver::has_majority_past_run() const {
  const Index end = run_.end();
  return own_.tally().majority_for(first_voted_from(run_.end())) ||
         std::ranges::any_of(spares_.active(), [end](const SpareFamily* spare) {
           return spare->trees().tally().majority_for(end).has_value();
         });
}

// The first entry that the neighbour has not decided, by its own word. A controller has no window.
Index BulkReceiver::position(Port port) const {
  return port == own_.root_port() ? heads_.head(own_.routes().in[port.value]) + 1
                                  : own_.relay().child(port).next();
}

bool BulkReceiver::can_supply(Port port) const {
  return context_.port_status[port.value].up && context_.shares(port, controller_) &&
         heads_.start(own_.routes().in[port.value]) <= run_.end();
}

// The last part spreads the sources, and the nodes, evenly over links that are equally good.
BulkReceiver::Rank BulkReceiver::rank(Port port) const {
  const Neighbour& neighbour = neighbours_[port.value];
  const uint64_t mixed = (uint64_t{controller_.source.value} * 8191 + context_.settings.self.value +
                          uint64_t{port.value} * 131071) *
                         0x9e3779b97f4a7c15;
  const auto spread = static_cast<uint32_t>((mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9 >> 33);
  // The longest turns show a starved machine, whose delay all the nodes below would share.
  const bool is_starved =
      context_.distant_links[port.value] && context_.links.neighbours_interval(port) > kLongTurn;
  return {context_.now < neighbour.shunned_until || is_starved, context_.distant_links[port.value],
          !neighbour.is_upstream, port == own_.root_port() ? UINT32_MAX : spread};
}

std::optional<Port> BulkReceiver::best_of(const auto& is_candidate) const {
  std::optional<Port> best;
  for (Port port : context_.ports) {
    if (port == supplier_ || !is_candidate(port) || !can_supply(port)) continue;
    if (!best || rank(port) < rank(*best)) best = port;
  }
  return best;
}

Time BulkReceiver::step(Situation situation) {
  const bool was_active = std::exchange(is_active_, situation.is_allowed && is_wanted());
  if (!is_active_) {
    if (was_active) {
      run_.clear();
      set_supplier(std::nullopt);
      restart_timers();
      stride_ = 0;
      context_.overdrawn_runs -= std::exchange(is_overdrawn_, false);
      slow_suppliers_ = 0;
      awaits_bytes_ = false;
    }
    return to_cancel_.none() || send_requests() ? Time::max() : context_.now + kShortestTrial;
  }

  choose_stride();
  Time wake =
      context_.has_long_turns ? Time::max() : std::max(behind_until_, context_.lacks_shards_until);
  if (const auto better = std::exchange(better_supplier_, std::nullopt);
      better && can_supply(*better)) {
    set_supplier(better);
  }
  if (is_decided_only_ && context_.now >= decided_only_until_) restart_session();
  awaits_bytes_ = has_majority_past_run();
  if (awaits_bytes_) needs_positions_until_ = context_.now + kPositionsLinger;
  if (situation.is_held_up) {
    restart_timers();
  } else {
    wake = std::min({wake, judge_supplier(), watch_for_stall()});
    if (context_.now < given_up_until_) return step(situation);
  }

  if (situation.gets_entries_whole && !awaits_bytes_ && context_.now >= behind_until_) {
    set_supplier(std::nullopt);
  } else if (!supplier_) {
    const auto is_ahead = [this](Port port) { return position(port) > run_.end(); };
    const auto is_upstream = [this](Port port) {
      const Neighbour& neighbour = neighbours_[port.value];
      return neighbour.is_upstream && context_.now >= neighbour.shunned_until;
    };
    set_supplier(awaits_bytes_ && best_of(is_ahead) ? best_of(is_ahead) : best_of(is_upstream));
  }
  return send_requests() ? wake : std::min(wake, context_.now + kShortestTrial);
}

// A wait for bytes is no fault of the supplier's unless another neighbour has them. The supplier
// must then draw level with that neighbour in time, or keep its link busy. One that lets an entry
// go just before each timeout does neither.
Time BulkReceiver::judge_supplier() {
  const bool has_credit = credit_ >= received_ + kLargestEntryCost ||
                          run_.bytes() + kLargestEntryCost <= budget_bytes() * 3 / 4;
  if (!supplier_ || !awaits_bytes_ || !has_credit) {
    trials_ = {};
    if (!awaits_bytes_) slow_suppliers_ = 0;
    return Time::max();
  }
  const uint64_t link_bytes = context_.bulk_bytes[supplier_->value];
  const PortSet further = context_.distant_links[supplier_->value] ? 0 : context_.distant_links;
  // A starved node reads late, and a change would cost it all that is under way.
  const Duration own_delay =
      context_.lag.is_behind() ? kTrialStepGaps * context_.links.step_gap() : 0s;
  Time wake = Time::max();
  for (const bool is_further : {false, true}) {
    std::optional<Trial>& trial = trials_[is_further];
    // While this node's own links are full, no other neighbour's entries would come sooner.
    const bool is_busy =
        trial && (context_.is_congested() || link_bytes >= trial->link_bytes + budget_bytes() / 2);
    if (trial && (run_.end() >= trial->goal || (run_.end() > trial->began_at && is_busy))) {
      trial.reset();
      slow_suppliers_ = 0;
    }
    const std::optional<Port> rival = best_of([&](Port port) {
      return further[port.value] == is_further && position(port) > run_.end();
    });
    if (!rival) continue;
    if (!trial) trial = {position(*rival), run_.end(), link_bytes, context_.now};
    // One that has failed lately may only be claiming to have the entries.
    const bool is_doubtful = is_further || context_.now < neighbours_[rival->value].shunned_until;
    // planted: a-slow-supplier-is-kept
    const Time due = trial->since + own_delay + patience() * (is_doubtful ? kTrialsForDistance : 1);
    if (context_.now < due) {
      wake = std::min(wake, due);
      continue;
    }
    slow_suppliers_ += position(*supplier_) >= trial->goal;
    shun_supplier(kShunOfSlow);
    set_supplier(rival);
    if (slow_suppliers_ > context_.ports.size()) give_up();
    return context_.now;
  }
  return wake;
}

// Votes for a later entry may never come although those for the next would, as when the controller
// has died. And it may be that no neighbour has the bytes, although the trees could bring them.
Time BulkReceiver::watch_for_stall() {
  if (stride_ == 1 && !awaits_bytes_) {
    stalled_since_.reset();
    return Time::max();
  }
  if (!stalled_since_) stalled_since_ = context_.now;
  // planted: the-bulk-path-is-never-left
  const Time due = *stalled_since_ + kLongestStall + patience() * context_.ports.size();
  if (context_.now >= due) give_up();
  return due;
}

// An honest supplier may have passed on a liar's entries, so it is first asked for decided ones.
void BulkReceiver::reject_run() {
  decided_only_until_ = context_.now + kDecidedOnlyFor;
  if (!is_decided_only_) return restart_session();
  ++context_.port_status[supplier_->value].bad_copies;
  shun_supplier(kShunOfFalse);
}

void BulkReceiver::shun_supplier(Duration least) {
  Neighbour& neighbour = neighbours_[supplier_->value];
  if (context_.now > neighbour.shunned_until + least * (1 << kMostDoublings))
    neighbour.failures = 0;
  neighbour.shunned_until = context_.now + least * (1 << neighbour.failures);
  neighbour.failures = std::min<uint8_t>(neighbour.failures + 1, kMostDoublings);
  set_supplier(std::nullopt);
}

void BulkReceiver::set_supplier(std::optional<Port> port) {
  if (port == supplier_) return;
  if (supplier_ && credit_ > 0) to_cancel_.set(supplier_->value);
  supplier_ = port;
  better_supplier_.reset();
  trials_ = {};
  restart_session();
}

// The run stays, or a slow node that changes its supplier often might never reach a voted entry.
// But only a session of decided entries can lead to blame, so that one inherits nothing unproven.
void BulkReceiver::restart_session() {
  received_ = credit_ = 0;
  session_ = ++context_.bulk_sessions;
  is_decided_only_ = context_.now < decided_only_until_;
  is_decided_only_ ? run_.drop_unproven() : run_.drop_partial();
}

// Returns false if a link had no room, or if the run waits for an overdraft.
bool BulkReceiver::send_requests() {
  for (Port port; to_cancel_.any() && port.value < context_.ports.size(); ++port) {
    if (!to_cancel_[port.value] || !context_.can_send(port)) continue;
    context_.links.send(port, BulkRequest{controller_.source});
    to_cancel_.reset(port.value);
  }
  const size_t budget = budget_bytes();
  // Nothing frees any credit until the run has reached a vote, so it must have enough for that.
  const Index voted_end = supplier_ && stride_ > 1 ? first_voted_from(next()) + 1 : Index();
  const bool needs_more = run_.end() < voted_end;
  const bool exceeds = run_.bytes() + (needs_more ? kLargestEntryCost : 0) > budget;
  context_.overdrawn_runs -= is_overdrawn_;
  is_overdrawn_ =
      exceeds && (is_overdrawn_ || (needs_more && context_.overdrawn_runs < kMostOverdrawnRuns));
  context_.overdrawn_runs += is_overdrawn_;
  if (!supplier_) return to_cancel_.none();
  if (needs_more && exceeds && !is_overdrawn_) return false;

  const uint64_t credit = received_ + std::max(budget - std::min(budget, run_.bytes()),
                                               needs_more ? kLargestEntryCost : 0);
  const bool is_short = needs_more && credit_ < received_ + kLargestEntryCost;
  if (credit >= credit_ + budget / 4 || (is_short && credit > credit_)) {
    if (to_cancel_[supplier_->value] || !context_.can_send(*supplier_)) return false;
    credit_ = credit;
    context_.links.send(*supplier_, BulkRequest{controller_.source, session_, run_.end(), credit,
                                                is_decided_only_});
  }
  return to_cancel_.none();
}

}  // namespace toruscast

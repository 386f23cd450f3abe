#include "broadcast/stream.h"

#include <algorithm>

#include "base/prefetch.h"

namespace toruscast {

Stream::Stream(Context& context, const Controller& controller, Agenda::Item& agenda)
    : Flow(controller.weight),
      context_(context),
      agenda_(agenda),
      controller_(controller),
      source_(controller.source),
      restarted_at_(controller.restarted_at),
      own_(context, source(), kOwnFamily, controller.node, context.least_lane_bytes),
      spares_(context, controller, own_),
      limiter_(is_own() ? SourceLimiter::at_controller(controller.rate)
                        : SourceLimiter::at_neighbour(controller.rate)),
      validator_(context.settings, controller),
      lag_balancer_(context, controller),
      pull_server_(context, source()),
      heads_(context.settings),
      gaps_(context, controller, own_, heads_),
      puller_(context, source(), own_, spares_, heads_),
      run_(source(), next()),
      bulk_sender_(context, source(), own_, run_),
      bulk_(context, controller, own_, spares_, heads_, bulk_sender_, run_),
      backfill_(context, source(), routes(), is_own()),
      macs_(context, controller, own_.relay()) {
  for (Port port : context.ports) own_.set_open(port, true);
  follow_store();
  stir();
}

void Stream::adopt() {
  set_weight(controller_.weight);
  limiter_.set_rate(controller_.rate);
  lag_balancer_.adopt();
  // planted: an-entry-waits-past-its-version
  if (std::exchange(waits_for_manifest_, false)) reconsider();
  stir();
}

void Stream::link_down(Port port) {
  own_.link_down(port);
  advertised_[port.value] = {};
  backfill_.link_down(port);
  puller_.link_down(port);
  pull_server_.link_down(port);
  bulk_.link_down(port);
  bulk_sender_.link_down(port);
  // A dead source's last word stays true.
  if (port != source_port()) heads_.forget(routes().in[port.value]);
  spares_.link_down(port);
  stir();
}

void Stream::prefetch() const {
  toruscast::prefetch(this, sizeof *this - MacTree::kTableBytes);
  own_.tally().prefetch();
  for (Port port : context_.ports) own_.relay().child(port).prefetch();
  toruscast::prefetch(controller_);
  context_.store.prefetch(source_);
}

// The steps of one decision read these one after another.
void Stream::prefetch_for_decision() {
  if (previous_) toruscast::prefetch(*previous_);
  if (const EntryPtr& entry = run_.find(next())) entry->prefetch();
  toruscast::prefetch(macs_.mac_for(next()));
  prefetch_elements(controller_.keys);
  controller_.topics.prefetch();
  context_.recent_votes.prefetch(source_);
  context_.store.prefetch_for_append(source_);
}

void Stream::receive(Port port, const Copy& copy) {
  // planted: families-share-a-tally
  ++context_.port_status[port.value].copies;
  const bool is_counted =
      copy.family == kOwnFamily ? own_.receive(port, copy) : spares_.receive(port, copy);
  if (is_counted) ask_for_step();
  if (own_.must_start_over(port)) stir();
}

void Stream::receive(Port port, const Pull& pull) {
  pull_server_.receive(port, pull);
  ask_for_step();
}

void Stream::receive(Port port, const Pulled& pulled) {
  if (puller_.receive(port, pulled)) reconsider();
}

void Stream::receive(Port port, const BulkRequest& request) {
  bulk_sender_.receive(port, request);
  if (bulk_sender_.has_next(port)) ask_for_step();
}

void Stream::receive(Port port, const BulkPiece& piece) {
  if (bulk_.receive(port, piece)) ask_for_step();
}

// The votes that are here already may now be enough.
void Stream::reconsider() {
  own_.reconsider();
  for (SpareFamily* spare : spares_.active()) spare->trees().reconsider();
  ask_for_step();
}

void Stream::receive(Port port, const Retract& retract) {
  retract.family == kOwnFamily ? own_.retract(port, retract.from) : spares_.receive(port, retract);
  stir();
}

// Most windows only move on, past all that there is to send, and take no step. Most extents only
// name a head that the log has passed, and take none either.
void Stream::receive(Port port, const Window& window) {
  if (window.family != kOwnFamily) {
    spares_.receive(port, window);
    return ask_for_step();
  }
  ChildProgress& child = own_.relay().child(port);
  const std::tuple before(child.is_open(), child.wants_shards(), child.is_pulling(),
                          child.vote_stride());
  child.move_window(window);
  bulk_.note_position(port);
  if (own_.has_next(port) || puller_.is_starved() || bulk_.awaits_bytes()) ask_for_step();
  agenda_.ask_for_tick();  // the child's extent depends on where it waits
  if (before !=
      std::tuple(child.is_open(), child.wants_shards(), child.is_pulling(), child.vote_stride()))
    stir();
}

void Stream::receive(Port port, const RangeAdvert& told) {
  const Tree tree = routes().in[port.value];
  const Index start = heads_.start(tree);
  const bool is_news = !heads_.is_heard(tree) || std::max(heads_.head(tree), told.head) >= next();
  const bool is_void = speaks_of_void_entries(told);
  if (port == source_port()) {
    source_range_ = is_void ? RangeAdvert{source()} : told;
  } else {
    is_void ? heads_.forget(tree) : heads_.hear(tree, told);
  }
  // A healthy node trails a parent by far less than it has decided since the last tick. Once it
  // has lagged for long, its children know that.
  heard_of_lag_ |= !is_void && told.head >= next() &&
                   told.head - next() >= next() - next_at_tick_ && lag_balancer_.lag() < kMaxLag;
  if (is_news) ask_for_step();
  if (heard_of_lag_ || port == source_port() || start != heads_.start(tree)) stir();
}

void Stream::receive(Port port, const BackfillRequest& request) {
  backfill_.receive(port, request);
  stir();
}

void Stream::receive(Port port, const BackfillReply& reply) {
  backfill_.receive(port, reply);
  stir();
}

bool Stream::vote(const Entry& entry) {
  if (own_.add_certified_vote(entry)) ask_for_step();
  return has_voted(entry.index());
}

bool Stream::has_voted(Index index) const {
  const Tally::Vote* vote = own_.tally().find(source_tree(), index);
  return index < next() || (vote && vote->certified);
}

void Stream::set_committed(Index index) {
  committed_ = index;
  if (committed_ >= next()) agenda_.ask_for_tick();
}

bool Stream::has_next(Port port) const {
  return own_.has_next(port) || pull_server_.has_next(port) || bulk_sender_.has_next(port) ||
         std::ranges::any_of(spares_.active(), [port](const SpareFamily* spare) {
           return spare->trees().has_next(port);
         });
}

// The source's own trees go first, so a spare wins only where they really fall short.
bool Stream::send_next(Port port) {
  const auto was_sent = [this](Sending outcome) {
    if (outcome == Sending::kLater) ask_for_step();
    return outcome == Sending::kSent;
  };
  const auto send_spare = [&](SpareFamily* spare) {
    // planted: undecided-copy-passed-on-in-another-family
    return was_sent(spare->trees().send_next(port));
  };
  return was_sent(own_.send_next(port)) || std::ranges::any_of(spares_.active(), send_spare) ||
         was_sent(pull_server_.send_next(port, relay().child(port).next())) ||
         was_sent(bulk_sender_.send_next(port));
}

EntryPtr Stream::decide() {
  yields_ = waits_for_disk_ = false;
  if (!own_.tally().may_decide() && spares_.active().empty() && !bulk_.has_entries())
    return nullptr;
  prefetch_for_decision();
  waits_for_disk_ = context_.store.congested(source());
  if (waits_for_disk_) {
    lag_balancer_.note_wait_for_disk();
    return nullptr;
  }
  // An entry whose bytes are being pulled is seen through, or the wait would count against its
  // suppliers.
  yields_ = !is_own() && !own_.tally().is_starved() && lag_balancer_.must_wait();
  if (yields_) return nullptr;
  EntryPtr entry = bulk_.has_entries() ? decide_in_bulk() : nullptr;
  if (entry) return entry;
  entry = decide_by(own_);
  // A compromised controller can do this alone: its neighbours confirm only a plain copy's digest.
  if (own_.tally().false_shards() > context_.settings.fault_budget) {
    alarm_ = fmt::format(
        "a majority of the trees agreed on entry {}, but {} or more brought false "
        "shards of it",
        next(), own_.tally().false_shards());
  }
  for (size_t i = 0; !entry && !is_contradicted() && i < spares_.active().size(); ++i) {
    entry = decide_by(spares_.active()[i]->trees());
  }
  return entry;
}

EntryPtr Stream::decide_by(TreeFamily& family) {
  const EntryPtr pulled = puller_.next_entry();
  const EntryPtr entry = family.majority_entry(pulled ? pulled : staged_next());
  if (!entry) return nullptr;
  if (const Validity validity = check(*entry, puller_.newest_to_vouch_for(*entry));
      validity != Validity::kValid) {
    objection_ = describe(validity);
    waits_for_manifest_ = validity == Validity::kUnknownVersion;
    // What a revoked controller left in the trees is no news, and its successor replaces it.
    const bool is_left_over = next() > controller_.fence() &&
                              generation_of(entry->header().incarnation) < controller_.generation();
    if (waits_for_manifest_ || is_left_over) return nullptr;
    if (previous_ && validity == Validity::kDoesNotFollow && validator_.is_signed(*entry)) {
      of_another_history_ = {&family, entry->digest()};
    }
    alarm_ = fmt::format("a majority of the trees agreed on entry {}, but {}", next(), objection_);
    return nullptr;
  }
  accept(entry, family.id());
  return entry;
}

// An entry that is not valid is left to the trees, which tell a fork from what a revocation left.
EntryPtr Stream::decide_in_bulk() {
  const EntryPtr entry = waits_for_manifest_ ? nullptr : bulk_.proven_entry();
  if (!entry) return nullptr;
  const Validity validity = check(*entry, bulk_.voucher());
  if (validity == Validity::kValid) {
    accept(entry, bulk_.proven_by());
    return entry;
  }
  waits_for_manifest_ = validity == Validity::kUnknownVersion;
  if (waits_for_manifest_) {
    objection_ = describe(validity);
  } else {
    bulk_.give_up();
  }
  return nullptr;
}

bool Stream::is_contradicted() const {
  if (!of_another_history_) return false;
  const auto majority = of_another_history_->first->tally().majority_for(next());
  return majority && majority->digest == of_another_history_->second;
}

Validity Stream::check(const Entry& entry, const Entry& voucher) {
  if (entry.index() != next() || (is_after_gap() && is_past_fence()))
    return Validity::kDoesNotFollow;
  return validator_.check_next({entry, &macs_.mac_for(entry.index())}, previous_.get(),
                               {voucher, &macs_.mac_for(voucher.index())});
}

void Stream::accept(const EntryPtr& entry, Family by) {
  INVARIANT(entry->index() == next());
  // Honest trees may still hold votes for what a revoked controller sent past its fence.
  const bool may_be_left_over = controller_.generation() > Generation() &&
                                next() > controller_.fence() &&
                                next() - controller_.fence() <= kWindowEntries;
  const TreeSet outvoted = own_.decided(*entry);
  for (Port port : context_.ports) {
    if (!outvoted[routes().in[port.value].value] || may_be_left_over) continue;
    ++context_.port_status[port.value].bad_copies;
    stats_.note_outvoted(port, context_.now);
  }
  if (source_port()) compare_with_staged(*entry);
  spares_.decided(*entry, by, context_.now);
  context_.round_trips.note_entry();
  if (entry->header().marks & Header::kBacklogged) puller_.fall_behind();
  context_.store.append(entry);
  context_.recent_votes[source()].add(*entry);
  gaps_.note_decided();
  stats_.note_progress(context_.now);
  follow_store();
  lag_balancer_.note_decided(*entry, is_outpaced());
}

EntryPtr Stream::staged_next() const {
  if (!source_port()) return nullptr;
  const auto& staged = context_.store.staged(source());
  return staged.empty() ? nullptr : staged.front().entry;
}

// At the controller's neighbour, for an entry that the trees have decided.
void Stream::compare_with_staged(const Entry& decided) {
  const EntryPtr own = staged_next();
  had_it_staged_ = own && own->digest() == decided.digest();
  if (had_it_staged_) return;
  // It also pays for what only the others staged. Otherwise a controller could multiply its rate by
  // leaving out each neighbour in turn.
  // planted: neighbours-pay-only-for-what-they-stage
  charge(decided);
  if (own && own->index() == decided.index() &&
      own->header().incarnation == decided.header().incarnation) {
    report_equivocation(decided);
  }
}

void Stream::report_equivocation(const Entry& entry) {
  if (generation_of(entry.header().incarnation) < controller().generation()) return;  // revoked
  alarm_ = fmt::format("the controller sent two values for seq {} in incarnation {}",
                       entry.header().first_seq, entry.header().incarnation);
}

// The store moves on by more than one entry only over a gap.
void Stream::follow_store() {
  if (const Index stored = context_.store.next(source()); stored != next()) {
    own_.pass_gap(stored);
    spares_.pass_gap(stored, context_.now);
    lag_balancer_.note_gap();
    stats_.note_progress(context_.now);
    stats_.note_lag(context_.now, 0);
    stir();
  }
  puller_.advance();
  bulk_.advance();
  const bool has_previous = next() > context_.store.floor(source());
  previous_ = has_previous ? context_.store.read(source(), next() - 1) : nullptr;
  waiting_since_.reset();
  objection_.clear();
  waits_for_manifest_ = false;
  of_another_history_.reset();
  ask_for_step();
}

void Stream::set_lane_bytes(size_t bytes) {
  if (bytes != own_.tally().lane_bytes()) stir();
  own_.set_lane_bytes(bytes);
}

void Stream::close_window() {
  window_open_ = false;
  for (Port port : context_.ports) own_.set_open(port, false);
  close_spares();
}

void Stream::open_window() {
  window_open_ = true;
  for (Port port : context_.ports) own_.set_open(port, true);
  stir();
}

void Stream::close_spares() {
  spares_.close_all();
  stir();
}

}  // namespace toruscast

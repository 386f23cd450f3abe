#include "broadcast/stream.h"

#include <algorithm>

#include "base/prefetch.h"

namespace toruscast {

Stream::Stream(Context& context, const Controller& controller, StreamAgenda& agenda, Time now)
    : context_(context),
      agenda_(agenda),
      controller_(controller),
      source_(controller.source),
      own_(context, source(), kOwnFamily, controller.node, context.settings.least_lane_bytes()),
      parity_(context.coder),
      spares_(context, controller, own_),
      limiter_(is_own() ? SourceLimiter::at_controller(controller.rate)
                        : SourceLimiter::at_neighbour(controller.rate)),
      started_(now),
      heads_(context.settings),
      macs_(context, controller),
      backfill_(context, source(), routes(), is_own()) {
  for (Port port : context.ports) own_.set_open(port, true);
  follow_store();
}

void Stream::link_down(Port port) {
  own_.link_down(port);
  advertised_[port.value] = {};
  backfill_.link_down(port);
  // A dead source's last word stays true.
  if (port != source_port()) heads_.forget(routes().in[port.value]);
  spares_.link_down(port);
  for (const SpareFamily& spare : spares_.families()) {
    heads_.hear(spare.trees().id(), spare.trees().routes().in[port.value], {});
  }
  stir();
}

// At the first frame that will make for a step.
void Stream::prefetch() const {
  if (agenda_.counted) return;
  toruscast::prefetch(this, &heads_);
  heads_.prefetch();
  own_.tally().prefetch();
  toruscast::prefetch(controller_);
  if (previous_) toruscast::prefetch(*previous_);
  context_.store.prefetch(source_);
}

void Stream::receive(Port port, const Copy& copy) {
  if (copy.index >= next()) prefetch();
  ++context_.port_status[port.value].copies;
  agenda_.counted |=
      copy.family == kOwnFamily ? own_.receive(port, copy) : spares_.receive(port, copy);
  if (copy.family == kOwnFamily) parity_.note_copy(routes().in[port.value], copy, context_.now);
}

// Most windows only move on, past all that there is to send, and take no step. Most extents only
// name a new head, and take a short one.
void Stream::receive(Port port, const Window& window) {
  if (window.family != kOwnFamily) {
    spares_.receive(port, window);
    return stir();
  }
  ChildProgress& child = own_.relay().child(port);
  const std::pair before(child.is_open(), child.wants_shards());
  child.move_window(window);
  agenda_.counted |= own_.relay().has_news_for(port, own_.tally());
  agenda_.news_for_tick = true;  // the child's extent depends on where it waits
  agenda_.stirred |= before != std::pair(child.is_open(), child.wants_shards());
}

void Stream::receive(Port port, const RangeAdvert& extent) {
  prefetch();
  const Index start = heads_.start(routes().in[port.value]);
  if (port == source_port()) {
    source_range_ = extent;
    source_range_->hearsay = 0;  // or it could have all six trees count as silent
  } else {
    heads_.hear(routes().in[port.value], extent);
  }
  for (const SpareFamily& spare : spares_.families()) {
    if (!spare.listens_to(port)) continue;
    const TreeFamily& trees = spare.trees();
    heads_.hear(trees.id(), trees.routes().in[port.value], extent.spares[trees.id().value - 1]);
  }
  agenda_.counted = true;
  agenda_.stirred |= port == source_port() || start != heads_.start(routes().in[port.value]);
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
  agenda_.counted |= own_.add_certified_vote(entry);
  return has_voted(entry.index());
}

bool Stream::has_voted(Index index) const {
  const Tally::Vote* vote = own_.tally().find(source_tree(), index);
  return index < next() || (vote && vote->certified);
}

// The source's own trees go first, so a spare wins only where they really fall short.
bool Stream::send_round() {
  if (own_.send_round() || spares_.send_round()) return true;
  agenda_.blocked = own_.relay().is_blocked() || spares_.is_blocked();
  return false;
}

EntryPtr Stream::decide() {
  if (context_.store.congested(source())) return nullptr;
  EntryPtr entry = decide_by(own_);
  for (size_t i = 0; !entry && i < spares_.active().size(); ++i) {
    entry = decide_by(spares_.active()[i]->trees());
  }
  return entry;
}

EntryPtr Stream::decide_by(TreeFamily& family) {
  const EntryPtr entry = family.majority_entry(staged_next());
  if (!entry) return nullptr;
  if (const Result<> checked = check(*entry); !checked) {
    objection_ = checked.error();
    // What a revoked controller left in the trees is no news, and its successor replaces it.
    const bool is_left_over = next() > controller_.fence() &&
                              generation_of(entry->header().incarnation) < controller_.generation();
    if (is_left_over) return nullptr;
    alarm_ = fmt::format("a majority of the trees agreed on entry {}, but {}", next(), objection_);
    return nullptr;
  }
  accept(entry, family.id());
  return entry;
}

// Checks the hash chain, the topics and the signature. Within the fault budget, and with an honest
// controller, a majority already implies all three.
Result<> Stream::check(const Entry& entry) {
  const bool after_gap = !previous_ && next() > Index{1};
  if (entry.source() != source() || entry.index() != next() ||
      !(after_gap || entry.follows(previous_.get()))) {
    return fail("it does not continue the stream");
  }
  Seq seq = entry.header().first_seq;
  for (const StoredMessage& message : entry.messages()) {
    if (!controller_.could_publish(message.topic, seq)) {
      return fail("it has a topic that the controller may not publish");
    }
    ++seq;
  }
  if (controller_.is_void(entry)) return fail("the key that signed it has been revoked");
  if (!controller_.has_signed(entry, context_.settings.cluster, verified_,
                              &macs_.mac_for(next()))) {
    return fail("it lacks the controller's signature");
  }
  return {};
}

void Stream::accept(const EntryPtr& entry, Family by) {
  INVARIANT(entry->index() == next());
  // Honest trees may still hold votes for what a revoked controller sent past its fence.
  const bool may_be_left_over = controller_.generation() > Generation() &&
                                next() > controller_.fence() &&
                                next() - controller_.fence() <= kWindowEntries;
  Turnout turnout = own_.decided(*entry);
  for (Port port : context_.ports) {
    if (!turnout.outvoted[routes().in[port.value].value] || may_be_left_over) continue;
    ++context_.port_status[port.value].bad_copies;
    stats_.note_outvoted(port);
  }
  if (source_port()) compare_with_staged(*entry);
  if (had_it_staged_) {  // then the controller owes no copy of it
    turnout.voted.set(source_tree().value);
    turnout.with_shard.set(source_tree().value);
  }
  const Time now = context_.now;
  spares_.decided(*entry, by, now);
  parity_.decided(*entry, turnout, context_.round_trips.parity_timeout(), now);
  context_.round_trips.note_entry();
  context_.traffic.add(entry->bytes().size(), context_.round_trips.queueing(), now);
  context_.store.append(entry);
  follow_store();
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
  charge(decided);
  if (own && own->index() == decided.index() &&
      own->header().incarnation == decided.header().incarnation) {
    report_equivocation(decided);
  }
}

void Stream::report_equivocation(const Entry& entry) {
  alarm_ = fmt::format("the controller sent two values for seq {} in incarnation {}",
                       entry.header().first_seq, entry.header().incarnation);
}

bool Stream::within_rate() {
  if (limiter_.paid_at() <= context_.now) return true;
  context_.rate_allows_at = std::min(context_.rate_allows_at, limiter_.paid_at());
  return false;
}

// The store moves on by more than one entry only over a gap.
void Stream::follow_store() {
  if (const Index stored = context_.store.next(source()); stored != next()) {
    own_.pass_gap(stored);
    spares_.pass_gap(stored, context_.now);
    stir();
  }
  const bool has_previous = next() > context_.store.floor(source());
  previous_ = has_previous ? context_.store.read(source(), next() - 1) : nullptr;
  waiting_since_.reset();
  objection_.clear();
  agenda_.counted = true;
}

void Stream::set_lane_bytes(size_t bytes) {
  agenda_.stirred |= bytes < own_.tally().lane_bytes();
  own_.set_lane_bytes(bytes);
}

void Stream::close_window() {
  window_open_ = false;
  for (Port port : context_.ports) own_.set_open(port, false);
  close_spares();
}

void Stream::close_spares() {
  spares_.close_all();
  stir();
}

}  // namespace toruscast

#include "broadcast/stream.h"

#include <algorithm>

namespace toruscast {

Stream::Stream(Context& context, const Controller& controller, Time now)
    : context_(context),
      controller_(controller),
      source_(controller.source),
      routes_(routes_at(context.settings.shape, controller.node, context.settings.self)),
      source_port_(context.settings.port_to(controller.node)),
      tally_(context.ports.size(), context.settings.least_lane_bytes(),
             context.store.next(source())),
      relay_(context, controller, routes_),
      heads_(context.settings),
      limiter_(is_own() ? SourceLimiter::at_controller(controller.rate)
                        : SourceLimiter::at_neighbour(controller.rate)),
      backfill_(context, source(), routes_, is_own()),
      told_(context.ports.size()),
      started_(now) {
  follow_store();
}

void Stream::link_down(Port port) {
  relay_.child(port) = {};
  told_[port.value] = {};
  backfill_.link_down(port);
  // The tree's copies stay: they were its votes. A dead source's last word stays true.
  if (port != source_port_) heads_.forget(routes_.in[port.value]);
  stir();
}

void Stream::receive(Port port, const Copy& copy) {
  PortStatus& link = context_.port_status[port.value];
  ++link.copies;
  if (!window_open_) return;
  // The link tells the tree, so a copy can count only for the tree in which its sender is parent.
  if (count(routes_.in[port.value], copy) == Tally::Verdict::kRefused) ++link.bad_frames;
}

void Stream::receive(Port port, const Window& window) {
  relay_.child(port).move_window(window);
  stir();
}

void Stream::receive(Port port, const RangeAdvert& extent) {
  if (port == source_port_) {
    source_range_ = extent;
    source_range_->hearsay = 0;  // or it could have all six trees count as silent
  } else {
    heads_.hear(routes_.in[port.value], extent);
  }
  stir();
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
  count(source_tree(), copy_of(entry, source_tree(), context_), /*certified=*/true);
  return has_voted(entry.index());
}

bool Stream::has_voted(Index index) const {
  const Tally::Vote* vote = tally_.find(source_tree(), index);
  return index < next() || (vote && vote->certified);
}

Tally::Verdict Stream::count(Tree tree, const Copy& copy, bool certified) {
  const Tally::Verdict verdict = tally_.add(tree, copy, context_.carrier, certified);
  if (verdict == Tally::Verdict::kCounted) {
    relay_.outdate(tree, copy.index);
    stir();
  }
  return verdict;
}

EntryPtr Stream::decide() {
  if (context_.store.congested(source())) return nullptr;
  const EntryPtr entry = tally_.majority_entry(context_.carrier);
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
  accept(entry);
  return entry;
}

// Checks the hash chain, the topics and the signature. Within the fault budget, and with an honest
// controller, a majority already implies all three.
Result<> Stream::check(const Entry& entry) const {
  const bool after_gap = !previous_ && next() > Index{1};
  if (entry.source() != source() || entry.index() != next() ||
      !(after_gap || entry.follows(previous_.get()))) {
    return fail("it does not continue the stream");
  }
  Seq seq = entry.header().first_seq;
  for (const MessageView& message : entry.messages()) {
    if (!controller_.could_publish(message.topic, seq)) {
      return fail("it has a topic that the controller may not publish");
    }
    ++seq;
  }
  if (controller_.is_void(entry)) return fail("the key that signed it has been revoked");
  if (!controller_.has_signed(entry, context_.settings.cluster)) {
    return fail("it lacks the controller's signature");
  }
  return {};
}

void Stream::accept(const EntryPtr& entry) {
  INVARIANT(entry->index() == next());
  // Honest trees may still hold votes for what a revoked controller sent past its fence.
  const bool may_be_left_over = controller_.generation() > Generation() &&
                                next() > controller_.fence() &&
                                next() - controller_.fence() <= kWindowEntries;
  for (Port port : context_.ports) {
    const Tree tree = routes_.in[port.value];
    if (const Tally::Vote* vote = tally_.find(tree, next())) {
      const Copy truth = copy_of(*entry, tree, context_);
      const bool was_true = vote->digest == truth.digest &&
                            vote->entry_bytes == truth.entry_bytes &&
                            same_bytes(vote->piece, truth.piece);
      tally_.suspect(tree, !was_true);
      if (was_true) continue;
      if (!may_be_left_over) {
        ++context_.port_status[port.value].bad_copies;
        stats_.note_outvoted(port);
      }
    }
    if (!is_own()) relay_.outdate(tree, next());
  }
  if (source_port_) compare_with_staged(*entry);
  context_.store.append(entry);
  relay_.earn(*entry);
  decided_bytes_ += context_.carrier.piece_bytes(entry->bytes().size());
  follow_store();
}

// At the controller's neighbour, for an entry that the trees have decided.
void Stream::compare_with_staged(const Entry& decided) {
  const auto& staged = context_.store.staged(source());
  const Entry* own = staged.empty() ? nullptr : staged.front().entry.get();
  if (own && own->digest() == decided.digest()) return;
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
  tally_.advance(context_.store.next(source()));
  const bool has_previous = next() > context_.store.floor(source());
  previous_ = has_previous ? context_.store.read(source(), next() - 1) : nullptr;
  waiting_since_.reset();
  objection_.clear();
  stir();
}

// The parents' accounts do not cover what a narrower lane drops, so they start over.
void Stream::set_lane_bytes(size_t bytes) {
  if (bytes < tally_.lane_bytes() && window_open_) {
    for (Told& told : told_) told.must_start_over = true;
    stir();
  }
  tally_.set_lane_bytes(bytes);
}

void Stream::close_window() {
  window_open_ = false;
  tally_.clear();
  stir();
}

}  // namespace toruscast

#include "consensus/acceptor.h"

#include <algorithm>

namespace toruscast {

Acceptor::Acceptor(Context& context, Stream& stream, Port port)
    : context_(context),
      store_(context.store),
      stream_(stream),
      source_(stream.source()),
      port_(port),
      requests_(kRequestBurst, kRequestsPerS, context.now) {
  for (const StagedEntry& staged : store_.staged(source_)) {
    if (staged.vouched) stream_.vote(port_, *staged.entry);
  }
}

// The controller will say everything again, and a vote from before must not overwrite that.
void Acceptor::link_up() { unsynced_.clear(); }

void Acceptor::link_down() {
  leader_.reset();
  waiting_.clear();
  held_.reset();
  bid_.reset();
  prepare_.reset();
  noted_.reset();
  answer_.reset();
  fetch_.reset();
  staged_.reset();
}

// A run that leads asks for nothing more, and the next run comes on another connection.
void Acceptor::receive(const Bid& bid) {
  if (!leader_) bid_ = bid;
}

void Acceptor::receive(const Prepare& prepare) {
  if (!leader_) prepare_ = prepare;
}

// One at a time waits for the disk, and a later one takes the place of one that has had to wait.
bool Acceptor::take_request() {
  if (!(bid_ || prepare_) || noted_ || answer_ || !context_.can_afford(requests_)) return false;
  requests_.spend(1);
  prepare_ ? promise(*std::exchange(prepare_, {})) : note(*std::exchange(bid_, {}));
  return true;
}

void Acceptor::note(const Bid& bid) {
  if (AcceptorState state = store_.acceptor_state(source_); bid.incarnation > state.bid) {
    state.bid = bid.incarnation;
    store_.set_acceptor_state(source_, state);
  }
  noted_ = store_.written();
}

void Acceptor::promise(const Prepare& prepare) {
  fetch_.reset();

  const AcceptorState state = store_.acceptor_state(source_);
  const bool repeated = prepare.incarnation == state.promised && prepare.nonce == state.nonce;
  const bool fresh = prepare.incarnation > promised() && prepare.incarnation >= state.bid;
  if (fresh)
    store_.set_acceptor_state(source_,
                              {prepare.incarnation, prepare.nonce, state.forgot, state.bid});
  answer_ = {store_.written(), prepare.nonce, fresh || repeated};
}

void Acceptor::receive(const Fetch& fetch) {
  if (fetch.first >= Index{1} && fetch.last - fetch.first < kMaxTailEntries) fetch_ = fetch;
}

// A promise binds even if its run has not led here: that run may be alive, and counting on it.
void Acceptor::receive(const Lead& lead) {
  if (leader_) return;
  if (lead.incarnation < promised()) {
    return stream_.raise_alarm(fmt::format(
        "the controller leads as incarnation {}, but this node has promised {} and stages nothing "
        "for it, which is one fault. It may be running twice: stop one, and restart the other",
        lead.incarnation, promised()));
  }
  if (const AcceptorState state = store_.acceptor_state(source_);
      lead.incarnation > state.promised) {
    store_.set_acceptor_state(source_, {lead.incarnation, 0, state.forgot, state.bid});
  }
  leader_ = lead;
  bid_.reset();
  prepare_.reset();
  awaited_tip_.reset();
}

void Acceptor::receive(const Accept& stage) {
  if (!leader_) return;
  EntryPtr entry = Entry::decode_copy(stage.entry);
  if (!entry || entry->source() != source_ || entry->header().incarnation > leader_->incarnation ||
      !entry->body_matches() || !make_room_for(*entry)) {
    ++context_.port_status[port_.value].bad_frames;
    return;
  }
  waiting_.push_back(std::move(entry));
}

EntryPtr Acceptor::tip() const {
  const auto& staged = store_.staged(source_);
  return staged.empty() ? store_.newest(source_) : staged.back().entry;
}

Incarnation Acceptor::promised() const {
  const EntryPtr last = tip();
  return std::max(store_.acceptor_state(source_).promised,
                  last ? last->header().incarnation : Incarnation{});
}

// Adding up what is held takes long, so it is done once a step and not for each frame.
bool Acceptor::make_room_for(const Entry& entry) {
  if (!held_) {
    const auto& staged = store_.staged(source_);
    held_ = Held{std::max(staged.size(), unsynced_.size()) + waiting_.size()};
    for (const StagedEntry& one : staged) held_->bytes += one.entry->bytes().size();
    for (const EntryPtr& one : waiting_) held_->bytes += one->bytes().size();
  }
  const Held more{held_->entries + 1, held_->bytes + entry.bytes().size()};
  if (more.entries > kMaxStagedEntries || more.bytes > kMaxStagedBytes) return false;
  held_ = more;
  return true;
}

void Acceptor::cast_votes() {
  for (; has_votes(); unsynced_.pop_front()) {
    const Entry& entry = *unsynced_.front().entry;
    if (unsynced_.front().is_vote) stream_.vote(port_, entry);
    if (leader_) staged_ = {entry.index(), entry.digest()};
  }
}

void Acceptor::step() {
  while (!waiting_.empty() && try_to_stage(waiting_.front())) waiting_.pop_front();
  if (leader_) {
    // The tip also moves when the trees decide an entry before the controller's own copy comes.
    if (const EntryPtr last = tip(); last && last != awaited_tip_) await_disk(last, false);

    // Once it holds all that the controller had sent, nothing that it forgot matters any more.
    if (AcceptorState state = store_.acceptor_state(source_);
        state.forgot && stream_.next() > leader_->head) {
      state.forgot = false;
      store_.set_acceptor_state(source_, state);
    }
  }

  if (staged_ && context_.can_send(port_)) context_.links.send(port_, *std::exchange(staged_, {}));
  held_.reset();
  do {
    send_noted();
    send_promise();
  } while (take_request());
  send_fetched();
}

// False if the entry must wait: until the trees have decided those before it, for the disk, or for
// the source's rate.
bool Acceptor::try_to_stage(const EntryPtr& entry) {
  const EntryPtr newest = store_.newest(source_);
  const Index after_newest = newest ? newest->index() + 1 : Index{1};
  const Index first_undecided = std::max(after_newest, store_.next(source_));
  if (entry->index() < first_undecided) {
    // Decided already, so it needs no staging. But it may lie in a hole, and will not come again.
    stream_.vote(port_, *entry);
    return true;
  }

  const auto& staged = store_.staged(source_);
  const size_t place =
      entry->index() - (staged.empty() ? first_undecided : staged[0].entry->index());
  const bool follows = place <= staged.size() &&
                       entry->follows(place == 0 ? newest.get() : staged[place - 1].entry.get());
  // The first entry after a skip follows nothing that this node holds. It cannot wait to be
  // decided, since that may take this node's own vote.
  const bool ends_gap = entry->index() == first_undecided && first_undecided > after_newest;
  if (!follows && !ends_gap) return false;

  if (place < staged.size()) {
    const StagedEntry& held = staged[place];
    if (held.entry->digest() == entry->digest()) {
      await_disk(held.entry, held.vouched);
      return true;
    }
    if (held.entry->header().incarnation == entry->header().incarnation) {
      stream_.raise_alarm(fmt::format("the controller sent two values for seq {} in incarnation {}",
                                      entry->header().first_seq, entry->header().incarnation));
      return true;
    }
  }
  if (store_.congested(source_) || !stream_.within_rate()) return false;
  stream_.charge(*entry);
  // An entry of an earlier incarnation is kept but not passed on. Votes for it from two
  // incarnations could add up to a majority that no later recovery is bound to find.
  const bool vouched = entry->header().incarnation == leader_->incarnation;
  store_.stage({entry, vouched});
  await_disk(entry, vouched);
  return true;
}

void Acceptor::await_disk(const EntryPtr& entry, bool is_vote) {
  unsynced_.push_back({store_.written(), entry, is_vote});
  awaited_tip_ = entry;
}

void Acceptor::send_noted() {
  if (!noted_ || *noted_ > store_.durable() || !context_.can_send(port_)) return;
  context_.links.send(port_, Noted{store_.acceptor_state(source_).bid});
  noted_.reset();
}

void Acceptor::send_promise() {
  if (!answer_ || answer_->lsn > store_.durable() || !context_.can_send(port_)) return;
  const EntryPtr last = tip();
  const AcceptorState state = store_.acceptor_state(source_);
  context_.links.send(port_,
                      Promise{answer_->nonce, std::max(promised(), state.bid), answer_->granted,
                              state.forgot, last ? last->bytes() : ByteSpan{}});
  answer_.reset();
}

void Acceptor::send_fetched() {
  while (fetch_ && context_.can_send(port_) && context_.can_afford(context_.replay[port_.value])) {
    const auto& staged = store_.staged(source_);
    const auto held = std::ranges::find(staged, fetch_->last,
                                        [](const StagedEntry& s) { return s.entry->index(); });
    const EntryPtr entry = held != staged.end() ? held->entry : store_.read(source_, fetch_->last);
    if (!entry) return fetch_.reset();
    context_.replay[port_.value].spend(entry->bytes().size() + kCostPerEntryBytes);
    context_.links.send(port_, Fetched{entry->bytes()});
    if (fetch_->last == fetch_->first) return fetch_.reset();
    fetch_->last = fetch_->last - 1;
  }
}

}  // namespace toruscast

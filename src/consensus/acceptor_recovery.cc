// How an acceptor answers a controller that has started again: bids, promises and its tail.
#include "consensus/acceptor.h"

namespace toruscast {

// A run that leads asks for nothing more, and the next run comes on another connection.
void Acceptor::receive(const Bid& bid) {
  if (!leader_ && is_current(bid.incarnation)) candidate_.bid = bid;
}

void Acceptor::receive(const Prepare& prepare) {
  if (!leader_ && is_current(prepare.incarnation)) candidate_.prepare = prepare;
}

void Acceptor::receive(const Fetch& fetch) {
  if (fetch.first >= Index{1} && fetch.last - fetch.first < kMaxTailEntries)
    candidate_.fetch = fetch;
}

// A promise binds even if its run has not led here: that run may be alive, and counting on it.
void Acceptor::receive(const Lead& lead) {
  if (leader_ || !is_current(lead.incarnation)) return;
  if (lead.incarnation < promised()) {
    candidate_.refused_lead = true;
    return stream_.raise_alarm(fmt::format(
        "the controller leads as incarnation {}, but this node has promised {} and stages nothing "
        "for it, which is one fault. It may be running twice: stop one, and restart the other",
        lead.incarnation, promised()));
  }
  if (lead.incarnation > store_.acceptor_state(source_).promised) {
    record_promise(lead.incarnation, /*nonce=*/0);
  }
  leader_ = Leader{lead, store_.written()};
  candidate_ = {};
}

// A number of a later generation would outlast the controller's revocation, and block its
// successor.
bool Acceptor::is_current(Incarnation incarnation) {
  const Generation expected = stream_.controller().generation();
  if (generation_of(incarnation) == expected) return true;
  stream_.raise_alarm(
      fmt::format("the controller speaks for generation {} of its key, but this node's config has "
                  "generation {}. "
                  "Give both the newest config; if they have it, the controller is compromised",
                  generation_of(incarnation), expected));
  return false;
}

Incarnation Acceptor::promised() const {
  const EntryPtr tip = log_.tip();
  return std::max(store_.acceptor_state(source_).promised,
                  tip ? tip->header().incarnation : Incarnation{});
}

void Acceptor::serve_candidate() {
  do {
    send_noted();
    send_promise();
  } while (take_request());
  if (candidate_.refused_lead && context_.can_send(port_)) {
    context_.links.send(port_, Progress{.diverged = std::exchange(candidate_.refused_lead, false)});
  }
}

// One at a time waits for the disk, and a later one takes the place of one that has had to wait.
bool Acceptor::take_request() {
  auto& [bid, prepare, noted, answer, fetch, refused_lead] = candidate_;
  if (!(bid || prepare) || noted || answer || !context_.can_afford(requests_)) return false;
  requests_.spend(1, context_.now);
  prepare ? promise(*std::exchange(prepare, {})) : note(*std::exchange(bid, {}));
  return true;
}

void Acceptor::note(const Bid& bid) {
  if (AcceptorState state = store_.acceptor_state(source_); bid.incarnation > state.bid) {
    state.bid = bid.incarnation;
    store_.set_acceptor_state(source_, state);
  }
  candidate_.noted = store_.written();
}

void Acceptor::promise(const Prepare& prepare) {
  candidate_.fetch.reset();

  const AcceptorState state = store_.acceptor_state(source_);
  const bool repeated = prepare.incarnation == state.promised && prepare.nonce == state.nonce;
  const bool fresh = prepare.incarnation > promised() && prepare.incarnation >= state.bid;
  if (fresh) record_promise(prepare.incarnation, prepare.nonce);
  candidate_.answer = {store_.written(), prepare.nonce, fresh || repeated};
}

void Acceptor::record_promise(Incarnation incarnation, uint64_t nonce) {
  AcceptorState state = store_.acceptor_state(source_);
  state.promised = incarnation;
  state.nonce = nonce;
  store_.set_acceptor_state(source_, state);
}

void Acceptor::track_amnesia() {
  AcceptorState state = store_.acceptor_state(source_);
  if (!state.forgot) return;
  if (state.rejoined_at == Index() && stream_.is_caught_up()) {
    // A revocation that this node already knows of may be older than the loss of its disk. So the
    // mark goes past the first entry after that fence, and only a later revocation counts.
    const Controller& controller = stream_.controller();
    state.rejoined_at = controller.generation() > Generation()
                            ? std::max(stream_.next(), controller.fence() + 2)
                            : stream_.next();
    store_.set_acceptor_state(source_, state);
  }
  if (!is_past_what_it_forgot(state.rejoined_at)) return;
  state.forgot = false;
  state.rejoined_at = {};
  store_.set_acceptor_state(source_, state);
}

// Whether nothing that it may have said with the lost disk can still matter. Deciding an entry with
// the nonce of this run proves that. A compromised controller may never send one, but its
// revocation makes all earlier statements void. No count of entries would do, since a controller
// can collect statements about entries that lie any distance ahead.
bool Acceptor::is_past_what_it_forgot(Index rejoined_at) const {
  const Controller& controller = stream_.controller();
  return stream_.has_decided_own_nonce() ||
         (rejoined_at != Index() && controller.generation() > Generation() &&
          rejoined_at <= controller.fence() + 1);
}

void Acceptor::send_noted() {
  std::optional<Lsn>& noted = candidate_.noted;
  if (!noted || *noted > store_.durable() || !context_.can_send(port_)) return;
  context_.links.send(port_, Noted{store_.acceptor_state(source_).bid});
  noted.reset();
}

void Acceptor::send_promise() {
  std::optional<Answer>& answer = candidate_.answer;
  if (!answer || answer->lsn > store_.durable() || !context_.can_send(port_)) return;
  const EntryPtr tip = log_.tip();
  const AcceptorState state = store_.acceptor_state(source_);
  context_.links.send(
      port_, Promise{answer->nonce, std::max(promised(), state.bid), answer->granted, state.forgot,
                     tip ? tip->bytes() : ByteSpan{}});
  answer.reset();
}

void Acceptor::send_fetched() {
  std::optional<Fetch>& fetch = candidate_.fetch;
  while (fetch && context_.links.has_room_for_repair(port_) &&
         context_.may_read_for(port_, source_, fetch->last)) {
    const EntryPtr entry = context_.charge_read(port_, log_.read(fetch->last));
    if (!entry) return fetch.reset();
    context_.links.send(port_, Fetched{entry->bytes()});
    if (fetch->last == fetch->first) return fetch.reset();
    fetch->last = fetch->last - 1;
  }
}

}  // namespace toruscast

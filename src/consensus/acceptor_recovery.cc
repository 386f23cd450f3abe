// How an acceptor answers a controller that has started again: bids, promises and its tail.
#include "consensus/acceptor.h"

namespace toruscast {
namespace {

constexpr std::string_view kRefusedLeadAlarm = "the controller leads as incarnation";

}  // namespace

// A run that leads asks for nothing more, and the next run comes on another connection.
void Acceptor::receive(const Bid& bid) {
  if (leader_ || !is_current(bid.incarnation)) return;
  candidate_.bid = bid;
  candidate_.owes_excuse = !may_note();
}

void Acceptor::receive(const Prepare& prepare) {
  if (!leader_ && is_current(prepare.incarnation)) candidate_.prepare = prepare;
}

void Acceptor::receive(const Recheck& recheck) {
  if (!leader_) candidate_.recheck = recheck;
}

void Acceptor::receive(const Fetch& fetch) {
  if (fetch.first >= Index{1} && fetch.last - fetch.first < kMaxTailEntries)
    candidate_.fetch = fetch;
}

// A promise binds even if its run has not led here: that run may be alive, and counting on it.
void Acceptor::receive(const Lead& lead) {
  if (leader_ || !is_current(lead.incarnation)) return;
  if (lead.incarnation < log_.promised()) {
    candidate_.refused_lead = {lead};
    return;
  }
  if (lead.incarnation > store_.acceptor_state(source_).promised) {
    log_.record_promise(lead.incarnation, /*nonce=*/0);
  }
  leader_ = Leader{lead, store_.written()};
  has_followed_ = true;
  candidate_ = {};
}

// A number of a later generation would outlast the controller's revocation, and block its
// successor.
bool Acceptor::is_current(Incarnation incarnation) {
  const Generation expected = stream_.controller().generation();
  // planted: generation-not-checked
  if (generation_of(incarnation) == expected) return true;
  stream_.raise_alarm(fmt::format(
      "the controller speaks for generation {} of its key, but this node's manifest has "
      "generation {}. "
      "If both have the newest version, the controller is compromised",
      generation_of(incarnation), expected));
  return false;
}

void Acceptor::serve_candidate() {
  do {
    send_noted();
    send_promise();
  } while (take_request());
  send_rechecked();
  if (candidate_.refused_lead) refuse_lead();
}

// The Lead may be that of a run which has died since. Only one that answers a later ping is a twin.
void Acceptor::refuse_lead() {
  auto& [lead, ping, has_raised_alarm] = *candidate_.refused_lead;
  if (!ping && context_.can_send(port_)) {
    context_.links.send(port_, Progress{.diverged = true});
    ping = context_.links.ping(port_, context_.round_trips.figures(), context_.now);
  }
  if (!ping || !context_.links.credit(port_).is_acknowledged(*ping) ||
      std::exchange(has_raised_alarm, true)) {
    return;
  }
  stream_.raise_alarm(fmt::format(
      "{} {}, but this node has promised {} and stages nothing for it, which is one fault. It may "
      "be running twice: stop one, and restart the other. If instead this node's key has been "
      "stolen and replaced, bring up the controller's other neighbours",
      kRefusedLeadAlarm, lead.incarnation, log_.promised()));
}

// The thief of a former key of this node may have planted a promise that refuses every leader. To
// drop it is like coming back on an old disk, which is safe only while this run has said nothing on
// the strength of it. Its Polls have, so the peers must deny it once more after those cease to
// count.
void Acceptor::drop_unfounded_promise() {
  poll_.set_doubt(!has_followed_ && candidate_.refused_lead &&
                  catch_up_.promise_to_fall_back_on(0));
  const std::optional<uint64_t> since = poll_.doubts_since();
  const auto lower = since ? catch_up_.promise_to_fall_back_on(*since) : std::nullopt;
  if (!lower) return;
  log_.lower_promise(*lower);
  poll_.set_doubt(false);
  if (stream_.status(context_.now, /*disk_lags=*/false).alarm.starts_with(kRefusedLeadAlarm))
    stream_.raise_alarm("");
  receive(Lead(candidate_.refused_lead->lead));
}

// One at a time waits for the disk, and a later one takes the place of one that has had to wait.
bool Acceptor::take_request() {
  auto& [bid, prepare, noted, answer, withheld, provisional, recheck, fetch, refused_lead,
         owes_excuse] = candidate_;
  if (!((bid && may_note()) || prepare) || noted || answer || !context_.can_afford(requests_))
    return false;
  requests_.spend(1, context_.now);
  prepare ? promise(*std::exchange(prepare, {})) : note(*std::exchange(bid, {}));
  return true;
}

// A Prepare follows the bid, and the new promise would keep the acceptors from inheriting a lock
// that one of them alone has. So after a power cut they catch up with each other first.
bool Acceptor::may_note() const {
  return log_.standing() != kRestarted || catch_up_.lacks_a_promise();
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
  candidate_.provisional.reset();
  candidate_.withheld.reset();

  const AcceptorState state = store_.acceptor_state(source_);
  const bool repeated = prepare.incarnation == state.promised && prepare.nonce == state.nonce;
  const bool fresh = prepare.incarnation > log_.promised() && prepare.incarnation >= state.bid;
  if (fresh) log_.record_promise(prepare.incarnation, prepare.nonce);
  candidate_.answer = {store_.written(), prepare.nonce, fresh || repeated};
}

void Acceptor::send_noted() {
  if (context_.can_send(port_) && std::exchange(candidate_.owes_excuse, false))
    context_.links.send(port_, Noted{Incarnation(), log_.standing()});
  std::optional<Lsn>& noted = candidate_.noted;
  if (!noted || *noted > store_.durable() || !context_.can_send(port_)) return;
  context_.links.send(port_, Noted{store_.acceptor_state(source_).bid, log_.standing()});
  noted.reset();
}

// It grants nothing until it has caught up, or the controller could pass over a lock that this node
// has yet to cover. But one that has lost its disk, or needs a Release, may wait for long. It
// answers as one of the controller's faults, and again afterwards.
void Acceptor::send_promise() {
  std::optional<Answer>& answer = candidate_.answer;
  const bool is_sound = log_.standing() == kSound;
  if (is_sound && candidate_.provisional) answer = std::exchange(candidate_.provisional, {});
  const bool may_grant = catch_up_.may_grant();
  if (answer && answer->granted && !may_grant) candidate_.withheld = std::exchange(answer, {});
  if (may_grant && candidate_.withheld) answer = std::exchange(candidate_.withheld, {});
  if (!answer || answer->lsn > store_.durable() || !context_.can_send(port_)) return;
  const EntryPtr tip = log_.tip();
  const AcceptorState state = store_.acceptor_state(source_);
  context_.links.send(port_, Promise{answer->nonce, std::max(log_.promised(), state.bid),
                                     answer->granted, !is_sound, tip ? tip->bytes() : ByteSpan{}});
  if (!is_sound && answer->granted) candidate_.provisional = answer;
  answer.reset();
}

// It must not overtake the Promise that says that this node has caught up, nor the sync of a mark.
void Acceptor::send_rechecked() {
  if (candidate_.recheck && !candidate_.answer && catch_up_.is_mark_durable() &&
      context_.can_send(port_)) {
    context_.links.send(port_, Rechecked{std::exchange(candidate_.recheck, {})->promises});
  }
}

void Acceptor::send_fetched() {
  std::optional<Fetch>& fetch = candidate_.fetch;
  while (fetch && context_.links.has_room_for_repair(port_) &&
         context_.may_read_for(port_, source_, fetch->last, /*stride=*/-1)) {
    const EntryPtr entry = context_.charge_read(port_, log_.read(fetch->last));
    if (!entry) return fetch.reset();
    context_.links.send(port_, Fetched{entry->bytes()});
    if (fetch->last == fetch->first) return fetch.reset();
    fetch->last = fetch->last - 1;
  }
}

}  // namespace toruscast

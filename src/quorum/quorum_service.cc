#include "quorum/quorum_service.h"

namespace toruscast::quorum {
namespace {

// Across a side of less than 3, a plane is half of the torus or all of it, and is not listed.
std::vector<SentinelSet> planes_through(const Settings& settings, NodeId node) {
  const Shape& shape = settings.shape;
  std::vector<SentinelSet> planes;
  for (size_t axis = 0; axis < shape.axes(); ++axis) {
    if (shape.side(axis) < 3) continue;
    SentinelSet& plane = planes.emplace_back();
    for (size_t sentinel = 0; sentinel < settings.sentinels.size(); ++sentinel) {
      plane[sentinel] = shape.coordinates(settings.sentinels[sentinel].node)[axis] ==
                        shape.coordinates(node)[axis];
    }
  }
  return planes;
}

// Every node may wait for an entry of toruscast's own.
bool concerns_all_nodes(const Entry& entry) {
  return entry.header().count == 0 ||
         entry.has_topic([](std::string_view topic) { return topic.starts_with("toruscast."); });
}

bool changes_state(const Entry& entry, const Controller& controller) {
  return entry.has_topic([&](std::string_view topic) {
    return std::ranges::count(controller.state_topics, topic) > 0;
  });
}

// Acks do not tell whether a standby has taken the topic over.
bool do_acks_suffice(const Entry& entry, const Controller& controller, const Settings& settings) {
  return controller.ack_keys.size() >= settings.sentinel_quorum &&
         !entry.has_topic(
             [&](std::string_view topic) { return settings.standby_groups.contains(topic); });
}

}  // namespace

QuorumService::QuorumService(const Settings& settings, Store& store, Links& links,
                             QuorumOptions options, Time now)
    : settings_(settings),
      store_(store),
      started_(now),
      checker_(settings),
      nonces_(settings, "nonces"),
      gossip_(settings, links, checker_),
      ack_relay_(settings, store, links, std::bind_front(&QuorumService::take_ack, this)) {
  INVARIANT(settings.sentinel_quorum > 0 && settings.sentinel_quorum <= settings.sentinels.size() &&
            settings.sentinels.size() <= kMaxSentinels && settings.node_signer);
  checker_.set_time(now);
  remotes_.reserve(settings.sentinels.size());
  for (size_t place = 0; place < settings.sentinels.size(); ++place) {
    const auto sentinel = static_cast<SentinelId>(place);
    remotes_.push_back(
        {ChallengeRelay(settings, sentinel, links, checker_, nonces_), SentinelDating(settings)});
    if (settings.sentinels[sentinel].node == settings.self) self_ = sentinel;
  }
  add_streams();
  if (self_) {
    is_loss_partial_ = options.is_loss_partial;
    issuer_.emplace(settings, *self_, store, *this, gossip_, options.era, options.has_lost_disk,
                    options.intact, std::move(options.inspect_state), now);
  }
}

void QuorumService::add_streams() {
  for (const Controller& controller : settings_.controllers) {
    std::optional<Stream>& stream = streams_[controller.source];
    if (stream) continue;
    stream = {StreamTracker(controller.source, remotes_.size()),
              planes_through(settings_, controller.node), controller.first_version,
              store_.next(controller.source)};
    for (SentinelId sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
      if (stream->tracker.hear(sentinel, position_of(sentinel, *stream), Time::min(), false))
        to_update_.insert(controller.source);
    }
  }
  if (was_ever_forced_) add_unforced_trackers();
}

// Call it before a forced quorum has counted in the stream.
void QuorumService::add_unforced_trackers() {
  for (auto& [source, stream] : streams_) {
    if (!stream->unforced) stream->unforced = std::make_unique<StreamTracker>(stream->tracker);
  }
}

void QuorumService::adopt(Time now) {
  take_news(now + suspended_);
  add_streams();
  for (SentinelId sentinel = 0; sentinel < remotes_.size(); ++sentinel) compare_manifest(sentinel);
  for (const auto& [source, stream] : streams_) to_update_.insert(source);  // one may be fenced now
  checker_.forget_failures();
  gossip_.adopt_keys();
  if (issuer_) issuer_->adopt();
  if (ack_tally_) ack_tally_->adopt();
  has_work_ = true;
}

bool QuorumService::state_ballot(const Ballot& ballot) {
  const bool is_new = issuer_->set_ballot(ballot);
  has_work_ |= is_new;
  return is_new;
}

bool QuorumService::receive(Port port, ByteSpan frame) {
  has_work_ = true;
  return Frames::dispatch(frame, [&](const auto& kind) {
    if constexpr (requires { gossip_.receive(port, kind); }) {
      return gossip_.receive(port, kind);
    } else {
      if (kind.sentinel >= remotes_.size()) return false;
      if constexpr (requires { take_response(port, kind); }) {
        take_response(port, kind);
      } else {
        remotes_[kind.sentinel].relay.receive(port, kind);
      }
      busy_relays_.set(kind.sentinel);
      return true;
    }
  });
}

void QuorumService::note_sealed(const Entry& entry, Time now) {
  if (!acks_of(entry.source()))
    ack_tally_ = std::make_unique<AckTally>(settings_, *settings_.controller(entry.source()));
  ack_tally_->note_sealed(entry, now + suspended_);
}

void QuorumService::take_ack(const Ack& ack) {
  if (acks_of(ack.source)) ack_tally_->take(ack);
}

void QuorumService::take_response(Port port, const Response& response) {
  Remote& remote = remotes_[response.sentinel];
  if (!remote.relay.receive(port, response)) return;
  remote.dating.note_own_response();
  gossip_.take_enclosure(response.sentinel, response.enclosure.value);
}

void QuorumService::link_up(Port port) {
  has_work_ = true;
  up_.set(port.value);
  gossip_.link_up(port);
  for (Remote& remote : remotes_) remote.relay.link_up(port);
}

void QuorumService::link_down(Port port) {
  has_work_ = true;
  up_.reset(port.value);
  if (up_.count() < settings_.shape.majority()) connected_at_.reset();
  gossip_.link_down(port);
  for (Remote& remote : remotes_) remote.relay.link_down(port);
}

void QuorumService::note_logged(const Entry& entry) {
  std::optional<Stream>* found = streams_.find(entry.source());
  if (!found) return;
  Stream& stream = **found;
  if (issuer_) issuer_->note_logged(entry);
  if (acks_of(entry.source())) ack_tally_->note_logged(entry);
  if (stream.tracker.waits_for(entry.index()) ||
      stream.unforced_tracker().waits_for(entry.index())) {
    to_update_.insert(entry.source());
    has_work_ = true;
  }
  // This node has leapt or skipped, so the others have trimmed the entry that its statement names
  // and cannot count that statement. It therefore speaks at once until it has drawn level, unless
  // a quorum are ahead of it and do without its word.
  if (issuer_ && entry.index() > stream.next && entry.index() > held_by_quorum(entry.source())) {
    issuer_->hurry(entry.source(), std::max(entry.index(), logged_elsewhere(entry.source())),
                   Issuer::Audience::kAllNodes);
    has_work_ = true;
  }
  const bool is_newest = entry.index() >= stream.next;
  stream.next = std::max(stream.next, entry.index() + 1);
  if (!entry.is_awaited() || !is_newest) return;
  const Controller& controller = *settings_.controller(entry.source());
  if (issuer_) issuer_->owe_ack(controller, entry.index());
  if (concerns_all_nodes(entry)) return state_to_all(entry.source(), entry.index());
  if (!changes_state(entry, controller)) return;
  const bool is_own = acks_of(entry.source()) != nullptr;
  changes_.push_back(
      {entry.source(), entry.index(), is_own && !do_acks_suffice(entry, controller, settings_)});
}

// If the entry is not stated in time, the node asks all its neighbours. Returns whether it is new.
bool QuorumService::expect(Source source, Index index) {
  Stream& stream = **streams_.find(source);
  if (index <= stream.awaited) return false;
  stream.awaited = index;
  waits_.try_emplace(source, Wait{index});
  has_work_ = true;
  return true;
}

void QuorumService::state_to_all(Source source, Index index) {
  expect(source, index);
  if (issuer_) issuer_->hurry(source, index, Issuer::Audience::kAllNodes);
  has_work_ = true;
}

// All nodes see the same changes, and so mostly agree on which are lone. The others use the ration
// up as well, so a steady stream has none that are. Below level 4, a node may wait without asking.
void QuorumService::hurry_changes(Time now) {
  const bool is_lone = settings_.level < kFourthLevel || lone_changes_.try_spend(now);
  if (!is_lone) {
    lone_changes_.refund(kLoneChangeBurst);
    lone_changes_.spend(kLoneChangeBurst, now);
  }
  for (const Change& change : changes_) {
    if (change.has_waiting_publisher) await(change.source, change.index, now - suspended_);
    if (is_lone) {
      state_to_all(change.source, change.index);
    } else if (issuer_) {
      issuer_->hurry(change.source, change.index, Issuer::Audience::kSubscribers);
      has_work_ |= issuer_->is_hurried();
    }
  }
  changes_.clear();
}

bool QuorumService::await(Source source, Index index, Time now) {
  now += suspended_;
  const bool begins = now >= std::exchange(interim_until_, now + kInterimLease + round_trip_);
  has_work_ |= begins;
  return (streams_.find(source) && expect(source, index)) || begins;
}

void QuorumService::note_suspension(Duration length) {
  suspended_ += length;
  challenge();
}

void QuorumService::challenge() { challenge_unless_as_of(Time::max()); }

// The others' words age while the responses are on their way. A node that lacks entries would gain
// nothing by allowing for that.
void QuorumService::challenge_older_than(Time time) {
  challenge_unless_as_of(time + suspended_ + (is_lagging_ ? Duration() : round_trip_));
}

void QuorumService::challenge_unless_as_of(Time time) {
  has_work_ = true;
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (sentinel == self_ || newest_as_of_[sentinel] >= time) continue;
    remotes_[sentinel].relay.challenge();
    busy_relays_.set(sentinel);
  }
}

// Most steps of a busy node bring nothing for the quorum, and cost a few comparisons.
Time QuorumService::step(Time now) {
  now += suspended_;
  checker_.set_time(now);
  if (!changes_.empty()) hurry_changes(now);
  if (issuer_ && std::exchange(durable_, store_.durable()) != store_.durable()) {
    issuer_->make_acks([this](const Ack& ack) { ack_relay_.send(ack); }, now);
    has_work_ |= issuer_->is_hurried() || issuer_->is_about_to_speak();
  }
  if (has_work_ || now >= wake_at_) wake_at_ = work(now);
  if (ack_tally_) ack_tally_->update(settings_.sentinel_quorum, now);
  date_own_statement(now);
  return wake_at_ - suspended_;
}

void QuorumService::date_own_statement(Time now) {
  if (self_ && gossip_.statement(*self_).version == issuer_->version()) newest_as_of_[*self_] = now;
}

Time QuorumService::work(Time now) {
  has_work_ = false;
  Time wake = Time::max();
  if (issuer_) {
    issuer_->set_demand(takes_interim(now) || gossip_.has_interim_subscriber(*self_),
                        interim_spacing());
    wake = issuer_->step(now);
  }
  take_news(now);
  date_own_statement(now);
  wake = std::min(wake, adjust_forced_quorum(now));
  wake = std::min(wake, update_streams(now));
  if (issuer_) wake = std::min(wake, end_doubts(now));
  if (has_work_) wake = now;
  if (issuer_) check_caught_up(now);
  review(now);
  judge_lag(now);
  // The statements go first, so that a response finds a general one that it names already there.
  wake = std::min(wake, spread(now));
  return std::min({wake, step_relays(now), review_at_});
}

void QuorumService::take_news(Time now) {
  const Gossip::News news = gossip_.take_news();
  const SentinelSet to_date = news.any | busy_relays_;
  for (size_t place = 0; place < remotes_.size(); ++place) {
    if (!to_date[place]) continue;
    const auto sentinel = static_cast<SentinelId>(place);
    if (news.statements[sentinel]) take_statement(sentinel);
    if (sentinel != self_) date(sentinel, news.any[sentinel], now);
  }
}

void QuorumService::take_statement(SentinelId sentinel) {
  const Statement& statement = gossip_.statement(sentinel);
  const Time previous_as_of = std::exchange(newest_as_of_[sentinel], Time::min());
  earlier_as_of_[sentinel] = std::max(earlier_as_of_[sentinel], previous_as_of);
  for (Agreement* agreement : {&has_manifest_, &has_manifest_of_sound_}) {
    Time& earlier = agreement->earlier_as_of[sentinel];
    if (agreement->newest[sentinel]) earlier = std::max(earlier, previous_as_of);
  }
  doubters_[sentinel] = std::ranges::any_of(statement.positions, &Position::in_doubt);
  amnesiacs_[sentinel] =
      doubters_[sentinel] && std::ranges::all_of(statement.positions, &Position::in_doubt);
  compare_manifest(sentinel);

  const bool is_new_run =
      std::exchange(remotes_[sentinel].run, statement.version.run) != statement.version.run;
  for (auto& [source, stream] : streams_) {
    const Position position = position_of(sentinel, *stream);
    if (stream->tracker.hear(sentinel, position, previous_as_of, is_new_run))
      to_update_.insert(source);
    if (stream->unforced) stream->unforced->hear(sentinel, position, previous_as_of, is_new_run);
  }
}

void QuorumService::compare_manifest(SentinelId sentinel) {
  const bool has_it = has_manifest(settings_, gossip_.statement(sentinel).manifest);
  has_manifest_.newest[sentinel] = has_it;
  has_manifest_of_sound_.newest[sentinel] = has_it && !amnesiacs_[sentinel];
}

// A sentinel that has lost its disk cannot name the streams of the versions that it has lost.
Position QuorumService::position_of(SentinelId sentinel, const Stream& stream) const {
  const Statement& statement = gossip_.statement(sentinel);
  const Source source = stream.tracker.source();
  const auto found = std::ranges::lower_bound(statement.positions, source, {}, &Position::source);
  if (found != statement.positions.end() && found->source == source) return *found;
  return {.source = source,
          .in_doubt = amnesiacs_[sentinel] && statement.manifest.version < stream.first_version};
}

void QuorumService::date(SentinelId sentinel, bool has_news, Time now) {
  Remote& remote = remotes_[sentinel];
  const std::optional<Reading> reading = remote.relay.take_reading();
  if (!reading && !has_news) return;
  if (reading) remote.dating.note_reading(*reading);
  const Version& version = gossip_.statement(sentinel).version;
  const Time earliest = remote.dating.date(version, gossip_.time_us(sentinel), now);
  if (earliest <= now) newest_as_of_[sentinel] = std::max(newest_as_of_[sentinel], earliest);
  if (!has_news) return;

  remote.heard_at = now;
  busy_relays_.set(sentinel);  // it may have held challenges back while the sentinel was silent
  // The news has a date, which is old only because this node reads late.
  if (is_starved_ && earliest != Time::min() && earliest <= now) return;
  if (!remote.relay.is_challenging() && remote.dating.calls_for_challenge(version, earliest, now))
    remote.relay.challenge();
}

Time QuorumService::update_streams(Time now) {
  const SentinelSet before = std::exchange(current_, heard(now));
  if ((current_ & ~before).any()) {
    for (const auto& [source, stream] : streams_) to_update_.insert(source);
  }
  std::erase_if(to_update_, [this](Source source) {
    // Its sentinels may have logged more since they reported where the fence must lie at least.
    const Controller* controller = settings_.controller(source);
    // planted: a-stopping-stream-settles
    const bool is_stopping = controller && controller->state == ControllerState::kStopping;
    // A version that this node lacks may have added a standby, which may have taken over.
    // planted: a-later-version-settles
    const SentinelSet counted = current_ & has_manifest_.newest;
    const SentinelSet settling = is_stopping ? SentinelSet() : counted;
    Stream& stream = **streams_.find(source);
    const bool is_complete = stream.tracker.update(store_, quorum(), settling);
    return (!stream.unforced ||
            stream.unforced->update(store_, settings_.sentinel_quorum, settling)) &&
           is_complete;
  });
  for (auto each = waits_.begin(); each != waits_.end();) {
    const Stream& stream = **streams_.find(each->first);
    Wait& wait = each->second;
    if (wait.index <= stream.tracker.settled() || !wait.since) wait = {stream.awaited, now};
    each = wait.index <= stream.tracker.settled() ? waits_.erase(each) : std::next(each);
  }
  return to_update_.empty() ? Time::max() : now + kReadWait;
}

// If it waited for a whole quorum of sound sentinels, six that were reimaged together would wait
// for each other. So those in doubt may make up the number, beside enough sound ones to include an
// honest member of every quorum. It may also have forgotten a version of the manifest, so only
// those count whose version it has. And they must have spoken after its own last word from
// before the loss has expired everywhere, since until then that word can help to settle an entry.
//
// A log that has lost only some records needs no sound ones once it has all that every sentinel
// has. An entry could then be missing only if each of its holders had lost that very entry, and
// damage to their last writes could do as much unseen.
Time QuorumService::end_doubts(Time now) {
  if (!doubters_[*self_]) return Time::max();
  // planted: doubt-ends-while-the-old-word-counts
  const Time expiry = issuer_->last_loss() + kWordOutlastsDisk;
  if (now < expiry) return expiry;
  if (challenged_in_doubt_at_ < expiry) {  // This saves the wait for their next heartbeats.
    challenged_in_doubt_at_ = now;
    challenge();
  }
  const size_t count = remotes_.size();
  const size_t sound = std::min(witnesses(), count - 1);
  for (const Source source : issuer_->doubted()) {
    const StreamTracker& tracker = (*streams_.find(source))->tracker;
    SentinelTimes all = covered_as_of(tracker, /*trusting=*/true);
    SentinelTimes others = covered_as_of(tracker, /*trusting=*/false);
    all[*self_] = Time::max();
    others[*self_] = Time::min();
    // planted: doubters-end-each-others-doubts
    const bool has_enough = forced_quorum_ || sound == 0 || reached_by(sound, others) >= expiry ||
                            (is_loss_partial_ && reached_by(count, all) >= expiry);
    if (!has_enough || reached_by(quorum(), all) < expiry) continue;
    issuer_->end_doubt(source);
    has_work_ = true;
  }
  return Time::max();
}

// More news of the other sentinels would not settle the entry here. They are known to hold it, or
// their statements wait for this node's log to catch up.
SentinelSet QuorumService::yet_to_state(Source source, Index index) const {
  const StreamTracker& tracker = (*streams_.find(source))->tracker;
  SentinelSet sentinels;
  for (SentinelId sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    const Position& stated = tracker.newest(sentinel);
    const bool is_ahead = stated.held >= index && stated.last.index >= store_.next(source);
    sentinels[sentinel] = !is_ahead && tracker.held(sentinel).index < index;
  }
  return sentinels;
}

// It needs no timer, since it matters only while statements keep coming.
void QuorumService::judge_lag(Time now) {
  if (now < judge_lag_at_) return;
  judge_lag_at_ = now + kLaggingAfter;
  is_lagging_ = false;
  for (auto& [source, stream] : streams_) {
    const Index held = std::exchange(stream->held_by_quorum_before, held_by_quorum(source));
    is_lagging_ |= store_.next(source) <= held;
  }
}

Time QuorumService::spread(Time now) {
  Time wake = Time::max();
  const auto has_come = [&](Time due) {
    if (due > now) wake = std::min(wake, due);
    return due <= now;
  };
  // An interim statement waits for the sentinel's pace, and the first also for the subscription.
  const bool is_subscribed = !has_come(interim_until_) && takes_interim(now);
  const Duration timeout =
      kSettleTimeout + round_trip_ +
      (is_subscribed ? std::max(kPipelinedInterval, interim_spacing()) : Duration());
  SentinelSet overdue;
  for (const auto& [source, wait] : waits_) {
    if (is_lagging_) break;  // It is more likely to wait for its own queues than for a liar.
    if (has_come(*wait.since + timeout)) overdue |= yet_to_state(source, wait.index);
  }
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    if (sentinel == self_) {
      overdue.reset(sentinel);
    } else if (has_come(newest_as_of_[sentinel] + kOverdueAfter)) {
      overdue.set(sentinel);
    }
  }
  // It rests only while a quorum are ahead of it, so an overloaded cluster goes on settling.
  if (!is_starved_ || !is_lagging_) {
    rests_until_ = std::min(rests_until_, now);
  } else if (now >= rests_until_ + kListenFor) {
    rests_until_ = now + kRestFor;
  }
  Gossip::Needs needs{
      .overdue = overdue, .is_lagging = is_lagging_, .is_resting = !has_come(rests_until_)};
  // A liar may have taken the statement out of a response.
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel)
    needs.interim[sentinel] = is_subscribed || remotes_[sentinel].dating.awaits_interim();
  // A step follows anyway when a full link drains.
  const Time sending = gossip_.send(needs, now);
  has_work_ |= sending == now;
  return sending == now ? wake : std::min(wake, sending);
}

// A node that has just started must learn of all that this disk had by then. That news goes only
// to those who have asked, inside the response, so that no node can make all others check it.
Time QuorumService::respond(Time now) {
  ChallengeRelay& relay = remotes_[*self_].relay;
  if (now < relay.response_due_at()) return relay.response_due_at();
  // The issuer's own timer brings the next step.
  if (issuer_->is_about_to_speak()) return Time::max();
  const Version before = issuer_->version();
  issuer_->state_for_response(now);
  const Version& version = issuer_->version();
  Response response{.run = version.run, .number = version.number, .time_us = issuer_->time_us(now)};
  if (issuer_->is_interim()) response.enclosure = {gossip_.frame(*self_)};
  relay.respond(response, now);
  has_work_ |= version != before;  // This node has yet to take in its own statement.
  return has_work_ ? now : Time::max();
}

Time QuorumService::step_relays(Time now) {
  Time wake = self_ ? respond(now) : Time::max();
  for (size_t sentinel = 0; sentinel < remotes_.size() && busy_relays_.any(); ++sentinel) {
    if (!busy_relays_[sentinel]) continue;
    Remote& remote = remotes_[sentinel];
    // The others go round a starved node sooner than it would bring their responses.
    const bool relays = now < remote.heard_at + kSilentAfter &&
                        (!is_starved_ || !is_lagging_ || remote.relay.is_challenging());
    const Time next = sentinel == self_ ? Time::max() : remote.relay.forward(relays, now);
    busy_relays_[sentinel] = next != Time::max();
    wake = std::min(wake, next);
  }
  return wake;
}

// A sentinel has caught up with a stream once it is fresh, and either lacks nothing that the
// running ones have, or is vouched for. It first gives them all time to be heard.
void QuorumService::check_caught_up(Time now) {
  if (now < check_caught_up_at_) return;
  const Time recently = now - suspended_ - kFreshFor;
  bool has_all = true;
  for (auto& [source, stream] : streams_) {
    // planted: restored-sentinels-vouch-for-each-other
    const bool is_level = logged_by(stream->tracker, current_) < store_.next(source);
    stream->has_caught_up |=
        fresh_as_of(source) >= recently && (is_level || is_vouched_for_since(source, recently));
    has_all &= stream->has_caught_up;
  }
  if (has_all) issuer_->note_caught_up();
  check_caught_up_at_ = has_all ? Time::max() : now + kHeartbeatInterval;
}

void QuorumService::review(Time now) {
  if (now < review_at_) return;
  review_at_ = now + kBehindAfter;
  const SentinelSet running = heard(now);
  for (auto& [source, stream] : streams_) {
    stream->common_before = {stream->common_before[1], common_end(stream->tracker, running)};
    const Index settled = stream->tracker.settled();
    stream->reviews_without_progress =
        stream->unsettled_after == settled ? stream->reviews_without_progress + 1 : 0;
    stream->unsettled_after =
        store_.next(source) > settled + 1 ? std::optional(settled) : std::nullopt;
  }
}

SentinelSet QuorumService::heard(Time now) const {
  SentinelSet sentinels;
  for (size_t sentinel = 0; sentinel < remotes_.size(); ++sentinel) {
    sentinels[sentinel] = newest_as_of_[sentinel] >= now - kFreshFor;
  }
  return sentinels;
}

// A forced quorum is a majority of those that are heard, and leaves out as many as may lie. It
// must overlap those of the other forced nodes. So it is first chosen once this node has had time
// to hear all that are left, and it grows when more come back.
Time QuorumService::adjust_forced_quorum(Time now) {
  if (!connected_at_ && up_.count() >= settings_.shape.majority()) connected_at_ = now;
  if (!is_force_pending_ && !forced_quorum_) return Time::max();
  const SentinelSet sentinels = heard(now);
  if ((sentinels & ~doubters_).count() >= settings_.sentinel_quorum) {
    is_force_pending_ = false;
    forced_quorum_.reset();
  }
  const size_t count = sentinels.count();
  if (count == 0) return Time::max();
  const size_t size = std::min(settings_.sentinel_quorum,
                               count - std::min(settings_.fault_budget, (count - 1) / 2));
  if (forced_quorum_) forced_quorum_ = std::max(*forced_quorum_, size);
  if (!is_force_pending_ || !connected_at_) return Time::max();
  if (now < *connected_at_ + kFreshFor) return *connected_at_ + kFreshFor;
  is_force_pending_ = false;
  forced_quorum_ = size;
  for (const auto& [source, stream] : streams_) to_update_.insert(source);
  return Time::max();
}

Result<> QuorumService::force(Time now) {
  const SentinelSet sentinels = heard(now + suspended_);
  if ((sentinels & ~doubters_).count() >= settings_.sentinel_quorum) {
    return fail("nothing to force: this node hears a quorum of the sentinels; see its status");
  }
  if (sentinels.none()) {
    return fail("nothing was done: this node hears no sentinel at all; connect it to one first");
  }
  was_ever_forced_ = true;
  add_unforced_trackers();
  is_force_pending_ = true;
  has_work_ = true;
  return {};
}

}  // namespace toruscast::quorum

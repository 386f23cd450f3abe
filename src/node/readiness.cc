#include "node/readiness.h"

#include <algorithm>

#include "consensus/proposer.h"

namespace toruscast {
namespace {

// A review looks at every stream, so most steps make none. It comes sooner while it may find that
// the node has caught up.
constexpr Duration kReviewInterval = 200ms;
constexpr Duration kReviewIntervalWhileBehind = 20ms;
// If the other neighbours of a controller are up, one that has restarted catches up within this.
constexpr Duration kCatchUpPatience = 3s;
// A controller raises the alarm once an entry of its log has not settled for this long.
constexpr Duration kSettlePatience = 5s;

}  // namespace

void Readiness::begin(size_t place, const Stream& stream) {
  tracks_.resize(std::max(tracks_.size(), place + 1));
  lateness_.resize(tracks_.size());
  tracks_[place] = {.stream = &stream, .began = context_.now, .awaited_since = context_.now};
  lateness_[place] = {};
  if (&stream.controller() == context_.settings.running_controller()) {
    own_stream_ = &stream;
    unsettled_.clear();
  }
  review_at_ = context_.now;
}

Duration Readiness::age(std::optional<Time> as_of, Time now) const {
  return as_of ? std::max(now - *as_of, Duration()) : kUnknownAge;
}

Duration Readiness::age(const Stream& stream, Time now) const {
  return age(context_.quorum->fresh_as_of(stream.source()), now);
}

// A node awaits only the entries that have lately spread beyond their controller's plane, since
// trouble within that plane is the controller's own. What the trees name does not count: behind a
// slow neighbour of the controller, three trees name each entry long before a fourth brings it.
Index Readiness::known_end(Track& track, Time now) const {
  const Stream& stream = *track.stream;
  const Quorum& quorum = *context_.quorum;
  const Source source = stream.source();
  const Index logged = quorum.logged_elsewhere_before(source, now + kMaxLag);
  // planted: a-cut-off-plane-keeps-nodes-unready
  const Index spread = logged < stream.next() ? logged : quorum.logged_beyond_plane(source);
  if (spread > std::exchange(track.spread, spread)) track.spread_at = now;
  if (logged < stream.next()) return logged;

  // A whole quorum may have come back from a backup with this node.
  const bool may_be_restored =
      !track.has_kept_up && !quorum.is_vouched_for_since(source, now - kMaxReadyAge);
  if (may_be_restored && logged > quorum.logged_elsewhere_before(source, now - kMaxReadyAge))
    return logged;
  // planted: a-stopped-stream-keeps-nodes-unready
  return now < track.spread_at + kMaxReadyAge ? spread : Index();
}

Readiness::Track Readiness::advance(Track track, Time now) const {
  const Index end = known_end(track, now);
  const Index next = context_.store.durable_next(track.stream->source());
  // planted: old-statements-keep-a-node-ready
  const bool is_fresh = age(*track.stream, now) <= kMaxReadyAge;
  // The entry may have been known since just after the review before.
  const bool is_overdue = now - track.awaited_since >= kMaxLag - kReviewInterval;

  track.awaited = std::min(track.awaited, end);
  if (next > track.awaited) {
    const bool was_in_time = next > end || track.keeps_up || (track.was_fresh && !is_overdue);
    track.awaited = end;
    track.awaited_since = now;
    track.was_fresh = is_fresh;
    track.keeps_up = is_fresh && was_in_time;
  } else {
    track.keeps_up = track.keeps_up && is_fresh && !is_overdue;
  }
  track.has_kept_up = track.has_kept_up || track.keeps_up;
  return track;
}

// A node that is catching up is late anyway, and must not stay so once it has drawn level.
void Readiness::note_lateness(size_t place, Time now) {
  const Stream& stream = *tracks_[place].stream;
  auto& [lacked, is_late_until] = lateness_[place];
  if (!tracks_[place].keeps_up) {
    lacked.fill({now, Index()});
  } else if (now >= lacked[0].first + kMaxLag / 2) {
    std::shift_right(lacked.begin(), lacked.end(), 1);
    lacked[0] = {now, stream.next()};
  }
  for (const auto& [time, index] : lacked) {
    if (index == Index() || index == stream.next()) continue;
    // planted: late-statements-go-unnoticed
    if (context_.quorum->logged_elsewhere_before(stream.source(), time - kMaxLag) >= index)
      is_late_until = now + kMaxReadyAge;
  }
}

void Readiness::step(Time now) {
  if (now < review_at_) return;
  bool is_catching_up = false;
  for (size_t place = 0; place < tracks_.size(); ++place) {
    const Track& track = tracks_[place] = advance(tracks_[place], now);
    note_lateness(place, now);
    is_catching_up |= track.was_fresh && !track.keeps_up;
  }
  if (own_stream_ != nullptr) note_own_progress(now);
  review_at_ = now + (is_catching_up ? kReviewIntervalWhileBehind : kReviewInterval);
}

// With fewer it can deliver nothing in time, and it knows so sooner than its statements grow old.
bool Readiness::has_quick_links() const {
  const size_t quick = std::ranges::count_if(context_.ports, [this](Port port) {
    // planted: slow-links-go-unnoticed
    return context_.port_status[port.value].up && context_.round_trips.delay(port) < kMaxLag;
  });
  return quick >= context_.settings.shape.majority();
}

Verdict Readiness::verdict(size_t place, const SourceStatus& source, const Status& status,
                           Time now) const {
  const Track& track = tracks_[place];
  const Stream& stream = *track.stream;
  const EntryPtr newest = context_.store.newest(stream.source());
  if (stream.is_past_fence()) return Verdict::kPastFence;
  if (stream.is_behind_retention()) return Verdict::kBehindRetention;
  // The sentinels of one epoch know nothing of what was sent in another.
  if (stream.controller().has_ended(context_.settings.epoch, newest.get()))
    return Verdict::kEpochEnded;
  if (source.delivered < source.resume_after) return Verdict::kLacksEarlierEpoch;

  if (stream.is_contradicted() || stream.is_after_gap()) return Verdict::kBehind;
  if (status.disk_wait >= kMaxLag && source.lag_entries > 0) return Verdict::kBehind;
  if (!has_quick_links()) return Verdict::kFewLinks;
  // planted: ready-before-catching-up
  if (advance(track, now).keeps_up)
    return now < lateness_[place].is_late_until ? Verdict::kLate : Verdict::kReady;
  return status.has_quorum ? Verdict::kBehind : Verdict::kNoQuorum;
}

// The wait keeps the first few sentinels that a starting node hears from passing for all of them.
bool Readiness::has_all_within_reach(const Track& track, Time now) const {
  const Source source = track.stream->source();
  const size_t liars = context_.settings.fault_budget;
  const size_t heard = context_.quorum->heard_since(now - kMaxReadyAge);
  const size_t level = context_.quorum->covered_since(source, now - kMaxReadyAge);
  return now >= started_ + kMaxReadyAge && level > liars && level + liars >= heard;
}

// That takes a receipt from every running controller, so one alone makes no node unready.
bool Readiness::may_next_epoch_have_begun() const {
  return std::ranges::all_of(context_.settings.controllers, [this](const Controller& each) {
    return !each.is_running() ||
           each.has_ended(context_.settings.epoch, context_.store.newest(each.source).get());
  });
}

void Readiness::judge_freshness(Status& status, Time now) const {
  const Quorum& quorum = *context_.quorum;
  status.has_quorum = quorum.heard_since(now - kMaxReadyAge) >= quorum.size();
  status.manifest = context_.settings.manifest;
  status.manifest_age = age(quorum.has_manifest_as_of(), now);
  if (status.manifest_age > kMaxReadyAge) status.lacked_manifest = quorum.lacked_manifest();
}

void Readiness::judge_source(SourceStatus& source, size_t place, const Status& status,
                             Time now) const {
  source.age = age(*tracks_[place].stream, now);
  source.verdict = verdict(place, source, status, now);
  source.state = state_of(source.verdict);
}

void Readiness::judge_one(Status& status, size_t place, Time now) const {
  judge_freshness(status, now);
  judge_source(status.sources.front(), place, status, now);
}

void Readiness::judge(Status& status, Time now) const {
  const Quorum& quorum = *context_.quorum;
  judge_freshness(status, now);
  if (status.paused) status.worsen(State::kCatchingUp, "this node has been paused");
  if (status.disk_wait >= kMaxLag) {
    status.worsen(State::kCatchingUp, fmt::format("a write has been waiting for the disk for {} s",
                                                  status.disk_wait / 1s));
  }
  if (status.lacked_manifest) status.worsen(State::kCatchingUp, status.describe_lacked_manifest());

  for (size_t place = 0; place < tracks_.size(); ++place) {
    const Track& track = tracks_[place];
    SourceStatus& source = status.sources[place];
    judge_source(source, place, status, now);
    source.has_all_within_reach =
        source.verdict == Verdict::kNoQuorum && has_all_within_reach(track, now);
    if (source.verdict == Verdict::kEpochEnded && !may_next_epoch_have_begun()) {
      source.stall = source.obstacle();
    } else if (source.state != State::kReady) {
      status.worsen(source.state, source.obstacle());
    } else if (source.stuck_for > 0s) {
      source.stall = fmt::format(
          "source {} has stopped at an entry that no sentinel has delivered; bring up its "
          "controller and that one's neighbours",
          source.source);
    }
    // The source's own state stays as it is, since its newest messages are all here.
    if (std::ranges::any_of(context_.store.holes(source.source), &Hole::is_open)) {
      status.worsen(
          State::kCatchingUp,
          fmt::format("fetching old entries of source {} that the log lacks; if no node that is up "
                      "has them and no other will return with them, run `toruscast skip-gap`",
                      source.source));
    }
  }
  if (own_stream_ != nullptr) judge_own_progress(status, now);
  // An operator reimages the next node once this one is ready, and doubts must not pile up.
  if (quorum.is_in_doubt()) {
    status.worsen(State::kCatchingUp,
                  "this sentinel has lost its disk, and waits for a quorum of the others to show "
                  "that it has caught up");
  }
}

// The node lacks a voice, and no message. But an operator restarts the next neighbour of a running
// controller once this one is ready, and that would stop the stream.
void Readiness::judge_abstention(Status& status, size_t place, std::string advice, Time now) const {
  SourceStatus& source = status.sources[place];
  source.abstains = true;
  const bool has_waited = now >= tracks_[place].began + kCatchUpPatience;
  if (has_waited) source.stall = advice;
  // Its silence may be why the source is not ready, so its advice must not be hidden by that.
  if (source.state != State::kReady && status.reason == source.obstacle())
    status.reason += "; " + advice;
  const Port controller = *tracks_[place].stream->source_port();
  if (!has_waited || context_.port_status[controller.value].up)
    status.worsen(State::kCatchingUp, std::move(advice));
}

// No node can have the table that a false stamp names, so no node waits for it.
void Readiness::judge_state(Status& status, std::span<const MissingState> missing) {
  for (const auto& [source, has_signed_false_stamp] : missing) {
    if (has_signed_false_stamp) {
      std::ranges::find(status.sources, source, &SourceStatus::source)->stall = fmt::format(
          "source {} has signed a false hash of its state, so it is compromised; see revocation.md",
          source);
      continue;
    }
    status.worsen(
        State::kCatchingUp,
        fmt::format("this node lacks part of the state of source {}, and is asking its neighbours",
                    source));
  }
}

// A controller can publish only once its recovery is over, and only while a majority of its
// neighbours follow it.
void Readiness::judge_controller(Status& status, Proposer& proposer) const {
  SourceStatus& own = *std::ranges::find(status.sources, proposer.source(), &SourceStatus::source);
  const Replicator* replicator = proposer.replicator();
  if (replicator) {
    status.locked_neighbours = replicator->locked();
    status.slow_neighbours = replicator->slow();
    status.crawls |=
        context_.ports.size() - status.slow_neighbours.size() < context_.settings.shape.majority();
  }
  if (auto obstacle = proposer.obstacle()) {
    const State state = proposer.is_forked() ? State::kForked : State::kRecovering;
    if (own.state == State::kReady) own.state = state;
    return status.worsen(state, std::move(*obstacle));
  }
  if (auto missing = proposer.obstacle_to_ids())
    status.worsen(State::kRecovering, std::move(*missing));
  const size_t following = std::ranges::count_if(context_.ports, [&](Port port) {
    return replicator && replicator->is_followed_by(port) &&
           context_.round_trips.delay(port) < kMaxLag;
  });
  if (following < context_.settings.shape.majority()) {
    own.state = std::max(own.state, State::kCatchingUp);
    status.worsen(State::kCatchingUp,
                  "too few of this controller's neighbours have lately answered it");
  }
  if (proposer.commit_wait() >= kSettlePatience) {
    // The neighbours do not vote, as when they are paused or their disks hang. No other node can
    // tell.
    own.stall = fmt::format(
        "the neighbours of source {} have not taken its messages after seq {} in {} s; see "
        "`toruscast torus`",
        own.source, own.delivered, proposer.commit_wait() / 1s);
    status.worsen(State::kCatchingUp, own.stall);
  }
}

void Readiness::note_own_progress(Time now) {
  const Index settled = context_.quorum->settled(own_stream_->source());
  std::erase_if(unsettled_, [=](const Unsettled& each) { return each.index <= settled; });
  const Index newest = own_stream_->next() - 1;
  if (settled < newest &&
      (unsettled_.empty() || now >= unsettled_.back().since + kSettlePatience / 5))
    unsettled_.push_back({newest, now});
  // Of those that are overdue, the oldest and the newest say all that is needed.
  if (unsettled_.size() > 2 && now >= unsettled_[2].since + kSettlePatience)
    unsettled_.erase(unsettled_.begin() + 1);
}

// Other nodes are ready without what is not settled, so only the controller can tell of that.
void Readiness::judge_own_progress(Status& status, Time now) const {
  const Duration waited = unsettled_.empty() ? Duration() : now - unsettled_.front().since;
  // A neighbour that lies may say that it keeps up, so the neighbours' word alone would not show
  // it.
  status.crawls |= status.has_quorum && waited >= kFreshFor;
  if (!status.has_quorum || waited < kSettlePatience) return;
  const Source own = own_stream_->source();
  SourceStatus& source = *std::ranges::find(status.sources, own, &SourceStatus::source);
  source.stall = fmt::format(
      "what source {} has sent after seq {} has not reached a quorum of the sentinels in {} s; "
      "see `toruscast torus`",
      own, context_.quorum->settled_seq(own), waited / 1s);
  status.worsen(State::kCatchingUp, source.stall);
}

}  // namespace toruscast

#include "quorum/issuer.h"

namespace toruscast::quorum {
namespace {

// To change its phase costs a sentinel one statement, so it waits for this many heartbeats.
constexpr int64_t kHeartbeatsUntilIdle = 3;
// A statement that comes this soon after the beat counts as on it.
constexpr Duration kOnTheBeat = 20ms;

}  // namespace

Issuer::Issuer(const Settings& settings, SentinelId self, Store& store, const Quorum& quorum,
               Gossip& gossip, uint64_t era, bool has_lost_disk, const std::set<Source>& intact,
               InspectState inspect_state, Time now)
    : self_(self),
      store_(store),
      quorum_(quorum),
      gossip_(gossip),
      settings_(settings),
      inspect_state_(std::move(inspect_state)),
      started_(now),
      secrets_(settings, "heartbeats"),
      version_{.era = era} {
  const ShortDigest random = secrets_.next();
  Reader{random}(version_.run);
  add_streams(has_lost_disk, intact);
}

void Issuer::add_streams(bool has_lost_disk, const std::set<Source>& intact) {
  for (const Controller& controller : settings_.controllers) {
    const Source source = controller.source;
    if (positions_.find(source)) continue;
    const bool has_lost_end = store_.next(source) < store_.high_water_mark(source);
    positions_[source] = {.source = source,
                          .in_doubt = (has_lost_disk && !intact.contains(source)) || has_lost_end};
    // All of a stream is durable before this run appends to it, and a later step may find newer
    // entries that are not.
    if (const EntryPtr newest = store_.newest(source)) {
      positions_[source].last = newest->id();
      runs_[source] = {newest->header().first_seq, newest->index() + 1};
      run_start(source);
    }
  }
}

// A short log may turn over between two statements, so the run is followed entry by entry.
void Issuer::note_logged(const Entry& entry) {
  if (entry.index() + 1 < store_.next(entry.source())) return;  // It fills a hole.
  Run& run = runs_[entry.source()];
  // planted: a-run-spans-a-skip
  if (entry.index() != run.next) run.start = entry.header().first_seq;
  run.next = entry.index() + 1;
}

// The last unbroken range on disk extends the run backwards, as after a start or once a hole is
// filled. A hole inside the run, which only damage can make, cuts the run back to that range.
Seq Issuer::run_start(Source source) {
  Run& run = runs_[source];
  const SeqRange range = store_.held_around(source, Seq(UINT64_MAX));
  if (range.count > 0 && range.last + 1 >= run.start) {
    const Seq first = range.last - range.count + 1;
    run.start = store_.holes(source).empty() ? std::min(run.start, first) : first;
  }
  return run.start;
}

// Until one of its doubts has ended, it may have known these streams before it lost its disk.
void Issuer::adopt() {
  // planted: a-wiped-sentinel-vouches-for-a-later-stream
  add_streams(
      std::ranges::all_of(positions_, [](const auto& each) { return each.second.in_doubt; }));
  if (std::exchange(manifest_, settings_.manifest) != settings_.manifest)
    ballot_ = {.in_doubt = ballot_.in_doubt};
  must_speak_ = true;
}

bool Issuer::set_ballot(const Ballot& ballot) {
  if (ballot == ballot_) return false;
  ballot_ = ballot;
  must_speak_ = true;
  return true;
}

std::vector<Source> Issuer::doubted() const {
  std::vector<Source> sources;
  for (const auto& [source, position] : positions_) {
    if (position.in_doubt) sources.push_back(source);
  }
  return sources;
}

void Issuer::end_doubt(Source source) {
  positions_[source].in_doubt = false;
  must_speak_ = true;
}

void Issuer::refresh(Position& position, Time now) {
  const Position before = position;
  const Source source = position.source;
  // planted: a-sentinel-states-what-is-not-on-disk
  const Index durable = store_.durable_next(source) - 1;
  EntryPtr last = store_.newest(source);
  if ((last ? last->index() : Index()) < position.last.index) {
    position = {.source = source, .in_doubt = true};  // damage has taken the end of the stream
    last_loss_ = now;
    runs_[source] = {};
    must_speak_ = true;  // A loss concerns all nodes.
  }
  if (last && last->index() > durable) {
    last = store_.is_at_hand(source, durable) ? store_.read(source, durable) : nullptr;
  }
  if (last && last->index() > position.last.index) position.last = last->id();

  // The last holders of an entry may trim it once it is settled, so a leap must not settle it.
  position.held = position.last.index;
  for (const Hole& hole : store_.holes(source)) {
    if (hole.is_open() && hole.to - 1 > quorum_.settled(source)) {
      // planted: a-leap-settles-its-hole
      position.held = std::min(position.held, hole.from - 1);
    }
  }
  const Index gone = store_.floor(source) - 1;
  if (gone > quorum_.settled(source) || gone < position.trimmed) position.trimmed = gone;
  if (position.last.index > Index()) {
    position.run_start = run_start(source);
    const StateCondition state = inspect_state_ ? inspect_state_(source) : StateCondition();
    // planted: a-sentinel-vouches-for-state-that-it-lacks
    position.lacks_state = state.is_incomplete;
    position.saw_false_stamp = state.saw_false_stamp && settings_.level >= kFourthLevel;
  }
  has_news_ |= position != before;
  const auto has_gained = [&](const Awaited& awaited) {
    const auto found = awaited.find(source);
    return found != awaited.end() &&
           before.last.index < std::min(found->second, position.last.index);
  };
  must_speak_ |= has_gained(awaited_by_all_);
  owes_interim_ |= has_gained(awaited_by_subscribers_);
}

bool Issuer::refresh_all(Time now) {
  // planted: a-heartbeat-hides-what-was-acked
  for (auto& [source, position] : positions_) refresh(position, now);
  return has_news_ || has_caught_up_ != gossip_.statement(self_).has_caught_up;
}

void Issuer::hurry(Source source, Index index, Audience audience) {
  Awaited& awaited = audience == Audience::kAllNodes ? awaited_by_all_ : awaited_by_subscribers_;
  awaited[source] = std::max(awaited[source], index);
  ++awaited_entries_;
  is_streaming_ = audience == Audience::kSubscribers;
}

// `is_owed` is the flag that refresh() sets for these entries. One is enough to cause a statement.
void Issuer::refresh_awaited(Awaited& awaited, const bool& is_owed, Time now) {
  for (auto each = awaited.begin(); each != awaited.end();) {
    const auto [source, index] = *each;
    Position& position = positions_[source];
    if (!is_owed && index > position.last.index &&
        store_.durable_next(source) > position.last.index + 1) {
      refresh(position, now);
    }
    each = index <= position.last.index ? awaited.erase(each) : std::next(each);
  }
}

void Issuer::owe_ack(const Controller& controller, Index index) {
  const auto owed = std::ranges::find(owed_acks_, &controller, &OwedAck::controller);
  if (owed == owed_acks_.end()) return owed_acks_.push_back({&controller, index - 1, index});
  owed->awaited = index;
}

// An ack is made from the position that the next statement will name.
void Issuer::make_acks(const std::function<void(const Ack&)>& send, Time now) {
  for (OwedAck& owed : owed_acks_) {
    const Source source = owed.controller->source;
    if (store_.durable_next(source) <= owed.acked + 1) continue;
    Position& position = positions_[source];
    refresh(position, now);
    if (position.last.index <= owed.acked) continue;
    owed.acked = position.last.index;
    const bool names_run = position.run_start > Seq();
    Ack ack{source, self_, position.last.index, names_run ? position.run_start : run_start(source),
            names_run && !position.lacks_state};
    const std::optional<SealMac> mac =
        mac_of(ack, position.last.digest, *owed.controller, settings_);
    // planted: an-ack-settles-a-hole
    if (!mac || position.held < position.last.index) continue;
    ack.mac = *mac;
    send(ack);
  }
  std::erase_if(owed_acks_, [](const OwedAck& owed) { return owed.acked >= owed.awaited; });
}

Time Issuer::step(Time now) {
  // This is a statement of an earlier run, or of this one before a snapshot was restored.
  if (const Version& shown = gossip_.statement(self_).version; shown > version_) {
    if (shown.era == UINT64_MAX) return Time::max();  // only a thief of the key would use that
    version_.era = shown.era + 1;
    must_speak_ = true;
  }
  refresh_awaited(awaited_by_all_, must_speak_, now);
  if (!must_speak_ && now < next_heartbeat_) return std::min(next_heartbeat_, step_interim(now));
  if (now < allowance_.available_at()) return allowance_.available_at();

  // Most nodes have not had the news of an interim statement.
  if (refresh_all(now) || is_interim_) must_speak_ = true;
  const int64_t count = (now - issued_at_) / kHeartbeatInterval;
  const bool changes_phase = (next_heartbeat_ - issued_at_) % kHeartbeatInterval != 0s;
  const std::optional<Beat>& beat = settings_.beat;
  if (must_speak_ || changes_phase || count > kHeartbeatsPerStatement) {
    const bool is_busy = must_speak_ && count == 1;
    // A stream of state begins with changes that count as lone, and those put all in step.
    const bool is_in_step =
        (was_hurried_ && is_streaming_) || (beat && beat->since_last(now) < kOnTheBeat);
    issue(now);
    // Busy sentinels take turns, or each node would check all their signatures in one step.
    if (is_busy && is_in_step)
      next_heartbeat_ -= kHeartbeatInterval * self_ / std::ssize(settings_.sentinels);
  } else {
    gossip_.publish({self_, version_, static_cast<uint8_t>(count),
                     hash_repeatedly(chain_seed_, kHeartbeatsPerStatement - count)});
    next_heartbeat_ = issued_at_ + (count + 1) * kHeartbeatInterval;
    // Idle sentinels speak together, so that a node wakes once for all of them.
    if (count >= kHeartbeatsUntilIdle && beat && beat->since_last(issued_at_) >= kOnTheBeat)
      next_heartbeat_ = std::min(next_heartbeat_, beat->next_after(now));
  }
  return next_heartbeat_;
}

Time Issuer::step_interim(Time now) {
  if (!has_subscribers_) return Time::max();
  refresh_awaited(awaited_by_subscribers_, owes_interim_, now);
  if (!owes_interim_) return Time::max();
  if (const Time due = std::max(next_interim_, allowance_.available_at()); now < due) return due;
  refresh_all(now);
  if (must_speak_) {
    issue(now);
    return next_heartbeat_;
  }
  owes_interim_ = false;
  next_interim_ = now + interim_spacing_;
  spend_allowance(now);
  gossip_.publish(self_, make_interim(now));
  return Time::max();
}

void Issuer::spend_allowance(Time now) {
  allowance_.spend(std::exchange(awaited_entries_, 0) >= kPipelinedEntries ? kPipelinedCost : 1,
                   now);
}

void Issuer::issue(Time now) {
  must_speak_ = is_interim_ = owes_interim_ = false;
  was_hurried_ = now < next_heartbeat_;
  version_.number = std::max(series_of(version_.number) + kSeriesLength, kFirstSeries);
  issued_at_ = now;
  next_heartbeat_ = now + kHeartbeatInterval;
  chain_seed_ = secrets_.next();
  spend_allowance(now);
  const ShortDigest anchor = hash_repeatedly(chain_seed_, kHeartbeatsPerStatement);
  gossip_.publish(self_, make_statement(anchor, now));
}

// The pace of the responses bounds these. They take nothing from the allowance, or a liar's
// challenges would delay the news of state. They need no heartbeats, since a general statement
// takes the place of the next.
void Issuer::state_for_response(Time now) {
  if (!refresh_all(now)) return;
  if (must_speak_) return issue(now);
  gossip_.keep(self_, make_interim(now));
}

Statement Issuer::make_interim(Time now) {
  is_interim_ = true;
  ++version_.number;
  return make_statement(ShortDigest(), now);
}

Statement Issuer::make_statement(const ShortDigest& anchor, Time now) {
  has_news_ = false;
  Statement statement{version_, time_us(now), manifest_id(settings_), anchor};
  for (const auto& [source, position] : positions_) {
    if (position != Position{.source = source}) statement.positions.push_back(position);
  }
  statement.ballot = ballot_;
  statement.has_caught_up = has_caught_up_;
  return statement;
}

}  // namespace toruscast::quorum

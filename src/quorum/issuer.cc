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
               LacksState lacks_state, Time now)
    : self_(self),
      store_(store),
      quorum_(quorum),
      gossip_(gossip),
      settings_(settings),
      lacks_state_(std::move(lacks_state)),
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
    if (positions_.contains(source)) continue;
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
  add_streams(doubted().size() == positions_.size());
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
  positions_.at(source).in_doubt = false;
  must_speak_ = true;
}

bool Issuer::refresh(Position& position, Time now) {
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
  if (settings_.level >= kThirdLevel && position.last.index > Index()) {
    position.run_start = run_start(source);
    // planted: a-sentinel-vouches-for-state-that-it-lacks
    position.lacks_state = lacks_state_ && lacks_state_(source);
  }
  return position != before;
}

bool Issuer::refresh_all(Time now) {
  bool has_changed = has_caught_up_ != gossip_.statement(self_).has_caught_up;
  for (auto& [source, position] : positions_) has_changed |= refresh(position, now);
  return has_changed;
}

bool Issuer::has_awaited_entry(Time now) {
  std::erase_if(awaited_, [this](const auto& each) {
    return each.second <= positions_.at(each.first).last.index;
  });
  return std::ranges::any_of(awaited_, [&](const auto& each) {
    Position& position = positions_.at(each.first);
    return store_.durable_next(each.first) > position.last.index + 1 && refresh(position, now);
  });
}

Time Issuer::step(Time now) {
  // This is a statement of an earlier run, or of this one before a snapshot was restored.
  if (const Version& shown = gossip_.statement(self_).version; shown > version_) {
    if (shown.era == UINT64_MAX) return Time::max();  // only a thief of the key would use that
    version_.era = shown.era + 1;
    must_speak_ = true;
  }
  owes_interim_ = owes_interim_ || (!must_speak_ && has_awaited_entry(now));
  must_speak_ |= owes_interim_ && !awaited_by_all_.empty();
  const bool is_due = must_speak_ || now >= next_heartbeat_;
  if (!is_due && !owes_interim_) return next_heartbeat_;
  if (now < allowance_.available_at()) return allowance_.available_at();
  if (!is_due) {
    issue_interim(now);
    return next_heartbeat_;
  }

  // Most nodes have not had the news of an interim statement.
  if (refresh_all(now) || is_interim_ || owes_interim_) must_speak_ = true;
  const int64_t count = (now - issued_at_) / kHeartbeatInterval;
  const bool changes_phase = (next_heartbeat_ - issued_at_) % kHeartbeatInterval != 0s;
  const std::optional<Beat>& beat = settings_.beat;
  if (must_speak_ || changes_phase || count > kHeartbeatsPerStatement) {
    const bool is_busy = must_speak_ && count == 1;
    issue(now);
    // Busy sentinels take turns, or each node would check all their signatures in one step.
    if (is_busy && beat && beat->since_last(now) < kOnTheBeat)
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

void Issuer::issue(Time now) {
  must_speak_ = is_interim_ = false;
  std::erase_if(awaited_by_all_, [this](const auto& each) {
    return each.second <= positions_.at(each.first).last.index;
  });
  version_.number = std::max(series_of(version_.number) + kSeriesLength, kFirstSeries);
  issued_at_ = now;
  next_heartbeat_ = now + kHeartbeatInterval;
  chain_seed_ = secrets_.next();
  announce(hash_repeatedly(chain_seed_, kHeartbeatsPerStatement), now);
}

// It needs no heartbeats, since a general statement takes the place of the next.
void Issuer::begin_interim() {
  is_interim_ = true;
  ++version_.number;
}

void Issuer::issue_interim(Time now) {
  refresh_all(now);
  if (must_speak_) return issue(now);
  begin_interim();
  announce(ShortDigest(), now);
}

// The pace of the responses bounds these. They take nothing from the allowance, or a liar's
// challenges would delay the answers to publishers.
void Issuer::state_for_response(Time now) {
  if (!refresh_all(now)) return;
  if (must_speak_) return issue(now);
  begin_interim();
  gossip_.keep(self_, make_statement(ShortDigest(), now));
}

void Issuer::announce(const ShortDigest& anchor, Time now) {
  allowance_.spend(std::exchange(awaited_entries_, 0) >= kPipelinedEntries ? kPipelinedCost : 1,
                   now);
  owes_interim_ = false;
  gossip_.publish(self_, make_statement(anchor, now));
}

Statement Issuer::make_statement(const ShortDigest& anchor, Time now) const {
  Statement statement{version_, time_us(now), manifest_id(settings_), anchor};
  for (const auto& [source, position] : positions_) {
    if (position != Position{.source = source}) statement.positions.push_back(position);
  }
  statement.ballot = ballot_;
  statement.has_caught_up = has_caught_up_;
  return statement;
}

}  // namespace toruscast::quorum

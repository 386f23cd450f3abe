#include "rollcall/back_pressure.h"

#include <algorithm>
#include <numeric>

#include "base/limits.h"

#include "wire/forced_jump.h"

namespace toruscast::rollcall {
namespace {

// Under overload the followed nodes are about this far behind. That keeps their links busy.
constexpr Duration kTargetLag = 120ms;
// A node that has shown no rate yet is trusted with this much.
constexpr uint64_t kLeastWindowBytes = 32 * KiB;
// A node's rate is measured over no more than this time, and over less if that holds enough bytes.
constexpr Duration kRateSpan = 1s;
constexpr double kRateSampleBytes = 4 * kMaxDataBytes;
// From this time between reports on, the rate covers two of them. A backlog leaves all at once, so
// every other round may be empty, and would be taken for all that the node can do.
constexpr Duration kLongRound = 250ms;
// Besides the fault budget, one node in this many may be slow without holding anything back.
constexpr size_t kSlowMinority = 16;
// Up to one node in this many may fall silent together without being waited for.
constexpr size_t kSilentMinority = 3;
// Any other node that is silent, or stands still, is left out after this long.
constexpr Duration kAwayAfter = 3s;
// The backstop waits longer for a node that answers, or that was lagging when it last did.
constexpr Duration kGoneAfter = 10s;
// No node fetches more of a source's large values at a time.
constexpr uint64_t kMostFetchedBytes = 2304 * MiB;
// A node falls past its backstop while the capacity is measured. One that is past it by another
// share and this much of the stream is losing ground even at half the rate, so it is a fault.
constexpr Duration kMeasuringSlack = 2s;
// A node that has not reported yet may lack its share already, from before the controller's start.
// It is trusted with only this part of another, until it has been silent for this long.
constexpr uint64_t kPartBeforeReport = 8;
constexpr Duration kFirstReportWait = 1s;
// A node may lack as much as it takes in this part of the time for which the logs keep an entry.
constexpr int kPartOfRetainAge = 4;
// No node is left lacking more than this part of what the controller's log still has of its stream.
constexpr float kSafePartOfRetention = 0.625;
// The padding is averaged over this part of a source's share of the logs.
constexpr float kPaddingSamples = 8;
// The window grows with the time that a round takes, up to this multiple of the usual.
constexpr int kLongestRound = 8;
// There is no trial for this long after one has failed, or lagging nodes have made a message wait.
constexpr Duration kTrialPause = 5s;
// A busy controller calls at least this often. Where rounds take longer it calls without a break,
// since the age of its reports would otherwise use up the room that short logs have.
constexpr Duration kLongestCallGap = 400ms;
// Older reports are of no use. Rounds are at least 50 ms apart, so this is longer than kAwayAfter.
constexpr size_t kRoundsKept = 128;
// The status goes on saying "held back" for this long, so that it does not flicker.
constexpr Duration kHeldBackLingers = 1s;

float seconds(Duration time) { return std::chrono::duration<float>(time).count(); }

uint64_t excess(uint64_t of, uint64_t over) { return of - std::min(of, over); }

unsigned bit_of(BackPressure::GivenUp reason) { return 1U << static_cast<unsigned>(reason); }

// A node that returns at the edge of retention, as after a skip, would lose more at each trim. So
// until it is clear of that edge, half of what it takes goes to shorten its lag.
float clear_of_the_edge(float allowed_lag, float lag, float taken, float retained) {
  const float safe_lag = kSafePartOfRetention * retained;
  if (allowed_lag <= safe_lag) return allowed_lag;
  return std::max(safe_lag, std::clamp(allowed_lag - taken / 2, lag - taken / 2, lag + taken / 2));
}

// The neighbours repeat what is not yet committed at the start of each segment. That must leave
// most of a segment free, or a small log would pass its limit. The smallest logs cannot be helped.
uint64_t most_uncommitted_bytes(uint64_t history_window_bytes) {
  const uint64_t bytes = history_window_bytes / 8;
  return bytes < 4 * kMaxDataBytes || bytes >= kMaxUnsettledBytes ? UINT64_MAX : bytes;
}

ValueBackstop::Rates rates_of(const BackPressure::Options& options) {
  return {double(options.guaranteed_bytes_per_s), double(options.site_bytes_per_s),
          options.own_part};
}

}  // namespace

// The rate is a mean over the latest reports. It covers twice the lag where it can, since that is
// what the node must now work off. But a node that was nearly up to date had time to spare, so the
// mean does not count against a quicker sample.
void BackPressure::Follower::note_progress(float bytes, Duration time, float new_lag) {
  const float time_s = seconds(std::min(time, kRateSpan));
  const float wanted = std::max<float>(0, 2 * new_lag + kRateSampleBytes - bytes);
  float kept = wanted < taken ? wanted / taken : 1;
  if (took_s > 0) kept = std::min(kept, (seconds(kRateSpan) - time_s) / took_s);
  if (took_s > 0 && time >= kLongRound) kept = std::max(kept, std::min(1.0f, time_s / took_s));
  if (2 * lag <= bytes && bytes > rate() * time_s) kept = 0;
  taken = taken * kept + bytes;
  took_s = took_s * kept + time_s;
  lag = new_lag;
}

BackPressure::BackPressure(const Options& options)
    : options_(options),
      guarantee_(double(options.guaranteed_bytes_per_s)),
      site_rate_(double(options.site_bytes_per_s), options.own_part),
      half_capacity_(0, options.own_part),
      values_(options.nodes, rates_of(options)),
      round_time_(options.usual_round) {
  update_backstops();
}

void BackPressure::set_rates(uint64_t guaranteed_bytes_per_s, uint64_t site_bytes_per_s,
                             double own_part) {
  options_.guaranteed_bytes_per_s = guaranteed_bytes_per_s;
  options_.site_bytes_per_s = site_bytes_per_s;
  options_.own_part = own_part;
  guarantee_.set_rate(double(guaranteed_bytes_per_s));
  site_rate_.set_own_part(own_part);
  site_rate_.set_rate(double(site_bytes_per_s));
  half_capacity_.set_own_part(own_part);
  values_.set_rates(rates_of(options_));
}

size_t BackPressure::most_bytes(size_t nodes) {
  return nodes * sizeof(Follower) + kRoundsKept * sizeof(Round) + ByteOffsets::kMostBytes +
         HistoryWindow::kMostBytes;
}

// It calls again when half of what the last reports allow is used, so that the answer is in time.
bool BackPressure::may_admit() {
  if (admitted_.end() - committed_ >= most_uncommitted_bytes(history_.size())) {
    note_no_room();
    return false;
  }
  if (guarantee_.has_tokens()) return true;
  const uint64_t allowed = std::min({reported_limit_, cluster_backstop(), minority_limit()});
  wants_round_ |= rounds_.empty() || now_ >= rounds_.back().begun + kLongestCallGap ||
                  admitted_.end() >= std::midpoint(rounds_.back().admitted, allowed);
  const bool has_room = admitted_.end() < limit();
  has_refused_ |= !has_room;
  return has_room;
}

bool BackPressure::may_send_value() {
  const bool has_room = values_.may_send(slow_minority(), hidden_position_);
  has_refused_value_ |= !has_room;
  wants_round_ |= !has_room;
  return has_room;
}

void BackPressure::note_value(Seq seq, uint64_t bytes) {
  values_.note_value(seq, bytes);
  wants_round_ = true;
}

// This is the one rule for slow nodes: a minority of them can deny only the surplus.
uint64_t BackPressure::minority_limit() const {
  if (!site_rate_.has_tokens()) return backstops_.slowest;
  if (now_ < meter_.expires_at() && !half_capacity_.has_tokens()) return nearby_backstop();
  return UINT64_MAX;
}

// A node's position lies a share before its backstop. If that is recent, it is in no danger.
bool BackPressure::is_recent(uint64_t backstop) const {
  return options_.retain_age == 0s && backstop >= history_.old_end() + options_.most_window_bytes;
}

uint64_t BackPressure::nearby_backstop() const {
  return is_recent(backstops_.nearby) ? UINT64_MAX : backstops_.nearby;
}

void BackPressure::note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) {
  admitted_.add(seq, bytes);
  if (first_admitted_ == Seq()) first_admitted_ = seq;
  saved_by_compression_ += excess(bytes, stored_bytes);
  const size_t padding = opens_entry ? kMostEntryPaddingBytes : 0;
  const auto logged = float(bytes + padding);
  const float weight = std::min(1.0f, kPaddingSamples * logged / float(options_.most_window_bytes));
  payload_part_ += (float(bytes) / logged - payload_part_) * weight;
  history_.note_logged(stored_bytes + padding, admitted_.end());
  guarantee_.charge(bytes);
  site_rate_.charge_own(bytes);
  values_.note_entries(bytes);
  half_capacity_.charge_own(bytes);
}

// Away from its controller an entry takes one of the three commits at most.
void BackPressure::note_other_stream(size_t bytes, size_t stored_bytes) {
  history_.note_logged(stored_bytes + kMostEntryPaddingBytes / 3, admitted_.end());
  other_streams_bytes_ += bytes;
  site_rate_.charge_other(bytes);
  values_.note_entries(bytes);
  half_capacity_.charge_other(bytes);
}

Time BackPressure::step(Time now, Seq committed) {
  const Duration passed = now - std::exchange(now_, now);
  const uint64_t committed_before = std::exchange(committed_, admitted_.after(committed));
  if (is_blocked_ || has_refused_value_) held_back_for_ += passed;
  if (std::exchange(has_refused_value_, false)) value_held_back_at_ = now;
  is_blocked_ |= std::exchange(has_refused_, false);
  if (is_blocked_) held_back_at_ = now;
  if (is_blocked_ && (is_cluster_lagging() || admitted_.end() >= minority_limit()))
    held_back_by_lag_at_ = now;
  step_meter(now);

  guarantee_.refill(passed);
  // A node that takes just the declared rate lacks all of a burst, so the logs must hold that.
  site_rate_.limit_bursts(double(std::max(history_.size(), options_.most_window_bytes)),
                          double(options_.most_window_bytes));
  site_rate_.refill(passed, values_.pay(passed));
  half_capacity_.refill(passed);
  cluster_limit_ = limit_of(pace_setter_, now);
  step_trial(now, committed_ > committed_before);
  cluster_limit_ = std::min(cluster_limit_, cluster_backstop());

  const bool has_room = guarantee_.has_tokens() || admitted_.end() < limit();
  is_blocked_ &= !has_room;
  wants_round_ |= is_blocked_;
  return has_room ? Time::max() : next_room(now);
}

// It must come before the limits move on, while they still show why a message had to wait.
void BackPressure::step_meter(Time now) {
  if (is_blocked_ && admitted_.end() >= minority_limit()) {
    meter_.note_backstop(now);
    if (!site_rate_.has_tokens()) site_rate_bound_at_ = now;
  } else if (is_blocked_ && admitted_.end() >= cluster_limit_ && lagging_rounds_ > 0) {
    meter_.note_full(now);
  }
  meter_.step(now, double(other_streams_bytes_ + committed_) - pace_setter_.lag,
              double(committed_));
  half_capacity_.set_rate(meter_.bytes_per_s() / 2);
  // The others may have seen no overload. This controller must not then make the whole cut alone.
  half_capacity_.set_own_rate(
      std::max(meter_.own_bytes_per_s(), meter_.bytes_per_s() * options_.own_part) / 2);
}

// The earliest time at which a message may have room, if no report comes before.
Time BackPressure::next_room(Time now) const {
  const uint64_t end = admitted_.end();
  const Duration for_guarantee = guarantee_.time_until_tokens();
  Duration wait{};
  if (end >= cluster_limit_) {
    if (end >= std::min(cluster_backstop(), limit_of(pace_setter_, Time::max())))
      return now + for_guarantee;
    wait = std::chrono::ceil<Duration>(double(end - cluster_limit_ + 1) / pace_setter_.rate() * 1s);
  }
  if (end >= backstops_.slowest) wait = std::max(wait, site_rate_.time_until_tokens());
  if (end >= nearby_backstop() && now < meter_.expires_at()) {
    wait = std::max(wait, std::min(half_capacity_.time_until_tokens(), meter_.expires_at() - now));
  }
  return now + std::min(wait, for_guarantee);
}

// A burst cannot wait for the first reports, so for two rounds it goes as fast as the neighbours
// commit it. This trial has succeeded as soon as the reports raise the limit past what was
// admitted. It does not begin while the neighbours commit nothing, since their own limit then
// applies.
void BackPressure::step_trial(Time now, bool has_committed) {
  // The second report is the first that shows a rate, and the trial must not end just before it.
  const Duration length = round_time_ * 9 / 4;
  const bool has_rested = now >= held_back_by_lag_at_ + kTrialPause;
  if (admitted_.end() < cluster_limit_) {
    trial_began_.reset();
  } else if (!trial_began_ && has_committed && !guarantee_.has_tokens() && has_rested) {
    trial_began_ = now;
  }
  if (trial_began_ && now >= *trial_began_ + length + kTrialPause) trial_began_.reset();
  if (!has_rested || (trial_began_ && now >= *trial_began_ + length)) return;
  wants_round_ |= trial_began_.has_value();
  // All controllers may be on trial at once, so what no report has covered stays within the share.
  // The share is room in the logs, so those messages count at their compressed size.
  const uint64_t saved = saved_since_report(pace_setter_);
  cluster_limit_ = std::min(cluster_limit_ + options_.most_window_bytes + saved,
                            pace_setter_.position + most_lead());
}

uint64_t BackPressure::saved_since_report(const Follower& node) const {
  if (node.round == 0) return saved_by_compression_;
  const Round* round = find_round(node.round);
  return round ? saved_by_compression_ - round->saved_by_compression : 0;
}

void BackPressure::set_share(uint64_t most_window_bytes, bool has_backstop) {
  if (most_window_bytes == options_.most_window_bytes && has_backstop == options_.has_backstop)
    return;
  options_.most_window_bytes = most_window_bytes;
  options_.has_backstop = has_backstop;
  update_backstops();
}

void BackPressure::expect_round_time(Duration time) {
  round_time_ = std::min(std::max(round_time_, time), kLongestRound * options_.usual_round);
}

void BackPressure::begin_round(Time now, Seq trimmed) {
  if (followers_.empty()) {
    followers_.resize(options_.nodes);
    last_round_ended_ = now;
  }
  if (rounds_.size() == kRoundsKept) rounds_.pop_front();
  rounds_.push_back({now, admitted_.end(), committed_, saved_by_compression_, past_jumps(trimmed)});
  ++last_round_;
}

const BackPressure::Round* BackPressure::find_round(uint32_t number) const {
  const uint32_t age = last_round_ - number;
  return age < rounds_.size() ? &rounds_[rounds_.size() - 1 - age] : nullptr;
}

// A report is replaced two rounds after its own began, or a little later if there is room to spare.
// It counts for that long, so slow hops, or liars that drag the rounds out, cost no throughput.
Duration BackPressure::report_lifetime() const { return kTargetLag + 2 * round_time_; }

// The window is all the room that a load has to grow in before the next report. If it were much
// shorter than a round, a controller would be held back in every second one, and the little that it
// sent then would be taken for all that the nodes can do.
float BackPressure::window_of(const Follower& node) const {
  const float lag_s = seconds(std::max(kTargetLag, round_time_));
  return std::min(float(most_lead()), kLeastWindowBytes + node.rate() * lag_s);
}

bool BackPressure::keeps_up(const Follower& node) const {
  return node.lag - node.forgiven < window_of(node) / 2;
}

bool BackPressure::is_followed(const Follower& node) const {
  return !node.is_away && !node.is_late && !node.is_hidden &&
         (node.forgiven == 0 || !keeps_up(node));
}

bool BackPressure::may_bind_cluster(const Follower& node) const {
  return !node.is_gone && (!node.is_hidden || node.lag >= window_of(node) / 2);
}

// What was not yet committed at the round does not count as lag, so a controller whose neighbours
// commit slowly loses no throughput. Even if the node has stopped since its report, its lag stays
// within most_lead().
uint64_t BackPressure::limit_of(const Follower& node, Time now) const {
  float lead = window_of(node);
  if (const Round* round = find_round(node.round)) {
    lead += float(round->admitted - round->committed) +
            node.rate() * seconds(std::min(now, round->begun + report_lifetime()) - round->begun);
  }
  return node.position + std::min(uint64_t(lead), most_lead());
}

// A report has only the low bits of a seq, so it may be read as lying on either side of a forced
// start's jump. Every earlier seq is therefore moved up to the messages of this run.
Seq BackPressure::past_jumps(Seq seq) const {
  return seq < first_admitted_ ? first_admitted_ - without_jumps(first_admitted_ - seq) : seq;
}

uint64_t BackPressure::earlier_messages_lacking(Seq decided) const {
  return excess(first_admitted_.value, decided.value + 1);
}

float BackPressure::earlier_bytes_lacking(const Follower& node) const {
  return float(node.earlier_message_bytes) * float(earlier_messages_lacking(node.decided));
}

// Unlike a limit, it does not move on between reports.
uint64_t BackPressure::backstop_of(const Follower& node) const {
  if (node.is_gone || !options_.has_backstop) return UINT64_MAX;
  const bool is_unheard = node.round == 0 && node.waited_s < seconds(kFirstReportWait);
  float share = is_unheard ? float(options_.most_window_bytes) / kPartBeforeReport
                           : payload_part_ * float(options_.most_window_bytes);
  if (options_.retain_age > 0s) {
    // Only a node that lags has shown all that it can do. Any other takes the declared rate.
    const auto declared = float(double(options_.site_bytes_per_s) * options_.own_part);
    const float rate = node.lag > window_of(node) ? node.rate() : std::max(node.rate(), declared);
    const float in_time = rate * seconds(options_.retain_age) / kPartOfRetainAge;
    share = std::min(share, std::max(in_time, window_of(node)));
  }
  const float earlier = earlier_bytes_lacking(node);
  return admitted_.after(node.decided) +
         uint64_t(std::max({share, node.allowed_lag, earlier}) - earlier);
}

// Whether it lacks half of what the backstop allows, as far as the controller has been told.
bool BackPressure::is_near_backstop(const Follower& node) const {
  const uint64_t position = admitted_.after(node.decided);
  const float lag = node.is_silent ? float(excess(committed_, position)) : node.lag;
  return 2 * lag >= float(excess(backstop_of(node), position));
}

void BackPressure::update_backstops() {
  std::vector<uint64_t> all;
  std::vector<uint64_t> of_cluster;
  for (const Follower& node : followers_) {
    all.push_back(backstop_of(node));
    of_cluster.push_back(may_bind_cluster(node) ? all.back() : UINT64_MAX);
  }
  if (all.empty()) all = of_cluster = {backstop_of({})};
  std::ranges::sort(all);
  const auto cluster =
      of_cluster.begin() + std::ptrdiff_t(std::min(slow_minority(), all.size() - 1));
  std::ranges::nth_element(of_cluster, cluster);
  const auto slack = uint64_t(meter_.own_bytes_per_s() * seconds(kMeasuringSlack));
  const uint64_t binding =
      std::min(admitted_.end(), history_.old_end() + options_.most_window_bytes);
  const auto nearby =
      std::ranges::lower_bound(all, excess(binding, options_.most_window_bytes + slack));
  backstops_ = {.cluster = *cluster,
                .slowest = all.front(),
                .nearby = nearby == all.end() ? UINT64_MAX : *nearby};
  if (hidden_position_) {
    const Follower hidden{.decided = *hidden_position_, .round = last_round_};
    backstops_.slowest = std::min(backstops_.slowest, backstop_of(hidden));
  }
}

// The history window knows neither what was logged before this controller's start, nor its age.
void BackPressure::update_cluster_position() {
  std::vector<std::optional<uint64_t>> positions;
  for (const Follower& node : followers_) {
    const bool may_be_old =
        earlier_bytes_lacking(node) > 0 || (options_.retain_age > 0s && node.lag > window_of(node));
    positions.emplace_back(may_bind_cluster(node) ? admitted_.after(node.decided) : UINT64_MAX);
    if (may_be_old && may_bind_cluster(node)) positions.back().reset();
  }
  std::ranges::sort(positions);
  cluster_position_ = positions[std::min(slow_minority(), positions.size() - 1)];
}

bool BackPressure::end_round(std::span<const std::optional<Position>> positions, Time now) {
  wants_round_ = false;
  round_time_ = std::max(round_time_ * 7 / 8, options_.usual_round);
  expect_round_time(now - rounds_.back().begun);
  // The time in which the controller was quiet, and did not call, is held against nobody.
  const float waited_s =
      seconds(std::min(now - std::exchange(last_round_ended_, now), report_lifetime()));

  std::vector<Follower*> silent;
  size_t late = 0;
  size_t lagging = 0;
  size_t hidden = 0;
  for (size_t id = 0; id < followers_.size(); ++id) {
    Follower& node = followers_[id];
    node.waited_s += waited_s;
    const bool was_gone = node.is_gone;
    const Seq had = node.decided;
    const std::optional<Position>& position = positions[id];
    node.is_silent =
        !position || !take_report(node, position->decided, last_round_ - position->rounds_ago);
    if (!node.is_silent) node.is_hidden = position->is_hidden;
    node.is_late = node.is_silent || node.is_hidden || position->rounds_ago > 0;
    if (node.is_silent) {
      silent.push_back(&node);
      if (node.waited_s >= seconds(kAwayAfter) && node.lag < window_of(node) / 2)
        give_up(node, GivenUp::kSilent);
    } else if (node.is_hidden) {
      ++hidden;
    } else {
      late += position->rounds_ago > 0;
      lagging += !node.is_away && !keeps_up(node);
    }
    node.is_away |= node.waited_s >= seconds(kAwayAfter);
    if (node.waited_s >= patience_s(node))
      give_up(node, node.is_silent ? GivenUp::kSilent : GivenUp::kStandsStill);
    if (node.is_gone) {
      values_.note_gone(NodeId(id));
    } else {
      values_.note_position(NodeId(id), node.decided, was_gone || node.decided < had);
    }
  }
  // When more than a minority are silent, the reports may be stuck in queues. But a plane that is
  // off can hide half of a small torus too, and then the nodes that answer are up to date.
  const size_t missing = silent.size() + hidden;
  const bool is_outage =
      missing * kSilentMinority <= followers_.size() ||
      (lagging <= options_.fault_budget && (followers_.size() - missing) * 4 > followers_.size());
  for (Follower* node : silent) node->is_away |= is_outage && keeps_up(*node);
  leave_out_late_nodes();
  update_cluster_position();
  update_backstops();
  choose_pace_setter(now);
  note_left_behind();
  return late <= slow_minority() && is_outage;
}

void BackPressure::give_up(Follower& node, GivenUp reason) {
  if (node.is_gone) return;
  node.is_gone = has_given_up_ = true;
  node.untold |= bit_of(reason);
}

void BackPressure::note_left_behind() {
  for (Follower& node : followers_) {
    const uint64_t backstop = backstop_of(node);
    // A node that is waited for is often just past its backstop, by a message or the guarantee.
    const bool is_far_past =
        excess(rounds_.back().committed, backstop) > options_.most_window_bytes / 4;
    const bool is_left_behind = is_far_past && !node.is_silent && !is_recent(backstop);
    if (is_left_behind && !node.is_left_behind) {
      node.untold |= bit_of(GivenUp::kBelowDeclaredRate);
      has_given_up_ = true;
    }
    node.is_left_behind = is_left_behind;
  }
}

BackPressure::GivenUpNodes BackPressure::take_given_up() {
  using enum GivenUp;
  has_given_up_ = false;
  GivenUpNodes nodes;
  for (NodeId id; id.value < followers_.size(); ++id) {
    for (const GivenUp reason : {kSilent, kStandsStill, kPastRetention, kBelowDeclaredRate}) {
      if ((followers_[id.value].untold & bit_of(reason)) != 0) nodes[reason].push_back(id);
    }
    followers_[id.value].untold = 0;
  }
  return nodes;
}

// A block that answers late, while the rest keep up, is a fault and no sign of overload. Only its
// backstops are then obeyed.
void BackPressure::leave_out_late_nodes() {
  const size_t late =
      std::ranges::count_if(followers_, [](const Follower& node) { return node.is_late; });
  const size_t lagging = std::ranges::count_if(
      followers_, [this](const Follower& node) { return is_followed(node) && !keeps_up(node); });
  if (late * kSilentMinority <= followers_.size() && lagging <= slow_minority()) return;
  for (Follower& node : followers_) node.is_late = false;
}

// False if it is no newer than the last. The lag is measured against what was committed when the
// report's own round began. So however long the report took, it cannot make the node look slow.
bool BackPressure::take_report(Follower& node, Seq decided, uint32_t round_number) {
  const Round* round = find_round(round_number);
  if (!round || static_cast<int32_t>(round_number - node.round) <= 0) return false;
  decided = past_jumps(decided);
  // What it lacks from before this controller's start it may go on lacking, but no more. The sizes
  // of those messages are not known, so they count for all that the earlier run may have allowed.
  if (const uint64_t count = earlier_messages_lacking(decided); node.round == 0 && count > 0) {
    const float share = payload_part_ * float(options_.most_window_bytes);
    node.earlier_message_bytes = uint16_t(std::clamp<float>(share / float(count), 1, UINT16_MAX));
    node.allowed_lag = float(node.earlier_message_bytes) * float(count);
  }
  const Round* earlier = find_round(std::exchange(node.round, round_number));
  const uint64_t before = admitted_.after(node.decided);
  const uint64_t position = admitted_.after(decided);
  const bool has_advanced = decided > node.decided;
  const bool is_moving = has_advanced && earlier && !node.is_silent;
  const bool has_lost_its_log = std::exchange(node.decided, decided) > decided;
  const auto lag = float(excess(round->committed, position));

  const auto taken = float(excess(position, before));
  node.note_progress(taken, earlier ? round->begun - earlier->begun : kRateSpan, lag);
  const auto most = float(options_.most_window_bytes);

  // A node that is back from an outage holds nothing back unless it loses yet more ground.
  const bool is_back = node.is_away && node.waited_s > seconds(report_lifetime());
  if (is_back || has_lost_its_log) node.forgiven = lag + most;
  node.forgiven = lag < window_of(node) ? 0 : std::min(node.forgiven, lag + most);
  node.position = excess(round->committed, uint64_t(std::max<float>(0, lag - node.forgiven)));
  const float lag_with_slack = earlier_bytes_lacking(node) + lag + payload_part_ * most / 2;
  // Any kill takes what was on its way to the disk. That earns no slack, which would add up.
  const bool has_lost_much = excess(before, position) > kLogBacklogBytes;
  node.allowed_lag =
      node.is_gone || has_lost_much ? lag_with_slack : std::min(node.allowed_lag, lag_with_slack);
  const auto retained = float(excess(round->committed, admitted_.after(round->trimmed)));
  // The sizes of the messages from before this controller's start are not known.
  if (round->trimmed >= first_admitted_)
    node.allowed_lag = clear_of_the_edge(node.allowed_lag, lag, node.is_gone ? 0 : taken, retained);
  if (decided < round->trimmed) {
    // Retention has passed it, so a wait would save nothing, unless it moves on just behind this
    // log's edge. Then it has skipped, or its neighbours keep more.
    node.is_away = true;
    if (has_advanced) node.waited_s = 0;
    if (lag > 2 * retained || node.waited_s >= seconds(kRateSpan)) {
      give_up(node, GivenUp::kPastRetention);
    } else if (is_moving) {
      node.is_gone = false;
    }
  } else if (has_advanced || lag == 0) {
    node.waited_s = 0;
    node.is_away = node.is_gone = false;
  }
  return true;
}

// A node decides nothing while its disk writes a full backlog, and that disk need be no quicker
// than the site's rate. Nor does its position move while it fetches large values side by side.
float BackPressure::patience_s(const Follower& node) const {
  const Round* answered = find_round(node.round);
  if (!answered || rounds_.back().begun - answered->begun >= kGoneAfter) return seconds(kGoneAfter);
  const auto rate = float(std::max<uint64_t>(options_.site_bytes_per_s, kMaxDataBytes));
  return std::max(seconds(kGoneAfter), float(kLogBacklogBytes) / rate) +
         float(std::min(values_.bytes_after(node.decided), kMostFetchedBytes)) / rate;
}

size_t BackPressure::slow_minority() const {
  return options_.fault_budget + options_.nodes / kSlowMinority;
}

void BackPressure::choose_pace_setter(Time now) {
  std::vector<std::pair<uint64_t, size_t>> limits;
  for (size_t id = 0; id < followers_.size(); ++id) {
    if (is_followed(followers_[id])) limits.emplace_back(limit_of(followers_[id], now), id);
  }
  if (limits.empty()) return;
  const auto chosen = limits.begin() + std::ptrdiff_t(std::min(slow_minority(), limits.size() - 1));
  std::ranges::nth_element(limits, chosen);
  pace_setter_ = followers_[chosen->second];
  lagging_rounds_ = keeps_up(pace_setter_) ? 0 : lagging_rounds_ + 1;
  reported_limit_ = limit_of(pace_setter_, Time::max());
}

BackPressure::Status BackPressure::status() const {
  Status status{.is_held_back = now_ < held_back_at_ + kHeldBackLingers,
                .held_back_for = held_back_for_,
                .window_bytes = uint64_t(window_of(pace_setter_)),
                .rounds = last_round_};
  // The nodes whose backstops lie below this one are not waited for.
  const uint64_t obeyed = now_ < site_rate_bound_at_ + kHeldBackLingers ? 0
                          : now_ < meter_.expires_at()                  ? backstops_.nearby
                                                                        : backstops_.cluster;
  const auto binding = [this](NodeId id) {
    const Follower& node = followers_[id.value];
    return std::min(backstop_of(node), is_followed(node) ? limit_of(node, now_) : UINT64_MAX);
  };
  const uint64_t limit = limit_of(pace_setter_, now_);
  // If more than a minority are at their backstops, it waits for them all.
  const bool waits_for_all = cluster_backstop() <= admitted_.end();
  uint64_t slowest = UINT64_MAX;
  for (const Follower& node : followers_) slowest = std::min(slowest, backstop_of(node));
  std::vector<NodeId> lagging;
  for (NodeId id; id.value < followers_.size(); ++id) {
    const Follower& node = followers_[id.value];
    if (!is_followed(node)) status.left_out.push_back(id);
    const uint64_t backstop = backstop_of(node);
    const bool is_waited_for = status.is_held_back && (waits_for_all || backstop >= obeyed);
    if (!is_waited_for && node.round != 0 && backstop < rounds_.back().committed &&
        !is_recent(backstop))
      status.falling_behind.push_back(id);
    // Between two reports even a node that is up to date has a limit. That is no fault of its own.
    // The slowest stays named as long as the status lingers, even if its last report has made room.
    const bool has_just_bound =
        now_ < site_rate_bound_at_ + kHeldBackLingers && backstop == slowest;
    if (!status.is_held_back || (binding(id) > limit && !has_just_bound)) continue;
    if (is_waited_for && (backstop <= limit || has_just_bound) && is_near_backstop(node))
      status.held_back_by.push_back(id);
    if (binding(id) <= limit && is_followed(node) && (node.is_silent || !keeps_up(node)))
      lagging.push_back(id);
  }
  // A node that merely lags is not named beside one that the backstop waits for.
  if (status.held_back_by.empty()) status.held_back_by = std::move(lagging);
  std::ranges::stable_sort(status.held_back_by, {}, binding);
  if (now_ < value_held_back_at_ + kHeldBackLingers) {
    status.is_held_back = true;
    if (status.held_back_by.empty()) status.held_back_by = values_.laggards();
  }
  return status;
}

}  // namespace toruscast::rollcall

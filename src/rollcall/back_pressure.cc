#include "rollcall/back_pressure.h"

#include <algorithm>

#include "base/limits.h"

namespace toruscast::rollcall {
namespace {

// The neighbours repeat what they have not yet delivered at the start of each segment. That must
// leave most of a segment free, or a small log would trim early. Nor do the other controllers know
// of those bytes yet. Controllers with a common neighbour share that room. The smallest logs cannot
// be helped.
uint64_t most_undelivered_bytes(uint64_t window_bytes, size_t controllers) {
  constexpr uint64_t kLeastBytes = 4 * kMaxDataBytes;
  const uint64_t room = window_bytes / 8;
  const uint64_t bytes = std::max(room / controllers, kLeastBytes);
  return room < kLeastBytes || bytes >= kMaxUnsettledBytes ? UINT64_MAX : bytes;
}

ValueWindow::Rates rates_of(const BackPressure::Options& options) {
  return {double(options.guaranteed_bytes_per_s), double(options.site_bytes_per_s),
          options.own_part};
}

}  // namespace

BackPressure::BackPressure(const Options& options)
    : sender_{options},
      guarantee_(double(options.guaranteed_bytes_per_s)),
      site_rate_(double(options.site_bytes_per_s), options.own_part),
      values_(options.nodes, rates_of(options)),
      tracker_(sender_, values_) {}

size_t BackPressure::most_bytes(size_t nodes) {
  return nodes * sizeof(NodeProgress) + SendHistory::most_bytes();
}

void BackPressure::set_rates(uint64_t guaranteed_bytes_per_s, uint64_t site_bytes_per_s,
                             double own_part) {
  sender_.options.guaranteed_bytes_per_s = guaranteed_bytes_per_s;
  sender_.options.site_bytes_per_s = site_bytes_per_s;
  sender_.options.own_part = own_part;
  site_rate_.set_own_part(own_part);
  site_rate_.set_rate(double(site_bytes_per_s));
  values_.set_rates(rates_of(options()));
}

void BackPressure::set_window(uint64_t window_bytes, bool has_window) {
  if (window_bytes == options().window_bytes && has_window == options().has_window) return;
  sender_.options.window_bytes = window_bytes;
  sender_.options.has_window = has_window;
  tracker_.update_limits();
}

// The slowest two could be liars, and so can deny only the surplus.
double BackPressure::limit_of_slowest() const {
  if (!site_rate_.has_tokens()) return limits().slowest;
  if (overload_.is_exceeded()) return limits().slowest_in_overload;
  return kNoLimit;
}

bool BackPressure::has_room() const {
  return guarantee_.has_tokens() || offset() < std::min(limits().cluster, limit_of_slowest());
}

// One or two nodes could be lying about their pace, and so are owed only the declared rate.
void BackPressure::fit_guarantee() {
  const double overdrawn_from = offset() - kOverdraft * double(options().window_bytes);
  auto rate = double(options().guaranteed_bytes_per_s);
  if (limits().slowest <= overdrawn_from)
    rate = std::min(rate, double(options().site_bytes_per_s) / double(options().controllers));
  if (limits().cluster <= overdrawn_from) rate = std::min(rate, bearable_bytes_per_s_);
  guarantee_.set_rate(rate);
  guarantee_.refill(0s);
}

void BackPressure::update_bearable_rates() {
  const double at_risk_up_to = std::max(limits().cluster, offset());
  bearable_bytes_per_s_ = tracker_.bearable_rate([&](NodeId id) {
    const NodeProgress& node = tracker_.nodes()[id.value];
    return node.limit(sender_) - node.withheld(sender_) <= at_risk_up_to;
  });
  values_.set_guarantee(
      std::min({double(options().guaranteed_bytes_per_s),
                double(options().site_bytes_per_s) / double(options().controllers),
                tracker_.bearable_rate(std::bind_front(&ValueWindow::is_laggard, &values_))}));
}

bool BackPressure::may_admit(size_t undelivered_bytes) {
  if (undelivered_bytes >=
      most_undelivered_bytes(options().window_bytes, controllers_at_a_neighbour_))
    return false;
  has_refused_ |= !has_room();
  return has_room();
}

bool BackPressure::is_overloaded() const {
  return overload_.is_in_force() && now_ < held_back_at_ + kHeldBackLingers;
}

bool BackPressure::may_send_value(uint64_t bytes_under_way) {
  values_.set_under_way(bytes_under_way);
  const bool may_send = values_.may_send(options().fault_budget, tracker_.hidden_position());
  has_refused_value_ |= !may_send;
  return may_send;
}

void BackPressure::note_value(Seq seq, uint64_t bytes) {
  values_.note_value(seq, bytes);
  value_sent_at_ = now_;
  calls_again_soon_ = true;
}

void BackPressure::note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) {
  const bool is_first = history().first_admitted() == Seq();
  if (is_first && options().was_backlogged) overload_.resume(now_);
  if (is_first && seq > Seq(1)) {  // An earlier run may just have spent these tokens.
    guarantee_.drain();
    site_rate_.drain();
  }
  sender_.history.note_own(seq, {bytes, stored_bytes}, opens_entry, backdate_after_lull(),
                           options().window_bytes);
  if (tracker_.has_open_limits()) tracker_.update_limits();
  fit_guarantee();
  guarantee_.charge(bytes);
  site_rate_.charge_own(bytes);
  overload_.charge_own(bytes);
  values_.note_entries(bytes);
}

// Positions are seqs of this stream, so they show nothing of what a node lacks from a time in which
// only others sent. In an overload, the first message after it stands for those bytes too.
uint64_t BackPressure::backdate_after_lull() {
  const uint64_t unseen = history().offset_since_own();
  if (unseen <= options().window_bytes / 2) return 0;
  overload_.join_others(now_);
  const auto most = uint64_t((1 - kPartBeforeReport) * double(options().window_bytes));
  return overload_.is_in_force() ? std::min(unseen, most) : 0;
}

void BackPressure::note_other_stream(size_t bytes, size_t stored_bytes) {
  sender_.history.note_other({bytes, stored_bytes}, options().window_bytes);
  site_rate_.charge_other(bytes);
  overload_.charge_other(bytes);
  values_.note_entries(bytes);
}

// Older entries come later, when a hole in the log is filled.
void BackPressure::note_own_entry(Seq last, bool is_backlogged) {
  if (last < std::max(last_noted_, history().committed())) return;
  last_noted_ = last;
  sender_.options.was_backlogged = is_backlogged;
}

void BackPressure::note_lacking(uint64_t entries) {
  sender_.history.note_lacking(entries, options().window_bytes);
}

Time BackPressure::step(Time now, Seq committed) {
  // No time has passed at the first step, or it would pay for all that the last run has left.
  const Duration passed = now_ == Time() ? Duration() : now - now_;
  now_ = now;
  sender_.history.step(now, passed, committed);
  const bool holds_value = has_refused_value_;
  note_waits(passed);

  fit_guarantee();
  guarantee_.refill(passed);
  // A node that takes just the declared rate lacks all of a burst, so the logs must hold that.
  const auto window = double(options().window_bytes);
  site_rate_.limit_bursts(window, window * options().own_part);
  values_.note_offset(history().offset(), options().window_bytes / 2);
  site_rate_.refill(passed, values_.pay(passed));
  overload_.step(now, passed, options().own_part);

  is_blocked_ &= !has_room();
  was_at_majority_limit_ = is_cluster_lagging_ && offset() >= limits().majority;
  const bool awaits_call =
      (is_blocked_ || holds_value) && !history().is_in_round() && !wants_round();
  return std::min(has_room() ? Time::max() : next_room(),
                  awaits_call ? next_round_at() : Time::max());
}

void BackPressure::note_waits(Duration passed) {
  const bool waits_for_majority = is_blocked_ && was_at_majority_limit_;
  if (std::exchange(has_lacked_room_, false) || waits_for_majority) without_room_for_ += passed;
  if (is_blocked_ || has_refused_value_) held_back_for_ += passed;
  if (std::exchange(has_refused_value_, false)) value_held_back_at_ = now_;
  is_blocked_ |= std::exchange(has_refused_, false);
  if (is_blocked_) held_back_at_ = now_;
  if (is_blocked_ && offset() >= limit_of_slowest()) {
    held_back_by_slowest_at_ = now_;
    obeyed_limit_ = limit_of_slowest();
  }
}

// The earliest time at which a message may have room, if no report comes before.
Time BackPressure::next_room() const {
  Duration wait = offset() >= limits().cluster ? Duration::max() : Duration();
  if (offset() >= limits().slowest) wait = std::max(wait, site_rate_.time_until_tokens());
  if (offset() >= limits().slowest_in_overload)
    wait = std::max(wait, overload_.time_until_tokens());
  return now_ + std::min(wait, guarantee_.time_until_tokens());
}

// The pace is slow and fixed, unless the logs are so short that half of the room which the last
// reports left is gone before. Even a quiet controller calls then, so that its next burst need not
// wait. However far nodes lag, that makes no more than eight calls for each window.
Time BackPressure::next_round_at() const {
  const bool has_called = history().rounds_begun() > 0;
  // One that has never sent must know of the nodes' lag before its first burst.
  if (!has_called && history().last_admitted() == Seq() &&
      history().offset() > options().window_bytes / 4)
    return now_;
  const auto last = has_called ? history().last_round() : SendHistory::RoundStart{Time::min()};
  const double room = std::min(limits().cluster, limit_of_slowest()) - double(last.offset);
  // It is less in a young run.
  const double least = std::min(limits().cluster_window / 8, double(last.offset) / 2);
  if (double(history().offset() - last.offset) > std::max(room / 2, least)) return now_;

  Duration gap = has_slow_nodes_ ? kCallGap : Duration::max();  // or they would stay named
  if (!guarantee_.has_tokens())
    gap = site_rate_.has_tokens() && !overload_.is_in_force() ? kCallGap : kShortCallGap;
  if (calls_again_soon_) gap = kShortCallGap;
  if (held_back_at_ > last.at) gap = std::min(held_back_gap_, kShortCallGap);
  if (value_held_back_at_ > last.at)
    gap = std::min({gap, kShortCallGap, std::max(last.at, value_sent_at_) - value_sent_at_});
  return gap == Duration::max() ? Time::max() : last.at + gap;
}

void BackPressure::begin_round(Time now, Seq trimmed) {
  sender_.history.begin_round(now, trimmed);
  calls_again_soon_ = false;
}

bool BackPressure::end_round(std::span<const std::optional<Position>> positions, Time now) {
  sender_.history.end_round();
  const auto [missing, late, lagging, needed] = tracker_.take_round(positions, now, is_blocked_);
  // A late report climbs only with further rounds, and a quiet controller seldom calls.
  const SendHistory::RoundStart* earlier = history().round(history().rounds_begun() - 1);
  if (needed > options().fault_budget && (!earlier || earlier->committed == history().committed()))
    call_again_soon();
  const bool was_any_window_full = offset() >= limits().slowest_retained;
  tracker_.update_limits();
  tracker_.note_nodes_left_behind();
  update_bearable_rates();
  measure_cluster(was_any_window_full);
  // When many are silent, the reports may be stuck in queues. But a plane that is off can hide half
  // of a small torus too, and then the nodes that answer are up to date.
  const size_t nodes = options().nodes;
  const bool is_outage = missing * kSilentMinority <= nodes ||
                         (lagging <= options().fault_budget && (nodes - missing) * 4 > nodes);
  return late <= tracker_.minority() && is_outage;
}

void BackPressure::measure_cluster(bool was_any_window_full) {
  const ProgressTracker::Cluster cluster = tracker_.measure_cluster(overload_.is_in_force());
  has_slow_nodes_ = std::ranges::any_of(tracker_.nodes(), &NodeProgress::is_slow);
  is_cluster_lagging_ = cluster.lagging > tracker_.minority();
  const Duration without_room_for = std::exchange(without_room_for_, {});
  held_back_gap_ = Duration::max();
  if (!cluster.position_and_rate) return;
  const auto [position, rate] = *cluster.position_and_rate;
  // Short logs need calls often enough to keep the nodes busy.
  const double busy_s = limits().cluster_window / 4 / std::max(rate, 1.0f);
  held_back_gap_ = std::chrono::ceil<Duration>(std::min<double>(busy_s, kPatienceS) * 1s);

  const SendHistory::RoundStart& round = history().last_round();
  const uint64_t total = position >= history().last_admitted()
                             ? round.total_bytes
                             : std::min(history().total_bytes_at(position + 1), round.total_bytes);
  const uint64_t taken = total - std::min(total, std::exchange(cluster_total_bytes_, total));
  const SendHistory::RoundStart* earlier = history().round(history().rounds_begun() - 1);
  if (!earlier) return;
  const Duration interval = round.at - earlier->at;
  // Slow machines are common, so some that lag a little are no overload.
  const bool is_full = cluster.far_behind > tracker_.minority() ||
                       cluster.lagging * kLaggingMinority > options().nodes ||
                       2 * without_room_for > interval;
  overload_.note_round(now_, {interval, taken, is_full, was_any_window_full});
}

BackPressure::Status BackPressure::status() const {
  Status status{.is_held_back = now_ < held_back_at_ + kHeldBackLingers,
                .held_back_for = held_back_for_,
                .window_bytes = uint64_t(limits().cluster_window),
                .rounds = history().rounds_begun()};
  const bool waits_for_slowest = now_ < held_back_by_slowest_at_ + kHeldBackLingers;
  const double obeyed = std::min(limits().cluster, waits_for_slowest ? obeyed_limit_ : kNoLimit);
  // Between two reports even a node that is up to date nears its limit. That is no fault of its
  // own, so only the offset of the last round counts against it.
  const SendHistory::RoundStart* last = history().round(history().rounds_ended());
  const double asked_at = last ? double(last->offset) : 0;
  const double part_left = overload_.is_in_force() ? 0.75 : 0.5;  // An overload binds sooner.
  const std::span nodes = tracker_.nodes();
  for (NodeId id; id.value < nodes.size(); ++id) {
    const NodeProgress& node = nodes[id.value];
    const double window = node.window(sender_);
    const double limit = node.limit(sender_);
    if (node.is_silent() || node.is_given_up() || node.is_catching_up(sender_))
      status.left_out.push_back(id);
    if (node.is_slow()) status.slow.push_back(id);
    if (status.is_held_back && limit >= obeyed - window / 4) {
      if (limit < asked_at + window * part_left) status.held_back_by.push_back(id);
    } else if (node.has_reported() && limit < asked_at) {
      status.falling_behind.push_back(id);
    }
  }
  for (std::vector<NodeId>* ids : {&status.held_back_by, &status.slow})
    std::ranges::stable_sort(*ids, {}, [&](NodeId id) { return nodes[id.value].limit(sender_); });
  if (now_ < value_held_back_at_ + kHeldBackLingers) {
    status.is_held_back = true;
    if (status.held_back_by.empty()) status.held_back_by = values_.laggards();
  }
  return status;
}

}  // namespace toruscast::rollcall

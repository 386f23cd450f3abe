// What a controller makes of the nodes' reports: their backstops, and whom it no longer waits for.
#include <algorithm>

#include "base/limits.h"
#include "rollcall/back_pressure.h"
#include "wire/forced_jump.h"

namespace toruscast::rollcall {
namespace {

// A node lags once it lacks more than it takes in this time, or than this part of the window.
constexpr float kLaggingS = 1;
constexpr float kLaggingPartOfWindow = 1.0f / 8;
// The cluster is overloaded once more than one node in this many lags.
constexpr size_t kLaggingMinority = 3;
// It is also once more than a minority lack this part of the window. While the floor is in force,
// it is enough that they lag. The slowest regain ground only for a fixed time between two rises, so
// a rise must cost them no more than a few seconds, however long the logs are.
constexpr float kFullPartOfWindow = 1.0f / 4;
// Each rise of the overload's floor costs the slowest nodes ground until it has found the cluster
// full again. So between the rises this part of their windows is kept free.
constexpr double kSlackInOverload = 1.0 / 2;
// Up to one node in this many may fall silent together without that being a sign of slow rounds.
constexpr size_t kSilentMinority = 3;
// A silent node is given up after this long.
constexpr float kSilentPatienceS = 3;
// It waits longer for a node that answers, or that was lagging when it last did.
constexpr float kPatienceS = 10;
// A longer round, or gap between two, shows that the controller was paused or quiet. That time is
// held against nobody.
constexpr Duration kLongestCountedTime = 4s;
// No node fetches more of a source's large values at a time.
constexpr uint64_t kMostFetchedBytes = 2304 * MiB;
// Below level 4, a node that has not reported this long after the first call is taken to be off.
constexpr float kFirstReportWaitS = 1;
// Past their overdraft, the guaranteed rates add up to this part of the slow nodes' pace at most.
// Those of the large values may take as much again.
constexpr double kGuaranteedPartOfPace = 1.0 / 3;
// A node may lack as much as it takes in this part of the time for which the logs keep an entry.
constexpr double kPartOfRetainAge = 1.0 / 4;
// However much the logs keep, no more than a minority of the nodes may lack more than this.
constexpr double kMostLeadBytes = 1024 * MiB;
// No slow node is left lacking more than this part of what the controller's log still has of its
// stream. From the second part on it is at the very edge.
constexpr float kSafePartOfRetention = 0.625;
constexpr float kEdgeOfRetention = 0.875;
// A node says that it has used this much only if it was not waited for.
constexpr double kLeftBehindFrom = 0.8;
// A minority that returns past retention has its gaps already, and takes a while to get going. For
// this long it may show that it gains on the load.
constexpr float kGraceS = 45;
// A log that trims has about six eighths of its limit, and the window is half of five eighths.
constexpr double kWindowsInRetention = 2.4;

float seconds(Duration time) { return std::chrono::duration<float>(time).count(); }

unsigned bit_of(BackPressure::GivenUp reason) { return 1U << static_cast<unsigned>(reason); }

// A node that returns at the edge of retention, as after a skip, has little ground to lose. One
// that catches up by itself holds nothing back. If it loses that ground, up to half of what it
// takes goes to shorten its lag, until it is clear of the edge.
float clear_of_the_edge(float allowed_lag, float lag, float taken, float retained, float window) {
  const float safe_lag = kSafePartOfRetention * retained;
  if (allowed_lag <= safe_lag) return allowed_lag;
  const float least_room = window / 8;
  allowed_lag = std::min(allowed_lag, lag + std::max(least_room, (retained - lag) / 2));
  if (lag > allowed_lag - least_room / 2) {
    const float danger = (lag - safe_lag) / (kEdgeOfRetention * retained - safe_lag);
    allowed_lag = std::max(allowed_lag, lag) - taken / 2 * std::clamp(danger, 0.0f, 1.0f);
  } else if (lag > kEdgeOfRetention * retained) {
    allowed_lag -= taken / 4;  // Skips keep the lag from growing, so it must be seen to shrink.
  }
  return std::max(safe_lag, allowed_lag);
}

template <class T>
T nth_lowest(std::vector<T>& values, size_t n) {
  const auto place = values.begin() + std::ptrdiff_t(std::min(n, values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

// A report has only the low bits of a seq, so it may be read as lying on either side of a forced
// start's jump. Every earlier seq is therefore moved up to the messages of this run.
Seq BackPressure::past_jumps(Seq seq) const {
  return seq < first_admitted_ ? first_admitted_ - without_jumps(first_admitted_ - seq) : seq;
}

// The messages from before this controller's start lie before fill 0.
double BackPressure::fill_at_first_lacked(const Follower& node) const {
  if (node.decided >= last_admitted_) return kNever;
  if (node.round == 0) return double(fills_.after(first_admitted_));
  const Seq lacked = past_jumps(node.decided) + 1;
  if (lacked >= first_admitted_) return double(fills_.after(lacked));
  return -double(node.earlier_message_bytes) * double(first_admitted_ - lacked);
}

// No wait stops the clock, so a limit on age allows only what the node has shown that it can take.
double BackPressure::usual_window(const Follower& node) const {
  const auto window = double(options_.window_bytes);
  if (options_.retain_age == 0s) return window;
  const double shown = node.pace > 0 ? double(RetentionReport::bytes_of(node.pace)) : node.rate;
  const double rate = std::max(shown, double(options_.guaranteed_bytes_per_s * controllers_));
  const double in_time = rate * seconds(options_.retain_age) * kPartOfRetainAge;
  return std::min(window, std::max<double>(in_time, kMaxDataBytes));
}

double BackPressure::window_of(const Follower& node) const {
  return std::max<double>(usual_window(node), node.allowed_lag);
}

double BackPressure::backstop_of(const Follower& node) const {
  if (node.is_gone || !options_.has_backstop) return kNever;
  return std::min(fill_at_first_lacked(node) + window_of(node), node.stated_backstop);
}

// The node counts all streams alike, and the fill does not.
double BackPressure::stated_backstop(const Follower& node, const RetentionReport& report,
                                     const Round& round) const {
  const double weight = own_share_ + (1 - own_share_) * kWeightOfOthers;
  const double windows = report.used / RetentionReport::kWhole * kWindowsInRetention * weight;
  const double by_use = double(report.used > 0 ? round.earlier_fill : round.fill) +
                        (1 - windows) * double(options_.window_bytes);
  if (options_.retain_age == 0s || report.backlog == 0) return by_use;
  const double backlog = double(RetentionReport::bytes_of(report.backlog)) * weight;
  return std::min(by_use, double(round.fill) + window_of(node) - backlog);
}

// A node that lacks three windows has lost messages, unless the logs keep far more than they must.
bool BackPressure::is_savable(const Follower& node) const {
  return rounds_.empty() || fill_at_first_lacked(node) + 3 * double(options_.window_bytes) >
                                double(rounds_.back().fill);
}

// If so, it cannot know whether an unheard node was lagging already.
bool BackPressure::has_joined_late() const {
  const uint64_t before_own = first_admitted_ == Seq() ? fill_ : fills_.after(first_admitted_);
  return options_.has_history || first_admitted_ > Seq(1) || before_own > options_.window_bytes / 4;
}

// Whether its first report is yet to come, and it is not known to be off.
bool BackPressure::is_awaited(const Follower& node) const {
  return node.round == 0 && !node.is_gone &&
         (are_down_nodes_reported_ || node.waited_s < kFirstReportWaitS);
}

// Whatever a run sends before it has heard of a node comes on top of what earlier runs have sent.
// So it gets nothing until the first call has shown which nodes told those runs that they lag.
double BackPressure::withheld_before_report(const Follower& node) const {
  if (node.round != 0) return 0;
  const bool has_called = last_round_ > uint32_t{is_in_round_};
  const bool may_be_at_backstop =
      node.lagged_before_start || (are_down_nodes_reported_ && !has_called && has_joined_late());
  return (may_be_at_backstop ? 1 + kOverdraft : 1 - kPartBeforeReport) * window_of(node);
}

void BackPressure::update_backstops() {
  static const Follower kUnheard;
  backstops_ = {};
  has_open_backstops_ = false;
  // Each backstop with its window, as it counts among more than a few, and more than a minority.
  std::vector<std::pair<double, double>> among_some;
  std::vector<std::pair<double, double>> among_many;
  for (const Follower& node : followers_.empty() ? std::span(&kUnheard, 1) : followers_) {
    const double backstop = backstop_of(node);
    has_open_backstops_ |= node.decided >= last_admitted_;
    const double distrust = withheld_before_report(node);
    // Some nodes are always off, so only those that are awaited count among fewer than a minority.
    const double if_unheard = has_joined_late() || node.lagged_before_start ? distrust : 0;
    const double binding = node.is_hidden && !node.lags ? kNever : backstop;
    const bool is_taken_for_off = node.round == 0 && !is_awaited(node);
    among_some.emplace_back(node.grace_s > 0 || is_taken_for_off ? kNever : binding - if_unheard,
                            window_of(node));
    const double lead = std::max<double>(kMostLeadBytes, node.allowed_lag);
    among_many.emplace_back(binding == kNever
                                ? kNever
                                : std::min(binding - if_unheard, fill_at_first_lacked(node) + lead),
                            std::min(window_of(node), lead));
    if (is_savable(node)) {
      const double window = std::min(window_of(node), double(options_.window_bytes));
      backstops_.savable = std::min(backstops_.savable, backstop);
      backstops_.overload = std::min(backstops_.overload,
                                     backstop - (is_awaited(node) ? 1 : kSlackInOverload) * window);
    }
    backstops_.slowest =
        std::min(backstops_.slowest, is_awaited(node) ? backstop - distrust : backstop);
  }
  const std::pair of_many = nth_lowest(among_many, minority());
  backstops_.many = of_many.first;
  std::tie(backstops_.cluster, cluster_window_) = std::min(nth_lowest(among_some, few()), of_many);
  if (hidden_position_) {
    const Follower hidden{.decided = *hidden_position_, .round = last_round_};
    backstops_.slowest = std::min(backstops_.slowest, backstop_of(hidden));
  }
}

// The most that each controller may send whatever these nodes lack, if all but a few are to gain.
double BackPressure::bearable_rate(const std::function<bool(NodeId)>& is_at_risk) const {
  std::vector<uint8_t> paces;
  for (NodeId id; id.value < followers_.size(); ++id) {
    const Follower& node = followers_[id.value];
    if (node.pace > 0 && !node.is_gone && is_at_risk(id)) paces.push_back(node.pace);
  }
  if (paces.size() <= few()) return kNever;
  const auto pace = double(RetentionReport::bytes_of(nth_lowest(paces, few())));
  return kGuaranteedPartOfPace * pace / double(controllers_);
}

void BackPressure::update_bearable_rates() {
  const double at_risk_up_to = std::max(backstops_.cluster, double(fill_));
  bearable_bytes_per_s_ = bearable_rate([&](NodeId id) {
    const Follower& node = followers_[id.value];
    return backstop_of(node) - withheld_before_report(node) <= at_risk_up_to;
  });
  const double of_values = bearable_rate([this](NodeId id) { return values_.is_laggard(id); });
  values_.set_guarantee(std::min({double(options_.guaranteed_bytes_per_s), of_values,
                                  double(options_.site_bytes_per_s) / double(controllers_)}));
}

const BackPressure::Round* BackPressure::find_round(uint32_t number) const {
  const uint32_t age = last_round_ - number;
  return age < rounds_.size() ? &rounds_[rounds_.size() - 1 - age] : nullptr;
}

bool BackPressure::end_round(std::span<const std::optional<Position>> positions, Time now) {
  is_in_round_ = false;
  const Time begun = rounds_.back().begun;
  // A controller that is paused or cut off hears nobody, and the nodes are not to blame for that.
  size_t answers = 0;
  for (size_t id = 0; id < followers_.size(); ++id)
    answers += positions[id] && is_news(followers_[id], *positions[id]);
  const auto counted_s = [&](Duration time) {
    return answers > few() + 1 ? seconds(std::clamp<Duration>(time, 1ms, kLongestCountedTime)) : 0;
  };
  const float round_s = counted_s(now - begun);
  const float gap_s = counted_s(begun - std::exchange(last_round_ended_, now));

  size_t missing = 0;
  size_t late = 0;
  size_t lagging = 0;
  size_t awaited = 0;
  for (NodeId id; id.value < followers_.size(); ++id) {
    Follower& node = followers_[id.value];
    node.waited_s += node.waited_s > 0 ? gap_s + round_s : round_s;
    const bool was_gone = node.is_gone;
    const Seq had = node.decided;
    const std::optional<Position>& position = positions[id.value];
    const bool has_news = position && is_news(node, *position);
    if (has_news) take_report(node, *position);
    node.is_silent = !has_news;
    if (position && position->is_down && !node.lacks_any) node.is_gone = true;
    if (node.round == 0 && position && position->retention) {
      node.pace = std::max<uint8_t>(position->retention->pace, 1);
      node.lagged_before_start = position->retention->used > 0;
    }
    if (!node.is_silent) node.is_hidden = position->is_hidden;
    if (node.waited_s >= patience_s(node) && !node.is_silent) give_up(node, GivenUp::kStandsStill);
    if (node.waited_s >= patience_s(node)) node.is_gone = true;
    // Beside starved nodes a report often misses two rounds, which is not worth a warning.
    if (node.is_silent && node.is_gone && (is_blocked_ || node.waited_s >= kPatienceS))
      tell(node, GivenUp::kSilent);
    if (!node.is_silent && !node.is_gone && !node.lags) node.told = 0;

    const double in_need_below = double(fill_) + 0.75 * double(options_.window_bytes);
    awaited +=
        node.is_silent && !node.is_gone && (node.round == 0 || backstop_of(node) < in_need_below);
    missing += node.is_silent || node.is_hidden;
    late += !node.is_silent && !node.is_hidden && position->rounds_ago > 0;
    lagging += !node.is_silent && !node.is_gone && node.lags;
    if (node.is_gone) {
      values_.note_gone(id);
    } else {
      const uint64_t in_time =
          options_.retain_age > 0s ? uint64_t(usual_window(node)) / controllers_ : UINT64_MAX;
      // A node that is off must not keep the first values after a start waiting.
      const bool is_unheard = node.round == 0 && !is_awaited(node);
      const Seq at_start = first_admitted_ > Seq() ? first_admitted_ - 1 : committed_;
      values_.note_position(id, is_unheard ? at_start : node.decided,
                            was_gone || node.decided < had, in_time);
    }
  }
  // A late report climbs only with further rounds, and a quiet controller seldom calls.
  const Round* earlier = find_round(last_round_ - 1);
  if (awaited > few() && (!earlier || earlier->committed == committed_)) call_again_soon();
  const bool was_at_backstop = double(fill_) >= backstops_.savable;
  update_backstops();
  update_bearable_rates();
  if (double(rounds_.back().fill) < backstops_.cluster) {
    for (Follower& node : followers_) note_left_behind(node);
  }
  measure_cluster(was_at_backstop);
  // When many are silent, the reports may be stuck in queues. But a plane that is off can hide half
  // of a small torus too, and then the nodes that answer are up to date.
  const size_t nodes = followers_.size();
  const bool is_outage = missing * kSilentMinority <= nodes ||
                         (lagging <= options_.fault_budget && (nodes - missing) * 4 > nodes);
  return late <= minority() && is_outage;
}

// The cluster is all but the slowest few of the nodes that are waited for.
void BackPressure::measure_cluster(bool was_at_backstop) {
  size_t lagging = 0;
  size_t far_behind = 0;
  std::vector<std::pair<Seq, float>> heard;
  for (const Follower& node : followers_) {
    if (!node.is_gone) heard.emplace_back(node.decided, node.rate);
    lagging += !node.is_gone && node.lags;
    const bool is_behind =
        node.lag > kFullPartOfWindow * window_of(node) || (node.lags && overload_.is_in_force());
    // A node that is back from an outage is far behind for another reason.
    far_behind += is_behind && !node.is_gone && node.allowed_lag <= float(options_.window_bytes);
  }
  has_slow_nodes_ = std::ranges::any_of(
      followers_, [](const Follower& node) { return node.is_slow && !node.is_gone; });
  is_cluster_lagging_ = lagging > minority();
  const Duration without_room_for = std::exchange(without_room_for_, {});
  held_back_gap_ = Duration::max();
  if (heard.size() <= few()) return;
  const auto [position, rate] = nth_lowest(heard, few());
  // Short logs need calls often enough to keep the nodes busy.
  const double busy_s = cluster_window_ / 4 / std::max(rate, 1.0f);
  held_back_gap_ = std::chrono::ceil<Duration>(std::min<double>(busy_s, kPatienceS) * 1s);

  const uint64_t asked_at = rounds_.back().total;
  const uint64_t total =
      position >= last_admitted_ ? asked_at : std::min(totals_.after(position + 1), asked_at);
  const uint64_t taken = total - std::min(total, std::exchange(cluster_total_, total));
  if (const Round* earlier = find_round(last_round_ - 1)) {
    const Duration interval = rounds_.back().begun - earlier->begun;
    // Slow machines are common, so some that lag a little are no overload.
    const bool is_full = far_behind > minority() ||
                         lagging * kLaggingMinority > followers_.size() ||
                         2 * without_room_for > interval;
    overload_.note_round(now_, {interval, taken, is_full, was_at_backstop});
  }
}

bool BackPressure::is_news(const Follower& node, const Position& report) const {
  const uint32_t round = last_round_ - report.rounds_ago;
  return !report.is_down && find_round(round) && static_cast<int32_t>(round - node.round) > 0;
}

// The lag is measured as of when the report's own round began. So however long the report took, it
// cannot make the node look slow.
void BackPressure::take_report(Follower& node, const Position& report) {
  const uint32_t round_number = last_round_ - report.rounds_ago;
  const Round* round = find_round(round_number);
  // A liar that claimed messages which are yet to come would have each of them cost a recount.
  const Seq decided = std::min(past_jumps(report.decided), std::max(last_admitted_, committed_));
  const auto window = float(options_.window_bytes);
  const Round* earlier = find_round(node.round);
  const double before = std::min(fill_at_first_lacked(node), earlier ? double(earlier->fill) : 0);
  // What it lacks from before this controller's start it may go on lacking, but no more. The sizes
  // of those messages are not known, so they count for all that the earlier run may have allowed.
  if (decided + 1 < first_admitted_ && node.earlier_message_bytes == 0) {
    const auto count = float(first_admitted_ - decided - 1);
    node.earlier_message_bytes = uint16_t(std::clamp<float>(window / count, 1, UINT16_MAX));
    if (node.round == 0) node.allowed_lag = float(node.earlier_message_bytes) * count;
  }
  const bool has_advanced = decided > node.decided;
  const bool gets_on = report.retention && report.retention->gets_on;
  const bool is_moving = has_advanced && earlier && !node.is_silent;
  // A node is given up for a moment at each skip. That is no absence, or it would never be waited
  // for.
  const bool was_away =
      node.is_gone && !(earlier && !node.is_silent && node.decided < round->trimmed);
  node.decided = decided;
  node.round = round_number;
  node.pace = report.retention ? std::max<uint8_t>(report.retention->pace, 1) : 0;

  const double position = std::min(fill_at_first_lacked(node), double(round->fill));
  const auto taken = float(std::max(0.0, position - before));
  const float took_s = std::max(earlier ? seconds(round->begun - earlier->begun) : 1, 0.001f);
  const float lag = node.lag =
      decided < round->committed ? float(double(round->fill) - position) : 0;
  // The rate is a mean over a second. But a node that had time to spare can do at least the latest.
  node.rate += (taken / took_s - node.rate) * std::min(1.0f, took_s);
  if (!node.lags) node.rate = std::max(node.rate, taken / took_s);
  node.lags = lag > window * kLaggingPartOfWindow ||
              (earlier && lag > std::max<float>(node.rate * kLaggingS, kMaxDataBytes));

  // A node that is back from an outage holds nothing back unless it loses yet more ground. Any kill
  // takes what was on its way to the disk. That earns no slack, which would add up.
  const bool has_returned = was_away || (earlier && before - position > kLogBacklogBytes);
  const auto retained = float(round->fill - std::min(round->fill, fills_.after(round->trimmed)));
  // One that has been left behind keeps its place among the few for as long as it goes on.
  const bool is_left_behind =
      report.retention && report.retention->used >= kLeftBehindFrom * RetentionReport::kWhole;
  const bool is_at_edge =
      decided < round->trimmed || (round->trimmed >= first_admitted_ && lag > retained);
  const bool had_grace = node.grace_s > 0;
  node.grace_s = lag > window / 4 ? std::max(0.0f, node.grace_s - took_s) : 0;
  if ((has_returned || !earlier) && is_at_edge && !is_left_behind) node.grace_s = kGraceS;
  const bool is_back = has_returned || (had_grace && node.grace_s == 0);
  // Its reports are often late, and it has not lost what has been logged since.
  const auto since = float(rounds_.back().fill - round->fill);
  const float with_slack = lag + since + float(usual_window(node)) / 2;
  const Round& counts_from = was_away ? rounds_.back() : *round;
  node.allowed_lag = is_back ? with_slack : std::min(node.allowed_lag, with_slack);
  if (round->trimmed >= first_admitted_)
    node.allowed_lag = clear_of_the_edge(node.allowed_lag, was_away ? lag + since : lag,
                                         was_away ? 0 : taken, retained, window);
  node.stated_backstop =
      report.retention ? stated_backstop(node, *report.retention, counts_from) : kNever;
  node.lagged_before_start = false;
  node.lacks_any = node.lags || (report.retention && report.retention->used > 0);
  node.is_slow = node.lacks_any && node.allowed_lag <= window &&
                 backstop_of(node) < double(round->fill) + usual_window(node) / 2;
  if (decided < round->trimmed && !is_left_behind) {
    // Retention has passed it, so a wait would save nothing, unless it moves on just behind this
    // log's edge. Then it has skipped, or its neighbours keep more.
    if (has_advanced) node.waited_s = 0;
    if (lag > 2 * retained || node.waited_s >= kLaggingS) {
      give_up(node, GivenUp::kPastRetention);
    } else if (is_moving) {
      node.is_gone = false;
    }
  } else if (has_advanced || gets_on || is_left_behind || decided >= round->committed) {
    node.waited_s = 0;
    node.is_gone = false;
  }
}

// A node decides nothing while its disk writes a full backlog, and that disk need be no quicker
// than the site's rate. Nor does its position move while it fetches large values side by side.
float BackPressure::patience_s(const Follower& node) const {
  const bool may_lag = node.lacks_any || (node.round == 0 && has_joined_late());
  if (node.is_silent && !may_lag) return kSilentPatienceS;
  const Round* answered = find_round(node.round);
  if (!answered || seconds(rounds_.back().begun - answered->begun) >= kPatienceS) return kPatienceS;
  const auto rate = float(std::max<uint64_t>(options_.site_bytes_per_s, kMaxDataBytes));
  return std::max(kPatienceS, float(kLogBacklogBytes) / rate) +
         float(std::min(values_.bytes_after(node.decided), kMostFetchedBytes)) / rate;
}

void BackPressure::give_up(Follower& node, GivenUp reason) {
  if (!node.is_gone) tell(node, reason);
  node.is_gone = true;
}

// A slow node is given up and taken back many times, so each reason is told once until it is well.
void BackPressure::tell(Follower& node, GivenUp reason) {
  if ((node.told & bit_of(reason)) != 0) return;
  node.told |= bit_of(reason);
  node.untold |= bit_of(reason);
  has_given_up_ = true;
}

// A node that is waited for is often just past its backstop, by a message or the guarantee.
void BackPressure::note_left_behind(Follower& node) {
  const double excess = double(rounds_.back().fill) - backstop_of(node);
  if (!node.is_silent && excess > double(options_.window_bytes) / 4)
    tell(node, GivenUp::kBelowDeclaredRate);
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

}  // namespace toruscast::rollcall

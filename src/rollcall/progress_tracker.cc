#include "rollcall/progress_tracker.h"

#include <algorithm>
#include <utility>

namespace toruscast::rollcall {
namespace {

template <class T>
T nth_lowest(std::vector<T>& values, size_t n) {
  const auto place = values.begin() + std::ptrdiff_t(std::min(n, values.size() - 1));
  std::ranges::nth_element(values, place);
  return *place;
}

}  // namespace

ProgressTracker::ProgressTracker(const Sender& sender, ValueWindow& values)
    : sender_(sender), values_(values) {
  update_limits();
}

size_t ProgressTracker::minority() const {
  return sender_.options.fault_budget + sender_.options.nodes / kSlowMinority;
}

// A controller that is paused or cut off hears nobody, and the nodes are not to blame for that.
NodeProgress::Elapsed ProgressTracker::elapsed(std::span<const std::optional<Position>> reports,
                                               Time now) {
  const Time begun = sender_.history.last_round().at;
  const Duration gap = begun - std::exchange(last_round_ended_, now);
  size_t answers = 0;
  for (size_t id = 0; id < nodes_.size(); ++id) answers += nodes_[id].is_news(sender_, reports[id]);
  if (answers <= sender_.options.fault_budget + 1) return {};
  const auto counted_s = [](Duration time) {
    return std::chrono::duration<float>(std::clamp<Duration>(time, 1ms, kLongestCountedTime))
        .count();
  };
  return {counted_s(now - begun), counted_s(gap)};
}

ProgressTracker::Attendance ProgressTracker::take_round(
    std::span<const std::optional<Position>> reports, Time now, bool is_sender_held) {
  nodes_.resize(sender_.options.nodes);
  const NodeProgress::Elapsed time = elapsed(reports, now);
  const double needed_below =
      double(sender_.history.offset()) + 0.75 * double(sender_.options.window_bytes);
  Attendance attendance;
  for (NodeId id; id.value < nodes_.size(); ++id) {
    NodeProgress& node = nodes_[id.value];
    const NodeProgress before = node;
    node.update(sender_, reports[id.value], time);
    node.give_up_if_overdue(sender_, values_.bytes_after(node.decided()), is_sender_held);
    update_value_position(id, before.is_given_up() || node.decided() < before.decided());
    has_given_up_ |= node.has_untold_reasons();

    const bool is_missing = node.is_silent() || node.is_hidden();
    attendance.missing += is_missing;
    attendance.late += !is_missing && reports[id.value]->rounds_ago > 0;
    if (node.is_given_up()) continue;
    attendance.lagging += !node.is_silent() && node.lags();
    attendance.needed +=
        node.is_silent() && (!node.has_reported() || node.limit(sender_) < needed_below);
  }
  return attendance;
}

// A node that is off must not keep the first values after a start waiting.
void ProgressTracker::update_value_position(NodeId id, bool is_back) {
  const NodeProgress& node = nodes_[id.value];
  if (node.is_given_up()) return values_.note_gone(id);
  const auto& [options, history] = sender_;
  const Seq first = history.first_admitted();
  const Seq at_start = first > Seq() ? first - 1 : history.committed();
  const bool is_taken_for_off = !node.has_reported() && !node.is_awaited(sender_);
  const uint64_t in_time = options.retain_age > 0s
                               ? uint64_t(node.usual_window(sender_)) / options.controllers
                               : UINT64_MAX;
  values_.note_position(id, is_taken_for_off ? at_start : node.decided(), is_back, in_time);
}

void ProgressTracker::update_limits() {
  static const NodeProgress kUnheard;
  limits_ = {};
  has_open_limits_ = false;
  // Each node's limit and window, as they count for Limits::cluster and for Limits::majority.
  std::vector<std::pair<double, double>> for_cluster;
  std::vector<std::pair<double, double>> for_majority;
  for (const NodeProgress& node : nodes_.empty() ? std::span(&kUnheard, 1) : nodes()) {
    const double limit = node.limit(sender_);
    const double window = node.window(sender_);
    const double withheld = node.withheld(sender_);
    const bool is_awaited = node.is_awaited(sender_);
    has_open_limits_ |= node.decided() >= sender_.history.last_admitted();

    const bool may_have_lagged = sender_.has_joined_late() || node.lagged_before_start();
    const double binding =
        node.is_hidden() && !node.lags() ? kNoLimit : limit - (may_have_lagged ? withheld : 0);
    // Some nodes are always off, and a minority that returns past retention must not stop the site.
    const bool is_excused = node.is_in_grace() || (!node.has_reported() && !is_awaited);
    for_cluster.emplace_back(is_excused ? kNoLimit : binding, window);
    const double lead = std::max(kMostLeadBytes, double(node.catch_up_window()));
    const double by_lead = node.offset_of_first_lacked(sender_) + lead;
    for_majority.emplace_back(binding == kNoLimit ? kNoLimit : std::min(binding, by_lead),
                              std::min(window, lead));

    limits_.slowest = std::min(limits_.slowest, is_awaited ? limit - withheld : limit);
    if (!node.is_within_retention(sender_)) continue;
    const double slack = (is_awaited ? 1 : kSlackInOverload) *
                         std::min(window, double(sender_.options.window_bytes));
    limits_.slowest_retained = std::min(limits_.slowest_retained, limit);
    limits_.slowest_in_overload = std::min(limits_.slowest_in_overload, limit - slack);
  }
  const std::pair of_majority = nth_lowest(for_majority, minority());
  limits_.majority = of_majority.first;
  std::tie(limits_.cluster, limits_.cluster_window) =
      std::min(nth_lowest(for_cluster, sender_.options.fault_budget), of_majority);
  if (hidden_position_) {
    const NodeProgress hidden(sender_, *hidden_position_);
    limits_.slowest = std::min(limits_.slowest, hidden.limit(sender_));
  }
}

void ProgressTracker::note_nodes_left_behind() {
  if (double(sender_.history.last_round().offset) >= limits_.cluster) return;
  for (NodeProgress& node : nodes_) {
    node.note_if_left_behind(sender_);
    has_given_up_ |= node.has_untold_reasons();
  }
}

ProgressTracker::Cluster ProgressTracker::measure_cluster(bool is_floor_in_force) const {
  Cluster cluster;
  std::vector<std::pair<Seq, float>> positions;
  for (const NodeProgress& node : nodes_) {
    if (node.is_given_up()) continue;
    positions.emplace_back(node.decided(), node.rate());
    cluster.lagging += node.lags();
    const bool is_behind =
        node.lag() > kFullPartOfWindow * node.window(sender_) || (node.lags() && is_floor_in_force);
    // A node that is back from an outage is far behind for another reason.
    cluster.far_behind += is_behind && !node.is_catching_up(sender_);
  }
  if (positions.size() > sender_.options.fault_budget)
    cluster.position_and_rate = nth_lowest(positions, sender_.options.fault_budget);
  return cluster;
}

// The pace of a node that has just stopped falls to nothing, which would block urgent orders. So it
// goes by what each took while it advanced.
double ProgressTracker::bearable_rate(const std::function<bool(NodeId)>& is_at_risk) const {
  std::vector<uint64_t> paces;
  for (NodeId id; id.value < nodes_.size(); ++id) {
    const NodeProgress& node = nodes_[id.value];
    if (!node.is_given_up() && node.capacity() > 0 && is_at_risk(id))
      paces.push_back(node.capacity());
  }
  const PressureOptions& options = sender_.options;
  if (paces.size() <= options.fault_budget) return kNoLimit;
  return kGuaranteedPartOfPace * double(nth_lowest(paces, options.fault_budget)) /
         double(options.controllers);
}

GivenUpNodes ProgressTracker::take_given_up() {
  using enum GivenUp;
  has_given_up_ = false;
  GivenUpNodes given_up;
  for (NodeId id; id.value < nodes_.size(); ++id) {
    for (const GivenUp reason : {kSilent, kStandsStill, kPastRetention, kBelowDeclaredRate}) {
      if (nodes_[id.value].take_untold(reason)) given_up[reason].push_back(id);
    }
  }
  return given_up;
}

}  // namespace toruscast::rollcall

#include "rollcall/value_window.h"

#include <utility>

namespace toruscast::rollcall {
namespace {

// After a storm of other controllers' values, this one has only its own part for so many seconds.
constexpr double kMostOthersDebtS = 20;

// Takes what it can of the debt out of the budget, up to `most`, and returns that.
double repay(double& debt, double& budget, double most) {
  const double paid = std::min({debt, budget, most});
  debt -= paid;
  budget -= paid;
  return paid;
}

}  // namespace

void ValueWindow::set_rates(Rates rates) {
  rates_ = rates;
  guarantee_.set_rate(rates.guaranteed_bytes_per_s);
}

// The debt is at most a second and this one value, so a quiet sender does not pay for a storm.
void ValueWindow::note_value(Seq seq, uint64_t bytes) {
  if (seq <= last_sent_) return;  // It has filled a hole in the log.
  positions_.resize(nodes_);
  under_way_bytes_ -= std::min(under_way_bytes_, bytes);
  // Without this mark, the bytes would be spread over the small messages since the last value.
  if (std::exchange(last_sent_, seq) + 1 < seq) sent_.add(seq - 1, 0);
  sent_.add(seq, std::max(bytes, share_.bytes / std::max<size_t>(share_.count, 1)));
  guarantee_.charge(bytes);
  own_debt_ = std::min(own_debt_, rates_.site_bytes_per_s) + double(bytes);
}

void ValueWindow::note_other_value(uint64_t bytes) {
  others_debt_ = std::min(others_debt_, kMostOthersDebtS * rates_.site_bytes_per_s) + double(bytes);
}

void ValueWindow::note_entries(size_t bytes) {
  entries_debt_ = std::min(entries_debt_, rates_.site_bytes_per_s) + double(bytes);
}

void ValueWindow::note_offset(uint64_t offset, uint64_t most_growth) {
  oldest_debt_ = std::min(oldest_debt_, own_debt_ + others_debt_);
  if (oldest_debt_ <= 0) {
    oldest_debt_ = own_debt_ + others_debt_;
    oldest_debt_offset_ = offset;
  }
  are_values_overdue_ = !oldest_debt_offset_ || offset - *oldest_debt_offset_ > most_growth;
}

// Entries and values are each sure of half, and either may use what the other leaves.
SharedRate::Times ValueWindow::pay(Duration passed) {
  guarantee_.refill(passed);
  const double whole = rates_.site_bytes_per_s * double(passed / 1.0s);
  double budget = whole;
  repay(entries_debt_, budget, are_values_overdue_ ? 0 : whole / 2);
  double own = repay(own_debt_, budget, budget * rates_.own_part);
  const double others = repay(others_debt_, budget, whole);
  own += repay(own_debt_, budget, whole);
  repay(entries_debt_, budget, whole);
  oldest_debt_ -= own + others;

  const auto time_for = [&](double paid, double of) {
    return paid > 0 ? std::chrono::floor<Duration>(passed * std::min(paid / of, 0.5)) : Duration();
  };
  if (are_values_overdue_) return {passed, passed};
  return {.all = time_for(own + others, whole), .own = time_for(own, whole * rates_.own_part)};
}

void ValueWindow::note_position(NodeId node, Seq position, bool is_back, uint64_t most_bytes) {
  if (positions_.empty()) return;
  Node& known = positions_[node.value];
  known.position = sent_.after(position);
  const uint64_t lag_with_slack = bytes_after(position) + std::min(share_.bytes, most_bytes) / 2;
  known.most_bytes = most_bytes;
  known.allowed_lag = is_back ? lag_with_slack : std::min(known.allowed_lag, lag_with_slack);
}

void ValueWindow::note_gone(NodeId node) {
  if (!positions_.empty()) positions_[node.value].allowed_lag = UINT64_MAX;
}

// No node has shown whether it can take the values under way, but some of those fit the headroom.
uint64_t ValueWindow::unproven_bytes() const {
  return under_way_bytes_ - std::min(under_way_bytes_, share_.headroom_bytes);
}

bool ValueWindow::is_laggard(NodeId id) const {
  const Node node = positions_.empty() ? Node() : positions_[id.value];
  return sent_.end() - node.position + unproven_bytes() >
         std::max(std::min(share_.bytes, node.most_bytes), node.allowed_lag);
}

std::vector<NodeId> ValueWindow::laggards() const {
  std::vector<NodeId> nodes;
  for (NodeId id; id.value < nodes_; ++id) {
    if (is_laggard(id)) nodes.push_back(id);
  }
  return nodes;
}

bool ValueWindow::may_send(size_t fault_budget, std::optional<Seq> hidden) const {
  const auto unproven = double(unproven_bytes());
  if (guarantee_.tokens() > unproven) return true;
  const bool is_paid = own_debt_ + unproven <= rates_.site_bytes_per_s * rates_.own_part;
  if (!is_paid && hidden && bytes_after(*hidden) > share_.bytes) return false;
  return laggards().size() <= (is_paid ? fault_budget : 0);
}

}  // namespace toruscast::rollcall

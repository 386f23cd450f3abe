#include "rollcall/node_progress.h"

#include <algorithm>

#include "base/limits.h"

namespace toruscast::rollcall {
namespace {

float seconds(Duration time) { return std::chrono::duration<float>(time).count(); }

unsigned bit_of(GivenUp reason) { return 1U << static_cast<unsigned>(reason); }

// How much the controller's own log still had of this run's traffic.
float retained_at(const SendHistory& history, const SendHistory::RoundStart& round) {
  return float(round.offset - std::min(round.offset, history.offset_at(round.trimmed)));
}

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

}  // namespace

bool Sender::has_joined_late() const {
  const Seq first = history.first_admitted();
  const uint64_t before_own = first == Seq() ? history.offset() : history.offset_at(first);
  return options.has_history || first > Seq(1) || before_own > options.window_bytes / 4;
}

// The messages from before this controller's start lie before offset 0.
double NodeProgress::offset_of_first_lacked(const Sender& sender) const {
  const SendHistory& history = sender.history;
  if (decided_ >= history.last_admitted()) return kNoLimit;
  if (!has_reported()) return double(history.offset_at(history.first_admitted()));
  const Seq lacked = history.past_jumps(decided_) + 1;
  if (lacked >= history.first_admitted()) return double(history.offset_at(lacked));
  return -double(earlier_message_bytes_) * double(history.first_admitted() - lacked);
}

// No wait stops the clock, so a limit on age allows only what the node has shown that it can take.
double NodeProgress::usual_window(const Sender& sender) const {
  const PressureOptions& options = sender.options;
  const auto window = double(options.window_bytes);
  if (options.retain_age == 0s) return window;
  const double shown = pace_ > 0 ? double(RetentionReport::bytes_of(pace_)) : rate_;
  const double rate = std::max(shown, double(options.guaranteed_bytes_per_s * options.controllers));
  const double in_time = rate * seconds(options.retain_age) * kPartOfRetainAge;
  return std::min(window, std::max<double>(in_time, kMaxDataBytes));
}

double NodeProgress::window(const Sender& sender) const {
  return std::max<double>(usual_window(sender), catch_up_window_);
}

double NodeProgress::limit(const Sender& sender) const {
  if (is_given_up_ || !sender.options.has_window) return kNoLimit;
  return std::min(offset_of_first_lacked(sender) + window(sender), stated_limit_);
}

// The node counts all streams alike, and the offset does not.
double NodeProgress::stated_limit(const Sender& sender, const RetentionReport& report,
                                  const SendHistory::RoundStart& round) const {
  const double weight = sender.history.mean_weight();
  const double windows = report.used / RetentionReport::kWhole * kWindowsInRetention * weight;
  const double by_use = double(report.used > 0 ? round.earlier_offset : round.offset) +
                        (1 - windows) * double(sender.options.window_bytes);
  if (sender.options.retain_age == 0s || report.backlog == 0) return by_use;
  const double backlog = double(RetentionReport::bytes_of(report.backlog)) * weight;
  return std::min(by_use, double(round.offset) + window(sender) - backlog);
}

// A node that lacks three windows has lost messages, unless the logs keep far more than they must.
bool NodeProgress::is_within_retention(const Sender& sender) const {
  return sender.history.rounds_begun() == 0 ||
         offset_of_first_lacked(sender) + 3 * double(sender.options.window_bytes) >
             double(sender.history.last_round().offset);
}

bool NodeProgress::is_awaited(const Sender& sender) const {
  return !has_reported() && !is_given_up_ &&
         (sender.options.are_down_nodes_reported || waited_s_ < kFirstReportWaitS);
}

// Whatever a run sends before it has heard of a node comes on top of what earlier runs have sent.
// So it gets nothing until the first call has shown which nodes told those runs that they lag.
double NodeProgress::withheld(const Sender& sender) const {
  if (has_reported()) return 0;
  const bool knows_nothing = sender.options.are_down_nodes_reported &&
                             sender.history.rounds_ended() == 0 && sender.has_joined_late();
  const bool may_be_full = lagged_before_start_ || knows_nothing;
  return (may_be_full ? 1 + kOverdraft : 1 - kPartBeforeReport) * window(sender);
}

bool NodeProgress::is_news(const Sender& sender, const std::optional<Position>& report) const {
  if (!report || report->is_down) return false;
  const uint32_t round = sender.history.rounds_begun() - report->rounds_ago;
  return sender.history.round(round) && static_cast<int32_t>(round - round_) > 0;
}

void NodeProgress::update(const Sender& sender, const std::optional<Position>& report,
                          Elapsed elapsed) {
  waited_s_ += waited_s_ > 0 ? elapsed.gap_s + elapsed.round_s : elapsed.round_s;
  const bool has_news = is_news(sender, report);
  if (has_news) take_report(sender, *report);
  is_silent_ = !has_news;
  is_down_ = report && report->is_down;
  if (!has_reported() && report && report->retention) {  // It was made for an earlier run.
    note_pace(*report->retention);
    lagged_before_start_ = report->retention->used > 0;
  }
}

// The lag is measured as of when the report's own round began. So however long the report took, it
// cannot make the node look slow.
void NodeProgress::take_report(const Sender& sender, const Position& report) {
  const SendHistory& history = sender.history;
  const std::optional<RetentionReport>& retention = report.retention;
  const uint32_t number = history.rounds_begun() - report.rounds_ago;
  const SendHistory::RoundStart& round = *history.round(number);
  const SendHistory::RoundStart* earlier = history.round(round_);
  // A liar that claimed messages which are yet to come would have each of them cost a recount.
  const Seq decided = std::min(history.past_jumps(report.decided),
                               std::max(history.last_admitted(), history.committed()));
  const double before =
      std::min(offset_of_first_lacked(sender), earlier ? double(earlier->offset) : 0);
  guess_earlier_sizes(sender, decided);
  const bool has_advanced = decided > decided_;
  const bool was_heard = earlier && !is_silent_;
  // A node is given up for a moment at each skip. That is no absence, or it would never be waited
  // for.
  const bool was_away = is_given_up_ && !(was_heard && decided_ < round.trimmed);
  decided_ = decided;
  round_ = number;
  if (retention) note_pace(*retention);
  is_hidden_ = report.is_hidden;
  lagged_before_start_ = false;

  // Such a node keeps its place among the slowest two for as long as it goes on.
  const bool is_left_behind =
      retention && retention->used >= kLeftBehindFrom * RetentionReport::kWhole;
  const Advance advance{
      .round = round,
      .earlier = earlier,
      .bytes = float(std::min(offset_of_first_lacked(sender), double(round.offset)) - before),
      .took_s = std::max(earlier ? seconds(round.at - earlier->at) : 1, 0.001f),
      .was_away = was_away,
      .is_present = is_left_behind || (retention && retention->has(RetentionReport::kIsPresent))};
  measure_lag(sender, advance);
  fit_catch_up_window(sender, advance);
  stated_limit_ = retention
                      ? stated_limit(sender, *retention, was_away ? history.last_round() : round)
                      : kNoLimit;
  lacks_any_ = lags_ || (retention && retention->used > 0);
  is_slow_ = lacks_any_ && !is_catching_up(sender) &&
             limit(sender) < double(round.offset) + usual_window(sender) / 2;

  if (decided < round.trimmed && !advance.is_present) {
    // Retention has passed it, so a wait would save nothing, unless it moves on just behind this
    // log's edge. Then it has skipped, or its neighbours keep more.
    if (has_advanced) waited_s_ = 0;
    if (lag_ > 2 * retained_at(history, round) || waited_s_ >= kLaggingS) {
      give_up(GivenUp::kPastRetention);
    } else if (has_advanced && was_heard) {
      is_given_up_ = false;
    }
  } else if (has_advanced || (retention && retention->has(RetentionReport::kGetsOn)) ||
             is_left_behind || decided >= round.committed) {
    waited_s_ = 0;
    is_given_up_ = false;
  }
}

void NodeProgress::note_pace(const RetentionReport& report) {
  pace_ = std::max<uint8_t>(report.pace, 1);
  if (report.has(RetentionReport::kGetsOn)) capacity_ = pace_;
  if (report.used == 0 && report.backlog == 0) capacity_ = 0;
}

// What it lacks from before this controller's start it may go on lacking, but no more. The sizes of
// those messages are not known, so they count for all that the earlier run may have allowed.
void NodeProgress::guess_earlier_sizes(const Sender& sender, Seq decided) {
  const Seq first = sender.history.first_admitted();
  if (decided + 1 >= first || earlier_message_bytes_ != 0) return;
  const auto count = float(first - decided - 1);
  earlier_message_bytes_ =
      uint16_t(std::clamp<float>(float(sender.options.window_bytes) / count, 1, UINT16_MAX));
  if (!has_reported()) catch_up_window_ = float(earlier_message_bytes_) * count;
}

// The rate is a mean over a second. But a node that had time to spare can do at least the latest.
void NodeProgress::measure_lag(const Sender& sender, const Advance& advance) {
  const double since_lacked = double(advance.round.offset) - offset_of_first_lacked(sender);
  lag_ = decided_ < advance.round.committed ? float(std::max(0.0, since_lacked)) : 0;
  const float latest_rate = std::max(0.0f, advance.bytes) / advance.took_s;
  rate_ += (latest_rate - rate_) * std::min(1.0f, advance.took_s);
  if (!lags_) rate_ = std::max(rate_, latest_rate);
  lags_ = lag_ > float(sender.options.window_bytes) * kLaggingPartOfWindow ||
          (advance.earlier && lag_ > std::max<float>(rate_ * kLaggingS, kMaxDataBytes));
}

// A node that is back from an outage holds nothing back unless it loses yet more ground. Any kill
// takes what was on its way to the disk. That earns no slack, which would add up.
void NodeProgress::fit_catch_up_window(const Sender& sender, const Advance& advance) {
  const auto& [round, earlier, bytes, took_s, was_away, is_present] = advance;
  const auto window = float(sender.options.window_bytes);
  const bool has_returned = was_away || (earlier && -bytes > kLogBacklogBytes);
  const float retained = retained_at(sender.history, round);
  const bool knows_retention = round.trimmed >= sender.history.first_admitted();
  const bool is_at_edge = decided_ < round.trimmed || (knows_retention && lag_ > retained);

  const bool had_grace = is_in_grace();
  grace_s_ = lag_ > window / 4 ? std::max(0.0f, grace_s_ - took_s) : 0;
  if ((has_returned || !earlier) && is_at_edge && !is_present) grace_s_ = kGraceS;

  // Its reports are often late, and it has not lost what has been logged since.
  const float lag_by_now = lag_ + float(sender.history.last_round().offset - round.offset);
  const float with_slack = lag_by_now + float(usual_window(sender)) / 2;
  const bool begins_anew = has_returned || (had_grace && !is_in_grace());
  catch_up_window_ = begins_anew ? with_slack : std::min(catch_up_window_, with_slack);
  if (!knows_retention) return;
  catch_up_window_ = clear_of_the_edge(catch_up_window_, was_away ? lag_by_now : lag_,
                                       was_away ? 0 : std::max(0.0f, bytes), retained, window);
}

void NodeProgress::give_up_if_overdue(const Sender& sender, uint64_t lacked_value_bytes,
                                      bool is_sender_held) {
  if (waited_s_ >= patience_s(sender, lacked_value_bytes)) {
    if (!is_silent_) give_up(GivenUp::kStandsStill);
    is_given_up_ = true;
  }
  // Beside starved nodes a report often misses two rounds, which is not worth a warning.
  if (is_silent_ && is_given_up_ && (is_sender_held || waited_s_ >= kPatienceS))
    tell(GivenUp::kSilent);
  if (!is_silent_ && !is_given_up_ && !lags_) told_ = 0;
}

// A node decides nothing while its disk writes a full backlog, and that disk need be no quicker
// than the site's rate. Nor does its position move while it fetches large values side by side.
float NodeProgress::patience_s(const Sender& sender, uint64_t lacked_value_bytes) const {
  const bool was_lagging = lacks_any_ || lagged_before_start_;
  if (is_down_ && !lacks_any_) return 0;
  if (is_silent_ && was_lagging && sender.options.are_down_nodes_reported && !is_down_)
    return kConnectedPatienceS;
  const bool may_lag = lacks_any_ || (!has_reported() && sender.has_joined_late());
  if (is_silent_ && !may_lag) return kSilentPatienceS;
  const SendHistory::RoundStart* answered = sender.history.round(round_);
  if (!answered || seconds(sender.history.last_round().at - answered->at) >= kPatienceS)
    return kPatienceS;
  const auto rate = float(std::max<uint64_t>(sender.options.site_bytes_per_s, kMaxDataBytes));
  return std::max(kPatienceS, float(kLogBacklogBytes) / rate) +
         float(std::min(lacked_value_bytes, kMostFetchedBytes)) / rate;
}

// A node that is waited for is often just past its limit, by a message or the guarantee.
void NodeProgress::note_if_left_behind(const Sender& sender) {
  const double excess = double(sender.history.last_round().offset) - limit(sender);
  if (!is_silent_ && excess > double(sender.options.window_bytes) / 4)
    tell(GivenUp::kBelowDeclaredRate);
}

void NodeProgress::give_up(GivenUp reason) {
  if (!is_given_up_) tell(reason);
  is_given_up_ = true;
}

void NodeProgress::tell(GivenUp reason) {
  untold_ |= bit_of(reason) & ~told_;
  told_ |= bit_of(reason);
}

bool NodeProgress::take_untold(GivenUp reason) {
  const bool is_untold = (untold_ & bit_of(reason)) != 0;
  untold_ &= ~bit_of(reason);
  return is_untold;
}

}  // namespace toruscast::rollcall

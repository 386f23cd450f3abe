// When a message may be admitted, and when the roll is called. back_pressure_reports.cc has what
// the controller makes of the answers.
#include "rollcall/back_pressure.h"

#include <algorithm>

#include "base/limits.h"

namespace toruscast::rollcall {
namespace {

// The size of an entry that this node lacks is guessed from about so many that it has.
constexpr double kEntriesInMean = 32;
// Besides the fault budget, one node in this many may be slow before the whole cluster counts as
// such.
constexpr size_t kSlowMinority = 16;
// A node's word on its neighbours' retention is up to about twice this old.
constexpr Duration kFillSampleGap = 250ms;
// A controller that exceeds its guaranteed rate calls the roll this often. Each call costs every
// node twelve frames.
constexpr Duration kCallGap = 4s;
// Above the declared rate, and while a message waits, it calls at least this often.
constexpr Duration kShortCallGap = 400ms;
// Older reports are of no use.
constexpr size_t kRoundsKept = 128;
// The status goes on saying "held back" for this long, so that it does not flicker.
constexpr Duration kHeldBackLingers = 1s;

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

ValueBackstop::Rates rates_of(const BackPressure::Options& options) {
  return {double(options.guaranteed_bytes_per_s), double(options.site_bytes_per_s),
          options.own_part};
}

}  // namespace

BackPressure::BackPressure(const Options& options)
    : options_(options),
      guarantee_(double(options.guaranteed_bytes_per_s)),
      site_rate_(double(options.site_bytes_per_s), options.own_part),
      values_(options.nodes, rates_of(options)) {
  update_backstops();
}

size_t BackPressure::most_bytes(size_t nodes) {
  return nodes * sizeof(Follower) + kRoundsKept * sizeof(Round) + 2 * ByteOffsets::kMostBytes;
}

void BackPressure::set_rates(uint64_t guaranteed_bytes_per_s, uint64_t site_bytes_per_s,
                             double own_part) {
  options_.guaranteed_bytes_per_s = guaranteed_bytes_per_s;
  options_.site_bytes_per_s = site_bytes_per_s;
  options_.own_part = own_part;
  site_rate_.set_own_part(own_part);
  site_rate_.set_rate(double(site_bytes_per_s));
  values_.set_rates(rates_of(options_));
}

void BackPressure::set_window(uint64_t window_bytes, bool has_backstop) {
  if (window_bytes == options_.window_bytes && has_backstop == options_.has_backstop) return;
  options_.window_bytes = window_bytes;
  options_.has_backstop = has_backstop;
  update_backstops();
}

size_t BackPressure::minority() const { return few() + options_.nodes / kSlowMinority; }

// This is the one rule for slow nodes: a few of them can deny only the surplus.
double BackPressure::backstop_of_few() const {
  if (!site_rate_.has_tokens()) return backstops_.slowest;
  if (overload_.is_exceeded()) return backstops_.overload;
  return kNever;
}

bool BackPressure::has_room() const {
  return guarantee_.has_tokens() || double(fill_) < std::min(backstops_.cluster, backstop_of_few());
}

// One or two nodes could be lying about their pace, and so are owed only the declared rate.
void BackPressure::fit_guarantee() {
  const double overdrawn_from = double(fill_) - kOverdraft * double(options_.window_bytes);
  auto rate = double(options_.guaranteed_bytes_per_s);
  if (backstops_.slowest <= overdrawn_from)
    rate = std::min(rate, double(options_.site_bytes_per_s) / double(controllers_));
  if (backstops_.cluster <= overdrawn_from) rate = std::min(rate, bearable_bytes_per_s_);
  guarantee_.set_rate(rate);
  guarantee_.refill(0s);
}

bool BackPressure::may_admit(size_t undelivered_bytes) {
  if (undelivered_bytes >=
      most_undelivered_bytes(options_.window_bytes, controllers_at_a_neighbour_))
    return false;
  has_refused_ |= !has_room();
  return has_room();
}

bool BackPressure::is_overloaded() const {
  return overload_.is_in_force() && now_ < held_back_at_ + kHeldBackLingers;
}

bool BackPressure::may_send_value(uint64_t bytes_under_way) {
  values_.set_under_way(bytes_under_way);
  const bool may_send = values_.may_send(few(), hidden_position_);
  has_refused_value_ |= !may_send;
  return may_send;
}

void BackPressure::note_value(Seq seq, uint64_t bytes) {
  values_.note_value(seq, bytes);
  value_sent_at_ = now_;
  calls_again_soon_ = true;
}

// Where the logs also trim by age, the time that a node needs matters, and rates count full sizes.
void BackPressure::note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) {
  if (first_admitted_ == Seq() && options_.was_backlogged) overload_.resume(now_);
  if (first_admitted_ == Seq()) {
    first_admitted_ = seq;
    // An earlier run may just have spent these tokens.
    if (seq > Seq(1)) {
      guarantee_.drain();
      site_rate_.drain();
    }
  }
  last_admitted_ = seq;
  totals_.add(seq, total_ - totals_.end());
  total_ += bytes;
  // Positions are seqs of this stream, so they show nothing of what a node lacks from a time in
  // which only others sent. In an overload, the first message after it stands for those bytes too.
  const uint64_t unseen = fill_ - fill_after_own_;
  const bool was_quiet = unseen > options_.window_bytes / 2;
  if (was_quiet) overload_.join_others(now_);
  const auto most_older = uint64_t((1 - kPartBeforeReport) * double(options_.window_bytes));
  const uint64_t older = was_quiet && overload_.is_in_force() ? std::min(unseen, most_older) : 0;
  fills_.add(seq, fill_ - older - fills_.end());
  fill_ += options_.retain_age > 0s ? bytes : stored_bytes;
  if (opens_entry) fill_ += kMostEntryPaddingBytes;
  add_to_own_share(stored_bytes + (opens_entry ? kMostEntryPaddingBytes : 0), /*is_own=*/true);
  fill_after_own_ = fill_;
  if (has_open_backstops_) update_backstops();
  fit_guarantee();
  guarantee_.charge(bytes);
  site_rate_.charge_own(bytes);
  overload_.charge_own(bytes);
  values_.note_entries(bytes);
}

// Away from its controller an entry takes one of the three commits at most, and shares that with
// the others of its step.
void BackPressure::note_other_stream(size_t bytes, size_t stored_bytes) {
  const size_t padding = std::exchange(has_other_entries_, true) ? 0 : kMostEntryPaddingBytes / 3;
  const size_t logged = (options_.retain_age > 0s ? bytes : stored_bytes) + padding;
  add_to_own_share(stored_bytes + padding, /*is_own=*/false);
  const auto fill = uint64_t(kWeightOfOthers * double(logged));
  other_entry_fill_ += (double(fill) - other_entry_fill_) / kEntriesInMean;
  const uint64_t counted = std::min(fill, fill_in_advance_);
  fill_in_advance_ -= counted;
  fill_ += fill - counted;
  total_ += bytes;
  site_rate_.charge_other(bytes);
  overload_.charge_other(bytes);
  values_.note_entries(bytes);
}

void BackPressure::add_to_own_share(size_t bytes, bool is_own) {
  const double part = std::min(1.0, double(bytes) / double(options_.window_bytes));
  own_share_ += (double(is_own) - own_share_) * part;
}

// Older entries come later, when a hole in the log is filled.
void BackPressure::note_own_entry(Seq last, bool is_backlogged) {
  if (last < std::max(last_noted_, committed_)) return;
  last_noted_ = last;
  options_.was_backlogged = is_backlogged;
}

// A controller that is itself behind sees too little of what fills the logs of quicker nodes.
void BackPressure::note_lacking(uint64_t entries) {
  const auto fill =
      uint64_t(std::min(double(entries) * other_entry_fill_, double(options_.window_bytes)));
  fill_ += fill - std::min(fill, std::exchange(fill_in_advance_, fill));
}

Time BackPressure::step(Time now, Seq committed) {
  // No time has passed at the first step, or it would pay for all that the last run has left.
  const Duration passed = now_ == Time() ? Duration() : now - now_;
  now_ = now;
  committed_ = committed;
  has_other_entries_ = false;
  if (now >= next_sample_at_) {
    earlier_fills_ = {passed > kFillSampleGap ? fill_ : earlier_fills_[1], fill_};
    next_sample_at_ = now + kFillSampleGap;
  }
  const bool waits_for_cluster = is_blocked_ && was_at_cluster_backstop_;
  if (std::exchange(has_lacked_room_, false) || waits_for_cluster) without_room_for_ += passed;
  if (is_blocked_ || has_refused_value_) held_back_for_ += passed;
  const bool holds_value = std::exchange(has_refused_value_, false);
  if (holds_value) value_held_back_at_ = now;
  is_blocked_ |= std::exchange(has_refused_, false);
  if (is_blocked_) held_back_at_ = now;
  if (is_blocked_ && double(fill_) >= backstop_of_few()) {
    held_back_by_few_at_ = now;
    obeyed_backstop_ = backstop_of_few();
  }

  fit_guarantee();
  guarantee_.refill(passed);
  // A node that takes just the declared rate lacks all of a burst, so the logs must hold that.
  const auto window = double(options_.window_bytes);
  site_rate_.limit_bursts(window, window * options_.own_part);
  values_.note_fill(fill_, options_.window_bytes / 2);
  site_rate_.refill(passed, values_.pay(passed));
  overload_.step(now, passed, options_.own_part);

  is_blocked_ &= !has_room();
  was_at_cluster_backstop_ = is_cluster_lagging_ && double(fill_) >= backstops_.many;
  const bool awaits_call = (is_blocked_ || holds_value) && !is_in_round_ && !wants_round();
  return std::min(has_room() ? Time::max() : next_room(),
                  awaits_call ? next_round_at() : Time::max());
}

// The earliest time at which a message may have room, if no report comes before.
Time BackPressure::next_room() const {
  const auto fill = double(fill_);
  Duration wait = fill >= backstops_.cluster ? Duration::max() : Duration();
  if (fill >= backstops_.slowest) wait = std::max(wait, site_rate_.time_until_tokens());
  if (fill >= backstops_.overload) wait = std::max(wait, overload_.time_until_tokens());
  return now_ + std::min(wait, guarantee_.time_until_tokens());
}

// The pace is slow and fixed, unless the logs are so short that half of the room which the last
// reports left is gone before. Even a quiet controller calls then, so that its next burst need not
// wait. However far nodes lag, that makes no more than eight calls for each window.
Time BackPressure::next_round_at() const {
  // One that has never sent must know of the nodes' lag before its first burst.
  if (rounds_.empty() && last_admitted_ == Seq() && fill_ > options_.window_bytes / 4) return now_;
  const Round last = rounds_.empty() ? Round{.begun = Time::min()} : rounds_.back();
  const double room = std::min(backstops_.cluster, backstop_of_few()) - double(last.fill);
  const double least = std::min(cluster_window_ / 8, double(last.fill) / 2);  // less in a young run
  if (double(fill_ - last.fill) > std::max(room / 2, least)) return now_;

  Duration gap = has_slow_nodes_ ? kCallGap : Duration::max();  // or they would stay named
  if (!guarantee_.has_tokens())
    gap = site_rate_.has_tokens() && !overload_.is_in_force() ? kCallGap : kShortCallGap;
  if (calls_again_soon_) gap = kShortCallGap;
  if (held_back_at_ > last.begun) gap = std::min(held_back_gap_, kShortCallGap);
  if (value_held_back_at_ > last.begun)
    gap = std::min({gap, kShortCallGap, std::max(last.begun, value_sent_at_) - value_sent_at_});
  return gap == Duration::max() ? Time::max() : last.begun + gap;
}

void BackPressure::begin_round(Time now, Seq trimmed) {
  followers_.resize(options_.nodes);
  if (rounds_.size() == kRoundsKept) rounds_.pop_front();
  rounds_.push_back({now, fill_, earlier_fills_[0], total_, committed_, past_jumps(trimmed)});
  ++last_round_;
  is_in_round_ = true;
  calls_again_soon_ = false;
}

BackPressure::Status BackPressure::status() const {
  Status status{.is_held_back = now_ < held_back_at_ + kHeldBackLingers,
                .held_back_for = held_back_for_,
                .window_bytes = uint64_t(cluster_window_),
                .rounds = last_round_};
  const bool waits_for_few = now_ < held_back_by_few_at_ + kHeldBackLingers;
  const double obeyed = std::min(backstops_.cluster, waits_for_few ? obeyed_backstop_ : kNever);
  // Between two reports even a node that is up to date nears its backstop. That is no fault of its
  // own, so only the fill up to the last round counts against it.
  const Round* last = find_round(last_round_ - is_in_round_);
  const double asked_at = last ? double(last->fill) : 0;
  const double part_left = overload_.is_in_force() ? 0.75 : 0.5;  // An overload binds sooner.
  for (NodeId id; id.value < followers_.size(); ++id) {
    const Follower& node = followers_[id.value];
    const double window = window_of(node);
    const double backstop = backstop_of(node);
    if (node.is_silent || node.is_gone || node.allowed_lag > float(options_.window_bytes))
      status.left_out.push_back(id);
    if (node.is_slow && !node.is_gone) status.slow.push_back(id);
    if (status.is_held_back && backstop >= obeyed - window / 4) {
      if (backstop < asked_at + window * part_left) status.held_back_by.push_back(id);
    } else if (node.round != 0 && backstop < asked_at) {
      status.falling_behind.push_back(id);
    }
  }
  for (std::vector<NodeId>* ids : {&status.held_back_by, &status.slow})
    std::ranges::stable_sort(*ids, {},
                             [this](NodeId id) { return backstop_of(followers_[id.value]); });
  if (now_ < value_held_back_at_ + kHeldBackLingers) {
    status.is_held_back = true;
    if (status.held_back_by.empty()) status.held_back_by = values_.laggards();
  }
  return status;
}

}  // namespace toruscast::rollcall

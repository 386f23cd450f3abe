#include "apply/order_reader.h"

#include "apply/ran_orders.h"
#include "client/env.h"
#include "client/open_value.h"
#include "client/state_keys.h"
#include "command/output.h"
#include "wire/forced_jump.h"

namespace toruscast::cli {
namespace {

constexpr size_t kRepliesInBatch = 1024;
constexpr auto kSubscribeTimeout = 30s;
constexpr Seq kNever{UINT64_MAX};

// The node tells from the entry after a gap which topics were state in it.
bool can_judge_gap(const StreamDescription& stream, Seq last) {
  return stream.is_ready || stream.newest_seq >= last;
}

}  // namespace

OrderReader::OrderReader(const ApplyOptions& options, CursorFile& cursor,
                         RestoreCheck& restore_check, ApplyPlan& plan, RunQueue& queue,
                         Reconcilers& reconcilers, client::Reporter& reporter)
    : options_(options),
      cursor_(cursor),
      restore_check_(restore_check),
      plan_(plan),
      queue_(queue),
      reconcilers_(reconcilers),
      reporter_(reporter),
      connection_(options.socket),
      stream_check_(options.socket) {
  queue_.set_waiting_aside();  // they come again, once their stream has been checked
  for (auto& [topic, reconciler] : reconcilers_) reconciler.start_over();
  restore_check_.follow_epoch();
}

// While the connection is open, all answers have come from its daemon, and so from its streams.
void OrderReader::expect_same_daemon() const {
  if (connection_.is_hung_up())
    throw client::Error(fmt::format("the connection to {} was lost", options_.socket));
}

Result<> OrderReader::refresh() {
  TRY(renew_plan());
  // State needs no witnesses, but should come after the orders that it has replaced.
  if (!restore_check_.is_done() && !restore_check_.is_overdue()) return {};
  if (!std::exchange(is_subscribed_, true)) subscribe();
  lists_all_ = true;
  changed_.clear();
  return {};
}

void OrderReader::refresh_after_failure() {
  std::ignore = renew_plan();
  lists_all_ = true;
}

void OrderReader::refresh_state() {
  const auto changed = std::exchange(changed_, {});
  if (std::exchange(lists_all_, false)) {
    for (auto& [topic, reconciler] : reconcilers_) reconciler.refresh();
  } else {
    std::map<std::string, std::set<Source>> by_topic;
    for (const auto& [topic, source] : changed) by_topic[topic].insert(source);
    for (const auto& [topic, sources] : by_topic) reconcilers_.at(topic).refresh(sources);
  }
}

Result<> OrderReader::renew_plan() {
  reply::Streams description = client::describe_topics(options_.socket, options_.topics);
  expect_same_daemon();
  plan_.renew(std::move(description), std::exchange(has_plan_, true));
  if (!restore_check_.is_done()) {
    TRY(restore_check_.advance());
    // The streams may have been described before the witnesses were within reach.
    if (restore_check_.is_done()) return renew_plan();
    if (!restore_check_.is_overdue()) return {};
  }
  restore_check_.report();
  for (const StreamDescription& stream : plan_.streams()) {
    if (!checked_.contains(stream.source) && restore_check_.is_done()) TRY(check(stream));
    if (checked_.contains(stream.source)) {
      plan_.catch_up(stream);
    } else if (plan_.has_any_role(stream) && reported_waiting_.insert(stream.source).second) {
      warn(fmt::format("waiting until this node has caught up with source {}", stream.source));
    }
  }
  return {};
}

Result<> OrderReader::begin(const StreamDescription& stream) {
  const Place& place = cursor_.places.at(stream.source);
  const Place::Begin asked = place.begin;
  plan_.begin(stream);
  if (place.begin == Place::Begin::kFromNow && plan_.has_any_role(stream) &&
      plan_.note_unready(stream, client::env().now())) {
    warn(
        fmt::format("this node gets no further with source {}, so copies of its orders are known "
                    "only up to seq {}",
                    stream.source, stream.delivered));
  }
  if (place.begin == asked) return {};
  // The present may have come long after the start, so it is named even if the user has chosen it.
  if (asked == Place::Begin::kFromNow && place.passed > Seq() && plan_.follows_orders(stream)) {
    warn(fmt::format(
        "source {}'s orders up to seq {} are not run: {}", stream.source, place.passed,
        cursor_.origin() == CursorFile::Origin::kRestored
            ? fmt::format(
                  "{} is an old copy, as from a backup, and this node has run orders since. To run "
                  "them all the same, put that copy back and give --from-start",
                  options_.cursor)
        : options_.from_now
            ? "the cursor begins there"
            : fmt::format("there was no cursor, and this node may have run them before. To run "
                          "them all the same, remove {} and give --from-start",
                          options_.cursor)));
  }
  if (asked == Place::Begin::kFromNow && is_of_the_past(stream) && plan_.has_any_role(stream)) {
    warn(fmt::format("source {}'s orders are not run: it was removed before the cursor began",
                     stream.source));
  }
  // At once, or the start after a crash would begin anew at a later present.
  return cursor_.save();
}

Result<> OrderReader::check(const StreamDescription& stream) {
  const Source source = stream.source;
  Place& place = cursor_.places.at(source);
  TRY(begin(stream));
  if (place.begin != Place::Begin::kBegun || place.in_doubt_until == Place::kThePresent) return {};
  const StreamCheck::Verdict verdict = stream_check_.check(stream, place);
  expect_same_daemon();
  if (verdict == StreamCheck::kNotYet) return {};
  if (verdict != StreamCheck::kSame) {
    // The node may not yet know that the topics are state.
    if (!stream.is_ready && verdict != StreamCheck::kGap && plan_.follows_orders(stream)) return {};
    for (auto& [topic, reconciler] : reconcilers_) reconciler.start_over(source);
  }
  if (verdict == StreamCheck::kDiffers) {
    if (plan_.follows_orders(stream) || !place.unfinished.empty()) {
      return fail(
          "source {}'s stream is not the one that {} was kept for, as when every log has been "
          "emptied. Remove that file, and give --from-start to hand over this stream from its "
          "start",
          source, options_.cursor);
    }
    place = {.begin = Place::Begin::kFromStart};
    return check(stream);
  }
  if (verdict == StreamCheck::kUnproven && plan_.follows_orders(stream)) {
    const std::string doubt = fmt::format(
        "nothing shows that source {}'s stream is the one that {} was kept for, since the file is "
        "older than the log",
        source, options_.cursor);
    // As at a gap, state does not wait for orders that its topic may once have had.
    const auto loss = plan_.loss_in_gap(stream, Seq(1), kNever);
    if (!options_.accept_gaps && (loss == ApplyPlan::Loss::kOrders || !place.unfinished.empty())) {
      return fail(
          "{}. If the logs have not all been emptied since, run this once with "
          "--accept-gaps --count 0. Otherwise remove the file",
          doubt);
    }
    warn(doubt);
  }
  checked_.insert(source);
  if (verdict == StreamCheck::kSame) proven_.insert(source);
  return {};
}

bool OrderReader::may_follow(const StreamDescription& stream) const {
  const auto gap = unjudged_gaps_.find(stream.source);
  if (awaiting_ids_.contains(stream.source) && !plan_.knows_all_ids()) return false;
  return checked_.contains(stream.source) &&
         (gap == unjudged_gaps_.end() || can_judge_gap(stream, gap->second));
}

bool OrderReader::has_failed_orders() const {
  return std::ranges::any_of(plan_.streams(), [this](const StreamDescription& stream) {
    const Place& place = cursor_.places.at(stream.source);
    return std::ranges::any_of(place.failed, [&](Seq seq) { return place.has_failed(seq); });
  });
}

bool OrderReader::is_outdated() const {
  if (takes_only_failed_orders_ && !has_failed_orders()) return true;
  if (queue_.gate().needs_data()) return true;
  return std::ranges::any_of(plan_.streams(), [this](const StreamDescription& stream) {
    return !followed_.contains(stream.source) && may_follow(stream);
  });
}

void OrderReader::subscribe() {
  takes_only_failed_orders_ = options_.count != UINT64_MAX && has_failed_orders();
  using enum request::Subscribe::Option;
  request::Subscribe request{.topics = {options_.topics.begin(), options_.topics.end()},
                             .options = {kAttributes | kDeletions | kProgress | kStateWithoutData |
                                         kLargeValues | kRolloutRecords}};
  request.only.value = options_.only;
  for (const StreamDescription& stream : plan_.streams()) {
    const Source source = stream.source;
    const Seq next =
        first_to_run_again(source, Seq()).value_or(cursor_.places.at(source).passed + 1);
    request.after.emplace_back(source, may_follow(stream) ? next - 1 : kNever);
    if (may_follow(stream)) followed_.insert(source);
  }
  client::expect<reply::Following>(
      connection_, connection_.ask(request::Follow{std::move(request)}, kSubscribeTimeout));
}

// Among the unfinished orders from that seq on.
std::optional<Seq> OrderReader::first_to_run_again(Source source, Seq from) const {
  const auto& unfinished = cursor_.places.at(source).unfinished;
  for (auto each = unfinished.lower_bound(from); each != unfinished.end(); ++each) {
    if (!queue_.is_running(source.value, each->first.value) &&
        !recovered_.contains({source, each->first}))
      return each->first;
  }
  return std::nullopt;
}

Result<> OrderReader::read() {
  TRY(read_batch(/*may_renew_plan=*/true));
  // The source may have begun to keep the topic since the plan was made.
  const auto is_unplanned = [this](const auto& each) {
    if (!plan_.knows(each.second)) return true;
    const StreamDescription& stream = plan_.stream(each.second);
    return !plan_.takes_state(stream, each.first) || !stream.is_ready;
  };
  const bool needs_plan =
      std::exchange(has_new_source_, false) || std::ranges::any_of(changed_, is_unplanned);
  return needs_plan ? refresh() : Result<>();
}

Result<> OrderReader::read_batch(bool may_renew_plan) {
  Result<> outcome;
  has_more_ = true;
  for (size_t count = 0; count < kRepliesInBatch && outcome && !queue_.is_full(); ++count) {
    const std::optional<Reply> reply =
        postponed_ ? std::exchange(postponed_, {}) : connection_.read(Time::min());
    has_more_ = reply.has_value();
    if (!reply) break;
    if (const auto* progress = std::get_if<reply::Progress>(&*reply)) {
      if (!followed_.contains(progress->source)) continue;
      Place& place = cursor_.places.at(progress->source);
      place.passed = std::max(place.passed, progress->seq);
      if (progress->newest.index > place.anchor.index) place.anchor = progress->newest;
    } else if (const auto* gap = std::get_if<reply::Gap>(&*reply)) {
      if (!may_renew_plan || (followed_.contains(gap->source) && !recover_waiting_orders(*gap))) {
        postponed_ = reply;
        break;
      }
      if (followed_.contains(gap->source)) outcome = take_gap(*gap);
    } else {
      const auto frame = client::expect<reply::Delivery>(connection_, *reply);
      has_new_source_ |= !plan_.knows(frame.source);
      // State is only a prompt to look at the node's table.
      if ((frame.flags.value & reply::Delivery::kState) != 0) {
        if (options_.source.value_or(frame.source.value) != frame.source.value) continue;
        const std::string topic(frame.message.topic);
        changed_.emplace(topic, frame.source);
        reconcilers_.at(topic).note_message(frame.source, frame.seq, frame.message.key);
      } else if (followed_.contains(frame.source)) {
        outcome = take_order(frame);
        // The node hashes a large value before it opens it. This order must not wait for the next.
        if (frame.blob.is_set()) break;
      }
    }
  }
  report_earlier_epochs();
  return outcome;
}

Result<> OrderReader::take_order(const reply::Delivery& frame) {
  client::Delivery order = client::to_delivery(frame);
  const Source source(order.source);
  const Seq seq(order.seq);
  Place& place = cursor_.places.at(source);
  const bool is_taken = options_.only.takes(order.message.key);
  if (!is_taken) place.unfinished.erase(seq);  // An earlier `apply` may have had other keys.
  const bool is_due = is_taken && plan_.is_due(source, seq, order.message.topic);
  if (is_due && seq <= place.in_doubt_until) return fail("{}", describe_doubt(source, seq));
  // Its run may end during the wait below, so this is decided first.
  const bool is_wanted = is_due && !queue_.is_running(order.source, order.seq);
  if (is_wanted && !order.message.id.empty() && !plan_.knows_all_ids()) {
    awaiting_ids_.insert(source);
    followed_.erase(source);
    return {};
  }
  // If the node has just lost the value, the next subscription waits for it or reports a gap.
  if (is_wanted && !postpones(source, seq) && frame.blob.is_set()) {
    order.message.file =
        client::open_value(options_.socket, source, frame.blob.value, 0ms).file_or_throw();
  }
  place.passed = std::max(place.passed, seq);
  queue_.drop_set_aside(order.source, order.seq, order.seq);
  if (!is_wanted) return {};
  place.unfinished[seq] = order.message.topic;
  if (postpones(source, seq)) return {};
  const bool is_serial = !is_job(order.message);
  const std::optional<OrderPrint> print =
      print_of(order, frame.blob.is_set() ? std::optional(frame.blob.value.sha256) : std::nullopt);
  queue_.add({.delivery = std::move(order),
              .is_serial = is_serial,
              .check = {frame.blob.value.sha256, client::env().now()},
              .print = print});
  return {};
}

bool OrderReader::postpones(Source source, Seq seq) const {
  return takes_only_failed_orders_ && !cursor_.places.at(source).failed.contains(seq);
}

bool OrderReader::is_job(const client::Message& order) const {
  return options_.parallel || (order.to && !options_.serial);
}

// An order may wait for longer than the log keeps it. False if the queue is full before the last.
bool OrderReader::recover_waiting_orders(const reply::Gap& gap) {
  const Source source = gap.source;
  Place& place = cursor_.places.at(source);
  // With --accept-gaps the operator takes the stream for the cursor's, though nothing shows that.
  const bool is_same_stream =
      (proven_.contains(source) || options_.accept_gaps) && !gap.is_of_earlier_epoch.value;
  for (auto seq = first_to_run_again(source, gap.first); is_same_stream && seq && *seq <= gap.last;
       seq = first_to_run_again(source, *seq + 1)) {
    if (queue_.is_full()) return false;
    std::optional<Run> run = queue_.take_back({source, *seq});
    if (!run || *seq <= place.in_doubt_until) continue;
    const client::Message& order = run->delivery.message;
    if (order.to && *seq <= plan_.stream(source).earlier_epoch_end) continue;
    if (!options_.only.takes(order.key)) {
      place.unfinished.erase(*seq);
      continue;
    }
    recovered_.emplace(source, *seq);
    place.unfinished[*seq] = order.topic;
    run->is_serial = !is_job(order);
    if (!postpones(source, *seq)) queue_.add(std::move(*run));
  }
  queue_.drop_set_aside(source.value, gap.first.value, gap.last.value);
  return true;
}

// The count also takes in the messages between them that are for other nodes or topics.
std::string OrderReader::describe_doubt(Source source, Seq first) const {
  uint64_t count = 0;
  for (const StreamDescription& stream : plan_.streams()) {
    const Place& place = cursor_.places.at(stream.source);
    const Seq after = stream.source == source ? first - 1 : place.after();
    // The end of a retired source is not known, and is given as a seq that no stream reaches.
    const Seq known_end =
        stream.earlier_epoch_end < Seq(INT64_MAX) ? stream.earlier_epoch_end : Seq();
    const Seq last = std::min(place.in_doubt_until, std::max(stream.delivered, known_end));
    if (plan_.follows_orders(stream) && last > after) count += without_jumps(last - after);
  }
  return fmt::format(
      "up to {} orders are in doubt, from {}:{} on. If {} is from a backup they may have run "
      "already, and the other nodes cannot tell. To run them, start once with --from-start. To go "
      "on without them, remove that file",
      count, source, first, options_.cursor);
}

Result<> OrderReader::take_gap(const reply::Gap& gap) {
  const Source source = gap.source;
  Place& place = cursor_.places.at(source);
  const bool takes_unfinished = first_to_run_again(source, gap.first).value_or(kNever) <= gap.last;
  if (!takes_unfinished && gap.last <= place.passed) return {};
  for (auto& [topic, reconciler] : reconcilers_) reconciler.note_gap(source);
  lists_all_ = true;
  bool may_hold_orders = true;
  if (gap.is_of_earlier_epoch.value) {
    of_earlier_epochs_[source].push_back(gap.last);
  } else if (gap.missing_value.is_set()) {
    const std::string lack =
        fmt::format("the order {}:{} cannot be run: {}", source, gap.last, gap.missing_value.value);
    if (!options_.accept_gaps) return fail("{}; --accept-gaps goes on without it", lack);
    warn(lack);
  } else {
    TRY(renew_plan());
    const StreamDescription& stream = plan_.stream(source);
    if (plan_.has_any_role(stream) && !can_judge_gap(stream, gap.last)) {
      unjudged_gaps_[source] = gap.last;
      followed_.erase(source);
      warn(fmt::format("waiting until this node has caught up with source {}", source));
      return {};
    }
    using enum ApplyPlan::Loss;
    const auto loss = takes_unfinished ? kOrders : plan_.loss_in_gap(stream, gap.first, gap.last);
    const bool has_jump = has_forced_jump(gap.last + 1 - gap.first);
    const std::string lack =
        has_jump ? describe_forced_jump(source.value, gap.first.value, gap.last.value)
                 : fmt::format("this node lacks {} messages of source {} before seq {}",
                               gap.last + 1 - gap.first, source, gap.last + 1);
    may_hold_orders = loss == kOrders;
    if (loss != kNone && stream_check_.lacks_no_message(gap, place)) {
      may_hold_orders = false;
      const std::string revoked = fmt::format(
          "source {} was revoked after seq {}, and goes on at seq {}. What it sent in between is "
          "void",
          source, gap.first - 1, gap.last + 1);
      warn(has_jump ? lack : revoked);
    } else if (loss == kOrders && !options_.accept_gaps) {
      return fail("{}; --accept-gaps goes on without them", lack);
    } else if (loss != kNone) {
      // planted: a-gap-passes-in-silence
      warn(lack);
    }
  }
  while (const auto lost = first_to_run_again(source, gap.first)) {
    if (*lost > gap.last) break;
    place.unfinished.erase(*lost);
    if (may_hold_orders) report_skipped(source, *lost, *lost);
  }
  if (may_hold_orders && gap.last > place.passed)
    report_skipped(source, std::max(gap.first, place.passed + 1), gap.last);
  place.passed = std::max(place.passed, gap.last);
  return {};
}

void OrderReader::report_skipped(Source source, Seq first, Seq last) {
  for (const std::string& topic : options_.topics)
    reporter_.skipped(topic, {source.value, first.value, last.value});
}

void OrderReader::report_earlier_epochs() {
  for (const auto& [source, seqs] : std::exchange(of_earlier_epochs_, {})) {
    warn(fmt::format(
        "{} of source {}'s orders from seq {} to {} are not run: they name their nodes by the ids "
        "from before a renumbering. Publish them again if they are still wanted",
        seqs.size(), source, seqs.front(), seqs.back()));
  }
}

}  // namespace toruscast::cli

#include <poll.h>
#include <sysexits.h>

#include <cstring>
#include <ranges>

#include "apply/apply.h"
#include "apply/id_scan.h"
#include "apply/order_marks.h"
#include "apply/order_reader.h"
#include "apply/process_runner.h"
#include "apply/ran_orders_file.h"
#include "apply/revocation_check.h"
#include "apply/unsaved_results.h"
#include "client/env.h"
#include "client/failed_start.h"
#include "client/state_keys.h"
#include "client/while_waiting.h"
#include "command/node_status.h"
#include "command/output.h"
#include "toruscast/results.h"

namespace toruscast::cli {
namespace {

using client::Delivery;

// This often it asks the node how its streams stand, and saves a cursor that has only passed other
// messages. Losing that much of the cursor repeats nothing.
constexpr Duration kRefreshEvery = 1s;
// The same while it waits for the daemon, or for the node to catch up with a source.
constexpr Duration kRetryEvery = 100ms;
// The same while the witnesses of the cursor are about to answer.
constexpr Duration kPollEvery = 10ms;
// While there are runs to get on with, a round of questions to the node is followed by a pause of
// twice its length, up to this. A slow node would otherwise be asked between any two runs.
constexpr Duration kLongestPauseInQuestions = 2s;
// A request to stop must not wait long for a daemon that hangs.
constexpr Duration kLastAnswerWait = 1s;

// What a shell reports for a program that it cannot run.
constexpr int kCannotRun = 127;

// The event loop. The OrderReader fills the RunQueue with orders, and each state topic's Reconciler
// gets a turn in it while a key is due.
class Applier {
 public:
  Applier(const ApplyOptions& options, ProcessRunner& runner, CursorFile& cursor, HeldKeys& held,
          RanOrdersFile& ran)
      : stops_(runner.catch_stop_requests()),
        options_(options),
        runner_(runner),
        cursor_(cursor),
        ran_(ran),
        id_scan_(options, cursor, ran.archive()),
        restore_check_(options, cursor),
        revocation_check_(options.socket, cursor),
        prefetcher_(options.socket, revocation_check_),
        plan_(options, cursor),
        queue_(options.jobs, /*keeps_order=*/options.serial || options.stop_on_failure, cursor),
        reporter_(options.socket, cursor.name().text, options.topics,
                  std::chrono::ceil<std::chrono::seconds>(options.stuck_after_s * 1.0s),
                  options.only.keys, options.only.prefixes),
        unsaved_results_(cursor, reporter_),
        trials_(options, cursor.path(), reporter_, held) {
    for (const std::string& topic : options.topics)
      reconcilers_.try_emplace(topic, options, plan_, reporter_, trials_, revocation_check_,
                               prefetcher_, held, cursor, topic);
  }

  Result<> run() {
    announce_order_marks(options_.topics, reporter_);
    reporter_.wait_for_name();
    TRY(check_name());
    while (true) {
      revert_trials();
      talk_to_node();
      save_results();
      if (is_stopping_ || is_over()) trials_.wind_down();
      revert_trials();
      keep_alive();
      save_if_due();
      report_hold_ups();
      report_overdue_orders();
      if (is_over() && trials_.is_at_rest()) break;
      wait();
    }
    queue_.save_waiting_orders(/*is_last=*/true);
    std::ignore = ran_.save();  // A failure is the obstacle, or loses only results of copies.
    TRY(cursor_.save());
    report_last_version();
    TRY(cursor_.save());  // with what the answer has said
    if (reader_) report_progress();
    // Any other end must show in the node's health.
    if (obstacle_ && counted_ >= options_.count) reporter_.leave_for_good();
    if (is_stopping_) reporter_.leave();
    unsaved_results_.drop_saved();
    TRY(cursor_.save());
    TRY(obstacle_);
    // The cursor stays before a gap, so a run that has done its count need not complain of one.
    if (counted_ < options_.count || options_.count == 0) TRY(end_of_log_);
    if (failed_ > 0 && !is_stopping_) return fail("{} of the orders failed", failed_);
    return {};
  }

 private:
  bool may_start() const {
    return !is_stopping_ && obstacle_ && counted_ + queue_.running().size() < options_.count;
  }
  bool may_read() const { return reader_ && end_of_log_ && may_start() && !queue_.is_full(); }
  bool may_scan_ids() const { return reader_ && may_start() && id_scan_.is_due(plan_); }
  bool is_over() const {
    if (!queue_.running().empty()) return false;
    return is_stopping_ || (!end_of_log_ && !queue_.has_waiting()) ||
           (!may_start() && has_checked_);
  }

  void talk_to_node() try {
    const client::WaitLimit limit(client::env().now() + trials_.time_left());
    give_up_at_ = Time::max();
    const client::WhileWaiting chore([this] { mind_runs(); });
    report_version_if_due();
    if (is_stopping_) return;
    if (reader_ && client::env().now() < questions_pause_until_) {
      if (may_read()) stop_reading_at(reader_->read_orders());
      if (may_pause_questions()) start_runs();
      if (may_pause_questions() && queue_.is_busy()) return;
    }
    ask_questions();
    if (reader_) start_runs();
  } catch (const client::Error& error) {
    if (error.what() == kNotOurProtocol) {
      obstacle_ =
          fail("the daemon is too old for this `apply`; upgrade it, or run its own release");
      has_checked_ = true;
    } else if (std::exchange(is_connected_, false))
      warn(fmt::format("{}{}", error.what(), is_stopping_ ? "" : "; trying again"));
    reader_.reset();
    queue_.set_waiting_aside();
    end_of_log_ = {};  // it is found again, after the orders that were waiting before it
    refresh_at_ = client::env().now() + kRetryEvery;
  }

  bool may_pause_questions() const {
    return reader_ && end_of_log_ && !reader_->is_outdated() &&
           !(may_read() && reader_->has_unread());
  }

  void ask_questions() {
    const Time began = client::env().now();
    if (began >= refresh_at_) end_of_log_ ? refresh() : refresh_after_failure();
    if (may_scan_ids()) obstacle_ = id_scan_.advance(plan_);
    if (may_read()) stop_reading_at(reader_->read());
    if (reader_) ask_about_prerequisites();
    if (reader_ && end_of_log_ && reader_->is_outdated()) refresh();
    if (reader_) ask_about_state([this] { reader_->refresh_state(); });
    const Time now = client::env().now();
    // The renewal of a trial's lease must be seen in time.
    questions_pause_until_ =
        now + std::min({2 * (now - began), kLongestPauseInQuestions, trials_.time_left() / 8});
  }

  // For every wait for the daemon. It throws once a request to stop has waited long enough.
  void mind_runs() {
    finish_ended_runs();
    save_results();
    keep_alive();
    const Time now = client::env().now();
    if (is_stopping_) give_up_at_ = std::min(give_up_at_, now + kLastAnswerWait);
    if (now >= give_up_at_)
      throw client::Error("the daemon does not answer, and `apply` is stopping");
    report_version_if_due();
  }

  // Until the witnesses have the version, a restored cursor would run the latest orders again.
  void report_version_if_due() {
    if (reader_) restore_check_.report_without_waiting();
  }

  // An answer about state can wait for the sentinels for seconds, and orders do not need those.
  void ask_about_state(const std::function<void()>& ask) {
    const Time slow_at = client::env().now() + kRetryEvery;
    std::exception_ptr failure;  // It is kept from the Reconciler, which would only try again.
    const client::WhileWaiting chore([&] {
      mind_runs();
      if (failure || client::env().now() < slow_at) return;
      try {
        const client::WhileWaiting inner_chore([this] { mind_runs(); });
        if (may_read()) stop_reading_at(reader_->read_orders());
        ask_about_prerequisites();
        reader_->expect_same_daemon();
        start_waiting_runs(/*only_orders=*/true);
        report_version_if_due();
      } catch (const client::Error&) {
        failure = std::current_exception();
      }
    });
    ask();
    if (failure) std::rethrow_exception(failure);
  }

  void ask_about_prerequisites() {
    const std::vector<MessageName> names = queue_.gate().take_questions(client::env().now());
    std::vector<std::pair<uint32_t, uint64_t>> after;
    for (const auto& [source, seq] : names) after.emplace_back(source.value, seq.value);
    const std::vector<client::Prerequisite> answers = client::prerequisites(options_.socket, after);
    for (size_t i = 0; i < names.size(); ++i) queue_.gate().note_answer(names[i], answers[i]);
    queue_.pass_gate(client::env().unix_ms());
  }

  void report_overdue_orders() {
    const Time now = client::env().now();
    if (options_.stuck_after_s == 0 || (now < overdue_at_ && queue_.gate().size() > 0)) return;
    overdue_at_ = now + kRetryEvery;
    auto phrases = queue_.gate().overdue(
        now - std::chrono::ceil<Duration>(options_.stuck_after_s * 1.0s), now);
    if (!std::exchange(has_overdue_, !phrases.empty()) && phrases.empty()) return;
    for (const std::string& topic : options_.topics) reporter_.overdue(topic, phrases[topic]);
  }

  // Two programs of one name would pass for each other in the results and with the witnesses.
  Result<> check_name() const {
    if (!reporter_.is_name_taken()) return {};
    return fail(
        "another `toruscast apply` on this node is called {}. If they run in two containers, or "
        "one's cursor has been moved from the other's path, give each a --name of its own. A copy "
        "of a cursor counts as its backup, so begin a new cursor in its place",
        printable(cursor_.name().text));
  }

  void keep_alive() {
    if (const auto refusal = reporter_.keep_alive()) warn(*refusal);
    if (obstacle_) obstacle_ = check_name();
    unsaved_results_.drop_saved();
  }

  void refresh() {
    if (!reader_ || reader_->is_outdated())
      reader_.emplace(options_, cursor_, restore_check_, plan_, queue_, reconcilers_, reporter_);
    stop_reading_at(reader_->refresh());
    // A trial that was left behind may end before the cursor's witnesses have spoken.
    for (const std::string& topic : options_.topics) trials_.note_plan(topic, plan_);
    report_progress();
    ran_.archive().trim([this](Source source) {
      const auto oldest = client::find_entry(options_.socket, {source, Index(1)});
      return oldest ? oldest->first_seq : Seq();
    });
    is_connected_ = true;
    has_checked_ |= reader_->is_subscribed();
    refresh_at_ = client::env().now() + (!reader_->is_subscribed()    ? kPollEvery
                                         : reader_->awaits_a_source() ? kRetryEvery
                                                                      : kRefreshEvery);
  }

  void report_progress() {
    for (const Source source : reader_->checked()) {
      unsaved_results_.report_leftovers(source);
      report_order_marks(options_.topics, source, cursor_.places.at(source),
                         /*is_giving_up=*/!obstacle_, reporter_);
    }
  }

  void refresh_after_failure() {
    if (reader_ && queue_.has_waiting_order()) reader_->refresh_after_failure();
    refresh_at_ = client::env().now() + kRefreshEvery;
  }

  void stop_reading_at(Result<> outcome) {
    // A failed order that has gone in a gap counts, or the next would be given up in its place.
    for (Place& place : cursor_.places | std::views::values)
      counted_ += std::erase_if(place.failed, [&](Seq seq) { return !place.has_failed(seq); });
    end_of_log_ = std::move(outcome);
    if (!end_of_log_ && !queue_.running().empty())
      warn("stopping once the orders in hand have run: " + end_of_log_.error());
  }

  void start_runs() {
    // A daemon that has come back may have another stream, or have revoked these orders.
    reader_->expect_same_daemon();
    for (auto& [topic, reconciler] : reconcilers_) {
      reconciler.set_reads_on(end_of_log_ && !queue_.is_full());
      if (reconciler.owes_report() && !queue_.has_state_turn(topic))
        reconciler.report_passed_deletions();
      reconciler.report_passed_values();
      if (state_due_at(topic) <= client::env().now())
        queue_.add({{.message = {.topic = topic}, .kind = Delivery::kState}, /*is_serial=*/true});
    }
    start_waiting_runs(/*only_orders=*/false);
  }

  void start_waiting_runs(bool only_orders) try {
    const auto held_after = [this](uint32_t source) { return orders_wait_after(Source(source)); };
    const auto take_next = [&] {
      // Orders may be held only by what the last answer has said of a revocation.
      if (may_start() &&
          (revocation_check_.is_old()
               ? queue_.has_waiting_order() || queue_.has_held_order()
               : queue_.has_waiting_order() && queue_.is_order_next(held_after, only_orders)))
        revocation_check_.refresh();
      return may_start() ? queue_.take_next(held_after, only_orders) : nullptr;
    };
    while (Run* run = take_next()) {
      if (!run->is_order()) launch_orders();  // The choice of a value may take long.
      run->is_order() ? start(*run) : ask_about_state([&] { start(*run); });
    }
    launch_orders();
  } catch (const client::Error&) {
    launch_orders();
    throw;
  }

  // An order runs only once its source's earlier values have been handed over.
  uint64_t orders_wait_after(Source source) const {
    Seq first = OwedValues::kNone;
    if (reader_->takes_only_failed_orders()) return first.value;  // Values must wait meanwhile.
    for (const auto& [topic, reconciler] : reconcilers_)
      first = std::min(first, reconciler.holds_orders_after(source));
    return first.value;
  }

  // When the topic should get a turn in the queue.
  Time state_due_at(const std::string& topic) const {
    // A failed order that waits for one of these values could otherwise never be given up.
    if (reader_->takes_only_failed_orders() && queue_.gate().size() == 0) return Time::max();
    const Time due = reconcilers_.at(topic).due_at();
    const bool is_wanted = due != Time::max() && (end_of_log_ || queue_.has_waiting_order());
    return is_wanted && !queue_.has_state_turn(topic) ? due : Time::max();
  }

  bool is_intact(const Run& run) try {
    const Delivery& order = run.delivery;
    return !order.message.file || run.check.is_intact(*order.message.file);
  } catch (const client::Error&) {
    queue_.remove(run);
    throw;
  }

  void start(Run& run) {
    // The order stays due. The next subscription has the node mend the value, or reports a gap.
    if (!is_intact(run)) {
      const auto [source, seq] = run.name();
      queue_.remove_damaged(run);
      throw client::Error(fmt::format("the order {}:{} was damaged while it waited", source, seq));
    }
    if (!run.is_order()) {
      std::optional<Delivery> value = reconcilers_.at(run.delivery.message.topic).take_next();
      if (!value) return queue_.remove(run);
      run.delivery = std::move(*value);
    } else if (take_as_copy(run)) {
      return;
    } else if (revocation_check_.withholds(run.name())) {
      const Exit exit{EX_NOPERM, "its controller has been revoked, and it is after the good seq"};
      warn(fmt::format("the order {}:{} is withheld: {}", run.delivery.source, run.delivery.seq,
                       exit.error));
      reporter_.finished(run.delivery, exit.code, exit.error);
      has_unsaved_results_ = true;
      return pass_without_run(run, exit);
    } else if (pass_over_if_expired(run.delivery, reporter_)) {
      return pass_without_run(run, std::nullopt);
    } else if (!run.unmet.empty()) {
      has_unsaved_results_ = true;
      return finish(run, Exit{EX_UNAVAILABLE, run.unmet});
    }
    ran_.put_start(run, cursor_.epoch());
    run.is_order() ? orders_to_launch_.push_back(&run) : launch(run);
  }

  void pass_without_run(const Run& run, const std::optional<Exit>& exit) {
    // Whoever means to give up a failed order must not use up the next in its place.
    counted_ += cursor_.places.at(run.name().first).failed.count(run.name().second);
    pass(run.delivery, exit);
    queue_.remove(run);
  }

  // Of an order's copies, the first whose turn comes runs, and the others have its result. False if
  // this one is to run.
  bool take_as_copy(Run& run) {
    if (!run.print) return false;
    const Result<std::optional<RanOrders::Record>> found = ran_.find(run, cursor_.epoch());
    if (!found) {
      obstacle_ = tl::unexpected(found.error());
      queue_.remove(run);
      return true;
    }
    const std::optional<RanOrders::Record>& record = *found;
    if (!record || record->first == run.name()) return false;
    if (record->exit && record->exit->code == RanOrders::kNeverStarted) return false;
    const auto [source, seq] = record->first;
    if (const RunQueue::RunPtr first = queue_.find_running(record->first)) {
      reporter_.began(run.delivery, /*holds_up_others=*/false);
      queue_.join(run, first);
      return true;
    }
    // An order that is due in spite of its record has not begun, or is meant to come again.
    const auto place = cursor_.places.find(source);
    if (!record->exit && place != cursor_.places.end() &&
        place->second.begin == Place::Begin::kBegun && place->second.has_yet_to_pass(seq))
      return false;
    warn(fmt::format("the order {}:{} is a copy of {}:{}, and is not run again",
                     run.delivery.source, run.delivery.seq, source, seq));
    const char* doubt = record->is_passed_over
                            ? "a copy may have run here before the cursor or the epoch began"
                            : "apply was interrupted";
    pass_copy(run.delivery, record->exit.value_or(Exit{client::kInterrupted, doubt}));
    queue_.remove(run);
    return true;
  }

  void pass_copy(const Delivery& copy, const Exit& exit) {
    reporter_.finished_as_copy(copy, exit.code, exit.error);
    pass(copy, exit);
    has_unsaved_results_ = true;
  }

  // To go on past an interrupted order would be to go on past a failure.
  bool repeats_interrupted() const {
    return options_.repeat_interrupted || options_.stop_on_failure;
  }

  // One save records that all these orders have begun, and how the ones before them have ended.
  void launch_orders() {
    const std::vector<Run*> runs = std::exchange(orders_to_launch_, {});
    if (runs.empty()) return;
    if (repeats_interrupted()) {
      save_results();
    } else {
      for (const Run* run : runs) unsaved_results_.note_begun(run->delivery);
      raise_version();
      // planted: an-order-starts-before-it-is-saved
      save();
    }
    for (Run* run : runs) {
      // The save may have taken long.
      if (obstacle_ && pass_over_if_expired(run->delivery, reporter_)) {
        pass_unstarted(*run);
      } else if (obstacle_) {
        launch(*run);
      } else {
        leave_due(run->delivery);
        queue_.remove(*run);
      }
    }
  }

  // The order has expired after it was recorded as begun.
  void pass_unstarted(const Run& run) {
    ran_.put_start(run, cursor_.epoch(), Exit{RanOrders::kNeverStarted});
    for (const Delivery& copy : run.copies) {
      reporter_.expired(copy);
      pass(copy, std::nullopt);
    }
    has_unsaved_results_ = true;
    pass_without_run(run, std::nullopt);
  }

  void leave_due(const Delivery& order) {
    cursor_.places.at(Source(order.source)).begun.erase(Seq(order.seq));
    has_unsaved_results_ = true;
  }

  void revert_trials() {
    while (std::optional<Delivery> earlier = trials_.take_overdue(queue_))
      launch(queue_.add_running(std::move(*earlier)));
  }

  void launch(Run& run) {
    Result<Handler> handler = runner_.start(options_.command, run.delivery, cursor_.lock(),
                                            trials_.is_on_trial(run.delivery));
    run.holds_up_others = run.is_serial;
    reporter_.began(run.delivery, run.holds_up_others);
    queue_.note_launch(run,
                       /*may_come_again=*/run.is_order() && (repeats_interrupted() || !handler));
    if (!handler) return finish(run, tl::unexpected(handler.error()));
    run.handler = std::move(*handler);
  }

  // Until there is something to do. It finishes the runs that have ended.
  void wait() {
    std::vector<pollfd> events{{stops_->fd(), POLLIN}, {may_read() ? reader_->fd() : -1, POLLIN}};
    for (const auto& run : queue_.running()) events.push_back({run->handler->fd(), POLLIN});
    const Time now = client::env().now();
    Time ask_at = is_stopping_ ? Time::max() : refresh_at_;
    if (reader_ && !is_stopping_) ask_at = std::min(ask_at, queue_.gate().next_question_at());
    if ((may_read() && reader_->has_more()) || may_scan_ids()) ask_at = now;
    if (may_pause_questions() && queue_.is_busy())
      ask_at = std::max(ask_at, questions_pause_until_);
    Time wake = std::min({save_at_, ask_at, now + trials_.time_left()});
    if (reader_) wake = std::min(wake, restore_check_.report_due_at());
    if (reader_ && may_start()) {
      for (const std::string& topic : options_.topics) wake = std::min(wake, state_due_at(topic));
    }
    const auto patience = std::chrono::ceil<std::chrono::milliseconds>(std::max(wake, now) - now);
    client::env().poll(events, patience);
    finish_ended_runs();
  }

  void take_stop_request() {
    const StopRequests::Sender sender = stops_->take();
    is_stopping_ |= sender != StopRequests::kNobody;
    // The runs are outside the terminal's group, so Ctrl-C would not reach them by itself.
    for (const auto& run : queue_.running()) {
      if (sender == StopRequests::kTerminal && run->handler) run->handler->interrupt();
    }
  }

  void finish_ended_runs() {
    // A Reconciler that is choosing the value for its turn must not be told of another run.
    const bool only_orders =
        std::ranges::any_of(queue_.running(), [](const auto& run) { return !run->handler; });
    std::vector<Run*> runs;
    std::vector<pollfd> events;
    for (const auto& run : queue_.running()) {
      if (!run->handler || (only_orders && !run->is_order())) continue;
      runs.push_back(run.get());
      events.push_back({run->handler->fd(), POLLIN});
    }
    ::poll(events.data(), events.size(), 0);
    take_stop_request();  // before any of them is judged, since it may have got the signal too
    for (size_t i = 0; i < runs.size(); ++i) {
      if (events[i].revents == 0) continue;
      has_unsaved_results_ |= runs[i]->is_order();
      finish(*runs[i], runs[i]->handler->finish());
    }
  }

  void finish(const Run& run, const Result<Exit>& exit) {
    const Delivery& delivery = run.delivery;
    Reconciler& reconciler = reconcilers_.at(delivery.message.topic);
    const bool has_failed = !exit || exit->code != 0;
    const std::string& program = options_.command.front();
    const std::string failure =
        !run.unmet.empty()
            ? fmt::format("the order {}:{} is not run: {}", delivery.source, delivery.seq,
                          printable(run.unmet))
            : fmt::format("{} on {}:{}",
                          exit ? program + " " + exit->describe()
                               : fmt::format("cannot run {}: {}", program, exit.error()),
                          delivery.source, delivery.seq);
    const Exit outcome = exit.value_or(Exit{kCannotRun, failure});
    if (!run.is_order() && trials_.finish(delivery, outcome)) {
      if (has_failed) warn(failure);
      reconciler.note_trial_run(delivery);
      return queue_.remove(run);
    }
    // A program that cannot be run would fail every order, and one that fails during a stop may
    // have got the signal too.
    const bool is_cut_short = is_stopping_ || outcome.code == client::kInterrupted;
    const bool comes_again = has_failed && (!run.is_order() || !exit || options_.stop_on_failure ||
                                            (is_cut_short && options_.repeat_interrupted));
    reporter_.finished(delivery, outcome.code, outcome.error, comes_again);
    const bool is_for_an_order = !run.is_order() && reader_ && reader_->takes_only_failed_orders();
    counted_ += comes_again || is_for_an_order ? 0 : 1;
    if (!run.is_order()) {
      has_failed ? reconciler.note_failure(delivery, outcome, failure)
                 : reconciler.note_success(delivery);
    } else if (comes_again) {
      leave_due(delivery);
      queue_.save_for_repeat(run);
      if (exit && !is_stopping_)
        cursor_.places.at(Source(delivery.source)).failed.emplace(delivery.seq);
      if (!obstacle_ || is_stopping_) warn(failure);
      if (obstacle_) obstacle_ = fail("{}, which the next start hands over again", failure);
    } else {
      if (has_failed) warn(failure);
      failed_ += has_failed ? 1 : 0;
      reconciler.note_order(Source(delivery.source), delivery.message.key);
      pass(delivery, outcome);
      if (run.print) ran_.records().put(*run.print, {run.name(), outcome});
      for (const Delivery& copy : run.copies) pass_copy(copy, outcome);
    }
    queue_.remove(run);
  }

  void pass(const Delivery& order, const std::optional<Exit>& exit) {
    unsaved_results_.add(order, exit);
    Place& place = cursor_.places.at(Source(order.source));
    if (!place.begun.contains(Seq(order.seq))) raise_version();
    place.finish(Seq(order.seq));
  }

  void raise_version() {
    if (cursor_.version < UINT64_MAX) ++cursor_.version;
  }

  void report_last_version() try {
    give_up_at_ = Time::max();
    const client::WhileWaiting chore([this] { mind_runs(); });
    if (reader_) restore_check_.report(/*is_last=*/true);
  } catch (const client::Error& error) {
    warn(error.what());
  }

  void save_if_due() {
    if (client::env().now() < save_at_) return;
    save_at_ = client::env().now() + kRefreshEvery;
    queue_.save_waiting_orders(/*is_last=*/false);
    save();
  }

  void save_results() {
    if (has_unsaved_results_) save();
  }

  // To exit at a failure would kill the jobs that are running.
  void save() {
    has_unsaved_results_ = false;
    Result<> saved = ran_.save().and_then([this] { return cursor_.save(); });
    if (saved || !obstacle_) return;
    obstacle_ = std::move(saved);
    if (!queue_.running().empty())
      warn("stopping once the running orders have ended: " + obstacle_.error());
  }

  // A job may last for days, but the node must not look well while something waits for it. If
  // `apply` only waits for it in order to exit, that is every later order.
  void report_hold_ups() {
    const bool is_winding_down = is_stopping_ || !obstacle_ || !end_of_log_;
    const std::set<const Run*> awaited = queue_.awaited_jobs();
    for (const auto& run : queue_.running()) {
      const bool is_so = run->is_serial || is_winding_down || awaited.contains(run.get());
      if (std::exchange(run->holds_up_others, is_so) != is_so)
        reporter_.began(run->delivery, is_so);
    }
  }

  const std::unique_ptr<StopRequests> stops_;  // first, so that a stop takes effect last
  const ApplyOptions& options_;
  ProcessRunner& runner_;
  CursorFile& cursor_;
  RanOrdersFile& ran_;
  IdScan id_scan_;
  RestoreCheck restore_check_;
  RevocationCheck revocation_check_;
  ValuePrefetcher prefetcher_;
  ApplyPlan plan_;
  RunQueue queue_;
  client::Reporter reporter_;
  UnsavedResults unsaved_results_;
  Trials trials_;
  Reconcilers reconcilers_;  // each is idle unless a source keeps its topic
  std::optional<OrderReader> reader_;
  std::vector<Run*> orders_to_launch_;  // They are in the queue, and have no handler yet.
  // An order has ended since the last save. The next orders' save normally follows at once.
  bool has_unsaved_results_ = false;
  Time refresh_at_;
  Time questions_pause_until_;
  Time save_at_;
  Time overdue_at_;       // when to look for orders that have waited too long
  Time give_up_at_;       // on the answers that it is waiting for
  uint64_t counted_ = 0;  // towards --count
  uint64_t failed_ = 0;   // orders that do not come again
  // Why no more is read from the log. The orders before that point still run.
  Result<> end_of_log_;
  // Why no more runs are started.
  Result<> obstacle_;
  bool is_stopping_ = false;
  bool has_overdue_ = false;
  bool is_connected_ = true;
  bool has_checked_ = false;  // the node's streams, at least once
};

Result<> open_and_run(const ApplyOptions& options, ProcessRunner& runner, bool& has_started) try {
  if (options.name.size() > kMaxApplierNameBytes)
    return fail("--name has at most {} bytes", kMaxApplierNameBytes);
  if (options.only.bytes() > KeyFilter::kMostBytes) return fail("{}", KeyFilter::kTooLarge);
  const NodeStatus node(options.socket);
  const reply::Streams description = client::describe_topics(options.socket, options.topics);
  TRY(check_topics(options.topics, description));
  const uint64_t epoch = node.json.at("epoch");
  const uint64_t first_epoch = node.json.at("manifest").value("first_epoch", epoch);
  Result<CursorFile> cursor = CursorFile::open(
      options.cursor, {text(node.json, "cluster"), epoch, node.self.value, first_epoch},
      {options.topics.begin(), options.topics.end()});
  TRY(cursor);
  const bool is_new = cursor->is_new();
  const bool is_foreign = cursor->origin() == CursorFile::Origin::kOfAnotherNode;
  if (is_foreign)
    warn(fmt::format("{} was kept for another node, so a new cursor takes its place",
                     options.cursor));
  if (is_new && options.from_now && options.count == 0 && node.json.at("state") != "ready") {
    return fail("the node's log has not reached the present; use --from-now once it is ready");
  }
  const bool is_first_use = register_name(options, *cursor);
  if (is_new) {
    const bool from_start =
        options.from_start || (is_first_use && !is_foreign && !options.from_now);
    for (const StreamDescription& stream : description.streams)
      cursor->places[stream.source].begin =
          from_start ? Place::Begin::kFromStart : Place::Begin::kFromNow;
  }
  if (cursor->is_of_earlier_epoch()) doubt_earlier_epochs(*cursor, description);
  // Before the save, which erases the trace of an earlier release.
  Result<HeldKeys> held = HeldKeys::open(*cursor);
  TRY(held);
  Result<RanOrdersFile> ran = RanOrdersFile::open(*cursor);
  TRY(ran);
  // Before any order starts, since one that cannot be recorded would run again at every start.
  TRY(cursor->save());
  has_started = true;
  return Applier(options, runner, *cursor, *held, *ran).run();
} catch (const client::Error& error) {
  return fail("{}", error.what());
}

}  // namespace

Result<> apply(const ApplyOptions& options) {
  ProcessRunner runner;
  return apply_with(options, runner);
}

Result<> apply_with(const ApplyOptions& options, ProcessRunner& runner) {
  bool has_started = false;
  Result<> outcome = open_and_run(options, runner, has_started);
  if (!outcome && !has_started) {
    client::report_failed_start(
        options.socket, options.name.empty() ? name_of_cursor(options.cursor) : options.name,
        options.topics);
  }
  if (!outcome) revert_leftover_trials(options);
  return outcome;
}

}  // namespace toruscast::cli

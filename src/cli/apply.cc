#include <poll.h>

#include <thread>

#include "base/time.h"
#include "cli/bookmark.h"
#include "cli/commands.h"
#include "cli/handler.h"
#include "cli/log_backlog.h"
#include "cli/node_status.h"
#include "cli/output.h"
#include "cli/reconciler.h"
#include "cli/stream_check.h"
#include "client/state_keys.h"

namespace toruscast::cli {
namespace {

using client::Delivery;
using enum ApplyMode;
using std::chrono::steady_clock;

// Other topics' messages move the cursor too. Losing that much of it repeats nothing.
constexpr auto kSaveEvery = 1s;
constexpr auto kReconnectEvery = 250ms;
constexpr auto kFetchPatience = 30s;
constexpr size_t kNoticesInBatch = 1024;
// Each batch of notices costs a status, so those of other topics are gathered for this long.
constexpr auto kGatherFor = 100ms;

// It follows every topic, without the data. A cursor that moved only with its own topics would be
// overtaken by retention while they are quiet, and could not tell that from a loss. On a
// state topic a message is only a prompt for that topic's Reconciler to look at the state.
class Applier {
 public:
  Applier(const ApplyOptions& options, Bookmark bookmark)
      : options_(options), bookmark_(std::move(bookmark)), stream_check_(options.socket) {
    for (const std::string& topic : options.topics) reconcilers_.try_emplace(topic, options, topic);
  }

  Result<> run() {
    while (true) {
      try {
        do {
          TRY(follow());
        } while (!is_done());
        return bookmark_.save();
      } catch (const client::Error& error) {
        if (std::exchange(connected_, false)) warn(fmt::format("{}; trying again", error.what()));
      }
      TRY(bookmark_.save());
      std::this_thread::sleep_for(kReconnectEvery);
    }
  }

 private:
  bool is_done() const { return handed_ >= options_.count; }

  // Returns when it is done, or needs a new subscription for a source that it has held back.
  Result<> follow() {
    ApplyPlan plan(options_, bookmark_);
    forget_checks();
    TRY(check_streams(plan));
    subscribe();
    forget_checks();  // the subscription may have reached a later daemon
    for (Time tick_at = Time::min(); !is_done();) {
      const std::vector<Delivery> notices = read_notices(std::min(tick_at, due_at()));
      // The plan must be no older than the notices, for any entry can change what is state, and
      // the cursor must not pass its anchor.
      if (!notices.empty()) TRY(renew(plan));
      TRY(take_all(notices, plan));
      backlog_.note_taken(notices, handed_);
      if (steady_clock::now() >= tick_at) {
        TRY(renew(plan));
        for (auto& [topic, reconciler] : reconcilers_) reconciler.refresh(plan);
        TRY(bookmark_.save());
        tick_at = steady_clock::now() + kSaveEvery;
      }
      if (due_at() <= steady_clock::now()) TRY(hand_over_state(plan));
      const auto may_go_on = [&](const auto& each) {
        return is_known(each.first, plan) && plan.mode(each.first, each.second) != kUnknown;
      };
      if (std::ranges::any_of(held_back_, may_go_on)) break;
    }
    return {};
  }

  Result<> renew(ApplyPlan& plan) {
    plan = ApplyPlan(options_, bookmark_);
    expect_same_daemon();
    return check_streams(plan);
  }

  // One key of each topic, and then it is the log's turn.
  Result<> hand_over_state(ApplyPlan& plan) {
    for (auto& [topic, reconciler] : reconcilers_) {
      if (!is_done() && reconciler.due_at() <= steady_clock::now()) {
        handed_ += reconciler.hand_over_next();
      }
    }
    const auto is_followed = [&](const auto& each) {
      return has_orders(each.first, plan) && !held_back_.contains(each.first);
    };
    if (is_done() || std::ranges::none_of(plan.delivered(), is_followed)) return {};
    TRY(renew(plan));
    std::map<Source, Seq> ends = plan.delivered();
    std::erase_if(ends, [&](const auto& each) {
      return !is_followed(each) || each.second <= bookmark_.after(each.first);
    });
    backlog_ = LogBacklog(std::move(ends), handed_);
    return {};
  }

  void subscribe() {
    for (auto& [topic, reconciler] : reconcilers_) reconciler.start_over();
    held_back_.clear();
    notices_.clear();
    const auto note_gap = [this](const client::Gap& gap) {
      notices_.push_back(
          {.source = gap.source, .seq = gap.last_seq, .gap = gap.last_seq + 1 - gap.first_seq});
    };
    subscriber_.emplace(options_.socket, client::Subscription{.from_start = true,
                                                              .after = bookmark_.after(),
                                                              .with_data = false,
                                                              .on_gap = note_gap});
    connected_ = true;
  }

  // While the subscription is open, all answers have come from its daemon, and so from its streams.
  void expect_same_daemon() const {
    pollfd hung_up{.fd = subscriber_->fd(), .events = POLLRDHUP};
    if (::poll(&hung_up, 1, 0) != 0) {
      throw client::Error(fmt::format("the connection to {} was lost", options_.socket));
    }
  }

  void forget_checks() {
    checked_.clear();
    stream_check_ = StreamCheck(options_.socket);
  }

  // A source that only the log knows gets no new messages, and so is not checked.
  bool is_known(Source source, const ApplyPlan& plan) const {
    return !plan.lacks_stream(source) &&
           (checked_.contains(source) || !plan.delivered().contains(source));
  }

  bool has_orders(Source source, const ApplyPlan& plan) const {
    return plan.has_orders_from(source, bookmark_.after(source) + 1);
  }

  bool follows_in_order(Source source, const ApplyPlan& plan) const {
    return std::ranges::any_of(options_.topics, [&](const std::string& topic) {
      return plan.follows_in_order(source, topic, bookmark_);
    });
  }

  // Brings the cursor up to this plan, for each source whose stream is the one that it was kept
  // for.
  Result<> check_streams(const ApplyPlan& plan) {
    plan.note_sources(bookmark_);
    for (const auto& [source, delivered] : plan.delivered()) {
      if (plan.lacks_stream(source)) continue;
      if (!checked_.contains(source)) TRY(check_stream(source, plan));
      if (!checked_.contains(source)) continue;
      bookmark_.set_anchor(source, plan.last_entry(source));
      if (!cannot_begin(source, plan)) plan.note_ordered_topics(source, bookmark_);
      // Where nothing is handed over in order, there is no need to read the log's history.
      if (!has_orders(source, plan) && !plan.has_mode(source, kUnknown))
        bookmark_.advance(source.value, delivered.value);
    }
    return {};
  }

  // The cursor has passed nothing of the source, and is about to stop at a gap. It has then never
  // followed those topics in order, and must get their state if they become state.
  bool cannot_begin(Source source, const ApplyPlan& plan) const {
    if (options_.accept_gaps || bookmark_.after(source) > Seq() ||
        plan.delivered().at(source) == Seq() || !follows_in_order(source, plan)) {
      return false;
    }
    const auto first = client::find_entry(options_.socket, {source, Index(), Seq(1)});
    return first && first->first_seq > Seq(1);
  }

  // The cursor of an earlier release begins with its own position as `no_orders_at`. That may lag
  // behind its anchor for another topic's sake, and what lies between was no orders either.
  void move_places_to_anchor(Source source, const ApplyPlan& plan) {
    const std::optional<EntryId> anchor = bookmark_.anchor(source);
    for (const std::string& topic : options_.topics) {
      if (!anchor || bookmark_.may_have_orders(source, topic) ||
          bookmark_.no_orders_at(source, topic) !=
              std::pair(anchor->index, bookmark_.after(source))) {
        continue;
      }
      if (*anchor == plan.last_entry(source)) {
        bookmark_.set_no_orders_at(source, topic, anchor->index, plan.delivered().at(source));
      } else if (const auto next = client::find_entry(options_.socket, {source, anchor->index + 1});
                 next && next->index == anchor->index + 1) {
        bookmark_.set_no_orders_at(source, topic, anchor->index, next->first_seq - 1);
      }
    }
  }

  Result<> check_stream(Source source, const ApplyPlan& plan) {
    const StreamCheck::Verdict verdict = stream_check_.check(source, bookmark_, plan);
    if (verdict == StreamCheck::kNotYet) return {};
    if (verdict != StreamCheck::kSame && plan.has_mode(source, kUnknown)) return {};
    if (verdict == StreamCheck::kSame) move_places_to_anchor(source, plan);
    checked_.insert(source);
    if (verdict == StreamCheck::kSame) return {};
    for (auto& [topic, reconciler] : reconcilers_) reconciler.start_over(source);
    // Another stream may have had orders at seqs that the cursor has passed.
    const auto was_ordered = [&](auto& topic) { return bookmark_.was_ordered(source, topic); };
    const bool may_skip_orders =
        verdict == StreamCheck::kDiffers && std::ranges::any_of(options_.topics, was_ordered);
    if (!follows_in_order(source, plan) && !may_skip_orders) {
      // A log with a gap may still hold old orders that the cursor has passed.
      if (verdict != StreamCheck::kDiffers) return {};
      bookmark_.forget(source);
      held_back_.try_emplace(source);  // the subscription begins at the old place
    } else if (verdict == StreamCheck::kDiffers) {
      return fail(
          "source {}'s stream is not the one that {} was kept for, as when every log has been "
          "emptied. Remove that file to hand over this stream from its start",
          source, options_.cursor);
    } else if (verdict == StreamCheck::kUnproven) {
      const std::string doubt = fmt::format(
          "nothing shows that source {}'s stream is the one that {} was kept for, since the file "
          "is of an earlier release or older than the log",
          source, options_.cursor);
      if (!options_.accept_gaps) {
        return fail(
            "{}. If the logs have not all been emptied since, run this once with "
            "--accept-gaps --count 0. Otherwise remove the file",
            doubt);
      }
      warn(doubt);
    }
    return {};
  }

  // Waits for one of its own topics until the deadline, and then takes those that have arrived. A
  // gap is a notice of its own, with no topic, and with the last seq that is missing.
  std::vector<Delivery> read_notices(Time deadline) {
    while (notices_.size() < kNoticesInBatch) {
      const Time now = steady_clock::now();
      std::optional<Delivery> notice = subscriber_->next(
          std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline, now) - now));
      if (!notice) break;
      notice->gap = 0;
      const bool is_urgent = reconcilers_.contains(notice->message.topic) ||
                             due_at() <= steady_clock::now() + kGatherFor;
      deadline = std::min(deadline, steady_clock::now() + (is_urgent ? 0ms : kGatherFor));
      notices_.push_back(std::move(*notice));
    }
    return std::exchange(notices_, {});
  }

  Time due_at() const {
    Time first = Time::max();
    for (const auto& [topic, reconciler] : reconcilers_)
      first = std::min(first, reconciler.due_at());
    return std::max(first, backlog_.holds_state_until());
  }

  Result<> take_all(const std::vector<Delivery>& notices, const ApplyPlan& plan) {
    std::set<std::pair<std::string, Source>> changed;
    for (const Delivery& notice : notices) {
      const Source source(notice.source);
      if (plan.mode(source, notice.message.topic) == kState) {
        changed.emplace(notice.message.topic, source);
      }
      hold_back_if_unknown(notice, plan);
      if (!is_done() && !held_back_.contains(source)) TRY(take(notice, plan));
    }
    for (const auto& [topic, source] : changed) reconcilers_.at(topic).refresh(plan, source);
    return {};
  }

  // That another source's stream is lacking holds this one up only at a message which may be of
  // that source's topic.
  void hold_back_if_unknown(const Delivery& notice, const ApplyPlan& plan) {
    const Source source(notice.source);
    if (held_back_.contains(source)) return;
    const auto unknown = std::ranges::find_if(options_.topics, [&](const std::string& topic) {
      return (notice.gap > 0 || notice.message.topic == topic) &&
             plan.mode(source, topic) == kUnknown;
    });
    if (!is_known(source, plan)) {
      held_back_.try_emplace(source);
      warn(fmt::format("waiting until this node has caught up with source {}", source));
    } else if (unknown != options_.topics.end() && Seq(notice.seq) > bookmark_.after(source)) {
      held_back_.emplace(source, *unknown);
      warn(fmt::format("source {} waits until this node has caught up with all that may publish {}",
                       source, *unknown));
    }
  }

  bool pass_over_if_dropped(const Delivery& notice, const ApplyPlan& plan) {
    const std::string& topic = notice.message.topic;
    if (!plan.is_dropped_state(Source(notice.source), topic, Seq(notice.seq))) return false;
    // The orders from before that state are due only to a cursor that was following them, or that
    // is older than they are.
    const auto place = bookmark_.no_orders_at(Source(notice.source), topic);
    const bool is_due = bookmark_.was_ordered(Source(notice.source), topic) ||
                        (place && Seq(notice.seq) > place->second);
    if (is_due && !is_stamped_as_state(notice)) return false;
    if (reported_dropped_.emplace(notice.source, topic).second) {
      warn(fmt::format("passing over what source {} sent on {} before it dropped that state",
                       notice.source, topic));
    }
    return true;
  }

  // While this cursor was not in use, the topic may have become state more than once. And the plan
  // does not say what is state for a source that only the log knows.
  bool was_sent_as_state(const Delivery& notice, const ApplyPlan& plan) const {
    const Source source(notice.source);
    if (plan.mode(source, notice.message.topic) == kOrdered && plan.delivered().contains(source))
      return false;
    return is_stamped_as_state(notice);
  }

  bool is_stamped_as_state(const Delivery& notice) const {
    const Source source(notice.source);
    const auto entry = client::find_entry(options_.socket, {source, Index(), Seq(notice.seq)});
    if (!entry || entry->first_seq > Seq(notice.seq)) {
      throw client::Error(fmt::format("{}:{} has left the log", source, notice.seq));
    }
    return std::ranges::count(entry->state_topics, notice.message.topic) > 0;
  }

  Result<> take(const Delivery& notice, const ApplyPlan& plan) {
    const Source source(notice.source);
    if (Seq(notice.seq) <= bookmark_.after(source)) return {};
    if (notice.gap > 0 && has_orders(source, plan)) {
      const std::string loss = fmt::format("this node lacks {} messages of source {} before seq {}",
                                           notice.gap, notice.source, notice.seq + 1);
      if (!options_.accept_gaps && follows_in_order(source, plan))
        return fail("{}; --accept-gaps goes on without them", loss);
      warn(loss);
    }
    if (plan.is_ordered(source, Seq(notice.seq), notice.message.topic) &&
        !was_sent_as_state(notice, plan) && !pass_over_if_dropped(notice, plan) &&
        !pass_over_if_expired(notice)) {
      const std::optional<Delivery> message = fetch(source, Seq(notice.seq));
      if (!message) throw client::Error(fmt::format("{}:{} has left the log", source, notice.seq));
      expect_same_daemon();
      reconcilers_.at(notice.message.topic).note_order(plan, source, message->message.key);
      // The fetch may have waited for a paused node.
      if (!pass_over_if_expired(*message)) return hand_over(*message);
    }
    bookmark_.advance(notice.source, notice.seq);
    return {};
  }

  // Nothing if the log has lost it.
  std::optional<Delivery> fetch(Source source, Seq seq) const {
    bool is_lost = false;
    const auto note_gap = [&](const client::Gap& gap) { is_lost |= gap.source == source.value; };
    client::Subscriber subscriber(options_.socket,
                                  {.after = {{source.value, seq.value - 1}}, .on_gap = note_gap});
    for (const Time give_up = steady_clock::now() + kFetchPatience; !is_lost;) {
      std::optional<Delivery> found = subscriber.next(1s);
      if (found && found->source == source.value && found->seq == seq.value) return found;
      if (steady_clock::now() > give_up) {
        throw client::Error(fmt::format("the node has not sent {}:{}", source, seq));
      }
    }
    return std::nullopt;
  }

  Result<> hand_over(const Delivery& delivery) {
    const StopsHeld stops_held;
    if (const Result<> done = run_handler(options_.command, delivery); !done) {
      TRY(bookmark_.save());
      return fail("{} on {}:{}, which the next start hands over again", done.error(),
                  delivery.source, delivery.seq);
    }
    ++handed_;
    bookmark_.advance(delivery.source, delivery.seq);
    return bookmark_.save();
  }

  const ApplyOptions& options_;
  Bookmark bookmark_;
  std::map<std::string, Reconciler> reconcilers_;  // by topic; idle unless a source keeps it
  std::optional<client::Subscriber> subscriber_;
  // Sources whose notices this subscription drops, because they were not known when one came. With
  // each is the topic whose mode it waits for, if any.
  std::map<Source, std::string> held_back_;
  std::vector<Delivery> notices_;  // the batch that is being read
  LogBacklog backlog_;
  StreamCheck stream_check_;
  std::set<Source> checked_;                                     // by it, for this subscription
  std::set<std::pair<uint32_t, std::string>> reported_dropped_;  // by source and topic
  uint64_t handed_ = 0;
  bool connected_ = true;
};

}  // namespace

Result<> apply(const ApplyOptions& options) {
  const NodeStatus node(options.socket);
  std::set<uint32_t> sources;
  for (const Json& each : node.json.at("sources"))
    sources.insert(each.at("source").get<uint32_t>());
  Result<Bookmark> bookmark =
      Bookmark::open(options.cursor, text(node.json, "cluster"),
                     {options.topics.begin(), options.topics.end()}, sources);
  TRY(bookmark);
  if (options.from_now && bookmark->is_new()) {
    if (node.json.at("state") != "ready") {
      return fail("the node's log has not reached the present; use --from-now once it is ready");
    }
    // The log may know sources that the config has forgotten.
    const client::Subscriber from_now(options.socket, {.with_data = false});
    for (const auto& [source, seq] : from_now.resumption().after) bookmark->advance(source, seq);
    const ApplyPlan plan(options, *bookmark);
    for (const auto& [source, delivered] : plan.delivered()) {
      bookmark->set_anchor(source, plan.last_entry(source));
    }
  }
  TRY(bookmark->save());
  return Applier(options, std::move(*bookmark)).run();
}

}  // namespace toruscast::cli

#include <thread>

#include "base/time.h"
#include "cli/bookmark.h"
#include "cli/commands.h"
#include "cli/handler.h"
#include "cli/node_status.h"
#include "cli/output.h"
#include "cli/reconciler.h"
#include "wire/hash.h"

namespace toruscast::cli {
namespace {

using client::Delivery;
using enum ApplyMode;
using std::chrono::steady_clock;

// Other topics' messages move the cursor too. Losing that much of it repeats nothing.
constexpr auto kSaveEvery = 1s;
constexpr auto kReconnectEvery = 250ms;
constexpr auto kFetchPatience = 30s;
constexpr auto kLongerThanAnyLag = 5s;  // of a node that says `ready`
constexpr size_t kNoticesInBatch = 1024;

std::string fingerprint(const Delivery& delivery) {
  const client::Message& message = delivery.message;
  const std::string all = fmt::format("{} {} {}{}{}", message.topic.size(), message.key.size(),
                                      message.topic, message.key, message.data);
  return to_hex(sha256(as_bytes(all)));
}

// It follows every topic, without the data. A cursor that moved only with its own topics would be
// overtaken by retention while they are quiet, and could not tell that from a loss. On a
// state topic a message is only a prompt for that topic's Reconciler to look at the state.
class Applier {
 public:
  Applier(const ApplyOptions& options, Bookmark bookmark)
      : options_(options), bookmark_(std::move(bookmark)) {
    for (const std::string& topic : options.topics) reconcilers_.try_emplace(topic, options, topic);
  }

  Result<> run() {
    while (true) {
      try {
        while (!is_done()) TRY(follow());
        return {};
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
    client::Subscriber subscriber = subscribe(plan);
    for (Time tick_at = Time::min(); !is_done();) {
      const std::vector<Delivery> notices = read_notices(subscriber, std::min(tick_at, due_at()));
      const bool tick = steady_clock::now() >= tick_at;
      // The plan must be no older than the notices, for any entry can change what is state.
      if (tick || std::ranges::any_of(notices, [&](auto& notice) { return matters(notice); })) {
        plan = ApplyPlan(options_, bookmark_);
      }
      TRY(take_all(notices, plan));
      if (tick) {
        TRY(check_streams_reach_cursor(plan));
        for (auto& [topic, reconciler] : reconcilers_) reconciler.refresh(plan);
        TRY(bookmark_.save());
        tick_at = steady_clock::now() + kSaveEvery;
      }
      for (auto& [topic, reconciler] : reconcilers_) {
        if (!is_done() && reconciler.due_at() <= steady_clock::now()) {
          handed_ += reconciler.hand_over_next();
        }
      }
      const auto is_known = [&](Source source) { return !plan.has_mode(source, kUnknown); };
      if (std::ranges::any_of(held_back_, is_known)) break;
    }
    return {};
  }

  // Where nothing is handed over in order, there is no need to read the log's history.
  client::Subscriber subscribe(const ApplyPlan& plan) {
    for (const auto& [source, delivered] : plan.delivered()) {
      if (plan.has_mode(source, kOrdered) || plan.has_mode(source, kUnknown)) continue;
      bookmark_.advance(source.value, delivered.value);
    }
    for (auto& [topic, reconciler] : reconcilers_) reconciler.start_over();
    held_back_.clear();
    checked_.clear();
    short_since_.clear();
    connected_ = true;
    notices_.clear();
    const auto note_gap = [this](const client::Gap& gap) {
      notices_.push_back(
          {.source = gap.source, .seq = gap.last_seq, .gap = gap.last_seq + 1 - gap.first_seq});
    };
    return {
        options_.socket,
        {.from_start = true, .after = bookmark_.after(), .with_data = false, .on_gap = note_gap}};
  }

  // Waits for the first until the deadline, and then takes those that have already arrived. A gap
  // is a notice of its own, with no topic, and with the last seq that is missing.
  std::vector<Delivery> read_notices(client::Subscriber& subscriber, Time deadline) {
    const Time now = steady_clock::now();
    auto patience = std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline, now) - now);
    while (notices_.size() < kNoticesInBatch) {
      std::optional<Delivery> notice = subscriber.next(std::exchange(patience, 0ms));
      if (!notice) break;
      notice->gap = 0;
      notices_.push_back(std::move(*notice));
    }
    return std::exchange(notices_, {});
  }

  Time due_at() const {
    Time first = Time::max();
    for (const auto& [topic, reconciler] : reconcilers_)
      first = std::min(first, reconciler.due_at());
    return first;
  }

  bool matters(const Delivery& notice) const {
    return notice.gap > 0 || reconcilers_.contains(notice.message.topic);
  }

  Result<> take_all(const std::vector<Delivery>& notices, const ApplyPlan& plan) {
    std::set<std::pair<std::string, Source>> changed;
    for (const Delivery& notice : notices) {
      const Source source(notice.source);
      if (plan.mode(source, notice.message.topic) == kState) {
        changed.emplace(notice.message.topic, source);
      }
      if (plan.has_mode(source, kUnknown) && held_back_.insert(source).second) {
        warn(fmt::format("waiting until this node has caught up with source {}", source));
      }
      if (!is_done() && !held_back_.contains(source)) TRY(take(notice, plan));
    }
    for (const auto& [topic, source] : changed) reconcilers_.at(topic).refresh(plan, source);
    return {};
  }

  bool pass_over_if_dropped(const Delivery& notice, const ApplyPlan& plan) {
    const std::string& topic = notice.message.topic;
    if (!plan.is_dropped_state(Source(notice.source), topic, Seq(notice.seq))) return false;
    if (reported_dropped_.emplace(notice.source, topic).second) {
      warn(fmt::format("passing over what source {} sent on {} before it dropped that state",
                       notice.source, topic));
    }
    return true;
  }

  Result<> take(const Delivery& notice, const ApplyPlan& plan) {
    const Source source(notice.source);
    if (plan.has_mode(source, kOrdered)) TRY(check_last_handed(source));
    if (notice.gap > 0 && plan.has_mode(source, kOrdered)) {
      const std::string loss = fmt::format("this node lacks {} messages of source {} before seq {}",
                                           notice.gap, notice.source, notice.seq + 1);
      if (!options_.accept_gaps) return fail("{}; --accept-gaps goes on without them", loss);
      warn(loss);
    }
    if (plan.mode(source, notice.message.topic) == kOrdered &&
        !pass_over_if_dropped(notice, plan) && !pass_over_if_expired(notice)) {
      const std::optional<Delivery> message = fetch(source, Seq(notice.seq));
      if (!message) throw client::Error(fmt::format("{}:{} has left the log", source, notice.seq));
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

  // A stream begins anew if all its disks are emptied, and an old cursor would then pass over its
  // first messages. While the new stream is the shorter, that shows in its length.
  Result<> check_streams_reach_cursor(const ApplyPlan& plan) {
    const std::map<Source, Time> before = std::exchange(short_since_, {});
    for (const auto& [source, delivered] : plan.delivered()) {
      const auto place = bookmark_.after().find(source.value);
      if (place == bookmark_.after().end() || delivered.value >= place->second) continue;
      if (!plan.has_mode(source, kOrdered) || !plan.is_ready(source)) continue;
      const Time now = steady_clock::now();
      const Time since = short_since_[source] = before.contains(source) ? before.at(source) : now;
      if (now - since > kLongerThanAnyLag) return stream_differs(source);
    }
    return {};
  }

  // Once it is the longer, it shows in the last message that was handed over, if the log has that.
  Result<> check_last_handed(Source source) {
    const std::optional<Bookmark::Handed> handed = bookmark_.last_handed(source.value);
    if (!checked_.insert(source).second || !handed) return {};
    const std::optional<Delivery> now = fetch(source, Seq(handed->seq));
    return !now || fingerprint(*now) == handed->fingerprint ? Result<>() : stream_differs(source);
  }

  Result<> stream_differs(Source source) const {
    return fail(
        "source {}'s stream is not the one that {} was kept for, as when every log has been "
        "emptied. Remove that file to hand over this stream from its start",
        source, options_.cursor);
  }

  Result<> hand_over(const Delivery& delivery) {
    const StopsHeld stops_held;
    if (const Result<> done = run_handler(options_.command, delivery); !done) {
      TRY(bookmark_.save());
      return fail("{} on {}:{}, which the next start hands over again", done.error(),
                  delivery.source, delivery.seq);
    }
    ++handed_;
    bookmark_.note_handed(delivery.source, {delivery.seq, fingerprint(delivery)});
    return bookmark_.save();
  }

  const ApplyOptions& options_;
  Bookmark bookmark_;
  std::map<std::string, Reconciler> reconcilers_;  // by topic; idle unless a source keeps it
  // Sources whose notices this subscription drops, because their mode was unknown when one came.
  std::set<Source> held_back_;
  std::vector<Delivery> notices_;       // the batch that is being read
  std::set<Source> checked_;            // by check_last_handed(), for this subscription
  std::map<Source, Time> short_since_;  // `ready`, and yet below the cursor
  std::set<std::pair<uint32_t, std::string>> reported_dropped_;  // by source and topic
  uint64_t handed_ = 0;
  bool connected_ = true;
};

}  // namespace

Result<> apply(const ApplyOptions& options) {
  const NodeStatus node(options.socket);
  Result<Bookmark> bookmark = Bookmark::open(options.cursor, text(node.json, "cluster"),
                                             {options.topics.begin(), options.topics.end()});
  TRY(bookmark);
  if (options.from_now && bookmark->is_new()) {
    if (node.json.at("state") != "ready") {
      return fail("the node's log has not reached the present; use --from-now once it is ready");
    }
    // The log may know sources that the config has forgotten.
    const client::Subscriber from_now(options.socket, {.with_data = false});
    for (const auto& [source, seq] : from_now.resumption().after) bookmark->advance(source, seq);
  }
  TRY(bookmark->save());
  return Applier(options, std::move(*bookmark)).run();
}

}  // namespace toruscast::cli

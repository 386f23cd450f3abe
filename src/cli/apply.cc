#include <thread>

#include "base/time.h"
#include "cli/bookmark.h"
#include "cli/commands.h"
#include "cli/handler.h"
#include "cli/node_status.h"
#include "cli/output.h"
#include "cli/reconciler.h"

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

  Result<> take(const Delivery& notice, const ApplyPlan& plan) {
    const Source source(notice.source);
    if (notice.gap > 0 && plan.has_mode(source, kOrdered)) {
      const std::string loss = fmt::format("this node lacks {} messages of source {} before seq {}",
                                           notice.gap, notice.source, notice.seq + 1);
      if (!options_.accept_gaps) return fail("{}; --accept-gaps goes on without them", loss);
      warn(loss);
    }
    if (plan.mode(source, notice.message.topic) == kOrdered && !pass_over_if_expired(notice)) {
      return hand_over(with_data(notice));
    }
    bookmark_.advance(notice.source, notice.seq);
    return {};
  }

  Delivery with_data(const Delivery& notice) const {
    client::Subscriber subscriber(options_.socket, {.after = {{notice.source, notice.seq - 1}}});
    const Time give_up = steady_clock::now() + kFetchPatience;
    while (steady_clock::now() < give_up) {
      const auto found = subscriber.next(1s);
      if (!found || found->source != notice.source) continue;
      if (found->seq == notice.seq) return *found;
      break;
    }
    throw client::Error(fmt::format("{}:{} has left the log", notice.source, notice.seq));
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
  // Sources whose notices this subscription drops, because their mode was unknown when one came.
  std::set<Source> held_back_;
  std::vector<Delivery> notices_;  // the batch that is being read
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
    for (const Json& source : node.json.at("sources")) {
      bookmark->advance(source.at("source"), source.at("delivered"));
    }
  }
  TRY(bookmark->save());
  return Applier(options, std::move(*bookmark)).run();
}

}  // namespace toruscast::cli

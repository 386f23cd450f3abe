#include <thread>

#include "base/signals.h"
#include "base/time.h"
#include "cli/bookmark.h"
#include "cli/commands.h"
#include "cli/handler.h"
#include "cli/node_status.h"
#include "cli/output.h"

namespace toruscast::cli {
namespace {

using client::Delivery;
using std::chrono::steady_clock;

// Other topics' messages move the cursor too. Losing that much of it repeats nothing.
constexpr auto kSaveEvery = 1s;
constexpr auto kReconnectEvery = 250ms;
constexpr auto kFetchPatience = 30s;

// While one lives, a request to stop waits: a clean stop then repeats no message.
class StopsHeld {
 public:
  StopsHeld() {
    const sigset_t stops = stop_signal_set();
    ::sigprocmask(SIG_BLOCK, &stops, &before_);
  }
  ~StopsHeld() { ::sigprocmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_;
};

bool has_expired(const client::Message& message) {
  const uint64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  return message.expires_unix_ms != 0 && message.expires_unix_ms <= now_ms;
}

// It follows every topic, without the data. A cursor that moved only with its own topics would be
// overtaken by retention while they are quiet, and could not tell that from a loss.
class Applier {
 public:
  Applier(const ApplyOptions& options, Bookmark bookmark)
      : options_(options), bookmark_(std::move(bookmark)) {}

  Result<> run() {
    while (true) {
      try {
        return follow();
      } catch (const client::Error& error) {
        if (std::exchange(connected_, false)) warn(fmt::format("{}; trying again", error.what()));
      }
      TRY(bookmark_.save());
      std::this_thread::sleep_for(kReconnectEvery);
    }
  }

 private:
  Result<> follow() {
    client::Subscriber subscriber(
        options_.socket, {.from_start = true, .after = bookmark_.after(), .with_data = false});
    connected_ = true;
    for (Time save_at = steady_clock::now() + kSaveEvery; handed_ < options_.count;) {
      if (const auto notice = subscriber.next(kSaveEvery)) TRY(take(*notice));
      if (steady_clock::now() < save_at) continue;
      TRY(bookmark_.save());
      save_at = steady_clock::now() + kSaveEvery;
    }
    return {};
  }

  Result<> take(const Delivery& notice) {
    if (notice.gap > 0) {
      const std::string loss = fmt::format("this node lacks {} messages of source {} before seq {}",
                                           notice.gap, notice.source, notice.seq);
      if (!options_.accept_gaps) return fail("{}; --accept-gaps goes on without them", loss);
      warn(loss);
    }
    if (std::ranges::count(options_.topics, notice.message.topic) > 0) {
      if (!has_expired(notice.message)) return hand_over(with_data(notice));
      warn(fmt::format("{}:{} has expired, and is passed over", notice.source, notice.seq));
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

#include "daemon/daemon.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <csignal>

#include "broadcast/bulk_receiver.h"
#include "config/options.h"
#include "daemon/client_server.h"
#include "daemon/committer.h"
#include "daemon/core.h"
#include "daemon/core_wait.h"
#include "daemon/logging.h"
#include "daemon/process.h"
#include "daemon/reload.h"
#include "daemon/sealer.h"
#include "daemon/standby.h"
#include "daemon/supervisor.h"
#include "daemon/time_slice.h"
#include "daemon/worker.h"

namespace toruscast {
namespace {

using std::chrono::steady_clock;

// Retention by age needs a turn this often, even when nothing happens.
constexpr Duration kLongestSleep = 1s;
// Shorter than the longest sleep, so that an idle node checks each time it wakes.
constexpr Duration kCheckFilesEvery = kLongestSleep / 2;
// Few of the objects that a turn uses ever move.
constexpr Duration kListWorkingSetEvery = 2s;
// About as deep as the calls of a turn go.
constexpr size_t kUsualStackBytes = 4 * KiB;
// A stop waits this long for a reload.
constexpr auto kReloadPatience = 1s;

// All that the thread of one reload uses.
struct Reload {
  Reload(ConfigReloader its_reloader, EventLoop& loop)
      : reloader(std::move(its_reloader)), worker(loop) {}

  const ConfigReloader reloader;
  std::optional<ConfigReloader::Reloaded> result;
  Worker worker;
};

class Daemon {
 public:
  Daemon(const Config& config, Startup startup, const LinkLayerFactory& layer, Disk& disk,
         const ConfigReloader& reloader, int signals, size_t max_clients)
      : core_(config, std::move(startup), layer, disk, loop_),
        committer_(core_, loop_, standby_),
        sealer_(loop_),
        clients_(core_, loop_, max_clients),
        pacer_(core_.replica().pacer()),
        reloader_(reloader) {
    loop_.watch(signals, EPOLLIN, [this, signals](uint32_t) {
      while (const int number = take_signal(signals))
        (number == SIGHUP ? wants_reload_ : stopping_) = true;
    });
  }

  // A reload may block for ever, so one that is still under way is left to the end of the process.
  ~Daemon() {
    if (reload_ && !reload_->worker.ends_within(kReloadPatience)) std::ignore = reload_.release();
  }

  Result<> run() {
    TRY(core_.open());
    TRY(clients_.listen(core_.config().socket, core_.config().socket_mode));
    supervisor_.announce_start();
    Result<> outcome;
    standby_.run([&] {
      const Result<bool> finished = loop();
      if (!finished) outcome = tl::unexpected(finished.error());
      return finished.value_or(true);
    });
    TRY(outcome);
    TRY(stop());
    return core_.check_release();
  }

 private:
  // False if this thread has lost the loop to the other. That happens only in a commit, so the
  // other thread goes on where this one left off.
  Result<bool> loop() {
    while (true) {
      if (Result<bool> kept = committer_.proceed(); kept != true) return kept;
      if (stopping_ || core_.is_too_old()) return true;
      if (std::exchange(log_version_, core_.log_version()) != core_.log_version()) follow_commit();
      if (std::exchange(urgent_events_, 0) > 0) {
        interrupt(steady_clock::now());
      } else if (phase_ == Phase::kRead) {
        urgent_events_ = rest();
        if (urgent_events_ > 0) continue;
        loop_.poll(wake_);
        phase_ = Phase::kStep;
      } else if (phase_ == Phase::kStep) {
        wake_ = step(steady_clock::now());
        phase_ = Phase::kServe;
      } else {
        TRY(serve(steady_clock::now()));
        phase_ = Phase::kRead;
      }
    }
  }

  // Subscribers get the entries at once, even in a rest. The protocol waits for the next turn,
  // unless an answer is due or something else has broken the rest too.
  void follow_commit() {
    clients_.feed_after_large_commit();
    wake_ = Time::min();
    if (phase_ == Phase::kStep) return;
    if (urgent_events_ > 0) --urgent_events_;  // the commit's own end
    urgent_events_ += awaits_disk_;
    if (urgent_events_ == 0 && phase_ == Phase::kRead) begin_commit(steady_clock::now());
    phase_ = Phase::kServe;
  }

  // Until its next turn a busy node minds only what is urgent, and frames wait in the sockets.
  // Returns how many events have broken the rest.
  size_t rest() {
    Time now = steady_clock::now();
    if (now >= pacer_.next()) return 0;
    const bool may_be_broken = pacer_.allow_interruption();
    while (true) {
      const Time end = std::min(pacer_.next(), clients_.next_look(now));
      if (!may_be_broken) {
        loop_.sleep(end - now);
      } else if (const size_t events = loop_.poll_urgent(end - now); events > 0) {
        return events;
      }
      if (end == pacer_.next()) return 0;
      if (clients_.look_for_publishes(steady_clock::now())) wake_ = Time::min();
      if (now = steady_clock::now(); now >= pacer_.next()) return 0;
    }
  }

  // Between two turns, a proposal takes its next step. No other link is written.
  void interrupt(Time now) {
    advance(now, PortSet());
    wake_ = now;
  }

  // Returns when the next turn is due, if nothing happens before.
  Time step(Time now) {
    core_.replica().begin_turn(now, std::chrono::system_clock::now());
    core_.mesh().ring_for_certificates(pacer_.long_interval() >= BulkReceiver::kLongTurn);
    return advance(now, pacer_.ports_to_write());
  }

  // Steps the protocol, and writes these links and the urgent ones. Returns when to do so again.
  Time advance(Time now, PortSet to_write) {
    clients_.take_publishes(now);
    const Time sealer = sealer_.step(core_.node(), pacer_, now);
    const Time protocol = core_.step(now);
    const Urgency urgency = core_.node().take_urgency();
    const Time links = core_.mesh().step(now, to_write | urgency.to_write);
    core_.mesh().set_urgent(urgency.to_read);
    awaits_disk_ = urgency.disk;
    return std::min({sealer, protocol, links, begin_commit(now)});
  }

  // Returns when to try again.
  Time begin_commit(Time now) {
    const bool has_writes = core_.log().written() > core_.log().durable();
    if (has_writes && !awaits_disk_ && now < pacer_.next_commit()) return pacer_.next_commit();
    using enum Committer::Priority;
    const Committer::Priority unawaited = pacer_.wakes_for_commit() ? kUsual : kLow;
    if (committer_.begin(awaits_disk_ ? kUrgent : unawaited)) pacer_.note_commit();
    return Time::max();
  }

  // The end of a turn: all that no neighbour waits for.
  Result<> serve(Time now) {
    if (chore_worker_ && chore_worker_->done()) {
      TRY(finish_chore());
      wake_ = now;
    } else {
      begin_chore(now);
    }
    TRY(check_files(now));
    reload_config();
    const Time clients = clients_.serve(now);
    if (pacer_.wants_core_waits(now)) {
      pacer_.note_core_waits(take_core_waits(), now);
      ask_for_time_slice(time_slice_for(core_.settings(), pacer_.long_interval()));
    }
    if (now >= next_working_set_) list_working_set(now);
    news_.report(core_.replica(), now);
    const Time watchdog = supervisor_.step(core_.replica(), now);
    if (core_.replica().has_new_damage()) wake_ = now;  // so that its repair begins at once
    wake_ = std::min({wake_, clients, watchdog, committer_.retry_at(), now + kLongestSleep});
    return {};
  }

  // It is in the order in which a turn first needs the parts.
  void list_working_set(Time now) {
    next_working_set_ = now + kListWorkingSetEvery;
    WorkingSet& set = loop_.working_set();
    set.clear();
    set.add(*this);
    set.add(static_cast<const char*>(__builtin_frame_address(0)) - kUsualStackBytes,
            kUsualStackBytes);
    loop_.add_to(set);
    core_.mesh().add_to(set);
    core_.replica().add_to(set);
    clients_.add_to(set);
  }

  // The thread starts with the first chore.
  void begin_chore(Time now) {
    auto chore = core_.replica().begin_chore(now, steady_wall_time());
    if (!chore) return;
    if (!chore_worker_) chore_worker_.emplace(loop_);
    chore_ = std::move(chore);
    chore_worker_->start([this] { return chore_->run(); });
  }

  Result<> finish_chore() {
    if (!chore_worker_ || !chore_worker_->busy()) return {};
    const Result<> ran = chore_worker_->collect();
    if (!ran) TRY(core_.log().check_files());  // if that is the cause, it has the better advice
    if (!ran) return fail("stopping, because the log cannot be written: {}", ran.error());
    core_.replica().finish_chore(std::move(chore_), steady_clock::now());
    return {};
  }

  // The file and the users' names may be on a slow server, so a thread reads them.
  void reload_config() {
    if (reload_ && reload_->worker.done()) {
      report_reload(reload_->worker.collect());
      reload_.reset();
    }
    if (reload_ || !std::exchange(wants_reload_, false)) return;
    reload_ = std::make_unique<Reload>(reloader_, loop_);
    reload_->worker.start([&reload = *reload_] {
      return reload.reloader.reload().map([&](auto result) { reload.result = std::move(result); });
    });
  }

  void report_reload(const Result<>& read) {
    if (!read) return spdlog::warn("nothing was reloaded: {}", read.error());
    clients_.set_policy(std::move(reload_->result->policy));
    const std::string file = reloader_.file().string();
    if (reload_->result->needing_restart.empty()) {
      spdlog::info(
          "reloaded the grants from {}; its other settings are those in use, and key files are "
          "read when the manifest names a new key",
          file);
    } else {
      spdlog::warn("reloaded only the grants from {}; restart the node to apply: {}", file,
                   fmt::join(reload_->result->needing_restart, ", "));
    }
  }

  // A node with nothing to commit would otherwise go on vouching for a log that is gone.
  Result<> check_files(Time now) {
    if (now < next_check_of_files_) return {};
    next_check_of_files_ = now + kCheckFilesEvery;
    return core_.log().check_files();
  }

  Result<> commit_everything() {
    TRY(core_.log().check_files());  // a clean stop must not hide the loss
    TRY(finish_chore());
    return committer_.drain();
  }

  Result<> stop() {
    supervisor_.announce_stop();
    TRY(commit_everything());
    core_.log().seal();
    TRY(commit_everything());
    clients_.settle_publishes("the daemon was stopped");
    spdlog::info("stopped");
    return {};
  }

  EventLoop loop_;
  Core core_;
  Standby standby_;
  Committer committer_;
  std::unique_ptr<Commit> chore_;  // outlasts the worker that runs it
  std::optional<Worker> chore_worker_;
  Sealer sealer_;
  ClientServer clients_;
  Pacer& pacer_;
  const ConfigReloader& reloader_;
  std::unique_ptr<Reload> reload_;
  bool wants_reload_ = false;
  StateNews news_;
  Supervisor supervisor_;
  Time next_check_of_files_;
  Time next_working_set_;
  // A turn reads the links, steps the protocol and writes them, and then serves the clients. A
  // quick commit runs between the last two, so subscribers get its entries in the same turn.
  enum class Phase { kRead, kStep, kServe } phase_ = Phase::kRead;
  size_t urgent_events_ = 0;  // that call for a step before the next turn
  uint64_t log_version_ = 0;
  Time wake_;
  bool awaits_disk_ = false;  // a controller waits for this node's commit
  bool stopping_ = false;
};

}  // namespace

Result<> run_daemon(Config config, const std::filesystem::path& config_file,
                    const LinkLayerFactory& layer, const DiskLayerFactory& disk_layer) {
  tame_allocator();
  ask_for_prompt_wake_ups();
  start_logging();
  const Result<Fd> signals = take_over_signals();
  TRY(signals);
  const Result<size_t> max_clients = descriptors_for_clients();
  TRY(max_clients);
  // The lock comes first, so that a second daemon touches nothing of the first one's.
  auto disk = lock_data_dir(config.data_dir);
  TRY(disk);
  if (disk_layer) *disk = disk_layer(std::move(*disk));
  OwnedFile pid_file;
  if (!config.pid_file.empty()) TRY(write_pid_file(config.pid_file, pid_file));
  Result<Startup> startup = Startup::load(config, **disk);
  TRY(startup);
  const ConfigReloader reloader(config_file, config);
  return Daemon(config, std::move(*startup), layer, **disk, reloader, signals->get(), *max_clients)
      .run();
}

}  // namespace toruscast

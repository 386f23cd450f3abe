#include "daemon/daemon.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "daemon/client_server.h"
#include "daemon/core.h"
#include "daemon/logging.h"
#include "daemon/pacer.h"
#include "daemon/process.h"
#include "daemon/sealer.h"
#include "daemon/supervisor.h"
#include "daemon/worker.h"

namespace toruscast {
namespace {

using std::chrono::steady_clock;
using std::chrono::system_clock;

// Retention by age needs a turn this often, even when nothing happens.
constexpr Duration kLongestSleep = 1s;
// Shorter than the longest sleep, so that an idle node checks each time it wakes.
constexpr Duration kCheckFilesEvery = kLongestSleep / 2;

class Daemon {
 public:
  Daemon(const Config& config, const LinkLayerFactory& layer, Disk& disk, int stop_signals)
      : core_(config, layer, disk, loop_),
        disk_worker_(loop_),
        sealer_(loop_),
        clients_(core_, loop_),
        pacer_(config.pace) {
    loop_.watch(stop_signals, EPOLLIN, [this](uint32_t) { stopping_ = true; });
  }

  Result<> run() {
    TRY(core_.open());
    TRY(clients_.listen(core_.config().socket, core_.config().socket_mode));
    supervisor_.announce_start();
    for (Time wake = steady_clock::now(); !stopping_;) {
      TRY(rest());
      loop_.poll(std::exchange(disk_has_news_, false) ? Time::min() : wake);
      if (disk_worker_.done()) TRY(finish_commit());
      if (chore_worker_ && chore_worker_->done()) TRY(finish_chore());
      TRY(check_files(steady_clock::now()));
      if (core_.log().needs_reopening()) TRY(reopen());
      wake = turn(steady_clock::now());
    }
    return stop();
  }

 private:
  // Until its next turn a busy node minds only its disk, and frames wait in the sockets. The end of
  // a commit is the best moment for a turn, since what the turn decides can go to the disk at once.
  Result<> rest() {
    while (disk_worker_.wait(pacer_.next(), sealer_.worker()) &&
           steady_clock::now() < pacer_.earliest()) {
      TRY(finish_commit());
      begin_commit();
      disk_has_news_ = true;
    }
    return {};
  }

  // Returns when the next turn is due, if nothing happens before.
  Time turn(Time now) {
    // A sealed stretch cuts the rest short. Such turns are extra, or their debt would pile up.
    if (!sealer_.done() || now >= pacer_.earliest()) pacer_.spend(now, process_cpu_time());
    clients_.take_requests(now);
    sealer_.step(core_.node(), now);
    const Time protocol = core_.step(now);
    begin_commit();  // before the links, so that the disk works while they are written
    begin_chore();
    const Time links = core_.mesh().step(now);
    const Time clients = clients_.serve(now);
    news_.report(core_.node(), now);
    const Time watchdog = supervisor_.step(core_.node(), now);
    return std::min({protocol, links, clients, watchdog, now + kLongestSleep});
  }

  // One at a time: what arrives meanwhile makes up the next.
  void begin_commit() {
    if (disk_worker_.busy()) return;
    if (auto commit = core_.log().begin_commit(system_clock::now())) {
      core_.trace({.event = TraceEvent::kCommitBegun});
      disk_worker_.start(std::move(commit));
    }
  }

  // A failed sync is never retried: the kernel may have dropped the pages, and would report
  // success.
  Result<> finish_commit() {
    if (!disk_worker_.busy()) return {};
    auto commit = disk_worker_.collect();
    if (!commit) return fail("stopping, because the log cannot be written: {}", commit.error());
    core_.finish_commit(std::move(*commit));
    return {};
  }

  // A node that has never filled half a segment, and keeps no state, does without the thread.
  void begin_chore() {
    auto chore = core_.begin_chore(system_clock::now());
    if (!chore) return;
    if (!chore_worker_) chore_worker_.emplace(loop_);
    chore_worker_->start(std::move(chore));
  }

  Result<> finish_chore() {
    if (!chore_worker_ || !chore_worker_->busy()) return {};
    auto chore = chore_worker_->collect();
    if (!chore) TRY(core_.log().check_files());  // if that is the cause, it has the better advice
    if (!chore) return fail("stopping, because the log cannot be written: {}", chore.error());
    core_.finish_chore(std::move(*chore));
    return {};
  }

  // A node with nothing to commit would otherwise go on vouching for a log that is gone.
  Result<> check_files(Time now) {
    if (now < next_check_of_files_) return {};
    next_check_of_files_ = now + kCheckFilesEvery;
    return core_.log().check_files();
  }

  Result<> commit_everything() {
    TRY(core_.log().check_files());  // neither a repair nor a clean stop may hide the loss
    TRY(finish_chore());
    do {
      TRY(finish_commit());
      begin_commit();
    } while (disk_worker_.busy());
    return {};
  }

  // Repair is recovery's job, so this is a restart that the subscribers do not notice.
  Result<> reopen() {
    spdlog::warn("a read met damage in the log; opening it again to repair it");
    TRY(commit_everything());
    sealer_.abandon();
    clients_.settle_publishes("the node restarted to repair its log");
    return core_.open();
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
  Worker disk_worker_;
  std::optional<Worker> chore_worker_;
  Sealer sealer_;
  ClientServer clients_;
  Pacer pacer_;
  StateNews news_;
  Supervisor supervisor_;
  Time next_check_of_files_;
  bool disk_has_news_ = false;  // since the last turn
  bool stopping_ = false;
};

}  // namespace

Result<> run_daemon(const Config& config, const LinkLayerFactory& layer) {
  tame_allocator();
  start_logging();
  const Result<Fd> stop_signals = take_over_signals();
  TRY(stop_signals);
  // The lock comes first, so that a second daemon touches nothing of the first one's.
  const auto disk = lock_data_dir(config.data_dir);
  TRY(disk);
  OwnedFile pid_file;
  if (!config.pid_file.empty()) TRY(write_pid_file(config.pid_file, pid_file));
  return Daemon(config, layer, **disk, stop_signals->get()).run();
}

}  // namespace toruscast

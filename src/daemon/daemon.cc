#include "daemon/daemon.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "broadcast/context.h"
#include "daemon/client_server.h"
#include "daemon/core.h"
#include "daemon/logging.h"
#include "daemon/pacer.h"
#include "daemon/process.h"
#include "daemon/sealer.h"
#include "daemon/standby.h"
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
        pacer_(config.shape, config.node, config.pace) {
    loop_.watch(stop_signals, EPOLLIN, [this](uint32_t) { stopping_ = true; });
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
    return stop();
  }

 private:
  // False if this thread has lost the loop to the other.
  Result<bool> loop() {
    while (!stopping_) {
      if (holds_commit_) {
        holds_commit_ = false;
        wake_ = Time::min();
        if (!standby_.attempt([this] { disk_worker_.run_held(); })) return false;
        TRY(finish_commit());
        if (awaits_disk_) interlude(steady_clock::now());
      } else if (is_interrupted()) {
        if (disk_worker_.done()) TRY(finish_commit());
        interlude(wake_ = steady_clock::now());
      } else {
        loop_.poll(wake_);
        if (disk_worker_.done()) TRY(finish_commit());
        if (chore_worker_ && chore_worker_->done()) TRY(finish_chore());
        TRY(check_files(steady_clock::now()));
        if (core_.log().needs_reopening()) TRY(reopen());
        wake_ = turn(steady_clock::now());
      }
    }
    if (std::exchange(holds_commit_, false)) disk_worker_.run_held();
    return true;
  }

  // Until its next turn a busy node minds only what is urgent, and frames wait in the sockets.
  bool is_interrupted() {
    if (pacer_.trains() && pacer_.is_resting(steady_clock::now())) {
      core_.mesh().set_urgent(PortSet().set());
      loop_.poll_urgent(std::min(pacer_.next(), pacer_.next_departure()));
      const Time now = steady_clock::now();
      PortSet arrived;
      for (Port port; port.value < core_.config().shape.links(); ++port) {
        const uint64_t copies = core_.mesh().status(port).bytes_received;
        arrived[port.value] = std::exchange(seen_[port.value], copies) != copies;
      }
      core_.node().relay(now);
      core_.mesh().step(now, pacer_.depart(arrived, now));
      return true;
    }
    if (pacer_.may_interrupt()) return loop_.poll_urgent(pacer_.next());
    std::this_thread::sleep_until(pacer_.next());
    return false;
  }

  void interlude(Time now) {
    clients_.take_requests(now);
    sealer_.step(core_.node(), now);
    core_.step(now);
    hurry(now, {}, /*is_turn=*/false);
  }

  // Returns when the links need a step.
  Time hurry(Time now, PortSet to_write, bool is_turn) {
    const Urgency urgency = core_.node().take_urgency();
    if (is_turn || urgency.disk || left_waiting_)
      begin_commit(disk_worker_.typical_time() <
                   kXInline);  // before the links, so that the disk works while they are written
    left_waiting_ = is_turn ? disk_worker_.busy() && core_.log().written() != begun_
                            : left_waiting_ && core_.log().written() != begun_;
    awaits_disk_ = urgency.disk;
    disk_worker_.set_urgent(urgency.disk || left_waiting_ || kXDisk);
    const Time wake = core_.mesh().step(now, to_write | urgency.to_write);
    core_.mesh().set_urgent(urgency.to_read);
    return wake;
  }

  // Returns when the next turn is due, if nothing happens before.
  Time turn(Time now) {
    PortSet to_write = pacer_.spend(now);
    if (kXEarly && pacer_.is_resting(now)) {
      core_.node().relay(now);
      core_.mesh().step(now, std::exchange(to_write, {}));
    }
    clients_.take_requests(now);
    sealer_.step(core_.node(), now);
    const Time protocol = core_.step(now);
    const Time links = hurry(now, to_write, /*is_turn=*/true);
    begin_chore();
    const Time clients = clients_.serve(now);
    news_.report(core_.node(), now);
    const Time watchdog = supervisor_.step(core_.node(), now);
    return std::min({protocol, links, clients, watchdog, now + kLongestSleep});
  }

  // One at a time: what arrives meanwhile makes up the next.
  void begin_commit(bool here = false) {
    if (disk_worker_.busy()) return;
    if (auto commit = core_.log().begin_commit(system_clock::now())) {
      core_.trace({.event = TraceEvent::kCommitBegun});
      begun_ = core_.log().written();
      holds_commit_ = here;
      here ? disk_worker_.hold(std::move(commit)) : disk_worker_.start(std::move(commit));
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
  Standby standby_;
  Time wake_;
  bool holds_commit_ = false;
  bool awaits_disk_ = false;
  const Duration kXInline = 1us * X("X_INLINE", 300);
  Lsn begun_;
  bool left_waiting_ = false;
  std::array<uint64_t, kMaxLinks> seen_{};
  const int kXEarly = X("X_EARLY", 1);
  const int kXDisk = X("X_DISK", 0);
  bool stopping_ = false;
};

}  // namespace

Result<> run_daemon(const Config& config, const LinkLayerFactory& layer) {
  tame_allocator();
  if (const int slice = X("X_SLICE", 0)) {
    struct {
      uint32_t size, policy;
      uint64_t flags;
      int32_t nice;
      uint32_t priority;
      uint64_t runtime, deadline, period;
    } attr{48, 0, 0, 0, 0, uint64_t(slice) * 1000};
    INVARIANT(::syscall(SYS_sched_setattr, 0, &attr, 0) == 0);
  }
  ::prctl(PR_SET_TIMERSLACK, 5000);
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

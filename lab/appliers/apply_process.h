// One process of the real `toruscast apply`, in simulated time.
#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "apply/apply.h"
#include "apply/process_runner.h"
#include "client/env.h"
#include "lab/appliers/apply_observer.h"
#include "lab/appliers/cursor_folder.h"
#include "lab/appliers/sim_daemon.h"

namespace toruscast::lab {

// `apply` blocks, so it has a thread of its own. That thread and the simulator's take turns and
// never run together, and no time passes during a turn of `apply`. It can be killed wherever it
// waits, which includes the moments just before and after it starts a program.
class ApplyProcess final : private client::Env,
                           private cli::ProcessRunner,
                           public std::enable_shared_from_this<ApplyProcess> {
 public:
  struct Host {
    NodeId node;
    Clock& clock;
    SimDaemon& daemon;
    CursorFolder& folder;
    ApplyObserver& audit;
    bool programs_may_fail = true;
  };

  ApplyProcess(Host& host, uint64_t seed) : host_(host), random_(seed) {}
  ~ApplyProcess() override;

  // Call it once.
  void begin(cli::ApplyOptions options);
  // Set once it has exited or has been killed.
  const std::optional<Result<>>& outcome() const { return outcome_; }

  // As SIGKILL, SIGTERM, and SIGSTOP or SIGCONT.
  void kill();
  void ask_to_stop();
  void set_paused(bool is_paused);
  // Wakes it if a descriptor that it waits for has become ready.
  void look_at_descriptors();

 private:
  class Stops;
  struct Program {
    client::Delivery delivery;
    Fd guard;
  };

  // These run on the thread of `apply`.
  Time now() override { return host_.clock.now() + time_since_death_; }
  Time boot_time() override { return now(); }
  WallTime wall_time() override { return host_.clock.wall() + time_since_death_; }
  uint32_t random() override { return static_cast<uint32_t>(random_.next()); }
  int connect(const std::string& path, Fd& connected) override;
  int poll(std::span<pollfd> events, std::chrono::milliseconds timeout) override;
  void sleep(Duration length) override { wait({}, length); }
  void write_error(const std::string& text) override;
  Result<cli::Handler> start(const std::vector<std::string>& command,
                             const client::Delivery& delivery, int lock, bool is_on_trial) override;
  std::unique_ptr<cli::StopRequests> catch_stop_requests() override;
  void run(const cli::ApplyOptions& options);
  void wait(std::span<pollfd> events, Duration timeout);

  // These run on the simulator's.
  void resume();
  void finish(std::list<Program>::iterator program);

  Duration scheduling_delay();
  void resume_at(Time when);
  void pass_turn(bool to_apply);

  Host& host_;
  Random random_;
  std::optional<Result<>> outcome_;
  std::list<Program> programs_;
  Stops* stops_ = nullptr;     // while it catches the requests
  std::span<pollfd> awaited_;  // until one of them is ready
  uint64_t wake_ups_ = 0;      // Only the one that was scheduled last counts.
  bool is_paused_ = false;
  bool is_overdue_ = false;  // It would have had a turn, but for the pause.
  bool is_killed_ = false;
  Duration time_since_death_{};

  std::mutex mutex_;
  std::condition_variable turn_changed_;
  bool is_applys_turn_ = false;
  std::thread thread_;
};

}  // namespace toruscast::lab

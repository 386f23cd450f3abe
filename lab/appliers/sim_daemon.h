// A simulated node's socket. It answers the requests of `apply` with the daemon's own classes. The
// connections are real pairs of sockets, which pass their bytes at once and so replay exactly.
#pragma once

#include <list>

#include "base/fd.h"
#include "daemon/log_feed.h"
#include "lab/sim/machine.h"
#include "net/event_loop.h"

namespace toruscast::lab {

class SimDaemon final : private LocalClients {
 public:
  // It stands for the daemon's CursorRegistry, which a node has only since its first boot.
  using Registry = std::optional<std::set<Digest>>;

  // The machine is running. `cursor` is a path that differs from run to run, so the node is told
  // another in its place.
  SimDaemon(Machine& machine, Clock& clock, std::string cursor);
  SimDaemon(const SimDaemon&) = delete;
  ~SimDaemon() override;

  // Returns 0, or else the errno.
  int connect(Fd& connected);
  // A client may have written or read.
  void note_client_work();
  // The clients have died. What they have written can still be read.
  void hang_up();

  // The node keeps only a few results, also after a restart.
  void keep_few_results(size_t bytes);

  Registry registry{std::in_place};
  // A connection may have become readable.
  std::function<void()> on_output;
  std::function<void(const request::ReportResult&)> on_report;

 private:
  class Session;

  void note_started(Replica& replica) override;
  void note_stopping() override;
  void note_commit() override { feed_->note_commit(); }
  void note_adopted() override { feed_->note_adopted(); }
  Time serve(Time now) override;

  Machine& machine_;
  Clock& clock_;
  const std::string cursor_;
  EventLoop loop_;              // The sockets need one, but it is never polled.
  Replica* replica_ = nullptr;  // while the node runs
  std::optional<LogFeed> feed_;
  std::list<Session> sessions_;
  size_t most_result_bytes_ = results::ResultStore::kMaxResultBytes;
  bool may_have_input_ = false;
};

}  // namespace toruscast::lab

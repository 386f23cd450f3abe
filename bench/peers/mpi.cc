// Starts a rank for each node under Open MPI. mpi_rank.cc is what they run.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "bench/peers/mpi_board.h"
#include "bench/peers/peer.h"
#include "lab/host/process.h"
#include "lab/load/payloads.h"

namespace toruscast::lab {
namespace {

Fd board_file(const Scenario& scenario) {
  Fd file(::memfd_create("board", MFD_CLOEXEC));
  const size_t bytes = Board::bytes_for(scenario.shape.nodes(), scenario.messages.size());
  INVARIANT(file && ::ftruncate(file.get(), bytes) == 0);
  return file;
}

// True once none is left.
bool reap_orphans() {
  pid_t ended = 0;
  while ((ended = ::waitpid(-1, nullptr, WNOHANG)) > 0) continue;
  return ended < 0;
}

class MpiJob final : public Peer {
 public:
  MpiJob(const Scenario& scenario, const Folder& folder)
      : folder_(folder), file_(board_file(scenario)), board_(file_) {
    board_.head().ranks = scenario.shape.nodes();
    board_.head().messages = scenario.messages.size();
    if (scenario.may_trim_logs) board_.head().ring_bytes = scenario.log.retain_bytes;
    Payloads().fill(0, board_.head().pool);
    std::ranges::transform(scenario.messages, board_.turns().begin(), [](const Planned& message) {
      return Board::Turn{message.due, message.source.value, message.bytes};
    });
  }
  ~MpiJob() override { end_job(); }

  Result<> start() override {
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // mpirun does not wait for the ranks that it kills
    // Once every rank has mapped them, the files of shared memory can go. Then no kill leaves any.
    char shared[] = "/dev/shm/toruscast-peer-XXXXXX";
    if (!::mkdtemp(shared)) return fail("cannot make a folder in /dev/shm");
    ::setenv("OMPI_MCA_btl_vader_backing_directory", shared, true);
    ::setenv("OMPI_MCA_odls_base_sigkill_timeout", "0", true);
    const Result<> launched = launch();
    TRY(remove_tree(shared));
    return launched;
  }

  void play(const RunClock& clock) override { board_.head().zero = clock.steady(0us); }
  pid_t pid(NodeId node) const override { return board_.ranks()[node.value].pid; }
  size_t held(NodeId node) const override { return board_.ranks()[node.value].held; }

  Result<> stop() override {
    board_.head().stop = true;
    for (const Board::Rank& rank : board_.ranks()) ::kill(rank.pid, SIGCONT);
    const Result<> checked =
        await_ranks([](const Board::Rank& rank) { return rank.checked.load(); });
    end_job();
    return checked;
  }

  Arrivals arrivals(NodeId node) const override {
    Arrivals arrivals(board_.head().messages);
    for (size_t i = 0; i < held(node); ++i) arrivals.note(i, board_.stored_at(node.value)[i]);
    return arrivals;
  }
  Result<FloorLog::Found> read_back(NodeId node) const override {
    FloorLog::Found found = board_.ranks()[node.value].found;
    // What a ring has overwritten cannot be read back.
    if (board_.head().ring_bytes != 0) found.exact = held(node) - found.wrong;
    return found;
  }

 private:
  Path output() const { return folder_.root() / "nodes" / "mpirun.log"; }

  // With more ranks than processors, Open MPI by itself yields as it polls. Ranks are not bound to
  // a core, because each has a second thread that writes.
  Result<> launch() {
    const Result<pid_t> mpirun = spawn(
        {MPIEXEC, "--allow-run-as-root", "--oversubscribe", "--use-hwthread-cpus", "--bind-to",
         "none", "-np", std::to_string(board_.head().ranks), this_program().string() + "-rank",
         std::to_string(::getpid()), std::to_string(file_.get()), folder_.root()},
        output(), Lifetime::kTied);
    TRY(mpirun);
    mpirun_ = *mpirun;
    return await_ranks([](const Board::Rank& rank) { return rank.pid != 0; });
  }

  Result<> await_ranks(auto condition) const {
    const auto all = [&] { return std::ranges::all_of(board_.ranks(), condition); };
    poll_until([&] { return all() || !is_alive(mpirun_); }, 5min);
    if (all()) return {};
    return fail("the MPI job failed: {}", read_file(output()).value_or(""));
  }

  // Ranks may be stuck in a broadcast, so the job is cancelled. On SIGTERM, mpirun tidies up.
  void end_job() {
    if (mpirun_ == 0) return;
    ::kill(mpirun_, SIGTERM);
    poll_until([&] { return !is_alive(mpirun_); }, 10s);
    kill_child(std::exchange(mpirun_, 0));
    poll_until(reap_orphans, 10s);
  }

  const Folder& folder_;
  const Fd file_;
  const Board board_;
  pid_t mpirun_ = 0;
};

}  // namespace

Result<Report> run_mpi(const Scenario& scenario, const Folder& folder, const RunOptions& options) {
  MpiJob job(scenario, folder);
  return run_peer(job, scenario, folder, options);
}

}  // namespace toruscast::lab

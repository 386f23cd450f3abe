// One node: an MPI_Bcast for each message, rooted at its controller. A second thread commits all
// that has arrived as the floor does, so that no broadcast waits for a disk.
#include <mpi.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <deque>
#include <thread>

#include "bench/peers/mpi_board.h"
#include "lab/cluster/folder.h"

namespace toruscast::lab {
namespace {

// Past this, the broadcasts do wait for the disk.
constexpr size_t kMaxUnwrittenMessages = 4096;

std::vector<Planned> messages_on(const Board& board) {
  std::vector<Planned> messages;
  for (const Board::Turn& turn : board.turns()) {
    messages.push_back({.due = turn.due, .source = Source(turn.root), .bytes = turn.bytes});
  }
  return messages;
}

class Broadcaster {
 public:
  Broadcaster(const Board& board, uint32_t rank) : board_(board), rank_(rank) {}

  Result<> run(const Path& file) {
    TRY(log_.create(file, board_.head().ring_bytes));
    MPI_Barrier(MPI_COMM_WORLD);
    report_.pid = ::getpid();
    while (board_.head().zero.load() == Time()) std::this_thread::sleep_for(10ms);
    std::thread([this] {
      if (const Result<> written = write_all(); !written) die(written.error());
    }).detach();
    broadcast_all();
    for (;;) ::pause();  // until the job is cancelled
  }

  [[noreturn]] static void die(const std::string& why) {
    fmt::print(stderr, "{}\n", why);
    ::_exit(1);
  }

 private:
  // Only the root looks at when a message is due. The others wait inside MPI, as they would have
  // to.
  void broadcast_all() {
    ::prctl(PR_SET_TIMERSLACK, 1);
    for (size_t i = 0; i < messages_.size(); ++i) {
      const Planned& message = messages_[i];
      Bytes data(message.bytes);
      if (message.source.value == rank_) {
        copy_bytes(log_.payload(i), data.data());
        std::this_thread::sleep_until(board_.head().zero.load() + message.due);
      }
      MPI_Bcast(data.data(), data.size(), MPI_BYTE, message.source.value, MPI_COMM_WORLD);
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return unwritten_.size() < kMaxUnwrittenMessages; });
      unwritten_.push_back(std::move(data));
      lock.unlock();
      changed_.notify_one();
    }
  }

  Result<> write_all() {
    while (!board_.head().stop) {
      size_t next = report_.held;
      {
        std::unique_lock lock(mutex_);
        if (!changed_.wait_for(lock, 100ms, [&] { return !unwritten_.empty(); })) continue;
        for (; !unwritten_.empty() && log_.add(next, unwritten_.front()); ++next) {
          unwritten_.pop_front();
        }
      }
      changed_.notify_one();
      TRY(log_.commit());
      const Duration now = std::chrono::steady_clock::now() - board_.head().zero.load();
      std::ranges::fill(board_.stored_at(rank_).first(next).subspan(report_.held),
                        std::chrono::floor<RunTime>(now));
      report_.held = next;
    }
    const Result<FloorLog::Found> found = log_.read_back();
    TRY(found);
    report_.found = *found;
    report_.checked = true;
    return {};
  }

  const Board& board_;
  const uint32_t rank_;
  Board::Rank& report_ = board_.ranks()[rank_];
  const std::vector<Planned> messages_ = messages_on(board_);
  FloorLog log_{messages_, board_.head().pool};
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Bytes> unwritten_;
};

// A rank is mpirun's child, so the kernel does not tie it to the launcher.
void end_with(pid_t launcher) {
  std::thread([launcher] {
    pollfd ended{static_cast<int>(::syscall(SYS_pidfd_open, launcher, 0)), POLLIN};
    while (ended.fd >= 0 && ::poll(&ended, 1, -1) != 1) continue;
    ::_exit(1);
  }).detach();
}

}  // namespace
}  // namespace toruscast::lab

// The arguments are the launcher's pid, its descriptor of the board, and the run's folder.
int main(int argc, char** argv) {
  using namespace toruscast;
  using namespace toruscast::lab;
  if (argc != 4) Broadcaster::die("this program is started by `toruscast-peer mpi`");
  end_with(std::atoi(argv[1]));
  const Board board(Fd(::open(fmt::format("/proc/{}/fd/{}", argv[1], argv[2]).c_str(), O_RDWR)));

  int threading = 0;
  int rank = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_FUNNELED, &threading);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  Broadcaster broadcaster(board, rank);
  Broadcaster::die(broadcaster.run(Folder(argv[3]).data(NodeId(rank)) / "floor.log").error());
}

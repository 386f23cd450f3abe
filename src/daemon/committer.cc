#include "daemon/committer.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "daemon/process.h"

namespace toruscast {
namespace {

using std::chrono::steady_clock;

// The loop waits for commits that usually take less than this, since the wake-ups of doing anything
// else would cost about as much.
constexpr Duration kQuickCommit = 150us;
// One commit counts for no more than this, so that a hiccup does not make a disk slow.
constexpr Duration kLongestCounted = 1ms;
constexpr int kSmoothing = 8;

}  // namespace

Committer::Committer(Core& core, EventLoop& loop, Standby& standby)
    : core_(core),
      loop_(loop),
      standby_(standby),
      returned_(::eventfd(0, EFD_CLOEXEC)),
      write_(loop) {
  INVARIANT(returned_);
  loop_.watch(returned_.get(), EPOLLIN, [this](uint32_t) {
    eventfd_t count = 0;
    if (::eventfd_read(returned_.get(), &count) != 0) return;
    const std::lock_guard lock(hand_back_);
    state_ = State::kReturned;
  });
}

Committer::~Committer() { loop_.forget(returned_.get()); }

bool Committer::is_disk_quick() const { return typical_ < kQuickCommit; }

bool Committer::begin(Priority priority) {
  const bool begins =
      state_ == State::kIdle && (commit_ = core_.log().begin_commit(steady_wall_time()));
  if (begins) {
    core_.trace({.event = TraceEvent::kCommitBegun});
    covered_ = core_.log().written();
    overwrite_ = !is_disk_quick() && write_.is_available() ? commit_->as_overwrite() : nullptr;
    began_ = steady_clock::now();
    state_ = State::kBegun;
  }
  const bool has_more = core_.log().written() != covered_;
  loop_.set_urgent(returned_.get(), priority >= (has_more ? Priority::kUsual : Priority::kUrgent));
  write_.set_urgent(priority >= Priority::kUsual);
  return begins;
}

Result<bool> Committer::proceed() {
  while (true) {
    if (state_ == State::kReturned) TRY(finish_call());
    if (state_ == State::kWithoutRoom && steady_clock::now() >= retry_at_) state_ = State::kBegun;
    if (state_ != State::kBegun && (state_ != State::kInKernel || !write_.done())) return true;
    state_ = State::kInCall;
    const bool will_block = !overwrite_ && !is_disk_quick();
    if (!standby_.attempt([this] { call(); }, will_block)) {
      const std::lock_guard lock(hand_back_);
      ::eventfd_write(returned_.get(), 1);
      return false;
    }
    state_ = State::kReturned;
  }
}

Result<> Committer::drain() {
  if (state_ == State::kInCall || state_ == State::kReturned) TRY(finish_call());
  for (begin(Priority::kUsual); state_ != State::kIdle; begin(Priority::kUsual)) {
    call();
    TRY(finish_call());
    if (state_ == State::kWithoutRoom) break;  // Nobody has been promised what is left.
  }
  return {};
}

// An asynchronous write that was cut short is made again in the ordinary way, which finishes it or
// finds the reason. One that failed is not.
void Committer::call() {
  if (std::exchange(is_in_kernel_, false)) {
    const Result<bool> whole = write_.collect();
    outcome_ = !whole   ? with_advice(tl::unexpected(whole.error()))
               : *whole ? overwrite_->confirm()
                        : commit_->run();
  } else {
    is_in_kernel_ = overwrite_ && write_.start(overwrite_->encode());
    outcome_ = is_in_kernel_ ? Result<>() : commit_->run();
  }
  ended_ = steady_clock::now();
}

// A failed sync is never retried: the kernel may have dropped the pages, and would report success.
Result<> Committer::finish_call() {
  if (is_lack_of_room(outcome_)) {
    state_ = State::kWithoutRoom;
    overwrite_ = nullptr;
    retry_at_ = core_.replica().note_full_disk(ended_);
    return {};
  }
  if (!outcome_) return fail("stopping, because the log cannot be written: {}", outcome_.error());
  state_ = is_in_kernel_ ? State::kInKernel : State::kIdle;
  if (is_in_kernel_) return {};
  typical_ += (std::min(ended_ - began_, kLongestCounted) - typical_) / kSmoothing;
  core_.finish_commit(std::move(commit_));
  return {};
}

}  // namespace toruscast

#include "replica/settle_window.h"

namespace toruscast {
namespace {

constexpr uint64_t kSamplesInWindow = 16;
// So much may be on its way to the neighbours and to the disk when the window closes. A log that
// has less slack than that cannot be protected, and its controller is not slowed in vain.
constexpr uint64_t kMinWindowBytes = 2 * kMaxUnsettledBytes;
// If half of the window lasts this long, the sentinels' usual statements come soon enough.
constexpr Duration kAmpleHalfWindow = 2 * kHeartbeatInterval;

}  // namespace

// The other half of the history is slack for what all controllers have under way.
Time SettleWindow::step(Time now) {
  const uint64_t window = log_.least_history_bytes() / 2;
  if (window < kMinWindowBytes) {
    return std::exchange(holds_back_, false) ? now : Time::max();
  }
  const uint64_t written = log_.committed_bytes();
  if (samples_.empty()) samples_.push_back({written, {}, now});
  samples_.back().last = log_.delivered(source_);
  if (written >= samples_.back().written_bytes + window / kSamplesInWindow) {
    samples_.push_back({written, samples_.back().last, now});
    for (const Sample& sample : samples_) {
      if (written < sample.written_bytes + window / 2) break;
      due_ = sample.last;
      fills_quickly_ = now - sample.at < kAmpleHalfWindow;
    }
    for (; written >= samples_.front().written_bytes + window; samples_.pop_front())
      overdue_ = samples_.front().last;
  }

  const Seq before = std::exchange(settled_, quorum_.settled_seq(source_));
  if (settled_ > before || settled_ >= log_.delivered(source_)) moved_at_ = now;
  // Sentinels that come back far behind must not stop the stream until they have caught up.
  const bool is_full = overdue_ > settled_;
  has_let_go_ = is_full && (has_let_go_ || now >= moved_at_ + kFreshFor);
  // It waits only behind a message that the sentinels will state in good time.
  // planted: a-controller-outruns-the-quorum
  const bool held_back = std::exchange(holds_back_, is_full && !has_let_go_ && awaited_ > settled_);
  if (holds_back_) return moved_at_ + kFreshFor;
  return held_back ? now : Time::max();
}

// Left to themselves the sentinels speak once a second, which may be more than a window. But each
// statement costs every node a signature check, and a cluster that lags can least afford those.
void SettleWindow::note_admitted(Seq seq, size_t bytes, size_t stored_bytes, bool opens_entry) {
  next_.note_admitted(seq, bytes, stored_bytes, opens_entry);
  if (due_ <= settled_ || awaited_ > settled_) return;
  awaited_ = seq;
  if (fills_quickly_) node_.mark_awaited();
}

}  // namespace toruscast

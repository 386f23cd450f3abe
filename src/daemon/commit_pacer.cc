#include "daemon/commit_pacer.h"

#include <algorithm>

namespace toruscast {
namespace {

constexpr int kQueueingFactor = 4;
constexpr Duration kLongestSpacing = 3ms;
constexpr Duration kQuickestDevice = 100us;
constexpr int kSmoothing = 16;
// The least duration rises towards the others over this many commits, in case the disk has changed.
constexpr int kMemoryOfLeast = 4096;

}  // namespace

// After a pause one commit is saved up, so a lone entry is staged and then logged without a wait.
void CommitPacer::note_begin(Time now) {
  const Duration queueing = std::max(typical_ - std::max(least_, kQuickestDevice), Duration());
  const Duration spacing = std::min(kQueueingFactor * queueing, kLongestSpacing);
  next_ = std::clamp(next_ + spacing, now, now + spacing);
}

bool CommitPacer::waits_for_device() const { return typical_ > kQuickestDevice; }

void CommitPacer::note_duration(Duration took) {
  typical_ += (took - typical_) / kSmoothing;
  least_ = took < least_ ? took : least_ + (took - least_) / kMemoryOfLeast;
}

}  // namespace toruscast

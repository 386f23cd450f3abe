#include "daemon/fair_queue.h"

#include <algorithm>

#include "base/limits.h"

namespace toruscast {

FairQueue::FinishTime FairQueue::enqueue(FinishTime previous, size_t bytes) {
  if (const auto found = active_.find(previous); found != active_.end()) active_.erase(found);
  // Flows that have gone away must not pile up. The one that is nearest to its end matters least.
  if (active_.size() >= 2 * kMaxClients) active_.erase(active_.begin());
  return *active_.insert(std::max(now_, previous) + double(bytes));
}

void FairQueue::note_served(FinishTime finish_time, size_t bytes) {
  served_bytes_ += bytes;
  // Time has passed this request by, as when its client was slow to send it. Counting it again
  // would keep time ahead of the flows that wait, and every newcomer would then have to wait for
  // them.
  if (finish_time <= now_) return;
  for (auto left = double(bytes); !active_.empty(); active_.erase(active_.begin())) {
    const auto flows = double(active_.size());
    const double until_one_finishes = (*active_.begin() - now_) * flows;
    if (left < until_one_finishes) {
      now_ += left / flows;
      return;
    }
    left -= until_one_finishes;
    now_ = *active_.begin();
  }
}

void FairQueue::note_idle() {
  if (!active_.empty()) now_ = *active_.rbegin();
  active_.clear();
}

}  // namespace toruscast

#include "daemon/delivery_times.h"

#include <algorithm>

#include "base/limits.h"
#include "base/result.h"

namespace toruscast {

void DeliveryTimes::note(Source source, Seq seq, WallTime now) {
  if (!sources_.find(source)) {
    INVARIANT(numbered_.size() <= UINT16_MAX);
    sources_[source] = {.forgotten = seq, .number = static_cast<uint16_t>(numbered_.size())};
    numbered_.push_back(&sources_[source]);
  }
  History& history = sources_[source];
  auto& [forgotten, marks, number] = history;
  if (seq <= (marks.empty() ? forgotten : marks.back().last_seq)) return;
  marks.push_back({seq, static_cast<uint64_t>(now.time_since_epoch() / 1ns)});
  oldest_first_.push_back(number);

  if (oldest_first_.size() <= kRememberedDeliveryTimes) return;
  History& oldest = *numbered_[oldest_first_.front()];
  oldest.forgotten = oldest.marks.front().last_seq;
  oldest.marks.pop_front();
  oldest_first_.pop_front();
}

uint64_t DeliveryTimes::unix_ns(Source source, Seq seq) const {
  const History* history = sources_.find(source);
  if (!history || seq <= history->forgotten) return 0;
  const std::deque<Mark>& marks = history->marks;
  // Most subscribers keep up, and ask for the newest.
  if (marks.size() > 1 && seq > marks.end()[-2].last_seq && seq <= marks.back().last_seq) {
    return marks.back().unix_ns;
  }
  const auto mark = std::ranges::lower_bound(marks, seq, {}, &Mark::last_seq);
  return mark == marks.end() ? 0 : mark->unix_ns;
}

}  // namespace toruscast

#include "quorum/sentinel_dating.h"

namespace toruscast::quorum {
namespace {

// News that is older than this on arrival is overdue before the next heartbeat can come.
constexpr Duration kTimelyAge = kOverdueAfter - kHeartbeatInterval;

}  // namespace

// Nodes that have started together spread their challenges over a quarter of the interval, since a
// crowd of them would wait at each hop and get loose dates.
SentinelDating::SentinelDating(const Settings& settings)
    : redate_interval_(kRedateInterval - kRedateInterval / 4 * int64_t{settings.self.value} /
                                             static_cast<int64_t>(settings.shape.nodes())) {}

Time SentinelDating::date(const Version& version, uint64_t time_us, Time now) {
  if (unused_ && unused_->run == version.run && unused_->number <= version.number) {
    const Duration correction = clock_.adopt(*unused_, now);
    if (correction >= kTimelyAge / 2) ration_.refund(1);
    unused_.reset();
    has_asked_ = false;
    read_at_ = timely_at_ = now;
  }
  return clock_.earliest(version.run, version.number, time_us);
}

// News without a date settles nothing, so its challenge does not wait. A queue that passes within
// kFreshFor causes none.
bool SentinelDating::calls_for_challenge(const Version& version, Time date, Time now) {
  if (!clock_.knows_run(version.run) || date > now) return true;
  if (date >= now - kTimelyAge) timely_at_ = now;
  return now >= read_at_ + redate_interval_ ||
         (now >= timely_at_ + kFreshFor && ration_.try_spend(now));
}

}  // namespace toruscast::quorum

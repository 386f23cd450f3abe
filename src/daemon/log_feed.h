#pragma once

#include "daemon/delivery_times.h"
#include "replica/replica.h"

namespace toruscast {

// What subscribers are fed from: a replica's log, with a count of its changes and the times at
// which its messages came. Whoever drives the replica calls the three note functions.
class LogFeed {
 public:
  explicit LogFeed(const Replica& replica) : replica_(replica) {}

  void note_opened(WallTime now) {
    for (const Controller& controller : settings().controllers)
      delivery_times_.note(controller.source, log().delivered(controller.source), now);
    version_ += 2;
  }
  void note_adopted() { version_ += 2; }
  void note_commit() {
    const auto& [synced_at, sources] = log().last_delivery();
    for (const Source source : sources) delivery_times_.prefetch(source);
    for (const Source source : sources) {
      delivery_times_.note(source, Seq(), synced_at);  // in case the manifest has just added it
      delivery_times_.note(source, log().delivered(source), synced_at);
    }
    ++version_;
  }

  const Settings& settings() const { return replica_.settings(); }
  Log& log() const { return replica_.log(); }
  const read::Parts& reads() const { return replica_.reads(); }
  const DeliveryTimes& delivery_times() const { return delivery_times_; }
  // Whether a quorum has confirmed, at any time since the start, that it has the newest manifest.
  bool has_confirmed_manifest() const {
    if (!has_confirmed_manifest_)
      has_confirmed_manifest_ = reads().quorum.has_manifest_as_of().has_value();
    return has_confirmed_manifest_;
  }
  // Goes up whenever the log may have more for a reader: by one for a commit, so that the log's
  // last_delivery() then tells all that has changed, and by more when the log is opened or a large
  // value arrives.
  uint64_t log_version() const { return version_ + 2 * replica_.large_values().store().version(); }

 private:
  const Replica& replica_;
  DeliveryTimes delivery_times_;
  uint64_t version_ = 0;
  mutable bool has_confirmed_manifest_ = false;
};

}  // namespace toruscast

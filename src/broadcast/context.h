#pragma once

#include <array>
#include <map>
#include <tuple>

#include "base/source_map.h"
#include "broadcast/link_scheduler.h"
#include "broadcast/node_lag.h"
#include "broadcast/read_budget.h"
#include "broadcast/recent_votes.h"
#include "broadcast/round_trips.h"
#include "broadcast/settings.h"
#include "broadcast/shard_pool.h"
#include "broadcast/spare_backoff.h"
#include "broadcast/status.h"
#include "ports/store.h"
#include "wire/erasure_coder.h"

namespace toruscast {

class Quorum;

// What the parts of one node share.
struct Context {
  Context(Settings node_settings, Store& node_store, Links& node_links, Time start)
      : settings(std::move(node_settings)),
        store(node_store),
        links(node_links, settings.shape.links(), settings.fault_budget),
        coder(settings.coder()),
        now(start) {
    for (uint8_t port = 0; port < settings.shape.links(); ++port) ports.emplace_back(port);
    adopted.fill(kFirstManifest);
    reads.assign(ports.size(), ReadBudget(settings.replay_bytes, now));
    repeats.assign(ports.size(), RateLimit::per_second(kRepeatBytesPerS, kRepeatBurstBytes));
  }

  bool is_congested() const { return links.is_congested(now); }
  // Whether its disk or its cores keep it from taking all that it is offered.
  bool is_held_up() const { return now < waits_for_disk_until || lag.is_behind(); }
  bool can_send(Port port) const { return links.has_room(port); }
  // Whether the neighbour has begun its work on the stream at the same version as this node. Until
  // then it would lose what it is sent, and what it sends belongs to work that has ended here.
  bool shares(Port port, const Controller& controller) const {
    return adopted[port.value] >= controller.restarted_at;
  }

  // These four say whether some work may be done now. If not, a step follows when it may.
  bool has_come(Time time) {
    if (time > now) retry_at = std::min(retry_at, time);
    return time <= now;
  }
  bool can_afford(const RateLimit& limit) { return has_come(limit.available_at()); }
  bool has_budget(Port port) { return has_come(reads[port.value].available_at()); }
  // A read on a neighbour's behalf must not wait for the disk, or all the others would wait too.
  // For `stride` see Store::is_at_hand_in_stream().
  bool may_read_for(Port port, Source source, Index index, int stride = 1) {
    return has_budget(port) &&
           (store.is_at_hand_in_stream(source, index, stride) || has_come(now + kReadWait));
  }

  // Charges the neighbour for an entry that has been read on its behalf, unless it is null.
  EntryPtr charge_read(Port port, EntryPtr entry) {
    // planted: the-log-is-read-without-a-limit
    if (entry) reads[port.value].spend(entry->bytes().size());
    return entry;
  }

  Settings settings;                                      // only Node::adopt() changes them
  size_t least_lane_bytes = settings.least_lane_bytes();  // It follows the settings.
  Store& store;
  LinkScheduler links;
  const Quorum* quorum = nullptr;  // set before the first step
  const ErasureCoder coder;
  ShardPool shards;
  SourceMap<RecentVotes> recent_votes;
  RoundTrips round_trips{*this};
  // How long each neighbour has lately taken to answer a pull, for any source.
  std::array<Duration, kMaxLinks> pull_times{};  // by port
  Time pulling_until;                            // for any source
  Time storm_until;                              // likewise
  // Positive if the sources on which it is behind have lately had a quarter of the decided bytes.
  int64_t pulled_surplus_bytes = 0;
  SpareBackoff spare_backoff;
  NodeLag lag;
  Time waits_for_disk_until;  // for any source
  // These seven are for the bulk path: see BulkReceiver.
  bool has_long_turns = false;
  bool has_cores = false;  // Nothing but its config or its links has lengthened its turns.
  Time lacks_shards_until;
  PortSet distant_links;  // Their paths take much longer than that of the quickest link.
  std::array<uint64_t, kMaxLinks> bulk_bytes{};  // by port, of all sources so far
  uint32_t bulk_sessions = 0;
  size_t overdrawn_runs = 0;
  // The source that the others wait for: see LagBalancer.
  struct FurthestBehind {
    Source source;
    uint32_t weight = 0;
    Duration lag{};
    double retention_used = 0;
    Time until;
  } furthest_behind;
  std::vector<Port> ports;
  std::array<PortStatus, kMaxLinks> port_status;
  // By port, the version of the manifest that both ends have said that they have adopted.
  std::array<ManifestVersion, kMaxLinks> adopted;
  Bytes scratch;                  // for ErasureCoder::cut
  Time now;                       // of this step
  std::vector<ReadBudget> reads;  // by port, across connections
  // By a Detour's source, the port that it came in on, its author and its addressee.
  std::map<std::tuple<Source, Port, Port, Port>, RateLimit> detours;
  std::vector<RateLimit> repeats;  // by port: for windows that were closed and opened again
  size_t tally_bytes_added = 0;    // since the tallies were last added up
  Urgency urgency;
  bool is_busy = false;         // so that a small frame seldom needs a packet of its own
  Time retry_at = Time::max();  // for work that waits for a limit or for the disk
};

}  // namespace toruscast

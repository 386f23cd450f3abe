#pragma once

#include <array>

#include "broadcast/links.h"
#include "broadcast/parity_demand.h"
#include "broadcast/round_trips.h"
#include "broadcast/settings.h"
#include "broadcast/status.h"
#include "broadcast/store.h"
#include "broadcast/token_bucket.h"
#include "wire/erasure_coder.h"

namespace toruscast {

// What the parts of one node share.
struct Context {
  Context(Settings node_settings, Store& node_store, Links& node_links, Time start)
      : settings(std::move(node_settings)),
        store(node_store),
        links(node_links),
        coder(settings.coder()),
        traffic(settings.full_parity_bytes_per_s),
        now(start) {
    for (uint8_t port = 0; port < settings.shape.links(); ++port) ports.emplace_back(port);
    replay.assign(ports.size(), TokenBucket(settings.replay_bytes, kReplayBytesPerS, now));
    repeats.assign(ports.size(), TokenBucket(kRepeatBurstBytes, kRepeatBytesPerS, now));
    detours.assign(ports.size(), TokenBucket(kDetourBurstBytes, kDetourBytesPerS, now));
  }

  bool can_send(Port port) const { return port_status[port.value].up && links.has_room(port); }

  // If not, there will be another step soon.
  bool can_afford(TokenBucket& allowance) {
    if (allowance.has_some(now)) return true;
    short_of_allowance = true;
    return false;
  }

  EntryPtr read_for(Port port, Source source, Index index) {
    EntryPtr entry = store.read(source, index);
    if (entry) replay[port.value].spend(entry->bytes().size() + kCostPerEntryBytes);
    return entry;
  }

  const Settings settings;
  Store& store;
  Links& links;
  const ErasureCoder coder;
  TrafficMeter traffic;
  RoundTrips round_trips{*this};
  std::vector<Port> ports;
  std::array<PortStatus, kMaxLinks> port_status;
  Bytes scratch;                     // for ErasureCoder::cut
  Time now;                          // of this step
  std::vector<TokenBucket> replay;   // by port: for reading the log, across connections
  std::vector<TokenBucket> repeats;  // by port: for windows that were closed and opened again
  std::vector<TokenBucket> detours;  // by the port that a Detour came in on
  size_t tally_bytes_added = 0;      // since the tallies were last added up
  Urgency urgency;
  bool short_of_allowance = false;
  bool waiting_for_read = false;
  Time rate_allows_at = Time::max();  // the earliest that a source in debt may go on
};

}  // namespace toruscast

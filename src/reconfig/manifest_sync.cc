#include "reconfig/manifest_sync.h"

#include "reconfig/tuning.h"

namespace toruscast::reconfig {

ManifestSync::ManifestSync(ManifestStore& store, Links& links, size_t ports)
    : store_(store),
      links_(links),
      peers_(ports, {.kibibytes = RateLimit::per_second(kServedKibPerS, kServedKibPerS),
                     .refusals = RateLimit::per_second(kRefusalsPerS, kRefusalBurst)}) {}

// A neighbour that is ahead cannot be compared yet. It is compared when this node has drawn level.
bool ManifestSync::receive(Port port, const VersionAdvert& advert) {
  Connection& connection = peers_[port.value].connection;
  if (advert.version <= connection.has) return false;
  connection.has = advert.version;
  connection.digest = advert.digest;
  connection.sent = std::max(connection.sent, advert.version);
  connection.can_be_served = true;
  return true;
}

// A refusal is not held against the link, since the neighbour may run a release that knows more.
bool ManifestSync::receive(Port port, const CertifiedChange& frame) {
  RateLimit& refusals = peers_[port.value].refusals;
  if (frame.version != store_.history().version() + 1) return true;
  // planted: false-certificates-are-checked-without-end
  if (now_ < refusals.available_at()) return true;
  if (!store_.add(frame)) {
    refusals.spend(1, now_);
    ++refused_;
  }
  return true;
}

Time ManifestSync::step(Time now) {
  now_ = now;
  const ManifestVersion newest = store_.history().version();
  Time wake = Time::max();
  for (Port port; port.value < peers_.size(); ++port) {
    Connection& connection = peers_[port.value].connection;
    if (connection.up && connection.told < newest && links_.has_room(port)) {
      connection.told = newest;
      const VersionAdvert advert{newest, store_.history().newest()->digest};
      links_.send(port, ServiceFrame{encode_as_frame(advert)});
    }
    if (connection.can_be_served && connection.sent < newest)
      wake = std::min(wake, serve(port, now));
  }
  return wake;
}

Time ManifestSync::serve(Port port, Time now) {
  auto& [connection, kibibytes, refusals] = peers_[port.value];
  const ManifestHistory& history = store_.history();
  const ManifestVersion last = std::min(history.version(), connection.has + kVersionsInFlight);
  while (connection.sent < last && links_.has_room(port)) {
    if (now < kibibytes.available_at()) return kibibytes.available_at();
    const bool is_same_history = history.at(connection.has)->digest == connection.digest;
    const auto frame = is_same_history ? store_.frame_of(connection.sent + 1) : std::nullopt;
    connection.can_be_served = frame.has_value();
    if (!frame) break;
    kibibytes.spend(static_cast<int64_t>(frame->size() / KiB + 1), now);
    links_.send(port, ServiceFrame{*frame});
    ++connection.sent;
  }
  return Time::max();
}

}  // namespace toruscast::reconfig

// Carries the versions of this node's cursors to its witnesses, which are its neighbours and the
// sentinels, and is a witness for others. It has no sockets, threads or clock, and sends nothing
// while no cursor changes. See docs/design/cursors.md.
#pragma once

#include "broadcast/service.h"
#include "results/cursor_tracker.h"
#include "results/outbox.h"
#include "results/witness_store.h"

namespace toruscast::results {

Bytes signed_text(const Settings& settings, const CursorExchange& exchange);

class CursorService final : public Service {
 public:
  // What it needs of the rest of the node.
  class Environment {
   public:
    virtual ~Environment() = default;
    // The run in the sentinel's newest statement. Nothing unless it has been heard lately.
    virtual std::optional<uint64_t> run_of(quorum::SentinelId sentinel, Time now) const = 0;
    // The neighbour that last brought its news first.
    virtual std::optional<Port> port_towards(quorum::SentinelId sentinel) const = 0;
    virtual size_t quorum() const = 0;
    virtual bool is_signed_by(NodeId node, ByteSpan text, ByteSpan signature) const = 0;
    // The version of the WitnessStore that is on the disk.
    virtual uint64_t saved_version() const = 0;
  };

  // While its cursors keep changing, a node tells the sentinels this often. So a sentinel gets at
  // most 67 requests a second, on a torus of any size.
  static Duration round_interval(const Shape& shape) {
    return std::max<Duration>(5s, 15ms * shape.nodes());
  }

  CursorService(const Settings& settings, Links& links, WitnessStore& store,
                const Environment& environment);

  // The request's name must also tell the users of the host apart.
  reply::CursorRegistered report(const request::RegisterCursor& request, Time now,
                                 CursorOwner owner = {});

  FrameRange frames() const override { return kCursorsRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override;
  void link_down(Port port) override;
  Time step(Time now) override;

 private:
  static constexpr Duration kFirstRetry = 1s;

  // How this node's records stand at one sentinel.
  struct Progress {
    uint64_t round = 0;  // the last that it has replied to
    uint64_t run = 0;    // in which it did
    bool is_unanswered = false;
    Duration backoff = kFirstRetry;
    Time retry_at;
  };
  // What one link may bring by one route in one direction. The first honest node thus cuts a liar's
  // flood down to what the following ones take.
  struct Allowance {
    RateLimit limit = RateLimit::per_second(100, 1024);
  };

  bool handle(Port port, const CursorReport& report);
  bool handle(Port port, const CursorReminder& reminder);
  bool handle(Port port, const RoutedExchange& frame);
  bool is_well_routed(Port port, const RoutedExchange& frame) const;
  void pass_up(const RoutedExchange& request);
  void pass_down(RoutedExchange reply);
  void answer(const RoutedExchange& request);
  void take_reply(const RoutedExchange& reply);
  void tell_neighbours();
  Time tell_sentinels(Time now);
  void send_request(quorum::SentinelId sentinel, uint64_t run, bool by_every_route);
  void release_replies();

  const Settings& settings_;
  Links& links_;
  WitnessStore& store_;
  const Environment& environment_;
  CursorTracker tracker_;
  Outbox outbox_;
  Time last_step_;

  PortSet up_;
  PortSet owed_report_;
  PortSet has_reported_;  // on this connection
  PortSet owed_reminder_;

  CursorTracker::News news_ = CursorTracker::News::kNone;  // since the round began
  RateLimit rounds_;
  RateLimit urgent_rounds_ = RateLimit::per_second(2, 64);
  uint64_t round_ = 0;
  CursorRecords round_records_;
  std::array<Progress, kMaxSentinels> progress_;
  Time look_at_;  // at the sentinels
  Time wake_at_ = Time::max();

  std::multimap<uint64_t, Bytes> held_;  // replies, by the version of the store that they wait for
  size_t held_bytes_ = 0;
  std::map<std::tuple<Port, uint8_t, bool>, Allowance> allowances_;
};

}  // namespace toruscast::results

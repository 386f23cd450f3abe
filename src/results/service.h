// How an order's results get back to its controller. It has no sockets, threads or clock, and sends
// no result until a controller asks. See docs/guide/results.md.
#pragma once

#include "broadcast/service.h"
#include "results/collector.h"
#include "results/responder.h"
#include "results/sweep_responder.h"
#include "results/sweeper.h"

namespace toruscast::results {

class ResultService final : public Service {
 public:
  static size_t most_bytes(const Settings& settings);

  ResultService(const Settings& settings, Links& links, LocalResults& local);

  // The settings have a new version, or new secrets.
  void adopt();

  FrameRange frames() const override { return ResultFrames::kRange; }
  bool receive(Port port, ByteSpan frame) override;
  void link_up(Port port) override;
  void link_down(Port port) override;
  Time step(Time now) override;

  // Null unless this node is a controller that shares a key with each node.
  Collector* collector() { return collector_ ? &*collector_ : nullptr; }
  Sweeper* sweeper() { return sweeper_ ? &*sweeper_ : nullptr; }
  Responder& responder() { return responder_; }

 private:
  bool handle(Port port, const ResultQuery& query);
  bool handle(Port port, const ResultAnswers& answers);
  bool handle(Port port, const ResultSweep& sweep);
  bool handle(Port port, const SweptAnswers& answers);

  const Settings& settings_;
  LocalResults& local_;
  Outbox outbox_;
  Responder responder_;
  SweepResponder sweep_responder_;
  std::optional<Collector> collector_;
  std::optional<Sweeper> sweeper_;  // whenever there is a collector
  Time last_step_;
};

}  // namespace toruscast::results

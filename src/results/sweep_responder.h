// A node's part in the streams of results that controllers follow. See docs/guide/results.md.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "broadcast/settings.h"
#include "results/outbox.h"

namespace toruscast::results {

// While a sweep stands, the node sends each new result of that controller's orders unasked. Nothing
// confirms those. The next sweep names the orders and the nodes that the controller still lacks.
class SweepResponder {
 public:
  static constexpr Duration kSweepLifetime = 5s;

  static size_t most_bytes(size_t controllers);

  SweepResponder(const Settings& settings, Outbox& outbox, LocalResults& local);

  // False if no healthy neighbour would have sent it. `now` may be the time of the last step.
  bool receive(Port port, const Controller& controller, const ResultSweep& sweep, Time now);
  bool receive(Port port, const SweptAnswers& frame, Time now);
  // Whether the answers that come in on this port are still within their rate.
  bool admits(Port port, const SweptAnswers& frame, Time now);
  Time step(Time now);

 private:
  struct Sweep {
    uint64_t number = 0;
    Digest digest{};
    Port parent;
    std::optional<Time> began{};  // by the first step that saw it
  };
  struct Caller {
    std::pair<Incarnation, uint64_t> newest;
    // Twice what a healthy controller allows itself, since sweeps bunch on their way.
    RateLimit sweeps{kLeastSweepInterval / 2, 8};
    std::vector<RateLimit> bad_signatures{kMaxLinks, RateLimit::per_second(10, 10)};
    std::optional<MacKey> mac_key;
    std::deque<Sweep> standing;  // oldest first
  };

  void owe(Source source, Seq seq);

  const Settings& settings_;
  Outbox& outbox_;
  LocalResults& local_;
  std::map<Source, Caller> callers_;
  std::set<std::pair<Source, Seq>> owed_;
  std::array<RateLimit, kMaxLinks> answer_bytes_;  // by the port that they come in on
  uint64_t results_seen_ = 0;
  Time expire_at_ = Time::max();
};

}  // namespace toruscast::results

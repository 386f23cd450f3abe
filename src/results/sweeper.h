// A controller's side of the streams of results. See docs/guide/results.md.
#pragma once

#include "results/result_stream.h"

namespace toruscast::results {

// While any client follows, it sends a sweep about once a second, however many orders there are.
// It believes only answers with their node's MAC.
class Sweeper {
 public:
  static constexpr size_t kMaxStreams = 3;

  Sweeper(const Settings& settings, Outbox& outbox, LocalResults& local, Collector& collector)
      : settings_(settings), outbox_(outbox), local_(local), collector_(collector) {}

  // It goes on for as long as the caller keeps the pointer. Null if too many are open.
  std::shared_ptr<ResultStream> follow(Duration patience);
  // That of the controller's newest entry.
  void note_incarnation(Incarnation incarnation) {
    incarnation_ = std::max(incarnation_, incarnation);
  }
  // False if no healthy neighbour would have sent it.
  bool receive(const SweptAnswers& frame);
  Time step(Time now);

 private:
  void forget_abandoned();
  void take_answer(ResultStream& stream, uint64_t number, const SweptAnswer& swept);
  void send_sweep(Time now);
  void look_at_self(Seq seq);

  const Settings& settings_;
  Outbox& outbox_;
  LocalResults& local_;
  Collector& collector_;
  std::vector<std::shared_ptr<ResultStream>> streams_;
  std::map<uint64_t, Digest> standing_;  // by number
  Incarnation incarnation_;
  uint64_t last_number_ = settings_.first_incarnation.value << 8;  // as in the Collector
  size_t sweeps_ = 0;
  Time swept_at_ = Time::min();
  Seq resume_at_;  // if the open orders do not fit into one sweep
  uint64_t results_seen_ = 0;
  // Each inquiry costs every node a signature, and the queries' budget is for other clients too.
  RateLimit inquiries_ = RateLimit::per_second(20, 8);
};

}  // namespace toruscast::results

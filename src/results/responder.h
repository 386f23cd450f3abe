#pragma once

#include <bitset>
#include <map>

#include "broadcast/settings.h"
#include "results/outbox.h"

namespace toruscast::results {

// A node's part in other controllers' queries: it passes each on, answers it, and relays the
// answers from below. A query stands for a while, so that a result goes back as soon as it exists.
class Responder {
 public:
  static constexpr size_t kMaxQueries = 256;
  static constexpr Duration kQueryLifetime = 5s;
  // A node that has no final outcome after this long says where it stands. Most handlers are
  // quicker, and each node then sends one answer.
  static constexpr Duration kInterimAfter = 20ms;

  static size_t most_bytes(size_t nodes);

  Responder(const Settings& settings, Outbox& outbox, LocalResults& local)
      : settings_(settings), outbox_(outbox), local_(local) {}

  // False if no healthy neighbour would have sent it. `now` may be the time of the last step.
  bool receive(Port port, const Controller& controller, const ResultQuery& query, Time now);
  bool receive(Port port, const Controller& controller, const ResultAnswers& frame);
  Time step(Time now);

  // Gives this node's encoded report of the roll call, or nothing while it lacks that seq.
  std::function<std::optional<Bytes>(const Controller&, Seq, Time)> make_report;

  size_t standing_queries() const { return queries_; }

 private:
  // Tells new queries from repeated ones, which may come out of order, as IPsec does.
  class ReplayWindow {
   public:
    bool is_new(const ResultQuery& query) const;
    void note(const ResultQuery& query);

   private:
    Incarnation incarnation_;
    uint64_t highest_ = 0;
    std::bitset<256> seen_;  // by how far below the highest
  };

  struct Query {
    Order order;
    Route route;
    Digest digest{};
    Port parent;
    // Set while this node owes its final answer.
    std::optional<MacKey> mac_key;
    bool has_sent_interim = false;
    // A node has two answers at most, so each bit is cleared by the first that claims to be it.
    Bytes awaits_interim;
    Bytes awaits_final;
    std::optional<Time> began;  // by the first step that saw it
    Time look_at = Time::min();
  };

  struct Caller {
    ReplayWindow window;
    // Twice what a healthy controller allows itself, since queries bunch on their way.
    RateLimit cost = RateLimit::per_second(2 * kQueryCostPerS, 2 * kQueryCostBurst);
    // By port. A neighbour whose config has other keys sends bad signatures in good faith.
    std::vector<RateLimit> bad_signatures{kMaxLinks, RateLimit::per_second(10, 10)};
    std::map<uint64_t, Query> queries;  // by number
  };

  void make_room();
  std::optional<NodeResult> result_of(const Order& order, Time now);
  void answer(uint64_t number, Query& query, Time now);

  const Settings& settings_;
  Outbox& outbox_;
  LocalResults& local_;
  std::map<Source, Caller> callers_;
  size_t queries_ = 0;  // of all callers
  uint64_t local_version_ = 0;
  Time wake_at_ = Time::max();
};

}  // namespace toruscast::results

#pragma once

#include <map>
#include <memory>

#include "broadcast/settings.h"
#include "results/outbox.h"

namespace toruscast::results {

// One client's question about one order, and the answers so far.
class Inquiry {
 public:
  using Groups = std::map<NodeResult, std::vector<NodeId>>;

  // Each target is in one group.
  Groups groups(Time now) const;
  bool has_all_answers() const { return unheard_ == 0; }
  bool is_finished() const { return unfinished_ == 0; }
  // Whether a target has finished without success.
  bool has_failure() const { return has_failure_; }
  size_t unfinished() const { return unfinished_; }
  size_t queries() const { return queries_; }

 private:
  friend class Collector;

  struct Target {
    NodeId node;
    const NodeResult* result = nullptr;  // points into `distinct_`; null until it has answered
    uint64_t answered = 0;               // the number of the newest query that it has answered
    Time ask_at = Time::min();
    std::optional<Time> silent_since;  // when the first query that it has not answered went out
  };

  size_t most_bytes() const;
  Target* find(NodeId node);
  void note(Target& target, NodeResult result);

  Order order_;
  std::vector<Target> targets_;            // sorted
  std::map<NodeResult, size_t> distinct_;  // with the number of targets that have each
  std::vector<uint64_t> numbers_;          // of its queries whose answers still count
  size_t unheard_ = 0;
  size_t unfinished_ = 0;
  bool has_failure_ = false;
  size_t queries_ = 0;
  size_t retries_ = 0;  // queries that were due to silence
  Time ask_at_;
  Time ends_at_;
  uint64_t local_version_ = 0;  // when the controller last looked at its own result
};

// A controller's side: it sends queries until each target has given a final answer, and believes
// only answers with that target's MAC.
class Collector {
 public:
  // Those who may only read get half of the room, so they cannot keep a publisher from its results.
  enum class Priority { kReader, kPublisher };

  static constexpr size_t kMaxInquiries = 256;

  static size_t most_bytes(size_t nodes);

  Collector(const Settings& settings, Outbox& outbox, LocalResults& local);

  // It goes on while the caller keeps the pointer, until `ends_at`. Null if too many are open.
  // `targets` are sorted, and `incarnation` is that of the controller's newest entry.
  std::shared_ptr<const Inquiry> ask(Order order, const std::vector<NodeId>& targets,
                                     Incarnation incarnation, Priority priority, Time now,
                                     Time ends_at = Time::max());
  // The keys in the settings may have changed.
  void renew_keys();
  // The key that this controller shares with the node, or zeros.
  const MacKey& key_of(NodeId node);
  // False if no healthy neighbour would have sent it.
  bool receive(Port port, const ResultAnswers& frame);
  Time step(Time now);

 private:
  struct Query {
    Inquiry* inquiry = nullptr;
    Digest digest{};
    Time sent_at;
    // By port. A healthy neighbour brings at most two answers for each node that was wanted.
    std::array<size_t, kMaxLinks> checks_left{};
  };

  void sort_keys();
  MacKey key_for(const Order& order, NodeId node) const;
  void forget_abandoned(Time now);
  Time look_at_self(Inquiry& inquiry, Time now);
  void send_query(Inquiry& inquiry, Time now);
  Duration patience(const Inquiry& inquiry) const;

  const Settings& settings_;
  Outbox& outbox_;
  LocalResults& local_;
  std::vector<MacKey> keys_;  // by node, from the first inquiry on
  std::vector<std::shared_ptr<Inquiry>> inquiries_;
  std::map<uint64_t, Query> standing_;  // by number
  Incarnation incarnation_;
  uint64_t last_number_;
  RateLimit cost_ = RateLimit::per_second(kQueryCostPerS, kQueryCostBurst);
};

}  // namespace toruscast::results

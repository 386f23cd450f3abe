// A subscriber on every node, which notes when each message reached that node's disk.
#pragma once

#include <memory>
#include <thread>

#include "client/connection.h"
#include "lab/cluster/cluster.h"
#include "lab/load/arrivals.h"
#include "lab/load/delivery_check.h"
#include "lab/load/gap.h"
#include "lab/scenario/scenario.h"

namespace toruscast::lab {

// The nodes stamp their deliveries, so the watcher may collect them lazily and leave the cores to
// the nodes. It subscribes as the client library does, but looks at the frames where they lie.
class Watcher {
 public:
  Watcher(const Scenario&, const Cluster&, Ledger&, const Payloads&, const RunClock&);

  // Subscribes everywhere, and collects until stop(). On the nodes that are `resuming` the run it
  // begins where the logs end, since to read them out again would slow their catching up.
  Result<> start(const std::set<NodeId>& resuming);
  void stop();

  bool watches(NodeId node) const { return posts_.contains(node); }
  // What the node has shown its subscriber from its present disk.
  Heads heads(NodeId node) const;
  const Heads& first_heads(NodeId node) const { return posts_.at(node).first_heads; }
  bool has_reached(NodeId node, const Heads& target) const;
  uint64_t deliveries() const { return deliveries_; }

  // These are for after stop().
  const Arrivals& arrivals(NodeId node) const { return posts_.at(node).arrivals; }
  struct Gaps {
    uint64_t messages = 0;
    std::vector<Gap> each;
    // The least time for which a gap's last message had been due when the node went past it.
    RunTime youngest = kNever;
  };
  // What the node has told its subscriber that it cannot show.
  const Gaps& gaps(NodeId node) const { return posts_.at(node).gaps; }
  void finish_comparing();
  uint64_t deliveries_compared() const;

 private:
  struct Post {
    Post(NodeId id, bool damaged, size_t messages)
        : node(id), loses_disk(damaged), arrivals(messages) {}
    const NodeId node;
    const bool loses_disk;
    std::optional<client::Connection> connection;
    Arrivals arrivals;
    mutable std::mutex mutex;
    Heads heads;
    Heads first_heads;
    Gaps gaps;
    uint64_t compared = 0;
  };

  void patrol(const std::vector<Post*>& posts, std::stop_token stop);
  Result<> subscribe(Post& post);
  void collect(Post& post);
  void note(Post& post, const reply::Delivery& delivery);

  const Scenario& scenario_;
  const Cluster& cluster_;
  Ledger& ledger_;
  const RunClock& clock_;
  std::optional<DeliveryCheck> check_;
  std::map<NodeId, Post> posts_;
  std::atomic<uint64_t> deliveries_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace toruscast::lab
